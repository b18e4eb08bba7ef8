"""A new writer opens while an older one is frozen, busy, or opening too."""

import errno
import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import pytest

from e2e.support import wait_until
from faults.scale import DATABASE_BLOCK_BYTES, IS_FULL_SCALE, LARGE_WORKLOAD, LARGE_WORKLOAD_MIX
from zinfandel.history import read_clock

FREEZE_SECONDS = 40
TAKEOVER_SECONDS = 10
LATE_UPLOAD_BYTES = 2000 * DATABASE_BLOCK_BYTES
# Less than a full log object of 8 MiB, and more than an index table.
DATA_OBJECT_BYTES = 4 * 2**20
# PUTs of 8 MiB that cover LATE_UPLOAD_BYTES even if 8 of them are hedged duplicates.
HELD_UPLOAD_COUNT = 80 if IS_FULL_SCALE else 15


def freeze_and_take_over(cluster, old, key, request_count=1, before_resume=lambda: None):
    """Freezes `old` with `request_count` PUTs of `key` in flight, and resumes it after a takeover.

    Returns the new writer and the readers.
    """
    readers = cluster.start_readers(LARGE_WORKLOAD_MIX)
    with cluster.store.add_rule("pause", client="old", method="PUT", key_contains=key) as rule:
        old.resume_process()
        rule.wait_until_triggered(request_count, timeout=120)
        time.sleep(3)  # Hedged requests and further uploads reach the store.
        old.mount.pause()
        frozen_at = read_clock()
        new = cluster.start_writer("new", "--checkpoint-every=8")
        cluster.wait_for_progress(new, readers)
        time.sleep(max(frozen_at + FREEZE_SECONDS - read_clock(), 0))
        before_resume()
        old.mount.resume()
    old.expect_fenced()
    return new, readers


@pytest.mark.timeout(1200 if IS_FULL_SCALE else 300)
def test_writer_frozen_in_mid_flush_uploads_only_orphans(cluster):
    # The upload buffer is 3/8 of the limit, and must hold HELD_UPLOAD_COUNT objects.
    mount = cluster.start_mount("old", "--memory-limit=2GiB", writer=True)
    old = cluster.start_stepped_writer("old", "checkpoint", mount, *LARGE_WORKLOAD)
    epoch_marker = f"-{mount.get_status()['epoch']:08}-"
    initial_keys = cluster.list_data_objects().keys()
    assert any(epoch_marker in key for key in initial_keys)

    def list_orphan_sizes():
        objects = cluster.list_data_objects()
        return [objects[key] for key in objects.keys() - initial_keys if epoch_marker in key]

    def hold_deletes():
        """Keeps the orphans until they are measured. Earlier uploads do not count as late."""
        cluster.store.add_rule("pause", client="new", operation="DeleteObjects")
        early_sizes.extend(list_orphan_sizes())

    early_sizes = []
    new, readers = freeze_and_take_over(cluster, old, "logs/", HELD_UPLOAD_COUNT, hold_deletes)
    wait_until(lambda: sum(list_orphan_sizes()) - sum(early_sizes) > LATE_UPLOAD_BYTES)
    print(f"{early_sizes=}, {len(list_orphan_sizes())=}, {sum(list_orphan_sizes())=}")
    cluster.store.release_all_rules()
    cluster.wait_for_progress(new, readers)
    wait_until(
        lambda: (
            max(list_orphan_sizes(), default=0) < DATA_OBJECT_BYTES
            and cluster.run_gc("--dry-run")["orphaned_objects"] == 0
        )
    )
    # The rest are tables and small logs that `old` did publish, and the readers' leases protect.
    cluster.stop_processes(*readers)
    cluster.get_mount("sql").unmount()
    wait_until(lambda: not list_orphan_sizes())
    cluster.check_promises()


def test_writer_frozen_while_publishing_a_commit_fails(cluster):
    mount = cluster.start_mount("old", "--maintenance-interval=1h", writer=True)
    old = cluster.start_stepped_writer("old", "commit", mount)
    new, readers = freeze_and_take_over(cluster, old, "manifest")
    cluster.wait_for_progress(new, readers)
    cluster.check_promises()


@pytest.mark.parametrize("is_new_volume", [True, False], ids=["new_volume", "running_writer"])
def test_one_of_several_concurrent_writers_remains(cluster, is_new_volume):
    def start_contender(name):
        # A mount that is fenced while it opens may exit with an error.
        with suppress(RuntimeError):
            return cluster.start_writer(name, "--commit-interval=0.2")

    ingests, readers = [], []
    if not is_new_volume:
        ingests.append(cluster.start_writer("first"))
        readers = cluster.start_readers()
    for round_index in range(3):
        with ThreadPoolExecutor(5) as pool:
            names = [f"writer-{round_index}-{index}" for index in range(5)]
            ingests.extend(filter(None, pool.map(start_contender, names)))
        wait_until(lambda: sum(item.process.process.poll() is None for item in ingests) <= 1)
        [winner] = [item for item in ingests if item.process.process.poll() is None]
        readers = readers or cluster.start_readers()
        cluster.wait_for_progress(winner, readers)
    cluster.check_promises()


def test_takeover_from_a_writer_that_never_pauses(cluster):
    """Each new writer opens with ten times the latency of the one that it replaces."""
    arguments = ("--commit-interval=0", "--checkpoint-every=50", "--batch-size=10")
    old_name, old = "writer-0", cluster.start_writer("writer-0", *arguments)
    readers = cluster.start_readers()
    for name in ("writer-1", "writer-2", "writer-3"):
        cluster.store.set_network(client=old_name, latency_ms=(5, 15))
        cluster.wait_for_progress(old, commit_count=10)
        started_at = read_clock()
        mount = cluster.start_mount(name, writer=True)
        assert read_clock() - started_at < TAKEOVER_SECONDS
        new = cluster.start_writer(name, *arguments, mount=mount)
        old.expect_fenced()
        old_name, old = name, new
    cluster.wait_for_progress(old, readers)
    cluster.check_promises()


def test_sync_with_nothing_to_write_fails_after_a_takeover(cluster):
    """The old mount gets late replies, so no earlier request can tell it about the takeover."""
    old = cluster.start_writer("old", "--commit-interval=0.2")
    readers = cluster.start_readers()
    cluster.stop_processes(old.process)
    with (old.mount.latest / "empty").open("wb", buffering=0) as stream:
        os.fsync(stream.fileno())
        cluster.store.add_rule("delay_response", client="old", delay_ms=4000)
        mount = cluster.start_mount("new", writer=True)
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            os.fsync(stream.fileno())
    cluster.wait_for_progress(cluster.start_writer("new", mount=mount), readers)
    cluster.check_promises()


@pytest.mark.parametrize(("takeover_count", "exit_status"), [(16, 0), (17, 1)])
def test_applied_sync_whose_reply_is_lost_during_takeovers(cluster, takeover_count, exit_status):
    """The commit succeeds as long as the manifest lists its writer, and is visible either way."""
    mount = cluster.start_mount("old", "--maintenance-interval=1h", writer=True)
    old = cluster.start_stepped_writer("old", "commit", mount, "--batch-size=10")
    readers, expected_commit = cluster.start_readers(), cluster.get_last_commit() + 1
    filters = {"client": "old", "key_contains": "manifest"}
    rule = cluster.store.add_rule("apply_then_drop", **filters, method="PUT", count=1)
    with cluster.store.add_rule("black_hole", **filters):
        old.resume_process()
        rule.wait_until_completed()
        cluster.store.set_network(client="intermediate", latency_ms=(0, 0))
        for _ in range(takeover_count - 1):
            cluster.start_mount("intermediate", writer=True).kill()
        new = cluster.start_writer("new")
        assert new.process.wait_for_record("open")["commit_number"] == expected_commit
    assert old.process.process.wait(60) == exit_status
    cluster.wait_for_progress(new, readers)
    cluster.check_promises()
