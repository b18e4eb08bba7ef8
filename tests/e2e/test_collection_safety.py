"""Collection after a rollback of the manifest, and maintenance that keeps failing."""

import os

import pytest

from e2e.commands import (
    export_files,
    flip_bits,
    import_generated_file,
    list_log_keys,
    run_expecting_error,
    run_successfully,
)
from e2e.metrics_client import METRICS_OPTIONS, get_health, get_health_state
from e2e.support import read_bucket, wait_until, write_file

MANIFEST_KEY = "volume/manifest"
# On MinIO, this object shows every rollback.
OWNER_KEY = "volume/owner"
WRITER_OPTIONS = [*METRICS_OPTIONS, "--maintenance-interval=500ms"]
RECORD_DAMAGES = {
    "magic": lambda body: flip_bits(body, [0]),
    "payload": lambda body: flip_bits(body, [40]),
    "header": lambda body: bytes(16) + body[16:],
    "empty": lambda body: b"",
}


def write_content(start_mount):
    """Replaces x.duckdb in a new epoch, and returns its content."""
    writer, content = start_mount("writer", writer=True), os.urandom(3_000_000)
    write_file(writer.latest / "x.duckdb", content)
    writer.unmount()
    return content


def check_that_nothing_continues(store, url, start_mount, evidence_key):
    objects = read_bucket(store)
    with pytest.raises(RuntimeError, match=f"rolled back: {evidence_key}"):
        start_mount("refused", writer=True)
    assert f"rolled back: {evidence_key}" in run_expecting_error("gc", url)
    remaining = {key: body for key, body in read_bucket(store).items() if "/probes/" not in key}
    assert remaining == objects


@pytest.fixture
def first_manifest(store, url, tmp_path):
    """The manifest of the named snapshot `first`."""
    import_generated_file(url, tmp_path, 16)
    run_successfully("snapshot", "create", url, "first")
    return store.get_object(MANIFEST_KEY)


def test_newer_named_snapshot_survives_a_rollback(
    store, url, first_manifest, start_mount, tmp_path
):
    content = write_content(start_mount)
    run_successfully("snapshot", "create", url, "newer")
    newest_manifest = store.get_object(MANIFEST_KEY)
    store.put_object(MANIFEST_KEY, first_manifest)
    check_that_nothing_continues(store, url, start_mount, "snapshots/newer")
    assert export_files(url, tmp_path / "out", "--snapshot=newer") == {"x.duckdb": content}
    store.put_object(MANIFEST_KEY, newest_manifest)
    assert (start_mount("writer", writer=True).latest / "x.duckdb").read_bytes() == content


def test_newer_lease_shows_a_rollback_until_it_is_deleted(store, url, first_manifest, start_mount):
    write_content(start_mount)
    start_mount("reader").kill()
    [lease_key] = store.list_objects("volume/leases/")
    store.put_object(MANIFEST_KEY, first_manifest)
    check_that_nothing_continues(store, url, start_mount, lease_key.removeprefix("volume/"))
    store.delete_object(lease_key)
    store.delete_object(OWNER_KEY)
    write_content(start_mount)


def test_rollback_is_detected_after_the_versions_have_caught_up(
    store, url, first_manifest, start_mount
):
    """The snapshot is absent while writers continue, as if they did not check for a rollback."""
    write_content(start_mount)
    run_successfully("snapshot", "create", url, "newer")
    record = store.get_object("volume/snapshots/newer")
    store.delete_object("volume/snapshots/newer")
    store.delete_object(OWNER_KEY)
    store.put_object(MANIFEST_KEY, first_manifest)
    for _ in range(3):
        write_content(start_mount)
    writer = start_mount("running", writer=True, options=WRITER_OPTIONS)
    store.put_object("volume/snapshots/newer", record)
    wait_until(lambda: get_health_state(writer) == (503, "failed"))
    assert "rolled back: snapshots/newer" in get_health(writer)[1]["error"]
    assert "rolled back: snapshots/newer" in run_expecting_error("gc", url)


@pytest.mark.parametrize("body", [b"", b"Keep these for a year.\n"], ids=["empty", "text"])
def test_foreign_object_below_the_snapshots_is_ignored(store, url, start_mount, tmp_path, body):
    import_generated_file(url, tmp_path, 16)
    log_key = list_log_keys(store)[0]
    store.put_object("volume/snapshots/.keep", b"")
    store.put_object("volume/snapshots/notes/README.txt", body)
    write_content(start_mount)
    run_successfully("gc", url)
    assert log_key not in store.list_objects()
    assert run_successfully("snapshot", "list", url) == ""
    assert store.get_object("volume/snapshots/notes/README.txt") == body


@pytest.mark.usefixtures("first_manifest")
@pytest.mark.parametrize("damage", RECORD_DAMAGES)
def test_damaged_snapshot_stops_collection_and_fails_the_health_check(
    store, url, start_mount, damage
):
    key, log_key = "volume/snapshots/first", list_log_keys(store)[0]
    store.put_object(key, RECORD_DAMAGES[damage](store.get_object(key)))
    writer = start_mount("writer", writer=True, options=WRITER_OPTIONS)
    write_file(writer.latest / "x.duckdb", b"replaced")
    wait_until(lambda: get_health_state(writer) == (503, "degraded"))
    assert "collection keeps failing: object snapshots/first" in get_health(writer)[1]["error"]
    assert log_key in store.list_objects()
    run_successfully("snapshot", "delete", url, "first")
    wait_until(lambda: get_health_state(writer) == (200, "ok"))
    wait_until(lambda: log_key not in store.list_objects())


def test_flush_whose_uploads_are_refused_fails_the_health_check(store, start_mount):
    """Each commit fits in the manifest, and their merged layer needs a table."""
    writer = start_mount("writer", writer=True, options=[*WRITER_OPTIONS, "--sync-timeout=9s"])
    with store.add_rule("error", method="PUT", key_contains="tables/", status=403) as rule:
        for index in range(8):
            write_file(writer.latest / str(index), b"x" * (100 * 256 * 1024))
        rule.wait_until_triggered()
        wait_until(lambda: get_health_state(writer) == (503, "degraded"))
        assert "flush keeps failing" in get_health(writer)[1]["error"]
    wait_until(lambda: get_health_state(writer) == (200, "ok"))
