"""Acknowledged commits survive crashes, and a replaced writer changes nothing."""

import os
import shutil
import signal

import duckdb
import pytest

import pailfs
from e2e.support import count_rows, get_daemon_pid, get_extension_status, wait_until, write_file
from testkit.mount import run_pailfs
from zinfandel.process import find_daemon_socket, is_running

INGEST_SOURCE = """
    writer = pailfs.open_writer(url, config={"checkpoint_threshold": "100KiB"})
    writer.execute('''
        CREATE TABLE customers (id INTEGER PRIMARY KEY);
        CREATE TABLE items (
            id BIGINT PRIMARY KEY,
            customer_id INTEGER REFERENCES customers,
            weight INTEGER CHECK (weight > 0));
        CREATE INDEX items_by_weight ON items (weight);
        CREATE VIEW totals AS SELECT count(*) AS row_count, max(id) AS max_id FROM items;
        INSERT INTO customers VALUES (1)''')
    print(get_daemon_pid(writer))
    for start in range(0, 10**9, 1000):
        writer.execute("INSERT INTO items SELECT range, 1, 1 + range FROM range(?, ?)",
                       [start, start + 1000])
        print(start + 1000)
"""


@pytest.mark.parametrize("commit_count", [1, 12, 40])
def test_commits_survive_sigkill_and_loss_of_local_files(
    start_python, open_writer, tmp_path, commit_count
):
    process = start_python(INGEST_SOURCE)
    mount_pid = int(process.read_line())
    acknowledged = [process.read_line() for _ in range(commit_count)]
    os.kill(mount_pid, signal.SIGKILL)
    process.kill()
    acknowledged_count = int([*acknowledged, *process.stdout.read().split()][-1])
    wait_until(lambda: not is_running(mount_pid))
    shutil.rmtree(tmp_path / "default-cache")

    writer = open_writer()
    row_count, max_id = writer.execute("FROM totals").fetchone()
    assert row_count in (acknowledged_count, acknowledged_count + 1000)
    assert max_id == row_count - 1
    assert writer.execute("SELECT id FROM items WHERE weight = ?", [row_count]).fetchall() == [
        (max_id,)
    ]
    for row in ([max_id, 1, 1], [-1, 2, 1], [-1, 1, 0]):
        with pytest.raises(duckdb.ConstraintException):
            writer.execute("INSERT INTO items VALUES (?, ?, ?)", row)
    writer.execute("INSERT INTO items VALUES (-1, 1, 1)")


@pytest.mark.parametrize(
    "statement",
    ["INSERT INTO items VALUES (-1)", "INSERT INTO items FROM range(-500_000, 0)", "CHECKPOINT"],
)
def test_takeover_fences_the_old_writer(writer, open_writer, open_reader, tmp_path, statement):
    old_socket = find_daemon_socket(get_daemon_pid(writer))
    new_writer = open_writer()
    epoch = get_extension_status(new_writer)["daemon"]["epoch"]
    message = f"fenced by epoch {epoch}"
    for attempt in (statement, "INSERT INTO items VALUES (-2)"):
        with pytest.raises(
            pailfs.FencedError, match=f"pailfs: this writer was {message}"
        ) as raised:
            writer.execute(attempt)
        for base in (duckdb.TransactionException, duckdb.FatalException, duckdb.IOException):
            assert isinstance(raised.value, base)
    assert message in run_pailfs("status", old_socket).stdout
    logs = (tmp_path / "default-cache/pailfs/logs").iterdir()
    assert any(message in path.read_text() for path in logs)
    writer.close()
    new_writer.execute("INSERT INTO items VALUES (1)")
    new_writer.close()
    for connection in (open_reader(), open_writer()):
        assert connection.execute("FROM items ORDER BY id").fetchall() == [(0,), (1,)]


def test_sync_without_changes_fails_after_a_takeover(start_mount):
    old_mount = start_mount("old", writer=True)
    write_file(old_mount.latest / "file", b"saved")
    with (old_mount.latest / "file").open("r+b", buffering=0) as file:
        new_mount = start_mount("new", writer=True)
        for sync in (os.fsync, os.fdatasync):
            with pytest.raises(OSError, match="Input/output error"):
                sync(file.fileno())
    assert (new_mount.latest / "file").read_bytes() == b"saved"
    with pytest.raises(RuntimeError, match="fenced by epoch"):
        old_mount.unmount()


def test_writer_that_is_paused_during_a_commit_publishes_nothing(
    store, cleanup, start_mount, start_python, open_writer, open_reader
):
    old_mount = start_mount("old", writer=True)
    process = start_python(f"""
        import duckdb
        connection = duckdb.connect({str(old_mount.latest.resolve() / "x.duckdb")!r})
        connection.execute("CREATE TABLE items AS SELECT 0::UBIGINT AS id")
        print("created")
        input()
        try:
            connection.execute("INSERT INTO items SELECT hash(range) FROM range(2_000_000)")
        except duckdb.Error:
            print("failed")
    """)
    assert process.read_line() == "created"
    with store.add_rule("pause", client="old", method="PUT", key_contains="logs/") as rule:
        process.send_line()
        rule.wait_until_triggered()
        # The cleanup waits for `process`, which cannot exit while its mount is paused.
        cleanup.callback(old_mount.resume)
        old_mount.pause()
        new_writer = open_writer().execute("INSERT INTO items VALUES (1)")
        old_mount.resume()
    assert process.read_line() == "failed"
    assert count_rows(new_writer) == count_rows(open_reader()) == count_rows(open_writer()) == 2


@pytest.mark.parametrize("is_writer", [False, True])
def test_mount_replaces_a_dead_mount(start_mount, is_writer):
    write_file(start_mount("first", writer=True).latest / "file", b"saved")
    mount = start_mount("mount", writer=is_writer)
    descriptor = os.open(mount.latest / "file", os.O_PATH)
    mount.kill()
    with pytest.raises(OSError, match="not connected"):
        mount.get_status()
    assert (start_mount("mount", writer=is_writer).latest / "file").read_bytes() == b"saved"
    os.close(descriptor)
