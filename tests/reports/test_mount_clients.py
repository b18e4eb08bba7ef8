"""No client of a writer mount escapes its guards, by a fork, a link or an outage."""

import os
import select
import shutil
import signal
import subprocess
import sys
import tarfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import pytest

from e2e.support import wait_until
from reports.sql_client import (
    DATABASE_NAME,
    DUCKDB_1_5,
    DUCKDB_2_0_0,
    QueryError,
    get_package_directory,
)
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
        else:
            start_mount("successor", writer=True)
            with suppress(BrokenPipeError):
                os.write(process.stdin.fileno(), b"INSERT INTO items VALUES (2)\n")
        os.set_blocking(process.stdout.fileno(), False)
        assert select.select([process.stdout], [], [], 60)[0]
        assert process.stdout.buffer.read() == b""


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
        start_client(DUCKDB_2_0_0).open_database(tmp_path)
    check_refusal(mount, "symbolic link")
    with pytest.raises(QueryError, match=REFUSED):
        start_client().run_query(f"ATTACH '{mount.latest / DATABASE_NAME}?threads=4' AS x")
    check_refusal(mount, "omit the '?'")
    assert not list(mount.latest.iterdir())
    assert "contains a '?'" in run_pailfs("mount", url, tmp_path / "reader?").stderr

    run_and_close(start_client(DUCKDB_2_0_0), mount.latest, "SELECT 1")
    start_client(DUCKDB_2_0_0).open_database(tmp_path).run_query(CREATE_ITEMS)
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


def test_archive_after_a_crash_has_every_commit(crashed_mount, start_client, tmp_path):
    """Python's `tarfile` takes each file's size before it opens the file."""
    archive = shutil.make_archive(tmp_path / "backup", "tar", crashed_mount.latest)
    subprocess.run(["tar", "--extract", "--file", archive], cwd=tmp_path, check=True)
    assert run_and_close(start_client(), tmp_path, "FROM items") == [(1,)]


def test_archive_without_a_listing_has_every_commit(crashed_mount, start_client, tmp_path):
    with tarfile.open(tmp_path / "backup.tar", "w") as archive:
        for name in (DATABASE_NAME, WAL_NAME):
            archive.add(crashed_mount.latest / name, name)
    subprocess.run(["tar", "--extract", "--file", archive.name], cwd=tmp_path, check=True)
    assert run_and_close(start_client(), tmp_path, "FROM items") == [(1,)]


@pytest.fixture
def idle_fork(mount, start_client):
    """The parent has exited without a checkpoint. Its fork has the pipes, and makes no request."""
    path = mount.latest / DATABASE_NAME
    start_client().run_query(f"ATTACH '{path}' (STORAGE_VERSION 'v1.5.0'); DETACH x")
    command = [sys.executable, "-c", DAEMON_SCRIPT, path, CREATE_ITEMS]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen(command, **pipes) as process:
        assert process.wait(60) == 0
        yield process


def test_archive_beside_an_idle_fork_has_every_commit(mount, idle_fork, start_client, tmp_path):
    archive = shutil.make_archive(tmp_path / "backup", "tar", mount.latest)
    subprocess.run(["tar", "--extract", "--file", archive], cwd=tmp_path, check=True)
    assert run_and_close(start_client(), tmp_path, "FROM items") == [(1,)]
    print("FROM items", file=idle_fork.stdin, flush=True)
    assert idle_fork.stdout.readline() == "[(1,)]\n"


@pytest.mark.parametrize(
    ("packages", "options"),
    [
        (None, "READ_WRITE"),
        (None, "TYPE duckdb"),
        (None, "READ_ONLY"),
        (None, "TYPE duckdb, READ_ONLY"),
        (DUCKDB_2_0_0, "READ_WRITE"),
        (DUCKDB_1_5, "READ_ONLY"),
    ],
)
def test_attach_after_a_stat_recovers_the_database_of_an_idle_fork(
    mount, idle_fork, packages, options
):
    path = mount.latest / DATABASE_NAME
    source = f"""if True:
        import os, duckdb
        connection = duckdb.connect(config=dict(threads=1, autoinstall_known_extensions=False))
        os.stat("{path}")
        assert connection.execute("ATTACH '{path}' ({options}); FROM x.items").fetchall() == [(1,)]
    """
    environment = {"PYTHONPATH": str(get_package_directory(packages))} if packages else {}
    subprocess.run([sys.executable, "-c", source], env=os.environ | environment, check=True)
    assert "recovered a WAL" in mount.read_log()


def test_size_in_an_outage_is_that_of_the_later_open(store, crashed_mount):
    path = crashed_mount.latest / DATABASE_NAME
    with ThreadPoolExecutor(1) as executor:
        with store.add_rule("reset", client="writer"):
            status = executor.submit(path.stat)
            # A listing returns when the writer's confirmation has expired.
            subprocess.run(["ls", f"{crashed_mount.latest}/"], check=True, timeout=60)
        assert status.result().st_size == len(path.read_bytes())


@pytest.mark.parametrize("command", ["mv", "cp"])
def test_files_of_a_crashed_database_can_get_another_name(crashed_mount, start_client, command):
    for suffix in ("", ".wal"):
        names = [DATABASE_NAME + suffix, f"other.duckdb{suffix}"]
        subprocess.run([command, *names], cwd=crashed_mount.latest, check=True)
    query = f"ATTACH '{crashed_mount.latest}/other.duckdb'; FROM other.items"
    assert start_client().run_query(query) == [(1,)]


@pytest.mark.parametrize("name", [WAL_NAME, DATABASE_NAME])
@pytest.mark.parametrize("suffix", ["", ".partial"], ids=["copied", "renamed"])
def test_listing_during_a_restore_keeps_the_wal(mount, start_client, name, suffix):
    """The restore can still replace or remove the other file."""
    client, wal_path = start_client().open_database(mount.latest), mount.latest / WAL_NAME
    client.run_query(f"PRAGMA disable_checkpoint_on_shutdown; {CREATE_ITEMS}")
    content = (mount.latest / name).read_bytes()
    client.close_database()
    wait_until(lambda: mount.get_status()["open_files"] == 0)
    (mount.latest / (name + suffix)).write_bytes(content)
    if suffix:
        (mount.latest / (name + suffix)).rename(mount.latest / name)
    wait_until(lambda: mount.get_status()["open_files"] == 0)
    assert wal_path in list(mount.latest.iterdir())
    assert wal_path.stat().st_size > 0

    query = "PRAGMA disable_checkpoint_on_shutdown; INSERT INTO items VALUES (2); FROM items"
    assert run_and_close(client, mount.latest, query) == [(1,), (2,)]
    wait_until(lambda: mount.get_status()["open_files"] == 0)
    assert wal_path in list(mount.latest.iterdir())
    assert wal_path.stat().st_size == 0


@pytest.mark.parametrize("name", [WAL_NAME, DATABASE_NAME])
def test_listed_size_of_a_touched_database_is_that_of_its_open(crashed_mount, name):
    path = crashed_mount.latest / DATABASE_NAME
    subprocess.run(["touch", crashed_mount.latest / name], check=True)
    wait_until(lambda: crashed_mount.get_status()["open_files"] == 0)
    sizes = {own: own.stat().st_size for own in crashed_mount.latest.iterdir()}
    assert len(path.read_bytes()) == sizes[path]


@pytest.mark.parametrize("name", [WAL_NAME, DATABASE_NAME])
def test_listing_after_a_write_without_a_truncation_keeps_the_wal(crashed_mount, name):
    """A resumed restore appends to a file, and can then set its time."""
    wal_path = crashed_mount.latest / WAL_NAME
    with (crashed_mount.latest / name).open("ab") as file:
        file.write(b"\0")
    subprocess.run(["touch", crashed_mount.latest / name], check=True)
    wait_until(lambda: crashed_mount.get_status()["open_files"] == 0)
    assert wal_path in list(crashed_mount.latest.iterdir())
    assert wal_path.stat().st_size > 0


def test_listing_after_a_crash_returns_during_an_outage(store, crashed_mount, start_client):
    with store.add_rule("reset", client="writer"):
        subprocess.run(["ls", f"{crashed_mount.latest}/"], check=True, timeout=60)
    assert run_and_close(start_client(), crashed_mount.latest, "FROM items") == [(1,)]


@pytest.fixture
def restarted_mount(crashed_mount, start_mount):
    crashed_mount.unmount()
    return start_mount("restarted", writer=True, accepts_duckdb_faults=False)


def test_creation_that_precedes_the_mount_keeps_the_wal(restarted_mount, start_client):
    """These are DuckDB's first requests if it has found no database in the empty mountpoint."""
    wal_path = restarted_mount.latest / WAL_NAME
    with ThreadPoolExecutor(1) as executor, pytest.raises(PermissionError):
        executor.submit(lambda: wal_path.is_file() and wal_path.unlink()).result()
    assert "before the mount had started" in restarted_mount.read_log()
    assert run_and_close(start_client(), restarted_mount.latest, "FROM items") == [(1,)]


@pytest.mark.parametrize("case", ["new_process", "after_lookup", "after_listing", "repeated"])
def test_wal_can_be_removed_from_a_new_mount(restarted_mount, case):
    wal_path = restarted_mount.latest / WAL_NAME

    def remove_wal():
        if case == "new_process":
            subprocess.run(["rm", "-f", wal_path], check=True)
        elif case == "after_lookup":
            (restarted_mount.latest / DATABASE_NAME).stat()
        elif case == "after_listing":
            list(restarted_mount.latest.iterdir())
        else:
            with suppress(PermissionError):
                wal_path.unlink()
        wal_path.unlink(missing_ok=True)

    with ThreadPoolExecutor(1) as executor:
        executor.submit(remove_wal).result()
    assert not wal_path.exists()


def test_recovery_needs_no_existing_cache_directory(crashed_mount, start_client):
    client = start_client().close_database()
    crashed_mount.cache_directory.rename(f"{crashed_mount.cache_directory}.old")
    client.run_query(f"ATTACH '{crashed_mount.latest / DATABASE_NAME}' (TYPE duckdb)")
    assert client.run_query("FROM x.items") == [(1,)]


@pytest.mark.parametrize("is_writer", [False, True])
def test_wal_of_a_dead_reader_mount_is_not_reported_as_absent(
    crashed_mount, start_mount, is_writer
):
    """DuckDB would answer from the checkpoint, whose catalog it has just read."""
    reader_mount = start_mount("reader")
    wal_path = (reader_mount.latest / WAL_NAME).resolve(strict=True)
    reader_mount.kill()
    assert (start_mount("reader", writer=is_writer).latest / WAL_NAME).exists()
    with pytest.raises(OSError, match="Input/output error"):
        wal_path.read_bytes()


@pytest.mark.parametrize("is_pid_isolated", [False, True])
def test_wal_of_a_detached_reader_mount_is_not_reported_as_absent(
    crashed_mount, start_mount, start_client, is_pid_isolated
):
    """The open file stands for an `ATTACH` that is loading the catalog."""
    if is_pid_isolated and os.geteuid() != 0:
        pytest.skip("a PID namespace requires root")
    reader_mount = start_mount(
        "reader", accepts_duckdb_faults=False, is_pid_isolated=is_pid_isolated
    )
    path = (reader_mount.latest / DATABASE_NAME).resolve(strict=True)
    client = start_client()
    descriptor = os.open(path, os.O_RDONLY)
    try:
        client.open_database(path.parent, read_only=True)
        reader_mount.kill()
        assert run_pailfs("unmount", reader_mount.mountpoint).returncode == 0
        with pytest.raises(NotADirectoryError):
            path.with_name(WAL_NAME).read_bytes()
    finally:
        with suppress(OSError):
            os.close(descriptor)

    client.close_database()
    successor = start_mount("reader", accepts_duckdb_faults=False)
    assert client.open_database(successor.latest, read_only=True).run_query("FROM items") == [(1,)]
    successor.kill()
    assert run_pailfs("unmount", successor.mountpoint).returncode == 0
    assert not list(successor.mountpoint.iterdir())


@pytest.mark.parametrize("is_attach_paused", [True, False])
def test_wal_is_not_reported_as_absent_after_the_next_reader_mount(
    crashed_mount, start_mount, is_attach_paused
):
    """The open file stands for an `ATTACH`. Once it is closed, the next mount leaves no marker."""
    reader_mount = start_mount("reader", accepts_duckdb_faults=False)
    path = (reader_mount.latest / DATABASE_NAME).resolve(strict=True)
    with path.open("rb") as file:
        reader_mount.kill()
        assert run_pailfs("unmount", reader_mount.mountpoint).returncode == 0
        successor = start_mount("reader", accepts_duckdb_faults=False)
        if not is_attach_paused:
            file.close()
        successor.unmount()
        with pytest.raises(NotADirectoryError if is_attach_paused else FileNotFoundError):
            path.with_name(WAL_NAME).read_bytes()


def test_wal_of_an_ending_reader_mount_is_not_reported_as_absent(crashed_mount, start_mount):
    def is_closing():
        return subprocess.run(["head", "-c1", path], capture_output=True).returncode != 0

    reader_mount = start_mount("reader", accepts_duckdb_faults=False)
    path = (reader_mount.latest / DATABASE_NAME).resolve(strict=True)
    descriptor = os.open(path, os.O_RDONLY)
    try:
        os.kill(reader_mount.get_status()["pid"], signal.SIGTERM)
        wait_until(is_closing)
        time.sleep(0.5)  # DuckDB loads the catalog.
        with pytest.raises(OSError, match="Input/output error"):
            path.with_name(WAL_NAME).read_bytes()
        wait_until(lambda: bytes(reader_mount.mountpoint) not in Path("/proc/mounts").read_bytes())
    finally:
        with suppress(OSError):
            os.close(descriptor)
