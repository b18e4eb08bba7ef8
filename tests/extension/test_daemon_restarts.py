"""Transactions and readers outlive a killed daemon, whatever else happens around its restart."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import duckdb
import pytest

from e2e.commands import run_successfully, select_newest_point
from e2e.support import (
    FRESHNESS_BOUND_SECONDS,
    count_rows,
    find_daemons,
    get_daemon_pid,
    wait_for_requests,
    wait_until,
)
from extension.attachments import (
    add_rules_for_stored_blocks,
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
    pause_daemon,
    wait_for_writer,
)
from extension.test_reader_health import fetch_page
from testkit.mount import pause_process
from testkit.ports import reserve_port

ROW_COUNT = 400_000
CHECK_ROWS = "SELECT count_if(payload = hash(rowid)) FROM db.large"
# Longer than a request that fails fast keeps trying.
FAULT_SECONDS = 8


@pytest.fixture
def sql_writer(attach):
    return attach("writer", writer=True).execute(f"""
        CREATE TABLE items AS SELECT 0 AS id;
        CREATE TABLE large AS SELECT hash(range) AS payload FROM range({ROW_COUNT}); CHECKPOINT
    """)


def begin_transaction(reader):
    transaction = reader.cursor().execute("USE db; BEGIN")
    assert count_rows(transaction) == 1
    return transaction


def drop_table(writer, reader):
    writer.execute("DROP TABLE large; CHECKPOINT")
    wait_for_writer(reader, writer)


def check_rows_through_fault(rule, transactions, seconds=FAULT_SECONDS):
    with ThreadPoolExecutor() as pool, rule:
        futures = [pool.submit(fetch_row, transaction, CHECK_ROWS) for transaction in transactions]
        wait(futures, timeout=seconds)
    assert {future.result() for future in futures} == {(ROW_COUNT,)}


def wait_for_renewals(store, client):
    wait_for_requests(store, 3, client=client, operation="PutObject", key_contains="leases")


def test_restart_waits_for_the_store(store, attach, sql_writer):
    reader = attach("reader")
    transaction, pid = begin_transaction(reader), get_daemon_pid(reader)
    rule = store.add_rule("error", status=403, client="reader")
    kill_process(pid)
    check_rows_through_fault(rule, [transaction])


def test_one_read_outlasts_several_daemons(store, attach, sql_writer):
    reader = attach("reader", mount_options="--cache-size=0")
    transaction = begin_transaction(reader)
    with (
        ThreadPoolExecutor() as pool,
        add_rules_for_stored_blocks(store, "black_hole", "reader") as count_blocked_reads,
    ):
        future = pool.submit(fetch_row, transaction, CHECK_ROWS)
        for _ in range(8):
            pid, old_count = get_daemon_pid(reader), count_blocked_reads()
            wait_until(lambda old=old_count: future.done() or count_blocked_reads() > old)
            kill_process(pid)
    assert future.result() == (ROW_COUNT,)


def test_new_request_fails_while_a_transaction_waits_for_the_restart(store, attach, sql_writer):
    reader = attach("reader", max_staleness=0)
    transaction, pid = begin_transaction(reader), get_daemon_pid(reader)
    default_reader = attach("reader")
    with ThreadPoolExecutor() as pool, store.add_rule("reset", client="reader"):
        kill_process(pid)
        future = pool.submit(fetch_row, transaction, CHECK_ROWS)
        time.sleep(FRESHNESS_BOUND_SECONDS)
        default_request = pool.submit(count_rows, default_reader)
        with pytest.raises(duckdb.Error, match="stale snapshot: the daemon has exited"):
            count_rows(reader)
        assert default_request.result(60) == 1
        assert not future.done()
    assert (future.result(), count_rows(reader)) == ((ROW_COUNT,), 1)


def test_reopen_waits_for_the_store_and_ignores_a_step_of_its_clock(store, attach, sql_writer):
    started_at, reader = time.monotonic(), attach("reader")
    transaction = begin_transaction(reader)
    drop_table(sql_writer, reader)
    kill_process(get_daemon_pid(reader))
    get_daemon_pid(reader)
    store.set_clock_offset(3600)
    check_rows_through_fault(store.add_rule("pause", client="reader"), [transaction])
    age = get_status(reader)["daemon"]["oldest_open_snapshot_age_seconds"]
    assert FAULT_SECONDS < age < time.monotonic() - started_at


def test_daemon_that_is_killed_while_it_starts_is_replaced(store, attach, sql_writer, tmp_path):
    with ThreadPoolExecutor() as pool, store.add_rule("pause", client="reader") as rule:
        future = pool.submit(attach, "reader")
        rule.wait_until_triggered()
        kill_process(*find_daemons(tmp_path / "reader"))
    assert count_rows(future.result()) == 1


def terminate_starting_daemon(rule, cache_directory):
    rule.wait_until_triggered()
    kill_process(*find_daemons(cache_directory), signal.SIGTERM)


def test_sigterm_of_a_starting_daemon_fails_a_first_open(store, attach, sql_writer, tmp_path):
    with ThreadPoolExecutor() as pool, store.add_rule("pause", client="new") as rule:
        future = pool.submit(attach, "new", writer=True)
        terminate_starting_daemon(rule, tmp_path / "new")
    with pytest.raises(duckdb.IOException, match="interrupted by a signal"):
        future.result()
    assert count_rows(sql_writer.execute("INSERT INTO items VALUES (1)")) == 2


def test_sigterm_of_a_starting_daemon_ends_no_standby(store, attach, sql_writer, tmp_path):
    sql_writer.close()
    with ThreadPoolExecutor() as pool, store.add_rule("pause", client="new") as rule:
        future = pool.submit(attach, "new", writer=True, if_active="wait")
        terminate_starting_daemon(rule, tmp_path / "new")
    assert count_rows(future.result()) == 1


def test_sigterm_of_a_starting_daemon_ends_no_transaction(store, attach, sql_writer, tmp_path):
    reader = attach("reader", mount_options="--cache-size=0")
    transaction, pid = begin_transaction(reader), get_daemon_pid(reader)
    with ThreadPoolExecutor() as pool, store.add_rule("reset", client="reader"):
        kill_process(pid)
        future = pool.submit(fetch_row, transaction, CHECK_ROWS)
        # The reader's background thread, which repeats any failure, can start the first daemon.
        for _ in range(3):
            wait([future], timeout=1)
            wait_until(lambda: future.done() or find_daemons(tmp_path / "reader"))
            for pid in find_daemons(tmp_path / "reader"):
                kill_process(pid, signal.SIGTERM)
    assert future.result() == (ROW_COUNT,)


def test_readers_wait_for_one_throttled_daemon(store, attach, sql_writer):
    readers = [attach("reader") for _ in range(3)]
    transactions = [begin_transaction(reader) for reader in readers]
    rule = store.add_rule("error", client="reader", method="PUT", status=503)
    kill_process(get_daemon_pid(readers[0]))
    check_rows_through_fault(rule, transactions, seconds=12)
    assert len({get_daemon_pid(reader) for reader in readers}) == 1


def test_port_of_an_exiting_or_paused_daemon_fails_no_attach(store, attach, sql_writer):
    port = reserve_port()
    options = {"mount_options": f"--metrics-address={port}"}
    exiting_reader = attach("reader", **options)
    filters = {"client": "reader", "operation": "DeleteObjects"}
    with store.add_rule("pause", **filters) as rule:
        exiting_reader.close()
        rule.wait_until_triggered()
        reader = attach("reader", **options)
    assert fetch_page(port, "/health")[0] == 200
    with pause_daemon(reader):
        assert count_rows(attach("reader", **options)) == 1


def test_lease_covers_the_manifest_of_a_paused_client(store, attach, sql_writer, start_python):
    sql_writer.close()
    process = start_python(f"""
        cursor = pailfs.open_reader(url, mount_options=["--lease-duration=60s"]).cursor()
        print(get_daemon_pid(cursor.execute("BEGIN")))
        input()
        print(*cursor.execute({CHECK_ROWS.replace("db.", "")!r}).fetchone())
    """)
    pid = int(process.read_line())
    pause_process(process.pid)
    # Its first manifest has the same files, so the daemon moves the client's snapshot to it.
    successor = attach("successor", writer=True)
    wait_for_renewals(store, "default")
    successor.execute("DROP TABLE large; CHECKPOINT")
    kill_process(pid)
    process.send_signal(signal.SIGCONT)
    process.send_line()
    assert process.read_line() == str(ROW_COUNT)


def test_transaction_that_outlasts_the_idle_timeout_continues(store, attach, sql_writer):
    sql_writer.close()
    reader = attach("reader", idle_timeout=0.5, mount_options="--lease-duration=60s")
    transaction = begin_transaction(reader)
    time.sleep(2)
    later_transaction = begin_transaction(reader)
    successor = attach("successor", writer=True)
    wait_for_renewals(store, "reader")
    drop_table(successor, reader)
    kill_process(get_daemon_pid(reader))
    for connection in (later_transaction, transaction):
        assert fetch_row(connection, CHECK_ROWS) == (ROW_COUNT,)


def test_restart_does_not_extend_the_timeout_of_a_superseded_snapshot(attach, sql_writer):
    lease_seconds = 24
    timeout_seconds = lease_seconds * 7 / 6
    reader = attach("reader", mount_options=f"--lease-duration={lease_seconds}s")
    transaction = begin_transaction(reader)
    drop_table(sql_writer, reader)
    # The reader records the supersession before its next advance.
    wait_for_writer(reader, sql_writer.execute("INSERT INTO items VALUES (1)"))
    time.sleep(timeout_seconds / 2)
    kill_process(get_daemon_pid(reader))
    time.sleep(timeout_seconds / 2)
    with pytest.raises(duckdb.IOException, match="snapshot expired"):
        fetch_row(transaction, CHECK_ROWS)


def test_snapshot_that_an_outage_has_extended_outlives_its_daemon(store, attach, sql_writer):
    """The timeout of the superseded snapshot ends in the outage, while the reader is idle."""
    lease_seconds = 30
    reader = attach("reader", idle_timeout=1, mount_options=f"--lease-duration={lease_seconds}s")
    transaction = begin_transaction(reader)
    drop_table(sql_writer, reader)
    # The reader records the supersession before its next advance.
    wait_for_writer(reader, sql_writer.execute("INSERT INTO items VALUES (1)"))
    daemon_pid = get_daemon_pid(reader)
    with store.add_rule("reset", client="reader"):
        time.sleep(lease_seconds * 7 / 6 + 1)
    kill_process(daemon_pid)
    # The second daemon has not reopened the snapshot.
    kill_process(get_daemon_pid(reader))
    assert fetch_row(transaction, CHECK_ROWS) == (ROW_COUNT,)


def test_stored_versions_are_reopened_by_version(url, attach, sql_writer):
    sql_writer.close()
    run_successfully("retention", url, "--min-age=1h")
    point_time = select_newest_point(url).removeprefix("--at=")
    readers = [attach("age", at="0s"), attach("leaseless", at="0s", lease=False)]
    readers += [
        attach("point", at=point_time),
        attach("leaseless_point", at=point_time, lease=False),
    ]
    for name in ("deleted", "moved"):
        run_successfully("snapshot", "create", url, name)
        readers.append(attach(name, snapshot=name))
        run_successfully("snapshot", "delete", url, name)
    attach("successor", writer=True).execute("DROP TABLE large").close()
    run_successfully("snapshot", "create", url, "moved")
    for reader in readers:
        for _ in range(2):
            kill_process(get_daemon_pid(reader))
        assert fetch_row(reader, CHECK_ROWS) == (ROW_COUNT,)


@pytest.mark.parametrize("min_age_seconds", [3600, 8], ids=["protected", "expired"])
def test_transaction_without_a_lease_continues_within_the_minimum_age(
    url, attach, sql_writer, min_age_seconds
):
    run_successfully("retention", url, f"--min-age={min_age_seconds}s")
    sql_writer.execute(
        "CREATE TABLE other AS SELECT hash(payload) AS payload FROM large; CHECKPOINT"
    )
    reader = attach("reader", lease=False)
    transaction = begin_transaction(reader)
    drop_table(sql_writer, reader)
    expires_at = time.monotonic() + min_age_seconds
    # No restart may extend the protection.
    for row_id in (0, ROW_COUNT // 2):
        time.sleep(2)
        kill_process(get_daemon_pid(reader))
        with suppress(duckdb.Error):
            fetch_row(transaction, f"SELECT payload FROM other WHERE rowid = {row_id}")
    if min_age_seconds == 3600:
        assert fetch_row(transaction, CHECK_ROWS) == (ROW_COUNT,)
        return
    time.sleep(max(expires_at - time.monotonic(), 0))
    with pytest.raises(duckdb.Error, match=r"snapshot expired|transaction is aborted"):
        fetch_row(transaction, CHECK_ROWS)


def test_reader_follows_a_manifest_that_was_missing(store, url, attach, sql_writer):
    def wait_for_polls(status):
        store.reset_counters()
        filters = {"client": "reader", "status": status, "key_contains": "manifest"}
        wait_until(lambda: store.count_requests(**filters) >= 2, timeout=30)

    reader = attach("reader")
    with store.add_rule("error", client="reader", key_contains="manifest", status=404) as rule:
        rule.wait_until_completed()
    wait_for_polls(304)
    sql_writer.execute("INSERT INTO items VALUES (1)")
    wait_for_writer(reader, sql_writer)
    sql_writer.close()
    store.delete_object(url.split("/", 3)[3] + "/manifest")
    wait_for_polls(404)
    run_successfully("repair", url)
    wait_for_polls(304)
    successor = attach("successor", writer=True).execute("INSERT INTO items VALUES (2)")
    wait_for_writer(reader, successor)
    assert count_rows(reader) == 3


def test_max_staleness_polls_as_soon_as_an_outage_ends(store, attach, sql_writer):
    reader = attach("reader", max_staleness=1)
    with store.add_rule("reset", client="reader"):
        time.sleep(4.5)
        store.set_network(client="reader", latency_ms=(1500, 1500))
    assert count_rows(reader) == 1


@pytest.mark.parametrize("is_superseded", [False, True], ids=["latest", "superseded"])
def test_transaction_continues_after_many_writers_without_a_commit(
    store, attach, sql_writer, is_superseded
):
    """The manifest records only the last 16 writers."""
    sql_writer.close()
    reader = attach("reader")
    transaction = begin_transaction(reader)
    for _ in range(17):
        attach("writer", writer=True).close()
    # Each poll refreshes the manifest from which the next daemon reopens the snapshot.
    wait_for_requests(store, 2, client="reader", key_contains="manifest")
    time.sleep(2)
    if is_superseded:
        drop_table(attach("writer", writer=True), reader)
    kill_process(get_status(reader)["daemon"]["pid"])
    assert fetch_row(transaction, CHECK_ROWS) == (ROW_COUNT,)
