# Updates of different columns of a row do not conflict

## Problem

The writer failed the later of any two overlapping changes of one row ([why](bugs/overlapping-row-changes.md)). So a backfill of a
new column in 20 million rows failed 10 times out of 10 beside an ingest that updated another column every 0.1 s. A local file commits both.

## Decision

`pailfs_duckdb::row_conflicts` keeps one bitmap for each table, vector and top-level column, and one for deletes. The backfill now commits
at its first attempt. The rule for whole rows had also covered these cases, so each needed an answer of its own:

| Case | What prevents it now |
|---|---|
| A value beside a NULL, or two fields of a struct | They count as one column |
| `SET a = NULL` where `a` is NULL. DuckDB records nothing, so `SET a = NULL, b = 2` and `SET a = 1, c = 3` gave a row of neither order | The validity's update omits only rows that are and stay valid |
| `CHECK (a IS NULL OR b IS NULL)`, with one update of each | DuckDB writes both columns in both updates. That shows only with the previous line |
| A generated `(a + b)::TINYINT`, which each update checks with the other's old value | Two stored columns of one generated column conflict |
| `DROP COLUMN` and an update in one transaction, which shifts the column indexes | The conflict on migration: the update has scanned the table |
| An indexed or a list column | DuckDB deletes and inserts the row, which conflicts with every update |

The WAL has one entry for each column, with values from that column's own segment, so the replay needed no change. Each test in
`tests/extension/test_column_conflicts.py` compares the writer with a reader and with the next writer.

## What it costs

Two transactions can now each read the column that the other writes, as in `SET a = b` beside `SET b = a`. That is write skew, which a
local file allows too, and which pailfs always allowed between two rows.

## Wrong guess

"DuckDB adds a `CHECK`'s other columns only to an update of one of them." It adds them to every update of the table.
