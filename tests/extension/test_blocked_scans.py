"""A scan that waits for the store delays no other query, and ends with its own query."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from extension import clients

ROW_GROUP_ROWS = 122_880
SCAN_QUERY = "SELECT count(*) FROM large WHERE a = hash(id)"
LARGE_ROW_COUNT = 12 * ROW_GROUP_ROWS
SMALL_ROW_COUNT = 2 * ROW_GROUP_ROWS
# Only a fault makes a call take this long.
TIMEOUT_SECONDS = 60


@pytest.fixture
def open_cold_client(store, url, cleanup, monkeypatch, tmp_path):
    """Opens an instance on one daemon, whose cache starts empty, as the store client `cold`."""
    rows = "SELECT range AS id, hash(range) AS a FROM range"
    with clients.open_client("python", url, tmp_path / "loader", is_writer=True) as loader:
        loader.connect().execute(f"""
            CREATE TABLE large AS {rows}({LARGE_ROW_COUNT}); CHECKPOINT;
            CREATE TABLE small AS {rows}(-{SMALL_ROW_COUNT}, 0); CHECKPOINT""")
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("cold"))

    def open_client(thread_count):
        config = {"threads": thread_count, "async_threads": 2}
        client = clients.open_client("python", url, tmp_path / "cold", config=config)
        return cleanup.enter_context(client)

    return open_client


@pytest.fixture
def executor():
    with ThreadPoolExecutor(2) as executor:
        yield executor


def pause_downloads(store):
    return store.add_rule("pause", client="cold", method="GET", key_contains="logs/")


def fetch_rows(connection, query):
    return connection.execute(query).fetchall()


def load_metadata(connection):
    for table in ["large", "small"]:
        fetch_rows(connection, f"SELECT count(*) FROM pragma_storage_info('{table}')")


@pytest.mark.parametrize("thread_count", [1, 4])
def test_cached_query_answers_beside_a_blocked_scan(
    store, open_cold_client, executor, thread_count
):
    query = "SELECT count(*) FROM small WHERE a = hash(id)"
    # The blocks are then in the daemon's cache, and not in the buffers of `client`.
    assert fetch_rows(open_cold_client(1).connect(), query) == [(SMALL_ROW_COUNT,)]
    client = open_cold_client(thread_count)
    load_metadata(client.connect())
    with pause_downloads(store) as rule:
        scan = executor.submit(fetch_rows, client.connect(), SCAN_QUERY)
        rule.wait_until_triggered(4)
        cached_query = executor.submit(fetch_rows, client.connect(), query)
        assert cached_query.result(TIMEOUT_SECONDS) == [(SMALL_ROW_COUNT,)]
        assert not scan.done()
    assert scan.result() == [(LARGE_ROW_COUNT,)]


def test_timeout_ends_a_query_beside_a_blocked_scan(store, open_cold_client, executor):
    client = open_cold_client(1)
    connection = client.connect()
    load_metadata(connection)
    with pause_downloads(store) as rule:
        scan = executor.submit(fetch_rows, client.connect(), SCAN_QUERY)
        rule.wait_until_triggered(4)
        connection.execute("SET SESSION max_execution_time = 500")
        query = executor.submit(fetch_rows, connection, "SELECT bit_xor(a) FROM small")
        with pytest.raises(duckdb.Error, match=r"execution.time"):
            query.result(TIMEOUT_SECONDS)
    assert scan.result() == [(LARGE_ROW_COUNT,)]


def test_limit_does_not_wait_for_its_read_ahead(store, open_cold_client, executor):
    connection = open_cold_client(4).connect()
    load_metadata(connection)
    first_rows = f"SELECT id, a FROM large WHERE id < {ROW_GROUP_ROWS} ORDER BY id"
    expected = fetch_rows(connection, first_rows)[:5]
    with pause_downloads(store):
        for _ in range(3):
            query = executor.submit(fetch_rows, connection, "FROM large LIMIT 5")
            assert query.result(TIMEOUT_SECONDS) == expected


@pytest.mark.parametrize("ending", ["next statement", "close"])
def test_unfinished_result_ends_while_its_scan_is_blocked(
    store, open_cold_client, executor, ending
):
    client = open_cold_client(4)
    connection = client.connect()
    load_metadata(connection)
    fetch_rows(connection, f"SELECT bit_xor(hash(id, a)) FROM large WHERE id < {ROW_GROUP_ROWS}")
    # An ordered result would wait for the first rows of every thread.
    connection.execute("SET preserve_insertion_order = false")
    connection.execute("SET SESSION max_streaming_buffer_size = '100KB'")
    with pause_downloads(store) as rule:
        first_row = executor.submit(lambda: connection.execute("FROM large").fetchone())
        assert first_row.result(TIMEOUT_SECONDS)[0] == 0
        rule.wait_until_triggered()
        if ending == "close":
            executor.submit(connection.close).result(TIMEOUT_SECONDS)
        else:
            assert executor.submit(fetch_rows, connection, "SELECT 1").result(TIMEOUT_SECONDS) == [
                (1,)
            ]
    assert fetch_rows(client.connect(), SCAN_QUERY) == [(LARGE_ROW_COUNT,)]
