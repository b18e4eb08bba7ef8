"""Runs the queries of one reader in a child process, one call at a time."""

import time
from dataclasses import dataclass
from typing import Any

from benchmarks.sql_worker import count_read_bytes
from zinfandel.connections import Target, describe_mount, open_snapshot_source


@dataclass(frozen=True)
class QueryResult:
    """`read_bytes` counts what the process read from files."""

    rows: list[Any]
    seconds: float
    read_bytes: int


class QueryWorker:
    """Opens `target` in its first call."""

    def __init__(self, target: Target) -> None:
        self._source = open_snapshot_source(target)

    def get_mount_pid(self) -> int | None:
        """Return the process id of the daemon, or None for a local file."""
        with self._source.cursor() as cursor:
            return describe_mount(cursor).get("mount_pid")

    def run_statements(self, statements: list[str]) -> QueryResult:
        """Run `statements` on one snapshot."""
        read_bytes_before, started_at = count_read_bytes(), time.perf_counter()
        with self._source.cursor() as cursor:
            rows = [cursor.execute(statement).fetchall() for statement in statements]
        seconds = time.perf_counter() - started_at
        return QueryResult(rows, seconds, count_read_bytes() - read_bytes_before)

    def close_database(self) -> None:
        """Release the database."""
        self._source.close()
