# `gc` between short jobs prevented every compaction

**Trigger.** Jobs of under 6 s each open a writer, and `pailfs gc` runs within the minute before each, as the last step of a job does.
After 90 such jobs, the objects in use held 2.1 times the live bytes, against 1.3 times without `gc`. Nothing bounded that ratio or the number of small objects.

**Cause.** A [short-lived writer](../short-lived-writers.md) skips its round of maintenance if the history's summary is recent. `gc` stores that summary
too, but it does not compact, and removes no liveness record.

**Fix.** The summary says whether a writer's round has stored it. An earlier release drops that field, which only causes a round.

**Rejected.** Skipping a round only if no object needs compaction: the records of the objects that `gc` deletes would still accumulate.

**Test.** `test_close_runs_a_round_after_gc` in `tests/extension/test_short_lived_writers.py`.
