"""A running DELETE blocks a checkpoint as an UPDATE does, so that nothing else waits for it."""

import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import create_attach_function, fetch_row, get_status  # noqa: F401
from extension.test_writer_waits import TIMEOUT_SECONDS

DELETE = "DELETE FROM db.history WHERE wait_for_release(id) = 0"


@pytest.fixture
def writer(attach):
    return attach("writer", writer=True).execute(
        "CREATE TABLE history AS SELECT range AS id FROM range(3); CREATE TABLE events (id INT)"
    )


@contextmanager
def start_blocked_statement(writer, statement):
    """Yields a thread pool once `statement` is running. It ends after the block."""
    has_started, may_end = threading.Event(), threading.Event()

    def wait_for_release(value):
        has_started.set()
        may_end.wait()
        return value

    writer.create_function(
        "wait_for_release", wait_for_release, ["BIGINT"], "BIGINT", side_effects=True
    )
    with ThreadPoolExecutor() as pool:
        deletion = pool.submit(fetch_row, writer.cursor(), statement)
        try:
            assert has_started.wait(TIMEOUT_SECONDS)
            yield pool
        finally:
            may_end.set()
    assert deletion.result() == (1,)


@pytest.mark.parametrize(
    "statement",
    [DELETE, f"PREPARE purge AS {DELETE}; BEGIN; EXECUTE purge"],
    ids=["autocommit", "prepared"],
)
def test_commits_pass_a_checkpoint_that_waits_for_a_delete(writer, statement):
    def commit_rows():
        cursor.execute("SET wal_autocheckpoint_entries = 1; INSERT INTO db.events VALUES (1)")
        with pytest.raises(duckdb.TransactionException, match="other write transactions"):
            cursor.execute("CHECKPOINT db")
        return fetch_row(cursor, "INSERT INTO db.events VALUES (2); SELECT sum(id) FROM db.events")

    cursor = writer.cursor()
    with start_blocked_statement(writer, statement) as pool:
        schema_change = pool.submit(writer.cursor().execute, "CREATE SEQUENCE db.ids")
        assert pool.submit(commit_rows).result(TIMEOUT_SECONDS) == (3,)
        assert not schema_change.done()
    schema_change.result()


def test_status_names_a_delete_that_postpones_the_checkpoint(writer):
    def commit_row():
        cursor.execute("INSERT INTO db.events FROM range(1000)")
        return get_status(cursor)["writer"]["postponed_checkpoint"]

    cursor = writer.cursor()
    cursor.execute("SET checkpoint_threshold = '10KB'; SET pailfs_max_wal_size = '200KB'")
    with start_blocked_statement(writer, DELETE) as pool:
        pool.submit(wait_until, commit_row).result(TIMEOUT_SECONDS)
        assert "write transaction" in get_status(cursor)["writer"]["postponed_checkpoint"]


def test_finished_delete_of_an_open_transaction_blocks_no_checkpoint(writer):
    cursor = writer.cursor()
    assert fetch_row(cursor, "BEGIN; DELETE FROM db.history WHERE id = 0") == (1,)
    writer.execute("CREATE SEQUENCE ids")
    assert fetch_row(cursor, "COMMIT; SELECT count(*) FROM db.history") == (2,)
