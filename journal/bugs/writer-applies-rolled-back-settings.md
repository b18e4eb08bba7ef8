# A writer expired history by a rolled-back retention

**Found by** the developer (a model) of [the fix for MinIO](recreated-manifest-lacks-settings-or-the-owner-field.md), as its limit.

**Symptom.** After `retention URL 7d`, the previous manifest, with `0s`, was put back. The next writer deleted every restore point.

**Cause.** A change of the settings keeps the version, so no reference shows that rollback. A writer listed the copies under `settings/` only
where the store can recreate a manifest.

**Fix.** Every round of collection lists them. Listing only in the first would miss a manifest that is put back beside an idle writer.

**Failed attempt.** An earlier fix was left out, because its timing exposed [another bug](manifest-grows-during-a-slow-flush.md).

**Cost.** One listing a minute for a writer, concurrent with the round's others.

**Test.** `test_writer_keeps_the_history_after_a_rollback_of_the_settings`.
