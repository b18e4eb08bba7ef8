"""The releases of format 2 read a volume of format 3, and refuse to change it."""

import os

import pytest

from e2e.commands import (
    export_files,
    get_status,
    import_generated_file,
    run_expecting_error,
    run_successfully,
)
from e2e.support import read_bucket, wait_until, write_file
from testkit.mount import run_pailfs
from testkit.programs import get_first_format_2_binary, get_last_format_2_binary

pytestmark = pytest.mark.requires("previous-release", "last-format-2-release")
PREVIOUS = get_last_format_2_binary()
RELEASES = pytest.mark.parametrize(
    "binary", [get_first_format_2_binary(), PREVIOUS], ids=["b5c6ab1", "217cbbd"]
)


@RELEASES
def test_earlier_release_reads_a_new_volume(start_mount, url, tmp_path, binary):
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "a", b"first")
    assert get_status(url)["format"] == 3
    reader = start_mount("reader", binary=binary)
    write_file(writer.latest / "b", b"second")
    wait_until(lambda: (reader.latest / "b").exists())
    assert (reader.latest / "b").read_bytes() == b"second"
    run_pailfs("export", url, tmp_path / "out", binary=binary).check_returncode()
    assert (tmp_path / "out/a").read_bytes() == b"first"


@RELEASES
def test_earlier_release_changes_nothing_in_a_new_volume(store, url, tmp_path, binary):
    import_generated_file(url, tmp_path, 1)
    run_successfully("snapshot", "create", url, "new")
    (tmp_path / "mountpoint").mkdir()

    def read_volume_objects():
        """A command can store a lease or a probe before it reads the features."""
        objects = read_bucket(store).items()
        return {key: body for key, body in objects if key.split("/")[1] not in ("leases", "probes")}

    expected_objects = read_volume_objects()
    for arguments in (
        ["mount", url, tmp_path / "mountpoint", "--foreground", "--writer"],
        ["gc", url],
        ["import", tmp_path / "x.duckdb", url, "--replace"],
        ["restore", url, "new"],
        ["retention", url, "1h"],
        ["snapshot", "create", url, "other"],
        ["snapshot", "delete", url, "new"],
        ["delete", url, "--yes"],
    ):
        result = run_pailfs(*arguments, binary=binary)
        assert result.returncode == 1 and '"format-3"' in result.stderr, result
        assert read_volume_objects() == expected_objects, arguments


def test_format_2_stays_until_the_upgrade_which_waits_only_for_an_older_writer(
    start_mount, store, url, tmp_path
):
    older_writer = start_mount("older-writer", writer=True, binary=PREVIOUS)
    write_file(older_writer.latest / "a", b"first")
    older_reader = start_mount("older-reader", binary=PREVIOUS)
    run_successfully("retention", url, "7d")
    wait_until(lambda: len(store.list_objects("volume/leases/")) == 2)
    message = run_expecting_error("upgrade", url)
    assert f'the writer "{os.uname().nodename} pid {older_writer.pid}"' in message
    assert f'pid {older_reader.pid}"' not in message

    older_writer.unmount()
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "b", b"second")
    run_pailfs("gc", url, binary=PREVIOUS).check_returncode()
    status = get_status(url)
    assert status["format"] == 2

    assert "to format 3, with a retention of 7days" in run_successfully("upgrade", url)
    write_file(writer.latest / "c", b"third")
    upgraded_status = get_status(url)
    assert (upgraded_status["format"], upgraded_status["epoch"]) == (3, status["epoch"])
    wait_until(lambda: (older_reader.latest / "c").exists())
    assert '"format-3"' in run_pailfs("gc", url, binary=PREVIOUS).stderr
    assert export_files(url, tmp_path / "out") == {"a": b"first", "b": b"second", "c": b"third"}


def test_variable_selects_the_format_of_a_new_volume(url, tmp_path, monkeypatch):
    monkeypatch.setenv("PAILFS_NEW_VOLUME_FORMAT", "2")
    import_generated_file(url, tmp_path, 1)
    assert get_status(url)["format"] == 2
    monkeypatch.setenv("PAILFS_NEW_VOLUME_FORMAT", "4")
    assert "PAILFS_NEW_VOLUME_FORMAT must be 2 or 3" in run_expecting_error("gc", url)


@pytest.mark.format_2
def test_upgrade_waits_for_an_older_reader_that_can_be_a_standby(start_mount, store, url):
    write_file(start_mount("writer", writer=True).latest / "a", b"first")
    older_reader = start_mount("older-reader", binary=PREVIOUS)
    # Like a standby, this command asks the writer for heartbeats.
    assert "running writer" in run_expecting_error("delete", url, "--yes")
    message = run_expecting_error("upgrade", url)
    assert f'or standby "{os.uname().nodename} pid {older_reader.pid}"' in message
    older_reader.unmount()
    run_successfully("upgrade", url)
