# Lost commits, accidental fencing and local directories in the Python package

Each input was reproduced on `69b2e59`. The tests are `tests/e2e/test_python_{writer_safety,reader_safety,directories}.py`.

| Problem | Choice | Rejected |
|---|---|---|
| A commit that skips the WAL succeeds after another connection's sync has failed | Raise `auto_checkpoint_skip_wal_threshold`, and refuse a change of it or of `fsync_mode` | `lock_configuration` with `allowed_configs` also covers `duckdb_connection`, but would lock every setting of an extension that is loaded later (not run) |
| A recursive delete of `TMPDIR` deletes the volume's files through the writer mount | Mountpoints in a runtime directory with a random name | Refusing the unlink of an open database does not protect the volume's other files |
| A failed `open_writer` has already fenced | Open the database read-only on a reader mount first. This costs a second mount and WAL replay | `pailfs status` has the file names, but not their headers |
| A reader in another PID namespace detaches a live mount | Record the namespace with the pid, and keep directories of other namespaces | A lock held by clients would keep a dead mount attached while a cursor refers to it |

Two tests first passed on the faulty code:

- A daemon that is killed before a commit gives an ordinary I/O error. DuckDB is invalidated, and the
  other commit is lost, only if the daemon dies during the sync.
- A mount namespace that is created after the writer's mount holds a copy of it, and does no harm. It must
  exist first, as a container does.

In `duckdb-faults/`, the owned sequence fault needs a column default that calls `nextval`. The recovery after
a concurrent `DELETE` fails differently on a table with one column: `Failed to delete all rows from index`.
