# Appends, index bindings and sequence values

Three places where a replay, or the next writer, computed other values than the writer.

## No append enters a checkpointed row group

After `ADD COLUMN`, an insert and an update of NULL strings, readers had none of the updates. An `ALTER` creates a new
`RowGroupCollection` with the default append mode, which neither earlier workaround covered: the replay's vacuum
threshold applied only to indexed tables, and the writer's only to structs in old formats.

`can_append_to_checkpointed_row_group` is now cleared for every table at the load, and before the commit that creates or
alters one. DuckDB then starts a new row group after each checkpoint by itself.

We first assumed that this covers the altering transaction too. It does not: a large insert writes its last row group
early, an `ALTER` resets that local collection, and the next insert lost its struct fields (140,000 and 400,000 rows; not
122,880, a full row group). So each statement of a transaction with catalog changes also clears the flag of its local rows.

The cost, as row groups of a table with a primary key after 30 rounds of a 10-row insert and a checkpoint:

| Storage format | Inserts only | Also one delete in each round |
|---|---|---|
| 2.0, which new volumes get | 1 | 1 |
| 1.5 | 1 | 30 |

Before 2.0, DuckDB cannot merge an indexed table's row groups if that would change row ids. `STORAGE_VERSION 'v2.0.0'` on
a writer's `ATTACH` upgrades the volume.

## One session binds every index

Indexes were bound on a temporary connection with `main` as its search path. `list_sort` keeps a reference to that
connection, a macro outside `main` was not found, and one of the same name in `main` gave other keys.

| Option | Result |
|---|---|
| Search the table's schema | Wrong if the index uses `main`'s macro and the table's schema has one of that name |
| Search the schemas of the index's recorded dependencies first, for each index by itself | Chosen. An index that was created under a `search_path` also works |
| Keep a `Connection` in the database | It owns the instance, which owns the database. The session has a pointer that owns nothing |
| Check a new index at its commit | The writer's own index would still refer to the creating session |
| Bind again in `BindCreateIndex`, compare, and use the new expressions | Chosen. The error comes before the index is built |

The session has DuckDB's defaults for all settings that a session can change. DuckDB itself refuses `TimeZone`, and the
parser applies `integer_division`, so the stored expression has it.

Binding scanned all tables after each replayed catalog change. It now takes the changed tables from the undo buffer.

## Sequence values stay outside the undo buffer

`PushSequenceUsage` keeps a reference into an undo block that it does not pin. With a `memory_limit` of 16 MB, an update of
2 million rows with `nextval` left 614,400 in the WAL; 500,000 rows gave the right value. Correcting the entry at the commit would
leave the writes to freed memory. Pinning needs a hook in the allocator, and wrapping `nextval` changes the host's other
databases. So a statement that can advance a sequence first points the transaction's map at values of our own, and the
commit creates the undo entries. A prepared statement with `nextval` is bound again for each execution, to pass that hook.

## Names that an index uses

Each process resolves an index's names again, so a later `CREATE MACRO lower` gave the next writer other keys, and a unique
index accepted a duplicate. Hiding every macro that is not among the index's dependencies was rejected: storage formats before
0.10.3 store no dependencies, so an old index that does use a macro would get other keys. Comparing names was rejected too: it
misses a name inside a macro, and refuses macros in unrelated schemas. A commit that creates a macro, a type or an index now binds
the affected indexes as the next process would, and is refused if one resolves to a new entry that it does not depend on.
