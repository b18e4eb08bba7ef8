# A second copy of the extension took the volume back

**Found by** an independent tester (a model), on the extension.

**Symptom.** A fenced process that had loaded the extension by path connected again through the installed copy, and fenced
the new writer without `takeover=true`.

**Cause.** The record of the process's last writer was a static of each library.

**Fix.** Each copy also appends that record to one `memfd`, which it finds in `/proc/self/fd`. The statics remain, since a
forked child must get a copy of the records, and not share them.

**Rejected.** Letting the second library delegate to the first would silently run another version than the one that was
loaded.

**Cost.** One descriptor for each process, and about 120 bytes for each attach of a writer. A copy of an earlier release does
not take part.

**Test.** `test_other_copy_of_the_extension_does_not_take_a_volume_back` in `tests/extension/test_process_state.py`.
