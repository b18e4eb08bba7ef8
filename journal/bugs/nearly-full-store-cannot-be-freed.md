# A store with a few free bytes could not be freed

**Found by** an independent tester (a model).

**Symptom.** With 32 bytes left, `gc` and `retention 0s` failed and deleted nothing. With 200 KB left, `retention 0s` waited for 5 minutes, until the blocked writer had failed.

**Cause.** The collector took a store for full only if it refused the 4-byte probe. The change of the settings retried a manifest that did not fit.

**Fix.** A round continues without any write that is refused for lack of space, and repeats the summary's after its deletes. The change of the settings ends once the store keeps refusing it, so that the command makes room. If the settings fit, a blocked writer still collects nothing, so `retention 0s` runs a round itself while a writer has a lease.

**Cost.** That round.

**Test.** `test_lower_retention_makes_room_in_a_nearly_full_store`, and the test after it.
