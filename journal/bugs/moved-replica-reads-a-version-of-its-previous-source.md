# A moved replica read a version of its previous source

**Found by** an independent tester (a model).

**Symptom.** `--follow --replace` moves a replica to a source with overlapping numbers. `at_version`, with a version of the new source that the follower has not copied, returns the previous source's files of that number.

**Cause.** `find_source_version` continues into earlier series, and compares only the number.

The replica's own numbers from before its first follower had the same effect.

**Fix.** A number in the series of the last copied commit selects only files that were copied with that commit's series id. Other series stay readable, as after a drill or a failback.

**Cost.** Replaced files with such a number need `at` with their time. That includes the source's versions from before `--discard-version`.

**Limit.** A source that was itself promoted also has numbers in an earlier series, and the engine does not know those.
`test_replica_of_a_promoted_source_reads_no_version_of_its_previous_source` is the expected failure.

**Test.** `test_reader_follows_a_replica_to_a_source_with_higher_versions` and `test_replaced_rows_meet_no_version_of_the_source`.
