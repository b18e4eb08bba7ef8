"""The writer: a DuckDB connection on a writer daemon of its own."""

import os
import re
import sys
import threading
from collections.abc import Iterable, Mapping, Sequence
from contextlib import ExitStack, suppress
from types import FrameType
from typing import Any, Literal, Self

import duckdb

from .batching import can_share_transaction, is_row_id_update, try_copy_settings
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
# The extension checks some constraints only at the commit, which it then rolls back.
_COMMIT_CONFLICT_PATTERN = re.compile(
    r"[\w ]+: Failed to commit: pailfs: (?:conflict|Duplicate key)"
)


class WriterCursor(Connection):
    """A further connection to a writer's database, for another thread or transaction."""

    def __init__(self, instance: Instance) -> None:
        # Keeps other threads' statements from conflicting with the transaction of an `executemany`.
        self._statement_lock = threading.RLock()
        self._batch_connection: Connection | None = None
        self._batch_row_count: int | None = None
        # Closes the last batch's connection, which waits for its background checkpoint. Ctrl-C
        # during that wait must not make `executemany` report a saved batch as failed.
        self._batch_cleanup = ExitStack()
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

    def close(self) -> None:
        """Closes the connection. In a forked child, does nothing."""
        self._batch_cleanup.close()
        super().close()

    def executemany(self, query: duckdb.Statement | str, parameters: object = None) -> Self:
        """Like DuckDB's, but with one commit instead of one for each row, if no result differs."""
        batch = []
        if isinstance(parameters, Iterable) and not isinstance(parameters, Mapping | str):
            parameters = batch = list(parameters)
        self._instance.check_process()
        with self._statement_lock:
            if not (len(batch) > 1 and self._try_one_transaction(query, batch)):
                self._call_from(sys._getframe(1), "executemany", query, parameters)
        return self

    def interrupt(self) -> None:
        """Interrupts the running statement or `executemany`."""
        self.duckdb_connection.interrupt()
        if (batch_connection := self._batch_connection) is not None:
            with suppress(duckdb.ConnectionException):  # The batch has just ended.
                batch_connection.interrupt()

    def _try_one_transaction(self, query: duckdb.Statement | str, parameters: list[Any]) -> bool:
        """Saves nothing and returns false if a statement fails, since earlier ones must commit.

        The transaction has a private connection, whose close rolls it back. Relations, signal
        handlers and `duckdb_connection` can use this cursor's own connection at any time.
        """
        connection, is_committing = self.duckdb_connection, False
        outer_batch_connection = self._batch_connection
        try:
            if not can_share_transaction(connection, query):
                return False
        except duckdb.Error as error:
            self._instance.raise_error(error)
        self._batch_cleanup.close()
        try:
            with ExitStack() as cleanup:
                batch_connection = cleanup.enter_context(Connection(self._instance))
                self._batch_connection = batch_connection
                if not try_copy_settings(connection, batch_connection):
                    return False
                row_count = batch_connection.begin().executemany(query, parameters).rowcount
                if is_row_id_update(query) and row_count != len(parameters):
                    return False
                # Sets this cursor's result. After the commit, a failure would misreport the batch.
                connection.executemany('SELECT ?::BIGINT AS "Count"', batch_connection.fetchall())
                is_committing = True
                batch_connection.commit()
                self._batch_cleanup = cleanup.pop_all()
        except duckdb.Error as error:
            if _is_batch_repeatable(error, is_committing):
                return False
            raise
        finally:
            self._batch_connection = outer_batch_connection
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


def _is_batch_repeatable(error: duckdb.Error, is_committing: bool) -> bool:
    """Returns whether `error` can be due to a row, and proves that the batch is not saved."""
    if isinstance(error, duckdb.InterruptException | duckdb.ResourceInUseException):
        return False
    if _COMMIT_CONFLICT_PATTERN.match(str(error)):
        return True
    is_conflict = isinstance(error, duckdb.TransactionException | duckdb.ConstraintException)
    return not is_storage_error(error) and (is_conflict or not is_committing)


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
    profile: str | None = None,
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
        profile: An AWS profile, whose endpoint, region and keys replace the `AWS_*` variables.
        database: The file name. Defaults to the only database, or `pailfs.duckdb` if there is none.
        cache_directory: The block cache, logs and spill files. Defaults to `~/.cache/pailfs`.
        config: DuckDB settings.
        mount_options: Further arguments of the daemon, such as `["--cache-size=20GiB"]`.
        attach_options: Further options of `ATTACH`, such as `{"encryption_key": key}`.
    """
    options = Options(
        url, database, cache_directory, config, mount_options, attach_options, profile
    )
    options.attach_options |= {"writer": True, "takeover": True, "if_active": str(if_active)}
    return Writer(options)
