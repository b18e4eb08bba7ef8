# Bulk loads of an indexed table exhausted the readers' memory

**Finder:** an independent tester (a model), on the extension.

**Symptom:** with batches of 125,000 rows, a reader with 256 MB failed at batch 33.

**Cause:** the WAL has only such a batch's block pointers, so no checkpoint became due. Each replay added all keys to an index
that cannot be evicted.

**Fix:** each index entry of a bulk append counts at least 64 bytes toward `checkpoint_threshold`. A new writer starts with the
entries that its recovery has replayed, so a job that opens a writer for each batch is bounded too.

**Cost:** with one index and the default threshold, a checkpoint for each 262,144 bulk rows, which is about as often as smaller
batches cause one.

**Test:** `test_indexed_bulk_loads_make_a_checkpoint_due` in `tests/extension/test_bulk_loads.py`.
