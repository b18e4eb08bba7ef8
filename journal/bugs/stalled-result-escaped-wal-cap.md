# An unfetched result let the WAL grow beyond its cap

**Finder:** an independent tester (a model), on the extension.

**Symptom:** with `checkpoint_threshold = '1TB'`, a cursor that had called only `fetchone()` prevented checkpoints at a WAL of 428 MiB.

**Cause:** the cancellation of idle results read the threshold without [its cap of 64 MiB](large-wal-blocks-readers.md).

**Fix:** it uses the capped threshold.

**Cost:** such a result is now cancelled at a WAL of 256 MiB, whatever the threshold.

**Test:** `test_stalled_result_is_cancelled_at_any_threshold` in `tests/extension/test_idle_results.py`.
