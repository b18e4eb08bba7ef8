# `wait_for_change` omitted a table after a replica had moved

Found by an independent tester (a model). A replica moved to a source with higher versions. A table with other rows, which that source had last changed at a low version, was not among the changed tables.

**Cause.** The reader compared the version numbers in the new source's checkpoint summary with its own version of the old source.

**Fix.** An advance to another series id uses no summary, and counts as an unknown change. See [the identity of a series](../version-series-identity.md).

**Cost.** None.

**Test.** `test_reader_follows_a_replica_to_a_source_with_higher_versions`.
