# A repeated attach fenced its successor

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** A process whose daemon was killed attached again during a partition. A standby took over meanwhile, and was then fenced
without `takeover=true`.

**Cause.** The previous writer was compared once, before the takeover, which retries against newer manifests.

**Fix.** The comparison applies to each manifest that the takeover would replace.

**Cost.** None. It saves one GET.

**Test.** `test_repeated_attach_does_not_fence_a_writer_that_opens_meanwhile` in `tests/extension/test_takeover_faults.py`.
