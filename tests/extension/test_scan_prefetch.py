"""The daemon keeps a scan's reads in flight, so an attachment needs no instance-wide setting."""

import resource
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.support import wait_until
from extension import clients

ROW_GROUP_ROWS = 122_880
ROW_COUNT = 24 * ROW_GROUP_ROWS
# The first two columns have four blocks in each row group.
ROWS = f"SELECT hash(range) AS a, hash(-range) AS b, range AS id FROM range({ROW_COUNT})"
COLUMN_BYTES = 8 * ROW_COUNT
CONFIG = {"threads": 1, "async_threads": 2}


@pytest.fixture
def open_cold_client(store, url, cleanup, monkeypatch, tmp_path):
    """Opens a client with an empty cache, as the store client `cold`, on the table `items`."""
    with clients.open_client("python", url, tmp_path / "loader", is_writer=True) as loader:
        loader.connect().execute(f"CREATE TABLE items AS {ROWS}; CHECKPOINT")
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("cold"))

    def open_connection(is_writer=False, config=CONFIG):
        arguments = {"is_writer": is_writer, "config": config}
        client = clients.open_client("sql", url, tmp_path / "cold", **arguments)
        return cleanup.enter_context(cleanup.enter_context(client).connect())

    return open_connection


def compute_expected(query):
    with duckdb.connect(config={"threads": 2, "async_threads": 0}) as connection:
        return connection.execute(f"WITH items AS ({ROWS}) {query}").fetchall()


def count_downloaded_bytes(store):
    return sum(row.response_bytes for row in store.get_counters(client="cold"))


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader", "writer"])
def test_scan_has_more_reads_in_flight_than_threads(store, open_cold_client, is_writer):
    connection, query = open_cold_client(is_writer), "SELECT bit_xor(a) FROM items"
    connection.execute("SELECT count(*) FROM pragma_storage_info('items')").fetchall()
    with ThreadPoolExecutor(1) as executor:
        with store.add_rule("pause", client="cold", method="GET", key_contains="logs/") as rule:
            future = executor.submit(lambda: connection.execute(query).fetchall())
            rule.wait_until_triggered(12)
        assert future.result() == compute_expected(query)


def test_scan_announces_the_pages_of_zstd_strings(store, url, tmp_path, monkeypatch):
    query = "SELECT bit_xor(hash(body)) FROM texts"
    parts = " || ".join(f"md5((range * 16 + {index})::VARCHAR)" for index in range(16))
    script = f"""
        CREATE TABLE texts (body VARCHAR USING COMPRESSION zstd);
        INSERT INTO texts SELECT {parts} FROM range(100_000);
        CHECKPOINT"""
    # What the loader reads becomes a prefetch hint, so the expected rows come from a local file.
    with duckdb.connect(tmp_path / "local.duckdb") as local:
        expected = local.execute(script).execute(query).fetchall()
        assert ("ZSTD",) in local.sql(
            "SELECT compression FROM pragma_storage_info('texts')"
        ).fetchall()
    with clients.open_client("python", url, tmp_path / "loader", is_writer=True) as loader:
        loader.connect().execute(script)
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("cold"))
    with (
        clients.open_client("sql", url, tmp_path / "cold", config=CONFIG) as client,
        client.connect() as connection,
        ThreadPoolExecutor(1) as executor,
    ):
        with store.add_rule("pause", client="cold", method="GET", key_contains="logs/") as rule:
            future = executor.submit(lambda: connection.execute(query).fetchall())
            rule.wait_until_triggered(8)
        assert future.result() == expected


def test_long_scan_does_not_fill_the_buffer_pool(open_cold_client):
    connection = open_cold_client(config=CONFIG | {"memory_limit": "32MiB"})
    query = "SELECT bit_xor(a), bit_xor(b) FROM items"
    assert connection.execute(query).fetchall() == compute_expected(query)
    [(used_bytes,)] = connection.sql(
        "SELECT sum(memory_usage_bytes) FROM duckdb_memory()"
    ).fetchall()
    assert 4 << 20 < used_bytes < 28 << 20


def test_scan_downloads_only_its_columns_and_row_groups(store, open_cold_client):
    connection = open_cold_client()
    # DuckDB derives the filter on `id` from the other side of the join, while the query runs.
    keys = f"SELECT range * 1000 AS id FROM range({ROW_COUNT // 4000})"
    query = f"SELECT bit_xor(a) FROM items JOIN ({keys}) USING (id)"
    store.reset_counters()
    assert connection.execute(query).fetchall() == compute_expected(query)
    assert count_downloaded_bytes(store) < COLUMN_BYTES / 2


@pytest.mark.parametrize(
    "query",
    [
        "SELECT id, a FROM items ORDER BY a DESC LIMIT 3",
        "SELECT id, b FROM items ORDER BY id DESC LIMIT 3 OFFSET 700_000",
        "SELECT id, a FROM items WHERE b % 500_000 = 0 LIMIT 4",
    ],
)
def test_ordered_and_limited_scans_return_the_right_rows(open_cold_client, query):
    connection = open_cold_client(config={"threads": 4, "async_threads": 2})
    assert connection.execute(query).fetchall() == compute_expected(query)
    assert "items" in connection.execute(f"EXPLAIN ANALYZE {query}").fetchall()[0][1]


def test_scan_works_with_few_descriptors_and_leaves_few_sockets(store, open_cold_client):
    def count_descriptors():
        return len(list(Path("/proc/self/fd").iterdir()))

    store.set_network(client="cold", latency_ms=(50, 50))
    query = "SELECT bit_xor(a), sum(id) FROM items"
    expected = compute_expected(query)
    limits = resource.getrlimit(resource.RLIMIT_NOFILE)
    connection = open_cold_client(config={"threads": 1, "async_threads": 64})
    initial_count = count_descriptors()
    connection.execute("SELECT bit_xor(b), max(id % 7) FROM items").fetchall()
    wait_until(lambda: count_descriptors() <= initial_count + 6, timeout=10)
    # Without a limit of its own, the scan would open a socket for each of 24 row groups.
    resource.setrlimit(resource.RLIMIT_NOFILE, (count_descriptors() * 4 // 3 + 16, limits[1]))
    try:
        connection = open_cold_client(config={"threads": 1, "async_threads": 64})
        assert connection.execute(query).fetchall() == expected
    finally:
        resource.setrlimit(resource.RLIMIT_NOFILE, limits)


def test_attach_and_scan_keep_the_settings_of_the_instance(url, writer):
    query = "SELECT name, value FROM duckdb_settings() WHERE name NOT LIKE '%streaming_buffer_size'"
    config = clients.BASE_CONFIG | {"allow_unsigned_extensions": True, "memory_limit": "8GB"}
    with duckdb.connect(config=config) as connection:
        connection.load_extension(pailfs.get_extension_path())
        expected = connection.execute(query).fetchall()
        connection.execute(f"ATTACH 'pailfs:{url}' AS db")
        assert connection.execute("SELECT sum(id) FROM db.items").fetchall() == [(0,)]
        assert connection.execute(query).fetchall() == expected
