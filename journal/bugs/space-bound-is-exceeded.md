# The bucket exceeds its space bound (open)

**Found by** an independent tester (a model), on the daemon. Neither case loses data.

## A rolled-back load

**Symptom.** The bucket had 8.86 times the live bytes.

**Cause.** The load's blocks are unsynced writes of the database file until a checkpoint truncates it. Only DuckDB knows that they are free.

**Failed attempt.** The extension counted the blocks that a rollback frees toward `checkpoint_threshold`, so that the next commit started
a checkpoint. The test then passed, but only because the garbage had become live bytes: DuckDB syncs the file before it truncates it. The
bucket grew from 66.7 to 70.9 MB, for 8.0 MB of data, and shrank only after a second checkpoint. A fix must also publish the truncation, and
needs a checkpoint without a commit, which DuckDB skips while the WAL is empty.

**Not built.** A request that discards the unsynced chunks of the freed blocks. Another transaction can allocate such a block at once, so the
request would have to hold DuckDB's block lock until the daemon has applied it, after that block's pending writes. A mistake there loses
committed rows, and the fault costs only space.

## Very compressible blocks

**Symptom.** With blocks of 16 KiB, the bucket had 2.17 to 2.20 times the live bytes.

**Cause.** Each block has two index entries, each with a hash of 16 bytes. A block that compresses to under 100 bytes exceeds the bound by
those hashes alone, so no compaction helps. Only another format could, and none was built.

**Test.** `tests/known_issues/test_space.py`.
