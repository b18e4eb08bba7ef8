# Orphans outlasted the bound on space

**Found by** an independent tester (a model), on readers, daemons and standbys.

**Symptom.** On a volume with over 12,000 objects, a killed writer's uploads stayed for more than 5 minutes.

**Cause.** A round listed two pages, and each writer started at the first key.

**Fix.** A writer's first periodic round lists the whole volume, and each later one a third.

**Cost.** At 2 TB, about 85 listings a minute instead of 2, which is about $18 a month at S3's prices. That is computed, not measured.

**Test.** `test_first_round_deletes_orphans_behind_many_objects` in `tests/e2e/test_daemon_bounds.py`.
