"""An automatic checkpoint runs after its commit has returned, and is one version."""

import subprocess
import sys
import textwrap
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from e2e.commands import get_status as get_volume_status
from e2e.commands import run_successfully
from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
    pause_daemon,
)
from testkit.mount import REPOSITORY_ROOT

COMMITS = {"client": "writer", "method": "PUT", "key_contains": "manifest"}
ROW_COUNT = 300_000
SCHEMA = f"CREATE TABLE items AS SELECT range AS id, hash(range) AS value FROM range({ROW_COUNT})"
# Its checkpoint moves the remaining rows, and frees the blocks of the others.
DELETE = f"SET wal_autocheckpoint_entries = 1; DELETE FROM items WHERE id < {ROW_COUNT // 2}"
SUMMARY = "SELECT min(id), max(id), count(*), bool_and(value = hash(id)) FROM db.items"
AFTER_DELETE = (ROW_COUNT // 2, ROW_COUNT - 1, ROW_COUNT // 2, True)
# Its checkpoint rewrites 2.4 MB.
UPDATE = "SET wal_autocheckpoint_entries = 1; UPDATE items SET value = 0 WHERE id % 130_000 = 1"
COUNT_ZEROS = "SELECT count(*) FROM db.items WHERE value = 0 AND id > 0"
SLOW_CHECKPOINT = "SET debug_checkpoint_sleep_ms = 1000"


def count_wal_bytes(status):
    return sum(size for name, size in status["files"].items() if ".wal" in name)


def has_wal(url):
    return count_wal_bytes(get_volume_status(url)) > 0


@pytest.mark.parametrize("fault", [None, "takeover", "daemon_kill"])
@pytest.mark.parametrize(
    ("change", "expected"),
    [
        (
            f"DELETE FROM items WHERE id = {ROW_COUNT // 2}",
            (ROW_COUNT // 2 + 1, ROW_COUNT - 1, ROW_COUNT // 2 - 1, True),
        ),
        (
            f"INSERT INTO items SELECT range, hash(range) FROM range({ROW_COUNT}, {2 * ROW_COUNT})",
            (ROW_COUNT // 2, 2 * ROW_COUNT - 1, ROW_COUNT * 3 // 2, True),
        ),
    ],
    ids=["moved_row", "freed_blocks"],
)
def test_change_beside_the_upload_of_a_checkpoint_is_saved_only_after_it(
    store, url, attach, change, expected, fault
):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; CHECKPOINT")
    daemon_pid = get_status(writer)["daemon"]["pid"]
    writer.execute(f"{SLOW_CHECKPOINT}; {DELETE}")
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **COMMITS) as rule:
        commit = pool.submit(writer.execute, f"BEGIN; {change}; COMMIT")
        rule.wait_until_triggered()
        wait([commit], 0.5)
        if fault == "daemon_kill":
            kill_process(daemon_pid)
        if fault:
            attach("successor", writer=True)
    is_saved = commit.exception() is None
    assert is_saved == (fault is None)
    assert fetch_row(attach("reader"), SUMMARY) == (expected if is_saved else AFTER_DELETE)
    run_successfully("verify", url)


def test_commit_and_queries_return_while_the_store_holds_the_checkpoint(store, url, attach):
    attach("creator", writer=True).execute(SCHEMA).close()
    writer = attach("writer", writer=True)
    # A commit of this size travels inside the manifest, and the checkpoint's blocks do not.
    uploads = {"client": "writer", "method": "PUT", "key_contains": "logs/"}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **uploads):
        pool.submit(writer.execute, UPDATE).result(60)
        assert pool.submit(fetch_row, writer, COUNT_ZEROS).result(60) == (3,)
        assert fetch_row(attach("reader"), COUNT_ZEROS) == (3,)
        checkpoint = pool.submit(writer.execute, "CHECKPOINT")
        assert wait([checkpoint], 0.5).not_done
    checkpoint.result()
    writer.close()
    assert not has_wal(url)


@pytest.mark.parametrize("fault", [None, "takeover", "daemon_kill"])
def test_commit_is_applied_during_the_upload_of_a_checkpoint_and_saved_after_it(
    store, url, attach, fault
):
    attach("creator", writer=True).execute(SCHEMA).close()
    writer = attach("writer", writer=True)
    monitor = writer.cursor().execute("USE memory")
    daemon_pid = get_status(monitor)["daemon"]["pid"]
    # Its 1.6 MB exceed the client's append buffer, so the daemon has a part before the sync.
    insert = "INSERT INTO items SELECT -1 - range, 0 FROM range(100_000)"
    count_rows = "SELECT count(*) FROM db.items"
    uploads = {"client": "writer", "method": "PUT", "key_contains": "logs/"}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **uploads):
        pool.submit(writer.execute, UPDATE).result(60)
        commit = pool.submit(writer.execute, insert)
        wait_until(lambda: count_wal_bytes(get_status(monitor)["daemon"]) > 1_000_000)
        assert fetch_row(attach("early_reader"), count_rows) == (ROW_COUNT,)
        assert pool.submit(fetch_row, monitor, count_rows).result(60) == (ROW_COUNT,)
        assert not commit.done()
        if fault == "daemon_kill":
            kill_process(daemon_pid)
        if fault:
            attach("successor", writer=True)
    assert (commit.exception() is None) == (fault is None)
    reader = attach("reader")
    assert fetch_row(reader, count_rows) == (ROW_COUNT + (0 if fault else 100_000),)
    assert fetch_row(reader, COUNT_ZEROS) == (3,)
    run_successfully("verify", url)


@pytest.mark.parametrize("next_statement", [None, COUNT_ZEROS], ids=["close", "query"])
def test_interrupt_of_a_commit_beside_the_upload_of_a_checkpoint_does_not_end_the_writer(
    store, url, attach, next_statement
):
    attach("creator", writer=True).execute(SCHEMA).close()
    writer = attach("writer", writer=True)
    monitor = writer.cursor().execute("USE memory")
    change = """BEGIN; UPDATE items SET value = 0 WHERE id = 2; DELETE FROM items WHERE id = 3;
        INSERT INTO items SELECT -1 - range, 0 FROM range(100_000); COMMIT"""
    uploads = {"client": "writer", "method": "PUT", "key_contains": "logs/"}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **uploads):
        pool.submit(writer.execute, UPDATE).result(60)
        commit = pool.submit(writer.execute, change)
        wait_until(lambda: count_wal_bytes(get_status(monitor)["daemon"]) > 1_000_000)
        monitor.close()
        wait_until(lambda: writer.interrupt() or commit.done())
        assert "unknown, and the writer's next transaction sees it" in str(commit.exception())
    if next_statement:
        assert fetch_row(writer, next_statement) == (4,)
    writer.close()
    reader = attach("reader")
    assert fetch_row(reader, COUNT_ZEROS) == (4,)
    assert fetch_row(reader, "SELECT count(*) FROM items") == (ROW_COUNT + 99_999,)
    run_successfully("verify", url)


def test_version_of_a_checkpoint_has_no_wal(url, attach):
    attach("writer", writer=True).execute(f"{SCHEMA}; CHECKPOINT; {DELETE}; CHECKPOINT")
    assert not has_wal(url)


@pytest.mark.parametrize("statement", [None, "USE memory; DETACH db"], ids=["close", "detach"])
def test_close_waits_for_the_checkpoint(url, attach, statement):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; {SLOW_CHECKPOINT}; {DELETE}")
    writer.execute(statement) if statement else writer.close()
    assert not has_wal(url)
    assert fetch_row(attach("successor", writer=True), SUMMARY) == AFTER_DELETE


def test_timeout_of_the_next_statement_excludes_the_checkpoint(attach):
    """The next statement would wait for a background checkpoint until its timeout."""
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; CHECKPOINT; BEGIN; {DELETE}")
    writer.execute("SET debug_checkpoint_sleep_ms = 5000; SET max_execution_time = 4000; COMMIT")
    assert fetch_row(writer, "SELECT count(*) FROM items") == (ROW_COUNT // 2,)
    writer.execute("SET debug_checkpoint_sleep_ms = 0")


def test_close_of_a_connection_ignores_the_interrupt_of_an_idle_one(attach):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; CHECKPOINT")
    cursor, monitor = writer.cursor(), writer.cursor().execute("USE memory")
    cursor.execute(f"USE db; {SLOW_CHECKPOINT}; {DELETE}")

    def close_cursor():
        monitor.execute("USE memory").interrupt()
        cursor.close()

    with ThreadPoolExecutor() as pool, pause_daemon(monitor):
        wait([pool.submit(close_cursor)], 3)
    assert fetch_row(writer, SUMMARY) == AFTER_DELETE


@pytest.mark.parametrize("is_blocked", [False, True])
def test_sigint_during_a_close_ends_only_a_blocked_checkpoint(start_python, tmp_path, is_blocked):
    process = start_python(f"""
        import contextlib, duckdb, threading
        from extension.attachments import *
        signal.signal(signal.SIGINT, signal.default_int_handler)
        writer = attach_volume(url, {str(tmp_path / "writer")!r}, writer=True)
        writer.execute("CREATE TABLE items (id INT); USE memory")
        writer.execute("SET debug_checkpoint_sleep_ms = 3000; SET wal_autocheckpoint_entries = 1")
        cursor = writer.cursor().execute("INSERT INTO db.items VALUES (1)")
        with pause_daemon(writer) if {is_blocked} else contextlib.nullcontext():
            with contextlib.suppress(KeyboardInterrupt):
                threading.Timer(0.2, os.kill, [os.getpid(), signal.SIGINT]).start()
                cursor.close()
                threading.Event().wait()
        try:
            print(fetch_row(writer, "FROM db.items"))
        except duckdb.IOException as error:
            print(error)
    """)
    line = process.read_line()
    # On a slow machine, a call can be blocked for 1 s without a pause.
    assert (
        "cancelled after" in line
        or "write was interrupted" in line
        or (line == "(1,)" and not is_blocked)
    ), line


def test_sigint_that_precedes_the_wait_of_a_close_ends_it(start_python, tmp_path):
    process = start_python(f"""
        import ctypes, functools, operator
        from extension.attachments import *
        signal.signal(signal.SIGINT, signal.default_int_handler)
        writer = attach_volume(url, {str(tmp_path / "writer")!r}, writer=True)
        writer.execute("CREATE TABLE items (id INT); USE memory")
        writer.execute("SET debug_checkpoint_sleep_ms = 3000; SET wal_autocheckpoint_entries = 1")
        library = ctypes.CDLL(None)
        send_sigint = functools.partial(getattr(library, "raise"), int(signal.SIGINT))
        cursor = writer.cursor().execute("INSERT INTO db.items VALUES (1)")
        calls = [send_sigint, functools.partial(library.usleep, 100_000), cursor.close]
        try:
            with pause_daemon(writer):
                # Python runs no signal handler between the calls of one `map`.
                list(map(operator.call, calls))
        except KeyboardInterrupt:
            print("interrupted", flush=True)
    """)
    assert process.read_line() == "interrupted"


@pytest.mark.parametrize(
    "statement",
    ["UPDATE items SET value = 0", "DELETE FROM items", "CREATE TABLE other (id INT)"],
)
def test_interrupt_ends_a_statement_that_waits_for_a_blocked_checkpoint(attach, statement):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; CHECKPOINT")
    # An open transaction prevents the vacuum, during which no other one would start.
    with writer.cursor() as other, ThreadPoolExecutor() as pool:
        fetch_row(other, "BEGIN; SELECT count(*) FROM db.items")
        writer.execute(f"{SLOW_CHECKPOINT}; {DELETE}; BEGIN")
        with pause_daemon(other):
            change = pool.submit(writer.execute, statement)
            wait([change], 0.5)
            wait_until(lambda: writer.interrupt() or change.done())
    assert fetch_row(writer, f"ROLLBACK; {SUMMARY}") == AFTER_DELETE


def test_failed_automatic_checkpoint_is_logged(attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE items (id INT); USE memory")
    writer.execute("""
        CALL enable_logging(level = 'warning', storage = 'memory');
        SET debug_checkpoint_abort = 'before_header'; SET wal_autocheckpoint_entries = 1;
        INSERT INTO db.items VALUES (1)
    """)
    query = "SELECT message FROM duckdb_logs WHERE message LIKE 'pailfs: the automatic checkpoint%'"
    [(message,)] = wait_until(lambda: writer.execute(query).fetchall())
    assert "Checkpoint aborted" in message


def test_failed_checkpoint_ends_the_writer_and_keeps_its_commit(attach):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; CHECKPOINT")
    writer.execute(f"SET debug_checkpoint_abort = 'before_truncate'; {DELETE}")
    with pytest.raises(duckdb.Error, match="Checkpoint aborted"):
        writer.execute("DELETE FROM items")
    assert fetch_row(attach("successor", writer=True), SUMMARY) == AFTER_DELETE


@pytest.mark.parametrize(
    "ending",
    [
        "sys.exit()",
        "ctypes.CDLL(None).exit(0)",
        "os._exit(0)",
        "os.fork() or sys.exit(); assert os.wait()[1] == 0; client.execute('CHECKPOINT')",
    ],
    ids=["python_exit", "c_exit", "immediate_exit", "fork"],
)
def test_process_ends_during_a_checkpoint(url, attach, tmp_path, ending):
    source = f"""
        import ctypes, os, sys
        from extension.attachments import attach_volume
        client = attach_volume({url!r}, {str(tmp_path / "client")!r}, writer=True)
        client.execute({f"{SCHEMA}; {SLOW_CHECKPOINT}; {DELETE}"!r})
        {ending}
    """
    command = [sys.executable, "-c", textwrap.dedent(source)]
    subprocess.run(command, cwd=REPOSITORY_ROOT / "tests", check=True, timeout=120)
    assert fetch_row(attach("successor", writer=True), SUMMARY) == AFTER_DELETE
