# A deleted volume's summary hid restore points

**Found by** an independent tester (a model), on the operator's commands.

**Symptom.** `history`, `repair` and `restore` found no restore point after the loss of a manifest, at a URL whose earlier volume `b5c6ab1`
had deleted.

**Cause.** That `delete` keeps `history-summary`, whose volume id was compared only with a manifest's.

**Fix.** Without a manifest, it is compared with that of the newest readable restore point.

**Cost.** One GET for a listing of the history that precedes any read of the manifest.

**Test.** `test_summary_of_a_deleted_volume_hides_no_restore_point`.
