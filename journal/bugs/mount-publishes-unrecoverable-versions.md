# A writer mount published versions that no one could open

**Found by** an independent tester (a model), on the mount, in eleven ways. Among them: `nextval` beside `DROP SEQUENCE`, `CREATE INDEX`
beside a rename, a cast to a temporary type, a column comment that rebinds a `CHECK`, and, with DuckDB 1.5, any row after a failed
rename. After the client's crash, no reader, recovery or extension writer opened the volume.

**Cause.** The mount judged each WAL entry alone, and no checkpoint at all. Whether an entry replays depends on the catalog.

**Fix.** `verification.rs` runs the real recovery before it applies the write that completes a checkpoint or a catalog change. The
recovery gets an overlay: the writer's files with that write, whose changes stay local. It replays the WAL, checkpoints,
and binds every index. It also deletes the first and last 2,048 rows under a new index, which fails if the index has another table's
keys. It returns the names of the tables and sequences, and a commit of rows is verified only if it uses another name.

A refused commit fails. A refused checkpoint kills the client, because DuckDB can report unsaved commits after one. If the recovery
cannot open the database without the write either, nothing is refused and the status says so: that database must accept its own repair.

A stored expression can name the writer's alias. A failed recovery is therefore repeated under the alias of the WAL's last `ALTER`, or
the one in the error. The first attempt used only the error, and DuckDB reports `x.main.twice(id)` as a call with too many arguments.
Extension readers still cannot replay such an `ALTER`, and fail until the next checkpoint.

| Design, of which only the last was built | Objection |
|---|---|
| More rules in the inspector | It would need DuckDB's binder |
| Stock DuckDB on a hidden directory of the mount | Refuses what only the extension replays, and does not try the recovery's checkpoint |
| A second writer on a copy-on-write store | Shares no cache, so each check would start with cold reads |
| **The extension's writer on an overlay** | Needs Python for every writer, and not only after a crash |

**Cost.** With small tables, 2-10 ms of store latency and a load of 75 on 32 cores, the mean of 20 statements, in one run of each build:

| Statement | Before | After |
|---|---|---|
| `CREATE TABLE` | 18 ms | 182 ms |
| `INSERT` | 16 ms | 16 ms |
| `INSERT` and `CHECKPOINT` | 57 ms | 180 ms |

A schema change also costs a replay and a local checkpoint of the whole WAL, with their memory and disk space; that was not measured on
a large one. The first check starts a Python process, which exits after 30 s without a request.

**Tests.** `tests/reports/test_mount_verification.py`.
