"""What ends by itself during ingest: a fenced mount's writes, and unreleased snapshots."""

import os
import time
from contextlib import suppress

import pytest

from e2e.support import wait_until
from faults.block_file import BLOCK_BYTES, BlockFile
from faults.cluster import EIO_MESSAGE, FENCE_NOTICE_SECONDS
from testkit.mount import run_pailfs
from zinfandel.history import read_clock

LEASE_SECONDS = 12
CLOSED_SNAPSHOT_SECONDS = 10
# For the mount to notice a newer version, and for its timers.
MARGIN_SECONDS = 5
BLOCK_COUNT = 64
DEFAULT_LEASE = "--lease-duration=30m"


def sleep_until(deadline):
    time.sleep(max(deadline - read_clock(), 0))


def test_fenced_mount_and_abandoned_snapshots_expire_while_a_successor_ingests(cluster):
    """No client of the old mount syncs after the takeover."""
    cluster.lease_seconds = LEASE_SECONDS
    cluster.mount_options += (f"--lease-duration={LEASE_SECONDS}s",)
    old_mount = cluster.start_mount("old", "--maintenance-interval=1h", DEFAULT_LEASE, writer=True)
    old = cluster.start_writer("old", mount=old_mount)
    # A Python reader's mount has the default lease, and so releases versions a minute later.
    readers = [cluster.start_reader("sql", mount=cluster.start_mount("sql"))]
    cluster.stop_processes(old.process)
    mount = cluster.start_mount("new", "--memory-limit=16MiB", "--cache-size=0", writer=True)
    fenced_at = read_clock()
    # A mount publishes a closed file after a second, which could precede a slow takeover.
    with suppress(OSError):
        (old_mount.latest / "unsynced").write_bytes(b"closed")
    ingest = cluster.start_writer("new", "--commit-interval=0.3", mount=mount)

    unlinked = BlockFile(mount.latest / "unlinked.bin", BLOCK_COUNT)
    unlinked_stream = cluster.cleanup.enter_context(unlinked.path.open("rb"))
    unlinked.path.unlink()
    # This snapshot must not protect the archive, which is written after it.
    cluster.run_command("snapshot", "create", cluster.url, "earlier")
    earlier_keys = cluster.list_data_objects().keys()
    archive = BlockFile(mount.latest / "archive.bin", BLOCK_COUNT)
    sizes = cluster.list_data_objects()
    archive_key = max(sizes.keys() - earlier_keys, key=sizes.get)
    other_leases = cluster.store.list_objects("volume/leases/").keys()
    cluster.start_mount("killed").kill()
    [killed_lease] = cluster.store.list_objects("volume/leases/").keys() - other_leases
    closing_mount = cluster.start_mount("closing", DEFAULT_LEASE)
    closed_directory = closing_mount.latest.resolve()
    (closed_directory / "archive.bin").open("rb").close()
    with (cluster.start_mount("holder").latest / "archive.bin").open("rb") as held_stream:
        archive.overwrite_blocks(BLOCK_COUNT)
        superseded_at = read_clock()

        sleep_until(fenced_at + FENCE_NOTICE_SECONDS)
        assert old_mount.get_status()["state"] == "fenced"
        with pytest.raises(OSError, match=EIO_MESSAGE):
            (old_mount.latest / "unsynced").write_bytes(b"fenced")
        assert run_pailfs("unmount", old_mount.mountpoint).returncode == 1
        assert not (closing_mount.mountpoint / "refresh/unsynced").exists()

        sleep_until(superseded_at + CLOSED_SNAPSHOT_SECONDS + MARGIN_SECONDS)
        assert closed_directory not in list(closed_directory.parent.iterdir())
        closing_mount.unmount()
        sleep_until(superseded_at + LEASE_SECONDS * 7 / 6 + MARGIN_SECONDS)
        with pytest.raises(OSError, match=EIO_MESSAGE):
            os.pread(held_stream.fileno(), BLOCK_BYTES, BLOCK_COUNT // 2 * BLOCK_BYTES)
        wait_until(lambda: not {archive_key, killed_lease} & cluster.store.list_objects().keys())
    is_equal = unlinked_stream.read() == unlinked.content
    assert is_equal
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()
