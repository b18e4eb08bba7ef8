# `delete` destroyed a text that starts with "pailfs"

**Found by** an independent tester (a model), on the commands, as a lead.

**Symptom.** `delete` replaced a user's `snapshots/notes.txt` with a tombstone. It deleted such a text under a fixed key, such as `takeover`.

**Cause.** It took any object under those keys for its own if the first six bytes were `pailfs`.

**Fix.** The object must also have a byte below every text character where a frame has its format number. One of two bytes suffices, so a
record with a damaged format is still deleted.

**What failed.** At first, a record that was truncated to between 6 and 9 bytes counted as foreign. Another tester (a model) showed that it then
blocked the next volume: `test_delete_removes_a_truncated_record`.

**Cost.** None.

**Test.** `test_delete_keeps_a_text_that_starts_with_the_program_name`.
