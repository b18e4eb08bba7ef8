# A task could read the next statement's prediction without a lock

**Found by** ThreadSanitizer, in `scripts/test-sanitizers thread`.

**Symptom.** It reported a race between `OnTaskStop` on a worker and `BeginPrediction` of the connection's next statement. No test failed, and the value only decides when workers wake.

**Cause.** A task tested `has_prediction`, and then read the delay and the calling thread from plain fields. DuckDB's own waits, which the sanitizer does not see, may order most such tasks. That was not shown for all.

**Fix.** Both values are atomic.

**Test.** The sanitizer's run. It is not part of the gate.
