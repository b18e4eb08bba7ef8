"""Clients that escape the guards of a default mount, or that it cannot serve."""

import os
import subprocess

import pytest

from e2e.support import wait_until
from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_symptom_if
from reports.sql_client import QueryError
from reports.test_mount_supervision import forked_client, freeze_mount, is_stopped  # noqa: F401
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE
requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="umount and unshare require root")


@requires_root
def test_commit_after_a_forced_unmount_is_not_reported(mount, start_python, attach):
    """The freeze stands for a delay of both processes, whose signals race with the client."""
    client = start_python(f"""
        import duckdb, threading
        from concurrent.futures import ThreadPoolExecutor
        from contextlib import suppress
        first = duckdb.connect("{mount.latest}/x.duckdb", config={BASE_CONFIG}).execute('''
            SET enable_progress_bar = false;
            CREATE TABLE items AS SELECT 0 AS weight FROM range(3_000_000); CHECKPOINT;
            CREATE TABLE events (id INT)''')
        first.execute("SELECT sum(hash(weight)) FROM items").fetchall()
        barrier = threading.Barrier(2)
        def wait_for_insert() -> bool:
            return barrier.wait() + barrier.wait() >= 0
        first.create_function("wait_for_insert", wait_for_insert, side_effects=True)
        second = first.cursor().execute("SET enable_progress_bar = false")
        statement = "UPDATE items SET weight = 1 WHERE (SELECT wait_for_insert())"
        update = ThreadPoolExecutor().submit(lambda: second.execute(statement).fetchall())
        barrier.wait()
        input("ready\\n")
        with suppress(duckdb.Error):
            first.execute("INSERT INTO events VALUES (1)")
        barrier.wait()
        print("failed" if update.exception() else "committed")
    """)
    assert client.read_line() == "ready"
    with freeze_mount(mount):
        # This aborts the FUSE connection, and then fails because a file is open.
        subprocess.run(["umount", "--force", "--no-canonicalize", mount.mountpoint], timeout=60)
        output = client.communicate(b"\n", timeout=60)[0]
    assert fetch_row(attach("reader"), "SELECT sum(weight) FROM items") == (0,)
    report_symptom_if(b"committed" in output, "the client has reported an unsaved UPDATE")


def test_idle_fork_is_stopped_while_the_supervisor_is_frozen(mount, start_mount, forked_client):  # noqa: F811
    """A running fork can answer from the buffer pool that it has inherited."""
    client, fork_pid = forked_client
    with freeze_mount(mount):
        start_mount("successor", writer=True)
        wait_until(lambda: is_stopped(client.pid))
        report_symptom_if(not is_stopped(fork_pid), "the fork runs after the takeover")


def test_failed_attach_with_mmap_keeps_the_file_size(mount, start_stock_writer):
    client, path = start_stock_writer(), mount.latest / "x.duckdb"
    client.run_query("CREATE TABLE items AS SELECT 1 AS id; USE memory; DETACH x")
    size = path.stat().st_size
    with pytest.raises(QueryError, match="No such device"):
        client.run_query(f"ATTACH '{path}' (IO_MODE 'MMAP')")
    check_result(path.stat().st_size, expected=size, symptom=256 << 30)


def test_database_with_a_wal_is_exported_into_a_mount(attach, url, start_mount, tmp_path):
    attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 1 AS id")
    target = start_mount("target", writer=True, url=f"file://{tmp_path}/target_volume")
    result = run_pailfs("export", url, target.latest)
    report_symptom_if("cannot create a file in" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
