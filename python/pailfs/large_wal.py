"""Skips a snapshot whose WAL has grown by gigabytes, if its checkpoint follows soon.

A large UPDATE syncs its whole WAL and then checkpoints. DuckDB cannot abandon a replay, so a reader
that opened the snapshot in between would be busy for minutes after a cheap one exists.
"""

import time
from collections.abc import Callable
from pathlib import Path

from .mount import Mount

MAX_WAL_GROWTH_BYTES = 128 * 2**20
# A WAL is waited out for about as long as its replay takes, which at most doubles that time.
REPLAY_BYTES_PER_SECOND = 25 * 2**20
CHECK_INTERVAL_SECONDS = 0.2


def count_wal_bytes(directory: Path) -> int:
    """Returns the size of the write-ahead logs in a snapshot's directory."""
    return sum(path.stat().st_size for path in directory.glob("*.wal"))


def count_version_wal_bytes(mount: Mount, version: int) -> int:
    """Like `count_wal_bytes`, for the snapshot `version` of `mount`."""
    with mount.access_snapshot(version) as directory:
        return count_wal_bytes(directory)


def has_large_wal(mount: Mount, version: int, open_wal_bytes: int) -> bool:
    """Returns whether the WAL of `version` exceeds `open_wal_bytes` by more than the limit."""
    return count_version_wal_bytes(mount, version) - open_wal_bytes > MAX_WAL_GROWTH_BYTES


def wait_for_checkpoint(
    mount: Mount, version: int, open_wal_bytes: int, is_cancelled: Callable[[], bool]
) -> int:
    """Returns the version to open: `version`, or a later one if `version` has a large new WAL."""
    started_at = time.monotonic()
    while not is_cancelled():
        growth = count_version_wal_bytes(mount, version) - open_wal_bytes
        waited_seconds = time.monotonic() - started_at
        if growth <= MAX_WAL_GROWTH_BYTES or waited_seconds > growth / REPLAY_BYTES_PER_SECOND:
            break
        time.sleep(CHECK_INTERVAL_SECONDS)
        version = mount.read_freshness()["version"]
    return version
