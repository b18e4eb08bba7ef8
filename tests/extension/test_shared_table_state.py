"""Indexes, triggers, names and delete marks, which all versions of a table share."""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401

SCHEMA = """
    CREATE TABLE items (id INT PRIMARY KEY, label VARCHAR, code INT, tag STRUCT(code INT));
    INSERT INTO items SELECT range, 'a', range, {'code': range} FROM range(9);
    CREATE TABLE events (id INT)
"""


@pytest.fixture
def writer(attach):
    return attach("writer", writer=True).execute(SCHEMA)


@pytest.mark.parametrize("change", ["ADD weight INT", "DROP label", "ALTER code SET NOT NULL"])
def test_index_cannot_miss_an_update_that_precedes_an_alter(writer, change):
    update = (
        f"BEGIN; UPDATE items SET tag = {{'code': 900}} WHERE id = 3; ALTER TABLE items {change}"
    )
    with pytest.raises(duckdb.TransactionException, match="commit the UPDATE first"):
        writer.execute(f"{update}; CREATE UNIQUE INDEX codes ON items ((tag.code)); COMMIT")
    writer.execute(f"{update}; CREATE UNIQUE INDEX codes ON items (code); COMMIT")
    assert fetch_row(writer, "DELETE FROM items") == (9,)


def test_insert_conflicts_with_its_copy_of_a_rolled_back_index(writer):
    """A race, in which the INSERT copies the index after it has found its table unchanged."""
    migration = "ALTER TABLE items DROP label; CREATE UNIQUE INDEX codes ON items (code)"
    deadline = time.monotonic() + 10

    def repeat_statements(statements):
        connection = writer.cursor().execute("USE db")
        while time.monotonic() < deadline:
            with contextlib.suppress(duckdb.TransactionException):
                connection.execute(f"BEGIN; {statements}")
            connection.execute("ROLLBACK")

    inserts = [f"INSERT INTO items (id, code) VALUES ({-key}, {-key})" for key in range(1, 4)]
    with ThreadPoolExecutor() as pool:
        list(pool.map(repeat_statements, [migration, *inserts]))
    assert fetch_row(writer, "DELETE FROM items") == (9,)


@pytest.mark.parametrize(
    ("event", "change"),
    [
        ("INSERT", "INSERT INTO items (id) VALUES (9)"),
        ("UPDATE", "UPDATE items SET code = 9"),
        ("DELETE", "DELETE FROM items"),
    ],
)
def test_commit_conflicts_with_a_trigger_that_it_has_missed(writer, event, change):
    transaction = writer.cursor().execute("USE db; BEGIN")
    fetch_row(transaction, "SELECT count(*) FROM items")
    writer.execute(f"CREATE TRIGGER log AFTER {event} ON items INSERT INTO events VALUES (1)")
    with pytest.raises(duckdb.TransactionException, match="has created trigger"):
        transaction.execute(f"{change}; COMMIT")
    assert fetch_row(transaction.execute(change), "FROM events") == (1,)


def test_index_listing_ignores_an_uncommitted_rename(writer):
    query = "SELECT table_name FROM duckdb_indexes()"
    writer.execute("CREATE INDEX codes ON items (code); BEGIN; DROP INDEX codes")
    for rename in ("items RENAME TO backup", "events RENAME TO items"):
        writer.execute(f"ALTER TABLE {rename}")
        assert fetch_row(writer.cursor(), query) == ("items",)


def test_delete_succeeds_after_it_has_run_out_of_memory(attach):
    writer = attach("writer", writer=True, config={"threads": 1, "temp_directory": ""})
    writer.execute("CREATE TABLE numbers AS FROM range(3_000_000) AS ids(id); CHECKPOINT")
    statement = "DELETE FROM numbers WHERE id % 100 <> 0"
    for kilobytes in range(8000, 12_000, 200):
        with pytest.raises(duckdb.OutOfMemoryException):
            writer.execute(f"SET memory_limit = '{kilobytes}KB'; {statement}")
    assert fetch_row(writer, f"SET memory_limit = '1GB'; {statement}") == (2_970_000,)


def test_rows_commit_after_a_failed_rename_of_their_table(start_oracle):
    oracle = start_oracle(SCHEMA)
    policy = "default_transaction_invalidation_policy = 'SYNTACTIC_ERRORS_DO_NOT_INVALIDATE'"
    oracle.run_steps([f"SET GLOBAL {policy}; BEGIN; INSERT INTO events VALUES (1)"])
    with pytest.raises(Exception, match="already exists"):
        oracle.run_steps(["ALTER TABLE events RENAME TO items"])
    oracle.run_steps(["COMMIT"])
    assert oracle.expected['FROM "events"'] == [["1"]]
