"""Schema changes and constraint checks beside a commit whose rows are already in the tables."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
    pause_daemon,
)

COMMITS = {"client": "writer", "method": "PUT", "key_contains": "manifest"}
# A statement that must wait is given this long to show that it does not.
WAIT_SECONDS = 0.5


@pytest.fixture
def executor():
    with ThreadPoolExecutor(4) as pool:
        yield pool


def run_statement(connection, statement):
    return connection.execute(statement).fetchall()


def begin_transaction(writer):
    cursor = writer.cursor()
    run_statement(cursor, "USE db; BEGIN; FROM items")
    return cursor


def start_statement(executor, connection, statement):
    future = executor.submit(run_statement, connection, statement)
    wait([future], timeout=WAIT_SECONDS)
    return future


def test_added_column_copies_no_row_that_is_then_reverted(attach, executor):
    """The second ALTER hides the revert from DuckDB's own check at the commit of the first."""
    writer = attach("writer", writer=True)
    run_statement(writer, "CREATE TABLE items AS SELECT 0 AS id, '' AS text")
    inserter, first, second = (begin_transaction(writer) for _ in range(3))
    # The commit blocks in its write of the WAL, after the append and before the conflict check.
    run_statement(inserter, "INSERT INTO items VALUES (1, repeat('a', 4_000_000))")
    with pause_daemon(writer):
        commit = start_statement(executor, inserter, "COMMIT")
        alter = start_statement(executor, first, "ALTER TABLE items ADD COLUMN first INTEGER")
    wait([commit, alter])
    with pytest.raises(duckdb.TransactionException, match="conflict"):
        run_statement(second, "ALTER TABLE items ADD COLUMN second INTEGER")
    run_statement(second, "ROLLBACK")
    run_statement(first, "COMMIT")
    query = "SELECT id, first FROM items ORDER BY id"
    rows = [run_statement(client, query) for client in (writer, attach("reader"))]
    assert (commit.exception(), rows) == (None, [[(0, None), (1, None)]] * 2)


@pytest.mark.parametrize(
    ("change", "expected_rows"),
    [("INSERT INTO items VALUES (1)", [(0,), (1,)]), ("UPDATE items SET id = 1", [(1,)])],
    ids=["insert", "update"],
)
def test_type_change_converts_the_commit_that_is_being_saved(
    store, attach, executor, change, expected_rows
):
    writer = attach("writer", writer=True)
    run_statement(writer, "CREATE TABLE items AS SELECT 0 AS id")
    migration = begin_transaction(writer)
    with store.add_rule("pause", **COMMITS) as rule:
        commit = executor.submit(run_statement, writer, change)
        rule.wait_until_triggered()
        alter = start_statement(executor, migration, "ALTER TABLE items ALTER id TYPE BIGINT")
    assert (commit.result(), alter.result()) == ([(1,)], [])
    run_statement(migration, "COMMIT")
    for client in (writer, attach("reader")):
        assert run_statement(client, "FROM items ORDER BY id") == expected_rows


@pytest.mark.parametrize("prefix", ["", "EXPLAIN ANALYZE"], ids=["plain", "explained"])
def test_new_index_has_the_rows_of_concurrent_commits(attach, executor, prefix):
    writer = attach("writer", writer=True)
    run_statement(writer, "CREATE TABLE items AS SELECT -range AS id FROM range(1_000_000)")
    statement = f"USE db; {prefix} CREATE INDEX by_id ON items (id)"
    creation, keys = executor.submit(run_statement, writer.cursor(), statement), []
    while not creation.done():
        keys.append(len(keys) + 1)
        run_statement(writer, f"INSERT INTO items VALUES ({keys[-1]})")
    creation.result()
    for client in (writer, attach("reader")):
        assert [
            key for key in keys if not run_statement(client, f"FROM items WHERE id = {key}")
        ] == []


def test_failed_schema_change_releases_the_commits(attach):
    writer = attach("writer", writer=True)
    run_statement(writer, "CREATE TABLE items AS SELECT 0 AS id FROM range(2)")
    migration = begin_transaction(writer)
    with pytest.raises(duckdb.ConstraintException, match="duplicate"):
        run_statement(migration, "CREATE UNIQUE INDEX by_id ON items (id)")
    assert run_statement(writer, "INSERT INTO items VALUES (0)") == [(1,)]


@pytest.mark.parametrize("is_saved", [True, False], ids=["saved", "lost"])
@pytest.mark.parametrize("checkpoint_threshold", ["16MB", "0MB"], ids=["wal", "checkpoint"])
def test_duplicate_key_error_names_only_a_saved_key(
    store, attach, executor, checkpoint_threshold, is_saved
):
    writer = attach("writer", writer=True, config={"checkpoint_threshold": checkpoint_threshold})
    # CHECKPOINT waits for an automatic one, whose sync the rule below must not pause.
    run_statement(writer, "CREATE TABLE items (id INTEGER PRIMARY KEY); CHECKPOINT")
    daemon_pid = get_status(writer)["daemon"]["pid"]
    statements = ["INSERT INTO items VALUES (1)", "INSERT OR IGNORE INTO items VALUES (1)"]
    cursors = [begin_transaction(writer) for _ in statements]
    with store.add_rule("pause", **COMMITS) as rule:
        commit = executor.submit(run_statement, writer, statements[0])
        rule.wait_until_triggered()
        inserts = [
            start_statement(executor, *pair) for pair in zip(cursors, statements, strict=True)
        ]
        assert [insert.done() for insert in inserts] == [False, False]
        if not is_saved:
            kill_process(daemon_pid)
    expected_error = duckdb.ConstraintException if is_saved else duckdb.IOException
    assert [type(insert.exception()) for insert in inserts] == [expected_error] * 2
    assert (commit.exception() is None) == is_saved
    if is_saved:
        assert fetch_row(attach("reader"), "FROM items") == (1,)


def test_update_conflicts_with_an_index_that_was_created_after_its_binding(attach, executor):
    writer = attach("writer", writer=True)
    run_statement(writer, "CREATE TABLE items AS SELECT 0 AS id")
    has_started, may_end = threading.Event(), threading.Event()

    def get_new_key():
        has_started.set()
        return int(may_end.wait(60))

    writer.create_function("get_new_key", get_new_key, [], "INTEGER", side_effects=True)
    creator = begin_transaction(writer)
    update = executor.submit(run_statement, writer, "UPDATE items SET id = get_new_key()")
    try:
        assert has_started.wait(60)
        run_statement(creator, "CREATE INDEX by_id ON items (id)")
    finally:
        may_end.set()
    assert "while another transaction created an index" in str(update.exception())
    run_statement(creator, "COMMIT")
    assert fetch_row(attach("reader"), "FROM items WHERE id = 0") == (0,)
