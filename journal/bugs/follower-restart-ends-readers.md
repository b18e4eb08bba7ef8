# A follower's restart ended the replica's readers

Found by an independent tester (a model). After 17 writers without a commit, a follower that restarted with `--replace` made every running reader fail with "deleted or replaced".

**Cause.** It published the same sync again. The source's manifest no longer had that sync's writer, so the origin differed, and readers took it for another history.

**Fix.** A sync that is published again keeps its recorded origin and author, after any number of writers.

**Cost.** None.

**Test.** `test_reader_continues_when_its_version_is_copied_again_after_many_writers`.
