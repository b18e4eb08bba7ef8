"""Opens one snapshot of a reader mount as a DuckDB instance."""

import math
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import TypeAlias

import duckdb

from .errors import DatabaseNotFoundError
from .forking import FORK_LOCK
from .instance import Instance
from .large_wal import count_wal_bytes
from .mount import Mount
from .options import Options

PrepareInstance: TypeAlias = Callable[[duckdb.DuckDBPyConnection], object]

# These would forbid the ATTACH or the `prepare_instance` hook, so they are applied last.
_DEFERRED_SETTINGS = ("enable_external_access", "lock_configuration")
# Smaller tables load in about the time that the warm-up queries take.
_WARM_UP_MIN_ROW_COUNT = 100_000
_WARM_UP_BUDGET_SECONDS = 2.0
# Loading and freeing all column metadata takes about 15 ms of CPU for each block. Above this count,
# the first request loads only the columns that it reads. See journal/other-workloads.md.
_WARM_UP_MAX_METADATA_BLOCK_COUNT = 32
# A column of these types can have hundreds of segments in a row group, and rarely prunes any.
_VARIABLE_SIZE_TYPE_IDS = frozenset(
    "array bignum bit blob geometry list map struct union varchar variant".split()  # noqa: SIM905
)


def read_clock() -> float:
    """Returns seconds on a monotonic clock that includes system suspension."""
    return time.clock_gettime(time.CLOCK_BOOTTIME)


@dataclass(eq=False)
class Snapshot:
    """An open snapshot. Times are values of `read_clock`."""

    version: int
    instance: Instance
    wal_bytes: int
    # The snapshot includes every sync that completed before this time.
    confirmed_at: float = -math.inf
    # When the mount last reported that the bucket is unreachable.
    unreachable_at: float = -math.inf
    # After this time, the writer may delete the snapshot's objects.
    lease_ends_at: float = math.inf
    is_valid: bool = True


def open_snapshot(
    mount: Mount,
    directory: Path,
    options: Options,
    prepare_instance: PrepareInstance | None,
    on_unused: Callable[[], None],
) -> Snapshot:
    """Attaches the database in `directory` to a new in-memory instance.

    `duckdb.connect(path)` would share one instance between all readers of the process, and
    between a forked child and its parent, and would have no writable catalog for macros.
    """
    path = _locate_database(directory, options)
    wal_bytes = count_wal_bytes(directory)
    spill_directory = options.create_spill_directory()
    config = options.build_config(spill_directory.path)
    deferred_settings = {name: config.pop(name) for name in _DEFERRED_SETTINGS if name in config}
    with mount.explain_errors(), ExitStack() as cleanup:
        cleanup.callback(spill_directory.release)
        with FORK_LOCK:
            root = cleanup.enter_context(duckdb.connect(":memory:", config=config))
        root.execute(f"SET GLOBAL read_ahead_depth = {options.choose_read_ahead_depth(root)}")
        alias = "AS memory_db" if path.name.lower().split(".")[0] == "memory" else ""
        root.execute(f"ATTACH {_quote_string(str(path))} {alias} (READ_ONLY)")
        [(name,)] = root.execute(
            "SELECT database_name FROM duckdb_databases() WHERE readonly AND NOT internal"
        ).fetchall()
        schema = _quote_identifier(name) + ".main"
        if prepare_instance is not None:
            root.execute(f"SET search_path = {_quote_string(f'memory.main,{schema}')}")
            prepare_instance(root)
        for setting, value in deferred_settings.items():
            is_changed = root.execute("SELECT current_setting(?) != ?::BOOLEAN", [setting, value])
            if is_changed.fetchall() == [(True,)]:
                root.execute(f"SET {setting} = {_quote_string(str(value))}")
        cleanup.pop_all()
    session_statement = f"SET search_path = {_quote_string(f'{schema},memory.main')}"
    instance = Instance(root, mount, spill_directory, on_unused, session_statement)
    return Snapshot(int(directory.name), instance, wal_bytes)


def warm_up_snapshot(snapshot: Snapshot) -> None:
    """Does the work that DuckDB would defer to the first query on each large table.

    The filtered scan applies the WAL to the table's indexes. The empty sample loads the metadata
    of every fixed-size column, and skips the data. See journal/python-client.md.
    """
    deadline = read_clock() + _WARM_UP_BUDGET_SECONDS
    connection, _ = snapshot.instance.connect()
    # A failure here concerns only the queries that read the same table, and they report it.
    with connection, suppress(duckdb.Error):
        with suppress(duckdb.InvalidInputException):  # The configuration can be locked.
            connection.execute("SET enable_progress_bar = false")
        tables = connection.execute(
            "SELECT schema_name, table_name FROM duckdb_tables() "
            "WHERE database_name = current_database() AND estimated_size >= ? "
            "ORDER BY estimated_size DESC",
            [_WARM_UP_MIN_ROW_COUNT],
        ).fetchall()
        metadata_blocks = connection.execute("SELECT 1 FROM pragma_metadata_info()").fetchall()
        for names in tables:
            if read_clock() > deadline:
                break
            table = ".".join(map(_quote_identifier, names))
            connection.execute(f"SELECT 1 FROM {table} WHERE rowid = 0 LIMIT 1").fetchall()
            if len(metadata_blocks) <= _WARM_UP_MAX_METADATA_BLOCK_COUNT:
                _load_column_metadata(connection, table)


def _load_column_metadata(connection: duckdb.DuckDBPyConnection, table: str) -> None:
    relation = connection.sql(f"FROM {table}")
    columns = ", ".join(
        _quote_identifier(name)
        for name, column_type in zip(relation.columns, relation.types, strict=True)
        if column_type.id not in _VARIABLE_SIZE_TYPE_IDS
    )
    if columns:
        connection.execute(f"SELECT {columns} FROM {table} USING SAMPLE 0% (system)").fetchall()


def _locate_database(directory: Path, options: Options) -> Path:
    database = options.find_database(directory)
    if database is None:
        raise DatabaseNotFoundError(f"{options.url} has no database yet: a writer must create one")
    # The first choice is kept, so a second database in a later snapshot is not ambiguous.
    options.database = database
    if not (directory / database).exists():
        file_names = ", ".join(sorted(path.name for path in directory.iterdir())) or "none"
        raise DatabaseNotFoundError(
            f"{options.url} has no database {database!r} (files: {file_names})"
        )
    return directory / database


def _quote_string(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def _quote_identifier(name: str) -> str:
    return '"' + name.replace('"', '""') + '"'
