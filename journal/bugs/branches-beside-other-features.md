# Four faults of branches

Found by an independent tester (a model), or known from the design. Each has a test in `tests/e2e/test_branches.py`.

| Fault | Cause | Fix |
|---|---|---|
| Two concurrent creations chose one series, so each branch accepted the other's `min_version` | Each listed the pins only before it stored its own | The listing after the pin also compares the first versions. On a collision the creation deletes its pin, and skips a random number of series |
| `delete` of 217cbbd removed the shared objects of a parent whose manifest was lost | Only the manifest has the format, and that release reads no pin | A creation stores `shared/manifest` in the parent, which that release takes for a nested volume that it cannot open |
| `repair` of a branch could not rebuild a lost table of its parent, once a later commit had overwritten one of its chunks | Every inherited layer has the same version, so the guess included the later log objects | For a table of a base, the guess takes the log objects with a lower id |
| `branch create` and `branch list` of a replica printed a version that the replica refuses | They printed its internal `sync_version` | They print the source's version, as every other command does |

**Cost.** One more PUT in a creation, beside that of the parent's manifest. `list` of 217cbbd shows `shared` as a volume.
