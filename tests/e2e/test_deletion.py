"""`pailfs delete` harms neither a writer that it races with nor the next volume at its URL."""

import os
import signal
import subprocess
import tarfile

import pytest

from e2e.commands import (
    export_files,
    generate_database_bytes,
    get_status,
    import_generated_file,
    invert_byte,
    run_expecting_error,
    run_successfully,
    start_program,
)
from e2e.support import read_bucket, wait_until, write_file
from testkit.mount import get_pailfs_binary, pause_process
from testkit.programs import get_first_format_2_binary

NEW_FILES = {"data": b"of the next volume"}
FIRST_FORMAT_2 = pytest.param(
    get_first_format_2_binary, marks=pytest.mark.requires("previous-release")
)


@pytest.fixture(autouse=True)
def old_volume(url, start_mount):
    """A closed volume with a history, the snapshot `nightly`, and more versions than the next."""
    for name in ("first", "second"):
        mount = start_mount(name, writer=True)
        for index in range(10):
            write_file(mount.latest / "data", b"%d" % index)
        mount.unmount()
    run_successfully("snapshot", "create", url, "nightly")


@pytest.fixture
def start_slow_command(store, cleanup):
    """Starts a command as the store client `slow`."""
    endpoint = f"AWS_ENDPOINT_URL={store.get_endpoint('slow')}"
    return lambda *words: start_program(cleanup, "env", endpoint, get_pailfs_binary(), *words)


def create_next_volume(url, start_mount):
    mount = start_mount("next", writer=True)
    write_file(mount.latest / "data", NEW_FILES["data"])
    run_successfully("snapshot", "create", url, "nightly")
    return mount


def check_next_volume(url, mount, start_mount, tmp_path):
    write_file(mount.latest / "data", NEW_FILES["data"])
    mount.unmount()
    start_mount("successor", writer=True).unmount()
    for command in ("gc", "repair"):
        run_successfully(command, url)
    assert export_files(url, tmp_path / "newest") == NEW_FILES
    assert export_files(url, tmp_path / "named", "--snapshot=nightly") == NEW_FILES
    [line] = run_successfully("snapshot", "list", url).splitlines()
    assert line.startswith("nightly\t")


@pytest.mark.parametrize(
    "selection",
    [
        {"method": "PUT", "key_contains": "volume/manifest"},
        {"method": "PUT", "key_contains": "snapshots/nightly"},
        {"operation": "DeleteObjects"},
    ],
    ids=["tombstone", "snapshot", "objects"],
)
def test_late_request_of_a_delete_spares_the_next_volume(
    store, url, start_mount, start_slow_command, tmp_path, selection
):
    with store.add_rule("apply_late", client="slow", count=1, **selection) as rule:
        assert start_slow_command("delete", url, "--yes").wait() == 0
        mount = create_next_volume(url, start_mount)
    rule.wait_until_completed()
    check_next_volume(url, mount, start_mount, tmp_path)


@pytest.mark.parametrize("is_repeated", [False, True])
def test_paused_delete_spares_the_next_volume(
    store, url, start_mount, start_slow_command, tmp_path, is_repeated
):
    old_keys, manifest = store.list_objects("volume/logs/"), store.get_object("volume/manifest")
    with store.add_rule("delay_response", client="slow", method="PUT", key_contains="manifest"):
        process = start_slow_command("delete", url, "--yes")
        wait_until(lambda: store.get_object("volume/manifest") != manifest)
        pause_process(process.pid)
    for arguments in (["repair", url], ["restore", url, "nightly"], ["verify", url, "--at=0s"]):
        assert "does not exist" in run_expecting_error(*arguments)
    if is_repeated:
        run_successfully("delete", url, "--yes")
    mount = create_next_volume(url, start_mount)
    assert old_keys.keys().isdisjoint(store.list_objects())
    process.send_signal(signal.SIGCONT)
    process.wait()
    check_next_volume(url, mount, start_mount, tmp_path)


def test_delete_loses_against_a_writer_that_opens_after_its_check(
    store, url, start_mount, start_slow_command, tmp_path
):
    with store.add_rule("pause", client="slow", method="PUT", key_contains="manifest") as rule:
        process = start_slow_command("delete", url, "--yes")
        rule.wait_until_triggered()
        write_file(start_mount("standby", writer=True).latest / "data", b"committed")
    assert process.wait() == 1
    assert "was not deleted" in process.stderr.read()
    assert export_files(url, tmp_path / "out") == {"data": b"committed"}


def test_delete_refuses_a_writer_that_resumes_during_the_prompt(url, start_mount):
    mount = start_mount("paused", writer=True, options=["--maintenance-interval=24h"])
    pause_process(mount.pid)
    command = [get_pailfs_binary(), "delete", url]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        prompt = process.stderr.read(len("Delete"))
        os.kill(mount.pid, signal.SIGCONT)
        assert prompt == b"Delete"
        assert b"running writer" in process.communicate(b"y\n")[1]
    write_file(mount.latest / "data", b"committed")


@pytest.mark.parametrize("get_binary", [get_pailfs_binary, FIRST_FORMAT_2])
def test_reader_of_a_deleted_volume_does_not_affect_the_next(
    store, url, start_mount, tmp_path, get_binary
):
    options = ["--snapshot=nightly", "--lease-duration=30s"]
    start_mount("forgotten", binary=get_binary(), options=options)
    run_successfully("delete", url, "--yes")
    [lease_key] = wait_until(lambda: store.list_objects("volume/leases/"))
    mount = create_next_volume(url, start_mount)
    wait_until(lambda: store.list_objects(lease_key))
    check_next_volume(url, mount, start_mount, tmp_path)


def test_records_of_a_volume_that_was_removed_without_a_tombstone_are_ignored(
    store, url, start_mount, tmp_path
):
    run_successfully("snapshot", "create", url, "old")
    reader = start_mount("reader")
    objects = read_bucket(store)
    reader.unmount()
    for key in objects:
        store.delete_object(key)
    mount = create_next_volume(url, start_mount)
    for key, body in objects.items():
        if key.startswith(("volume/leases/", "volume/snapshots/old")):
            store.put_object(key, body)
    check_next_volume(url, mount, start_mount, tmp_path)
    assert store.list_objects("volume/leases/") == {}
    assert "does not exist" in run_expecting_error("verify", url, "--snapshot=old")
    run_successfully("snapshot", "create", url, "old")


def test_snapshot_that_lands_in_the_next_volume_fails(
    store, url, start_mount, start_slow_command, tmp_path
):
    with store.add_rule("pause", client="slow", method="PUT", key_contains="snapshots/") as rule:
        process = start_slow_command("snapshot", "create", url, "late")
        rule.wait_until_triggered()
        run_successfully("delete", url, "--yes")
        mount = create_next_volume(url, start_mount)
    assert process.wait() == 1
    check_next_volume(url, mount, start_mount, tmp_path)


def test_late_time_mark_shows_no_rollback(store, url, start_mount, tmp_path):
    point_key = max(store.list_objects("volume/history/"))
    run_successfully("delete", url, "--yes")
    mount = create_next_volume(url, start_mount)
    store.put_object(f"{point_key}.0123456789abcdef", b"mark\n")
    check_next_volume(url, mount, start_mount, tmp_path)


def test_delete_refuses_a_part_of_a_volume(store, url):
    for name in ("copy", "manifest", "heartbeat"):
        run_successfully("snapshot", "create", url, name)
    expected_objects = read_bucket(store)
    assert "part of the volume" in run_expecting_error("delete", f"{url}/snapshots", "--yes")
    # Credentials can be limited to the inner prefix.
    for denied, expected in (("manifest", "part of the volume"), ("logs/", "does not exist")):
        store.add_rule("error", key_contains=f"volume/{denied}", status=403)
        assert expected in run_expecting_error("delete", f"{url}/snapshots", "--yes")
    assert read_bucket(store) == expected_objects


@pytest.mark.parametrize("length", [0, 100])
def test_volume_with_a_truncated_manifest_is_deleted(store, url, tmp_path, length):
    store.put_object("volume/manifest", store.get_object("volume/manifest")[:length])
    run_successfully("delete", url, "--yes")
    assert store.list_objects().keys() == {"volume/manifest", "volume/snapshots/nightly"}
    assert run_successfully("list", f"s3://{store.bucket}") == ""
    content = import_generated_file(url, tmp_path, 1)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content}


def test_deleted_volume_blocks_no_volume_above_or_below_it(store, url, tmp_path):
    run_successfully("delete", url, "--yes")
    for next_url in (f"{url}/inner/volume", f"{url}/inner", url):
        import_generated_file(next_url, tmp_path, 1)
        run_successfully("snapshot", "create", next_url, "nightly")
        run_successfully("delete", next_url, "--yes")


@pytest.mark.requires("previous-release")
@pytest.mark.format_2
def test_release_without_tombstones_refuses_one_and_uses_the_next_volume(
    store, url, start_mount, tmp_path
):
    binary = get_first_format_2_binary()
    import_generated_file(store.get_url("other"), tmp_path, 1)
    last_version = get_status(url)["version"]
    run_successfully("delete", url, "--yes")
    expected_objects = read_bucket(store)
    for words in (["gc"], ["repair"], ["delete", "--yes"], ["import", tmp_path / "x.duckdb"]):
        result = subprocess.run([binary, *words, url], capture_output=True, text=True)
        assert result.returncode == 1 and "deleted-volume" in result.stderr
    assert read_bucket(store) == expected_objects
    create_next_volume(url, start_mount).unmount()
    assert get_status(url)["version"] > last_version
    check_next_volume(url, start_mount("older", writer=True, binary=binary), start_mount, tmp_path)


@pytest.mark.requires("previous-release")
@pytest.mark.format_2
def test_url_is_usable_after_a_delete_by_the_release_without_tombstones(url, tmp_path):
    run_successfully("retention", url, "7d")
    subprocess.run([get_first_format_2_binary(), "delete", url, "--yes"], check=True)
    content = import_generated_file(url, tmp_path, 1)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content}


@pytest.mark.parametrize("key", ["volume/snapshots/notes.txt", "volume/takeover"])
def test_delete_keeps_a_text_that_starts_with_the_program_name(store, url, key):
    store.put_object(key, content := b"pailfs snapshot create runs each night")
    run_successfully("delete", url, "--yes")
    assert store.get_object(key) == content


def test_delete_keeps_an_archive_that_starts_with_the_program_name(store, url):
    key, content = "volume/snapshots/backup.tar", tarfile.TarInfo("pailfs/").tobuf()
    store.put_object(key, content)
    run_successfully("delete", url, "--yes")
    assert store.get_object(key) == content


@pytest.mark.parametrize("size", [6, 8, 9])
def test_delete_removes_a_truncated_record(store, url, tmp_path, size):
    run_successfully("snapshot", "create", url, "truncated")
    [key] = store.list_objects("volume/snapshots/truncated")
    store.put_object(key, store.get_object(key)[:size])
    run_successfully("delete", url, "--yes")
    (path := tmp_path / "next.duckdb").write_bytes(generate_database_bytes(1, seed=1))
    run_successfully("import", path, url)


@pytest.mark.parametrize(
    ("content", "is_deleted"), [(b"{}", False), (b"pailfs volumes: 1", False), (b"{}", True)]
)
def test_delete_keeps_a_foreign_object_named_manifest(store, url, content, is_deleted):
    if is_deleted:
        run_successfully("delete", url, "--yes")
    store.put_object("volume/manifest", content)
    expected_objects = read_bucket(store)
    assert "move or remove that object" in run_expecting_error("delete", url, "--yes")
    assert read_bucket(store) == expected_objects
    store.delete_object("volume/manifest")
    run_successfully("delete", url, "--yes")


@pytest.mark.parametrize("offset", [0, 7, 8, None])
def test_volume_with_a_damaged_manifest_header_is_deleted(store, url, offset):
    if offset is None:
        store.put_object("volume/manifest", bytes(4096))
    else:
        invert_byte(store, "volume/manifest", offset)
    run_successfully("delete", url, "--yes")
    assert store.list_objects().keys() == {"volume/manifest", "volume/snapshots/nightly"}
