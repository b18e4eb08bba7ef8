"""Concurrent commits share one sync, are hidden until it ends, and each get its outcome."""

import contextlib
import re
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
)

COMMITS = {"client": "writer", "method": "PUT", "key_contains": "manifest"}
MEMBER_COUNT = 4
SCHEMA = f"""
    CREATE TABLE items (id INTEGER PRIMARY KEY, value INTEGER);
    INSERT INTO items SELECT range, 0 FROM range({2 * MEMBER_COUNT})
"""
# Each member updates one row in place, and replaces another.
CHANGES = """
    USE db; BEGIN; UPDATE items SET value = 1 WHERE id = {0};
    DELETE FROM items WHERE id = {0} + {1}; INSERT INTO items VALUES ({0} + {1}, 1), (-1 - {0}, 0)
"""
SUM_VALUES = "SELECT sum(value) FROM db.items"
TIMEOUT_SECONDS = 60


def wait_for_queue(connection, commit_count):
    wait_until(lambda: get_status(connection)["writer"]["queued_commit_count"] == commit_count)


def get_wal_size(connection):
    files = get_status(connection)["daemon"]["files"]
    return sum(size for name, size in files.items() if ".wal" in name)


@contextlib.contextmanager
def pause_group(store, writer, changes=CHANGES):
    """Yields cursors and their commits, which have queued for one group. Its sync is paused."""
    cursors = [
        writer.cursor().execute(changes.format(index, MEMBER_COUNT))
        for index in range(MEMBER_COUNT)
    ]
    monitor = writer.cursor().execute("USE memory")
    with ThreadPoolExecutor(MEMBER_COUNT + 1) as pool:
        with store.add_rule("pause", **COMMITS) as first_rule:
            first = pool.submit(writer.execute, "INSERT INTO items VALUES (100, 0)")
            first_rule.wait_until_triggered()
            commits = [pool.submit(cursor.execute, "COMMIT") for cursor in cursors]
            wait_for_queue(monitor, MEMBER_COUNT)
            first_wal_size, second_rule = get_wal_size(monitor), store.add_rule("pause", **COMMITS)
        with second_rule:
            first.result(TIMEOUT_SECONDS)
            # The daemon gets small commits only with their sync.
            wait_until(lambda: get_wal_size(monitor) > first_wal_size)
            yield cursors, commits


def test_queued_commits_share_a_version(store, attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    [version] = fetch_row(writer, "SELECT pailfs_version('db')")
    with pause_group(store, writer) as (_, commits):
        assert not any(commit.done() for commit in commits)
    assert [commit.exception() for commit in commits] == [None] * MEMBER_COUNT
    # Without groups, the first commit and each member would have a version.
    assert fetch_row(writer, "SELECT pailfs_version('db')")[0] - version <= MEMBER_COUNT
    for connection in (writer, attach("reader")):
        assert fetch_row(connection, SUM_VALUES) == (2 * MEMBER_COUNT,)


@pytest.mark.parametrize("fault", ["takeover", "daemon_kill"])
def test_failed_sync_fails_only_its_group_which_no_query_has_seen(store, attach, fault):
    """The queries start while the members are applied, and repeat until the sync blocks them."""
    writer = attach("writer", writer=True).execute(SCHEMA)
    daemon_pid, results = get_status(writer)["daemon"]["pid"], set()

    def repeat_query(cursor):
        with contextlib.suppress(duckdb.IOException):
            while True:
                results.add(fetch_row(cursor, f"{SUM_VALUES} WHERE id IN (0, {MEMBER_COUNT})"))
                results.add(fetch_row(cursor, SUM_VALUES))
                # DuckDB can answer this from statistics.
                results.add(fetch_row(cursor, "SELECT min(id) FROM db.items"))

    with ThreadPoolExecutor(4) as pool:
        queries = [pool.submit(repeat_query, writer.cursor()) for _ in range(4)]
        wait_until(lambda: results)
        with pause_group(store, writer) as (_, commits):
            if fault == "daemon_kill":
                kill_process(daemon_pid)
            successor = attach("successor", writer=True)
    assert ([query.result() for query in queries], results) == ([None] * 4, {(0,)})
    errors = [str(commit.exception()) for commit in commits]
    outcomes = {re.search("was not saved|is unknown", error)[0] for error in errors}
    assert outcomes == {"was not saved"} if fault == "takeover" else "is unknown" in outcomes
    assert fetch_row(successor, "SELECT sum(value), max(id) FROM items") == (0, 100)


def test_interrupt_of_a_member_fails_no_other(store, attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    with pause_group(store, writer) as (cursors, commits):
        wait_until(lambda: cursors[0].interrupt() or commits[0].done())
    error = str(commits[0].exception())
    assert "cancelled" in error or "outcome of the commit is unknown" in error
    assert "the writer has ended" not in error
    [is_saved] = fetch_row(cursors[0], "SELECT count(*) FROM items WHERE id = -1")
    assert is_saved == ("unknown" in error)
    assert [commit.exception() for commit in commits[1:]] == [None] * (MEMBER_COUNT - 1)
    writer.close()
    assert fetch_row(attach("reader"), SUM_VALUES) == (2 * (MEMBER_COUNT - 1 + is_saved),)


def test_group_is_saved_after_its_only_member_has_left(store, attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    first, second = (writer.cursor().execute(CHANGES.format(key, MEMBER_COUNT)) for key in (0, 1))
    monitor = writer.cursor().execute("USE memory")
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **COMMITS) as rule:
        commits = [pool.submit(first.execute, "COMMIT")]
        rule.wait_until_triggered()
        commits.append(pool.submit(second.execute, "COMMIT"))
        wait_for_queue(monitor, 1)
        for cursor, commit in zip((first, second), commits, strict=True):
            wait_until(lambda cursor=cursor, commit=commit: cursor.interrupt() or commit.done())
    assert "is unknown, and the writer's next transaction sees it" in str(commits[0].exception())
    assert fetch_row(first, SUM_VALUES) == (2,)
    writer.close()
    assert fetch_row(attach("reader"), SUM_VALUES) == (2,)


@pytest.mark.parametrize("is_saved", [True, False], ids=["saved", "lost"])
def test_duplicate_key_error_of_a_commit_names_only_a_saved_key(store, attach, is_saved):
    writer = attach("writer", writer=True).execute(SCHEMA)
    daemon_pid = get_status(writer)["daemon"]["pid"]
    changes = "BEGIN; INSERT INTO db.items VALUES (-1, {0})"
    with pause_group(store, writer, changes) as (_, commits):
        assert not any(commit.done() for commit in commits)
        if not is_saved:
            kill_process(daemon_pid)
    duplicate_count = sum("duplicate key" in str(commit.exception()) for commit in commits)
    assert duplicate_count == (MEMBER_COUNT - 1 if is_saved else 0)


def test_rollback_of_a_schema_change_does_not_wait_for_a_sync(store, attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    migration = writer.cursor().execute("BEGIN; CREATE TABLE db.other (id INTEGER)")
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **COMMITS) as rule:
        commit = pool.submit(writer.execute, "UPDATE items SET value = 1")
        rule.wait_until_triggered()
        pool.submit(migration.execute, "ROLLBACK").result(TIMEOUT_SECONDS)
    commit.result()


def test_concurrent_increments_of_one_row_lose_none(store, attach):
    store.set_network(latency_ms=(5, 5))
    writer = attach("writer", writer=True).execute(SCHEMA)

    def increment_values(key):
        cursor, saved_count = writer.cursor().execute("USE db"), 0
        while saved_count < 10:
            cursor.execute(f"UPDATE items SET value = value + 1 WHERE id = {key + 1}")
            with contextlib.suppress(duckdb.TransactionException):
                cursor.execute("UPDATE items SET value = value + 1 WHERE id = 0")
                saved_count += 1

    with ThreadPoolExecutor(MEMBER_COUNT) as pool:
        list(pool.map(increment_values, range(MEMBER_COUNT)))
    for connection in (writer, attach("reader")):
        assert fetch_row(connection, "FROM items WHERE id = 0") == (0, 10 * MEMBER_COUNT)
