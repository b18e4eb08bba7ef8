# A bulk load with one updated row was published as a WAL

**Finder:** an independent tester (a model), on the extension.

**Symptom:** a transaction inserted 2 million rows and updated one. Readers replayed all of them, far above
`checkpoint_threshold`.

**Cause:** DuckDB logs written row groups as tuples if one of them has an update. `EstimateWalBytes` counted every bulk append
as block pointers.

**Fix:** it counts every value of such a load, which then commits by a checkpoint, like any large commit.

**Cost:** one more scan of the loaded rows at that commit; not measured.

**Test:** `test_updated_bulk_load_does_not_reach_the_wal` in `tests/extension/test_bulk_loads.py`.
