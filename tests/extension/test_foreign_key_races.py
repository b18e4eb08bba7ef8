"""A foreign key's check beside a commit whose rows are in the indexes, and which then fails."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    pause_daemon,
)

SCHEMA = """
    CREATE TABLE parents (id INTEGER PRIMARY KEY, text VARCHAR);
    CREATE TABLE children (id INTEGER REFERENCES parents (id));
    CREATE TABLE events (id INTEGER); INSERT INTO events VALUES (0)
"""
COUNT_ROWS = "SELECT (SELECT count(*) FROM parents), (SELECT count(*) FROM children)"


def begin_transaction(writer, statement):
    cursor = writer.cursor()
    cursor.execute(f"USE db; BEGIN; {statement}").fetchall()
    return cursor


@pytest.mark.parametrize("is_parent_saved", [True, False], ids=["saved", "failed"])
def test_child_commits_only_if_its_parent_is_saved(attach, is_parent_saved):
    writer = attach("writer", writer=True).execute(SCHEMA)
    # The commit blocks in its write of the WAL, after the append and before the conflict check.
    parent = begin_transaction(
        writer, "DELETE FROM events; INSERT INTO parents VALUES (1, repeat('a', 4_000_000))"
    )
    conflicting_change = "COMMENT ON TABLE events IS 'text'"
    other = begin_transaction(writer, "SELECT 1" if is_parent_saved else conflicting_change)
    child = begin_transaction(writer, "FROM children")
    with ThreadPoolExecutor(1) as executor, pause_daemon(writer):
        commit = executor.submit(parent.execute, "COMMIT")
        wait_until(
            lambda: (
                fetch_row(
                    child, "SELECT estimated_size FROM duckdb_tables() WHERE table_name = 'parents'"
                )
                == (1,)
            )
        )
        child.execute("INSERT INTO children VALUES (1)").fetchall()
    assert (commit.exception() is None) == is_parent_saved
    other.execute("ROLLBACK")
    if is_parent_saved:
        child.execute("COMMIT")
    else:
        with pytest.raises(duckdb.TransactionException, match=r"foreign key.*repeat this"):
            child.execute("COMMIT")
    assert fetch_row(attach("reader"), COUNT_ROWS) == (int(is_parent_saved),) * 2
