"""`pailfs upgrade`, and the previous release beside this one on volumes of both formats."""

import json
import os
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.commands import (
    export_files,
    get_status,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.support import count_rows, read_bucket, wait_until, write_file
from testkit.mount import get_previous_release_binary, run_pailfs

pytestmark = pytest.mark.requires("previous-release")
PREVIOUS = get_previous_release_binary()
FILES = {"a": b"first" * 1000}


def run_previous(*arguments):
    result = run_pailfs(*arguments, binary=PREVIOUS)
    assert result.returncode == 0, result.stderr
    return result.stdout


def list_formats(store, *prefixes):
    """Returns the format versions in the frames of the objects under `prefixes`."""
    keys = [key for prefix in prefixes for key in store.list_objects(f"volume/{prefix}")]
    return {int.from_bytes(store.get_object(key)[8:12], "little") for key in keys}


@pytest.fixture
def old_volume(start_mount, url):
    """The previous release has written `FILES`, the snapshot `old` and a tombstone."""
    mount = start_mount("creator", writer=True, binary=PREVIOUS)
    write_file(mount.latest / "a", FILES["a"])
    mount.unmount()
    for action, name in (("create", "old"), ("create", "gone"), ("delete", "gone")):
        run_previous("snapshot", action, url, name)


def test_format_1_stays_usable_by_the_previous_release(
    old_volume, start_mount, store, url, tmp_path
):
    writer = start_mount("writer", writer=True)
    start_mount("named", options=["--snapshot=old"])
    write_file(writer.latest / "b", b"second")
    run_successfully("snapshot", "create", url, "new")
    run_successfully("snapshot", "delete", url, "old")
    assert list_formats(store, "manifest", "leases/", "snapshots/") == {1}
    assert not store.list_objects("volume/history/")
    leases = json.loads(run_previous("status", url, "--json"))["leases"]
    assert sorted(lease["host"].endswith(" (named snapshot)") for lease in leases) == [False, True]
    run_previous("gc", url)
    run_previous("export", url, tmp_path / "exported", "--snapshot=new")
    assert (tmp_path / "exported/b").read_bytes() == b"second"
    assert get_status(url)["format"] == 1


def test_upgrade_copies_nothing_and_keeps_snapshots(old_volume, start_mount, store, url, tmp_path):
    before = read_bucket(store)
    assert "to format 3" in run_successfully("upgrade", url)
    after = read_bucket(store)
    [settings_key] = store.list_objects("volume/settings/")
    assert {key for key in before | after if before.get(key) != after.get(key)} == {
        settings_key,
        "volume/manifest",
    }
    assert "already has format 3" in run_successfully("upgrade", url)

    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "a", b"replaced")
    assert list_formats(store, "manifest", "leases/") == {2}
    writer.unmount()
    run_successfully("gc", url)
    assert [
        item["name"] for item in json.loads(run_successfully("snapshot", "list", url, "--json"))
    ] == ["old"]
    assert export_files(url, tmp_path / "old", "--snapshot=old") == FILES
    run_successfully("restore", url, "old")
    assert export_files(url, tmp_path / "restored") == FILES
    run_successfully("snapshot", "delete", url, "old")
    assert json.loads(run_successfully("snapshot", "list", url, "--json")) == []


def test_upgrade_names_each_older_process(old_volume, start_mount, store, url):
    writer = start_mount("writer", writer=True, binary=PREVIOUS)
    reader = start_mount("reader", binary=PREVIOUS)
    current_reader = start_mount("current")
    wait_until(lambda: len(store.list_objects("volume/leases/")) == 3)
    message = run_expecting_error("upgrade", url)
    assert f'the writer "{os.uname().nodename} pid {writer.pid}"' in message
    assert f'the reader "{os.uname().nodename} pid {reader.pid}"' in message
    assert f'pid {current_reader.pid}"' not in message
    assert get_status(url)["format"] == 1

    # The lease of a killed writer ends with its epoch.
    writer.kill()
    start_mount("successor", writer=True)
    reader.unmount()
    run_successfully("upgrade", url)


@pytest.mark.parametrize(
    ("action", "key", "expected_format"),
    [
        ("black_hole", "probes/", 1),
        ("black_hole", "manifest", 1),
        ("delay_response", "manifest", 3),
    ],
)
def test_killed_upgrade_leaves_a_working_volume(
    old_volume, start_mount, cleanup, store, url, tmp_path, action, key, expected_format
):
    with store.add_rule(action, method="PUT", key_contains=key) as rule:
        process = start_command(cleanup, "upgrade", url)
        rule.wait_until_triggered()
        # The frames of format 3 have version 2.
        wait_until(lambda: list_formats(store, "manifest") == {min(expected_format, 2)})
        process.kill()
        process.wait()
    write_file(start_mount("writer", writer=True).latest / "b", b"second")
    assert get_status(url)["format"] == expected_format
    assert export_files(url, tmp_path / "latest") == FILES | {"b": b"second"}


def test_upgrade_checks_a_writer_that_opens_meanwhile(old_volume, start_mount, cleanup, store, url):
    with store.add_rule("pause", client="default", method="PUT", key_contains="manifest") as rule:
        process = start_command(cleanup, "upgrade", url)
        rule.wait_until_triggered()
        writer = start_mount("writer", writer=True, binary=PREVIOUS)
        wait_until(lambda: store.list_objects("volume/leases/"))
    assert f"pid {writer.pid}" in process.communicate()[1]
    assert process.returncode == 1
    write_file(writer.latest / "b", b"second")


def test_writer_whose_takeover_has_no_reply_adopts_the_upgrade(old_volume, start_mount, store, url):
    epoch = get_status(url)["epoch"]
    # Its second GET of the manifest settles the PUT, and finds the upgraded one.
    filters = {"client": "writer", "key_contains": "manifest"}
    with ThreadPoolExecutor() as executor:
        store.add_rule("apply_then_drop", method="PUT", count=1, **filters)
        with store.add_rule("pause", method="GET", skip=1, **filters) as rule:
            opened = executor.submit(start_mount, "writer", writer=True)
            rule.wait_until_triggered()
            wait_until(lambda: get_status(url)["epoch"] == epoch + 1)
            run_successfully("upgrade", url)
        write_file(opened.result().latest / "b", b"second")
    status = get_status(url)
    assert (status["format"], status["epoch"]) == (3, epoch + 1)


def test_busy_writer_and_reader_continue(old_volume, open_writer, open_reader, store, url):
    writer = open_writer()
    writer.execute("CREATE TABLE items (id BIGINT PRIMARY KEY)")
    reader, epoch, is_upgraded = open_reader(), get_status(url)["epoch"], threading.Event()

    def insert_rows():
        row_count = 0
        while not is_upgraded.is_set():
            writer.execute("INSERT INTO items VALUES (?)", [row_count])
            row_count += 1
        return row_count

    with ThreadPoolExecutor() as executor:
        inserted = executor.submit(insert_rows)
        try:
            run_successfully("upgrade", url)
        finally:
            is_upgraded.set()
    writer.execute("INSERT INTO items VALUES (-1)")
    assert count_rows(reader, max_staleness=0) == inserted.result() + 1
    status = get_status(url)
    assert (status["format"], status["epoch"]) == (3, epoch)


def test_previous_release_changes_nothing_in_format_2(start_mount, store, url, tmp_path):
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "a", FILES["a"])
    run_successfully("snapshot", "create", url, "new")
    duckdb.connect(tmp_path / "x.duckdb").close()
    (tmp_path / "mountpoint").mkdir()
    mount = ["mount", url, tmp_path / "mountpoint", "--foreground"]
    for arguments in (
        mount,
        [*mount, "--writer"],
        [*mount, "--snapshot=new"],
        ["gc", url],
        ["import", tmp_path / "x.duckdb", url],
        ["restore", url, "new"],
        ["snapshot", "create", url, "other"],
        ["snapshot", "delete", url, "new"],
        ["verify", url],
    ):
        environment = store.get_environment("previous")
        result = run_pailfs(*arguments, binary=PREVIOUS, environment=environment)
        assert result.returncode == 1 and "has format version 2" in result.stderr, result
    assert {row.operation for row in store.get_counters(client="previous")} == {"GetObject"}
    write_file(writer.latest / "b", b"second")


def test_older_writer_without_a_lease_stops_committing(
    old_volume, start_mount, store, url, tmp_path
):
    store.add_rule("error", client="writer", method="PUT", key_contains="leases/")
    writer = start_mount("writer", writer=True, binary=PREVIOUS)
    write_file(writer.latest / "b", b"second")
    run_successfully("upgrade", url)
    with pytest.raises(OSError, match="Input/output error"):
        write_file(writer.latest / "c", b"third")
    assert "has format version 2" in writer.get_status()["error"]
    assert export_files(url, tmp_path / "latest") == FILES | {"b": b"second"}
