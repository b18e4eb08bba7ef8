# Protection from the processes of an earlier release

## Problem

Three known issues need a process of an earlier release: its reader accepts each `min_version` on a copy, its writer's late request
recreates a lost manifest on MinIO, and its collector expires history after steps of the store's clock. Each had only an argument against
a fix. These trials ran the binaries of `b5c6ab1` and `217cbbd` on volumes of this release, with a feature appended to the stored manifest.
**None gave a fix that keeps a rolling upgrade.**

## Trials

| Guard | Effect on the fault | Effect on valid processes of that release |
|---|---|---|
| None | After three steps of 30 days, `gc` of both releases has expired the history | None |
| A feature for collectors | `gc` of both refuses, and the history stays | Their writers refuse to open. Their readers work |
| An undecodable record under `snapshots/` | `gc` of `217cbbd` refuses. **That of `b5c6ab1` still expires the history** | `gc` of `217cbbd` always fails, and tells the user to delete the record |
| A feature for readers, on a copy | Readers of both refuse the copy | They refuse it without a `min_version` too |
| A feature for writers | Writers of both refuse to open, and so send no request | That is every such writer, including a standby or a downgrade |

[The earlier argument](bugs/clock-steps-expire-history.md) was wrong in saying that the undecodable record stops the collector of `b5c6ab1`.

## The recreated manifest

Two histories ran on MinIO with only a writer of `b5c6ab1`, whose first PUT of the manifest was applied again later.

| History | Objects afterwards |
|---|---|
| Two commits, a kill, the loss of the manifest, and the late PUT | The first commit's manifest, a lease, two logs |
| One commit, a kill, and the late PUT | The first commit's manifest, a lease, one log |

Only the second log differs, and a writer that is killed between an upload and its commit leaves such a log too; that third history was not run.
No process of this release ran before the loss, so it could have stored no guard. `217cbbd` also stores the `owner` record.

## Decision

A feature is the only guard that both releases obey, and it refuses the whole role. `pailfs upgrade` could set one after the last old process
has ended. That would not help during the upgrade, when these faults occur, and its precondition is the present remedy. It was not built.
