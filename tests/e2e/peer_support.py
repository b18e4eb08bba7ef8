"""Starts mounts that share their caches, on a volume with one file of random blocks."""

import random
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.support import wait_until, write_file

PEER_OPTION = "--peer-address=127.0.0.1:0"
HEADER_BYTES = 12_288
BLOCK_BYTES = 256 * 1024
BLOCK_COUNT = 159
SHARED_BYTES = BLOCK_COUNT * BLOCK_BYTES
CONTENT = random.Random(1).randbytes(HEADER_BYTES + SHARED_BYTES)
# Such a daemon preloads nothing, so each of its reads is a miss.
NO_CACHE = ("--cache-size=0", "--memory-limit=16MiB")


@pytest.fixture(name="writer_mount")
def create_volume(start_mount):
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "data", CONTENT)
    return mount


@pytest.fixture(name="start_peer")
def define_peer_starter(writer_mount, start_mount):
    def start_peer(name, *options, **arguments):
        has_address = any(option.startswith("--peer-address") for option in options)
        options = options if has_address else (PEER_OPTION, *options)
        return start_mount(name, options=options, **arguments)

    return start_peer


def get_peer_status(mount):
    return mount.get_status()["peers"]


def wait_for_members(mounts, member_count):
    """Waits until each of `mounts` has `member_count` members, all of them reachable."""
    for mount in mounts:
        wait_for_status(mount, member_count=member_count, unreachable_count=0)


def wait_for_status(mount, **expected):
    wait_until(lambda: expected.items() <= get_peer_status(mount).items())


def wait_for_preload(mounts, total_bytes):
    """Waits until `mounts` have preloaded their whole shares, which add up to `total_bytes`."""

    def is_complete():
        statuses = [get_peer_status(mount) for mount in mounts]
        return all(
            sum(status[name] for status in statuses) == total_bytes
            for name in ("share_bytes", "preloaded_bytes")
        )

    wait_until(is_complete)


def check_content(mount, expected=CONTENT, name="data"):
    """Reads the file through `mount` with 4 threads, in a random order, and compares it."""

    def is_block_equal(offset):
        with (mount.mountpoint / "refresh" / name).open("rb", buffering=0) as file:
            file.seek(offset)
            return file.read(BLOCK_BYTES) == expected[offset : offset + BLOCK_BYTES]

    offsets = [0, *range(HEADER_BYTES, len(expected), BLOCK_BYTES)]
    random.Random(2).shuffle(offsets)
    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(is_block_equal, offsets)) == [True] * len(offsets)
    status = mount.get_status()
    assert (status["state"], status["store"]["failed_requests"]) == ("ok", 0)
