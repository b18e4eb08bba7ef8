"""Cleaning, sharing or filling the temporary or cache directory harms no volume and no reader."""

import os
import subprocess
import sys
import tempfile
from contextlib import suppress

import duckdb
import pytest

from e2e.daemons import create_unique_url, kill_daemons  # noqa: F401
from e2e.support import count_rows
from reports.test_full_disk import fill_disk

requires_root = pytest.mark.skipif(os.geteuid() != 0, reason="requires root")


@pytest.fixture
def set_temporary_directory(store, monkeypatch):
    """Creates a directory, and makes it the TMPDIR of this process and its children."""

    def set_directory(path):
        path.mkdir()
        monkeypatch.setenv("TMPDIR", str(path))
        monkeypatch.setattr(tempfile, "tempdir", None)
        return path

    return set_directory


@pytest.mark.parametrize("script", ['rm -rf "$1"/*', 'find "$1" -type f -delete'])
@pytest.mark.parametrize("name", ["temporary", "cache"])
def test_recursive_delete_does_not_change_the_volume(
    set_temporary_directory, open_writer, open_reader, tmp_path, name, script
):
    set_temporary_directory(tmp_path / "temporary")
    with open_writer(database="closed.duckdb") as writer:
        writer.execute("CREATE TABLE items AS FROM range(2)")
    writer = open_writer(database="open.duckdb", cache_directory=tmp_path / "cache")
    writer.execute("CREATE TABLE items AS FROM range(3); CHECKPOINT; INSERT INTO items VALUES (3)")
    subprocess.run(["sh", "-c", script, "sh", tmp_path / name], check=False)
    expected_count = 4
    with suppress(duckdb.Error):  # The writer may fail.
        writer.execute("INSERT INTO items VALUES (4)")
        expected_count = 5
    writer.close()
    assert count_rows(open_reader(database="open.duckdb")) == expected_count
    assert count_rows(open_reader(database="closed.duckdb")) == 2


@requires_root
def test_reader_in_another_pid_namespace_does_not_disturb_a_writer(
    url, set_temporary_directory, open_writer, open_reader, monkeypatch, tmp_path
):
    set_temporary_directory(tmp_path / "temporary")
    (tmp_path / "runtime").mkdir()
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(tmp_path / "runtime"))
    # As in a container, the namespaces exist before the writer starts.
    source = "import pailfs; print('ready', flush=True); input(); "
    source += f"print(pailfs.open_reader({url!r}).sql('FROM items').fetchall())"
    command = [
        "unshare",
        "--mount",
        "--pid",
        "--fork",
        "--mount-proc",
        sys.executable,
        "-c",
        source,
    ]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout.readline() == b"ready\n"
        writer = open_writer().execute("CREATE TABLE items AS FROM range(3)")
        assert process.communicate(b"\n", timeout=120)[0] == b"[(0,), (1,), (2,)]\n"
    writer.execute("CHECKPOINT; INSERT INTO items VALUES (3)")
    assert count_rows(open_reader(), min_version=writer.version) == 4


@requires_root
def test_directories_of_another_user_block_no_one(
    set_temporary_directory, open_writer, open_reader, monkeypatch, tmp_path
):
    set_temporary_directory(tmp_path / "temporary")
    monkeypatch.setenv("XDG_RUNTIME_DIR", str(tmp_path / "runtime"))
    paths = [
        tmp_path / parent / f"pailfs-0{suffix}"
        for parent in ("temporary", "runtime")
        for suffix in ("", "-slots", "-mounts-0")
    ]
    for path in paths:
        path.mkdir(mode=0o700, parents=True)
        os.chown(path, 65534, 65534)
    writer = open_writer().execute("CREATE TABLE items AS FROM range(3)")
    reader = open_reader()
    writer.execute("INSERT INTO items VALUES (3)")
    assert count_rows(reader, min_version=writer.version) == 4
    assert [entry for path in paths for entry in path.iterdir()] == []


def test_queries_spill_without_a_writable_home_or_working_directory(
    set_temporary_directory, open_writer, open_reader, monkeypatch, tmp_path
):
    temporary_directory = set_temporary_directory(tmp_path / "temporary")
    monkeypatch.delenv("XDG_CACHE_HOME")
    # Not even root can create a file in these.
    monkeypatch.setenv("HOME", os.devnull)
    monkeypatch.chdir("/proc")
    config = {"memory_limit": "16MB", "threads": 1}
    for connection in (open_writer(config=config), open_reader(config=config).cursor()):
        connection.execute("CREATE TEMP TABLE numbers AS SELECT hash(range) FROM range(4_000_000)")
        paths = connection.execute("SELECT path FROM duckdb_temporary_files()").fetchall()
        assert paths and all(path.startswith(f"{temporary_directory}/") for (path,) in paths)
        assert count_rows(connection, "numbers") == 4_000_000


@pytest.fixture
def ext4_disk(cleanup, tmp_path):
    """An ext4 file system of 64 MiB. Unlike on tmpfs, a new directory there needs a block."""
    image, path = tmp_path / "disk.img", tmp_path / "disk"
    path.mkdir()
    subprocess.run(["mkfs.ext4", "-q", "-m", "0", "-b", "4096", image, "64M"], check=True)
    result = subprocess.run(["mount", "-o", "loop", image, path], capture_output=True, text=True)
    if result.returncode != 0:
        pytest.skip(f"cannot mount a loop image: {result.stderr}")
    cleanup.callback(subprocess.run, ["umount", "--lazy", path], check=True)
    return path


def use_all_blocks(directory):
    fill_disk(directory)
    with pytest.raises(OSError, match="No space left on device"):
        while True:
            tempfile.mkdtemp(dir=directory)


@requires_root
@pytest.mark.requires("mkfs.ext4")
def test_full_disk_stops_no_reader(url, writer, ext4_disk, set_temporary_directory, open_reader):
    set_temporary_directory(ext4_disk / "temporary")
    readers = [open_reader(cache_directory=ext4_disk / "cache")]
    for index in range(1, 5):
        use_all_blocks(ext4_disk)
        if index == 2:
            readers.append(open_reader(cache_directory=ext4_disk / "cache"))
        if index == 3:
            kill_daemons(url, "reader")
        writer.execute("INSERT INTO items VALUES (?)", [index]).checkpoint()
        for reader in readers:
            assert count_rows(reader, min_version=writer.version) == index + 1


@requires_root
@pytest.mark.requires("mkfs.ext4")
def test_first_reader_opens_on_a_full_disk(writer, ext4_disk, set_temporary_directory, open_reader):
    set_temporary_directory(ext4_disk / "temporary")
    use_all_blocks(ext4_disk)
    assert count_rows(open_reader(cache_directory=ext4_disk / "cache")) == 1
