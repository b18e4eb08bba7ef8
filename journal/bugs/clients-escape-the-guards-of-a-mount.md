# Clients escaped the guards of a writer mount

**Found by** independent testers (models), on the mount. The tests are in `tests/reports/test_mount_clients.py`. No cost was measured.

| How it showed | Cause | Fix | Cost |
|---|---|---|---|
| A client that had daemonized reported a commit after its fence | Only the opener was killed | A process with an inherited descriptor is admitted at its first write, lookup of a WAL or failed read | A read of `/proc` for each inspected write |
| Another user's client survived a killed mount that had `CAP_KILL` | A pipe's signal ignores capabilities | Such a client is refused. No test covers it | The mount must be root or the client's user |
| A cut-off mount's client answered 20 s after a takeover | It reads from its buffer pool | SIGSTOP while the epoch is unconfirmed, then SIGCONT or SIGKILL. A kill at once would end it in every outage | The whole process stops 15 s into an outage, and a shell makes it a background job |
| Commits stayed on the local disk | DuckDB 1.x keeps the WAL beside the link through which it creates a database | A creation must follow a lookup of its WAL | Create the database by its real path |
| Readers ignored a WAL | DuckDB inserts `.wal` before a `?` in the path | Such a mountpoint or database name is refused | Rename it |
| `fsync` did not publish another closed file | It returned at once after a published header | It does so only if nothing else has changed | None expected |
| `cp -r` failed after a crash, or paired the old WAL with the recovered database | The recovery unlinked a WAL that `cp` had listed | An open of the WAL also recovers, and an empty WAL remains | An empty file until the next writer |
| A recovery failed after the cache was deleted | Its working directory had no parent | It creates that again | None expected |

## Left open at first

[A supervisor](clients-outlive-a-paused-mount.md) later ended the first two, and refusals of DuckDB 1.x as a
[writer](duckdb-1-commits-to-another-table.md) and a [reader](duckdb-1-4-reader-never-advances.md) the others.

- A forked client that has made no request yet is not killed with its mount. The mount is not told of a fork, and killing every
  process with an inherited descriptor would end the idle workers of `multiprocessing`.
- `umount -f` of a stopped mount fails the client's calls while no thread can kill it. `O_ASYNC` on the FUSE device would signal at
  every request too, and a second process would only race with the client. A stopped mount cannot stop its client either.
- DuckDB 1.4 keeps the WAL beside a link to an existing database too. It then makes no request that differs from a slow open.
- DuckDB 1.4 does not resolve `latest`, so its `ATTACH OR REPLACE` keeps the old snapshot, and opens no file that the mount could refuse.
