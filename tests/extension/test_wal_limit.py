"""No transaction of the writer lets the WAL exceed its limit, and a cancelled one saves nothing."""

import re
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import duckdb
import pytest

from e2e.commands import create_database, run_successfully
from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)

LIMIT_BYTES = 1 << 20
SET_LIMITS = f"SET checkpoint_threshold = '256KiB'; SET pailfs_max_wal_size = '{LIMIT_BYTES}B'"
# Each of these commits has about 120 KB, so that 12 exceed the limit.
UPDATE = "UPDATE counters SET value = value + 1"
COMMIT_COUNT = 12
CANCELLED = r"connection \d+ .* was cancelled.* limit of 1.0 MiB.* ROLLBACK.* pailfs_max_wal_size"
ENDLESS_SUM = "(SELECT sum(hash(id, range)) FROM items, range(1_000_000_000_000))"


@pytest.fixture
def sql_writer(attach):
    return attach("writer", writer=True).execute(f"""
        CREATE TABLE counters AS SELECT 0 AS value FROM range(10_000);
        CREATE TABLE items AS SELECT range::INT AS id FROM range(1_000_000);
        CREATE TABLE notes (id INT PRIMARY KEY); CHECKPOINT; {SET_LIMITS}
    """)


def open_connection(writer, statements):
    setup = "USE db; SET max_streaming_buffer_size = '100KB'"
    return writer.cursor().execute(setup).execute(statements)


def get_wal_bytes(connection):
    files = get_status(connection)["daemon"]["files"]
    return sum(size for name, size in files.items() if ".wal" in name)


def commit_within_limit(writer, statement=UPDATE, commit_count=COMMIT_COUNT):
    for _ in range(commit_count):
        assert get_wal_bytes(writer.execute(statement)) <= LIMIT_BYTES * 1.02


def check_saved_rows(attach, writer):
    query = """
        SELECT min(value), max(value), (SELECT count(*) FROM notes), (SELECT min(id) FROM items)
        FROM counters
    """
    wait_for_writer(reader := attach("reader"), writer)
    for connection in (writer, reader):
        assert fetch_row(connection, query) == (COMMIT_COUNT, COMMIT_COUNT, 0, 0)


def test_idle_transactions_are_cancelled_and_save_nothing(attach, sql_writer):
    transactions = [
        "FROM notes",
        "INSERT INTO notes VALUES (1)",
        "UPDATE items SET id = -1 WHERE id = 5",
        "ALTER TABLE notes RENAME TO renamed",
        "CREATE TEMPORARY TABLE copied AS FROM notes",
    ]
    connections = [open_connection(sql_writer, f"BEGIN; {text}") for text in transactions]
    for connection in connections:
        connection.fetchall()
    commit_within_limit(sql_writer)
    for connection in connections:
        with pytest.raises(duckdb.TransactionException, match=CANCELLED):
            connection.commit()
        assert fetch_row(connection, "SELECT max(value) FROM counters") == (COMMIT_COUNT,)
    check_saved_rows(attach, sql_writer)


def test_cancelled_transaction_fails_every_statement_until_its_rollback(attach, sql_writer):
    operations = [
        lambda connection: connection.execute("FROM counters"),
        lambda connection: connection.execute("EXECUTE add_note"),
        lambda connection: connection.execute("INSERT INTO notes VALUES (?)", [2]),
        lambda connection: connection.execute("CREATE TABLE memory.other (id INT)"),
        lambda connection: connection.sql("FROM counters").fetchall(),
    ]
    statements = "PREPARE add_note AS INSERT INTO notes VALUES (1); BEGIN; FROM notes"
    connections = [open_connection(sql_writer, statements) for _ in operations]
    commit_within_limit(sql_writer)
    for operation, connection in zip(operations, connections, strict=True):
        with pytest.raises(duckdb.TransactionException, match=CANCELLED):
            operation(connection)
        with pytest.raises(duckdb.TransactionException, match=CANCELLED):
            connection.execute("SELECT 1")
        assert fetch_row(connection, "ROLLBACK; SELECT count(*) FROM notes") == (0,)
    check_saved_rows(attach, sql_writer)


def test_unfinished_result_of_a_cancelled_transaction_fails_without_a_gap(sql_writer):
    results = [open_connection(sql_writer, "BEGIN; FROM items") for _ in range(3)]
    assert results[0].fetchone() == (0,)
    commit_within_limit(sql_writer)
    ids = []
    with pytest.raises(duckdb.Error, match=CANCELLED):
        ids.extend(row[0] for row in iter(results[0].fetchone, None))
    assert ids == list(range(1, len(ids) + 1))
    for fetch_rows in (results[1].fetchall, results[2].df):
        with pytest.raises(duckdb.Error, match=CANCELLED):
            fetch_rows()
    for connection in results:
        assert fetch_row(connection, "ROLLBACK; SELECT count(*) FROM items") == (1_000_000,)


@pytest.mark.parametrize(
    "statement",
    [
        f"SELECT {ENDLESS_SUM}",
        f"BEGIN; INSERT INTO notes VALUES (1); INSERT INTO notes SELECT {ENDLESS_SUM} % 9",
    ],
    ids=["query", "change"],
)
def test_running_statement_is_cancelled(attach, sql_writer, statement):
    connection, has_started = open_connection(sql_writer, "USE db"), threading.Event()
    connection.create_function(
        "signal_start", lambda: has_started.set() or 1, [], "BIGINT", side_effects=True
    )
    sql_writer.execute("SET threads = 1")
    statement = statement.replace("hash(id, range)", "hash(id, range, signal_start())")
    with ThreadPoolExecutor() as pool:
        try:
            result = pool.submit(fetch_row, connection, statement)
            assert has_started.wait(60)
            commit_within_limit(sql_writer)
            with pytest.raises(duckdb.Error, match=CANCELLED):
                result.result(60)
        finally:
            connection.interrupt()
    check_saved_rows(attach, sql_writer)


def test_queued_commits_do_not_exceed_the_limit_together(store, sql_writer):
    """Each has 160 KB, and has found the WAL empty. The blocker postpones automatic checkpoints."""
    insert = "BEGIN; INSERT INTO items FROM range(40_000)"
    cursors = [open_connection(sql_writer, insert) for _ in range(COMMIT_COUNT)]
    monitor = sql_writer.cursor().execute("USE memory")
    blocker = open_connection(sql_writer, f"BEGIN; {UPDATE}")
    with ThreadPoolExecutor(COMMIT_COUNT + 1) as pool:
        with store.add_rule("pause", client="writer", method="PUT", key_contains="manifest"):
            wal_bytes = get_wal_bytes(monitor)
            commits = [pool.submit(sql_writer.execute, "INSERT INTO notes VALUES (1)")]
            wait_until(lambda: get_wal_bytes(monitor) > wal_bytes)
            commits += [pool.submit(cursor.execute, "COMMIT") for cursor in cursors]
            wait_until(lambda: get_status(monitor)["writer"]["queued_commit_count"] == COMMIT_COUNT)
        assert [commit.exception() for commit in commits] == [None] * (COMMIT_COUNT + 1)
    assert get_wal_bytes(monitor) <= LIMIT_BYTES * 1.02
    with pytest.raises(duckdb.Error, match=CANCELLED):
        blocker.execute("COMMIT")
    assert fetch_row(sql_writer, "SELECT count(*) FROM items") == (
        1_000_000 + COMMIT_COUNT * 40_000,
    )


def test_blocker_is_cancelled_although_each_commit_is_interrupted(sql_writer):
    """No single commit waits for the grace period of 10 s."""
    blocker = open_connection(sql_writer, "BEGIN; FROM notes")
    sql_writer.execute("SET pailfs_max_wal_size = '64KiB'")
    with ThreadPoolExecutor() as pool:
        try:
            result = pool.submit(fetch_row, blocker, "SELECT count(sleep_ms(id % 2)) FROM items")
            for _ in range(10):
                commit = pool.submit(sql_writer.execute, UPDATE)
                has_ended = wait([result], 3).done
                wait_until(lambda commit=commit: sql_writer.interrupt() or commit.done())
                if has_ended:
                    break
            with pytest.raises(duckdb.Error, match="was cancelled"):
                result.result(0)
        finally:
            blocker.interrupt()


def test_cancellation_releases_a_registered_object_without_the_context_lock(start_python, tmp_path):
    """The release needs the GIL, under which `sqltype()` waits for that lock."""
    process = start_python(f"""
        import pandas, weakref
        from extension.attachments import *
        writer = attach_volume(url, {str(tmp_path / "writer")!r}, writer=True)
        writer.execute("CREATE TABLE counters AS SELECT 0 AS value FROM range(10_000)")
        blocker = writer.execute({SET_LIMITS!r}).cursor().execute("BEGIN; FROM db.counters")
        blocker.fetchall()
        frame = pandas.DataFrame({{"id": [1]}})
        weakref.finalize(frame, lambda: print(blocker.sqltype("INTEGER"), flush=True))
        blocker.register("frame", frame)
        del frame
        writer.execute({f"{UPDATE};" * COMMIT_COUNT!r})
        print("committed")
    """)
    assert [process.read_line(), process.read_line()] == ["INTEGER", "committed"]


def test_commit_during_a_cancellation_reports_its_outcome(sql_writer):
    """The tables prolong each rollback. Python's `commit()` does not wait for it."""
    connections, has_cancellation = [], threading.Event()
    for index in range(40):
        tables = "".join(f"CREATE TABLE table_{index}_{number} (id INT);" for number in range(60))
        connections.append(
            open_connection(sql_writer, f"BEGIN; INSERT INTO notes VALUES ({index}); {tables}")
        )

    def try_commit(connection):
        assert has_cancellation.wait(60)
        try:
            connection.commit()
        except duckdb.TransactionException:
            return False
        return True

    # After this idle time, one commit cancels all of them in a row.
    time.sleep(5)
    with ThreadPoolExecutor(len(connections) + 1) as pool:
        outcomes = pool.map(try_commit, connections)
        updates = pool.submit(open_connection, sql_writer, f"{UPDATE};" * COMMIT_COUNT)
        wait_until(lambda: get_status(sql_writer)["writer"]["cancelled_transaction_count"])
        has_cancellation.set()
        expected = [(index,) for index, is_saved in enumerate(outcomes) if is_saved]
        updates.result()
    assert sql_writer.execute("FROM notes ORDER BY id").fetchall() == expected


def test_chain_of_overlapping_transactions_keeps_the_limit(sql_writer):
    connections = [open_connection(sql_writer, "BEGIN; FROM notes") for _ in range(2)]
    for index in range(COMMIT_COUNT):
        connections[index % 2].execute("ROLLBACK; BEGIN; FROM notes").fetchall()
        commit_within_limit(sql_writer, commit_count=1)


def test_write_transaction_of_short_statements_is_not_cancelled_as_idle(attach, sql_writer):
    """Only a measured stall of 5 s, or the end of the grace period, permits a cancellation."""
    start_times = [time.monotonic()]
    connection = open_connection(sql_writer, "BEGIN; UPDATE items SET id = -1 WHERE id = 5")
    expected_min_id = -1
    with ThreadPoolExecutor() as pool:
        updates = pool.submit(open_connection, sql_writer, f"{UPDATE};" * COMMIT_COUNT)
        try:
            deadline = time.monotonic() + 13
            while time.monotonic() < deadline:
                start_times.append(time.monotonic())
                has_finished = updates.done()
                fetch_row(connection, "SELECT sleep_ms(100)")
                assert not has_finished
            start_times.append(time.monotonic())
            connection.commit()
        except duckdb.Error as error:
            times = [*start_times, time.monotonic()]
            # An idle period lies between the start of one call and the end of the next.
            max_gap = max(end - start for start, end in zip(times, times[2:], strict=False))
            if max_gap < 5 and times[-1] - times[0] < 30:
                raise
            assert re.search(CANCELLED, str(error))
            expected_min_id = 0
        finally:
            connection.close()
        updates.result()
    wait_for_writer(reader := attach("reader"), sql_writer)
    query = "SELECT min(value), (SELECT min(id) FROM items) FROM counters"
    assert fetch_row(reader, query) == (COMMIT_COUNT, expected_min_id)


def test_old_write_transaction_can_commit_while_another_commit_waits(attach, sql_writer):
    """As in a parallel backfill. It runs for longer than a query could."""
    has_updated, may_commit = threading.Event(), threading.Event()

    def wait_for_release():
        has_updated.set()
        return may_commit.wait(60)

    sql_writer.create_function("wait_for_release", wait_for_release, [], bool, side_effects=True)
    # One call runs all statements, because a transaction that is idle for 5 s is cancelled.
    script = "BEGIN; UPDATE items SET id = -1 WHERE id = 5; SELECT wait_for_release(); COMMIT"
    with ThreadPoolExecutor() as pool:
        transaction = pool.submit(open_connection, sql_writer, script)
        assert has_updated.wait(60)
        updates = pool.submit(open_connection, sql_writer, f"{UPDATE};" * COMMIT_COUNT)
        has_finished = bool(wait([updates], timeout=13).done)
        may_commit.set()
        assert not has_finished
        transaction.result()
        updates.result()
    wait_for_writer(reader := attach("reader"), sql_writer)
    query = "SELECT min(value), (SELECT min(id) FROM items) FROM counters"
    assert fetch_row(reader, query) == (COMMIT_COUNT, -1)


def test_repeated_schema_changes_do_not_starve_commits(sql_writer):
    """Each client repeats its cancelled transaction, which must wait for the checkpoint."""
    is_finished = threading.Event()

    def repeat_transaction(index, has_started):
        connection = open_connection(sql_writer, "USE db")
        while not is_finished.is_set():
            with suppress(duckdb.Error):
                fetch_row(connection, f"BEGIN; CREATE TABLE model_{index} (id INT); SELECT 1")
                has_started.set()
                while not is_finished.wait(6):
                    fetch_row(connection, "SELECT count(*) FROM notes")
            connection.rollback()

    with ThreadPoolExecutor(3) as pool:
        try:
            for index in range(3):
                pool.submit(repeat_transaction, index, has_started := threading.Event())
                assert has_started.wait(60)
                # With different idle times, each is repeated before the next one's cancellation.
                time.sleep(2)
            commit_within_limit(sql_writer, commit_count=9)
        finally:
            is_finished.set()
    assert get_status(sql_writer)["writer"]["cancelled_transaction_count"] == 3


def test_one_commit_above_the_limit_cancels_its_blocker(sql_writer):
    connection = open_connection(sql_writer, "BEGIN; FROM notes")
    commit_within_limit(sql_writer, "UPDATE items SET id = id + 1", commit_count=1)
    with pytest.raises(duckdb.TransactionException, match=CANCELLED):
        connection.execute("FROM items")


def test_transaction_survives_checkpoints_that_destroy_none_of_its_data(sql_writer):
    connection = open_connection(sql_writer, "BEGIN; INSERT INTO notes VALUES (1)")
    commit_within_limit(sql_writer, "INSERT INTO counters FROM range(30_000)")
    assert fetch_row(connection, "SELECT count(*) FROM counters") == (10_000,)
    assert fetch_row(connection, "COMMIT; FROM notes") == (1,)


def test_status_and_log_show_a_postponed_checkpoint(sql_writer):
    sql_writer.execute("CALL enable_logging(level = 'warning', storage = 'memory')")
    connection = open_connection(sql_writer, "BEGIN; FROM notes; SELECT current_connection_id()")
    cause = f"read transaction of connection {connection.fetchall()[0][0]}"
    commit_within_limit(sql_writer, commit_count=6)
    status = get_status(sql_writer)
    assert cause in status["writer"]["postponed_checkpoint"]
    assert cause in status["daemon"]["task_errors"]["checkpoint"]["message"]
    assert not status["daemon"]["task_errors"]["checkpoint"]["recovered"]
    commit_within_limit(sql_writer, commit_count=6)
    status = get_status(sql_writer)["writer"]
    assert (status["postponed_checkpoint"], status["cancelled_transaction_count"]) == (None, 1)
    assert cause in status["last_cancellation"]
    assert get_status(sql_writer)["daemon"]["task_errors"]["checkpoint"]["recovered"]
    query = f"SELECT message FROM duckdb_logs WHERE message LIKE '%{cause}%' ORDER BY timestamp"
    [(postponement,), (cancellation,)] = sql_writer.execute(query).fetchall()
    assert "is postponed" in postponement
    assert "was cancelled" in cancellation


def test_commits_fail_at_the_limit_while_an_index_prevents_checkpoints(attach, url, tmp_path):
    statements = """
        CREATE TABLE counters AS SELECT 0 AS value FROM range(10_000); CREATE TABLE events (id INT);
        CREATE TEMPORARY MACRO get_key(id) AS id; CREATE INDEX by_key ON events (get_key(id));
        CHECKPOINT; INSERT INTO events VALUES (1)
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True).execute(SET_LIMITS)
    with pytest.raises(duckdb.TransactionException, match=r"limit.*unbound index.*events.*drop it"):
        commit_within_limit(writer)
    assert "unbound index" in get_status(writer)["writer"]["postponed_checkpoint"]
    commit_within_limit(writer.execute("DROP INDEX by_key"))


def test_default_limit_is_64_mib(sql_writer):
    """Each UPDATE has 11.5 MiB."""
    sql_writer.execute("RESET checkpoint_threshold; RESET pailfs_max_wal_size")
    connection = open_connection(sql_writer, "BEGIN; FROM notes")
    sql_writer.execute("UPDATE items SET id = id + 1;" * 5)
    assert fetch_row(connection, "SELECT min(id) FROM items") == (0,)
    sql_writer.execute("UPDATE items SET id = id + 1")
    with pytest.raises(duckdb.TransactionException, match=r"limit of 64\.0 MiB"):
        connection.execute("FROM items")


def test_index_entries_count_toward_the_limit(sql_writer):
    """The 20,000 keys have 80 KB in the WAL, and 1.3 MB in a reader's index."""
    connection = open_connection(sql_writer, "BEGIN; FROM notes")
    sql_writer.execute(UPDATE)
    for start in range(0, 20_000, 2000):
        sql_writer.execute("INSERT INTO notes FROM range(?, ?)", [start, start + 2000])
    with pytest.raises(duckdb.TransactionException, match=CANCELLED):
        connection.execute("FROM notes")


def test_limit_must_be_a_size(sql_writer):
    with pytest.raises(duckdb.Error, match="unit"):
        sql_writer.execute("SET pailfs_max_wal_size = '5 rows'")
