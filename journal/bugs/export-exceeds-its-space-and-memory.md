# An export exceeded its bounds on space and memory

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** An export that applied a WAL needed four times the database's size on disk, instead of two, and ignored `--memory-limit`.

**Cause.** A checkpoint can double the database, and the temporary volume stayed until the result had been exported. That volume had
the default options.

**Fix.** The export deletes each log object of the temporary volume once it has read it. That volume has the command's memory limit,
and log objects of 2 MiB. With the default of 8 MiB, the partly read objects kept the peak at 2.31 times a database of 82 MiB.

**Cost.** Four times as many temporary files. The time is unmeasured.

**Test.** `test_checkpoint_that_doubles_the_database_stays_within_the_bounds`.
