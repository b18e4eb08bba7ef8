"""Runs a reader's `prepare_instance` hook, and finds out whether its results can become stale."""

from collections.abc import Callable
from typing import TypeAlias

import duckdb

from .instance import Instance
from .sql import quote_identifier, quote_string

PrepareInstance: TypeAlias = Callable[[duckdb.DuckDBPyConnection], object]


def run_hook(instance: Instance, prepare_instance: PrepareInstance, version: int) -> bool:
    """Calls the hook on `version`, which must be held. Returns whether it used the database."""
    root = instance.root
    # The database is last, so that the lookup of a built-in function does not access it.
    search_path = f"memory.main,system.main,{quote_identifier(instance.catalog)}.main"
    instance.call_function("pailfs_hold_version", version, connection=root)
    root.execute(f"SET search_path = {quote_string(search_path)}")
    use_count = _count_uses(instance)
    prepare_instance(root)
    has_used_database = _count_uses(instance) > use_count
    instance.call_function("pailfs_release_snapshot", connection=root)
    return has_used_database


def _count_uses(instance: Instance) -> int:
    """`create_function` checks its name in every catalog, and does not depend on the data."""
    status = instance.get_reader_status()
    return int(status["transaction_count"] - status["name_check_count"])
