"""Opens the database through the pailfs Python API, or with plain SQL.

A target is a volume URL for the Python API, `pailfs:URL` for plain SQL on the extension, or the
path of a database file such as `MOUNTPOINT/latest/zinfandel.duckdb`. A path needs no pailfs code in
the process, and may be a local file.
"""

import contextlib
import json
import queue
import threading
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Literal, Protocol, cast

import duckdb
from duckdb import DuckDBPyConnection

import pailfs
from zinfandel.ingest import quote_string
from zinfandel.workload import DATABASE_FILE_NAME

EXTENSION_PREFIX = "pailfs:"
# A mount releases a superseded snapshot that has had no open file for this long.
SNAPSHOT_GRACE_SECONDS = 10
IfActive = Literal["fence", "wait", "error"]


@dataclass(frozen=True)
class Target:
    """Where the database is, and the DuckDB settings to open it with."""

    location: str
    cache_directory: Path | None = None
    config: dict[str, Any] = field(default_factory=dict)

    @property
    def is_url(self) -> bool:
        """Whether `location` is a volume URL, with or without `EXTENSION_PREFIX`."""
        return "://" in self.location

    @property
    def uses_python_api(self) -> bool:
        """Whether `location` is a volume URL without `EXTENSION_PREFIX`."""
        return self.is_url and not self.location.startswith(EXTENSION_PREFIX)

    def build_api_options(self) -> dict[str, Any]:
        """Return the keyword arguments for `pailfs.open_writer` and `pailfs.open_reader`."""
        return {
            "database": DATABASE_FILE_NAME,
            "cache_directory": self.cache_directory,
            "config": self.config,
        }


class SnapshotSource(Protocol):
    """The part of `pailfs.Reader` that the workload uses."""

    def cursor(self) -> AbstractContextManager[DuckDBPyConnection]:
        """Return a connection that is fixed on the newest snapshot."""

    def close(self) -> None:
        """Release the database."""


class AttachReader:
    """Advances with `ATTACH OR REPLACE` before each request, as any DuckDB client can."""

    def __init__(self, target: Target) -> None:
        self._config, self._path = target.config, Path(target.location)
        self._instance = duckdb.connect(config=self._config)
        self._attach = f"ATTACH OR REPLACE {quote_string(target.location)} AS db (READ_ONLY)"
        self._attach_lock = threading.Lock()

    @contextlib.contextmanager
    def cursor(self) -> Iterator[DuckDBPyConnection]:
        """Yield a connection in a transaction, which its first table access pins to a snapshot."""
        with self._attach_lock:
            started_at = time.monotonic()
            try:
                connection = self._attach_latest()
            except duckdb.IOException as error:
                if not self._is_snapshot_released(error, time.monotonic() - started_at):
                    raise
                connection = self._attach_latest()
            except duckdb.FatalException:
                # An I/O error during an earlier WAL replay has invalidated the whole instance.
                self._instance = duckdb.connect(config=self._config)
                connection = self._attach_latest()
        with connection:
            connection.execute("USE db; BEGIN")
            yield connection

    def _is_snapshot_released(self, error: duckdb.IOException, attach_seconds: float) -> bool:
        """Return whether an `ATTACH` was suspended between resolving `latest` and its open."""
        return (
            attach_seconds > SNAPSHOT_GRACE_SECONDS
            and "Cannot open file" in str(error)
            and "/snapshots-" in str(error)
            and str(self._path.resolve()) not in str(error)
        )

    def _attach_latest(self) -> DuckDBPyConnection:
        with contextlib.ExitStack() as cleanup:
            connection = cleanup.enter_context(self._instance.cursor())
            # The statement does nothing while the path resolves to the attached file.
            connection.execute(self._attach)
            cleanup.pop_all()
        return connection

    def close(self) -> None:
        """Close the DuckDB instance."""
        self._instance.close()


class SqlReader:
    """Attaches once: the extension advances by itself, and a local file does not change."""

    def __init__(self, target: Target) -> None:
        self._instance = _attach_database(target, ["READ_ONLY"])

    @contextlib.contextmanager
    def cursor(self) -> Iterator[DuckDBPyConnection]:
        """Yield a connection in a transaction, which its first table access pins to a snapshot."""
        with self._instance.cursor() as connection:
            connection.execute("USE db; BEGIN")
            yield connection

    def close(self) -> None:
        """Close the DuckDB instance."""
        self._instance.close()


class PooledSqlReader(SqlReader):
    """Opens `pool_size` connections once, and reuses them in turn, as a connection pool does."""

    def __init__(self, target: Target, pool_size: int) -> None:
        super().__init__(target)
        self._pool: queue.SimpleQueue[DuckDBPyConnection] = queue.SimpleQueue()
        for _ in range(pool_size):
            self._pool.put(open_cursor(self._instance))

    @contextlib.contextmanager
    def cursor(self) -> Iterator[DuckDBPyConnection]:
        """Yield a pooled connection in a new transaction."""
        with contextlib.ExitStack() as cleanup:
            connection = self._pool.get()
            cleanup.callback(self._pool.put, connection)
            cleanup.callback(connection.begin().rollback)
            yield connection


def _attach_database(target: Target, options: list[str]) -> DuckDBPyConnection:
    """Return a connection to a new instance, with `target` as its default database `db`."""
    if target.is_url:
        connection = duckdb.connect(config={**target.config, "allow_unsigned_extensions": True})
        connection.execute(f"LOAD {quote_string(pailfs.get_extension_path())}")
        options = [*options, f"DATABASE {quote_string(DATABASE_FILE_NAME)}"]
        if target.cache_directory:
            options.append(f"CACHE_DIRECTORY {quote_string(str(target.cache_directory))}")
    else:
        connection = duckdb.connect(config=target.config)
    option_list = f"({', '.join(options)})" if options else ""
    return connection.execute(f"ATTACH {quote_string(target.location)} AS db {option_list}; USE db")


def open_snapshot_source(target: Target, pool_size: int = 0) -> SnapshotSource:
    """Open `target` for reading. With a `pool_size`, in plain SQL on pooled connections."""
    if pool_size:
        return PooledSqlReader(target, pool_size)
    if target.uses_python_api:
        return cast(
            SnapshotSource, pailfs.open_reader(target.location, **target.build_api_options())
        )
    is_on_mount = not target.is_url and Path(target.location).parent.name == "latest"
    return AttachReader(target) if is_on_mount else SqlReader(target)


def open_writer_connection(
    target: Target, row_group_size: int | None = None, if_active: IfActive = "fence"
) -> DuckDBPyConnection:
    """Open `target` for writing. `row_group_size` applies to the row groups that it writes."""
    if target.uses_python_api:
        attach_options = {} if row_group_size is None else {"row_group_size": row_group_size}
        writer = pailfs.open_writer(
            target.location,
            if_active=if_active,
            attach_options=attach_options,
            **target.build_api_options(),
        )
        return cast(DuckDBPyConnection, writer)
    options = [] if row_group_size is None else [f"ROW_GROUP_SIZE {row_group_size}"]
    if target.is_url:
        options += ["WRITER", f"IF_ACTIVE {quote_string(if_active)}"]
    return _attach_database(target, options)


def open_cursor(connection: DuckDBPyConnection) -> DuckDBPyConnection:
    """Return another connection with the same default database as `connection`."""
    [(name,)] = connection.execute("SELECT current_database()").fetchall()
    return connection.cursor().execute(f"USE {quote_string(name)}")


def find_database_path(connection: DuckDBPyConnection) -> Path:
    """Return the resolved path of the connection's database file, or `pailfs:` and its URL."""
    [(path,)] = connection.execute(
        "SELECT path FROM duckdb_databases() WHERE database_name = current_database()"
    ).fetchall()
    return Path(path)


def read_daemon_status(connection: DuckDBPyConnection) -> dict[str, Any] | None:
    """Return the status of the daemon of `connection`; None if it does not use the extension."""
    if not str(find_database_path(connection)).startswith(EXTENSION_PREFIX):
        return None
    [(status,)] = connection.execute("SELECT pailfs_status(current_database())").fetchall()
    return cast(dict[str, Any], json.loads(status)["daemon"])


def describe_mount(source: DuckDBPyConnection | Path) -> dict[str, Any]:
    """Return the `mount_pid` that serves a connection or a database file; empty if it is local.

    A FUSE mount also has a `mountpoint`. For the extension, `mount_pid` is its daemon's.
    """
    if not isinstance(source, Path):
        status = read_daemon_status(source)
        return (
            {"mount_pid": status["pid"]} if status else describe_mount(find_database_path(source))
        )
    mountpoint = source.parent.parent.parent
    if not mountpoint.is_mount() or not (mountpoint / "status.json").exists():
        return {}
    pid = json.loads((mountpoint / "status.json").read_bytes())["pid"]
    return {"mountpoint": str(mountpoint), "mount_pid": pid}
