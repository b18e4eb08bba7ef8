"""The two interfaces of a reader, and how each tells an answer's commit.

Other builds import this, so it uses only released interfaces.
"""

import json
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pailfs
from benchmarks.traffic.duckdb_client import Attachment, DuckDbClient
from benchmarks.traffic.polling import Client, Execution
from benchmarks.traffic.queries import Query
from zinfandel.ingest import quote_string

# The volatile function keeps the result from being reused.
_PROGRESS_QUERY = "SELECT commit_number, pailfs_version(current_database()) FROM progress"
_STATUS_QUERY = "SELECT pailfs_status(current_database())"


@dataclass(frozen=True)
class Location:
    """A volume, and the options to open it with."""

    url: str
    cache_directory: Path
    settings: Mapping[str, str]
    attach_options: Mapping[str, str]
    connection_count: int = 4
    is_polled: bool = True


class PythonClient:
    """Gives each request its own cursor, whose version is known."""

    def __init__(self, location: Location) -> None:
        self._reader = pailfs.open_reader(
            location.url,
            cache_directory=location.cache_directory,
            config=location.settings,
            attach_options=location.attach_options,
        )
        self._commit_numbers: dict[int, int] = {}
        self.connection_count = location.connection_count
        self.overhead_cpu_seconds = 0.0

    def run_query(self, query: Query) -> Execution:
        started_at, reader = time.monotonic(), self._reader
        parameters = query.get_parameters()
        with reader.cursor() if query.setup else reader.execute(query.text, parameters) as cursor:
            if query.setup:
                cursor.execute(query.setup)
                cursor.execute(query.text, parameters)
            rows, ended_at = cursor.fetchall(), time.monotonic()
            if cursor.version not in self._commit_numbers:
                cpu_seconds = time.thread_time()
                [(commit_number, version)] = cursor.execute(_PROGRESS_QUERY).fetchall()
                self._commit_numbers[version] = commit_number
                self.overhead_cpu_seconds += time.thread_time() - cpu_seconds
            return Execution(rows, started_at, ended_at, self._commit_numbers[cursor.version])

    def find_commit_numbers(self, execution: Execution) -> tuple[int, range]:
        assert execution.commit_number is not None
        return execution.commit_number, range(execution.commit_number, execution.commit_number + 1)

    def close(self) -> None:
        self._reader.close()


def _build_attachment(location: Location) -> Attachment:
    config: dict[str, Any] = {**location.settings, "allow_unsigned_extensions": True}
    statements = [f"LOAD {quote_string(pailfs.get_extension_path())}"]
    for name in [name for name in config if name.startswith("pailfs")]:
        statements.append(f"SET GLOBAL {name} = {quote_string(config.pop(name))}")
    options = {"cache_directory": str(location.cache_directory), **location.attach_options}
    option_list = ", ".join(f"{name} {quote_string(value)}" for name, value in options.items())
    statements.append(f"ATTACH 'pailfs:{location.url}' AS db ({option_list})")
    return Attachment(
        config, statements, location.connection_count, location.is_polled, _PROGRESS_QUERY
    )


def open_client(interface: str, location: Location) -> Client:
    """Open `location` through `interface`, which is "Python" or "ATTACH"."""
    if interface == "Python":
        return PythonClient(location)
    return DuckDbClient(_build_attachment(location))


def fetch_status(client: Client) -> dict[str, Any]:
    """Return the `pailfs_status` of the database."""
    [(status,)] = client.run_query(Query("status", _STATUS_QUERY)).rows
    return dict(json.loads(status))
