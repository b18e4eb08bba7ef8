"""No acknowledged commit disappears without an error after a manifest is lost or rolled back."""

import json
import os
import re
import shlex
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from e2e.commands import (
    export_files,
    generate_database_bytes,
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


@pytest.mark.emulator_only
def test_commands_refuse_to_read_a_rolled_back_manifest(store, url, tmp_path):
    """On MinIO, the owner record already shows the rollback to every reader."""
    import_generated_file(url, tmp_path, 1)
    older_manifest, target_url = store.get_object(MANIFEST_KEY), store.get_url("backup")
    content = generate_database_bytes(2)
    (tmp_path / "x.duckdb").write_bytes(content)
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    run_successfully("copy", url, target_url)
    store.put_object(MANIFEST_KEY, older_manifest)
    for command in (["verify", url], ["export", url, tmp_path / "no"], ["copy", url, target_url]):
        assert "rolled back" in run_expecting_error(*command)
    assert store.list_objects("volume/leases/") == {}
    run_successfully("repair", url)
    for name, source_url in (("source", url), ("target", target_url)):
        assert export_files(source_url, tmp_path / name) == {"x.duckdb": content}


@pytest.mark.without_history
def test_manifest_is_restored_twice_without_a_commit_in_between(store, url, tmp_path):
    content = import_generated_file(url, tmp_path, 8)
    run_successfully("snapshot", "create", url, "first")
    for _ in range(2):
        store.delete_object(MANIFEST_KEY)
        run_successfully("restore", url, "first")
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content}


@pytest.mark.emulator_only
def test_unreadable_snapshot_neither_prevents_an_export_nor_hides_a_rollback(store, url, tmp_path):
    """MinIO answers 503 for an object that is damaged on its disk."""
    content = import_generated_file(url, tmp_path, 1)
    older_manifest = store.get_object(MANIFEST_KEY)
    run_successfully("snapshot", "create", url, "damaged")
    (tmp_path / "x.duckdb").write_bytes(content + b"newer")
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    store.add_rule("error", operation="GetObject", key_contains="snapshots/damaged", status=503)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content + b"newer"}
    store.put_object(MANIFEST_KEY, older_manifest)
    assert "rolled back" in run_expecting_error("verify", url)


@pytest.mark.emulator_only
@pytest.mark.without_history
@pytest.mark.parametrize("key", ["history", "snapshots/newer"], ids=["outage", "delay"])
def test_fault_does_not_skip_the_check_for_a_rollback(store, url, tmp_path, key):
    """A listing fails for good, or the only evidence arrives after 12 s."""
    import_generated_file(url, tmp_path, 1)
    older_manifest = store.get_object(MANIFEST_KEY)
    (tmp_path / "x.duckdb").write_bytes(generate_database_bytes(2))
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    run_successfully("snapshot", "create", url, "newer")
    store.put_object(MANIFEST_KEY, older_manifest)
    with ThreadPoolExecutor() as pool:
        if key == "history":
            store.add_rule("error", key_contains=key, status=500)
        with store.add_rule("pause", operation="GetObject", key_contains="snapshots/newer"):
            error = pool.submit(run_expecting_error, "verify", url)
            time.sleep(12)
        assert re.search("rolled back|unreachable", error.result())


@pytest.mark.emulator_only
@pytest.mark.without_history
@pytest.mark.parametrize(
    ("unreadable_key", "status", "evidence"),
    [
        ("snapshots/damaged", 503, "snapshots/newer"),
        ("snapshots/damaged", 403, "snapshots/newer"),
        ("snapshots/damaged", 403, "leases/"),
        ("leases/0000000000000000", 403, "snapshots/newer"),
        ("leases/0000000000000000", 403, "leases/"),
    ],
)
def test_verify_reports_a_rollback_beside_an_unreadable_record(
    store, url, start_mount, tmp_path, unreadable_key, status, evidence
):
    import_generated_file(url, tmp_path, 1)
    run_successfully("snapshot", "create", url, "damaged")
    older_manifest = store.get_object(MANIFEST_KEY)
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    if evidence == "leases/":
        start_mount("reader").kill()
    else:
        run_successfully("snapshot", "create", url, "newer")
    store.put_object(MANIFEST_KEY, older_manifest)
    store.put_object(f"volume/{unreadable_key}", b"damaged")
    store.add_rule("error", operation="GetObject", key_contains=unreadable_key, status=status)
    assert f"rolled back: {evidence}" in run_expecting_error("verify", url)


def test_snapshot_of_a_rolled_back_manifest_is_refused(store, url, tmp_path):
    """`copy --snapshot` would revert a backup to it."""
    import_generated_file(url, tmp_path, 1)
    older_manifest = store.get_object(MANIFEST_KEY)
    (tmp_path / "x.duckdb").write_bytes(generate_database_bytes(2))
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    store.put_object(MANIFEST_KEY, older_manifest)
    assert "rolled back" in run_expecting_error("snapshot", "create", url, "nightly")
    run_successfully("repair", url)
    assert run_successfully("snapshot", "list", url) == ""
    run_successfully("snapshot", "create", url, "nightly")


def roll_back_retention(store, url, older_retention, newer_retention):
    run_successfully("retention", url, older_retention)
    older_manifest = store.get_object(MANIFEST_KEY)
    run_successfully("retention", url, newer_retention)
    store.put_object(MANIFEST_KEY, older_manifest)


def test_writer_keeps_the_history_after_a_rollback_of_the_settings(
    store, url, start_mount, tmp_path
):
    import_generated_file(url, tmp_path, 1)
    point_keys = store.list_objects("volume/history/").keys()
    assert point_keys
    roll_back_retention(store, url, "0s", "7d")
    start_mount("writer", writer=True).unmount()
    assert point_keys <= store.list_objects("volume/history/").keys()
    assert run_successfully("history", url) != ""


def test_restore_can_be_undone_after_a_rollback_of_the_settings(store, url, tmp_path, monkeypatch):
    monkeypatch.setenv("PAILFS_INITIAL_RETENTION", "0s")
    import_generated_file(url, tmp_path, 1)
    run_successfully("snapshot", "create", url, "first")
    (tmp_path / "newer.duckdb").write_bytes(content := generate_database_bytes(2, seed=2))
    run_successfully("import", tmp_path / "newer.duckdb", url, "--replace")
    roll_back_retention(store, url, "0s", "7d")
    [undo_time] = re.findall(r"--at (\S+)", run_successfully("restore", url, "first"))
    run_successfully("export", url, tmp_path / "undone.duckdb", "--at", undo_time)
    assert (tmp_path / "undone.duckdb").read_bytes() == content


@pytest.mark.parametrize(("older", "newer"), [("0s", "48h"), ("48h", "0s")])
def test_retention_shows_what_collection_applies_after_a_rollback(
    store, url, tmp_path, older, newer
):
    import_generated_file(url, tmp_path, 1)
    roll_back_retention(store, url, older, newer)
    assert run_successfully("retention", url).startswith(f"retention {newer}\n")
    run_successfully("gc", url)
    assert (run_successfully("history", url) == "") == (newer == "0s")


@pytest.mark.emulator_only
def test_server_error_for_one_snapshot_does_not_prevent_an_export(store, url, tmp_path):
    content = import_generated_file(url, tmp_path, 1)
    run_successfully("snapshot", "create", url, "damaged")
    store.add_rule("error", operation="GetObject", key_contains="snapshots/damaged", status=500)
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content}


@pytest.mark.emulator_only
@pytest.mark.without_history
def test_outage_after_the_listings_does_not_skip_the_check(store, url, cleanup, tmp_path):
    """The outage exceeds the 30 s of retries for the only evidence."""
    import_generated_file(url, tmp_path, 1)
    older_manifest = store.get_object(MANIFEST_KEY)
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    run_successfully("snapshot", "create", url, "newer")
    store.put_object(MANIFEST_KEY, older_manifest)
    # The last writer's heartbeat would show the rollback too.
    store.delete_object("volume/heartbeat")
    rule = store.add_rule("error", operation="GetObject", key_contains="snapshots/newer")
    process = start_command(cleanup, "verify", url)
    rule.wait_until_triggered()
    with store.add_rule("error", operation="GetObject"), rule:
        time.sleep(40)
    assert "rolled back" in process.communicate()[1]
