"""Errors, exits and forks while a reader's own row loop is inside a commit.

That loop reads no data block, but it loads the metadata of a column that no query has used.
"""

from contextlib import ExitStack, contextmanager

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
    wait_for_writer,
)
from extension.test_fault_replays import EXITS

ROW_COUNT = 2048 * 1000
NOTE_COUNT = 100_000
# Its replay has updated `notes` when it needs the metadata of a row group of `large`.
COMMIT = f"""
    BEGIN; UPDATE notes SET value = 1; UPDATE large SET value = 2 WHERE rowid = {ROW_COUNT // 2};
    INSERT INTO large VALUES (2); COMMIT
"""
SUM_NOTES = "SELECT sum(value) FROM db.notes"
HAS_UPDATED_NOTES = f"""
    SELECT memory_usage_bytes > {NOTE_COUNT * 4} FROM duckdb_memory() WHERE tag = 'TRANSACTION'
"""


@pytest.fixture
def row_writer(attach):
    # A compaction would move the metadata of `large` to other objects.
    return attach(
        "writer",
        writer=True,
        clause="(ROW_GROUP_SIZE 2048, BLOCK_SIZE 16384)",
        mount_options="--maintenance-interval=1h",
    )


@pytest.fixture
def inject_fault(store, row_writer):
    """Returns a context manager that applies an action to reads of the old metadata of `large`."""
    # The macro makes this one checkpoint, and the padding makes that too large for the manifest.
    row_writer.execute(f"""
        BEGIN; CREATE TABLE large AS SELECT 1 AS value FROM range({ROW_COUNT});
        CREATE TABLE padding AS SELECT hash(range) FROM range(200_000);
        CREATE MACRO one() AS 1; COMMIT""")
    keys = [key for key in store.list_objects() if "logs/" in key]
    row_writer.execute(f"CREATE TABLE notes AS SELECT 0 AS value FROM range({NOTE_COUNT})")
    # An open reads the table's list of row groups, which this moves to a new object.
    row_writer.execute("DROP TABLE padding; INSERT INTO large VALUES (0); CHECKPOINT")

    @contextmanager
    def add_rules(action):
        with ExitStack() as stack:
            for key in keys:
                stack.enter_context(store.add_rule(action, client="reader", key_contains=key))
            yield

    return add_rules


def attach_reader(attach, **arguments):
    reader = attach("reader", **arguments).execute("CREATE TABLE memory.ids (id INT PRIMARY KEY)")
    assert fetch_row(reader, SUM_NOTES) == (0,)
    return reader


def start_blocked_replay(reader, writer):
    writer.execute(COMMIT)
    wait_until(lambda: fetch_row(reader, HAS_UPDATED_NOTES)[0])
    assert fetch_row(reader, SUM_NOTES) == (0,)


def check_recovery(reader, writer):
    wait_for_writer(reader, writer)
    assert fetch_row(reader, SUM_NOTES) == (NOTE_COUNT,)
    totals = "SELECT count(*), sum(value) FROM db.large"
    assert fetch_row(reader, totals) == (ROW_COUNT + 2, ROW_COUNT + 3)
    reader.execute("INSERT INTO memory.ids VALUES (-1)")


def test_read_error_in_a_row_replay(attach, row_writer, inject_fault):
    def has_failed():
        assert fetch_row(reader, SUM_NOTES) == (0,)
        reader.execute("INSERT INTO memory.ids SELECT count(*) FROM memory.ids")
        return get_status(reader)["reader"]["failure_count"] > 0

    with inject_fault("error"):
        reader = attach_reader(attach, mount_options="--sync-timeout=2s")
        row_writer.execute(COMMIT)
        wait_until(has_failed)
        assert has_failed()
    check_recovery(reader, row_writer)


def test_daemon_is_killed_in_a_row_replay(attach, row_writer, inject_fault):
    with inject_fault("pause"):
        reader = attach_reader(attach)
        start_blocked_replay(reader, row_writer)
        kill_process(get_status(reader)["daemon"]["pid"])
        assert fetch_row(reader, SUM_NOTES) == (0,)
    check_recovery(reader, row_writer)


def test_failed_transaction_of_the_host_cannot_commit_during_a_row_replay(
    attach, row_writer, inject_fault
):
    with inject_fault("pause"):
        reader = attach_reader(attach)
        start_blocked_replay(reader, row_writer)
        reader.execute("BEGIN; INSERT INTO memory.ids VALUES (1)")
        with pytest.raises(duckdb.ConstraintException):
            reader.execute("INSERT INTO memory.ids VALUES (1)")
        reader.execute("COMMIT")
        assert fetch_row(reader, "SELECT count(*) FROM memory.ids") == (0,)
    check_recovery(reader, row_writer)


@pytest.fixture
def start_blocked_process(store, row_writer, start_python, monkeypatch, tmp_path):
    """Runs `source` in a process whose connection `reader` is inside the replay of the commit."""

    def start_process(source):
        monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
        process = start_python(f"""
            import duckdb
            from extension.attachments import *
            reader = attach_volume(url, {str(tmp_path / "reader")!r})
            print(fetch_row(reader, {SUM_NOTES!r}))
            wait_until(lambda: fetch_row(reader, {HAS_UPDATED_NOTES!r})[0])
            {source}
        """)
        assert process.read_line() == "(0,)"
        row_writer.execute(COMMIT)
        return process

    return start_process


@pytest.mark.parametrize("source", EXITS.values(), ids=EXITS)
def test_exit_during_a_row_replay(inject_fault, start_blocked_process, source):
    with inject_fault("pause"):
        assert start_blocked_process(source).wait(60) == 7


def test_fork_during_a_row_replay(inject_fault, start_blocked_process):
    with inject_fault("pause"):
        process = start_blocked_process(f"""
            if os.fork() == 0:
                with pytest.raises(duckdb.Error, match="before a fork"):
                    reader.execute({SUM_NOTES!r})
                reader.close()
                sys.exit(7)
            print(os.waitstatus_to_exitcode(os.wait()[1]))
            print(wait_until(lambda: fetch_row(reader, {SUM_NOTES!r})[0]))
        """)
        assert process.read_line(60) == "7"
    assert process.read_line(60) == str(NOTE_COUNT)
