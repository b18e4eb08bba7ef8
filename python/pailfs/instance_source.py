"""Provides the DuckDB instance for each request of a reader.

A reader normally has one instance, which the extension advances. It opens another after a fork, and
after DuckDB has invalidated the first. If `prepare_instance` has used the database, what it created
is valid for one version only. Each later version then gets a new instance, which a background
thread prepares while requests arrive.
"""

import atexit
import math
import threading
import weakref
from contextlib import suppress
from dataclasses import dataclass

import duckdb

from .attachment import restrict_instance
from .cursor import Cursor, open_newest, read_clock
from .errors import MountError
from .forking import register_for_fork
from .instance import Instance, logger
from .options import Options
from .preparation import PrepareInstance, run_hook

# The promise is 15 s. The remainder covers the time before the request reads the clock.
_FRESHNESS_BOUND_SECONDS = 14.0
_CHECK_INTERVAL_SECONDS = 0.2
_FAILURE_BACKOFF_SECONDS = 1.0
_WARNING_INTERVAL_SECONDS = 60.0

_sources: weakref.WeakSet["InstanceSource"] = weakref.WeakSet()


@dataclass(frozen=True)
class _Current:
    instance: Instance
    # Holds the only version that the instance may serve. None if it may serve all.
    prepared_cursor: Cursor | None


class InstanceSource:
    """Opens and replaces a reader's instances. `_current` changes only under `_lock`."""

    def __init__(
        self, options: Options, prepare_instance: PrepareInstance | None, idle_timeout: float
    ) -> None:
        self._options = options
        self._prepare_instance = prepare_instance
        self._idle_timeout = idle_timeout
        self._is_named_snapshot = "snapshot" in options.attach_options
        self._highest_version = 0
        self._last_request_at = self._warned_at = -math.inf
        self._is_closed = False
        self.reset_after_fork()
        register_for_fork(self)
        _sources.add(self)

    def reset_after_fork(self) -> None:
        """Starts again with no instance. The next request opens one."""
        self._lock = threading.RLock()
        self._stop_event = threading.Event()
        self._thread: threading.Thread | None = None
        self._current: _Current | None = None
        self._instances: weakref.WeakSet[Instance] = weakref.WeakSet()

    def open_cursor(self, min_version: int, max_staleness: float) -> Cursor:
        """Returns a cursor on a snapshot that meets the requirements, and may wait for one."""
        arrived_at = self._last_request_at = read_clock()
        current = self._current
        while True:
            if current is not None and not current.instance.is_invalidated:
                # Another thread can close the instance, or this request can find it invalidated.
                with suppress(duckdb.ConnectionException, duckdb.FatalException):
                    cursor = self._select_cursor(current, min_version, max_staleness, arrived_at)
                    if cursor is not None:
                        self._highest_version = max(self._highest_version, cursor.version)
                        return cursor
            current = self._replace_instance(current)

    def close(self) -> None:
        """Closes every instance, with its cursors."""
        self.stop_thread()
        with self._lock:
            self._current = None
            for instance in list(self._instances):
                instance.close()

    def close_when_unused(self) -> None:
        """Closes each instance after its last cursor. Can run in the garbage collector."""
        self._is_closed = True
        self._stop_event.set()
        if self._thread is None:
            self._set_current(None)

    def stop_thread(self) -> None:
        """Ends the background thread permanently, and waits for it."""
        self._is_closed = True
        self._stop_event.set()
        if (thread := self._thread) is not None:
            thread.join()

    def _select_cursor(
        self, current: _Current, min_version: int, max_staleness: float, arrived_at: float
    ) -> Cursor | None:
        """Returns None if the request needs a version for which `current` is not prepared."""
        waited_seconds = 0.0 if current.prepared_cursor is None else read_clock() - arrived_at
        cursor, warning = open_newest(current.instance, min_version, max_staleness + waited_seconds)
        if warning:
            self._log_warning(warning)
        prepared = current.prepared_cursor
        if prepared is None or prepared.version == cursor.version:
            return cursor
        cursor.close()
        staleness = prepared.staleness - (read_clock() - arrived_at)
        limit = min(max_staleness, _FRESHNESS_BOUND_SECONDS)
        if prepared.version < min_version or staleness > limit:
            return None
        try:
            return prepared.cursor()
        except (duckdb.InvalidInputException, duckdb.IOException):
            # The replacement of `current` has released its version.
            if current is self._current:
                raise
            return None

    def _replace_instance(self, unusable: _Current | None) -> _Current:
        """Returns the successor of `unusable`, and opens it unless another thread has."""
        with self._lock:
            if self._is_closed:
                raise duckdb.ConnectionException("the Reader is closed")
            current = self._current
            if current is None or current is unusable:
                current = self._open_instance()
                self._set_current(current)
            if current.prepared_cursor is not None and self._thread is None:
                self._last_request_at = read_clock()
                self._thread = threading.Thread(
                    target=self._follow_versions, name="pailfs-reader", daemon=True
                )
                self._thread.start()
            return current

    def _open_instance(self) -> _Current:
        instance = Instance(self._options)
        try:
            cursor, _ = open_newest(instance, 0, math.inf)
            self._check_version(cursor.version)
            # A later snapshot can have a second database, which must not make the choice ambiguous.
            self._options.attach_options["database"] = instance.get_reader_status()["database"]
            hook = self._prepare_instance
            has_used_database = hook is not None and run_hook(instance, hook, cursor.version)
            restrict_instance(instance.root, self._options)
        except BaseException:
            instance.close()
            raise
        self._instances.add(instance)
        if has_used_database and not self._is_named_snapshot:
            return _Current(instance, cursor)
        cursor.close()
        return _Current(instance, None)

    def _check_version(self, version: int) -> None:
        """A new instance resolves the URL and the snapshot's name again."""
        url, highest_version = self._options.url, self._highest_version
        if self._is_named_snapshot and highest_version not in (0, version):
            raise MountError(
                f"snapshot {self._options.attach_options['snapshot']!r} of {url} was version "
                f"{highest_version}, and is now version {version}: open a new Reader"
            )
        if version < highest_version:
            raise MountError(
                f"{url} went back from version {highest_version} to {version}: "
                "the volume was replaced, so open a new Reader"
            )

    def _set_current(self, current: _Current | None) -> None:
        previous, self._current = self._current, current
        if previous is not None:
            previous.instance.close_when_unused()
            if previous.prepared_cursor is not None:
                previous.prepared_cursor.close()

    def _follow_versions(self) -> None:
        """Prepares an instance for each new version, until the reader is idle or closed."""
        delay = _CHECK_INTERVAL_SECONDS
        while True:
            self._stop_event.wait(delay)
            with self._lock:
                if self._is_closed or read_clock() - self._last_request_at > self._idle_timeout:
                    self._set_current(None)
                if (current := self._current) is None or current.prepared_cursor is None:
                    self._thread = None
                    return
                try:
                    with open_newest(current.instance, 0, math.inf)[0] as newest:
                        has_advanced = newest.version > current.prepared_cursor.version
                    if has_advanced:
                        self._set_current(self._open_instance())
                    delay = _CHECK_INTERVAL_SECONDS
                except Exception as error:
                    # A request repeats the attempt, and gets the error, once it needs the version.
                    self._log_warning(
                        f"advancing the reader of {self._options.url} failed: {error}"
                    )
                    delay = _FAILURE_BACKOFF_SECONDS

    def _log_warning(self, message: str) -> None:
        if read_clock() - self._warned_at > _WARNING_INTERVAL_SECONDS:
            self._warned_at = read_clock()
            logger.warning("%s", message)


@atexit.register
def _stop_threads() -> None:
    """A daemon thread that is inside DuckDB during interpreter shutdown aborts the process."""
    for source in list(_sources):
        if source._thread is not None:
            source.stop_thread()
