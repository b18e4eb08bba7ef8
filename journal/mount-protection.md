# Protecting a volume from its own machine

## Recursive deletes

`rm -rf "$TMPDIR"/*` went through a writer mount and unlinked the database, and the next sync published that.

| Option | Outcome |
|---|---|
| Refuse to unlink open files | Misses closed siblings, a WAL between two commits, and a mount with no open database |
| Refuse all unlinks from other processes | Breaks `rm x.duckdb`, and misses `shutil.rmtree` in the writer's own process |
| List `writers` as empty | Stops every delete, but `cp -r` and `tar` would succeed without the data |
| Refuse to list it with `EACCES` | Python's `TemporaryDirectory` answers that error with `chmod` and a retry |
| **Refuse to list it with `EOPNOTSUPP`** | Chosen. No recursive delete follows `latest`. The cost: `ls -R`, `du` and `find` report that directory |

Only the last was built. All six recursive deletes of `test_local_deletes.py` fail on `69b2e59`, and pass now.

## An open database

A path through `latest/` still reaches the files, so an open database has rules of its own. A wrong refusal
of DuckDB's own unlink would be worse than the fault, which decided each case:

- The file lock would name the owner, but the kernel keeps it. Handling locks in the mount was too large a change.
- "The first opener owns it" refuses a new DuckDB while a forked child of the old one has the descriptor.
  So does "no one unlinks an open WAL". Any process with a read-write descriptor of the database may
  therefore change its WALs, and so may one that `/proc` does not identify.
- Truncation needs no identity: DuckDB writes a header through the same descriptor first.
- The kernel reports a close late, so a refusal first waits for 1 s.

## Restarts of a fenced writer

The systemd unit restarted a fenced writer after its unmount exited with 1, and so fenced the live one.

| Option | Outcome |
|---|---|
| A special exit code when fenced | Misses SIGKILL, a reboot and Kubernetes, which restarts a sidecar after any code |
| No restarts | A crash of the live writer needs an operator |
| Open only if no writer has a live lease | A crashed writer waits for its own lease, over 30 minutes |
| **Store the writer id, and compare it in the takeover** | Chosen: `--writer-id-file` |

A crash between the takeover and the write of that file leaves the previous id, so the next start refuses.

## Restarts of a reader

`ATTACH OR REPLACE` does nothing if the resolved path is unchanged, and a restarted mount beside an idle
writer had the same path. A mount id in the target of `latest` would change a documented name. Instead
`snapshots` is a link to `snapshots-<mount id>`, which changes only resolved paths.
