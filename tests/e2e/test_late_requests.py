"""A late PUT stores an object again after its deletion. MinIO accepts even one with `If-Match`."""

import pytest

from e2e.commands import (
    export_files,
    get_status,
    import_generated_file,
    run_expecting_error,
    run_successfully,
    select_newest_point,
)
from e2e.support import wait_until, write_file
from golden.upload import upload_golden_volume
from testkit.mount import get_previous_release_binary
from testkit.programs import get_first_format_2_binary

MANIFEST_KEY = "volume/manifest"
WITHOUT_MAINTENANCE = ["--maintenance-interval=24h"]


def delay_request(store, key, **selection):
    return store.add_rule("apply_late", method="PUT", key_contains=key, count=1, **selection)


def apply_request(rule):
    rule.release_requests()
    rule.wait_until_completed()


@pytest.mark.without_history
@pytest.mark.parametrize("sender", ["commit", "settings"])
def test_recreated_manifest_is_refused_although_its_sender_has_ended(
    store, url, start_mount, tmp_path, sender
):
    writer = start_mount("writer", writer=True, options=WITHOUT_MAINTENANCE)
    rule = delay_request(store, MANIFEST_KEY, client="writer" if sender == "commit" else "default")
    write_file(writer.latest / "data", b"older")
    if sender == "settings":
        run_successfully("retention", url, "--min-age=1h")
    run_successfully("snapshot", "create", url, "older")
    reader = start_mount("reader")
    assert (reader.latest / "data").read_bytes() == b"older"
    # The reader sees neither the later commit nor the missing manifest.
    with store.add_rule("error", client="reader") as outage:
        outage.wait_until_triggered()
        write_file(writer.latest / "data", b"newer")
        writer.kill()
        store.delete_object(MANIFEST_KEY)
        apply_request(rule)
    is_recreated = bool(store.list_objects(MANIFEST_KEY))
    assert is_recreated == (store.kind == "minio")
    for command in (["export", url, tmp_path / "refused"], ["gc", url], ["repair", url]):
        assert ("rolled back: owner" in run_expecting_error(*command)) == is_recreated
    wait_until(lambda: "pailfs repair" in (reader.get_status()["error"] or ""))
    with pytest.raises(RuntimeError, match=r"rolled back|not empty"):
        start_mount("refused", writer=True)
    run_successfully("restore", url, "older")
    assert export_files(url, tmp_path / "out") == {"data": b"older"}


@pytest.mark.parametrize("request_indexes", [[0], [1], [0, 1]])
def test_deleted_restore_point_stays_deleted(store, url, tmp_path, request_indexes):
    rules = [delay_request(store, "history/", skip=index) for index in request_indexes]
    import_generated_file(url, tmp_path, 1)
    run_successfully("retention", url, "0s")
    run_successfully("gc", url)
    run_successfully("retention", url, "24h")
    for rule in rules:
        apply_request(rule)
    assert run_successfully("history", url) == ""
    assert "has no restore point" in run_expecting_error("verify", url, "--at=1h")
    run_successfully("gc", url)
    assert store.list_objects("volume/history/") == {}


def test_idle_writer_replaces_its_deleted_restore_point(url, start_mount, tmp_path):
    writer = start_mount("writer", writer=True, options=["--maintenance-interval=500ms"])
    write_file(writer.latest / "data", b"content")
    for _ in range(2):
        run_successfully("retention", url, "0s")
        wait_until(lambda: not run_successfully("history", url))
        run_successfully("retention", url, "24h")
        wait_until(lambda: run_successfully("history", url))
    assert export_files(url, tmp_path / "out", select_newest_point(url)) == {"data": b"content"}


@pytest.mark.without_history
@pytest.mark.parametrize("request_index", [0, 1], ids=["first", "renewal"])
def test_lease_of_a_closed_reader_protects_nothing(
    store, url, start_mount, tmp_path, request_index
):
    import_generated_file(url, tmp_path, 8)
    log_keys = store.list_objects("volume/logs/").keys()
    rule = delay_request(store, "leases/", client="reader", skip=request_index)
    reader = start_mount("reader", options=["--lease-duration=90s"])
    rule.wait_until_triggered()
    reader.unmount()
    apply_request(rule)
    assert get_status(url)["leases"] == []
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "x.duckdb", b"replaced")
    writer.unmount()
    run_successfully("gc", url)
    assert not log_keys & store.list_objects("volume/logs/").keys()
    assert all("/released-" in key for key in store.list_objects("volume/leases/"))


@pytest.mark.parametrize("next_command", [["gc"], ["retention", "--min-age=1h"]])
def test_recreated_manifest_gets_its_newest_settings_back(store, url, tmp_path, next_command):
    import_generated_file(url, tmp_path, 1)
    rule = delay_request(store, MANIFEST_KEY)
    run_successfully("retention", url, "0s")
    older_manifest = store.get_object(MANIFEST_KEY)
    run_successfully("retention", url, "7d")
    history = run_successfully("history", url)
    store.delete_object(MANIFEST_KEY)
    apply_request(rule)
    if store.kind != "minio":
        store.put_object(MANIFEST_KEY, older_manifest)
    run_successfully(next_command[0], url, *next_command[1:])
    assert run_successfully("history", url) == history != ""
    assert run_successfully("retention", url).startswith("retention 168h\n")


@pytest.mark.requires("previous-release")
@pytest.mark.parametrize("binary", [get_previous_release_binary(), get_first_format_2_binary()])
def test_recreated_manifest_of_an_earlier_release_is_refused(
    store, url, start_mount, tmp_path, binary
):
    older = start_mount("older", writer=True, binary=binary, options=WITHOUT_MAINTENANCE)
    rule = delay_request(store, MANIFEST_KEY, client="older")
    write_file(older.latest / "data", b"older")
    older.kill()
    reader = start_mount("reader")
    assert (reader.latest / "data").read_bytes() == b"older"
    with store.add_rule("error", client="reader") as outage:
        outage.wait_until_triggered()
        writer = start_mount("writer", writer=True, options=WITHOUT_MAINTENANCE)
        write_file(writer.latest / "data", b"newer")
        writer.kill()
        store.delete_object(MANIFEST_KEY)
        apply_request(rule)
    error = run_expecting_error("export", url, tmp_path / "refused")
    assert ("rolled back: owner" in error) == (store.kind == "minio")
    wait_until(lambda: "pailfs repair" in (reader.get_status()["error"] or ""))


@pytest.mark.emulator_only
def test_refused_read_of_a_missing_record_blocks_nothing(store, url, start_mount, tmp_path):
    """Some stores answer 403 for a missing key if the policy limits listings to a prefix."""
    upload_golden_volume(store, "format-1")
    owner_rule = store.add_rule("error", operation="GetObject", key_contains="/owner", status=403)
    reader = start_mount("reader")
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "data", b"content")
    wait_until(lambda: (reader.latest / "data").exists())
    assert reader.get_status()["error"] is None and owner_rule.get_status().triggered_count > 0
    writer.unmount()
    run_successfully("upgrade", url)
    start_mount("successor", writer=True).unmount()
    run_successfully("gc", url)
    store.add_rule("error", operation="GetObject", key_contains="history-summary", status=403)
    assert "access denied" in run_expecting_error("history", url)
    store.delete_object("volume/history-summary")
    assert export_files(url, tmp_path / "out", "--at=now")["data"] == b"content"


def test_summary_of_a_deleted_volume_hides_no_restore_point(store, url, tmp_path):
    import_generated_file(store.get_url("other"), tmp_path, 1)
    run_successfully("retention", store.get_url("other"), "0s")
    run_successfully("gc", store.get_url("other"))
    # The `delete` of an earlier release keeps this object.
    store.put_object("volume/history-summary", store.get_object("other/history-summary"))
    content = import_generated_file(url, tmp_path, 1)
    store.delete_object(MANIFEST_KEY)
    run_successfully("restore", url, "--at=now")
    assert export_files(url, tmp_path / "out") == {"x.duckdb": content}
