"""A commit that must fail does so before any of its changes reaches a table or the WAL."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row, pause_daemon  # noqa: F401

SCHEMA = """
    BEGIN; CREATE SCHEMA staging;
    CREATE TABLE items (id INT PRIMARY KEY, text VARCHAR); INSERT INTO items VALUES (1, 'old');
    CREATE TABLE events (id INT PRIMARY KEY, code VARCHAR); INSERT INTO events VALUES (1, '1');
    COMMIT
"""
# DuckDB cannot revert this change. Its size makes the WAL's first write wait for the daemon.
REPLACE_KEY = "DELETE FROM items; INSERT INTO items VALUES (1, repeat('a', 2_000_000))"
INSERT = "INSERT INTO events VALUES (2, 'x'), (3, 'x')"
UPDATE = "UPDATE events SET code = '2'"
DELETE = "DELETE FROM events"
# A change of the failing transaction, and a later one of another connection.
CONFLICTS = {
    "added_column": (DELETE, "ALTER TABLE events ADD COLUMN weight INT"),
    "rename": (UPDATE, "ALTER TABLE events RENAME TO renamed"),
    "replacement": (DELETE, "CREATE OR REPLACE TABLE events AS SELECT 1 AS id"),
    "uncommitted_drop": (UPDATE, "BEGIN; DROP TABLE events"),
    "comment": (INSERT, "BEGIN; COMMENT ON TABLE events IS 'text'"),
    "new_child": (DELETE, "BEGIN; CREATE TABLE children (id INT REFERENCES events)"),
    "filled_schema": ("DROP SCHEMA staging", "CREATE TABLE staging.t (id INT)"),
    "committed_key": (INSERT, "INSERT INTO events VALUES (3, '3')"),
    "new_unique_index": (INSERT, "CREATE UNIQUE INDEX codes ON events (code)"),
    "failing_index_expression": (INSERT, "CREATE INDEX codes ON events ((code::INT))"),
}


@pytest.mark.parametrize("case", CONFLICTS)
def test_conflict_precedes_the_commit(attach, case):
    own_change, other_change = CONFLICTS[case]
    writer = attach("writer", writer=True).execute(SCHEMA)
    writer.execute(f"BEGIN; {REPLACE_KEY}; {own_change}").fetchall()
    other = writer.cursor().execute(f"USE db; {other_change}")
    with (
        ThreadPoolExecutor() as pool,
        pause_daemon(other),
        pytest.raises(duckdb.TransactionException),
    ):
        pool.submit(writer.execute, "COMMIT").result(timeout=10)
    other.close()
    assert fetch_row(writer, "FROM items WHERE id = 1") == (1, "old")
    writer.execute("INSERT OR REPLACE INTO items VALUES (1, 'new'); CHECKPOINT")
    assert fetch_row(attach("reader"), "FROM items WHERE id = 1") == (1, "new")


@pytest.mark.parametrize("case", ["added_column", "new_unique_index"])
def test_conflict_precedes_a_commit_by_checkpoint(attach, case):
    own_change, other_change = CONFLICTS[case]
    writer = attach("writer", writer=True).execute(SCHEMA)
    writer.execute(f"BEGIN; {REPLACE_KEY}; {own_change}").fetchall()
    writer.cursor().execute(f"USE db; {other_change}")
    with pytest.raises(duckdb.TransactionException):
        writer.execute("CREATE SEQUENCE ids; COMMIT")
    assert fetch_row(writer, "FROM items WHERE id = 1") == (1, "old")
