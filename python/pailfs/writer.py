"""The writer: a DuckDB connection on a writer daemon of its own."""

import os
import sys
import threading
from collections.abc import Iterable, Mapping, Sequence
from contextlib import suppress
from types import FrameType
from typing import Any, Literal, Self

import duckdb

from .batching import can_share_transaction
from .connection import Connection
from .errors import MountError, is_storage_error
from .instance import Instance
from .options import Options
from .sql import SettingValue

# These methods are called from another thread while a statement runs.
_CONCURRENT_METHODS = frozenset({"interrupt", "query_progress"})
# These replace the connection's result.
_STATEMENT_METHODS = frozenset(
    {"append", "begin", "checkpoint", "commit", "execute", "executemany", "rollback"}
)


class WriterCursor(Connection):
    """A further connection to a writer's database, for another thread or transaction."""

    def __init__(self, instance: Instance) -> None:
        # Keeps other threads' statements out of the transaction of an `executemany`.
        self._statement_lock = threading.RLock()
        self._batch_row_count: int | None = None
        super().__init__(instance)

    @property
    def rowcount(self) -> int:
        """The number of rows that the last statement or `executemany` has changed."""
        row_count = self._batch_row_count
        return self.duckdb_connection.rowcount if row_count is None else row_count

    @property
    def version(self) -> int:
        """A version that includes every commit so far. Pass it to a reader as `min_version`."""
        try:
            return int(self._instance.call_function("pailfs_version"))
        except duckdb.ConnectionException as error:
            raise MountError(f"the writer is not open: {error}") from error

    def cursor(self) -> "WriterCursor":
        """Returns a new connection to the same database."""
        return WriterCursor(self._instance)

    def executemany(self, query: duckdb.Statement | str, parameters: object = None) -> Self:
        """Like DuckDB's, but with one commit instead of one for each row, if no result differs."""
        is_batch = False
        if isinstance(parameters, Iterable) and not isinstance(parameters, Mapping | str):
            parameters = list(parameters)
            is_batch = len(parameters) > 1
        self._instance.check_process()
        with self._statement_lock:
            if not (is_batch and self._try_one_transaction(query, parameters)):
                self._call_from(sys._getframe(1), "executemany", query, parameters)
        return self

    def _try_one_transaction(self, query: duckdb.Statement | str, parameters: object) -> bool:
        """Rolls back and returns false if a statement fails, since earlier ones must commit."""
        if not can_share_transaction(self, query):
            return False
        try:
            self.begin()
            self._call_from(sys._getframe(), "executemany", query, parameters)
            row_count, [(last_row_count,)] = self.rowcount, self.fetchall()
            self.commit()
        except BaseException as error:
            with suppress(duckdb.Error):
                self.rollback()
            # After a storage error, the outcome of the commit can be unknown.
            is_repeatable = isinstance(error, duckdb.Error) and not is_storage_error(error)
            if is_repeatable and not isinstance(error, duckdb.InterruptException):
                return False
            raise
        # The COMMIT has replaced the result of the last statement.
        self.execute('SELECT ?::BIGINT AS "Count"', [last_row_count])
        self._batch_row_count = row_count
        return True

    def _call_from(self, caller: FrameType, name: str, /, *args: Any, **kwargs: Any) -> Any:
        if name in _CONCURRENT_METHODS:
            return super()._call_from(caller, name, *args, **kwargs)
        # A forked child can inherit the lock while another thread holds it.
        self._instance.check_process()
        with self._statement_lock:
            if name in _STATEMENT_METHODS:
                self._batch_row_count = None
            return super()._call_from(caller, name, *args, **kwargs)


class Writer(WriterCursor):
    """A DuckDB connection whose commits are saved in the bucket when they return."""

    def __init__(self, options: Options) -> None:
        instance = Instance(options)
        try:
            super().__init__(instance)
            instance.close_at_exit()
        finally:
            instance.close_when_unused()

    def close(self) -> None:
        """Closes every connection, checkpoints and ends the daemon. In a child, does nothing."""
        self._instance.close()


def open_writer(
    url: str,
    *,
    if_active: Literal["fence", "wait", "error"] = "fence",
    database: str | os.PathLike[str] | None = None,
    cache_directory: str | os.PathLike[str] | None = None,
    config: Mapping[str, SettingValue] | None = None,
    mount_options: Sequence[str] = (),
    attach_options: Mapping[str, SettingValue] | None = None,
) -> Writer:
    """Opens the volume at `url` for writing, creates it if absent, and fences older writers.

    Args:
        url: The volume, as `s3://bucket/prefix`.
        if_active: What to do if the volume has a live writer: fence it, wait until it closes or
            dies, or raise `WriterActiveError`.
        database: The file name. Defaults to the only database, or `pailfs.duckdb` if there is none.
        cache_directory: The block cache, logs and spill files. Defaults to `~/.cache/pailfs`.
        config: DuckDB settings.
        mount_options: Further arguments of the daemon, such as `["--cache-size=20GiB"]`.
        attach_options: Further options of `ATTACH`, such as `{"encryption_key": key}`.
    """
    options = Options(url, database, cache_directory, config, mount_options, attach_options)
    options.attach_options |= {"writer": True, "takeover": True, "if_active": str(if_active)}
    return Writer(options)
