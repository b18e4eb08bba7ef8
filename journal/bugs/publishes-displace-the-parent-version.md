# Publishes made a branch refuse its parent's version

Found by an independent tester (a model). After 16 publishes into a branch, its readers refused the version of its own parent as `min_version`.

**Cause.** A volume records the last version of at most 16 others, and dropped the oldest, which are its ancestors.

**Fix.** A publish moves the volume's parents, and the source from which it was promoted, before the earlier published branches. The manual states the limit, which remains for published branches: every manifest carries the list.
The source of a plain `copy` is not recognized as an ancestor, so 15 publishes into that copy still displace it.

**Cost.** None.

**Test.** `test_branch_meets_its_parent_version_after_many_publishes`.
