# The status counted deleted objects

**Found by** an independent tester (a model), on the backup commands.

**Symptom.** After 30 short-lived writers, `stored_bytes` was 48 MB for a bucket of 1.6 MB. Each writer deleted all those objects again.

**Cause.** A round flushes before it collects, so the deletes of a writer's last round were never published.

**Fix.** A closing writer flushes once more, and stores a restore point of that version. Without the point, a later lease or time mark
would make `repair` refuse.

**Cost.** A close that has deleted objects publishes one more manifest and, with history, one more restore point. Unmeasured.

**Test.** `test_closing_writer_publishes_its_deletes`.
