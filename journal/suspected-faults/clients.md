# Suspected crashes and hangs of the extension and its clients

"The stress run" had 11 threads on one writer, for 60 s and for 70 s: transfers by `UPDATE`, `DELETE` and `INSERT`, rollbacks, commits that
fail on a key, checked reads, top-N queries, idle results, closing connections, schema changes, checkpoints and `SET threads`.

| Suspicion | What was run | Result |
|---|---|---|
| After `RESET search_path`, new tables go into memory | That, `RESET schema` and an empty path, on three kinds of attachment | With a main database or `main_database=true`, they stay in the volume. After a plain `ATTACH` and `USE`, the reset selects `memory`, as on an attached local file. Unchanged: that is what the statement means |
| A SIGINT during a commit makes a saved commit look failed | 30 SIGINTs in commits of 150 ms | All 30 calls returned, and were saved. The `KeyboardInterrupt` followed |
| A library's C handler for SIGINT disables Ctrl-C | A blocked commit, with a handler from Python's own library set by `signal` | The call ended. A JVM was not tried; Polars has a test |
| The forked child of a plain `ATTACH` crashes at its exit | 20 forks | 20 clean exits |
| `exit` on another thread uses a destroyed static | 12 readers beside continuous checkpoints | 12 clean exits |
| The writer crashes after a long SIGSTOP | The second stress run, with two pauses of 20 s | Not reproduced |
| A top-N query hangs beside commits that fail on a key | The stress run: 1,213 queries, 386 such commits | Not reproduced |
| Concurrent schema changes end the writer | The stress run: 222 schema changes, checkpoints and settings | Only conflicts and refused checkpoints |
| A closed connection's transaction stays listed | 300 connections closed or dropped in open and failed transactions, then a schema change | It committed |
| Ending an idle result on another thread, or reading another thread's transaction fields, is unsafe | The stress run, and [both sanitizers](../extension-builds.md#sanitizers) | No failure, and no report about either |
| `FORCE CHECKPOINT` deadlocks with `SET threads` | Ten rounds | Reproduced, and [fixed](../bugs/forced-checkpoint-deadlocked.md) |
| A standby's `ATTACH` delays its instance | Another writer's `ATTACH`, and `SET threads`, beside it | The first waited, as the manual says. The second waited in one of three rounds, as it does for any running task of DuckDB. An interrupt ended both. Unchanged |
| A host statement and a replay that fail together invalidate the instance | Not tried | |
| Lack of memory before a commit skips its rollback | Not tried | |
| DuckDB and the daemon together exceed a container's memory, or one query's index buffers are unbounded | Not tried | |
| An index on `list_sort` crashes a reader | Not tried | |
