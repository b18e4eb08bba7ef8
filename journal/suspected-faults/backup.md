# Suspected faults of the commands, collection and stores

| Suspicion | What was run | Result |
|---|---|---|
| `--at 0s` finds no restore point after a step of the store's clock | Five steps in both directions, with an export after each | [Fixed](../bugs/clock-steps-expire-history.md) |
| A backward step and its correction expire history | The same, a unit test, and 2,000 simulation seeds | No early delete with that fix |
| SIGTERM leaves an export's work directory | 20 signals at different times | [Fixed](../bugs/terminated-export-leaves-its-work-directory.md) |
| A lease remains after every process has closed | Late first PUTs and renewals, on the emulator and MinIO | [Fixed](../bugs/late-request-recreates-a-lease.md); not tried on `file://` |
| The simulation excuses early deletes after a recreated point or a step | 2,000 seeds without both exemptions | Pass |
| An object at `PREFIX/history` on MinIO; Azure segments that end in a dot | Not tried | |
| Older Ceph answers 403 for a missing key | A proxy that does | [Fixed](../bugs/refused-read-of-a-missing-record.md) |
| A target of `copy` exceeds 2.4 times its live bytes | Not tried | |
| `upgrade` misses an older process; an older collector misses a snapshot's reader | Not tried | |
| Root's `snapshot create` blocks the owner of a `file://` volume | Five commands, with two umasks | [Fixed](../bugs/root-command-blocks-the-owner-of-a-directory.md) |
| An export with a WAL fails into a mount; an exported index on an ambiguous macro admits duplicates | Not tried | |
