"""Creates stock DuckDB instances that have loaded the extension."""

from collections.abc import Mapping
from typing import Any

import duckdb

import pailfs


def connect_with_extension(config: Mapping[str, Any]) -> duckdb.DuckDBPyConnection:
    """Returns the connection of a new in-memory instance, which can attach `pailfs:` URLs."""
    connection = duckdb.connect(config={**config, "allow_unsigned_extensions": True})
    connection.load_extension(pailfs.get_extension_path())
    return connection
