"""Which commits continue while a CREATE INDEX reads its table."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

import pytest

from e2e.support import wait_until
from extension.attachments import (
    add_rules_for_stored_blocks,
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
)

ROW_COUNT = 500_000
TIMEOUT_SECONDS = 120


@pytest.fixture
def writer(attach):
    """The writer has cached the metadata and `id`, but not `value`."""
    with attach("loader", writer=True) as loader:
        loader.execute(f"""
            CREATE TABLE items AS SELECT range AS id, hash(range) AS value FROM range({ROW_COUNT});
            CREATE TABLE notes (id INTEGER PRIMARY KEY, text VARCHAR); CHECKPOINT""")
    writer = attach("writer", writer=True)
    fetch_row(writer, "SELECT count(*) FROM pragma_storage_info('items')")
    return writer


def submit_statement(pool, cursor, statement):
    return pool.submit(lambda: cursor.execute(statement).fetchall())


def wait_for_queued_commits(writer, count):
    wait_until(lambda: get_status(writer)["writer"]["queued_commit_count"] >= count)


@contextmanager
def block_index_build(store, writer):
    """Yields a thread pool while the build waits for a block."""
    with ThreadPoolExecutor() as pool:
        with add_rules_for_stored_blocks(store, "pause", "writer") as count_reads:
            statement = "CREATE INDEX by_value ON db.items (value)"
            build = submit_statement(pool, writer.cursor(), statement)
            wait_until(count_reads)
            yield pool
            assert not build.done()
        build.result(TIMEOUT_SECONDS)


def test_only_commits_of_the_indexed_table_wait(store, attach, writer):
    cursors = [writer.cursor().execute("BEGIN") for _ in range(2)]
    cursors[0].execute("INSERT INTO db.items VALUES (-1, 1); INSERT INTO db.notes VALUES (0, '')")
    cursors[1].execute("DELETE FROM db.items WHERE id = 7")
    with block_index_build(store, writer) as pool:
        commits = [submit_statement(pool, cursor, "COMMIT") for cursor in cursors]
        commits.append(submit_statement(pool, writer.cursor(), "CREATE TABLE db.other (id INT)"))
        wait_for_queued_commits(writer, 3)
        for statement in ("INSERT INTO db.notes VALUES (1, 'a')", "UPDATE db.notes SET text = 'b'"):
            submit_statement(pool, writer.cursor(), statement).result(TIMEOUT_SECONDS)
        assert attach("reader").execute("FROM notes").fetchall() == [(1, "b")]
        assert not any(commit.done() for commit in commits)
    for commit in commits:
        commit.result(TIMEOUT_SECONDS)
    for client in (writer, attach("late_reader")):
        assert fetch_row(client, "SELECT list(id) FROM items WHERE value = 1") == ([-1],)
        assert fetch_row(client, "SELECT count(*) FROM items WHERE value = hash(7::BIGINT)") == (0,)
    # A DELETE fails if the index lacks a row.
    assert fetch_row(attach("successor", writer=True), "DELETE FROM items") == (ROW_COUNT,)


def test_commit_at_the_wal_limit_waits_for_the_build_instead_of_cancelling_it(store, writer):
    writer.execute("SET pailfs_max_wal_size = '10KB'")
    with block_index_build(store, writer) as pool:
        statement = "INSERT INTO db.notes VALUES (1, repeat('x', 20_000))"
        commit = submit_statement(pool, writer.cursor(), statement)
        wait_for_queued_commits(writer, 1)
    commit.result(TIMEOUT_SECONDS)
    assert get_status(writer)["writer"]["cancelled_transaction_count"] == 0
