# A repeated copy kept corrupt objects

**Found by** the developer (a model) of [the first fix](copy-keeps-damaged-objects.md), as its limit.

**Symptom.** `copy` exited with 0, and `verify` of the target failed.

**Cause.** Without `--replace`, a repeat compared only the listed sizes of the target's objects.

**Fix.** Every repeat downloads and checks the target, and writes the chunks of a damaged object again. `--no-verify` keeps the old
behavior.

**Rejected.** Recording the ETags at each copy, which needs no download. Damage of a disk need not change an ETag.

**Cost.** A repeat reads the target's live bytes. It still reads only the changes from the source, and uploads only those. Unmeasured.

**Test.** `tests/e2e/test_copy_safety.py`.
