"""No append enters a checkpointed row group, where DuckDB loses updates and struct fields."""

import pytest

from extension.attachments import create_attach_function, fetch_row, wait_for_writer  # noqa: F401

CREATE_TABLE = """
    CREATE TABLE items (id BIGINT, label VARCHAR, nested STRUCT(a INTEGER), unused INTEGER);
    CREATE INDEX items_id ON items (id);
    INSERT INTO items SELECT range, if(range % 10 = 0, NULL, 'label' || range % 7), NULL, 0
    FROM range(1500)
"""
INSERT = "INSERT INTO items (id, label, nested) VALUES (-1, 'inserted', {'a': 3})"
UPDATE = "UPDATE items SET label = 'updated' WHERE label IS NULL"
QUERY = "SELECT count(*) FILTER (label = 'updated'), list(nested) FILTER (id = -1) FROM items"
ADD_COLUMN = "DROP INDEX items_id; ALTER TABLE items ADD COLUMN added INTEGER"
STATEMENTS = {
    "indexed": INSERT,
    "add_column": f"{ADD_COLUMN}; {INSERT}",
    "drop_column": f"DROP INDEX items_id; ALTER TABLE items DROP COLUMN unused; {INSERT}",
    "type_change": f"DROP INDEX items_id; ALTER TABLE items ALTER unused TYPE BIGINT; {INSERT}",
    "altering_transaction": f"BEGIN; {ADD_COLUMN}; {INSERT}; COMMIT",
}


@pytest.mark.parametrize("storage_version", ["v1.5.0", "v2.0.0"])
@pytest.mark.parametrize("case", STATEMENTS)
def test_update_and_struct_after_an_append(attach, case, storage_version):
    writer = attach("writer", writer=True, clause=f"(STORAGE_VERSION '{storage_version}')")
    writer.execute(f"{CREATE_TABLE}; CHECKPOINT")
    reader = attach("reader")
    writer.execute(f"{STATEMENTS[case]}; {UPDATE}")
    wait_for_writer(reader, writer)
    expected = (150, [{"a": 3}])
    assert fetch_row(writer, QUERY) == expected
    assert fetch_row(reader, QUERY) == expected
    assert fetch_row(attach("successor", writer=True), QUERY) == expected


@pytest.mark.parametrize("row_count", [122_880, 140_000, 400_000])
def test_struct_after_an_alter_of_uncommitted_row_groups(attach, row_count):
    """DuckDB writes a large insert's row groups before its commit."""
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE memory.source AS SELECT range AS id FROM range({row_count});
        CREATE TABLE items (id BIGINT, label VARCHAR, nested STRUCT(a INTEGER));
        BEGIN; INSERT INTO items (id) FROM memory.source;
        ALTER TABLE items ADD COLUMN added INTEGER; {INSERT}
    """)
    assert fetch_row(writer, QUERY) == (0, [{"a": 3}])
    writer.execute("COMMIT")
    assert fetch_row(writer, QUERY) == (0, [{"a": 3}])
    assert fetch_row(attach("reader"), QUERY) == (0, [{"a": 3}])
