# A large `OFFSET` ran out of memory

**Finder:** an independent tester (a model), on the extension.

**Symptom:** the last page of 40 million ordered rows failed with 500 MB. A local file returned it.

**Cause:** DuckDB chose a top-N, which cannot spill, for the offset that remained after its pruning. The extension undid that
pruning afterwards, and gave the top-N the whole offset.

**Fix:** `PreventOffsetPruning` hides the scan's partitions before the optimizers, so DuckDB chooses by the whole offset.
That missed a scan in a CTE, which a tester then showed. So a top-N whose restored offset is too large by DuckDB's own rule also gets a
sort below it.

**Cost:** none measured.

**Test:** `test_offset_beyond_the_memory_limit_spills` in `tests/extension/test_query_plans.py`, and
`tests/extension/test_deep_offsets.py`.
