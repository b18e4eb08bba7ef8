# Foreign keys beside concurrent transactions

## The problem

DuckDB checks a foreign key only in the statement, against the other table's index. A commit that lasts a round trip to the store widens
each window below. All three reproduce on stock DuckDB.

| Fault | Script |
|---|---|
| An `INSERT` of a child and an overlapping `DELETE` or key `UPDATE` of its parent both commit | [1](duckdb-faults/foreign_key_misses_concurrent_delete.py) |
| A child accepts a parent whose commit then fails | [2](duckdb-faults/foreign_key_accepts_failed_commit.py) |
| A check invalidates the instance after two children with one key were deleted during a running checkpoint | [3](duckdb-faults/foreign_key_fails_during_checkpoint.py) |

## The options

| Option | Outcome |
|---|---|
| A failed commit fails every transaction that was inside a statement meanwhile | Built in `9c05bd5`, and removed. It covers only fault 2, and it failed a transaction that had inserted only a NULL key |
| Keep the inserted and deleted keys of each commit, and intersect them | Not built. It covers only fault 1, and keeps the keys until the oldest transaction ends |
| Repeat the index lookups at the commit, while no other commit is in progress | Chosen. It covers both, keeps no state, and refuses only a commit that would leave an orphan |

It was first thought that the check cannot be repeated, because the connection has no transaction at that point. Only DuckDB's lookup of
the other table needs the connection, and the catalog can be read with the transaction's snapshot instead.

A parent that the same transaction deletes and inserts again is not missing, so upserts do not conflict with new children. Only commits
with something to check, which insert children or delete parents, take the exclusive commit permit.

Fault 3 was predicted from the source, and a random run beside `CHECKPOINT` then reached it. A commit that deletes children now takes a
key of the checkpoint lock, as an `UPDATE` does. It waits for a running checkpoint.

## Renamed children

A parent names its children, and DuckDB's `RENAME TO` [does not update that name](duckdb-faults/rename_detaches_foreign_key.py). Every
`DELETE` from the parent then fails. Once a new child has the old name, both DuckDB's check and the commit's looked only at that one, and
left orphans without any race. An unrelated table of that name invalidated the instance.

| Option | Outcome |
|---|---|
| Find the children at the commit by scanning the schema | Not built. The statement would still fail, or invalidate the instance |
| Refuse the rename, as DuckDB does for a parent | Not built. Migrations create a table under a temporary name, and rename it |
| The rename also alters the parents, as a `DROP` and a `CREATE` of the child do | Chosen. Such a rename commits by a checkpoint, so stock DuckDB reads the right names too |

A table that stock DuckDB has renamed, on a local file or a mount, keeps the fault until it is renamed to its old name and back. The
differential test stops comparing with the local file after such a rename.

## Results

Four threads made 10 commits each, at 100 ms of latency on the emulator. The builds alternated three times, at a load average of about 65 on 32 cores.

| Workload | Release `2460cd4` | With the check |
|---|---|---|
| Inserts into a table without a foreign key, commits/s | 8.75 to 9.08 | 8.85 to 9.04 |
| Inserts of children, commits/s | 8.74 to 8.97 | 8.80 to 8.98 |
| An upsert of a parent and an insert of its child, commits/s | 8.43 to 8.77 | 8.46 to 8.71 |
| One commit of 100,000 children, CPU ms | 55 to 97 | 83 to 132 |

The exclusion was expected to end the sharing of round trips between commits. There was none to lose: DuckDB holds its WAL lock until a
commit's sync has returned, so the release also makes one commit for each round trip.
