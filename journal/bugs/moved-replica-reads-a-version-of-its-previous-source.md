# A moved replica reads a version of its previous source

**Found by** an independent tester (a model).

**Symptom.** `--follow --replace` moves a replica to a source with overlapping numbers. `at_version`, with a version of the new source that the follower has not copied, returns the previous source's files of that number.

**Cause.** `find_source_version` continues into earlier series, and compares only the number.

**Still open.** No fix was tried. Searching only the current series would refuse the versions from before a drill again. The manifest does not record the first number of the source's series, which would tell an ambiguous number from an earlier one.

**Test.** The expected failure `test_moved_replica_reads_no_version_of_its_previous_source`.
