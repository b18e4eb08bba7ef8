"""A store that refuses each PUT for lack of space, and serves all other requests."""

import math
import os
import time
from collections import Counter

import pytest

import pailfs
from e2e.commands import (
    export_files,
    generate_database_bytes,
    get_status,
    run_expecting_error,
    run_successfully,
    select_newest_point,
)
from e2e.support import wait_until, write_file
from testkit.aws_mocks import MockServer, build_s3_error, forward_request
from testkit.mount import Mount

QUOTA_ERROR = build_s3_error(400, "XMinioAdminBucketQuotaExceeded")
BLOCK_COUNT = 8
VERSION_COUNT = 3
NEWEST_FILES = {"x.duckdb": generate_database_bytes(BLOCK_COUNT, VERSION_COUNT - 1)}


@pytest.fixture
def quota(store, cleanup, monkeypatch):
    """The endpoint of every command. Refuses a PUT while the bucket exceeds `max_bytes`."""

    def handle_request(request):
        # On MinIO, the usage takes a listing, which would delay the 50 PUTs of a probe by seconds.
        is_limited = request.method == "PUT" and server.max_bytes < math.inf
        if is_limited and store.get_usage().stored_bytes > server.max_bytes:
            return QUOTA_ERROR
        return forward_request(request, store.get_endpoint())

    server = MockServer(handle_request)
    server.max_bytes = math.inf
    monkeypatch.setenv("AWS_ENDPOINT_URL", server.endpoint)
    return cleanup.enter_context(server)


@pytest.fixture
def full_url(store, url, quota, tmp_path, monkeypatch):
    """A volume whose history exceeds the quota. No request of its imports is left in `quota`."""
    with monkeypatch.context() as patch:
        patch.setenv("AWS_ENDPOINT_URL", store.get_endpoint())
        for seed in range(VERSION_COUNT):
            (tmp_path / "x.duckdb").write_bytes(generate_database_bytes(BLOCK_COUNT, seed))
            run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    quota.max_bytes = store.get_usage().stored_bytes / 2
    return url


@pytest.fixture
def start_reader(url, quota, cleanup, tmp_path):
    def start(*options):
        mount = Mount(url, tmp_path / "reader", options=["--cache-size=0", *options])
        return cleanup.enter_context(mount)

    return start


def list_reader_leases(url):
    return [lease for lease in get_status(url)["leases"] if not lease["is_writer"]]


def test_full_store_is_exported_and_verified(full_url, tmp_path):
    assert export_files(full_url, tmp_path / "newest") == NEWEST_FILES
    assert export_files(full_url, tmp_path / "now", "--at=now") == NEWEST_FILES
    assert export_files(full_url, tmp_path / "point", select_newest_point(full_url)) == NEWEST_FILES
    assert "is intact" in run_successfully("verify", full_url)


def test_reader_takes_its_lease_once_there_is_room(full_url, quota, start_reader, start_mount):
    reader = start_reader()
    assert "QuotaExceeded" in str(reader.get_status()["task_errors"]["lease"])
    with (reader.latest / "x.duckdb").open("rb", buffering=0) as stream:
        quota.max_bytes = math.inf
        wait_until(lambda: reader.get_status()["task_errors"]["lease"]["recovered"])
        assert len(list_reader_leases(full_url)) == 1
        run_successfully("retention", full_url, "0s")
        writer = start_mount("writer", writer=True)
        write_file(writer.latest / "x.duckdb", os.urandom(1000))
        writer.unmount()
        run_successfully("gc", full_url)
        assert stream.readall() == NEWEST_FILES["x.duckdb"]


def test_snapshot_without_a_lease_expires_when_it_is_superseded(
    full_url, start_reader, start_mount
):
    """The writer has another endpoint, which accepts its requests."""
    reader = start_reader()
    writer = start_mount("writer", writer=True)
    wait_until(lambda: reader.get_status()["epoch"] == VERSION_COUNT + 1)
    with (reader.latest / "x.duckdb").open("rb", buffering=0) as stream:
        write_file(writer.latest / "other", b"content")
        # A lookup below `latest` could race the expiry, and fail too.
        wait_until(lambda: "other" in reader.get_status()["files"])
        with pytest.raises(OSError, match="Input/output error"):
            stream.readall()
    assert "has expired" in reader.get_status()["last_read_error"]
    # Each further version would expire the newest snapshot too.
    writer.unmount()
    last_version = get_status(full_url)["manifest_version"]
    wait_until(lambda: reader.get_status()["manifest_version"] == last_version)
    assert (reader.latest / "other").read_bytes() == b"content"
    assert (reader.latest / "x.duckdb").read_bytes() == NEWEST_FILES["x.duckdb"]


def test_running_reader_outlasts_its_lease(full_url, quota, start_reader):
    quota.max_bytes = math.inf
    reader = start_reader("--lease-duration=12s")
    with (reader.latest / "x.duckdb").open("rb", buffering=0) as stream:
        quota.max_bytes = 0

        def has_lease_expired():
            assert os.pread(stream.fileno(), 100, 0) == NEWEST_FILES["x.duckdb"][:100]
            return all(lease["age_seconds"] > 15 for lease in list_reader_leases(full_url))

        wait_until(has_lease_expired)
        assert stream.readall() == NEWEST_FILES["x.duckdb"]


def test_named_snapshot_needs_a_stored_lease(full_url, quota):
    """The store has room again as soon as it has refused the lease."""
    quota.max_bytes, handle_request = math.inf, quota.handle

    def refuse_only_leases(request):
        is_refused = request.method == "PUT" and "/leases/" in request.path
        return QUOTA_ERROR if is_refused else handle_request(request)

    quota.handle = refuse_only_leases
    assert "the store was full" in run_expecting_error("snapshot", "create", full_url, "name")
    assert run_successfully("snapshot", "list", full_url) == ""


def test_lower_retention_makes_room_for_itself(store, full_url, quota, tmp_path):
    assert run_successfully("retention", full_url, "0s").startswith("retention 0s")
    assert store.get_usage().stored_bytes < quota.max_bytes
    assert run_successfully("retention", full_url).startswith("retention 0s")
    assert export_files(full_url, tmp_path / "out") == NEWEST_FILES


@pytest.mark.parametrize("refused_key", ["history-summary", "manifest"])
def test_lower_retention_makes_room_in_a_nearly_full_store(
    store, full_url, quota, tmp_path, refused_key
):
    """The remaining space suffices for the probes, and not for `refused_key`."""
    max_bytes, handle_request = quota.max_bytes, quota.handle
    quota.max_bytes = math.inf

    def refuse_large_objects(request):
        is_large = request.method == "PUT" and request.path.endswith((refused_key, "manifest"))
        is_refused = is_large and store.get_usage().stored_bytes > max_bytes
        return QUOTA_ERROR if is_refused else handle_request(request)

    quota.handle = refuse_large_objects
    run_successfully("gc", full_url)
    assert run_successfully("retention", full_url, "0s").startswith("retention 0s")
    assert store.get_usage().stored_bytes < max_bytes
    assert export_files(full_url, tmp_path / "out") == NEWEST_FILES


def test_lower_retention_makes_room_for_a_writer_that_cannot_collect(
    store, full_url, quota, start_mount
):
    """The remaining space suffices for the new settings."""
    max_bytes, quota.max_bytes = quota.max_bytes, math.inf
    start_mount("writer", writer=True, options=["--maintenance-interval=24h"])
    wait_until(lambda: store.list_objects("volume/leases/"))
    store.add_rule("pause", client="writer", method="PUT")
    run_successfully("retention", full_url, "0s")
    assert store.get_usage().stored_bytes < max_bytes


def test_lower_retention_collects_again_once_a_lease_has_ended(
    store, full_url, quota, start_reader
):
    max_bytes, quota.max_bytes, handle_request = quota.max_bytes, math.inf, quota.handle
    oldest_version = min(point["version"] for point in pailfs.history(full_url))
    start_reader(f"--at-version={oldest_version}").kill()
    quota.max_bytes = max_bytes

    def end_lease_after_collection(request):
        is_race = request.method == "PUT" and "if-none-match" in map(str.lower, request.headers)
        if is_race and "/probes/" in request.path and not store.list_objects("volume/history/"):
            for key in store.list_objects("volume/leases/"):
                store.delete_object(key)
        return handle_request(request)

    quota.handle = end_lease_after_collection
    assert run_successfully("retention", full_url, "0s").startswith("retention 0s")


def test_lower_retention_does_not_wait_for_probes_on_a_full_disk(full_url, quota):
    """Unlike a quota, a full disk is retried. A request is repeated over 150 times in 30 s."""
    handle_request, refusal_counts = quota.handle, Counter()

    def refuse_as_full_disk(request):
        if (reply := handle_request(request)) is not QUOTA_ERROR:
            return reply
        refusal_counts[request.path, request.body] += "/probes/" in request.path
        return build_s3_error(507, "XMinioStorageFull")

    quota.handle = refuse_as_full_disk
    assert run_successfully("retention", full_url, "0s").startswith("retention 0s")
    assert 0 < max(refusal_counts.values()) < 100


def test_change_of_the_commit_window_waits_for_space_on_a_full_disk(store, full_url, quota):
    """Unlike a change of the retention, which stops waiting within 4 s, it cannot make room."""
    put_times = []

    def refuse_puts_for_five_seconds(request):
        if request.method == "PUT":
            put_times.append(time.monotonic())
            if time.monotonic() < put_times[0] + 5:
                return build_s3_error(507, "XMinioStorageFull")
        return forward_request(request, store.get_endpoint())

    quota.handle = refuse_puts_for_five_seconds
    assert "commit window 2h" in run_successfully("retention", full_url, "--commit-window=2h")


def test_retention_that_frees_nothing_names_the_remedy(full_url):
    assert "pailfs retention URL 0s" in run_expecting_error("retention", full_url, "1h")


def test_delete_makes_room_for_its_tombstone(store, full_url):
    store.put_object(f"volume/probes/{0:016x}", b"a late PUT of an earlier writer's probe")
    run_successfully("delete", full_url, "--yes")
    assert list(store.list_objects()) == ["volume/manifest"]


def test_delete_keeps_the_history_of_a_writer_that_it_cannot_ask(full_url, start_mount):
    start_mount("writer", writer=True)
    history = run_successfully("history", full_url)
    assert "pailfs retention URL 0s" in run_expecting_error("delete", full_url, "--yes")
    assert run_successfully("history", full_url).startswith(history)
