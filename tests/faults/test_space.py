"""Garbage collection, named snapshots, the space bound and the store probe, as a user sees them."""

import errno
import os
import time

import pytest

from e2e.support import read_bucket, wait_until
from faults.block_file import BLOCK_BYTES, BlockFile
from faults.cluster import SPACE_FACTOR, Cluster
from faults.held_snapshot import HeldSnapshot
from testkit.mount import run_pailfs
from testkit.store import Store

NO_MAINTENANCE = "--maintenance-interval=1h"
# Idle mounts renew their leases, and so release old versions, in proportion to this duration.
SHORT_LEASE = "--lease-duration=30s"


def test_gc_deletes_what_its_dry_run_reports_and_fences_no_one(cluster):
    ingest = cluster.start_writer("ingest", "--commit-interval=0.2")
    cluster.wait_for_progress(ingest)
    holder_mount = cluster.start_mount("holder")
    held = HeldSnapshot(cluster, "holder", holder_mount)
    wait_until(lambda: cluster.get_volume_status()["retired_bytes"] > 5_000_000)
    cluster.stop_processes(ingest.process)
    ingest.mount.unmount()
    assert cluster.run_gc()["protected_bytes"] > 0
    assert held.read_all_data()
    held.release_snapshot()
    holder_mount.unmount()

    objects = cluster.store.list_objects()
    bodies = read_bucket(cluster.store)
    cluster.store.reset_counters()
    plan = cluster.run_gc("--dry-run")
    assert plan["retired_objects"] > 0
    is_unchanged = read_bucket(cluster.store) == bodies
    assert is_unchanged
    for row in cluster.store.get_counters(operation="PutObject"):
        assert row.key_class.startswith("volume/probes/")

    assert cluster.run_gc() == plan
    deleted_keys = objects.keys() - cluster.store.list_objects().keys()
    assert sum(objects[key] for key in deleted_keys) == plan["deleted_bytes"]

    ingest = cluster.start_writer("successor", "--commit-interval=0.2")
    epoch = ingest.mount.get_status()["epoch"]
    readers = cluster.start_readers()
    for _ in range(5):
        cluster.run_gc()
        cluster.wait_for_progress(ingest, readers)
    assert cluster.get_volume_status()["epoch"] == epoch
    cluster.check_promises()


def test_gc_sweeps_the_uploads_of_a_dead_writer_but_not_of_a_live_one(cluster):
    cluster.mount_options = (NO_MAINTENANCE,)
    mount = cluster.start_mount("old", writer=True)
    old = cluster.start_stepped_writer("old", "bulk_load", mount, "--document-bytes=64")
    published_keys = cluster.list_data_objects().keys()
    with cluster.store.add_rule("black_hole", method="PUT", key_contains="manifest") as rule:
        old.resume_process()
        rule.wait_until_triggered(timeout=120)
        unpublished_keys = cluster.list_data_objects() - published_keys
        assert unpublished_keys
        assert cluster.run_gc()["orphaned_objects"] == 0
        assert unpublished_keys <= cluster.list_data_objects().keys()
        mount.kill()
    cluster.start_mount("new", writer=True).unmount()
    cluster.run_gc()
    assert not unpublished_keys & cluster.list_data_objects().keys()
    cluster.check_promises()


def test_named_snapshot_protects_only_its_own_objects(cluster):
    cluster.mount_options += (SHORT_LEASE,)
    writer = cluster.start_mount("writer", writer=True)
    archive = BlockFile(writer.latest / "archive.bin", block_count=64)
    expected_content = bytes(archive.content)
    cluster.run_command("snapshot", "create", cluster.url, "old")
    assert cluster.run_command("snapshot", "list", cluster.url).split()[0] == "old"
    for _ in range(10):
        archive.overwrite_blocks(64)

    cluster.wait_for_space_bound(protected_bytes=len(expected_content))
    mount = cluster.start_mount("snapshot", "--snapshot=old")
    is_equal = (mount.latest / "archive.bin").read_bytes() == expected_content
    assert is_equal
    mount.unmount()

    cluster.run_command("snapshot", "delete", cluster.url, "old")
    assert cluster.run_command("snapshot", "list", cluster.url) == ""
    cluster.wait_for_space_bound()
    assert writer.get_status()["state"] == "ok"


def test_idle_writer_compacts_partly_overwritten_objects(cluster):
    """No object becomes wholly dead, so deletion alone cannot reach the bound."""
    cluster.mount_options += (SHORT_LEASE,)
    writer = cluster.start_mount("writer", writer=True)
    reader = cluster.start_mount("idle-reader")
    archive = BlockFile(writer.latest / "archive.bin", block_count=256)
    for _ in range(4):
        archive.overwrite_blocks(64)
    assert cluster.store.get_usage().stored_bytes > SPACE_FACTOR * 256 * BLOCK_BYTES
    wait_until(
        lambda: cluster.store.get_usage().stored_bytes <= SPACE_FACTOR * len(archive.content),
        timeout=240,
    )
    is_equal = (reader.latest / "archive.bin").read_bytes() == archive.content
    assert is_equal


def test_killed_reader_and_unclosed_snapshot_stop_protecting_objects(cluster):
    """Neither reader ever releases its snapshot, so only the lease duration bounds the bucket."""
    lease_seconds = 12
    cluster.mount_options += (f"--lease-duration={lease_seconds}s",)
    writer = cluster.start_mount("writer", writer=True)
    archive = BlockFile(writer.latest / "archive.bin", block_count=64)
    initial_keys = cluster.store.list_objects("volume/logs/").keys()
    killed = cluster.start_mount("killed")
    killed.kill()
    archive.overwrite_blocks(64)
    time.sleep(lease_seconds / 2)
    cluster.run_gc()
    assert initial_keys <= cluster.list_data_objects().keys()

    with (cluster.start_mount("holder").latest / "archive.bin").open("rb", buffering=0) as stream:
        archive.overwrite_blocks(64)
        cluster.wait_for_space_bound(timeout=120)
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            os.pread(stream.fileno(), BLOCK_BYTES, 32 * BLOCK_BYTES)
    wait_until(lambda: len(cluster.store.list_objects("volume/leases/")) == 2)


def test_steady_ingest_is_bounded_and_compaction_uploads_less_than_the_writer(cluster):
    """Twelve commits in each maintenance interval, as with the default settings.

    The writer's own bytes are measured on a second volume, with the same load and no maintenance.
    """
    directory = cluster.directory / "baseline"
    directory.mkdir()
    baseline = Cluster(cluster.store, directory, cluster.cleanup, "baseline")
    baseline.mount_options = (NO_MAINTENANCE, "--cache-size=0")
    cluster.mount_options = ("--maintenance-interval=4s", SHORT_LEASE)
    arguments = ("--batch-size=500", "--commit-interval=0.33", "--checkpoint-every=15")
    ingests = [
        volume.start_writer(volume.prefix, *arguments, "--commits=120")
        for volume in (cluster, baseline)
    ]
    reader = cluster.start_reader("api")
    for ingest in ingests:
        ingest.process.wait_for_success(240)
    cluster.stop_processes(reader)
    cluster.wait_for_space_bound()
    writer_bytes = cluster.count_bytes("request", client="baseline")
    compaction_bytes = cluster.count_bytes("request", client="volume") - writer_bytes
    print(f"{compaction_bytes=}, {writer_bytes=}")
    assert compaction_bytes < writer_bytes
    cluster.check_promises()


@pytest.mark.parametrize("mode", ["ignore", "non_atomic"])
def test_writer_refuses_a_store_without_atomic_conditions(tmp_path, mode):
    with Store(kind="emulator") as store:
        store.set_conditions(mode)
        arguments = ["mount", store.get_url(), tmp_path / "mount", "--writer", "--foreground"]
        result = run_pailfs(*arguments, environment=store.get_environment(), timeout=60)
        assert result.returncode == 1
        assert "condition" in result.stderr
        assert store.list_objects("volume/manifest") == {}
