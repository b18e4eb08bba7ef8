"""Leases of named snapshots, leases that cannot be renewed, and how the status reports them."""

import json
import os

import pytest

from e2e.commands import (
    get_status,
    import_generated_file,
    list_log_keys,
    read_directory,
    run_successfully,
    start_command,
)
from e2e.metrics_client import METRICS_OPTIONS, get_health, get_health_state, send_request
from e2e.support import wait_until, write_file

LEASE_SECONDS = 12
READER_OPTIONS = [*METRICS_OPTIONS, f"--lease-duration={LEASE_SECONDS}s", "--cache-size=0"]
EIO_MESSAGE = "Input/output error"


@pytest.fixture
def snapshot_content(url, tmp_path):
    """The content of x.duckdb, both in the newest version and in the snapshot `old`."""
    content = import_generated_file(url, tmp_path, 16)
    run_successfully("snapshot", "create", url, "old")
    return content


@pytest.fixture
def snapshot_log_key(store, snapshot_content, start_mount):
    """Replaces x.duckdb, and returns the key of an object that only the snapshot `old` needs."""
    key = list_log_keys(store)[0]
    replace_content(start_mount, len(snapshot_content))
    return key


def replace_content(start_mount, size):
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "x.duckdb", os.urandom(size))
    writer.unmount()


def delete_snapshot_and_collect(url):
    run_successfully("snapshot", "delete", url, "old")
    run_successfully("gc", url)


def get_lease_remaining(mount):
    return json.loads((mount.mountpoint / "freshness.json").read_bytes())["lease_remaining_seconds"]


def is_latest_refused(mount):
    try:
        list(mount.latest.iterdir())
    except OSError as error:
        assert EIO_MESSAGE in str(error)
        return True
    return False


def is_read_refused(mount, stream):
    """Fails if a read succeeds after the lease has ended."""
    remaining_seconds = get_lease_remaining(mount)
    try:
        os.pread(stream.fileno(), 100, 0)
    except OSError as error:
        assert EIO_MESSAGE in str(error)
        return True
    assert remaining_seconds > 0
    return False


def test_mount_outlives_its_named_snapshot_and_protects_only_that_version(
    store, url, snapshot_content, snapshot_log_key, start_mount
):
    store.add_rule("black_hole", client="reader", key_contains="logs/")
    mount = start_mount("reader", options=["--snapshot=old", "--cache-size=0"])
    later_log_keys = set(list_log_keys(store)[:2]) - {snapshot_log_key}
    replace_content(start_mount, len(snapshot_content))
    delete_snapshot_and_collect(url)
    assert snapshot_log_key in store.list_objects()
    assert not later_log_keys & store.list_objects().keys()
    store.release_all_rules()
    assert (mount.latest / "x.duckdb").read_bytes() == snapshot_content
    mount.unmount()
    run_successfully("gc", url)
    assert snapshot_log_key not in store.list_objects()


@pytest.mark.parametrize("command", ["export", "verify", "restore"])
def test_command_outlives_its_named_snapshot(
    store, url, snapshot_content, snapshot_log_key, cleanup, tmp_path, command
):
    output_directory = tmp_path / "out"
    arguments = {
        "export": [output_directory, "--snapshot=old"],
        "verify": ["--snapshot=old"],
        "restore": ["old"],
    }[command]
    with store.add_rule("pause", method="GET", key_contains=snapshot_log_key) as rule:
        process = start_command(cleanup, command, url, *arguments)
        rule.wait_until_triggered()
        delete_snapshot_and_collect(url)
    _, error_output = process.communicate(timeout=60)
    assert process.returncode == 0, error_output
    assert not store.list_objects("volume/leases/")
    if command == "restore":
        run_successfully("export", url, output_directory)
    if command != "verify":
        assert read_directory(output_directory) == {"x.duckdb": snapshot_content}


def test_round_that_listed_the_leases_earlier_spares_a_deleted_snapshot_in_use(
    store, url, snapshot_log_key, start_mount, cleanup, monkeypatch
):
    with store.add_rule("pause", client="gc", key_contains="snapshots/") as rule:
        with monkeypatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("gc"))
            collector = start_command(cleanup, "gc", url)
        rule.wait_until_triggered()
        start_mount("reader", options=["--snapshot=old"])
        run_successfully("snapshot", "delete", url, "old")
    assert collector.wait(60) == 0
    assert snapshot_log_key in store.list_objects()


@pytest.mark.parametrize("is_deleted", [False, True], ids=["kept", "deleted"])
def test_named_snapshot_is_readable_after_its_lease_only_if_it_still_exists(
    store, url, snapshot_content, start_mount, is_deleted
):
    mount = start_mount("reader", options=[*READER_OPTIONS, "--snapshot=old"])
    with store.add_rule("reset", client="reader"):
        wait_until(lambda: get_lease_remaining(mount) == 0)
        # The mount has downloaded no chunk in the middle of the file.
        with (
            (mount.latest / "x.duckdb").open("rb", buffering=0) as stream,
            pytest.raises(OSError, match=EIO_MESSAGE),
        ):
            os.pread(stream.fileno(), 100, len(snapshot_content) // 2)
        assert "has expired" in mount.get_status()["last_read_error"]
        if is_deleted:
            run_successfully("snapshot", "delete", url, "old")
    if is_deleted:
        wait_until(lambda: get_health_state(mount) == (503, "failed"))
        assert "has expired" in get_health(mount)[1]["error"]
        assert is_latest_refused(mount)
    else:
        wait_until(lambda: get_health_state(mount) == (200, "ok"))
        assert (mount.latest / "x.duckdb").read_bytes() == snapshot_content


@pytest.mark.parametrize("options", [[], ["--snapshot=old"]], ids=["newest", "named"])
def test_reader_that_cannot_renew_hands_out_nothing_while_its_lease_is_still_valid(
    store, snapshot_content, start_mount, options
):
    mount = start_mount("reader", options=[*READER_OPTIONS, *options])
    with (
        (mount.latest / "x.duckdb").open("rb") as stream,
        store.add_rule("error", client="reader", method="PUT", status=403),
    ):
        wait_until(lambda: is_latest_refused(mount))
        assert get_lease_remaining(mount) < LEASE_SECONDS
        assert stream.read() == snapshot_content
        assert "lease cannot be renewed" in mount.get_status()["last_read_error"]
        status_code, health = get_health(mount)
        assert (status_code, health["state"]) == (503, "degraded")
        assert "denied" in health["error"]
    wait_until(lambda: get_health_state(mount) == (200, "ok"))
    assert not is_latest_refused(mount)


def test_reader_fails_once_its_lease_has_ended_and_recovers(store, snapshot_content, start_mount):
    mount = start_mount("reader", options=READER_OPTIONS)
    with (mount.latest / "x.duckdb").open("rb", buffering=0) as stream:
        assert os.pread(stream.fileno(), 100, 0) == snapshot_content[:100]
        with store.add_rule("error", client="reader", status=403):
            # A refusal is no outage, so a new client gets no snapshot without the whole lease.
            wait_until(lambda: is_latest_refused(mount))
            assert get_lease_remaining(mount) < LEASE_SECONDS
            wait_until(lambda: is_read_refused(mount, stream))
            assert get_lease_remaining(mount) == 0
            assert is_latest_refused(mount)
            with pytest.raises(OSError, match=EIO_MESSAGE):
                os.pread(stream.fileno(), 100, 0)
            status = mount.get_status()
            assert "has expired" in status["last_read_error"]
            assert "has expired" in status["error"]
        wait_until(lambda: get_health_state(mount) == (200, "ok"))
        # The volume has not changed, so the new lease covers the open snapshot too.
        assert stream.readall() == snapshot_content


def test_collected_snapshot_is_reported_as_expired(store, snapshot_content, url, start_mount):
    run_successfully("snapshot", "delete", url, "old")
    log_key = list_log_keys(store)[0]
    mount = start_mount("reader", options=READER_OPTIONS)
    with (mount.latest / "x.duckdb").open("rb", buffering=0) as stream:
        mount.pause()
        replace_content(start_mount, len(snapshot_content))
        wait_until(lambda: run_successfully("gc", url) and log_key not in store.list_objects())
        mount.resume()
        with pytest.raises(OSError, match=EIO_MESSAGE):
            os.pread(stream.fileno(), 100, len(snapshot_content) // 2)
    assert "has expired" in mount.get_status()["last_read_error"]


def test_health_warns_before_a_client_loses_its_snapshot(snapshot_content, start_mount):
    """The warning lasts for the last third of the lease, in which all of these checks must run."""
    lease_seconds = 45
    options = [*METRICS_OPTIONS, f"--lease-duration={lease_seconds}s", "--cache-size=0"]
    mount = start_mount("reader", options=options)
    with (mount.latest / "x.duckdb").open("rb") as stream:
        replace_content(start_mount, 100)
        wait_until(lambda: get_health_state(mount) == (503, "degraded"))
        assert stream.read() == snapshot_content
        status = mount.get_status()
        assert "must reopen" in status["error"]
        assert status["oldest_open_snapshot_age_seconds"] > lease_seconds / 2
        assert "pailfs_oldest_open_snapshot_age_seconds{" in send_request(mount, "/metrics")[1]
        assert "oldest open" in run_successfully("status", mount.mountpoint)
    wait_until(lambda: mount.get_status()["oldest_open_snapshot_age_seconds"] is None)
    assert get_health_state(mount) == (200, "ok")


def test_status_shows_unsynced_bytes(start_mount):
    mount = start_mount("writer", writer=True, options=METRICS_OPTIONS)
    with (mount.latest / "data").open("wb", buffering=0) as stream:
        stream.write(os.urandom(1_000_000))
        unsynced_bytes = get_status(mount.mountpoint)["unsynced_bytes"]
        assert unsynced_bytes >= 1_000_000
        assert "unsynced" in run_successfully("status", mount.mountpoint)
        lines = send_request(mount, "/metrics")[1].splitlines()
        [sample] = [line for line in lines if line.startswith("pailfs_unsynced_bytes{")]
        assert sample.endswith(f" {unsynced_bytes}")
        os.fsync(stream.fileno())
        assert mount.get_status()["unsynced_bytes"] == 0


@pytest.mark.emulator_only
@pytest.mark.parametrize(
    ("elapsed_seconds", "is_same_boot", "lease_count"),
    [(70, True, 0), (0, True, 1), (70, False, 1)],
    ids=["one-machine", "clock-step", "two-machines"],
)
def test_second_run_of_gc_expires_a_lease(
    store, url, snapshot_content, start_mount, elapsed_seconds, is_same_boot, lease_count
):
    """The lease has a lifetime of 66 s. `gc` itself waits for one of up to 60 s."""
    start_mount("reader", options=["--lease-duration=48s"]).kill()
    assert json.loads(run_successfully("gc", url, "--json"))["overdue_leases"] == 0
    [lease_key] = store.list_objects("volume/leases/")
    # These stand for the time that passes on the collector's clocks until the next run.
    marker_key = lease_key.replace("leases/", "probes/")
    renewal, monotonic, wall, boot_id = store.get_object(marker_key).decode().split()
    times = [str(int(time) - elapsed_seconds * 1000) for time in (monotonic, wall)]
    fields = [renewal, *times, boot_id if is_same_boot else "other"]
    store.put_object(marker_key, " ".join(fields).encode())
    store.set_clock_offset(70)
    run_successfully("gc", url)
    assert len(get_status(url)["leases"]) == lease_count
