"""What a sync publishes through the kernel, with concurrent calls, signals and timeouts."""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from e2e.commands import read_directory
from e2e.support import wait_until, write_file
from faults.cluster import EIO_MESSAGE, FENCE_NOTICE_SECONDS
from faults.concurrent_syncs import check_concurrent_syncs_and_kill_mount
from testkit.mount import run_pailfs


def test_concurrent_syncs_publish_whole_writes_and_survive_sigkill(cluster):
    check_concurrent_syncs_and_kill_mount(cluster, cluster.start_mount("writer", writer=True))


@pytest.mark.parametrize(
    ("signal_number", "is_file_open"),
    [(signal.SIGTERM, False), (signal.SIGTERM, True), (signal.SIGKILL, True)],
    ids=["sigterm", "sigterm_with_open_file", "sigkill"],
)
def test_signal_publishes_closed_changes_and_no_others(cluster, signal_number, is_file_open):
    writer = cluster.start_mount("writer", writer=True)
    write_file(writer.latest / "first", b"synced")
    synced_version = writer.get_status()["version"]
    (writer.latest / "first").rename(writer.latest / "renamed")
    (writer.latest / "second").write_bytes(b"closed")
    descriptor = os.open(writer.latest / "renamed", os.O_WRONLY)
    os.write(descriptor, b"edited")
    if is_file_open:
        # Otherwise the idle publish would race with the signal.
        wait_until(lambda: writer.get_status()["version"] > synced_version)
    else:
        os.close(descriptor)
        wait_until(lambda: writer.get_status()["open_files"] == 0)
    cluster.store.add_rule("apply_then_drop", method="PUT", key_contains="manifest", count=1)
    writer.process.send_signal(signal_number)
    writer.process.wait(60)
    if is_file_open:
        with suppress(OSError):
            os.close(descriptor)
    expected = {"renamed": b"synced" if is_file_open else b"edited", "second": b"closed"}
    assert read_directory(cluster.start_mount("reader").latest) == expected


def test_sigkill_during_an_idle_publish_publishes_no_closed_change(cluster):
    writer = cluster.start_mount("writer", writer=True)
    write_file(writer.latest / "first", b"synced")
    with cluster.store.add_rule("black_hole", method="PUT", key_contains="manifest") as rule:
        (writer.latest / "first").rename(writer.latest / "renamed")
        (writer.latest / "second").write_bytes(b"closed")
        (writer.latest / "renamed").write_bytes(b"edited")
        rule.wait_until_triggered()
        writer.kill()
    assert read_directory(cluster.start_mount("reader").latest) == {"first": b"synced"}


def test_sync_that_timed_out_appears_whole_and_fails_later_calls(cluster):
    writer = cluster.start_mount("writer", "--sync-timeout=3s", writer=True)
    write_file(writer.latest / "first", b"old")
    (writer.latest / "second").write_bytes(b"closed")
    descriptor = os.open(writer.latest / "first", os.O_WRONLY)
    os.write(descriptor, b"new")
    with (
        cluster.store.add_rule("pause", method="PUT", key_contains="manifest") as rule,
        pytest.raises(OSError, match=EIO_MESSAGE),
    ):
        os.fsync(descriptor)
    rule.wait_until_completed(rule.get_status().triggered_count)
    for operation in (lambda: os.write(descriptor, b"later"), lambda: os.fsync(descriptor)):
        with pytest.raises(OSError, match=EIO_MESSAGE):
            operation()
    with suppress(OSError):
        os.close(descriptor)
    assert run_pailfs("unmount", writer.mountpoint).returncode == 1
    files = read_directory(cluster.start_mount("reader").latest)
    assert files == {"first": b"new", "second": b"closed"}


def test_fenced_mount_without_a_sync_rejects_writes_and_publishes_nothing(cluster):
    old = cluster.start_mount("old", "--maintenance-interval=1h", writer=True)
    write_file(old.latest / "file", b"synced")
    # A close would lead to an idle publish. So the file stays open, and no fork inherits it.
    with ThreadPoolExecutor(1) as pool, cluster.store.add_rule("pause", client="new") as rule:
        takeover = pool.submit(cluster.start_mount, "new", writer=True)
        rule.wait_until_triggered()
        descriptor = os.open(old.latest / "file", os.O_WRONLY | os.O_TRUNC)
        os.write(descriptor, b"unsynced")
    takeover.result()
    time.sleep(FENCE_NOTICE_SECONDS)
    with pytest.raises(OSError, match=EIO_MESSAGE):
        (old.latest / "file").write_bytes(b"fenced")
    with suppress(OSError):
        os.close(descriptor)
    assert run_pailfs("unmount", old.mountpoint).returncode == 1
    assert read_directory(cluster.start_mount("reader").latest) == {"file": b"synced"}
