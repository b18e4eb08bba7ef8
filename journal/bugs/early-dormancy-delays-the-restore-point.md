# Early dormancy delayed the restore point

**Found by** an independent tester (a model).

**Symptom.** With `dormancy_timeout=2`, a commit got its restore point after 2 minutes instead of 15 s.

**Cause.** Dormancy stretched each of the idle checks that precede it.

**Fix.** They are stretched only once the last sync has had them.

**Cost.** None.

**Test.** `dormant_writer_stores_its_restore_point_promptly`.
