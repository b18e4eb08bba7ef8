"""The writer: a DuckDB connection on a writer mount of its own."""

import os
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from types import FrameType
from typing import Any

import duckdb

from .connection import Connection
from .durability import SKIP_WAL_THRESHOLD, check_query, check_writer_settings
from .errors import MountError
from .forking import FORK_LOCK, register_finalizer
from .instance import Instance
from .mount import start_mount
from .options import DEFAULT_DATABASE, Options, SettingValue

_QUERY_METHODS = frozenset(["execute", "executemany", "from_query", "query", "sql"])


class WriterCursor(Connection):
    """A further connection to a writer's database, for another thread or transaction."""

    @property
    def version(self) -> int:
        """A version that includes every commit so far. Pass it to a reader as `min_version`."""
        try:
            return int(self._instance.mount.read_status()["version"])
        except OSError as error:
            raise MountError("the writer is closed, or its mount process has exited") from error

    def cursor(self) -> "WriterCursor":
        """Returns a new connection to the same database."""
        return WriterCursor(self._instance)

    def _call_from(self, caller: FrameType, name: str, /, *args: Any, **kwargs: Any) -> Any:
        query = args[0] if args else kwargs.get("query")
        if name in _QUERY_METHODS and isinstance(query, str | duckdb.Statement):
            check_query(self.duckdb_connection, query)
        return super()._call_from(caller, name, *args, **kwargs)


class Writer(WriterCursor):
    """A DuckDB connection whose commits are saved in the bucket when they return."""

    def __init__(self, options: Options) -> None:
        with ExitStack() as cleanup:
            spill_directory = options.create_spill_directory()
            config = options.build_config(spill_directory.path)
            config.setdefault("auto_checkpoint_skip_wal_threshold", SKIP_WAL_THRESHOLD)
            # Mounting fences the running writer, so everything that can fail must fail first.
            with FORK_LOCK, duckdb.connect(":memory:", config=config) as probe:
                config["read_ahead_depth"] = options.choose_read_ahead_depth(probe)
                check_writer_settings(probe)
            _check_database(options, config)
            # `Options` has checked DuckDB's version, which the mount cannot see after a setuid.
            mount = start_mount(options, "--writer", "--allow-unidentified-duckdb")
            cleanup.callback(mount.unmount)
            directory = mount.resolve_link("latest")
            database = options.find_database(directory) or DEFAULT_DATABASE
            with mount.explain_errors():
                root = duckdb.connect(directory / database, config=config)
            instance = Instance(root, mount, spill_directory, on_unused=lambda: shut_down())
            cleanup.callback(instance.close)
            super().__init__(instance)
            # Runs once: on `close`, when the last connection is collected, or at exit.
            shut_down = register_finalizer(instance, cleanup.pop_all().close)
        self._shut_down = shut_down

    def close(self) -> None:
        """Closes every connection, checkpoints and unmounts. In a forked child, does nothing."""
        super().close()
        self._shut_down()


def _check_database(options: Options, config: dict[str, SettingValue]) -> None:
    """Opens the database on a reader mount, which fences no one, and raises any error of that."""
    try:
        mount = start_mount(options)
    except MountError as error:
        if "the volume does not exist" in str(error):
            return
        raise
    with ExitStack() as cleanup, mount.explain_errors():
        cleanup.callback(mount.unmount)
        directory = mount.resolve_link("latest")
        path = directory / (options.find_database(directory) or DEFAULT_DATABASE)
        if path.exists():
            duckdb.connect(path, config={**config, "access_mode": "READ_ONLY"}).close()


def open_writer(
    url: str,
    *,
    database: str | os.PathLike[str] | None = None,
    cache_directory: str | os.PathLike[str] | None = None,
    config: Mapping[str, SettingValue] | None = None,
    mount_options: Sequence[str] = (),
) -> Writer:
    """Opens the volume at `url` for writing, creates it if absent, and fences older writers.

    Args:
        url: The volume, as `s3://bucket/prefix`.
        database: The file name. Defaults to the only database, or `pailfs.duckdb` if there is none.
        cache_directory: The block cache, logs and spill files. Defaults to `~/.cache/pailfs`.
        config: DuckDB settings.
        mount_options: Further arguments of `pailfs mount`, such as `["--cache-size=20GiB"]`.
    """
    return Writer(Options(url, database, cache_directory, config, mount_options))
