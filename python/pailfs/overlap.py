"""Overlaps the opens of successive snapshots, if each takes seconds.

A WAL replay on a large random key can outlast the commit interval. One open after another then
leaves a reader up to two opens behind, and overlapping ones a single open. See journal/prefetch.md.
"""

import os
import threading
import time
from collections.abc import Callable
from typing import TypeAlias

from .freshness import is_outage_reported
from .large_wal import has_large_wal
from .mount import Mount
from .snapshot import Snapshot
from .speculation import SpeculativeOpen

OpenVersion: TypeAlias = Callable[[int], Snapshot]

MIN_OVERLAP_DELAY_SECONDS = 3.0
CHECK_INTERVAL_SECONDS = 0.2


def has_idle_cpu() -> bool:
    """Returns whether the load average leaves a CPU for a second, concurrent open."""
    return os.getloadavg()[0] + 1 <= (os.cpu_count() or 1)


class OverlappingOpener:
    """Runs at most two opens at once, and returns their snapshots in the order of their start."""

    def __init__(self) -> None:
        self._next_open: SpeculativeOpen | None = None
        self._was_slow = False

    def get_next_version(self) -> int | None:
        """Returns the version of the open that runs ahead, if there is one."""
        return None if self._next_open is None else self._next_open.version

    def open_next(
        self, mount: Mount, version: int, open_version: OpenVersion, *, may_overlap: bool
    ) -> Snapshot:
        """Returns the snapshot that the previous call started to open, or else opens `version`."""
        started_at = time.monotonic()
        current_open, self._next_open = self._next_open, None
        if current_open is None and not (may_overlap and self._was_slow):
            snapshot = open_version(version)
        else:
            current_open = current_open or SpeculativeOpen(version, open_version)
            started_at = current_open.started_at
            try:
                while may_overlap and not current_open.wait_until_done(CHECK_INTERVAL_SECONDS):
                    self._start_next_open_if_due(mount, current_open, open_version)
                snapshot = current_open.take_snapshot()
            finally:
                current_open.discard()
        self._was_slow = time.monotonic() - started_at > MIN_OVERLAP_DELAY_SECONDS
        return snapshot

    def discard_next(self) -> None:
        """Closes the snapshot of `_next_open` once that open completes."""
        next_open, self._next_open = self._next_open, None
        if next_open is not None:
            next_open.discard()

    def _start_next_open_if_due(
        self, mount: Mount, current_open: SpeculativeOpen, open_version: OpenVersion
    ) -> None:
        is_due = time.monotonic() - current_open.started_at > MIN_OVERLAP_DELAY_SECONDS
        if self._next_open is not None or not is_due or not has_idle_cpu():
            return
        # Interpreter shutdown joins the threads of opens, but not one that starts after that step.
        if not threading.main_thread().is_alive():
            return
        freshness = mount.read_freshness()
        version = freshness["version"]
        if (
            version > current_open.version
            and not is_outage_reported(freshness)
            and not has_large_wal(mount, version, 0)
        ):
            self._next_open = SpeculativeOpen(version, open_version)
