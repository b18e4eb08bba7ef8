"""Finds the pailfs extension, and loads it into a new DuckDB instance."""

import os
import shutil
import sysconfig
from collections.abc import Mapping
from pathlib import Path

import duckdb

from .errors import MountError
from .forking import FORK_LOCK
from .sql import SettingValue, parse_boolean, quote_identifier, quote_string

_EXTENSION_FILE_NAME = "pailfs.duckdb_extension"
# Evaluated under the import lock, because the first use of `sysconfig` is not thread-safe.
_SCRIPT_DIRECTORIES = (sysconfig.get_path("scripts"), sysconfig.get_path("scripts", "posix_user"))
# The field of an extension's footer that has the DuckDB version that it was built for.
_VERSION_FIELD_OFFSET = -352
_VERSION_FIELD_BYTES = 32


def get_binary_path() -> Path:
    """Returns the `pailfs` command of this environment."""
    search_path = os.pathsep.join([*_SCRIPT_DIRECTORIES, *os.get_exec_path()])
    name = os.environ.get("PAILFS_BINARY") or "pailfs"
    if (binary := shutil.which(name, path=search_path)) is None:
        raise MountError(f"cannot run the pailfs binary {name!r}: install it, or set PAILFS_BINARY")
    return Path(binary)


def get_extension_path() -> str:
    """Returns the extension's file, for DuckDB's `LOAD`. It is beside the `pailfs` binary."""
    path = get_binary_path().resolve().with_name(_EXTENSION_FILE_NAME)
    if not path.is_file():
        raise MountError(f"{path} is missing: the extension must be beside the pailfs binary")
    return str(path)


def connect_with_extension(
    extension_path: str, config: Mapping[str, SettingValue]
) -> duckdb.DuckDBPyConnection:
    """Returns a new in-memory instance, which allows unsigned extensions only if `config` does."""
    # DuckDB knows the extension's settings only after the LOAD.
    own_names = [name for name in config if name.startswith("pailfs_")]
    stock_config = {name: value for name, value in config.items() if name not in own_names}
    with FORK_LOCK:
        root = duckdb.connect(":memory:", config=stock_config | {"allow_unsigned_extensions": True})
        root.execute(f"LOAD {quote_string(extension_path)}")
    for name in own_names:
        root.execute(f"SET GLOBAL {quote_identifier(name)} = {quote_string(str(config[name]))}")
    if not parse_boolean(root, config.get("allow_unsigned_extensions", False)):
        root.execute("SET allow_unsigned_extensions = false")
    return root


def check_duckdb_version() -> None:
    """Enforces the pinned dependency, which a later `pip install duckdb==...` overrides."""
    with Path(get_extension_path()).open("rb") as extension:
        extension.seek(_VERSION_FIELD_OFFSET, os.SEEK_END)
        version = extension.read(_VERSION_FIELD_BYTES).decode().strip("v\0")
    if duckdb.__version__ != version:
        raise duckdb.NotSupportedError(
            f"pailfs requires DuckDB {version}, but {duckdb.__version__} is installed: "
            "the extension loads only into the release that it was built for. "
            f"Run: pip install duckdb=={version}"
        )
