"""Clients that escape the guards of a default mount, or that it cannot serve."""

import errno
import os
import subprocess

import pytest

from e2e.commands import run_successfully
from e2e.support import wait_until
from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_symptom_if
from reports.sql_client import DATABASE_NAME, QueryError
from reports.test_mount_recovery import python_wrapper  # noqa: F401
from reports.test_mount_supervision import forked_client, freeze_mount, is_stopped  # noqa: F401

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


def test_size_after_a_failed_recovery_is_that_of_the_next_open(
    python_wrapper,  # noqa: F811
    start_mount,
    start_client,
):
    """An archiver copies as many bytes as its `stat` has reported."""
    old_mount = start_mount("old", writer=True, accepts_duckdb_faults=True)
    writer = start_client().open_database(old_mount.latest)
    writer.run_query("CREATE TABLE items AS SELECT 1 AS id")
    writer.terminate_abruptly()
    python_wrapper("exit 1")
    path = start_mount("new", writer=True, accepts_duckdb_faults=False).latest / DATABASE_NAME
    size = path.stat().st_size
    python_wrapper()
    content = path.read_bytes()
    report_symptom_if(size < len(content), f"an archive has {size} of {len(content)} bytes")


@requires_root
def test_wal_is_not_reported_as_absent_below_a_read_only_mountpoint(
    start_stock_writer, start_mount, cleanup, tmp_path
):
    """The open file stands for an `ATTACH` that is loading the catalog."""
    start_stock_writer().run_query("CREATE TABLE items AS SELECT 1 AS id")
    parent = tmp_path / "read_only"
    (parent / "reader").mkdir(parents=True)
    (parent / "reader.log").symlink_to(tmp_path / "reader.log")
    subprocess.run(["mount", "--bind", "--read-only", parent, parent], check=True)
    cleanup.callback(subprocess.run, ["umount", "--lazy", parent], check=True)
    options = {"accepts_duckdb_faults": False, "cache_directory": tmp_path / "cache"}
    reader_mount = start_mount("read_only/reader", **options)
    path = (reader_mount.latest / DATABASE_NAME).resolve(strict=True)
    with path.open("rb"):
        reader_mount.kill()
        run_successfully("unmount", reader_mount.mountpoint)
        with pytest.raises((FileNotFoundError, NotADirectoryError)) as error:
            path.with_name(f"{DATABASE_NAME}.wal").read_bytes()
    report_symptom_if(error.type is FileNotFoundError, "DuckDB would take the WAL for absent")


@requires_root
def test_attach_outside_the_pid_namespace_finds_no_later_wal(start_stock_writer, start_mount):
    """An `ATTACH` with `TYPE duckdb` that precedes its mount opens both files through the link."""
    writer = start_stock_writer()
    writer.run_query("CREATE TABLE items AS SELECT 1 AS id")
    reader_mount = start_mount("reader", accepts_duckdb_faults=False, is_pid_isolated=True)
    link = reader_mount.mountpoint / "refresh"
    with (link / DATABASE_NAME).open("rb"):
        writer.run_query("CHECKPOINT; INSERT INTO items VALUES (2)")
        try:
            (link / f"{DATABASE_NAME}.wal").open("rb").close()
        except OSError as error:
            assert error.errno in (errno.EIO, errno.EPERM)
        else:
            report_symptom_if(True, "the client has opened the WAL of a later checkpoint")
