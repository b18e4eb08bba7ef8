# A throttled follower counted as an outage

**Finder:** an independent tester (a model).

**Symptom:** a follower was throttled for 8 s during a bulk load. Over 10 s later, its replica's queries still lacked a commit that was over 20 s old, without an error.

**Cause:** after any 5 s between two records, the follower reported that it was catching up, and readers took each reported interruption for an outage.

**Fix:** the record reports only an outage of the source, or a stop without lag. An unchanged record counts after 12 s. [The definition of an outage](../outage-definition.md) has the options and the limit.

**Cost:** queries wait while a follower catches up, and `pailfs status` shows its lag without a cause.

**Test:** `test_lag_of_a_follower_is_no_outage` in `tests/e2e/test_outage_evidence.py`.
