# A moved replica read a version of its previous source

**Found by** an independent tester (a model).

**Symptom.** `--follow --replace` moves a replica to a source with overlapping numbers. `at_version`, with a version of the new source that the follower has not copied, returns the previous source's files of that number.

**Cause.** `find_source_version` continues into earlier series, and compares only the number.

The replica's own numbers from before its first follower had the same effect.

**Fix.** A number in the series of the last copied commit selects only files that were copied with that commit's series id. Other series stay readable, as after a drill or a failback.

**Cost.** Replaced files with such a number need `at` with their time. That includes the source's versions from before `--discard-version`.

**Second fix.** A source that is a promoted replica or a copy has left the first series, in which every ordinary volume begins. Its numbers from before that still selected the previous source's files.
The follower now stores which volume's commits the source's numbers of that series name. Files of any other volume are refused under such a number. A replica that moves to a promoted replica of its own source keeps them.

**Rejected.** Refusing every number from before a `--replace`: that is the usual move after a failover, whose earlier numbers are right.

**Cost.** 9 bytes in such a replica's manifest, in an optional field that earlier releases drop. A replica that moves to a copy of its source refuses that source's numbers, as the copy does.

**Limit.** Later series are drawn at random, and can overlap as they can for `min_version`.

**Test.** `test_reader_follows_a_replica_to_a_source_with_higher_versions`, `test_replaced_rows_meet_no_version_of_the_source` and `test_replica_of_a_derived_source_reads_no_version_of_its_previous_source`.
