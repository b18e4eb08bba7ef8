"""Opens the mount's newest snapshot while a poll checks that it is still the newest."""

import threading
import time
from collections.abc import Callable
from concurrent.futures import Future, wait

from .snapshot import Snapshot


class SpeculativeOpen:
    """Calls `open_version(version)` on a thread of its own, so a wrong guess delays no request."""

    def __init__(self, version: int, open_version: Callable[[int], Snapshot]) -> None:
        self.version = version
        self.started_at = time.monotonic()
        self._future: Future[Snapshot] = Future()
        self._is_taken = False
        # Not a daemon: interpreter shutdown must wait until the thread has left DuckDB.
        threading.Thread(
            target=self._run_open, args=(open_version,), name="pailfs-open", daemon=False
        ).start()

    def wait_until_done(self, timeout_seconds: float) -> bool:
        """Returns whether the open has ended, after at most `timeout_seconds`."""
        return bool(wait([self._future], timeout_seconds).done)

    def take_snapshot(self) -> Snapshot:
        """Waits for the open, and returns its snapshot or raises its error."""
        snapshot = self._future.result()
        self._is_taken = True
        return snapshot

    def discard(self) -> None:
        """Closes the snapshot once it is open, unless it was taken."""
        if not self._is_taken:
            self._future.add_done_callback(_close_snapshot)

    def _run_open(self, open_version: Callable[[int], Snapshot]) -> None:
        try:
            self._future.set_result(open_version(self.version))
        except BaseException as error:
            self._future.set_exception(error)


def _close_snapshot(future: Future[Snapshot]) -> None:
    if future.exception() is None:
        future.result().instance.close()
