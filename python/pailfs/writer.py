"""The writer: a DuckDB connection on a writer daemon of its own."""

import os
import sys
from collections.abc import Iterable, Mapping, Sequence
from typing import Any, Literal, Self

import duckdb

from .batching import can_share_transaction
from .connection import Connection
from .errors import MountError
from .instance import Instance
from .options import Options
from .sql import SettingValue


class WriterCursor(Connection):
    """A further connection to a writer's database, for another thread or transaction."""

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
        if isinstance(parameters, Iterable) and not isinstance(parameters, Mapping | str):
            parameters = list(parameters)
            if len(parameters) > 1 and self._try_one_transaction(query, parameters):
                return self
        self._call_from(sys._getframe(1), "executemany", query, parameters)
        return self

    def _try_one_transaction(self, query: duckdb.Statement | str, parameters: list[Any]) -> bool:
        """Rolls back and returns false if a statement fails, since earlier ones must commit."""
        if not can_share_transaction(self, query):
            return False
        self.begin()
        try:
            [(row_count,)] = self._call_from(
                sys._getframe(), "executemany", query, parameters
            ).fetchall()
        except BaseException as error:
            self.rollback()
            if isinstance(error, duckdb.Error) and not isinstance(error, duckdb.InterruptException):
                return False
            raise
        try:
            self.commit()
        except duckdb.TransactionException as error:
            # DuckDB has found a conflict with a concurrent commit, and rolled back.
            if "pailfs: " not in str(error):
                return False
            raise
        # The COMMIT has replaced the result of the last statement.
        self.execute('SELECT ?::BIGINT AS "Count"', [row_count])
        return True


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
