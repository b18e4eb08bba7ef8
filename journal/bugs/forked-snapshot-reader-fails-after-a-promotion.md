# A forked reader of an earlier version failed after a promotion

Found by an independent tester (a model). Each request of the child failed with "min_version=N is no version of this volume", although it had passed none.

**Cause.** An attach that joined an open volume passed the volume's newest version as `min_version`, only to make the daemon poll. A stored version from another series refused it.

**Fix.** The attach compares that version with the daemon's, and asks for a poll by staleness.

**Cost.** One more local request if the daemon is behind.

**Test.** `test_forked_reader_of_an_earlier_version_works_after_the_promotion`.
