# The examples did not recover from a killed daemon, and added a second database

**Found by** an independent tester (a model) who worked as a new user, and by the author (a model), who killed each program's daemon and repeated each step.

| Program | Symptom | Fix |
|---|---|---|
| `tenants.py` | `ATTACH IF NOT EXISTS` kept a failed writer, so every request got 500 after a kill | `ATTACH OR REPLACE`, which replaces only a failed writer |
| | Concurrent PUTs conflicted, a GET created a volume, and `weight=1,5` was saved as NULL | A lock for each tenant, 404 and 400 |
| `dataframes.py`, `command_line.sh` | They named their own file, which added a second database to an existing volume | They use the volume's database |
| `node/reader.mjs` | It exited when its mount was killed | It opens a new instance |
| `live_totals.py` | A cursor's query is not repeated if the daemon dies during it; this follows from the code | `Reader.execute` |
| `dashboard.py` | None | |
| The manual's erasure | After a failed rewrite, its commands verified the empty new volume, and deleted the old one | They need a snapshot that the rewrite creates last |
| The manual's undo for one table | It discarded all later rows | `EXCEPT ALL`, which can be repeated |

**Tests.** `tests/e2e/test_examples.py` and `test_recipe_failures.py`.
