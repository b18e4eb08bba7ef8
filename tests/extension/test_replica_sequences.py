"""A reader refuses each change of a sequence, wherever the statement has the call."""

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401

STATEMENTS = [
    "EXECUTE echo({})",
    "EXPLAIN ANALYZE EXECUTE echo({})",
    "BEGIN; EXECUTE echo({} + 1); COMMIT",
    "FROM range({})",
    "SET VARIABLE id = {}",
    "SET max_expression_depth = 1000 + {}",
]


def test_reader_refuses_a_sequence_change_in_an_argument(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE SEQUENCE ids; CREATE TABLE items AS SELECT nextval('ids') AS id")
    reader = attach("reader").execute("CREATE SEQUENCE memory.own_ids; BEGIN")
    query = "FROM duckdb_sequences() WHERE sequence_name = 'ids'"
    expected_sequence = fetch_row(reader, query)
    for statement in STATEMENTS:
        for call in ("nextval('db.ids')", "setval('db.ids', 7)"):
            with reader.cursor() as cursor, pytest.raises(duckdb.Error, match="read-only mode"):
                cursor.execute(f"PREPARE echo AS SELECT $1; {statement.format(call)}").fetchall()
    assert fetch_row(reader, query) == expected_sequence
    assert fetch_row(reader, "SELECT id, nextval('memory.own_ids') FROM items") == (1, 1)
