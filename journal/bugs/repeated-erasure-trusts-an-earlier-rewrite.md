# A repeated erasure installed an outdated rewrite

**Found by** an independent tester (a model).

**Symptom.** The manual's recipe stopped at its `delete`, because a writer had been restarted and had committed. Its repetition deleted the volume, installed the first rewrite, and exited with 0.

**Cause.** The snapshot `complete` showed that some rewrite had finished, and not of which version.

**Fix.** The snapshot's name has the rewritten version, and the `delete` needs the one of the current version. The `copy` runs regardless: it refuses a target that has other files, so it also completes a run that has ended after the `delete`.

**Test.** `test_erasure_keeps_a_commit_that_has_followed_its_rewrite`.

Twelve further orders of failed and repeated steps lost no row. In seven of them the `copy` refuses, and its error suggests `--replace`, which would install an empty or outdated rewrite. The manual warns of that.
