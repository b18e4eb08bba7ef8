# `retention` showed a value that `gc` did not apply

**Found by** an independent tester (a model), on the operator's tools.

**Symptom.** After `retention URL 0s`, the previous manifest was put back. `retention URL` showed 24h, and `gc` deleted every restore point.

**Cause.** Collection applies the newest copy under `settings/`, and the command read only the manifest.

**Fix.** It shows what collection applies, which [writers now apply too](writer-applies-rolled-back-settings.md). Putting a manifest back
undoes no change of the settings. Credentials that allow no listing still get the manifest's values.

**Cost.** One listing.

**Test.** `test_retention_shows_what_collection_applies_after_a_rollback`.
