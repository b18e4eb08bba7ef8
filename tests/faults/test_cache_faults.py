"""A full or damaged cache disk costs time, but causes no error and no wrong answer."""

import os
import random
import shutil
import subprocess

import pytest

from e2e.disk_space import fill_disk, get_cache_usage
from e2e.support import wait_until
from faults.block_file import BlockFile

CACHE_DISK_BYTES = 4 * 2**20
# Less than the volume, so that reads reach the disk cache.
SMALL_MEMORY = "--memory-limit=64MiB"
ARCHIVE_BLOCK_COUNT = 400


def read_archive(mount):
    """Evicts the file from the kernel's page cache, and reads it."""
    with (mount.mountpoint / "refresh/archive.bin").open("rb") as stream:
        os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        return stream.read()


def test_full_cache_disk(cluster):
    disk = cluster.directory / "disk"
    disk.mkdir()
    if subprocess.run(["mount", "-t", "tmpfs", f"-osize={CACHE_DISK_BYTES}", "x", disk]).returncode:
        pytest.skip("needs permission to mount a tmpfs")
    cluster.cleanup.callback(subprocess.run, ["umount", "--lazy", disk], check=True)
    mount = cluster.start_mount("ingest", SMALL_MEMORY, writer=True, cache_directory=disk)
    ingest = cluster.start_writer("ingest", "--initial-rows=20000", mount=mount)
    mount = cluster.start_mount("reader", SMALL_MEMORY, cache_directory=disk)
    reader = cluster.start_reader("reader", mount=mount)
    archive = BlockFile(ingest.mount.latest / "archive.bin", ARCHIVE_BLOCK_COUNT)

    def check_reads_and_commits():
        for _ in range(2):
            is_equal = read_archive(mount) == archive.content
            assert is_equal
            cluster.wait_for_progress(ingest, [reader], commit_count=4)

    check_reads_and_commits()
    # The caches leave a reserve free, so the disk is full only once they have no space to return.
    wait_until(lambda: fill_disk(disk) or get_cache_usage(disk) < 2**17)
    fill_disk(disk)
    check_reads_and_commits()
    assert shutil.disk_usage(disk).free < 2**18
    cluster.check_promises()


def corrupt_pages(path):
    """Inverts one byte in every 4 KiB that is not zero."""
    generator = random.Random(1)
    with path.open("r+b", buffering=0) as stream:
        for offset in range(0, min(path.stat().st_size, 2**28), 4096):
            page = os.pread(stream.fileno(), 4096, offset)
            if page.strip(b"\0"):
                index = generator.randrange(len(page))
                os.pwrite(stream.fileno(), bytes([page[index] ^ 0xFF]), offset + index)


def shift_content(path):
    """Moves every 256 KiB to the preceding offset: intact data at the wrong address."""
    with path.open("r+b", buffering=0) as stream:
        os.pwrite(stream.fileno(), os.pread(stream.fileno(), 2**27, 2**18), 0)


DAMAGES = (corrupt_pages, shift_content, lambda path: os.truncate(path, 1000), os.unlink)


def damage_cache(mount, damage):
    paths = [path for path in mount.cache_directory.glob("chunks/**/*") if path.is_file()]
    assert paths
    for path in paths:
        damage(path)


def test_damaged_cache_of_running_and_restarted_mounts(cluster):
    mount = cluster.start_mount("ingest", SMALL_MEMORY, writer=True)
    ingest = cluster.start_writer("ingest", "--initial-rows=20000", mount=mount)
    archive = BlockFile(mount.latest / "archive.bin", ARCHIVE_BLOCK_COUNT)
    cache_directory = cluster.directory / "shared.cache"
    for index, damage in enumerate(DAMAGES):
        name = f"reader-{index}"
        mount = cluster.start_mount(name, SMALL_MEMORY, cache_directory=cache_directory)
        reader = cluster.start_reader(name, mount=mount)
        results = [read_archive(mount) == archive.content for _ in range(2)]
        assert mount.get_status()["cache"]["disk_hits"] > 0
        damage_cache(mount, damage)
        damage_cache(ingest.mount, damage)
        results.append(read_archive(mount) == archive.content)
        assert all(results)
        cluster.wait_for_progress(ingest, [reader])
        cluster.stop_processes(reader)
        mount.kill()
        if damage is not os.unlink:
            damage_cache(mount, damage)
    cluster.check_promises()
