"""Attaches a volume to a new DuckDB instance, and applies the instance's settings in order."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import TypeAlias

import duckdb

from .errors import raise_converted
from .extension import connect_with_extension
from .interruptible import execute_interruptibly
from .options import Options
from .sql import fetch_value, parse_boolean, quote_identifier, quote_string

PrepareInstance: TypeAlias = Callable[[duckdb.DuckDBPyConnection], object]

# These would forbid the LOAD, the ATTACH or `prepare_instance`. The values are DuckDB's defaults.
_RESTRICTIONS = {"enable_external_access": True, "lock_configuration": False}
_THREAD_SETTINGS = {"threads", "worker_threads"}
# DuckDB's own ratio and limit. It applies them to the machine's cores, whatever `threads` is.
_ASYNC_THREADS_PER_THREAD = 4
_MAX_ASYNC_THREAD_COUNT = 256
# The daemon prefetches a scan's blocks, so more gain nothing. See journal/many-volumes.md.
_READER_ASYNC_THREAD_COUNT = 8


def create_root(options: Options) -> duckdb.DuckDBPyConnection:
    """Returns a connection to a new instance. An invalid setting fails here, and fences no one."""
    config = {name: value for name, value in options.config.items() if name not in _RESTRICTIONS}
    for name in _THREAD_SETTINGS & config.keys():
        # DuckDB reports a value that is not a number.
        with suppress(ValueError):
            thread_count = _ASYNC_THREADS_PER_THREAD * int(str(config[name]))
            config.setdefault("async_threads", max(0, min(thread_count, _MAX_ASYNC_THREAD_COUNT)))
    if not options.attach_options.get("writer"):
        config.setdefault("async_threads", _READER_ASYNC_THREAD_COUNT)
    root = connect_with_extension(options.extension_path, config)
    # The volume would otherwise become this connection's default, which it cannot detach.
    root.execute("USE memory")
    if "temp_directory" not in config:
        cache_directory = quote_string(str(options.cache_directory or ""))
        fetch_value(root, f"pailfs_set_spill_directory({cache_directory})")
    # `prepare_instance` can disable the file systems that the ATTACH needs.
    fetch_value(root, "pailfs_allow_main_database()")
    _list_restrictions(root, options)
    return root


def run_hook(root: duckdb.DuckDBPyConnection, prepare_instance: PrepareInstance) -> None:
    """Calls the hook. It precedes the ATTACH, so that nothing it creates can become stale."""
    try:
        prepare_instance(root)
    except (duckdb.CatalogException, duckdb.BinderException) as error:
        error.add_note(
            "prepare_instance runs before the database is attached: "
            "let the writer create the views and tables that depend on it"
        )
        raise


def attach_volume(root: duckdb.DuckDBPyConnection, options: Options) -> str:
    """Attaches the volume, and returns the name of its catalog."""
    values = options.attach_options
    thread_count = _get_thread_count(root)
    # Logs and error messages quote a statement's text, so credentials and keys are parameters.
    parameters = [item if isinstance(item, int | list) else str(item) for item in values.values()]
    with root.cursor() as connection:
        arguments = ", ".join(f"{quote_identifier(name)} ?" for name in values)
        path = quote_string("pailfs:" + options.url.partition("?")[0])
        statement = f"ATTACH {path} ({arguments})"
        try:
            if values.get("writer"):
                execute_interruptibly(
                    connection, partial(connection.execute, statement, parameters)
                )
            else:
                connection.execute(statement, parameters)
        except duckdb.Error as error:
            raise_converted(error)
    # In a container, ATTACH lowers the default, and cannot tell it from an equal value in `config`.
    if _THREAD_SETTINGS & options.config.keys() and _get_thread_count(root) != thread_count:
        root.execute(f"SET GLOBAL threads = {thread_count}")
    with root.cursor() as connection:
        return str(fetch_value(connection, "system.main.current_database()"))


def restrict_instance(root: duckdb.DuckDBPyConnection, options: Options) -> None:
    """Applies the settings of `options` that forbid file access and further settings."""
    for name, value in _list_restrictions(root, options):
        root.execute(f"SET {name} = {value}")


def _get_thread_count(root: duckdb.DuckDBPyConnection) -> int:
    return int(fetch_value(root, "system.main.current_setting('threads')"))


def _list_restrictions(root: duckdb.DuckDBPyConnection, options: Options) -> list[tuple[str, bool]]:
    """Omits those that are in effect: `prepare_instance` can have locked the configuration."""
    return [
        (name, not default)
        for name, default in _RESTRICTIONS.items()
        if name in options.config
        and parse_boolean(root, options.config[name]) != default
        and fetch_value(root, f"system.main.current_setting('{name}')") == default
    ]
