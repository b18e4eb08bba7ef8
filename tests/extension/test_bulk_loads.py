"""Transactions with a bulk load, whose row groups DuckDB writes before the commit."""

import pytest

from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

LOAD = "INSERT INTO items (id) FROM memory.source"
INSERT = "INSERT INTO items VALUES (-1, {'a': 3}, [])"
APPENDS = {
    "insert": f"{LOAD}; {INSERT}",
    "between_inserts": f"INSERT INTO items (id) VALUES (-2); {LOAD}; {INSERT}",
    "second_load": f"{LOAD}; INSERT INTO items (id) VALUES (-2); {LOAD}; {INSERT}",
    "cte": f"WITH loaded AS ({LOAD}) {INSERT}",
    "prepared": f"PREPARE add_item AS {INSERT}; {LOAD}; EXECUTE add_item",
    "replacement": f"{LOAD}; UPDATE items SET id = -1, nested = {{'a': 3}}, tags = [] WHERE id = 7",
    "merge": f"""{LOAD}; MERGE INTO items USING (SELECT -1 AS id) USING (id)
        WHEN NOT MATCHED THEN INSERT VALUES (-1, {{'a': 3}}, [])""",
}
WAL_SIZE = "SELECT wal_size FROM pragma_database_size() WHERE database_name = 'db'"


@pytest.mark.parametrize("case", APPENDS)
def test_struct_after_a_bulk_load_keeps_its_fields(attach, case):
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE memory.source AS SELECT range AS id FROM range(200000);
        CREATE TABLE items (id BIGINT, nested STRUCT(a INTEGER), tags INTEGER[]);
        BEGIN; {APPENDS[case]}; COMMIT
    """)
    query = "SELECT list(nested) FILTER (id = -1) FROM items"
    check_all_clients(attach, writer, {query: [([{"a": 3}],)]})


@pytest.mark.parametrize("value", ["('POINT(' || id || ' 2)')::GEOMETRY", "id::VARIANT"])
def test_insert_after_a_shredded_bulk_load(attach, value):
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE source AS SELECT range AS id FROM range(500000); CHECKPOINT;
        CREATE TABLE items AS SELECT id, {value} AS value FROM source LIMIT 0; BEGIN
    """)
    for row_count in (1, 450_000, 500):
        writer.execute(f"INSERT INTO items SELECT id, {value} FROM source WHERE id < {row_count}")
    writer.execute("COMMIT")
    query = f"SELECT count(*) FROM items WHERE value = {value}"
    check_all_clients(attach, writer, {query: [(450_501,)]})


@pytest.mark.parametrize("assignment", ["amount = 2", "amount = NULL", "nested = {'a': 2}"])
def test_updated_bulk_load_does_not_reach_the_wal(attach, store, assignment):
    """Its WAL would have 100 MB of notes, which the row groups store once in a dictionary."""
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE items (id BIGINT, amount INTEGER, nested STRUCT(a INTEGER), note VARCHAR);
        BEGIN; INSERT INTO items
        SELECT range, 1, {{'a': 1}}, sha256((range % 2000)::VARCHAR) FROM range(1500000);
        UPDATE items SET {assignment} WHERE id = 5; COMMIT
    """)
    assert sum(store.list_objects().values()) < 16 << 20
    query = "SELECT id FROM items WHERE amount IS DISTINCT FROM nested.a"
    check_all_clients(attach, writer, {query: [(5,)]})


@pytest.mark.parametrize("is_reopened", [False, True], ids=["one_writer", "writer_per_batch"])
@pytest.mark.parametrize("index_type", ["INDEX", "UNIQUE INDEX"])
def test_indexed_bulk_loads_make_a_checkpoint_due(attach, index_type, is_reopened):
    """A reader keeps every replayed index entry in memory."""
    writer = attach("writer", writer=True)
    writer.execute(f"CREATE TABLE items (id BIGINT); CREATE {index_type} by_id ON items (id)")
    wal_sizes = []
    for batch in range(3):
        if is_reopened:
            writer = attach(f"writer-{batch}", writer=True, takeover=True)
        writer.execute(f"INSERT INTO items SELECT range + {batch} * 125000 FROM range(125000)")
        wal_sizes.append(fetch_row(writer, WAL_SIZE)[0])
    assert [size == "0 bytes" for size in wal_sizes] == [False, False, True]
