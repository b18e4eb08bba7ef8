"""Other programs on the mounts: the DuckDB command line, coreutils and plain system calls."""

import errno
import json
import os
import random
import subprocess
import sys
from pathlib import Path

import duckdb
import pytest

from e2e.support import is_mounted, wait_until, write_file
from testkit.memory import read_peak_rss
from testkit.mount import run_pailfs

DUCKDB_CLI = Path(sys.executable).with_name("duckdb")


def run_command(*command):
    result = subprocess.run(command, capture_output=True, text=True, timeout=120)
    assert result.returncode == 0, result.stderr
    return result.stdout


def test_duckdb_command_line_on_both_mounts(start_mount, cleanup):
    database = start_mount("writer", writer=True).latest / "x.duckdb"
    run_command(DUCKDB_CLI, database, "-c", "CREATE TABLE items AS FROM range(3)")
    reader = start_mount("reader")
    session = cleanup.enter_context(
        subprocess.Popen(
            [DUCKDB_CLI, "-bail", "-csv", "-noheader"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
            bufsize=1,
        )
    )

    def advance_and_count():
        session.stdin.write(f"ATTACH OR REPLACE '{reader.latest}/x.duckdb' AS db (READ_ONLY);\n")
        session.stdin.write("SELECT count(*) FROM db.items;\n")
        return int(session.stdout.readline())

    assert advance_and_count() == 3
    run_command(DUCKDB_CLI, database, "-c", "INSERT INTO items FROM range(300_000)")
    wait_until(lambda: advance_and_count() == 300_003)


def test_background_mount_status_and_unmount(url, cleanup, tmp_path):
    writer, reader = tmp_path / "writer é", tmp_path / "reader"
    for mountpoint in (writer, reader):
        cleanup.callback(run_pailfs, "unmount", mountpoint)
    assert run_pailfs("mount", url + "/", writer, "--writer").returncode == 0
    status = json.loads(run_pailfs("status", writer, "--json").stdout)
    assert (status["role"], status["state"]) == ("writer", "ok")
    assert json.loads(run_pailfs("status", url, "--json").stdout)["epoch"] == status["epoch"]
    (writer / "latest/never synced").write_bytes(b"published by unmount")
    assert run_pailfs("unmount", writer).returncode == 0
    assert run_pailfs("mount", url, reader).returncode == 0
    assert (reader / "latest/never synced").read_bytes() == b"published by unmount"
    assert run_pailfs("unmount", reader).returncode == 0
    assert not is_mounted(reader)


def test_coreutils(start_mount, tmp_path):
    source = tmp_path / "größe 1.bin"
    source.write_bytes(random.Random(1).randbytes(3_000_001))
    writer = start_mount("writer", writer=True)
    run_command("cp", source, f"{writer.latest}/")
    run_command("sync", writer.latest / source.name)
    for mount in (writer, start_mount("reader")):
        path = mount.latest / source.name
        assert run_command("ls", "--literal", f"{mount.latest}/") == f"{source.name}\n"
        listing = subprocess.run(["ls", "-laR", mount.mountpoint], capture_output=True, text=True)
        assert "latest -> " in listing.stdout
        errors = [line.rpartition("/")[2] for line in listing.stderr.splitlines()]
        assert errors == (["writers': Operation not supported"] if mount is writer else [])
        assert run_command("stat", "--format=%s", path) == "3000001\n"
        assert str(mount.mountpoint) in run_command("df", path)
        copy = tmp_path / f"copy-{mount.mountpoint.name}"
        run_command("cp", path, copy)
        assert copy.read_bytes() == source.read_bytes()
    assert int(run_command("df", "--output=avail", writer.latest).split()[-1]) > 0


def test_append_truncate_rename_and_unlink(start_mount):
    directory = start_mount("writer", writer=True).latest
    write_file(directory / "removed", b"1")
    write_file(directory / "log", b"replaced")
    with (directory / "log.new").open("ab", buffering=0) as file:
        for index in range(100):
            file.write(bytes([index]) * 7001)
        file.truncate(7003)
        file.write(b"end")
        (directory / "log.new").rename(directory / "log")
        (directory / "removed").unlink()
        os.fdatasync(file.fileno())
    files = {path.name: path.read_bytes() for path in start_mount("reader").latest.iterdir()}
    assert files == {"log": b"\0" * 7001 + b"\1\1end"}


def test_reader_mount_rejects_changes(start_mount):
    write_file(start_mount("writer", writer=True).latest / "file", b"saved")
    directory = start_mount("reader").latest
    for change in (
        lambda: write_file(directory / "file", b"changed"),
        lambda: write_file(directory / "new", b""),
        lambda: (directory / "file").unlink(),
    ):
        with pytest.raises(OSError) as raised:
            change()
        assert raised.value.errno in (errno.EROFS, errno.EACCES)
    assert (directory / "file").read_bytes() == b"saved"


def test_status_explains_a_writer_path_without_latest(start_mount):
    mount = start_mount("writer", writer=True)
    with pytest.raises(OSError) as raised:
        write_file(mount.mountpoint / "x.duckdb", b"")
    assert raised.value.errno == errno.EROFS
    assert "MOUNTPOINT/latest/" in run_pailfs("status", mount.mountpoint).stdout


def test_second_process_cannot_open_the_database_for_writing(start_mount):
    database = start_mount("writer", writer=True).latest.resolve() / "x.duckdb"
    with duckdb.connect(database):
        command = [DUCKDB_CLI, database, "-c", "SELECT 1"]
        assert "lock" in subprocess.run(command, capture_output=True, text=True).stderr


@pytest.mark.parametrize("read_only", [False, True])
def test_spill_directory_is_local(store, start_mount, read_only):
    mount = start_mount("writer", writer=True)
    duckdb.connect(mount.latest.resolve() / "x.duckdb").close()
    if read_only:
        mount = start_mount("reader")
    directory = mount.latest.resolve()
    config = {"memory_limit": "40MB", "threads": 1}
    with duckdb.connect(directory / "x.duckdb", read_only, config) as connection:
        connection.execute(
            "CREATE TEMP TABLE big AS SELECT hash(range) AS h FROM range(10_000_000)"
        )
        assert sum(path.stat().st_size for path in (directory / "x.duckdb.tmp").iterdir()) > 10**7
        expected = duckdb.sql("SELECT bit_xor(hash(range)) FROM range(10_000_000)").fetchall()
        assert connection.execute("SELECT bit_xor(h) FROM big").fetchall() == expected
        if not read_only:
            connection.execute("CREATE TABLE items (id INTEGER)")
        assert "x.duckdb.tmp" not in [path.name for path in start_mount("other").latest.iterdir()]
    assert store.get_usage().stored_bytes < 2_000_000


def test_a_cached_header_does_not_retain_the_rest_of_its_write(start_mount):
    limit_mib, allowance_mib = 64, 128
    mount = start_mount("writer", writer=True, options=[f"--memory-limit={limit_mib}MiB"])
    for _ in range(300):
        (mount.latest / "file").write_bytes(os.urandom(64) + bytes(2**20))
    assert read_peak_rss(mount.pid) <= limit_mib + allowance_mib
