# Suspected faults of the mount

"Its script" is the one in `journal/duckdb-faults/`, run with its database on a default writer mount.

| Suspicion | What was run | Result |
|---|---|---|
| A new index misses concurrent rows | Its script | The mount refused the checkpoint with that index, and killed the client. It probes only the table's ends |
| A new index beside a `DELETE` invalidates the instance | Its script | The commit was refused |
| An old snapshot misses rows through a new index | Its script, and a variant with a plain cast | The script's `ALTER` was refused. The variant reproduces, and is an expected failure |
| A unique index depends on the session or on a later macro; a failed `ALTER` disables its table; `OFFSET` skips wrong rows; a parent's `DELETE` fails during a checkpoint; an unfetched result blocks checkpoints | Their scripts or statements | Each reproduces, and is an expected failure |
| A child row survives its parent's failed commit; an interrupted `COMMIT` is saved | Their scripts, twice | Both reproduce. Each is an expected failure |
| A finished transaction blocks a checkpoint; a failed read or replay damages a reader's instance | Not tried | |
| A killed mount's device closes before its client is signalled | `test_fork_sees_no_error_of_a_dead_mount` | No error: the supervisor now holds the device |
| The supervisor and the mount send SIGCONT independently | Read, not run | Both decide by the same confirmation, and each repeats its SIGSTOP every 20 or 100 ms. A late SIGCONT needs a pause between the check and the signal |
| `kill_idle_forks` kills a client that has closed a duplicate of its descriptor | Read, not run | That `close` also ends the client's lock, so the alternative is a second writer. Its next write admits it again |
| An export into a mount fails if there is a WAL | Its expected failure | The export needs a work directory, which a mount lacks |
| A killed process stays in an outage, or blocks in `close` on a paused mount | Not tried | |
| A process with an open database deletes its WAL; a crash precedes the write of `--writer-id-file` | Not tried | |
