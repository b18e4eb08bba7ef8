# Azure merged two snapshots' names

**Found by** a developer (a model), from Azure's documentation, after [the same fault in volumes' names](azure-merges-two-volume-names.md).

**Symptom.** Reading, restoring or deleting the snapshot `v1.` would select `v1`. Azurite keeps the period, so this was not observed.

**Cause.** Azure removes a name's final periods. Only the creation of a snapshot compared its key with a listing.

**Fix.** Creating, reading and deleting a snapshot refuse a name that Azure changes, before any request. The real service can have no snapshot of such a name, since its creation failed.

**Cost.** None.

**Test.** `test_snapshot_name_with_a_final_period_is_refused` in `tests/stores/test_azure_listings.py`.
