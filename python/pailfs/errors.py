"""Errors that pailfs adds to DuckDB's. `except duckdb.Error` catches all of them."""

import re
from typing import NoReturn

import duckdb


class MountError(duckdb.IOException):
    """The daemon could not be started, or has failed permanently, or a command has failed."""


class DatabaseNotFoundError(duckdb.IOException):
    """The volume has no database, not the named one, or several and none was named."""


class StaleSnapshotError(duckdb.OperationalError):
    """No available snapshot satisfies `max_staleness` or `min_version`."""


class WriterActiveError(duckdb.IOException):
    """The volume has a live writer, and `if_active` is "error". The message names its host."""


class FencedError(duckdb.TransactionException, duckdb.FatalException, duckdb.IOException):
    """A newer writer has opened the volume. DuckDB reports a failed sync as any of the bases."""


# The extension reports an error as `pailfs: <kind>: <message>`. See `ErrorKind` in pailfs-client.
_PREFIX = "pailfs: "
_CLASSES_BY_KIND: dict[str, type[duckdb.Error]] = {
    "invalid argument": MountError,
    "daemon failed": MountError,
    "daemon disconnected": MountError,
    "writer fenced": FencedError,
    "writer active": WriterActiveError,
    "database not found": DatabaseNotFoundError,
    "stale snapshot": StaleSnapshotError,
}
_KIND_PATTERN = re.compile(f"{_PREFIX}({'|'.join(_CLASSES_BY_KIND)}): ")
# DuckDB reports a failed file operation as one of these. Others can quote a query or a value.
STORAGE_ERRORS = FencedError.__bases__


def is_storage_error(error: BaseException) -> bool:
    """Returns whether the extension has failed a file operation or a commit with `error`."""
    return isinstance(error, STORAGE_ERRORS) and _PREFIX in str(error)


def raise_converted(error: duckdb.Error) -> NoReturn:
    """Raises `error`, as the class of its kind if the extension has caused it."""
    match = _KIND_PATTERN.search(str(error))
    if match is None or not isinstance(error, STORAGE_ERRORS):
        raise error
    error_class = _CLASSES_BY_KIND[match[1]]
    # The class of a failed commit tells the caller the state of its transaction and instance.
    if error_class is not FencedError and not isinstance(error, duckdb.IOException):
        raise error
    raise error_class(str(error).replace(match[0], _PREFIX)) from None
