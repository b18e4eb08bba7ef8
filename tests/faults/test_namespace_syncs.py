"""Directory syncs and O_SYNC writes beside the ingest, whose own syncs publish renames too."""

import itertools
import os
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from e2e.support import wait_until

# Three chunks, so that one generation can be published in part.
REPEAT_COUNT = 70_000
MINIMUM_SYNC_COUNT = 15


def replace_file_until_error(directory, acknowledged):
    """Writes and closes `next`, renames it to `current`, and syncs only the directory."""
    descriptor = os.open(directory, os.O_RDONLY)
    with suppress(OSError):
        for generation in itertools.count(1):
            (directory / "next").write_bytes(generation.to_bytes(8) * REPEAT_COUNT)
            (directory / "next").rename(directory / "current")
            os.fsync(descriptor)
            acknowledged["current"] = generation
    os.close(descriptor)


def append_until_error(directory, acknowledged):
    descriptor = os.open(directory / "journal", os.O_WRONLY | os.O_CREAT | os.O_APPEND | os.O_SYNC)
    with suppress(OSError):
        for generation in itertools.count(1):
            os.write(descriptor, generation.to_bytes(8))
            acknowledged["journal"] = generation
    with suppress(OSError):
        os.close(descriptor)


def check_snapshot(mount, acknowledged):
    """Returns the lower of the two files' generations."""
    expected = dict(acknowledged)
    directory = (mount.mountpoint / "refresh").resolve()
    current, journal = (directory / "current").read_bytes(), (directory / "journal").read_bytes()
    actual = {"current": int.from_bytes(current[:8]), "journal": len(journal) // 8}
    is_whole = current == actual["current"].to_bytes(8) * REPEAT_COUNT
    assert is_whole, f"{len(current)=}, {actual=}"
    assert journal == b"".join((index + 1).to_bytes(8) for index in range(actual["journal"]))
    assert all(actual[name] >= expected[name] for name in actual), (actual, expected)
    return min(actual.values())


def test_replaced_file_and_synchronous_appends_are_whole_and_survive_sigkill(cluster):
    ingest = cluster.start_writer("ingest", "--commit-interval=0")
    readers = cluster.start_readers()
    inspector, acknowledged = cluster.start_mount("inspector"), {}
    cluster.store.add_rule("apply_then_drop", client="ingest", probability=0.05)
    with ThreadPoolExecutor(2) as pool:
        try:
            futures = [
                pool.submit(function, ingest.mount.latest.resolve(), acknowledged)
                for function in (replace_file_until_error, append_until_error)
            ]
            wait_until(lambda: len(acknowledged) == 2)
            wait_until(lambda: check_snapshot(inspector, acknowledged) >= MINIMUM_SYNC_COUNT, 120)
            assert not any(future.done() for future in futures)
        finally:
            cluster.kill_writer_mount(ingest)
    for future in futures:
        future.result()
    cluster.wait_for_progress(cluster.start_writer("successor"), readers, commit_count=1)
    check_snapshot(cluster.start_mount("final-inspector"), acknowledged)
    cluster.check_promises()
