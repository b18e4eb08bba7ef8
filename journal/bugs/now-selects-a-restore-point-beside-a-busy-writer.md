# `now` selected a restore point beside a busy writer

**Found by** an independent tester (a model).

**Symptom.** Without a commit window, and beside a writer that commits continuously, `at="now"` returned the last restore point, with 0 of 41 rows.

**Cause.** The reader selected a commit, stored its lease, and checked that the journal still had it. Without a window, the next commit fails that check. After three attempts, it fell back to a restore point.

**Fix.** After those attempts, it opens an ordinary reader, which takes its lease first, and transfers that lease's protection to the commit. A reader without a lease gets an error.

**Cost.** A second, temporary lease in that case.

**Test.** `now_selects_the_newest_commit_of_a_busy_writer_without_a_window`.
