# A copy kept the target's damaged objects

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** `copy`, `copy --replace`, `import --replace` and `restore --no-verify` exited with 0 while a log object of the result
was missing.

**Cause.** A chunk was kept if its index entry had the source's hash. Nothing looked at its object.

**Fix.** Each compares a listing with the recorded sizes. `--replace` also downloads and checks the target. The chunks of a damaged
object are written again. `restore --no-verify` runs its verification after all if an object is missing or truncated.
A table of the chunk index is rebuilt, as by `repair`; the first version failed on one.

**Limit.** A plain repeat still [kept corrupt objects](repeated-copy-keeps-corrupt-objects.md).

**Cost.** One listing and one scan of the index for each repeat, and a download of the target with `--replace`. Unmeasured.

**Test.** `tests/e2e/test_copy_safety.py`.
