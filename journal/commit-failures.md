# Interrupts and I/O errors inside a commit

## Problem

DuckDB reads index blocks inside a commit, and assumes that those reads succeed. Three faults followed from that:

- An interrupt cancelled such a read half-way through the removal of keys. The interrupt also hid DuckDB's fatal error,
  so the writer went on, and its next checkpoint saved a primary key without 87 of 200 keys.
- The same error invalidated the host's instance, with its in-memory tables.
- An explicit `COMMIT` raised `InterruptException` and was saved, so a retry duplicated its rows.

## Decisions

**The first I/O error fails the writer, inside the file system call.** Failing it when DuckDB returns is too late, since
DuckDB has then released its locks, and it swallows the errors of a cleanup. The error says "the transaction was not
saved" only if a read of the committing thread failed before that thread had started any sync. Every other failure of
the writer during a commit says that the outcome is unknown, because a shared checkpoint of another thread can have saved it.

**`COMMIT` runs after its statement's execution.** DuckDB runs it as a task on any thread, while the caller's thread polls
the interrupt flag and throws. Options:

| Option | Result |
|---|---|
| Suppress interrupts after the commit | DuckDB does that already. The caller's thread has thrown by then |
| Suppress them before it | `Interrupt()` then records nothing, so no one could end a commit in an outage |
| Replace the error in `QueryEnd` | It can change the text, but cannot make the statement succeed |
| An operator that only sets autocommit | Chosen. DuckDB then commits on the caller's thread, and checks no interrupt afterwards |

**A SIGINT during a commit is deferred.** Python would raise `KeyboardInterrupt` out of the call that has saved the commit.
Dropping the signal makes an ingest loop, which is nearly always committing, ignore Ctrl-C. A timer alone fires inside the
loop's next commit. So the signal is sent again at the main thread's next query, or after 250 ms. It is dropped only if it
has ended a blocked call, whose error states the outcome. This replaced a match on that error's text.

## Why `replay_isolation.cpp` still overwrites a reference

`LocalStorage::Flush` and `DuckTransaction::Commit` call `ValidChecker::Invalidate` on the instance. Between that call and
our withdrawal, any query of the host fails with a fatal error, which invalidates the instance for good. So the flag must
have no effect in between. These options were rejected from reading DuckDB 2.0.1's source; none was built:

| Option | Why not |
|---|---|
| Set `disable_database_invalidation` | Transactions' checkers read it too, so a failed transaction of the host would commit |
| Throw something that is no `std::exception` | `WriteToWAL` and `Commit` are `noexcept`, and DuckDB itself throws when memory runs out |
| Flush and commit the undo buffer ourselves, so that `Invalidate` is never reached | Possible for a replica, as a copy of DuckDB's commit. A writer's flush needs the commit state that `WriteToWAL` creates and keeps to itself, so the mask would remain |
| Replicas in a private instance | The host's queries would scan another instance's tables. It does nothing for a writer |
| Construct the checker again in place | Needs no layout, but is a data race with every running query, and so undefined too |

The write is still undefined behaviour by the standard. It works because every reader of that member is compiled into
DuckDB, which cannot assume its value. Three things limit it:

- It is a compare-and-swap, so it writes only if the location holds the instance's address.
- It lasts for one replayed commit, not for a whole replay. A writer needs it only after an I/O error.
- No text is matched. A host's statement that fails with a fatal or internal error, or whose commit to another database
  fails other than by a conflict, takes over any invalidation that occurred while it ran. If both fail at once, the
  instance is therefore invalidated, which is the safe direction.

DuckDB's `b8db5e76cc5` scopes the invalidation to the database. Delete the file with the first release that has it.
