# A reader of a named snapshot reported a staleness of 0

**Found by** an independent tester (a model), on the extension.

**Symptom.** With `max_staleness=1`, such a reader returned data without a commit that was 4 s old.

**Cause.** A fixed version was defined to have no staleness, although the manual says that a version includes every older
commit.

**Fix.** The staleness of `snapshot` and `at` is infinite, so a request with `max_staleness` fails with `stale snapshot`.

**Cost.** A program that passes both must drop `max_staleness`.

**Test.** `test_named_snapshot` in `tests/e2e/test_python_api.py`.
