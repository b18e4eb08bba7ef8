"""The reader: runs each query on a recent snapshot of the volume."""

import math
import os
import sys
import weakref
from collections.abc import Mapping, Sequence
from datetime import datetime, timedelta
from types import FrameType
from typing import NoReturn, Self

import duckdb

from .attachment import PrepareInstance
from .change import Change, check_wait_arguments
from .cursor import Cursor
from .errors import MountError
from .instance_source import InstanceSource
from .options import Options, format_time
from .repetition import is_repeatable
from .sql import SettingValue

_MAX_VERSION = 2**63 - 1


class Reader:
    """Follows a volume's writer. Safe to use from several threads, and after a fork."""

    def __init__(self, source: InstanceSource, max_staleness: float) -> None:
        self._source = source
        self._max_staleness = max_staleness
        weakref.finalize(self, source.close_when_unused).atexit = False

    def cursor(self, *, min_version: int = 0, max_staleness: float | None = None) -> Cursor:
        """Returns a connection on the newest open snapshot.

        Args:
            min_version: The lowest acceptable version, such as a `Writer.version`.
            max_staleness: Overrides the reader's `max_staleness` for this call.
        """
        limit = self._max_staleness if max_staleness is None else _check_staleness(max_staleness)
        if not hasattr(min_version, "__float__"):
            raise TypeError(f"min_version must be an integer, not {min_version!r}")
        return self._source.open_cursor(math.ceil(min(max(min_version, 0), _MAX_VERSION)), limit)

    def execute(
        self,
        query: str | duckdb.Statement,
        parameters: object = None,
        *,
        min_version: int = 0,
        max_staleness: float | None = None,
    ) -> Cursor:
        """Runs `query` on a new cursor, and returns that cursor for fetching the result."""
        return self._execute(sys._getframe(1), query, parameters, min_version, max_staleness)

    def sql(
        self, query: str | duckdb.Statement, *, alias: str = "", params: object = None
    ) -> duckdb.DuckDBPyRelation:
        """Returns a relation on a new cursor. Its snapshot is fixed for the relation's lifetime."""
        relation: duckdb.DuckDBPyRelation = self.cursor()._call_from(
            sys._getframe(1), "sql", query, alias=alias, params=params
        )
        return relation

    def wait_for_change(self, after_version: int, timeout: float | None = 30) -> Change | None:
        """Returns once a commit after `after_version` has changed rows or definitions.

        Args:
            after_version: A version such as `Cursor.version`, or that of the last `Change`.
            timeout: The seconds after which the result is None. None waits without a limit.
        """
        return self._source.wait_for_change(*check_wait_arguments(after_version, timeout))

    def close(self) -> None:
        """Closes the reader and all of its cursors."""
        self._source.close()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.close()

    def __reduce__(self) -> NoReturn:
        raise TypeError("cannot pickle a Reader: call open_reader in each worker process")

    def _execute(
        self,
        caller: FrameType,
        query: str | duckdb.Statement,
        parameters: object,
        min_version: int,
        max_staleness: float | None,
        first_error: BaseException | None = None,
    ) -> Cursor:
        cursor = self.cursor(min_version=min_version, max_staleness=max_staleness)
        try:
            if first_error and not is_repeatable(cursor, caller, query, parameters):
                raise first_error
            cursor._call_from(caller, "execute", query, parameters)
            return cursor
        except BaseException as error:
            # The traceback refers to the cursor, and would keep its snapshot open.
            cursor.close()
            if first_error or not isinstance(error, MountError | duckdb.FatalException):
                raise
            # A new daemon may lack the blocks of the current snapshot, so the retry polls it.
            max_staleness = 0 if isinstance(error, MountError) else max_staleness
            return self._execute(caller, query, parameters, min_version, max_staleness, error)


def open_reader(
    url: str,
    *,
    profile: str | None = None,
    database: str | os.PathLike[str] | None = None,
    cache_directory: str | os.PathLike[str] | None = None,
    config: Mapping[str, SettingValue] | None = None,
    mount_options: Sequence[str] = (),
    attach_options: Mapping[str, SettingValue] | None = None,
    snapshot: str | None = None,
    at: datetime | timedelta | str | None = None,
    at_version: int | None = None,
    lease: bool = True,
    max_staleness: float | None = None,
    prepare_instance: PrepareInstance | None = None,
    idle_timeout: float = 15.0,
) -> Reader:
    """Opens the volume at `url` for reading, at its newest snapshot.

    Args:
        url: The volume, as `s3://bucket/prefix`.
        profile: An AWS profile, whose endpoint, region and keys replace the `AWS_*` variables.
        database: The file name. Defaults to the volume's only database.
        cache_directory: The block cache, logs and spill files. Defaults to `~/.cache/pailfs`.
        config: DuckDB settings.
        mount_options: Further arguments of the daemon, such as `["--cache-size=20GiB"]`.
        attach_options: Further options of `ATTACH`, such as `{"encryption_key": key}`.
        snapshot: A named snapshot to read. The reader then never advances.
        at: Reads the newest commit at or before this time or age, or beyond the commit window the
            newest restore point, and never advances.
        at_version: Reads this version, such as an earlier `Writer.version`, and never advances.
        lease: False writes nothing, for read-only credentials. The volume must have a minimum age.
        max_staleness: Seconds. A request raises StaleSnapshotError instead of reading older data.
        prepare_instance: Called with a connection to each new DuckDB instance, before the database
            is attached to it.
        idle_timeout: Seconds without a request after which the reader stops advancing.
    """
    limit = math.inf if max_staleness is None else _check_staleness(max_staleness)
    if not hasattr(idle_timeout, "__float__"):
        raise TypeError(f"idle_timeout must be a number of seconds, not {idle_timeout!r}")
    if not idle_timeout > 0:
        raise ValueError(f"idle_timeout must be a positive number of seconds, not {idle_timeout}")
    options = Options(
        url, database, cache_directory, config, mount_options, attach_options, profile
    )
    options.attach_options |= {"idle_timeout": float(idle_timeout), "lease": lease}
    for name, value in [
        ("snapshot", snapshot),
        ("at", format_time(at)),
        ("at_version", at_version),
    ]:
        if value is not None:
            # With the key, a forked child joins its parent's daemon instead of resolving `value`.
            sharing_key = f"pailfs-python-{os.urandom(16).hex()}"
            options.attach_options |= {name: value, "sharing_key": sharing_key}
    reader = Reader(InstanceSource(options, prepare_instance), limit)
    try:
        reader.cursor().close()
    except BaseException:
        reader.close()
        raise
    return reader


def _check_staleness(max_staleness: float) -> float:
    if not hasattr(max_staleness, "__float__"):
        raise TypeError(f"max_staleness must be a number of seconds or None, not {max_staleness!r}")
    if not max_staleness >= 0:
        raise ValueError(f"max_staleness must be at least 0 seconds, not {max_staleness}")
    return max_staleness
