"""Errors that pailfs adds to DuckDB's. `except duckdb.Error` catches all of them."""

import duckdb

# DuckDB reports a failed system call as one of these.
STORAGE_ERRORS = (duckdb.IOException, duckdb.FatalException, duckdb.TransactionException)


class MountError(duckdb.IOException):
    """The mount could not be started, or has failed permanently."""


class SnapshotReleasedError(MountError):
    """The mount released a superseded snapshot before its open ended, as after a process pause."""


class DatabaseNotFoundError(duckdb.IOException):
    """The volume has no database, not the named one, or several and none was named."""


class StaleSnapshotError(duckdb.OperationalError):
    """No available snapshot satisfies `max_staleness` or `min_version`."""
