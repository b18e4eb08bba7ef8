"""A time that is later than the restore point that it selects."""

import shlex
from datetime import UTC, datetime, timedelta

import pytest

import pailfs
from e2e.commands import export_files, run_expecting_error, run_successfully, start_command
from e2e.support import wait_until, write_file
from testkit.mount import run_pailfs

MANIFEST_KEY = "volume/manifest"
# Less than the distance of two listed times, and no offset between points of one listed time.
TIME_OFFSET = timedelta(microseconds=500)


@pytest.fixture
def commit_window():
    """Within the window, a time selects a commit. A test can set this by a parameter."""
    return "0s"


@pytest.fixture
def point_time(url, start_mount, commit_window):
    """The time of the newest restore point, in which x.bin is `first`."""
    mount = start_mount("first", writer=True, options=["--maintenance-interval=24h"])
    run_successfully("retention", url, "--commit-window", commit_window)
    write_file(mount.latest / "x.bin", b"first")
    mount.unmount()
    point_time = pailfs.history(url)[-1]["time"]
    # The listed time is rounded up, and a later point must not share it.
    wait_until(lambda: datetime.now(UTC) > point_time + timedelta(milliseconds=2))
    return point_time


@pytest.fixture
def start_second_writer(store, start_mount):
    """Starts a writer that commits `second`. The returned rule pauses its restore points."""

    def start():
        rule = store.add_rule("pause", client="second", method="PUT", key_contains="history/")
        mount = start_mount("second", writer=True, options=["--maintenance-interval=24h"])
        write_file(mount.latest / "x.bin", b"second")
        return mount, rule

    return start


def test_restore_names_a_gap_and_fences_no_one(url, point_time, start_second_writer, tmp_path):
    mount, rule = start_second_writer()
    at = point_time + TIME_OFFSET
    message = run_expecting_error("restore", url, "--at", at.isoformat(), "--fence-writer")
    assert f" and {at:%Y-%m-%dT%H:%M:%S.%fZ}" in message
    assert "--allow-earlier" in message
    with pytest.raises(pailfs.MountError, match="allow_earlier=True"):
        pailfs.restore(url, at=at, fence_writer=True)
    write_file(mount.latest / "x.bin", b"third")

    result = run_pailfs("export", url, tmp_path / "warned", "--at", at.isoformat())
    assert result.returncode == 0
    assert "lacks any commit between" in result.stderr

    pailfs.restore(url, at=at, fence_writer=True, allow_earlier=True)
    rule.release_requests()
    assert export_files(url, tmp_path / "out") == {"x.bin": b"first"}


def test_commands_of_a_refusal_restore_both_ends_of_the_gap(url, point_time, start_mount, tmp_path):
    mount = start_mount("second", writer=True, options=["--maintenance-interval=24h"])
    write_file(mount.latest / "x.bin", b"second")
    mount.unmount()
    message = run_expecting_error("restore", url, "--at", (point_time + TIME_OFFSET).isoformat())
    commands = [shlex.split(line)[1:] for line in message.splitlines() if "pailfs restore" in line]
    for command, content in zip(commands, [b"first", b"second"], strict=True):
        run_successfully(*command)
        assert export_files(url, tmp_path / content.decode()) == {"x.bin": content}


def test_rounded_time_is_not_the_time_of_a_point(url, point_time, start_second_writer, tmp_path):
    """The store cannot show whether the second commit completed during the point's upload."""
    _, rule = start_second_writer()
    at = point_time.replace(microsecond=point_time.microsecond // 1000 * 1000)
    message = run_expecting_error("restore", url, "--at", at.isoformat(), "--fence-writer")
    assert "between the start of its upload and" in message
    pailfs.restore(url, at=point_time, fence_writer=True)
    rule.release_requests()
    assert export_files(url, tmp_path / "out") == {"x.bin": b"first"}


def test_age_is_refused_and_now_is_the_newest_commit(
    url, point_time, start_second_writer, tmp_path
):
    _, rule = start_second_writer()
    assert "--allow-earlier" in run_expecting_error("restore", url, "--at=1ms")
    result = run_pailfs("restore", url, "--at=now", "--fence-writer")
    rule.release_requests()
    assert result.returncode == 0, result.stderr
    assert "lacks" not in result.stderr
    assert export_files(url, tmp_path / "out") == {"x.bin": b"second"}


@pytest.mark.parametrize("commit_window", ["0s", "1h"])
def test_idle_volume_has_no_gap(url, point_time, start_mount):
    start_mount("idle", writer=True).unmount()
    result = run_pailfs("restore", url, "--at", (point_time + timedelta(hours=1)).isoformat())
    assert result.returncode == 0, result.stderr
    assert "lacks" not in result.stderr


@pytest.mark.parametrize("commit_window", ["0s", "1h"])
def test_commit_just_before_the_takeover_is_a_gap(
    store, url, point_time, start_mount, cleanup, monkeypatch, tmp_path
):
    mount = start_mount("second", writer=True, options=["--maintenance-interval=24h"])
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("restore"))
    at = point_time + timedelta(hours=1)
    with store.add_rule("pause", client="restore", method="PUT", key_contains="manifest") as rule:
        process = start_command(cleanup, "restore", url, "--at", at.isoformat(), "--fence-writer")
        rule.wait_until_triggered()
        write_file(mount.latest / "x.bin", b"second")
    assert "--allow-earlier" in process.communicate()[1]
    assert process.returncode == 1
    assert export_files(url, tmp_path / "out") == {"x.bin": b"second"}
    write_file(mount.latest / "x.bin", b"third")


@pytest.mark.parametrize("commit_window", ["0s", "1h"])
def test_rolled_back_manifest_does_not_pass_for_an_idle_volume(store, url, point_time, start_mount):
    older_manifest = store.get_object(MANIFEST_KEY)
    mount = start_mount("second", writer=True)
    write_file(mount.latest / "x.bin", b"second")
    mount.unmount()
    store.put_object(MANIFEST_KEY, older_manifest)
    at = point_time + TIME_OFFSET
    assert "--allow-earlier" in run_expecting_error("restore", url, "--at", at.isoformat())
    assert store.get_object(MANIFEST_KEY) == older_manifest
