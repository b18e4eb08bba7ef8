"""After a checkpoint, a reader loads an index in advance only if commits modify all of it."""

import pytest

ROW_COUNT = 1_000_000
# Both indexes are larger. A commit of one row loads a few buffers of 256 KiB.
PRELOADED_BYTES = 8 * 2**20


@pytest.mark.parametrize(
    ("key", "memory_limit", "is_preloaded"),
    [("hash(range)", "2GB", True), ("range", "2GB", False), ("hash(range)", "150MB", False)],
)
def test_index_is_preloaded_after_a_checkpoint(
    open_writer, open_reader, key, memory_limit, is_preloaded
):
    def insert_rows(start, stop):
        writer.execute(f"INSERT INTO items SELECT {key}, range FROM range({start}, {stop})")

    def fetch_value(query):
        return reader.execute(query, min_version=writer.version).fetchall()[0][0]

    def check_lookup(number):
        key_query = f"SELECT {key} FROM range({number}, {number + 1})"
        [(key_value,)] = writer.execute(key_query).fetchall()
        assert fetch_value(f"SELECT number FROM items WHERE id = {key_value}") == number

    writer = open_writer()
    writer.execute("CREATE TABLE items (id UBIGINT PRIMARY KEY, number BIGINT)")
    insert_rows(0, ROW_COUNT)
    writer.execute("CHECKPOINT")
    reader = open_reader(config={"memory_limit": memory_limit}, idle_timeout=600)
    insert_rows(ROW_COUNT, ROW_COUNT + 2_000)
    check_lookup(ROW_COUNT)
    writer.execute("CHECKPOINT")
    # The second advance begins after the replicas of the old checkpoint have been closed.
    for number in (2 * ROW_COUNT, 2 * ROW_COUNT + 1):
        insert_rows(number, number + 1)
        check_lookup(number)
    index_bytes = fetch_value(
        "SELECT memory_usage_bytes FROM duckdb_memory() WHERE tag = 'ART_INDEX'"
    )
    assert (index_bytes > PRELOADED_BYTES) == is_preloaded, index_bytes
    check_lookup(ROW_COUNT // 2)
