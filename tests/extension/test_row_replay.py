"""A reader's own replay of row changes, and the index keys that it defers."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from extension.attachments import (
    add_rules_for_stored_blocks,
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    pause_daemon,
    wait_for_writer,
)

ROW_COUNT = 600_000
TIMEOUT_SECONDS = 120
CHECKSUM = "SELECT count(*), sum(hash(items::VARCHAR)) FROM items"
INSERT_KEYS = "INSERT INTO items SELECT hash(range), range FROM range({}, {})"


def is_index_scan(reader, query):
    return "Index Scan" in fetch_row(reader, f"EXPLAIN ANALYZE {query}")[1]


def test_replay_of_updates_reads_no_data_block(store, attach):
    writer = attach("writer", writer=True, clause="(BLOCK_SIZE 16384)")
    writer.execute(f"""
        CREATE TABLE items AS SELECT range AS id, nullif(hash(range) % 3, 0) AS amount,
            {{'number': hash(range), 'text': hash(-range)::VARCHAR}} AS details
        FROM range({ROW_COUNT}); CHECKPOINT""")
    reader = attach("reader")
    # Caches all metadata.
    fetch_row(reader, "SELECT count(*) FROM pragma_storage_info('items')")
    with ThreadPoolExecutor() as pool, add_rules_for_stored_blocks(store, "pause", "reader"):
        for assignments in (
            "amount = 7, details = {'number': NULL, 'text': repeat('x', 5000) || id}",
            "amount = NULL, details = if(id % 2 = 0, NULL, details)",
        ):
            writer.execute(f"UPDATE items SET {assignments} WHERE hash(id, amount) % 4000 = 0")
            pool.submit(wait_for_writer, reader, writer).result(TIMEOUT_SECONDS)
    filtered_count = "SELECT count(*) FROM items WHERE amount > 2 OR details.number IS NULL"
    for client in (reader, attach("late_reader")):
        for query in (CHECKSUM, filtered_count):
            assert fetch_row(client, query) == fetch_row(writer, query)


def test_row_changes_between_schema_changes(attach):
    """In one advance, DuckDB's commits alternate with row changes that span a row group's end."""
    writer = attach("writer", writer=True, clause="(ROW_GROUP_SIZE 4096)")
    writer.execute("CREATE TABLE drafts (id UBIGINT PRIMARY KEY, amount BIGINT); CHECKPOINT")
    writer.execute("CREATE SEQUENCE numbers")
    reader = attach("reader")
    with pause_daemon(reader):
        writer.execute("INSERT INTO drafts VALUES (1, 1); ALTER TABLE drafts RENAME TO items")
        for start in range(0, 9000, 3000):
            writer.execute(f"""BEGIN; DELETE FROM items WHERE amount % 7 = 3;
                UPDATE items SET amount = nextval('numbers') WHERE amount % 100 = 1;
                UPDATE items SET id = id + 1 WHERE amount = 50;
                {INSERT_KEYS.format(start + 10, start + 3010)}; COMMIT""")
            writer.execute(f"CREATE TABLE copy_{start} AS FROM items LIMIT 10")
    wait_for_writer(reader, writer)
    lookup = "SELECT list(amount) FROM items WHERE id IN (hash(50::BIGINT) + 2, hash(8000::BIGINT))"
    for client in (reader, attach("late_reader")):
        for query in (CHECKSUM, lookup, "SELECT last_value FROM duckdb_sequences()"):
            assert fetch_row(client, query) == fetch_row(writer, query)


@pytest.fixture
def key_writer(attach):
    writer = attach("writer", writer=True, config={"checkpoint_threshold": "60MB"})
    writer.execute("CREATE TABLE items (id UBIGINT PRIMARY KEY, amount BIGINT)")
    return writer.execute(f"{INSERT_KEYS.format(0, 10_000)}; CHECKPOINT")


def insert_keys(writer, reader, start, stop):
    for first in range(start, stop, 50_000):
        writer.execute(INSERT_KEYS.format(first, min(first + 50_000, stop)))
    wait_for_writer(reader, writer)


def build_lookup(amount):
    return f"SELECT amount FROM items WHERE id = hash({amount}::BIGINT)"


def test_index_gets_its_replayed_keys_at_the_first_lookup(attach, key_writer):
    reader = attach("reader")
    insert_keys(key_writer, reader, 10_000, 110_000)
    index_bytes = "SELECT memory_usage_bytes FROM duckdb_memory() WHERE tag = 'ART_INDEX'"
    assert fetch_row(reader, index_bytes) == (0,)
    # Both replicas have deferred keys, and then get further ones directly.
    for stop in range(110_001, 110_005):
        for amount in (5, 10_000, 109_999, stop - 2):
            assert fetch_row(reader, build_lookup(amount)) == (amount,)
            assert is_index_scan(reader, build_lookup(amount))
        insert_keys(key_writer, reader, stop - 1, stop)


@pytest.mark.parametrize("is_used_first", [True, False], ids=["in_a_replay", "in_a_lookup"])
def test_index_that_outgrows_the_memory_limit_is_replaced_by_scans(
    attach, key_writer, is_used_first
):
    reader = attach("reader", config={"memory_limit": "48MB", "threads": 1})
    if is_used_first:
        assert is_index_scan(reader, build_lookup(5))
    insert_keys(key_writer, reader, 10_000, 1_010_000)
    for amount in (5, 10_000, 1_009_999):
        assert fetch_row(reader, build_lookup(amount)) == (amount,)
    assert not is_index_scan(reader, build_lookup(5))
    assert get_status(reader)["reader"]["failure_count"] == 0
    key_writer.execute("CHECKPOINT")
    wait_for_writer(reader, key_writer)
    assert is_index_scan(reader, build_lookup(1_009_999))
