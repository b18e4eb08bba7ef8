# A process stays fenced after its own takeover, in format 2

**Found by** an independent tester (a model). **Open.**

**Symptom.** Eighteen writers of another process replaced this process's writer, which was cut off and had not noticed that. The process attached with `takeover=true`, and closed both of its writers.
Each later attach without that option failed as fenced. Nothing was lost, and no writer was fenced wrongly.

**Cause.** `Registration::fence_writers` records a successor only for a writer that the history shows as replaced. Format 2 keeps 16 writers, so it does not show that for a writer that still counts as working.

**No fix was attempted.** The same uncertainty prevents a wrong fence after a write to a byte copy, and the error is a refusal that names its remedy. Format 3 has the object `writers`, which removes it.

**Test.** `tests/known_issues/test_writer_errors.py` has an expected failure for the refusal after 16 other writers in format 2. This form of it has none.
