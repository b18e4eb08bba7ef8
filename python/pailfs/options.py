"""The arguments that `open_writer` and `open_reader` share, validated and with defaults applied."""

import hashlib
import json
import os
import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import TypeAlias

import duckdb

from .directories import (
    DeferredDirectory,
    SpillDirectory,
    TemporaryDirectory,
    create_private_directory,
    is_disk_full,
)
from .errors import DatabaseNotFoundError, MountError

SettingValue: TypeAlias = str | bool | int | float | list[str]

DEFAULT_DATABASE = "pailfs.duckdb"
_MIN_DUCKDB_VERSION = (2, 0, 1)
_FIXED_DEPTH_MIN_MEMORY_BYTES = 2 * 1024**3
_DUCKDB_MAGIC = b"DUCK"
_DUCKDB_MAGIC_OFFSET = 8


class Options:
    """Everything that is needed to start a mount and open DuckDB on it, now or after a failure.

    The environment is copied, so that a replacement mount uses the same endpoint and credentials.
    """

    def __init__(
        self,
        url: str,
        database: str | os.PathLike[str] | None,
        cache_directory: str | os.PathLike[str] | None,
        config: Mapping[str, SettingValue] | None,
        mount_options: Sequence[str],
    ) -> None:
        _check_duckdb_version()
        if not isinstance(url, str):
            raise TypeError(
                f"url must be a str of the form s3://bucket/prefix, not {type(url).__name__}"
            )
        database = None if database is None else os.fspath(database)
        if re.match(r"[^/]*//[^/]*[:@]", url):
            raise MountError(
                "url must have the form s3://bucket/prefix, with no credentials or port"
            )
        if database is not None and (database in ("", ".", "..") or "/" in database):
            raise ValueError(f"database must be a file name with no directory, not {database!r}")
        if isinstance(mount_options, str):
            raise TypeError("mount_options must be a sequence of arguments, not one string")
        self.mount_options = list(map(str, mount_options))
        if "--writer" in self.mount_options:
            raise ValueError("mount_options must not contain --writer: use open_writer")
        if cache_directory is None:
            cache_directory = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "pailfs")
        self.url = re.sub(r"(?<=[^:/])/+$", "", url.strip()).replace("S3://", "s3://", 1)
        self.database = database
        self.cache_directory = Path(cache_directory).expanduser().resolve()
        self.config = {name.lower(): value for name, value in (config or {}).items()}
        self.environment = dict(os.environ)

    def compute_mount_key(self) -> str:
        """Returns a digest of everything that must be equal for two readers to share a mount."""
        identity = {
            name: value for name, value in self.environment.items() if name.startswith("AWS_")
        }
        if "AWS_ACCESS_KEY_ID" not in identity:
            identity["HOME"] = self.environment.get("HOME", "")
        encoded = json.dumps([self.url, identity, self.mount_options], sort_keys=True).encode()
        return hashlib.sha256(encoded).hexdigest()[:32]

    def create_state_directory(self, name: str) -> Path:
        """Returns a private subdirectory of the cache directory."""
        try:
            self.cache_directory.mkdir(mode=0o700, parents=True, exist_ok=True)
            return create_private_directory(self.cache_directory / name)
        except OSError as error:
            raise MountError(f"cache_directory is not usable: {error}") from error

    def create_spill_directory(self) -> SpillDirectory:
        """Returns a directory for the `temp_directory` of one DuckDB instance."""
        try:
            return TemporaryDirectory(self.create_state_directory("duckdb-spill"))
        except (OSError, MountError) as error:
            if not is_disk_full(error):
                raise
            return DeferredDirectory(self.cache_directory)

    def build_config(self, spill_directory: Path) -> dict[str, SettingValue]:
        """Returns the settings of one DuckDB instance. The user's override the defaults."""
        return {
            "storage_block_prefetch": "ALWAYS_PREFETCH",
            "async_threads": 256,
            "temp_directory": str(spill_directory),
            **self.config,
        }

    def choose_read_ahead_depth(self, connection: duckdb.DuckDBPyConnection) -> int:
        """Returns the `read_ahead_depth` for an instance with the settings of `connection`.

        The automatic depth keeps too few reads in flight for the latency of a bucket. A fixed
        depth ignores `memory_limit`, so a small instance keeps the automatic one.
        """
        [(depth, thread_count, memory_bytes)] = connection.execute(
            "SELECT current_setting('read_ahead_depth'), current_setting('threads'), "
            "try(parse_formatted_bytes(current_setting('memory_limit')))"
        ).fetchall()
        if "read_ahead_depth" in self.config or (memory_bytes or 0) < _FIXED_DEPTH_MIN_MEMORY_BYTES:
            return int(depth)
        return max(64, 4 * int(thread_count))

    def find_database(self, directory: Path) -> str | None:
        """Returns `database`, else the only database in `directory`, else None if it has none."""
        if self.database is not None:
            if not (directory / self.database).exists():
                self._reject_similar_name(self.database, directory)
            return self.database
        names = sorted(path.name for path in directory.iterdir() if _is_database(path))
        if len(names) > 1:
            raise DatabaseNotFoundError(
                f"{self.url} has several databases ({', '.join(names)}): pass one as `database`"
            )
        return names[0] if names else None

    def _reject_similar_name(self, database: str, directory: Path) -> None:
        for path in directory.iterdir():
            if _normalize_name(path.name) == _normalize_name(database) and _is_database(path):
                raise DatabaseNotFoundError(
                    f"{self.url} has no database {database!r}, but has {path.name!r}: "
                    "pass that as `database`, or a distinct name to create another database"
                )


def _normalize_name(database: str) -> str:
    return re.sub(r"\.(duckdb|ddb|db)$", "", database.strip().casefold())


def _check_duckdb_version() -> None:
    """Enforces the dependency's lower bound, which a later `pip install duckdb==...` overrides."""
    if tuple(map(int, re.findall(r"\d+", duckdb.__version__))) < _MIN_DUCKDB_VERSION:
        required = ".".join(map(str, _MIN_DUCKDB_VERSION))
        raise duckdb.NotSupportedError(
            f"pailfs requires DuckDB {required} or later, but {duckdb.__version__} is installed: "
            "DuckDB 1.x can lose index entries after a writer takeover. "
            f"Run: pip install 'duckdb>={required}'"
        )


def _is_database(path: Path) -> bool:
    if path.suffix == ".wal" or not path.is_file():
        return False
    with path.open("rb", buffering=0) as file:
        return os.pread(file.fileno(), len(_DUCKDB_MAGIC), _DUCKDB_MAGIC_OFFSET) == _DUCKDB_MAGIC
