"""Times SQL statements in a new process. Runs in any environment that has some DuckDB version."""

import functools
import json
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb


def count_read_bytes() -> int:
    """Return how many bytes this process has read from files."""
    return int(Path("/proc/self/io").read_text().split()[1])


def _import_opener(request: dict[str, Any]) -> Callable[[], Any]:
    config = request["config"]
    if request["api_function"]:
        import pailfs

        function = getattr(pailfs, request["api_function"])
        cache_directory = request["cache_directory"]
        return functools.partial(
            function, request["location"], cache_directory=cache_directory, config=config
        )
    # Extensions come only from the environment's packages, and are loaded before the timer starts.
    connection = duckdb.connect(config={**config, "autoinstall_known_extensions": False})
    for statement in request["untimed_statements"]:
        connection.execute(statement)
    return lambda: connection.execute(request["attach_statement"])


class SqlWorker:
    """Keeps the database open after its statements, until `close_database`."""

    def run_request(self, request: dict[str, Any]) -> dict[str, Any]:
        """`request` has the fields of `sql_process.Access`, and the result those of `SqlResult`."""
        open_database = _import_opener(request)
        read_bytes_before = count_read_bytes()
        started_at = time.perf_counter()
        database = self._database = open_database()
        result: dict[str, Any] = {"open_seconds": time.perf_counter() - started_at}
        result |= {"statement_seconds": [], "rows": []}
        for statement in request["statements"]:
            started_at = time.perf_counter()
            rows = database.execute(statement).fetchall()
            result["statement_seconds"].append(time.perf_counter() - started_at)
            result["rows"].append(json.loads(json.dumps(rows, default=str)))
        result["read_bytes"] = count_read_bytes() - read_bytes_before
        if request["api_function"] or "'pailfs:" in request["attach_statement"]:
            [(status,)] = database.execute("SELECT pailfs_status(current_database())").fetchall()
            result["mount_pid"] = json.loads(status)["daemon"]["pid"]
        return result

    def close_database(self) -> None:
        """Close the database of the request."""
        self._database.close()
