# A mount that is safe with no options

## Problem

Three faults of stock DuckDB were documented, and still happened by default:

1. After one connection's sync has failed, another's large commit skips both the WAL and its checkpoint, and reports success.
2. A replay that appends to a checkpointed row group loses a later update of a NULL string.
3. The WAL has an `ALTER`'s expression and not its values, so each process computes its own.

`fsync_mode = 'NONE'` also returned commits that were not in the bucket. And when `readlink` of `latest` failed, DuckDB kept
the unresolved path, opened the database in one snapshot, and found no WAL in the next.

## Lost commits

| Option | Outcome |
|---|---|
| Fail the sync with another errno than `EIO` | Rejected from DuckDB's source: a failed checkpoint invalidates the database with any errno |
| Refuse every stock writer | Safe, but ends every program that works |
| Kill the client through a pidfd | Misses a mount that is itself killed, after which the client's calls fail too |
| A supervising process that keeps `/dev/fuse` open | Dies with the mount's cgroup |
| **A pidfd, and a pipe with `O_ASYNC` and `F_SETSIG`** | Chosen. The kernel sends SIGKILL when it closes the dead mount's pipe |

Both are set up while the client waits for the reply to its `open`, so its process id cannot be reused meanwhile. They end at
the client's `close`, which the kernel reports at once, and not at the release, which an inherited descriptor delays. The
kernel discards a pipe's signal for process 1 of a namespace, so such a client is refused. A dying mount's pipe and FUSE device
close in the same exit, and their order is not specified.

The mount cannot see `fsync_mode`, and a missing sync shows only after the commit has returned. So the write that completes
a commit entry, or a header, publishes. The sync that follows would confirm the epoch with a second round trip, so it returns at once.

## Replays

A streaming parser reads each entry's type, and the start of `ALTER`, `INSERT` and `UPDATE` entries. A writer mount fails the
write, after which DuckDB rolls back and stays usable. A reader mount fails the open of the WAL.

| Option | Outcome |
|---|---|
| Refuse every WAL on a reader | A reader beside a live writer could almost never open |
| Allow on a writer only what the extension's writer logs | Refuses `CREATE INDEX` and `ADD COLUMN`, since a mount cannot commit by a checkpoint instead |
| **Allow each entry whose replay computes no value that depends on a session** | Chosen |

The entry does not show the table's constraints, so the mount cannot refuse an `ALTER` of a table whose `CHECK` or generated column
calls a temporary macro. On stock DuckDB, the replay of every such `ALTER` but `RENAME TO` fails. It only binds those expressions,
so the extension's replay, which also recovers a mount's WAL, resolves an absent function to a placeholder.
A copy is told from a replay by its thread, which does not have the database open.

The first parser took a constant for NULL if its type was `SQLNULL`. DuckDB 1.5.6 writes a NULL of type `VARCHAR`, so its
`ADD COLUMN ... TIMESTAMPTZ DEFAULT now()` was refused.

The extension keeps its own classifier, since only it sees an encrypted WAL and a column's old type. That classifier listed
the functions that are unsafe, and missed those that depend on `Calendar`. It now lists four operators that are safe.

## Links

A link that cannot fail resolves to `unavailable`, and a released snapshot still resolves; the lookups in both fail. A client can
still keep an unresolved path, as when no mount was there at that moment. So a thread that has just opened a database also
gets `EIO` for its WAL in any other snapshot.

## The busy poll

It is deleted. [kernel-path.md](kernel-path.md) has its gain on bulk writes; that was not measured again.
