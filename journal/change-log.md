# What changed between two versions

**State: designed and partly written, and not in the product.** `patches/changes.patch` has the code. Its Rust compiles. Its C++
has never been compiled to the end, none of its tests has run, and nothing is measured.

## Problem

`wait_for_change` and a result cache both need to know which tables differ between two versions. A reader polls each second, and
a checkpoint follows its commit at once, so the reader often never sees that commit in a WAL. A commit by checkpoint is in no WAL.

## Options across a checkpoint

These were compared by reading the code, not by measurement.

| Option | Assessment |
|---|---|
| Compare row groups or block hashes | A checkpoint rewrites each table that the WAL has changed. That cannot tell a seen commit from a missed one |
| Keep the old WAL as a further file | Gives the rows of missed commits. It is visible to users, needs a further replay, and misses commits by checkpoint |
| Store table versions in the manifest | Exact for every version, and for encrypted databases. It enlarges each commit, and changes the protocol and the format |
| Store table versions in the unused end of the database header | Chosen. It is atomic with the checkpoint, costs no request, and stock DuckDB clears it. An encrypted header cannot have it |

## Design

- Each advance of a reader is one step of a bounded log. A step continues its predecessor only if the headers are equal and the
  WALs keep their digests, or if the new header's summary is from the same history. Otherwise every table counts as changed.
- A replay counts its commits, so a replica that is behind skips those that the log has. Appends are found by the tables' sizes,
  since a replayed bulk load leaves no undo entry.
- Keys of changed rows are fetched at the end of a replay, and only for columns that a cache watches. An updated column gets no keys.
- The SQL function is a table function that waits on the client's thread, and a macro over it. A scalar function could block
  every thread of DuckDB's pool.

## Left to do

1. Compile the C++, and run the patch's unit tests and the existing tests.
2. Connect `CommitTracker` to the writer: `begin_commit` before a commit is applied, `finish_commit` once it is saved and before an
   automatic checkpoint, and `add_summary` before a replica verifies the header. Until then a checkpoint reports every table.
3. Test bulk loads, restores, takeovers, renames, encryption, forks, interrupts, a killed daemon and hundreds of waiters.
4. Commits that overlap a checkpoint would be reported twice. Row ids are not offered.
5. A call that is nested in an expression still pins a snapshot if the reader is the default database.
6. Write the manual's sections and an asyncio example, and measure the cost for each commit and for each load of the extension.
