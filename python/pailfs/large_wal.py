"""Skips a snapshot whose WAL has grown by gigabytes, if its checkpoint follows soon.

A large UPDATE syncs its whole WAL and then checkpoints. DuckDB cannot abandon a replay, so a reader
that opened the snapshot in between would be busy for minutes after a cheap one exists.
"""

import time
from collections.abc import Callable
from pathlib import Path

from .mount import Mount

MAX_WAL_GROWTH_BYTES = 128 * 2**20
# The wait for a checkpoint lasts about as long as the replay, which at most doubles that time.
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
    return _exceeds_growth_limit(count_version_wal_bytes(mount, version) - open_wal_bytes)


def wait_for_checkpoint(
    mount: Mount, version: int, open_wal_bytes: int, is_cancelled: Callable[[], bool]
) -> tuple[int, int]:
    """Returns the version to open and the size of its WAL.

    That is `version`, or a later one if `version` has a large new WAL.
    """
    started_at = time.monotonic()
    while True:
        wal_bytes = count_version_wal_bytes(mount, version)
        growth_bytes = wal_bytes - open_wal_bytes
        is_timed_out = time.monotonic() - started_at > growth_bytes / REPLAY_BYTES_PER_SECOND
        if not _exceeds_growth_limit(growth_bytes) or is_timed_out or is_cancelled():
            return version, wal_bytes
        time.sleep(CHECK_INTERVAL_SECONDS)
        version = mount.read_freshness()["version"]


def _exceeds_growth_limit(growth_bytes: int) -> bool:
    return growth_bytes > MAX_WAL_GROWTH_BYTES
