"""Keeps the newest snapshot open while requests arrive.

Invariants:
- `_current` changes only under `_advance_lock`, and never to a lower version.
- A request that `_current` satisfies takes no lock of the tracker and does not access the mount.
- At most one open runs ahead of the one that is awaited, and the next advance takes it.
- Only the background thread closes a superseded instance, after its last connection.
- The background thread exists only while an instance is open.
"""

import atexit
import math
import queue
import threading
import time
import weakref
from collections.abc import Callable
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path
from typing import TypeVar

import duckdb

from .errors import STORAGE_ERRORS, MountError, SnapshotReleasedError
from .forking import register_for_fork
from .freshness import FRESHNESS_BOUND_SECONDS, Request, get_newest_staleness, is_outage_reported
from .mount import Mount, acquire_shared_mount, find_running_mount, logger, start_mount
from .opener import SnapshotOpener
from .options import Options
from .snapshot import PrepareInstance, Snapshot, read_clock

# How often the background thread reads the mount's state. This sends no request to the bucket.
CHECK_INTERVAL_SECONDS = 0.2
FAILURE_BACKOFF_SECONDS = 1.0
POLL_RETRY_INTERVAL_SECONDS = 0.05
# Above the 15 s after which the mount's status has the cause.
WARNING_STALENESS_SECONDS = 16.0
WARNING_INTERVAL_SECONDS = 60.0
# For an advance whose mount fails, or releases the snapshot, during the open.
MAX_ATTEMPT_COUNT = 3

CursorType = TypeVar("CursorType")

_trackers: weakref.WeakSet["SnapshotTracker"] = weakref.WeakSet()


class SnapshotTracker:
    """Opens new snapshots and closes old ones in the background, and replaces a failed mount."""

    def __init__(
        self,
        options: Options,
        snapshot_name: str | None,
        prepare_instance: PrepareInstance | None,
        idle_timeout: float,
    ) -> None:
        self._options = options
        self._snapshot_name = snapshot_name
        self._prepare_instance = prepare_instance
        self._idle_timeout = idle_timeout
        self._highest_version = 0
        self._named_mountpoint: Path | None = None
        self._last_request_at = self._polled_at = self._warned_at = -math.inf
        self._is_closed = False
        self.reset_after_fork()
        register_for_fork(self)
        _trackers.add(self)

    def reset_after_fork(self) -> None:
        """Starts again with no mount and no instance. The next request opens both."""
        self._advance_lock = threading.RLock()
        self._wakeups: queue.SimpleQueue[None] = queue.SimpleQueue()
        self._thread: threading.Thread | None = None
        self._mount: Mount | None = None
        self._current: Snapshot | None = None
        self._superseded: list[Snapshot] = []
        # Not a bound method, whose reference cycle would delay the release of a dropped reader.
        on_unused = partial(_notify_unused, self._superseded, self._wakeups)
        self._opener = SnapshotOpener(self._options, self._prepare_instance, on_unused)

    def open_cursor(
        self, request: Request, create_cursor: Callable[[Snapshot], CursorType]
    ) -> CursorType:
        """Calls `create_cursor` with a snapshot that `request` accepts, and may wait for one."""
        self._last_request_at = request.arrived_at
        snapshot = self._current
        if snapshot is not None and request.accepts_snapshot(snapshot, self._polled_at):
            with suppress(duckdb.ConnectionException):  # It was superseded and closed meanwhile.
                return create_cursor(snapshot)
        with self._advance_lock:
            poll_count = 0
            while (snapshot := self._current) is None or not request.accepts_snapshot(
                snapshot, self._polled_at
            ):
                if poll_count > 0:
                    time.sleep(POLL_RETRY_INTERVAL_SECONDS)
                self._advance_snapshot(request)
                poll_count += 1
            self._last_request_at = read_clock()
            return create_cursor(snapshot)

    def stop_thread(self) -> None:
        """Ends the background thread permanently, and waits for it."""
        self._is_closed = True
        self._wakeups.put(None)
        if (thread := self._thread) is not None:
            thread.join()

    def close(self) -> None:
        """Closes every instance and releases the mount."""
        self.stop_thread()
        with self._advance_lock:
            self._replace_current(None)
            while self._superseded:
                self._superseded.pop().instance.close()
            if self._mount is not None:
                self._mount.release()

    def _advance_snapshot(self, request: Request | None, attempt_count: int = 1) -> None:
        """Updates `_current` from the mount, after replacing the mount if it has failed."""
        if self._is_closed:
            raise duckdb.ConnectionException("the Reader is closed")
        if self._mount is not None and self._mount.find_failure() is not None:
            self._mount = None
            self._opener.discard_next()
            if self._current is not None:
                self._current.is_valid = False
        if self._mount is None:
            self._mount = self._acquire_mount()
        try:
            with ExitStack() as cleanup:
                if request is not None:
                    self._poll_bucket(self._mount, request, cleanup)
                self._follow_mount(self._mount, cleanup)
        except (OSError, *STORAGE_ERRORS) as error:
            failure = self._mount.find_failure()
            is_transient = failure is not None or isinstance(error, SnapshotReleasedError)
            if is_transient and attempt_count < MAX_ATTEMPT_COUNT:
                self._advance_snapshot(request, attempt_count + 1)
            elif isinstance(error, OSError):
                message = f"cannot open a snapshot of {self._options.url}: {failure or error}"
                raise MountError(message) from error
            else:
                raise

    def _acquire_mount(self) -> Mount:
        if self._snapshot_name is None:
            return acquire_shared_mount(self._options)
        # Not shared, since the name may have been given to another version after a mount started.
        mount = find_running_mount(self._named_mountpoint) or start_mount(
            self._options, f"--snapshot={self._snapshot_name}"
        )
        version = mount.read_freshness()["version"]
        if self._highest_version not in (0, version):
            mount.release()
            raise MountError(
                f"snapshot {self._snapshot_name!r} of {self._options.url} was version "
                f"{self._highest_version}, and is now version {version}: open a new Reader"
            )
        self._named_mountpoint = mount.mountpoint
        return mount

    def _poll_bucket(self, mount: Mount, request: Request, cleanup: ExitStack) -> None:
        """Makes the mount confirm its newest snapshot, unless it did after `request` arrived."""
        self._polled_at = read_clock()
        waited_seconds = self._polled_at - request.arrived_at
        freshness = mount.read_freshness()
        staleness = get_newest_staleness(freshness)
        if self._snapshot_name is not None or staleness <= waited_seconds:
            return
        # The snapshot of a mount that was idle is probably superseded, and costly to open.
        if self._current is None and staleness <= FRESHNESS_BOUND_SECONDS:
            self._opener.start_speculation(mount, freshness["version"], cleanup)
        mount.resolve_link("refresh")

    def _follow_mount(self, mount: Mount, cleanup: ExitStack) -> None:
        freshness = mount.read_freshness()
        version = freshness["version"]
        if version < self._highest_version:
            raise MountError(
                f"{self._options.url} went back from version {self._highest_version} to {version}: "
                "the volume was replaced, so open a new Reader"
            )
        snapshot = self._current
        # During an outage, the blocks of a newer snapshot may be unavailable.
        may_advance = not is_outage_reported(freshness)
        if (
            snapshot is None
            or not snapshot.is_valid
            or (snapshot.version < version and may_advance)
        ):
            if snapshot is not None:
                version = self._opener.wait_for_successor(
                    mount, snapshot, cleanup, lambda: self._is_closed
                )
            is_background = threading.current_thread() is self._thread
            snapshot = self._opener.open_version(mount, version, is_background=is_background)
        try:
            self._confirm_snapshot(mount, snapshot)
        finally:
            self._replace_current(snapshot)

    def _confirm_snapshot(self, mount: Mount, snapshot: Snapshot) -> None:
        if self._snapshot_name is not None:
            snapshot.confirmed_at = math.inf
            return
        # The clock is read first, so that a pause here overestimates the staleness.
        checked_at = read_clock()
        freshness = mount.read_freshness()
        staleness = freshness["staleness_seconds"].get(str(snapshot.version), math.inf)
        snapshot.confirmed_at = max(snapshot.confirmed_at, checked_at - staleness)
        snapshot.unreachable_at = checked_at if is_outage_reported(freshness) else -math.inf
        lease_seconds = freshness.get("lease_remaining_seconds")
        snapshot.lease_ends_at = math.inf if lease_seconds is None else checked_at + lease_seconds
        staleness = checked_at - snapshot.confirmed_at
        may_warn = checked_at - self._warned_at > WARNING_INTERVAL_SECONDS
        if staleness > WARNING_STALENESS_SECONDS and may_warn:
            self._warned_at = checked_at
            logger.warning(
                "the reader of %s is behind: the staleness of version %d is %.0f s (%s)",
                self._options.url,
                snapshot.version,
                staleness,
                mount.read_status().get("error") or "it has not advanced",
            )

    def _replace_current(self, snapshot: Snapshot | None) -> None:
        previous, self._current = self._current, snapshot
        if snapshot is None:
            self._opener.discard_next()
        if previous is snapshot:
            return
        if previous is not None:
            self._superseded.append(previous)
        if snapshot is not None:
            self._highest_version = snapshot.version
            if self._thread is None:
                self._thread = threading.Thread(
                    target=self._run_checks, name="pailfs-reader", daemon=True
                )
                self._thread.start()
        self._wakeups.put(None)

    def _run_checks(self) -> None:
        next_check_at = read_clock() + CHECK_INTERVAL_SECONDS
        while not self._is_closed:
            self._close_superseded()
            with self._advance_lock:
                if self._current is None and not self._superseded:
                    self._thread = None
                    return
                if self._current is not None and read_clock() >= next_check_at:
                    delay = self._check_current()
                    next_check_at = read_clock() + delay
            timeout = None if self._current is None else max(0.0, next_check_at - read_clock())
            with suppress(queue.Empty):
                self._wakeups.get(timeout=timeout)

    def _check_current(self) -> float:
        """Advances, or releases the snapshot if idle. Returns the delay until the next check."""
        if read_clock() - self._last_request_at > self._idle_timeout:
            self._replace_current(None)
            return CHECK_INTERVAL_SECONDS
        try:
            self._advance_snapshot(None)
        except Exception as error:
            # A request repeats the attempt, and gets the error, once `_current` is too stale.
            if not self._is_closed:
                logger.warning("advancing the reader of %s failed: %s", self._options.url, error)
            return FAILURE_BACKOFF_SECONDS
        return CHECK_INTERVAL_SECONDS

    def _close_superseded(self) -> None:
        for snapshot in list(self._superseded):
            if snapshot.instance.close_if_unused():
                self._superseded.remove(snapshot)


def _notify_unused(superseded: list[Snapshot], wakeups: queue.SimpleQueue[None]) -> None:
    # Most requests use the newest snapshot, and must not wake a thread that competes for the GIL.
    if superseded:
        wakeups.put(None)


@atexit.register
def _stop_threads() -> None:
    """A daemon thread that is inside DuckDB during interpreter shutdown aborts the process."""
    for tracker in list(_trackers):
        tracker.stop_thread()
