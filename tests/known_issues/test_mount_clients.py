"""Clients that escape the guards of a default mount, or that a guard crashes."""

import os
import select
import subprocess
import sys
import time
from pathlib import Path

import pytest

from e2e.commands import list_names, start_command
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until
from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_result,
    report_matching_error,
    report_symptom_if,
)
from reports.sql_client import DATABASE_NAME, DUCKDB_1_5, QueryError

pytestmark = KNOWN_ISSUE

DUCKDB_1_4 = "duckdb-1.4"
REQUIRES_ROOT = pytest.mark.skipif(os.geteuid() != 0, reason="umount and unshare require root")
CREATE_ITEMS = "CREATE TABLE items AS SELECT 1 AS id; CHECKPOINT"
# DuckDB reports a large commit as saved if another connection's sync has failed meanwhile.
OVERLAPPING_COMMITS = """
    import contextlib, threading, duckdb
    from concurrent.futures import ThreadPoolExecutor
    config = dict(threads=1, async_threads=0, autoinstall_known_extensions=False)
    connection = duckdb.connect("{path}", config=config)
    connection.execute('''
        SET enable_progress_bar = false;
        CREATE TABLE large AS SELECT 0 AS value FROM range(3_000_000); CHECKPOINT;
        CREATE TABLE small (id INT); SELECT sum(value) FROM large''').fetchall()
    if {is_forked} and os.fork():
        os._exit(0)
    has_started, has_inserted = threading.Event(), threading.Event()

    def wait_for_insert() -> bool:
        has_started.set()
        return has_inserted.wait()

    connection.create_function("wait_for_insert", wait_for_insert, side_effects=True)
    cursor = connection.cursor().execute("SET enable_progress_bar = false")
    statement = "UPDATE large SET value = 1 WHERE (SELECT wait_for_insert())"
    update = ThreadPoolExecutor().submit(lambda: cursor.execute(statement).fetchall())
    has_started.wait()
    print("ready")
    sys.stdin.readline()
    with contextlib.suppress(duckdb.Error):
        connection.execute("INSERT INTO small VALUES (1)")
    has_inserted.set()
    print(0 if update.exception() else update.result()[0][0])
    os._exit(0)
"""


@pytest.mark.parametrize(
    "fault", [pytest.param("forced_unmount", marks=REQUIRES_ROOT), "killed_mount_after_fork"]
)
def test_client_of_an_ended_mount_reports_no_lost_commit(mount, start_python, attach, fault):
    is_forked = fault == "killed_mount_after_fork"
    path = mount.latest / DATABASE_NAME
    client = start_python(OVERLAPPING_COMMITS.format(path=path, is_forked=is_forked))
    assert client.read_line() == "ready"
    if is_forked:
        assert client.wait(60) == 0
        mount.kill()
    else:
        mount.pause()
        os.waitid(os.P_PID, mount.pid, os.WSTOPPED)
        # This aborts the FUSE connection, and then fails because a file is open.
        subprocess.run(["umount", "--force", "--no-canonicalize", mount.mountpoint], timeout=60)
    reported_count = int(client.communicate(b"\n", timeout=120)[0] or 0)
    [saved_count] = fetch_row(attach("reader"), "SELECT sum(value) FROM large")
    check_result(reported_count - saved_count, expected=0, symptom=3_000_000)


def test_client_of_a_paused_mount_stops_answering_after_a_takeover(
    mount, start_stock_writer, attach
):
    client = start_stock_writer()
    assert client.run_query(f"{CREATE_ITEMS}; FROM items") == [(1,)]
    mount.pause()
    attach("successor", writer=True).execute("DELETE FROM items")
    time.sleep(FRESHNESS_BOUND_SECONDS + 1)
    client.send_query("FROM items")
    has_old_row = client.has_reply(60) and client.receive_rows() == [(1,)]
    report_symptom_if(has_old_row, "the client returns a row that the successor has deleted")


def test_commit_without_a_wal_is_saved(start_stock_writer, attach):
    client = start_stock_writer(options="RECOVERY_MODE 'no_wal_writes'")
    client.run_query(f"{CREATE_ITEMS}; INSERT INTO items VALUES (2)")
    check_result(count_rows(attach("reader")), expected=2, symptom=1)


def test_commit_of_duckdb_1_4_through_a_symbolic_link_is_saved(
    mount, start_client, attach, tmp_path
):
    client = start_client(DUCKDB_1_4).open_database(mount.latest)
    client.run_query(CREATE_ITEMS)
    (tmp_path / DATABASE_NAME).symlink_to(mount.latest / DATABASE_NAME)
    client.open_database(tmp_path).run_query("INSERT INTO items VALUES (2)")
    check_result(count_rows(attach("reader")), expected=2, symptom=1)


def test_attach_or_replace_of_duckdb_1_4_advances(start_stock_writer, start_mount, start_client):
    writer, reader = start_stock_writer(DUCKDB_1_4), start_client(DUCKDB_1_4)
    writer.run_query(CREATE_ITEMS)
    path = start_mount("reader", accepts_duckdb_faults=False).latest / DATABASE_NAME
    query = f"ATTACH OR REPLACE '{path}' AS x (READ_ONLY); SELECT count(*) FROM x.items"
    assert reader.run_query(query) == [(1,)]
    writer.run_query("INSERT INTO items VALUES (2)")
    time.sleep(FRESHNESS_BOUND_SECONDS + 1)
    check_result(reader.run_query(query), expected=[(2,)], symptom=[(1,)])


@REQUIRES_ROOT
def test_reader_outside_the_pid_namespace_does_not_miss_its_wal(start_stock_writer, start_mount):
    """These are the calls of DuckDB 1.4, which resolves `latest` again to find the WAL."""
    writer = start_stock_writer()
    writer.run_query(f"{CREATE_ITEMS}; INSERT INTO items VALUES (2)")
    reader_mount = start_mount("reader", accepts_duckdb_faults=False, is_pid_isolated=True)
    wal_name = f"{DATABASE_NAME}.wal"
    assert wal_name in list_names(reader_mount.latest)
    with (reader_mount.latest / DATABASE_NAME).open("rb"):
        writer.run_query("CHECKPOINT")
        wait_until(lambda: wal_name not in list_names(reader_mount.latest))
        with pytest.raises(OSError) as error:
            (reader_mount.latest / wal_name).stat()
    report_symptom_if(error.type is FileNotFoundError, "the open database appears to have no WAL")


def test_duckdb_1_5_survives_a_refused_commit(start_stock_writer):
    client = start_stock_writer(DUCKDB_1_5, "STORAGE_VERSION 'v1.5.0'")
    client.run_query("CREATE TABLE items (id INT PRIMARY KEY); INSERT INTO items VALUES (5)")
    client.run_query("""
        CREATE TABLE events (id INT);
        BEGIN; DELETE FROM items; INSERT INTO items VALUES (5); CREATE INDEX by_id ON events (id)
    """)
    with report_matching_error("exited with code -6$"), pytest.raises(QueryError):
        client.run_query("COMMIT")
    assert client.run_query("FROM items") == [(5,)]


def test_sigterm_of_run_ends_its_stopped_client_in_an_outage(store, url, cleanup):
    source = f"""if True:
        import os, time, duckdb
        path = os.environ["PAILFS_DIRECTORY"] + "/x.duckdb"
        connection = duckdb.connect(path, config={BASE_CONFIG})
        connection.execute("SET enable_progress_bar = false; {CREATE_ITEMS}")
        print(os.getpid(), flush=True)
        time.sleep(300)
    """
    process = start_command(cleanup, "run", url, "--writer", "--", sys.executable, "-c", source)
    pid = int(process.stdout.readline())
    cleanup.callback(os.close, descriptor := os.pidfd_open(pid))
    with store.add_rule("reset"):
        wait_until(lambda: "T (stopped)" in Path(f"/proc/{pid}/status").read_text())
        process.terminate()
        has_exited = select.select([descriptor], [], [], 5)[0]
    process.wait(120)
    report_symptom_if(not has_exited, "the client has not exited 5 s after SIGTERM")
