# An instance closed its writers one after another

**Found by** an independent tester (a model).

**Symptom.** The close of 40 writers took 53 s. In an outage, each writer waited for its whole `--sync-timeout`.

**Cause.** `DatabaseManager::ResetDatabases` closes the databases in turn, and has no hook. Each writer's last checkpoint and its `CloseWriter` wait for the store.

**Fix.** The first writer that the instance's destructor reaches runs every writer's last checkpoint and `CloseWriter`, each on a thread of its own. DuckDB's loop then finds
only ended writers. Up to 16 start at once, and as many in each further 160 ms, so blocked closes delay no other for long. Ctrl-C reaches all of them through a shared flag.

| Case | Before | After |
|---|---|---|
| 60 writers, 20 to 50 ms of latency | 30 to 36 s | 1.3 to 1.6 s |
| 12 writers in an outage, `--sync-timeout=5s` | one timeout each | 5 s |

**Rejected.**

- `AttachedDatabase::Close` on the other threads. It destroys the catalog, while another writer's checkpoint can look up a function in that database.
- A nested `CreateCheckpoint` for the first writer. The outer call has the vacuum lock, so that checkpoint would keep deleted rows.
- Closing the others first, and then the first writer. That doubles the wait, and gains nothing for two writers.

**Cost.** The checkpoints share `memory_limit`. With a fixed batch of 16, and 60 writers that had filled a limit of 260 MB, 15 checkpoints ran out of memory. A batch therefore has
one close for each 256 MiB of the limit. A writer whose last checkpoint fails keeps its WAL, and loses nothing.

**Left.** Readers still close in turn: 45 ms each, and 1 s each in an outage.

**Test.** `tests/extension/test_parallel_close.py`.
