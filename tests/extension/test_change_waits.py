"""How a wait for a change starts and ends, in Python and in SQL."""

import signal
import sys
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

import pailfs
from e2e.commands import start_program
from e2e.support import count_open_snapshots, get_daemon_pid, get_extension_status, wait_until
from e2e.test_dormancy import wait_until_dormant
from extension.attachments import create_attach_function, fetch_row, kill_process  # noqa: F401
from testkit.mount import REPOSITORY_ROOT

INSERT = "INSERT INTO items SELECT max(id) + 1 FROM items"


@pytest.fixture
def pool():
    """Does not wait for its threads, which end with their reader."""
    executor = ThreadPoolExecutor(300)
    yield executor
    executor.shutdown(wait=False)


def get_reader_status(reader):
    return get_extension_status(reader)["reader"]


def wait_for_waiters(reader, waiter_count=1):
    wait_until(lambda: get_reader_status(reader)["change_wait_count"] == waiter_count)


def test_commit_ends_hundreds_of_waits(writer, open_reader, pool):
    reader, version = open_reader(config={"threads": 1}), writer.version
    assert reader.wait_for_change(version, timeout=0.2) is None
    waits = [pool.submit(reader.wait_for_change, version, None) for _ in range(300)]
    wait_for_waiters(reader, len(waits))
    writer.execute(INSERT)
    expected = pailfs.Change(writer.version, frozenset({"main.items"}), has_definition_change=False)
    assert {wait.result(60) for wait in waits} == {expected}
    assert reader.execute("SELECT count(*) FROM items").fetchall() == [(2,)]
    wait_for_waiters(reader, 0)


def test_wait_keeps_an_idle_reader_advancing(writer, open_reader, pool):
    reader, version = open_reader(idle_timeout=0.01), writer.version
    wait = pool.submit(reader.wait_for_change, version, None)
    assert reader.wait_for_change(version, timeout=2) is None
    writer.execute("CHECKPOINT")
    assert reader.wait_for_change(version, timeout=2) is None
    writer.execute(INSERT)
    assert wait.result(60).version == writer.version


def test_idle_reader_advances_before_a_timeout_of_zero(writer, open_reader):
    reader, version = open_reader(idle_timeout=0.01), writer.version
    pid = get_daemon_pid(reader)
    wait_until(lambda: count_open_snapshots(pid) == 0)
    writer.execute(INSERT)
    assert reader.wait_for_change(version, timeout=0).version == writer.version


def test_wait_ends_and_prevents_dormancy(url, writer, open_reader, pool):
    writer.execute("CREATE TABLE other (id BIGINT)")
    reader = open_reader(idle_timeout=0.1, attach_options={"dormancy_timeout": 1})
    version = writer.version
    wait_until_dormant(url, "reader")
    writer.execute(f"{INSERT}; CHECKPOINT")
    change = reader.wait_for_change(version, timeout=0)
    assert change.tables == {"main.items"}
    wait = pool.submit(reader.wait_for_change, change.version, None)
    assert reader.wait_for_change(change.version, timeout=3) is None
    writer.execute("INSERT INTO other VALUES (1)")
    assert wait.result(60).tables == {"main.other"}


def test_wait_survives_a_killed_daemon(writer, open_reader, pool):
    reader = open_reader()
    wait = pool.submit(reader.wait_for_change, writer.version, None)
    wait_for_waiters(reader)
    kill_process(get_daemon_pid(reader))
    writer.execute(INSERT)
    assert wait.result(60).tables == {"main.items"}


@pytest.mark.emulator_only
def test_wait_survives_an_outage(store, writer, open_reader, pool):
    reader = open_reader()
    wait = pool.submit(reader.wait_for_change, writer.version, None)
    wait_for_waiters(reader)
    with store.add_rule("reset", client="reader") as rule:
        writer.execute(INSERT)
        wait_until(lambda: rule.get_status().triggered_count >= 5)
    assert wait.result(60).tables == {"main.items"}


def test_close_ends_a_wait(writer, open_reader, pool):
    reader = open_reader()
    wait = pool.submit(reader.wait_for_change, writer.version, None)
    wait_for_waiters(reader)
    reader.close()
    for call in [lambda: wait.result(60), lambda: reader.wait_for_change(0)]:
        with pytest.raises(duckdb.ConnectionException, match="the Reader is closed"):
            call()


@pytest.mark.parametrize("is_own_query", [False, True])
def test_close_interrupts_a_wait_before_closing_its_connection(
    writer, open_reader, pool, monkeypatch, is_own_query
):
    """DuckDB's `close` usually refuses a connection with a wait, but can block until that ends."""
    reader, refusals, stock_close = open_reader(), [], duckdb.DuckDBPyConnection.close

    def record_refusal(connection):
        try:
            stock_close(connection)
        except duckdb.ResourceInUseException as error:
            refusals.append(error)
            raise

    if is_own_query:
        query = "FROM pailfs_wait_for_change(current_database(), ?, NULL)"
        wait = pool.submit(reader.cursor().execute, query, [writer.version])
    else:
        wait = pool.submit(reader.wait_for_change, writer.version, None)
    wait_for_waiters(reader)
    monkeypatch.setattr(duckdb.DuckDBPyConnection, "close", record_refusal)
    reader.close()
    expected_type = duckdb.InterruptException if is_own_query else duckdb.ConnectionException
    assert isinstance(wait.exception(60), expected_type)
    assert not refusals


def test_signal_handler_closes_the_reader_during_a_wait(writer, start_python):
    process = start_python(f"""
        import duckdb, signal, threading
        reader = pailfs.open_reader(url)
        signal.signal(signal.SIGTERM, lambda *_: reader.close())

        def report_wait():
            wait_until(lambda: get_extension_status(reader)["reader"]["change_wait_count"])
            print("waiting")

        threading.Thread(target=report_wait).start()
        try:
            reader.wait_for_change({writer.version} + 1000, None)
        except duckdb.ConnectionException as error:
            print(error)
    """)
    assert process.read_line() == "waiting"
    process.send_signal(signal.SIGTERM)
    assert process.read_line() == "the Reader is closed"


def test_wait_in_a_forked_child_and_ctrl_c(writer, start_python):
    # Without its summary, a reader that opens after the insert cannot name the tables.
    writer.execute("CHECKPOINT")
    process = start_python(f"""
        import signal, threading
        signal.signal(signal.SIGINT, signal.default_int_handler)
        reader = pailfs.open_reader(url)
        if os.fork() == 0:
            print(*reader.wait_for_change({writer.version}, None).tables)
            os._exit(0)
        os.wait()

        def report_wait():
            wait_until(lambda: get_extension_status(reader)["reader"]["change_wait_count"])
            print("waiting")

        threading.Thread(target=report_wait).start()
        try:
            reader.wait_for_change({writer.version} + 1000, None)
        except KeyboardInterrupt:
            print(count_rows(reader, max_staleness=0))
    """)
    writer.execute(INSERT)
    assert [process.read_line(), process.read_line()] == ["main.items", "waiting"]
    process.send_signal(signal.SIGINT)
    assert process.read_line() == "2"
    assert process.wait(60) == 0


def test_invalid_waits_name_their_cause(url, writer, open_reader):
    reader = open_reader()
    for arguments, error_type, message in [
        (("7",), TypeError, "after_version must be an integer"),
        ((None,), TypeError, "after_version must be an integer"),
        ((-1,), ValueError, "after_version must be between"),
        ((1, "5"), TypeError, "timeout must be a number"),
        ((1, float("nan")), ValueError, "timeout must be at least 0"),
    ]:
        with pytest.raises(error_type, match=message):
            reader.wait_for_change(*arguments)
    for connection, arguments, message in [
        (reader, "current_database(), NULL, 1", "after_version must be"),
        (reader, "current_database(), 1, -1", "timeout must be at least 0"),
        (reader, "'absent', 1, 1", 'no database named "absent"'),
        (writer, "current_database(), 1, 1", "only a reader can wait"),
    ]:
        with pytest.raises(duckdb.InvalidInputException, match=message):
            connection.execute(f"SELECT pailfs_wait_for_change({arguments})").fetchall()
    pailfs.snapshot(url, "monday")
    with pytest.raises(duckdb.Error, match="never advances"):
        open_reader(snapshot="monday").wait_for_change(0)


@pytest.mark.parametrize("clause", ["FROM", "SELECT"])
def test_sql_wait_pins_no_replica(writer, attach, pool, clause):
    reader, query = attach("reader"), f"{clause} pailfs_wait_for_change('db', ?, ?)"
    observer = reader.cursor().execute("USE db")
    after_timeout = reader.execute(query, [writer.version, 0.1]).fetchall()
    assert reader.execute(f"{clause} pailfs_wait_for_change('db', 0)").fetchall() != after_timeout
    assert after_timeout == {"FROM": [], "SELECT": [(None,)]}[clause]
    wait = pool.submit(lambda version: reader.execute(query, [version, None]), writer.version)
    wait_for_waiters(observer)
    # The replica of the old checkpoint is closed, unless a transaction has pinned it.
    writer.execute("CHECKPOINT")
    fetch_row(observer, f"SELECT pailfs_wait_for_version('db', {writer.version})")
    wait_until(lambda: get_reader_status(observer)["replica_count"] == 1)
    writer.execute(INSERT)
    [row] = wait.result(60).fetchall()
    expected = {"version": writer.version, "tables": ["main.items"], "has_definition_change": False}
    assert row == {"FROM": tuple(expected.values()), "SELECT": (expected,)}[clause]


def test_interrupt_and_detach_end_a_sql_wait(writer, attach, pool):
    reader = attach("reader")
    query = f"FROM pailfs_wait_for_change('db', {writer.version}, timeout := NULL)"
    observer = reader.cursor().execute("USE db")
    for end_wait, message in [
        (reader.interrupt, "Interrupted"),
        (lambda: observer.execute("USE memory; DETACH db"), "detached"),
    ]:
        wait = pool.submit(reader.execute, query)
        wait_for_waiters(observer)
        end_wait()
        with pytest.raises(duckdb.Error, match=message):
            wait.result(60)


def test_asyncio_example_prints_each_change(url, open_writer, cleanup):
    writer = open_writer().execute("CREATE TABLE shipments (weight DOUBLE)")
    path = REPOSITORY_ROOT / "examples/live_totals.py"
    process = start_program(cleanup, sys.executable, path, url)
    assert process.stdout.readline() == "0 shipments\n"
    writer.execute("CREATE TABLE other (id BIGINT); INSERT INTO shipments VALUES (4.0)")
    assert process.stdout.readline() == "1 shipments\n"
