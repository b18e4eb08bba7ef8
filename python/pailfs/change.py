"""Waits for a commit that changes rows or definitions."""

import math
import operator
import threading
from dataclasses import dataclass
from functools import partial

import duckdb

from .instance import Instance
from .interruptible import execute_interruptibly

_STATEMENT = "FROM system.main.pailfs_wait_for_change(?, ?, ?)"


@dataclass(frozen=True)
class Change:
    """What the commits after a version have changed."""

    version: int
    """A version that includes the change, for `min_version` and the next `after_version`."""
    tables: frozenset[str] | None
    """The changed tables and views, such as "main.shipments". None if any can have changed."""
    has_definition_change: bool
    """Whether a table, view, macro, type or other catalog entry was created, altered or dropped."""


def check_wait_arguments(after_version: int, timeout: float | None) -> tuple[int, float]:
    """Returns the arguments of `Reader.wait_for_change` as plain numbers, or raises an error."""
    if isinstance(after_version, bool) or not hasattr(after_version, "__index__"):
        raise TypeError(f"after_version must be an integer, not {after_version!r}")
    if not 0 <= after_version < 2**63:
        raise ValueError(f"after_version must be between 0 and 2**63 - 1, not {after_version}")
    if timeout is not None and not hasattr(timeout, "__float__"):
        raise TypeError(f"timeout must be a number of seconds or None, not {timeout!r}")
    seconds = math.inf if timeout is None else float(timeout)
    if not seconds >= 0:
        raise ValueError(f"timeout must be at least 0 seconds, not {timeout}")
    return operator.index(after_version), seconds


def wait_for_change(instance: Instance, after_version: int, timeout: float) -> Change | None:
    """Waits on a new connection of `instance`, which holds no snapshot."""
    parameters = [instance.catalog, after_version, timeout]
    with instance.connect()[0] as connection:
        execute = partial(instance.run_call, connection, connection.execute, _STATEMENT, parameters)
        try:
            # Only the main thread runs signal handlers.
            if threading.current_thread() is threading.main_thread():
                execute_interruptibly(connection, execute)
            else:
                execute()
            rows = connection.fetchall()
        except duckdb.Error as error:
            instance.raise_error(error)
    if not rows:
        return None
    [(version, tables, has_definition_change)] = rows
    return Change(version, None if tables is None else frozenset(tables), has_definition_change)
