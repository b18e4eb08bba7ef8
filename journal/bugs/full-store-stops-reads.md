# A full store could not be read

**Trigger.** A bucket exceeds its quota, and refuses each PUT.

**Cause.** A reader and `export` first store a lease. A reader without one needs a minimum age, which only a write can set. `retention`
needed a write before a collection could free the history.

**Fix.** A reader whose lease is refused for lack of space gets a provisional term; see `crates/pailfs-engine/src/full_store.rs`. Only a PUT
can supersede a version, so the newest one is safe while the store stays full. The term ends with the first poll that finds a later version,
but never before a lease that the reader had stored. `snapshot create` and the replacement of a lost manifest refuse such a term, because
they turn it into a stored reference. `retention` runs a round of collection with the new value, and then stores it.

**Rejected.**

| Option | Why |
|---|---|
| `lease=false` without a minimum age | Such a reader writes nothing, so it cannot know that the store is full. A running dashboard would also still stop |
| The same fallback for any refused lease | With read-only credentials the writer keeps committing, and each query would race with the collector |
| A term that outlives a later version | A collected object would be reported as damage |
| Exit code 0 for a `retention` that was not stored | The next writer would keep history again |

**Wrong guess.** A table that has been replaced by a small one leaves no garbage: after one checkpoint its 16 MB were free blocks inside the
file, and so live chunks. Under a quota of 8 MiB, MinIO then accepts no PUT whatever is collected, and `retention` and
[`delete`](delete-fails-in-a-full-store.md) still fail.

**Tried for those free blocks,** on a local file of 17.3 MB with 1 used and 65 free blocks. Three `FORCE CHECKPOINT`s left its size unchanged, since the used block
is the last one. One commit and one checkpoint reduced it to 0.5 MB. A writer's close has no such commit to make, and free blocks in the middle of a file would remain.
DuckDB's `trim_free_blocks` option, which has no SQL setting, reports them to the file system. Removing their chunks needs a new request and holes in a writer's file, and was not built.

**Cost.** None while the store has room. In a full one, each poll sends one refused PUT. A store that reports its lack of space as a server
error delays a command by its 30 s of retries.

**Test.** `tests/e2e/test_full_store.py`.
