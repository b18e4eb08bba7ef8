"""Errors, exits and forks while a reader replays a commit or loads a table."""

import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    COUNT_KEYS,
    CREATE_KEYS,
    KEY_COUNT,
    add_rules_for_stored_blocks,
    commit_keys,
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
    pause_daemon,
    wait_for_writer,
)


@pytest.fixture
def key_writer(store, attach):
    store.set_network(bandwidth=0)
    return attach("writer", writer=True).execute(CREATE_KEYS)


def attach_reader(attach, **arguments):
    """Returns a reader whose instance also has an in-memory table."""
    reader = attach("reader", **arguments)
    reader.execute("CREATE TABLE memory.notes (id INT PRIMARY KEY)")
    assert fetch_row(reader, COUNT_KEYS) == (KEY_COUNT, KEY_COUNT)
    return reader


@contextmanager
def block_replay(store, writer):
    """Commits, and yields the new key count once the reader's replay waits for a stored block."""
    with add_rules_for_stored_blocks(store, "pause", "reader") as count_reads:
        key_count = commit_keys(writer, 5000)
        wait_until(count_reads)
        yield key_count


def check_failed_replay(reader):
    """Waits for a failure, while the old version and the other database must remain usable."""

    def has_failed():
        assert fetch_row(reader, COUNT_KEYS) == (KEY_COUNT, KEY_COUNT)
        reader.execute("INSERT INTO memory.notes SELECT count(*) FROM memory.notes")
        return get_status(reader)["reader"]["failure_count"] > 0

    wait_until(has_failed)
    assert has_failed()


def check_recovery(reader, writer, key_count):
    wait_for_writer(reader, writer)
    assert fetch_row(reader, COUNT_KEYS) == (key_count, key_count)
    lookup = f"SELECT count(*) FROM db.keys WHERE id = hash({key_count - 1}::BIGINT)"
    assert fetch_row(reader, lookup) == (1,)
    reader.execute("INSERT INTO memory.notes VALUES (-1)")


def test_read_error_in_a_replay(store, attach, key_writer):
    reader = attach_reader(attach, mount_options="--sync-timeout=1s")
    with add_rules_for_stored_blocks(store, "error", "reader"):
        key_count = commit_keys(key_writer, 5000)
        check_failed_replay(reader)
    check_recovery(reader, key_writer, key_count)


def test_daemon_is_killed_in_a_replay(store, attach, key_writer):
    reader = attach_reader(attach)
    with block_replay(store, key_writer) as key_count:
        kill_process(get_status(reader)["daemon"]["pid"])
        assert fetch_row(reader, COUNT_KEYS) == (KEY_COUNT, KEY_COUNT)
    check_recovery(reader, key_writer, key_count)
    # The replay has continued on the next daemon.
    assert get_status(reader)["reader"]["failure_count"] == 0


@pytest.mark.parametrize("has_only_rows", [False, True], ids=["stock_replay", "row_replay"])
@pytest.mark.parametrize("memory_limit", ["6MB", "8MB"])
def test_out_of_memory_in_a_replay(attach, key_writer, memory_limit, has_only_rows):
    """The rows and their keys need 13 MB."""
    reader = attach_reader(attach, config={"threads": 1})
    reader.execute(f"SET temp_directory = ''; SET memory_limit = '{memory_limit}'")
    with pause_daemon(reader):
        for _ in range(4):
            key_count = commit_keys(key_writer, 100_000, has_only_rows=has_only_rows)
    error = wait_until(lambda: get_status(reader)["reader"]["error"])
    assert "used)" in error
    # The replay is repeated, and can take the memory that a query needs.
    with suppress(duckdb.OutOfMemoryException):
        assert fetch_row(reader, COUNT_KEYS) == (KEY_COUNT, KEY_COUNT)
    reader.execute("SET memory_limit = '1GB'")
    check_recovery(reader, key_writer, key_count)


def test_failed_transaction_of_the_host_cannot_commit_during_a_replay(store, attach, key_writer):
    reader = attach_reader(attach)
    with block_replay(store, key_writer):
        reader.execute("BEGIN; INSERT INTO memory.notes VALUES (1)")
        with pytest.raises(duckdb.ConstraintException):
            reader.execute("INSERT INTO memory.notes VALUES (1)")
        reader.execute("COMMIT")
        assert fetch_row(reader, "SELECT count(*) FROM memory.notes") == (0,)


def test_failure_of_the_host_still_invalidates_it_during_a_replay(store, attach, key_writer):
    reader = attach_reader(attach)
    with block_replay(store, key_writer):
        reader.execute("SET debug_force_flush_append_failure = true")
        with pytest.raises(duckdb.Error, match="Forced flush append failure"):
            reader.execute("INSERT INTO memory.notes VALUES (1)")
        with pytest.raises(duckdb.FatalException):
            reader.execute("FROM memory.notes")


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader", "writer"])
def test_table_is_complete_after_a_failed_load_of_its_row_groups(attach, is_writer):
    """The list of row groups spans many blocks, and only the first is in the buffer pool."""
    row_count = 2048 * 2000
    with attach("loader", writer=True, clause="(ROW_GROUP_SIZE 2048, BLOCK_SIZE 16384)") as loader:
        loader.execute(f"CREATE TABLE large AS SELECT 1 AS value FROM range({row_count})")
        loader.execute("CHECKPOINT")
    client = attach("client", writer=is_writer, config={"storage_block_prefetch": "NEVER"})
    query = "SELECT count(*), sum(value) FROM large"
    with ThreadPoolExecutor() as pool, pause_daemon(client):
        future = pool.submit(fetch_row, client, query)
        time.sleep(0.5)
        wait_until(lambda: client.interrupt() or future.done())
    with pytest.raises(duckdb.Error, match=r"(?i)interrupt"):
        future.result()
    assert fetch_row(client, query) == (row_count, row_count)
    if is_writer:
        client.execute("INSERT INTO large VALUES (2); CHECKPOINT")
        assert fetch_row(attach("reader"), query) == (row_count + 1, row_count + 2)


@pytest.fixture
def start_reader_process(store, start_python, monkeypatch, tmp_path):
    """Runs `source` after a line of input, in a process that has the connection `reader`."""

    def start_process(source):
        monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("reader"))
        process = start_python(f"""
            import duckdb
            from extension.attachments import *
            cache_directory = {str(tmp_path / "reader")!r}
            reader = attach_volume(url, cache_directory, config={{"threads": 1}})
            print(fetch_row(reader, COUNT_KEYS))
            input()
            {source}
        """)
        assert process.read_line() == str((KEY_COUNT, KEY_COUNT))
        return process

    return start_process


EXITS = {
    "interpreter": "sys.exit(7)",
    "libc": "import ctypes; ctypes.CDLL(None).exit(7)",
    "thread": "import ctypes, _thread; _thread.start_new(ctypes.CDLL(None).exit, (7,)); input()",
    "close": "reader.close(); sys.exit(7)",
    "detach": "reader.execute('USE memory; DETACH db'); sys.exit(7)",
}


@pytest.mark.parametrize("source", EXITS.values(), ids=EXITS)
def test_exit_during_a_replay(store, key_writer, start_reader_process, source):
    process = start_reader_process(source)
    with block_replay(store, key_writer):
        process.send_line()
        assert process.wait(30) == 7


def test_fork_during_a_replay(store, key_writer, start_reader_process):
    process = start_reader_process(f"""
            if os.fork() == 0:
                with pytest.raises(duckdb.Error, match="before a fork"):
                    reader.execute(COUNT_KEYS)
                reader.close()
                print("closed")
                with attach_volume(url, cache_directory) as own_reader:
                    print(fetch_row(own_reader, COUNT_KEYS))
                sys.exit(7)
            print(os.waitstatus_to_exitcode(os.wait()[1]))
            wait_until(lambda: fetch_row(reader, COUNT_KEYS)[0] > {KEY_COUNT})
            print(fetch_row(reader, COUNT_KEYS))
    """)
    with block_replay(store, key_writer) as key_count:
        process.send_line()
        assert process.read_line(30) == "closed"
    expected = str((key_count, key_count))
    assert [process.read_line(60) for _ in range(3)] == [expected, "7", expected]
