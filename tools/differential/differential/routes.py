"""Opens writers and readers through the Python API, the extension, or stock DuckDB on a mount."""

import tempfile
from abc import ABC, abstractmethod
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, ExitStack, contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlencode

import duckdb
from duckdb import DuckDBPyConnection

import pailfs
from testkit.instances import connect_with_extension
from testkit.mount import Mount, read_status

_CONFIG: dict[str, Any] = {"autoinstall_known_extensions": False, "threads": 2}
_DATABASE_FILE_NAME = "differential.duckdb"
_ENCRYPTION_KEY = "differential"
READER_ALIAS = "replica"

# Takes a minimum version, and holds a connection on one snapshot, with that snapshot's version.
Session = Callable[[int], AbstractContextManager[tuple[DuckDBPyConnection, int]]]
# Returns a new session, for one thread, on the same reader.
SessionFactory = Callable[[], Session]


@dataclass(frozen=True)
class StorageOptions:
    """The storage format of a new database, and the size of a writer's row groups."""

    version: str
    row_group_size: int
    is_encrypted: bool

    def build_config(self) -> dict[str, Any]:
        """Return the settings of a DuckDB instance that writes."""
        # Without `httpfs`, DuckDB encrypts only with its built-in library.
        encryption = {"force_mbedtls_unsafe": True} if self.is_encrypted else {}
        return _CONFIG | {"storage_compatibility_version": self.version} | encryption

    def build_key_options(self) -> dict[str, Any]:
        """Return the `attach_options` that every writer and reader of the Python API needs."""
        return {"encryption_key": _ENCRYPTION_KEY} if self.is_encrypted else {}


@dataclass(frozen=True)
class WriterHandle:
    """An open writer. `read_version` returns a version that includes every commit so far."""

    open_connection: Callable[[], DuckDBPyConnection]
    read_version: Callable[[], int]
    close_database: Callable[[], None]


class Route(ABC):
    """One way to open the volume at `url`. Its caches and mounts are below `directory`."""

    # Whether a writer's statement can wait for the end of other transactions.
    can_wait_for_transactions = True

    def __init__(self, url: str, directory: Path, storage: StorageOptions) -> None:
        self.url = url
        self.storage = storage
        self._directory = directory
        self._cache_directory = directory / "cache"

    def prepare_writer(self, cleanup: ExitStack) -> Path | None:
        """Start what a writer needs outside its process. Return the argument of `open_writer`."""
        return None

    @abstractmethod
    def open_writer(self, mountpoint: Path | None, alias: str) -> WriterHandle:
        """Open a writer, which lasts until its process ends. The Python API ignores `alias`."""

    @abstractmethod
    def open_reader(
        self, cleanup: ExitStack, snapshot: str | None = None, **options: Any
    ) -> SessionFactory:
        """Open a reader, of the named `snapshot` if given, which lasts until `cleanup` closes.

        `options` can have `cache_directory` and `idle_timeout`. A mount ignores them.
        """

    def attach_reader(self, config: dict[str, Any]) -> DuckDBPyConnection:
        """Return a new instance with `config`, whose default database is a reader in plain SQL."""
        instance = self._attach_volume(_CONFIG | config, READER_ALIAS, "READ_ONLY")
        return instance.execute(f"USE {READER_ALIAS}")

    def create_cache_directory(self) -> Path:
        """Return an empty directory. A reader that has it as its cache starts a separate daemon."""
        return Path(tempfile.mkdtemp(dir=self._directory))

    def _attach_volume(
        self, config: dict[str, Any], alias: str, attach_options: str, **options: str
    ) -> DuckDBPyConnection:
        instance = connect_with_extension(config)
        query = urlencode({"cache_directory": self._cache_directory, **options}, safe="/")
        if self.storage.is_encrypted:
            attach_options += f", ENCRYPTION_KEY '{_ENCRYPTION_KEY}'"
        return instance.execute(f"ATTACH 'pailfs:{self.url}?{query}' AS {alias} ({attach_options})")


class PythonRoute(Route):
    """`pailfs.open_writer` and `pailfs.open_reader`."""

    def open_writer(self, mountpoint: Path | None, alias: str) -> WriterHandle:
        writer = pailfs.open_writer(
            self.url,
            cache_directory=self._cache_directory,
            config=self.storage.build_config(),
            attach_options={"row_group_size": self.storage.row_group_size}
            | self.storage.build_key_options(),
        )
        return WriterHandle(writer.cursor, lambda: writer.version, writer.close)

    def open_reader(
        self, cleanup: ExitStack, snapshot: str | None = None, **options: Any
    ) -> SessionFactory:
        options = {"cache_directory": self._cache_directory} | options
        options["attach_options"] = self.storage.build_key_options()
        reader = cleanup.enter_context(
            pailfs.open_reader(self.url, config=_CONFIG, snapshot=snapshot, **options)
        )

        @contextmanager
        def hold_snapshot(min_version: int) -> Iterator[tuple[DuckDBPyConnection, int]]:
            with reader.cursor(min_version=min_version) as cursor:
                yield cursor, cursor.version

        return lambda: hold_snapshot


class ExtensionRoute(Route):
    """Plain SQL on the extension. A session keeps its connection, and its prepared statements."""

    def open_writer(self, mountpoint: Path | None, alias: str) -> WriterHandle:
        instance = self._attach_volume(
            self.storage.build_config(),
            alias,
            f"WRITER, ROW_GROUP_SIZE {self.storage.row_group_size}",
        )
        return WriterHandle(
            lambda: _open_connection(instance, alias),
            lambda: _read_version(instance, alias),
            instance.close,
        )

    def open_reader(
        self, cleanup: ExitStack, snapshot: str | None = None, **options: Any
    ) -> SessionFactory:
        options |= {"snapshot": snapshot} if snapshot else {}
        instance = cleanup.enter_context(
            self._attach_volume(_CONFIG, READER_ALIAS, "READ_ONLY", **options)
        )

        def open_session() -> Session:
            connection = _open_connection(instance, READER_ALIAS)

            @contextmanager
            def hold_snapshot(min_version: int) -> Iterator[tuple[DuckDBPyConnection, int]]:
                if min_version:
                    wait_for_version(connection, min_version)
                connection.execute("BEGIN")
                try:
                    yield connection, _read_version(connection, READER_ALIAS)
                finally:
                    connection.execute("ROLLBACK")

            return hold_snapshot

        return open_session


class StockRoute(Route):
    """The negative control: DuckDB alone on mounts, which replays the WAL for each snapshot."""

    can_wait_for_transactions = False

    def prepare_writer(self, cleanup: ExitStack) -> Path:
        return self._start_mount(cleanup, "--writer").mountpoint

    def open_writer(self, mountpoint: Path | None, alias: str) -> WriterHandle:
        assert mountpoint is not None
        instance = duckdb.connect(config=self.storage.build_config())
        path = mountpoint / "latest" / _DATABASE_FILE_NAME
        instance.execute(
            f"ATTACH '{path}' AS {alias} (ROW_GROUP_SIZE {self.storage.row_group_size})"
        )
        return WriterHandle(
            lambda: _open_connection(instance, alias),
            lambda: int(read_status(mountpoint)["version"]),
            instance.close,
        )

    def open_reader(
        self, cleanup: ExitStack, snapshot: str | None = None, **options: Any
    ) -> SessionFactory:
        mount = self._start_mount(cleanup, *([f"--snapshot={snapshot}"] if snapshot else []))

        @contextmanager
        def hold_snapshot(min_version: int) -> Iterator[tuple[DuckDBPyConnection, int]]:
            directory = (mount.mountpoint / ("latest" if snapshot else "refresh")).resolve()
            with duckdb.connect(config=_CONFIG) as connection:
                path = directory / _DATABASE_FILE_NAME
                connection.execute(f"ATTACH '{path}' AS db (READ_ONLY); USE db")
                # A version that changes no file keeps the directory of the previous one.
                yield connection, max(int(directory.name), min_version)

        return lambda: hold_snapshot

    def _start_mount(self, cleanup: ExitStack, *options: str) -> Mount:
        mountpoint = Path(tempfile.mkdtemp(dir=self._directory), "mount")
        return cleanup.enter_context(
            Mount(self.url, mountpoint, options=options, accepts_duckdb_faults=True)
        )


class MixedRoute(StockRoute):
    """Stock DuckDB writes on a mount, and the extension reads.

    Only this writer leaves an ALTER in the WAL. It has DuckDB's faults, so most steps can fail.
    """

    def open_reader(
        self, cleanup: ExitStack, snapshot: str | None = None, **options: Any
    ) -> SessionFactory:
        route = ExtensionRoute(self.url, self._directory, self.storage)
        return route.open_reader(cleanup, snapshot, **options)


ROUTES: dict[str, type[Route]] = {
    "python": PythonRoute,
    "sql": ExtensionRoute,
    "stock": StockRoute,
    "mixed": MixedRoute,
}


def wait_for_version(connection: DuckDBPyConnection, version: int) -> None:
    """Return once the reader in plain SQL that `connection` belongs to has `version`."""
    connection.execute(f"SELECT pailfs_wait_for_version('{READER_ALIAS}', {version})").fetchall()


def _open_connection(instance: DuckDBPyConnection, alias: str) -> DuckDBPyConnection:
    return instance.cursor().execute(f"USE {alias}")


def _read_version(connection: DuckDBPyConnection, alias: str) -> int:
    [(version,)] = connection.execute(f"SELECT pailfs_version('{alias}')").fetchall()
    return int(version)
