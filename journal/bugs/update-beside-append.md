# An update beside an append read outside its segment

**Finder:** an independent tester (a model), on the extension and on a local file.

**Symptom:** About one in 200 upserts of a transaction's own rows failed with "Corrupted ... segment". So did an update of the
newest row beside ingest. A local file also crashed.

**Cause:** An update reads a whole vector of old values without a lock. If an append fills the last segment and adds another
meanwhile, it continues in that one at a wrong offset.

**Fix:** An update of a table's last vector holds its append lock. The actions of a `MERGE` that updates run one after another
if its transaction has already inserted into the table.

**Failed attempt:** doing that for every upsert buffered all new rows, and a second tester's large one ran out of temporary space.

**Cost:** Such an upsert buffers the rows of its later actions, which can spill; not measured.

**Test:** `test_update_beside_an_append_reads_only_its_segment` in `tests/extension/test_updated_values.py`. It repeats a race,
so it does not fail every time without the fix. `test_insert_during_an_update_of_evicted_strings_keeps_both` needs no repetition.

**An intermittent failure.** The script for stock DuckDB first repeated that upsert for up to 240 s, and once missed the race in CI. It now
evicts the vector's strings, and inserts once the update has begun to read them back. Its first round showed the fault in 24 of 24 runs at a
load average of 80, half of them on one core.
