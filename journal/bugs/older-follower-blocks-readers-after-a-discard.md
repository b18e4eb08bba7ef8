# A follower of the previous release blocked a replica's readers

**Found by** an independent tester (a model).

**Symptom.** After `--discard-version`, the follower was restarted with the previous release. Running readers blocked until the source's next commit.

**Cause.** That follower drops the series id, which it does not know. The id changed at an equal version, so no poll confirmed the latest snapshot.

**Fix.** A manifest with the same sync of the source confirms the snapshot, whatever its series id.

**Test.** `reader_stays_current_after_a_follower_drops_the_series_id`.
