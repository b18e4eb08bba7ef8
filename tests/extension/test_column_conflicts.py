"""Overlapping updates in place of one row: which columns conflict, and what a replay returns."""

import duckdb
import pytest

from extension.attachments import create_attach_function  # noqa: F401

COLUMNS = "a INTEGER, b INTEGER, c INTEGER, d STRUCT(x INTEGER, y VARCHAR)"
GENERATED_SUM = "total AS (a + b), small_total AS (total::TINYINT)"


def create_table(attach, definitions):
    """Returns the writer of a table whose one checkpointed row is NULL in all of `COLUMNS`."""
    return attach("writer", writer=True).execute(f"""
        CREATE TABLE items (id INTEGER PRIMARY KEY, {definitions});
        INSERT INTO items (id) VALUES (1); CHECKPOINT""")


def overlap_statements(writer, first, second, is_second_executed_first):
    """Commits `first`, and then `second`, whose snapshot is older than that commit."""
    cursor = writer.cursor()
    cursor.execute("USE db; BEGIN; SELECT count(*) FROM items").fetchall()
    steps = [(writer, first), (cursor, second)]
    try:
        for connection, statement in reversed(steps) if is_second_executed_first else steps:
            connection.execute(statement).fetchall()
    except duckdb.TransactionException:
        cursor.execute("ROLLBACK")
        raise
    cursor.execute("COMMIT")


def check_row(attach, writer, expected_row):
    query = "SELECT a, b, c, d FROM items"
    assert writer.execute(query).fetchall() == [expected_row]
    for client in (attach("reader"), attach("successor", writer=True)):
        assert client.execute(query).fetchall() == [expected_row]


@pytest.mark.parametrize("is_second_executed_first", [True, False])
@pytest.mark.parametrize(
    ("definitions", "first", "second", "expected_row"),
    [
        (COLUMNS, "a = 1, d = NULL", "b = 2, c = NULL", (1, 2, None, None)),
        (COLUMNS, "d = {x: 1, y: NULL}", "a = 2", (2, None, None, {"x": 1, "y": None})),
        (f"{COLUMNS}, CHECK (a > 0), CHECK (c > 0)", "a = 1", "c = 2", (1, None, 2, None)),
        (f"{COLUMNS}, {GENERATED_SUM}, other AS (b + c)", "a = 1", "c = 2", (1, None, 2, None)),
    ],
    ids=["nulls", "struct", "check", "generated"],
)
def test_updates_of_independent_columns_both_commit(
    attach, definitions, first, second, expected_row, is_second_executed_first
):
    writer = create_table(attach, definitions)
    upsert = f"INSERT INTO items (id) VALUES (1) ON CONFLICT DO UPDATE SET {first}"
    overlap_statements(writer, upsert, f"UPDATE items SET {second}", is_second_executed_first)
    check_row(attach, writer, expected_row)


@pytest.mark.parametrize(
    ("definitions", "second"),
    [
        (COLUMNS, "UPDATE items SET a = NULL, b = 2"),
        (COLUMNS, "UPDATE items SET d = NULL, b = 2"),
        (COLUMNS, "UPDATE items SET b = 2 RETURNING b"),
        (COLUMNS, "UPDATE items SET id = 2"),
        (f"{COLUMNS}, CHECK (a IS NULL OR b IS NULL)", "UPDATE items SET b = 2"),
        (f"{GENERATED_SUM}, {COLUMNS}", "UPDATE items SET b = 100"),
        (f"{COLUMNS}, total TINYINT AS (a.abs() + b)", "UPDATE items SET b = 100"),
        (f"{COLUMNS}, total TINYINT AS (d.x.add(b.abs()) + 100)", "UPDATE items SET b = 100"),
        (f"e INTEGER, {COLUMNS}", "ALTER TABLE items DROP e; UPDATE items SET a = 2"),
    ],
    ids=[
        "null",
        "null_struct",
        "returning",
        "key",
        "check",
        "generated",
        "chained_call",
        "chained_field",
        "shifted_column",
    ],
)
def test_updates_of_dependent_columns_conflict(attach, definitions, second):
    writer = create_table(attach, definitions)
    with pytest.raises(duckdb.TransactionException, match=r"(?i)conflict"):
        overlap_statements(writer, "UPDATE items SET a = 100, d = {x: 1, y: 'y'}", second, False)
    check_row(attach, writer, (100, None, None, {"x": 1, "y": "y"}))


@pytest.mark.parametrize(
    ("definitions", "first", "second"),
    [
        (COLUMNS, "a = NULL, b = 2", "a = 1, c = 3"),
        (COLUMNS, "d = NULL, b = 2", "d = {x: 1, y: 'y'}, c = 3"),
        (f"{COLUMNS}, CHECK (a IS NULL OR b IS NULL)", "b = 2", "a = 1"),
    ],
    ids=["null", "null_struct", "check"],
)
def test_null_that_replaces_a_null_counts_as_an_update(attach, definitions, first, second):
    writer = create_table(attach, definitions)
    with pytest.raises(duckdb.TransactionException, match=r"(?i)conflict"):
        overlap_statements(writer, f"UPDATE items SET {first}", f"UPDATE items SET {second}", False)
    check_row(attach, writer, (None, 2, None, None))
