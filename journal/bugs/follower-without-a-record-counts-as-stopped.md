# A follower that could store no record counted as stopped

**Finder:** an independent tester (a model).

**Symptom:** the replica's store throttled the follower's PUTs. After 12 s, queries returned data of any age without an error.

**Cause:** readers took an unchanged record for a stopped follower, whatever its cause.

**Fix:** the 12 s start again if the store throttles a PUT of the reader's lease, or if the follower has deleted its marker `unthrottled`.
[The definition of an outage](../outage-definition.md#a-follower-that-can-store-no-record) has the options, and the proof for the case that remains.

**Cost:** a new object. Queries wait, and then fail, while the follower is throttled and behind, and also after it has ended in that state. An idle reader notices a killed follower up to 2 s later.

**Test:** `test_follower_that_can_store_no_record_is_no_outage_until_it_is_killed` in `tests/e2e/test_outage_evidence.py`.
