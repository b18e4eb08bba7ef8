"""The writer checkpoints under load, keeps its commits durable, and reports that it is fenced."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import duckdb
import pytest

import pailfs
from e2e.commands import get_status
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until
from e2e.test_python_writer_safety import LARGE_COMMITS, block_statement

THRESHOLD_BYTES = 2**20
COMMIT_COUNT = 240
ROWS_PER_COMMIT = 2000


@pytest.mark.parametrize(
    ("connection_count", "has_unfinished_result"),
    [(6, False), (1, True)],
    ids=["six_connections", "unfinished_result"],
)
def test_wal_stays_bounded(store, url, open_client, connection_count, has_unfinished_result):
    """The commits write more than 20 times `checkpoint_threshold` to the WAL."""
    writer = open_client("writer", is_writer=True, config={"checkpoint_threshold": "1MiB"})
    connection = writer.connect().execute("""
        CREATE TABLE items (id BIGINT, payload VARCHAR);
        CREATE TABLE counters AS SELECT range AS id, 0 AS value FROM range(6);
        CREATE TABLE large AS FROM range(300_000);
        CHECKPOINT""")
    if has_unfinished_result:
        assert connection.execute("FROM large").fetchone() == (0,)
    else:
        store.set_network(latency_ms=(50, 150))

    def run_commits(index):
        with writer.connect() as cursor:
            for _ in range(COMMIT_COUNT // connection_count):
                cursor.execute(f"""
                    BEGIN;
                    INSERT INTO items SELECT range, uuid()::VARCHAR FROM range({ROWS_PER_COMMIT});
                    UPDATE counters SET value = value + 1 WHERE id = {index};
                    COMMIT""")

    wal_sizes = []

    def sample_wal_size():
        files = get_status(url)["files"]
        wal_sizes.append(sum(size for name, size in files.items() if ".wal" in name))
        return all(future.done() for future in futures)

    with ThreadPoolExecutor(connection_count) as executor:
        futures = [executor.submit(run_commits, index) for index in range(connection_count)]
        wait_until(sample_wal_size, timeout=240)
    for future in futures:
        future.result()
    assert max(wal_sizes) <= 8 * THRESHOLD_BYTES
    if has_unfinished_result:
        assert connection.fetchnumpy()["range"][-1] == 299_999
    cursor = open_client("reader").connect(writer.get_version())
    assert count_rows(cursor) == COMMIT_COUNT * ROWS_PER_COMMIT
    assert cursor.execute("SELECT sum(value) FROM counters").fetchall() == [(COMMIT_COUNT,)]


def test_python_writer_opens_without_external_access(open_writer, open_reader):
    writer = open_writer(config={"enable_external_access": False})
    check_restricted_writer(writer)
    assert count_rows(open_reader()) == 4


def test_writer_continues_after_external_access_is_disabled(open_client):
    writer = open_client("writer", is_writer=True)
    check_restricted_writer(writer.connect().execute("SET enable_external_access = false"))
    assert count_rows(open_client("reader").connect()) == 4


def check_restricted_writer(connection):
    connection.execute("CREATE TABLE items AS FROM range(3); CHECKPOINT")
    connection.execute("INSERT INTO items VALUES (3)")
    with pytest.raises(duckdb.PermissionException):
        connection.execute("FROM read_text(?)", [__file__])


@pytest.mark.parametrize("has_failed_commit", [False, True], ids=["idle", "after_failed_commit"])
def test_select_on_a_fenced_writer_fails(interface, open_client, has_failed_commit):
    connection = open_client("old", is_writer=True).connect()
    connection.execute("CREATE TABLE items AS FROM range(3)")
    open_client("new", is_writer=True).connect().execute("INSERT INTO items VALUES (3)")

    def find_error(statement="FROM items"):
        try:
            connection.execute(statement).fetchall()
        except duckdb.Error as error:
            return error

    if has_failed_commit:
        errors = [find_error("INSERT INTO items VALUES (4)"), find_error()]
    else:
        errors = [wait_until(find_error, timeout=FRESHNESS_BOUND_SECONDS), find_error()]
    for error in errors:
        assert "fenced by epoch" in str(error)
        assert interface == "sql" or isinstance(error, pailfs.FencedError)


@pytest.mark.parametrize(
    "statement",
    [
        "SELECT 1",
        "SET fsync_mode = 'NONE'",
        "SET auto_checkpoint_skip_wal_threshold = 0",
        "RESET auto_checkpoint_skip_wal_threshold",
    ],
)
def test_no_setting_lets_a_commit_return_unsaved(open_client, statement):
    """The setting is refused or has no effect, also on the underlying DuckDB connection."""
    writer = open_client("old", is_writer=True)
    cursor = writer.connect()
    connection = getattr(cursor, "duckdb_connection", cursor)
    _, schema, large_statement = LARGE_COMMITS["update"]
    connection.execute(f"{schema}; CHECKPOINT; CREATE TABLE items (id INTEGER)")
    with suppress(duckdb.InvalidInputException, duckdb.PermissionException):
        connection.execute(statement)
    connection.execute("INSERT INTO items VALUES (1)")
    other = writer.connect()
    with ThreadPoolExecutor(1) as executor:
        with block_statement(executor, other, large_statement) as large_commit:
            assert count_rows(open_client("new", is_writer=True).connect()) == 1
            with pytest.raises(duckdb.Error):
                connection.execute("INSERT INTO items VALUES (2)")
        with pytest.raises(duckdb.Error):
            large_commit.result()
