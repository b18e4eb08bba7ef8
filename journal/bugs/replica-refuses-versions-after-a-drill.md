# `at_version` refused a replica's versions after a drill

Found by an independent tester (a model). `history --commits` listed a version of the source, and `restore --at-version` refused it, if the commit window also had an earlier promotion.

**Cause.** The binary search over the journal's segments took every promoted segment for a later state.

**Fix.** It searches each of the replica's own series separately, newest first. A follower that replaces the source's numbering now starts such a series too, so the source's versions ascend within each.

**Cost.** A few more GETs for each promotion in the commit window.

**Test.** `test_versions_of_the_source_stay_readable_after_a_drill`.
