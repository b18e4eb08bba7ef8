"""A snapshot that is held for a whole lease while the writer compacts and collects.

With PAILFS_TEST_SCALE=full, the mounts have default settings and each test takes 35 minutes.
"""

import hashlib
import time
from contextlib import ExitStack
from dataclasses import dataclass

import pytest

from faults.block_file import BlockFile
from faults.cluster import SPACE_TIMEOUT_SECONDS
from faults.held_snapshot import HeldSnapshot
from faults.scale import IS_FULL_SCALE
from zinfandel.history import read_clock


@dataclass(frozen=True)
class Schedule:
    """Durations in seconds. The outage covers the middle two thirds of the lease."""

    lease: int
    hold: int
    maintenance_interval: int
    commit_interval: float
    mount_options: tuple


FULL = Schedule(1800, 1800, 60, 5, ())
SCALED = Schedule(60, 50, 2, 0.5, ("--lease-duration=60s", "--maintenance-interval=2s"))
SCHEDULE = FULL if IS_FULL_SCALE else SCALED


def create_garbage_until(cluster, archive, deadline):
    """Overwrites blocks and runs a second collector, once in each maintenance interval."""
    while read_clock() < deadline:
        archive.overwrite_blocks(16)
        cluster.run_gc()
        time.sleep(max(min(SCHEDULE.maintenance_interval, deadline - read_clock()), 0))


@pytest.mark.timeout(SCHEDULE.hold + SPACE_TIMEOUT_SECONDS + 300)
@pytest.mark.parametrize("is_cut_off", [False, True], ids=["connected", "cut_off"])
def test_snapshot_is_readable_at_the_end_of_its_lease(cluster, is_cut_off):
    cluster.mount_options, cluster.lease_seconds = SCHEDULE.mount_options, SCHEDULE.lease
    interval = f"--commit-interval={SCHEDULE.commit_interval}"
    ingest = cluster.start_writer("ingest", "--initial-rows=50000", interval)
    cluster.wait_for_progress(ingest)
    archive = BlockFile(ingest.mount.latest / "archive.bin", block_count=192)
    expected_digest = hashlib.sha256(archive.content).digest()
    held = HeldSnapshot(cluster, "holder", cluster.start_mount("holder"))
    initial_objects = cluster.list_data_objects()

    # The other readers start later, so that their leases do not protect the held snapshot.
    create_garbage_until(cluster, archive, held.started_at + SCHEDULE.lease / 10)
    mount = cluster.start_mount("dashboard")
    readers = [cluster.start_reader("dashboard", "--rate=0.5", mount=mount)]
    create_garbage_until(cluster, archive, held.started_at + SCHEDULE.lease / 6)
    with ExitStack() as outage:
        if is_cut_off:
            outage.enter_context(cluster.record_fault("unreachable", "holder", "dashboard"))
            for client in ("holder", "dashboard"):
                outage.enter_context(cluster.store.add_rule("black_hole", client=client))
        create_garbage_until(cluster, archive, read_clock() + SCHEDULE.lease * 2 / 3)
    create_garbage_until(cluster, archive, held.started_at + SCHEDULE.hold)

    previous_bytes = cluster.count_bytes("response", client="holder")
    assert held.read_all_data()
    assert hashlib.sha256((held.directory / "archive.bin").read_bytes()).digest() == expected_digest
    downloaded_bytes = cluster.count_bytes("response", client="holder") - previous_bytes
    assert downloaded_bytes > len(archive.content) / 2, "the cache was not empty"
    assert cluster.store.count_requests(operation="PutObject", key_contains="tables/") > 0
    protected_objects = initial_objects.keys() & cluster.list_data_objects().keys()

    held.release_snapshot()
    released_at = read_clock()
    cluster.wait_for_progress(ingest, readers)
    cluster.stop_processes(ingest.process, *readers)
    cluster.wait_for_space_bound(released_at + SPACE_TIMEOUT_SECONDS - read_clock())
    assert protected_objects - cluster.list_data_objects().keys(), "the lease protected nothing"
    cluster.check_promises()
