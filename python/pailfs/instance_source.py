"""Provides the DuckDB instance for each request of a reader.

A reader has one instance, which the extension advances. It opens another after a fork, and after
DuckDB has invalidated the first.
"""

import math
import threading
import weakref

import duckdb

from .attachment import PrepareInstance
from .change import Change, wait_for_change
from .cursor import Cursor, open_newest, read_clock
from .errors import MountError, StaleSnapshotError
from .forking import register_for_fork
from .instance import Instance, logger
from .options import Options

_WARNING_INTERVAL_SECONDS = 60.0


class InstanceSource:
    """Opens and replaces a reader's instance."""

    def __init__(self, options: Options, prepare_instance: PrepareInstance | None) -> None:
        self._options = options
        self._prepare_instance = prepare_instance
        self._highest_version = 0
        self._warned_at = -math.inf
        self._is_closed = False
        self.reset_after_fork()
        register_for_fork(self)

    def list_resources(self) -> list[object]:
        """Returns nothing, since each instance lists its own."""
        return []

    def reset_after_fork(self) -> None:
        """Starts again with no instance. The next request opens one."""
        self._lock = threading.RLock()
        self._current: Instance | None = None
        # Includes the invalidated instances that still have cursors.
        self._instances: weakref.WeakSet[Instance] = weakref.WeakSet()

    def open_cursor(self, min_version: int, max_staleness: float) -> Cursor:
        """Returns a cursor on a snapshot that meets the requirements, and may wait for one."""
        instance = self._current
        while True:
            if instance is None or instance.is_invalidated:
                instance = self._replace_instance(instance)
            try:
                cursor, warning = open_newest(instance, min_version, max_staleness)
                break
            except (duckdb.ConnectionException, duckdb.FatalException):
                # Another thread has closed the instance, or this request found it invalidated.
                instance = self._replace_instance(instance)
            except StaleSnapshotError as error:
                if (min_version, max_staleness) == (0, math.inf):
                    self._log_warning(f"the reader of {self._options.url} is behind: {error}")
                raise
        if warning:
            self._log_warning(warning)
        self._highest_version = max(self._highest_version, cursor.version)
        return cursor

    def wait_for_change(self, after_version: int, timeout: float) -> Change | None:
        """Returns the changes after `after_version`, or None after `timeout` seconds."""
        instance, deadline = self._current, read_clock() + timeout
        while True:
            if instance is None or instance.is_invalidated:
                instance = self._replace_instance(instance)
            try:
                return wait_for_change(instance, after_version, max(deadline - read_clock(), 0.0))
            except duckdb.Error as error:
                # A close interrupts the wait.
                is_lost = isinstance(error, duckdb.ConnectionException | duckdb.FatalException)
                if not is_lost and not self._is_closed:
                    raise
            instance = self._replace_instance(instance)

    def close(self) -> None:
        """Closes every instance, with its cursors."""
        self._is_closed = True
        with self._lock:
            # `_current` can be the only strong reference to its instance.
            instances, self._current = list(self._instances), None
            for instance in instances:
                instance.close()

    def close_when_unused(self) -> None:
        """Closes each instance after its last cursor. Can run in the garbage collector."""
        self._is_closed = True
        self._set_current(None)

    def _replace_instance(self, unusable: Instance | None) -> Instance:
        """Returns the successor of `unusable`, and opens it unless another thread has."""
        with self._lock:
            if self._is_closed:
                raise duckdb.ConnectionException("the Reader is closed")
            instance = self._current
            if instance is None or instance is unusable:
                instance = self._open_instance()
                self._set_current(instance)
            return instance

    def _open_instance(self) -> Instance:
        instance = Instance(self._options, self._prepare_instance)
        try:
            with open_newest(instance, 0, math.inf)[0] as cursor:
                self._check_version(cursor.version)
            # A later snapshot can have a second database, which must not make the choice ambiguous.
            self._options.attach_options["database"] = instance.get_reader_status()["database"]
        except BaseException:
            instance.close()
            raise
        self._instances.add(instance)
        return instance

    def _check_version(self, version: int) -> None:
        """A new instance resolves the URL, and the snapshot's name or the time, again."""
        url, highest_version = self._options.url, self._highest_version
        for name in self._options.attach_options.keys() & {"snapshot", "at", "at_version"}:
            if highest_version not in (0, version):
                raise MountError(
                    f"{name} {self._options.attach_options[name]!r} of {url} was version "
                    f"{highest_version}, and is now version {version}: open a new Reader"
                )
        if version < highest_version:
            raise MountError(
                f"{url} went back from version {highest_version} to {version}: "
                "the volume was replaced, so open a new Reader"
            )

    def _set_current(self, instance: Instance | None) -> None:
        previous, self._current = self._current, instance
        if previous is not None:
            previous.close_when_unused()

    def _log_warning(self, message: str) -> None:
        if read_clock() - self._warned_at > _WARNING_INTERVAL_SECONDS:
            self._warned_at = read_clock()
            logger.warning("%s", message)
