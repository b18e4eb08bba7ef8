# An unoptimized daemon overflowed its stack

**Found by** `tests/e2e/test_packaging.py`, which builds without optimization.

**Symptom.** The daemon overflowed the stack of a worker thread. No release had the fault.

**Cause.** The future of a store request's attempt was inline in that of every caller, and recent fixes had made those futures larger.

**Fix.** `retry.rs` boxes each attempt.

**Cost.** One allocation for each attempt; unmeasured.

**Test.** That file.
