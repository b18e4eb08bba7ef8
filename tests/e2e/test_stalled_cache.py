"""A disk cache that does not answer delays a read, and does not block it."""

import os
import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.metrics_client import METRICS_OPTIONS, get_health, get_health_state
from e2e.support import wait_until, write_file

BLOCK_BYTES = 2**20
BLOCK_COUNT = 16


@pytest.fixture
def stalled_reader(store, start_mount):
    """A reader whose cache has a file, the paused mount that is its disk, and a checked read."""
    content = random.Random(0).randbytes(BLOCK_COUNT * BLOCK_BYTES)
    write_file(start_mount("writer", writer=True).latest / "data", content)
    disk = start_mount("disk", url=store.get_url("disk"), writer=True)
    cache_directory = disk.latest.resolve() / "cache.tmp"
    first_reader = start_mount("first", cache_directory=cache_directory)
    assert (first_reader.latest / "data").read_bytes() == content
    first_reader.unmount()
    reader = start_mount("second", cache_directory=cache_directory, options=METRICS_OPTIONS)
    with (reader.latest / "data").open("rb", buffering=0) as file:

        def check_block(index):
            offset = index * BLOCK_BYTES
            assert os.pread(file.fileno(), 4096, offset) == content[offset : offset + 4096]

        disk.pause()
        yield reader, disk, check_block
        disk.resume()


def test_read_falls_back_to_the_bucket_while_the_cache_disk_stalls(store, start_mount):
    content = random.Random(0).randbytes(2 * 1024 * 1024)  # Too large for the manifest to carry.
    write_file(start_mount("writer", writer=True).latest / "data", content)
    # The spill directory of a paused mount is a file system on which every read blocks.
    disk = start_mount("disk", url=store.get_url("disk"), writer=True)
    cache_directory = disk.latest.resolve() / "cache.tmp"
    first_reader = start_mount("first", cache_directory=cache_directory)
    assert (first_reader.latest / "data").read_bytes() == content
    first_reader.unmount()

    reader = start_mount("second", cache_directory=cache_directory)
    with (reader.latest / "data").open("rb", buffering=0) as file, ThreadPoolExecutor() as pool:
        assert file.read(4096) == content[:4096]
        assert reader.get_status()["cache"]["disk_hits"] > 0
        file.seek(-4096, os.SEEK_END)
        disk.pause()
        try:
            assert pool.submit(file.read, 4096).result(timeout=60) == content[-4096:]
        finally:
            disk.resume()
    assert reader.get_status()["cache"]["misses"] > 0


def test_stalled_disk_is_bypassed_and_used_again(stalled_reader):
    reader, disk, check_block = stalled_reader
    check_block(1)
    wait_until(lambda: get_health_state(reader) == (200, "degraded"))
    assert "too slow" in get_health(reader)[1]["disk_cache_error"]
    check_block(3)
    disk.resume()
    wait_until(lambda: get_health_state(reader) == (200, "ok"))
    hit_count = reader.get_status()["cache"]["disk_hits"]
    check_block(BLOCK_COUNT - 1)
    assert reader.get_status()["cache"]["disk_hits"] > hit_count


def test_bypassed_disk_serves_what_the_store_does_not(store, stalled_reader):
    reader, disk, check_block = stalled_reader
    check_block(1)
    wait_until(lambda: reader.get_status()["state"] == "degraded")
    with (
        ThreadPoolExecutor() as pool,
        store.add_rule("pause", client="second", method="GET", key_contains="logs/") as rule,
    ):
        read = pool.submit(check_block, BLOCK_COUNT - 1)
        try:
            rule.wait_until_triggered()
        finally:
            disk.resume()
        read.result(timeout=60)
