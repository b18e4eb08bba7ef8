# An export exceeded its bounds on space and memory

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** An export that applied a WAL needed four times the database's size on disk, instead of two, and ignored `--memory-limit`.

**Cause.** A checkpoint can double the database, and the temporary volume stayed until the result had been exported. That volume had
the default options.

**Fix.** The export deletes each log object of the temporary volume once it has read it. That volume has a memory limit of at
most 32 MiB, so few objects are read in part at any time.

**Failed attempt.** Importing into log objects of 2 MiB: the checkpoint's objects still have 8 MiB, and the peak reached 2.41 times a
database of 82 MiB.

**Cost.** The local transfers have less concurrency. The time is unmeasured.

**Test.** `test_checkpoint_that_doubles_the_database_stays_within_the_bounds`.
