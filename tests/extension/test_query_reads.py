"""`pailfs_last_query_reads`, and `max_execution_time` while a writer's query waits for a read."""

import duckdb
import pytest

from extension.attachments import (
    add_rules_for_stored_blocks,
    create_attach_function,  # noqa: F401
    fetch_row,
)

ROW_COUNT = 500_000
SCAN_QUERY = "SELECT count_if(value = hash(rowid)) FROM db.items"
DELAY_SECONDS = 0.2
# `value` does not compress.
VALUE_BYTES = 8 * ROW_COUNT


@pytest.fixture(autouse=True)
def _create_items(attach):
    query = f"CREATE TABLE items AS SELECT hash(range) AS value FROM range({ROW_COUNT}); CHECKPOINT"
    attach("loader", writer=True).execute(query).close()


def get_reads(connection):
    return fetch_row(connection, "SELECT pailfs_last_query_reads()")[0]


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader", "writer"])
def test_reads_of_a_cold_and_of_a_cached_query(store, attach, is_writer):
    connection = attach("cold", writer=is_writer)
    other_connection = connection.cursor()
    store.set_network(client="cold", latency_ms=(round(1000 * DELAY_SECONDS),) * 2)
    assert fetch_row(connection, SCAN_QUERY) == (ROW_COUNT,)
    reads = get_reads(connection)
    assert reads["read_bytes"] >= VALUE_BYTES
    assert 0 < reads["miss_count"] <= reads["read_count"]
    assert reads["wait_seconds"] > 0
    assert set(get_reads(other_connection).values()) == {0}
    # The blocks are now in DuckDB's memory.
    assert fetch_row(connection, SCAN_QUERY) == (ROW_COUNT,)
    assert set(get_reads(connection).values()) == {0}


def test_reads_from_the_daemons_cache_are_no_misses(attach):
    assert fetch_row(attach("reader"), SCAN_QUERY) == (ROW_COUNT,)
    connection = attach("reader")
    assert fetch_row(connection, SCAN_QUERY) == (ROW_COUNT,)
    reads = get_reads(connection)
    assert reads["read_bytes"] >= VALUE_BYTES
    assert (reads["miss_count"], reads["wait_seconds"]) == (0, 0)


@pytest.mark.parametrize("statement", [SCAN_QUERY, "UPDATE items SET value = value // 2"])
def test_max_execution_time_ends_a_blocked_read_and_keeps_the_writer(store, attach, statement):
    writer = attach("writer", writer=True)
    writer.execute("FROM pragma_storage_info('items')").fetchall()
    writer.execute("SET max_execution_time = 300")
    with (
        add_rules_for_stored_blocks(store, "pause", "writer"),
        pytest.raises(duckdb.Error, match=r"max_execution_time|maximum execution time"),
    ):
        writer.execute(statement).fetchall()
    writer.execute("RESET max_execution_time; INSERT INTO items VALUES (0)")
    assert fetch_row(writer, SCAN_QUERY) == (ROW_COUNT,)


def test_max_execution_time_does_not_end_a_slow_commit(store, attach):
    writer = attach("writer", writer=True)
    writer.execute("BEGIN; INSERT INTO items VALUES (0); SET max_execution_time = 500")
    store.set_network(client="writer", latency_ms=(1500, 1500))
    writer.execute("COMMIT")
    store.set_network(client="writer", latency_ms=(0, 0))
    assert fetch_row(attach("reader"), "SELECT count(*) FROM items") == (ROW_COUNT + 1,)
