"""No acknowledged commit disappears without an error after a manifest is lost or rolled back."""

import json
import os
import shlex
import subprocess
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from e2e.commands import (
    export_files,
    import_generated_file,
    invert_byte,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.support import wait_until, write_file

MANIFEST_KEY = "volume/manifest"
WITHOUT_MAINTENANCE = ["--maintenance-interval=24h"]


def test_commit_waits_for_the_lease_of_its_writer(store, start_mount):
    with ThreadPoolExecutor() as pool:
        with store.add_rule("error", method="PUT", key_contains="leases/", status=503) as rule:
            mount = start_mount("writer", writer=True)
            commit = pool.submit(write_file, mount.latest / "data", b"content")
            rule.wait_until_triggered()
            assert not wait([commit], timeout=2).done
        commit.result()


@pytest.mark.without_history
@pytest.mark.parametrize("is_idle", [False, True])
def test_writer_that_sees_a_rollback_stores_the_evidence(store, url, start_mount, is_idle):
    mount = start_mount("writer", writer=True, options=WITHOUT_MAINTENANCE)
    write_file(mount.latest / "data", b"older")
    older_manifest = store.get_object(MANIFEST_KEY)
    write_file(mount.latest / "data", b"newer")
    newer_manifest = store.get_object(MANIFEST_KEY)
    store.put_object(MANIFEST_KEY, older_manifest)
    if not is_idle:
        with pytest.raises(OSError):
            write_file(mount.latest / "data", b"refused")
    wait_until(lambda: mount.get_status()["state"] == "failed", 30)
    mount.kill()
    with pytest.raises(RuntimeError, match="rolled back: history/"):
        start_mount("refused", writer=True)
    assert "rolled back" in run_expecting_error("repair", url)
    store.put_object(MANIFEST_KEY, newer_manifest)
    assert (start_mount("next", writer=True).latest / "data").read_bytes() == b"newer"


def test_rollback_between_the_check_and_the_takeover_is_refused(store, url, start_mount):
    first = start_mount("first", writer=True, options=WITHOUT_MAINTENANCE)
    write_file(first.latest / "data", b"older")
    older_manifest = store.get_object(MANIFEST_KEY)
    selection = {"client": "second", "method": "PUT", "key_contains": MANIFEST_KEY}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **selection) as rule:
        takeover = pool.submit(start_mount, "second", writer=True)
        rule.wait_until_triggered()
        write_file(first.latest / "data", b"newer")
        first.unmount()
        store.put_object(MANIFEST_KEY, older_manifest)
    with pytest.raises(RuntimeError, match="rolled back: history/"):
        takeover.result()


def test_fenced_writer_cannot_recreate_a_lost_manifest(store, url, start_mount, tmp_path):
    """MinIO accepts `If-Match` for a missing key."""
    fenced = start_mount("fenced", writer=True, options=WITHOUT_MAINTENANCE)
    write_file(fenced.latest / "data", b"first")
    selection = {"client": "fenced", "method": "PUT", "key_contains": MANIFEST_KEY}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **selection) as rule:
        # A child process that inherited a descriptor of the mount would block in closing it.
        script = f"printf fenced | dd of={fenced.latest}/data conv=fsync"
        commit = pool.submit(subprocess.call, script, shell=True)
        rule.wait_until_triggered()
        successor = start_mount("successor", writer=True)
        write_file(successor.latest / "data", b"successor")
        successor.unmount()
        store.delete_object(MANIFEST_KEY)
    assert commit.result() != 0
    run_expecting_error("verify", url)
    run_successfully("restore", url, "--at=now")
    assert export_files(url, tmp_path / "out") == {"data": b"successor"}


@pytest.mark.without_history
@pytest.mark.parametrize("command", ["retention", "import"])
def test_late_command_cannot_recreate_a_lost_manifest(
    store, url, start_mount, cleanup, tmp_path, command
):
    import_generated_file(url, tmp_path, 1)
    arguments = {"retention": [url, "7d"], "import": [tmp_path / "x.duckdb", url, "--replace"]}
    with store.add_rule("pause", client="default", method="PUT", key_contains=MANIFEST_KEY) as rule:
        process = start_command(cleanup, command, *arguments[command])
        rule.wait_until_triggered()
        successor = start_mount("successor", writer=True)
        write_file(successor.latest / "data", b"successor")
        successor.unmount()
        store.delete_object(MANIFEST_KEY)
    assert process.wait() == 1
    run_expecting_error("verify", url)


def test_takeover_waits_through_a_refusal_after_its_fence(store, url, start_mount, tmp_path):
    import_generated_file(url, tmp_path, 1)
    start_mount("reader").kill()
    [lease_key] = store.list_objects("volume/leases/")
    for index in range(40):
        store.put_object(f"volume/leases/{index:016x}", store.get_object(lease_key))
    with ThreadPoolExecutor() as pool:
        with store.add_rule("pause", method="PUT", key_contains=MANIFEST_KEY) as rule:
            takeover = pool.submit(start_mount, "next", writer=True, options=WITHOUT_MAINTENANCE)
            rule.wait_until_triggered()
            lease_reads = store.add_rule("pause", key_contains="leases/0000000", delay_ms=1)
            refusal = store.add_rule("error", operation="ListObjects", status=403, count=6)
        write_file(takeover.result().latest / "data", b"committed")
    assert (refusal.get_status().triggered_count, lease_reads.get_status().triggered_count) == (
        6,
        0,
    )


def write_two_versions(url, start_mount, tmp_path):
    import_generated_file(url, tmp_path, 1)
    run_successfully("snapshot", "create", url, "first")
    mount = start_mount("writer", url=url, writer=True)
    write_file(mount.latest / "x.duckdb", b"second")
    mount.unmount()


def restore_first_version(url):
    """Returns the arguments of the command that undoes the restore."""
    output = run_successfully("restore", url, "first")
    return shlex.split(output.partition("to undo it: pailfs ")[2].splitlines()[0])


def test_undo_of_a_restore_needs_no_earlier_restore_point(store, url, start_mount, tmp_path):
    write_two_versions(url, start_mount, tmp_path)
    invert_byte(store, max(store.list_objects("volume/history/")), 40)
    run_successfully(*restore_first_version(url))
    assert export_files(url, tmp_path / "out") == {"x.duckdb": b"second"}


def test_undo_ignores_an_older_restore_point_that_lands_at_the_same_time(start_mount, tmp_path):
    url, history = (tmp_path / "volume").as_uri(), tmp_path / "volume/history"
    write_two_versions(url, start_mount, tmp_path)
    undo_arguments = restore_first_version(url)
    [pin] = history.glob("pin-*")
    pinned_at = (history / pin.name.removeprefix("pin-")).stat().st_mtime_ns
    for point in history.glob("0*"):
        if f"pin-{point.name}" < pin.name:
            os.utime(point, ns=(pinned_at, pinned_at))
    run_successfully(*undo_arguments)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": b"second"}


@pytest.mark.emulator_only
def test_late_requests_do_not_recreate_a_deleted_restore_point(store, url, tmp_path):
    selection = {"method": "PUT", "key_contains": "history/", "count": 1}
    rules = [store.add_rule("apply_late", skip=skip, **selection) for skip in (0, 1)]
    import_generated_file(url, tmp_path, 1)
    run_successfully("retention", url, "0s")
    run_successfully("gc", url)
    for rule in rules:
        rule.release_requests()
        rule.wait_until_completed()
    assert run_successfully("history", url) == ""


def test_manifest_with_a_damaged_header_is_replaced(store, url, start_mount, tmp_path):
    write_two_versions(url, start_mount, tmp_path)
    for filler in (b"\x00", b"\xa5"):
        body = store.get_object(MANIFEST_KEY)
        store.put_object(MANIFEST_KEY, body[:8] + filler * 16 + body[24:])
        run_successfully("repair", url)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": b"second"}


def test_repair_keeps_the_settings_that_only_the_lost_manifest_had(store, url, tmp_path):
    import_generated_file(url, tmp_path, 1)
    for retention in ("1h", "7d"):
        expected = run_successfully("retention", url, retention, "--min-age=2h", "--json")
    store.delete_object(MANIFEST_KEY)
    run_successfully("repair", url)
    with store.add_rule("error", method="PUT", status=403):
        assert json.loads(run_successfully("retention", url, "--json")) == json.loads(expected)
    run_successfully("delete", url, "--yes")
    assert store.list_objects().keys() == {MANIFEST_KEY}
