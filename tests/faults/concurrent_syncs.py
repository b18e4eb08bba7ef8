"""Writes of 512 KiB that race with syncs, and must never be published in part."""

import os
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from e2e.support import wait_until

# The largest write that is documented as atomic, at an offset inside a page and a chunk.
RECORD_BYTES = 512 * 1024
RECORD_STRIDE = RECORD_BYTES + 1001
RECORD_COUNT = 3


def write_record(descriptor, index, generation):
    content = generation.to_bytes(8) * (RECORD_BYTES // 8)
    assert os.pwrite(descriptor, content, index * RECORD_STRIDE + 1) == RECORD_BYTES


def read_generations(path):
    """Returns the generation of each record, and fails if a record is from two writes."""
    content, generations = path.read_bytes(), []
    for index in range(RECORD_COUNT):
        record = content[index * RECORD_STRIDE + 1 :][:RECORD_BYTES]
        is_whole = record == record[:8] * (RECORD_BYTES // 8)
        assert is_whole, f"record {index} starts with {record[:8]} and ends with {record[-8:]}"
        generations.append(int.from_bytes(record[:8]))
    return generations


def check_concurrent_syncs_and_kill_mount(cluster, writer):
    """Threads overwrite their records continuously, while two others sync the file.

    `writer` is a mount of the store client `writer`.
    """
    written, synced = [0] * RECORD_COUNT, []

    def write_until_error(index):
        with suppress(OSError):
            while True:
                write_record(descriptor, index, written[index] + 1)
                written[index] += 1
                time.sleep(0.005)

    def sync_until_error():
        with suppress(OSError):
            while True:
                generations = list(written)
                os.fsync(descriptor)
                synced.append(generations)

    def check_snapshot(mount):
        expected = [max(column) for column in zip(*list(synced), strict=True)]
        actual = read_generations(mount.mountpoint / "refresh" / "records")
        assert all(a >= e for a, e in zip(actual, expected, strict=True)), (actual, expected)
        return tuple(actual)

    descriptor = os.open(writer.latest / "records", os.O_RDWR | os.O_CREAT)
    for index in range(RECORD_COUNT):
        write_record(descriptor, index, 0)
    with ThreadPoolExecutor(RECORD_COUNT + 2) as pool:
        try:
            futures = [pool.submit(write_until_error, index) for index in range(RECORD_COUNT)]
            futures += [pool.submit(sync_until_error) for _ in range(2)]
            wait_until(lambda: synced)
            reader, snapshots = cluster.start_mount("reader"), set()
            cluster.store.add_rule("apply_then_drop", client="writer", probability=0.05)
            wait_until(lambda: snapshots.add(check_snapshot(reader)) or len(snapshots) >= 20, 120)
            assert not any(future.done() for future in futures)
        finally:
            writer.kill()
    with suppress(OSError):
        os.close(descriptor)
    for future in futures:
        future.result()
    check_snapshot(cluster.start_mount("final-inspector"))
