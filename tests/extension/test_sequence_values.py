"""The WAL has the last value of each sequence, even if DuckDB has evicted undo blocks."""

import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401

ROW_COUNT = 2_000_000
LAST_VALUE = "SELECT last_value FROM duckdb_sequences()"
UPDATE = "UPDATE items SET id = nextval('ids')"
STATEMENTS = {
    "expression": UPDATE,
    "default": "UPDATE items SET id = DEFAULT",
    "prepared": "EXECUTE update_ids",
}


@pytest.mark.parametrize("case", STATEMENTS)
def test_large_update_under_a_low_memory_limit(attach, tmp_path, case):
    config = {"threads": 1, "temp_directory": str(tmp_path), "checkpoint_threshold": "1GB"}
    writer = attach("writer", writer=True, config=config)
    writer.execute(f"""
        CREATE SEQUENCE ids; CREATE TABLE items (id BIGINT DEFAULT nextval('ids'), flag INTEGER);
        INSERT INTO items SELECT 0, 0 FROM range({ROW_COUNT}); CHECKPOINT;
        PREPARE update_ids AS {UPDATE}; SET memory_limit = '16MB'
    """)
    # DuckDB never evicts a small first undo block, so another entry precedes the sequence's.
    writer.execute(f"BEGIN; UPDATE items SET flag = 1; {STATEMENTS[case]}; COMMIT")
    assert fetch_row(writer, LAST_VALUE) == (ROW_COUNT,)
    assert fetch_row(attach("reader"), LAST_VALUE) == (ROW_COUNT,)
    assert fetch_row(attach("successor", writer=True), "SELECT nextval('ids')") == (ROW_COUNT + 1,)


@pytest.mark.parametrize(
    ("statements", "expected"),
    [
        ("SELECT nextval('ids')", 2),
        ("SELECT setval('ids', 40)", 41),
        ("SELECT nextval('ids') FROM range(0)", 1),
        ("BEGIN; SELECT nextval('ids'); CREATE TABLE t (i INT); SELECT nextval('ids'); COMMIT", 3),
        ("BEGIN; SELECT nextval('ids'); CREATE OR REPLACE SEQUENCE ids START 9; COMMIT", 9),
        ("BEGIN; CREATE OR REPLACE SEQUENCE ids START 9; SELECT nextval('ids'); COMMIT", 10),
    ],
    ids=["nextval", "setval", "unused", "schema_change", "replaced_later", "replaced_earlier"],
)
def test_next_writer_continues_a_sequence(attach, statements, expected):
    attach("writer", writer=True).execute(f"CREATE SEQUENCE ids; {statements}").fetchall()
    assert fetch_row(attach("successor", writer=True), "SELECT nextval('ids')") == (expected,)
