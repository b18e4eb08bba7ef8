"""The extension's defaults for `async_threads` and `read_ahead_depth`."""

import pytest

from extension import clients

CONFIG = {"memory_limit": "8GB", "threads": 2}
# Unlike `current_setting`, this is evaluated while its statement runs.
DEPTH = "(SELECT value::BIGINT FROM duckdb_settings() WHERE name = 'read_ahead_depth')"
FULL_SCAN = "SELECT sum(number) FROM items"


@pytest.fixture
def connect(url, cleanup, tmp_path):
    """Opens plain SQL readers that share a daemon, on a table of 17 row groups."""
    with (
        clients.open_client("sql", url, tmp_path / "writer", is_writer=True) as writer,
        writer.connect() as connection,
    ):
        connection.execute(
            "CREATE TABLE items AS SELECT hash(range) >> 32 AS number, 'a' || range % 9 AS code, "
            "if(range = 0, repeat('x', 1000), '') AS document, "
            "if(range = 0, [1], []) AS tags FROM range(2_000_000)"
        )
        connection.execute("CHECKPOINT")

    def open_connection(**config):
        client = clients.open_client("sql", url, tmp_path / "reader", config=CONFIG | config)
        return cleanup.enter_context(cleanup.enter_context(client).connect())

    return open_connection


def get_depth(connection, query):
    return connection.execute(f"SELECT {DEPTH}, * FROM ({query})").fetchall()[0][0]


def get_setting(connection, name):
    return connection.execute(f"SELECT current_setting('{name}')").fetchall()[0][0]


@pytest.mark.parametrize(
    ("query", "expected_depth"),
    [
        (FULL_SCAN, 256),
        ("SELECT code, sum(number) FROM items GROUP BY code ORDER BY 2 LIMIT 1", 256),
        ("SELECT number FROM items WHERE number % 1_000_000 < 5", 64),
        ("SELECT sum(number) FROM (FROM items LIMIT 5)", 64),
        ("SELECT sum(hash(number, document)) FROM items", 64),
        ("SELECT sum(hash(number, tags)) FROM items", 64),
    ],
)
def test_only_a_full_scan_of_narrow_columns_reads_further_ahead(connect, query, expected_depth):
    connection = connect()
    assert get_depth(connection, query) == expected_depth
    assert get_setting(connection, "read_ahead_depth") == 64
    assert get_setting(connection, "async_threads") == 256


def test_scan_of_cached_blocks_has_the_automatic_depth(connect):
    connection = connect()
    assert get_depth(connection, FULL_SCAN) == 256
    assert get_depth(connection, FULL_SCAN) == -1
    # The blocks are now in the daemon's cache, and not in this instance's memory.
    assert get_depth(connect(), FULL_SCAN) == -1


def test_lower_memory_limit_restores_the_automatic_depth(connect):
    connection = connect()
    connection.execute("SET memory_limit = '500MB'")
    assert get_depth(connection, FULL_SCAN) == -1


@pytest.mark.parametrize("depth", [-1, 3, 64])
def test_settings_from_before_the_attach_are_kept(connect, depth):
    connection = connect(read_ahead_depth=depth, async_threads=3)
    assert get_setting(connection, "async_threads") == 3
    assert get_depth(connection, FULL_SCAN) == depth


@pytest.mark.parametrize("scope", ["SESSION", "GLOBAL"])
def test_depth_from_after_the_attach_is_kept(connect, scope):
    connection = connect()
    assert get_depth(connection, FULL_SCAN) == 256
    connection.execute(f"SET {scope} read_ahead_depth = 3")
    assert get_depth(connection, FULL_SCAN) == 3
    assert get_setting(connection, "read_ahead_depth") == 3
