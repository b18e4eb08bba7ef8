"""No client of a writer mount escapes its guards, by a fork, a link or an outage."""

import os
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from e2e.support import wait_until
from reports.sql_client import DATABASE_NAME, DUCKDB_1_5, QueryError
from reports.test_mount_sharing import WAL_NAME, mount, run_and_close  # noqa: F401
from reports.test_safe_mounts import REFUSED, check_refusal
from testkit.mount import run_pailfs

# ruff: noqa: F811
CREATE_ITEMS = "CREATE TABLE items AS SELECT 1 AS id"
DAEMON_SCRIPT = """if True:
    import os, sys, duckdb
    config = {"threads": 1, "async_threads": 0, "autoinstall_known_extensions": False}
    connection = duckdb.connect(sys.argv[1], config=config).execute(sys.argv[2])
    if os.fork():
        os._exit(0)
    for query in sys.stdin:
        try:
            print(connection.execute(query).fetchall(), flush=True)
        except duckdb.Error as error:
            print(repr(error), flush=True)
"""


@pytest.mark.parametrize("event", ["fenced", "fenced_without_wal", "killed"])
def test_forked_client_is_killed_before_it_sees_an_error(mount, start_mount, event):
    def insert_row():
        print("INSERT INTO items VALUES (2)", file=process.stdin, flush=True)
        return process.stdout.readline()

    query = CREATE_ITEMS + "; CHECKPOINT" * (event == "fenced_without_wal")
    command = [sys.executable, "-c", DAEMON_SCRIPT, mount.latest / DATABASE_NAME, query]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **pipes) as process:
        assert process.wait(60) == 0
        if event == "killed":
            assert insert_row() == "[(1,)]\n"
            mount.kill()
            os.set_blocking(process.stdout.fileno(), False)
            wait_until(lambda: process.stdout.buffer.read() == b"")
        else:
            start_mount("successor", writer=True)
            wait_until(lambda: mount.get_status()["state"] == "fenced")
            assert insert_row() == ""


@pytest.mark.parametrize("has_takeover", [False, True])
def test_client_is_stopped_while_a_takeover_could_go_unnoticed(
    store, mount, start_mount, start_client, has_takeover
):
    client = start_client().open_database(mount.latest)
    client.run_query(CREATE_ITEMS)
    with store.add_rule("reset", client="writer"):
        if has_takeover:
            start_mount("successor", writer=True)
        wait_until(lambda: "T (stopped)" in Path(f"/proc/{client.pid}/status").read_text())
    if has_takeover:
        assert client.wait(60) == -signal.SIGKILL
    else:
        assert client.run_query("INSERT INTO items VALUES (2); FROM items") == [(1,), (2,)]


def test_database_whose_wal_would_be_elsewhere_is_not_created(mount, start_client, url, tmp_path):
    (tmp_path / DATABASE_NAME).symlink_to(mount.latest / DATABASE_NAME)
    with pytest.raises(QueryError, match=REFUSED):
        start_client(DUCKDB_1_5).open_database(tmp_path)
    check_refusal(mount, "symbolic link")
    with pytest.raises(QueryError, match=REFUSED):
        start_client().run_query(f"ATTACH '{mount.latest / DATABASE_NAME}?threads=4' AS x")
    check_refusal(mount, "omit the '?'")
    assert not list(mount.latest.iterdir())
    assert "contains a '?'" in run_pailfs("mount", url, tmp_path / "reader?").stderr

    run_and_close(start_client(DUCKDB_1_5), mount.latest, "SELECT 1")
    start_client(DUCKDB_1_5).open_database(tmp_path).run_query(CREATE_ITEMS)
    assert (mount.latest / WAL_NAME).exists()


def test_sync_after_a_header_write_publishes_other_files(mount, start_client):
    run_and_close(start_client(), mount.latest, "SELECT 1")
    with (mount.latest / DATABASE_NAME).open("r+b", buffering=0) as file:
        os.pwrite(file.fileno(), file.read(4096), 0)
        version = mount.get_status()["version"]
        (mount.latest / "notes.txt").write_text("saved")
        os.fsync(file.fileno())
        assert mount.get_status()["version"] > version


@pytest.fixture
def crashed_mount(mount, start_client):
    client = start_client().open_database(mount.latest)
    client.run_query(CREATE_ITEMS)
    client.terminate_abruptly()
    wait_until(lambda: mount.get_status()["open_files"] == 0)
    return mount


@pytest.mark.parametrize("names", [["."], [WAL_NAME, DATABASE_NAME]], ids=["all", "wal_first"])
def test_copy_after_a_crash_has_every_commit(crashed_mount, start_client, tmp_path, names):
    (tmp_path / "copy").mkdir()
    subprocess.run(["cp", "-r", *names, tmp_path / "copy"], cwd=crashed_mount.latest, check=True)
    for directory in (tmp_path / "copy", crashed_mount.latest):
        assert run_and_close(start_client(), directory, "FROM items") == [(1,)]


def test_recovery_needs_no_existing_cache_directory(crashed_mount, start_client):
    client = start_client().close_database()
    crashed_mount.cache_directory.rename(f"{crashed_mount.cache_directory}.old")
    client.run_query(f"ATTACH '{crashed_mount.latest / DATABASE_NAME}' (TYPE duckdb)")
    assert client.run_query("FROM x.items") == [(1,)]
