"""A reader's connection, which holds one snapshot."""

import math
import time
from contextlib import suppress
from typing import NoReturn

import duckdb

from .connection import Connection
from .instance import Instance


def read_clock() -> float:
    """Returns seconds on a monotonic clock that includes system suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


class Cursor(Connection):
    """A read-only DuckDB connection on one snapshot, which is fixed until the cursor is closed."""

    _version: int
    # The snapshot includes every commit that completed before this time.
    _confirmed_at = -math.inf

    @property
    def version(self) -> int:
        """The version of the snapshot."""
        return self._version

    @property
    def staleness(self) -> float:
        """The snapshot includes every commit that completed more than this many seconds ago."""
        now = read_clock()
        with suppress(duckdb.ConnectionException):  # A closed reader confirms nothing further.
            staleness = self._instance.call_function("pailfs_staleness", self._version)
            self._confirmed_at = max(self._confirmed_at, now - staleness)
        return max(0.0, now - self._confirmed_at)

    def cursor(self) -> "Cursor":
        """Returns a new connection on the same snapshot."""
        return open_version(self._instance, self._version)


def open_newest(instance: Instance, min_version: int, max_staleness: float) -> tuple[Cursor, str]:
    """Returns a cursor on the newest acceptable snapshot, and the extension's warning or ""."""
    cursor, started_at = Cursor(instance), read_clock()
    try:
        statement = instance.parse_snapshot_query(cursor._connection, min_version, max_staleness)
        # Binding the relation holds the snapshot. Executing a query would take eight times as long.
        [description] = cursor._connection.sql(statement).columns
    except BaseException as error:
        _close_and_raise(cursor, error)
    version, staleness, warning = description.split(" ", 2)
    cursor._version, cursor._confirmed_at = int(version), started_at - float(staleness)
    return cursor, warning


def open_version(instance: Instance, version: int) -> Cursor:
    """Returns a cursor on `version`, which another connection of `instance` must hold."""
    cursor = Cursor(instance)
    try:
        instance.call_function("pailfs_hold_version", version, connection=cursor._connection)
    except BaseException as error:
        _close_and_raise(cursor, error)
    cursor._version = version
    return cursor


def _close_and_raise(cursor: Cursor, error: BaseException) -> NoReturn:
    """The error's traceback would otherwise keep `cursor` open."""
    cursor.close()
    if isinstance(error, duckdb.Error):
        cursor._instance.raise_error(error)
    raise error
