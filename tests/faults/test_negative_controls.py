"""Breaks an assumption of pailfs, to show that the tests detect real violations."""

import pytest

from e2e.support import wait_until
from faults.block_file import BlockFile
from faults.held_snapshot import HeldSnapshot
from promises.checks import find_violations


@pytest.mark.parametrize("cluster", ["emulator"], indirect=True)
def test_store_that_starts_to_ignore_conditions_violates_fencing(cluster):
    cluster.mount_options = ("--maintenance-interval=1h",)
    mount = cluster.start_mount("old", writer=True)
    old = cluster.start_stepped_writer("old", "commit", mount, "--batch-size=10")
    with cluster.store.add_rule(
        "pause", client="old", method="PUT", key_contains="manifest"
    ) as rule:
        old.resume_process()
        rule.wait_until_triggered()
        mount.pause()
        new = cluster.start_writer("new", "--commits=2")
        new.process.wait_for_success()
        new.mount.kill()
        cluster.store.set_conditions("ignore")
    rule.wait_until_completed()
    cluster.start_reader("reader")
    assert {"fencing", "durability"} <= find_violations(cluster.read_records()).keys()


def test_snapshot_without_its_lease_becomes_unreadable(cluster):
    """The steps of `test_long_snapshot`, but the lease object is deleted."""
    cluster.mount_options += ("--lease-duration=60s",)
    ingest = cluster.start_writer("ingest")
    cluster.wait_for_progress(ingest)
    archive = BlockFile(ingest.mount.latest / "archive.bin", block_count=64)
    objects = cluster.list_data_objects()
    other_leases = cluster.store.list_objects("volume/leases/").keys()
    held = HeldSnapshot(cluster, "holder", cluster.start_mount("holder"))
    cluster.store.add_rule("black_hole", client="holder", method="PUT")
    for key in cluster.store.list_objects("volume/leases/").keys() - other_leases:
        cluster.store.delete_object(key)
    archive.overwrite_blocks(64)
    wait_until(
        lambda: max(objects, key=objects.get) not in cluster.list_data_objects(), timeout=120
    )
    with pytest.raises(OSError, match="Input/output error"):
        (held.directory / "archive.bin").read_bytes()
