"""One DuckDB instance that attaches every tenant's database, as its writer or as a reader.

Another build's Python can run this file, so it imports nothing of the repository. Each line of
standard input is a JSON list of a method's name and its arguments, and gets one line in reply.
"""

import json
import resource
import sys
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import duckdb

import pailfs

THREAD_COUNT = 32
BATCH_ROW_COUNT = 100
_ROWS = "SELECT range AS id, range % 97 AS amount, md5(range::TEXT) AS note FROM range({}, {})"
_QUERY = "SELECT count(*), sum(id), sum(amount) FROM t{}.events"


class Worker:
    """Runs each method on a list of tenants, from `THREAD_COUNT` threads."""

    def __init__(self) -> None:
        config = {
            "allow_unsigned_extensions": "true",
            "autoinstall_known_extensions": "false",
            "threads": "4",
            "async_threads": "16",
            "memory_limit": "8GB",
        }
        self._root = duckdb.connect(config=dict(config))
        self._root.execute(f"LOAD '{pailfs.get_extension_path()}'")
        self._pool = ThreadPoolExecutor(THREAD_COUNT)

    def _execute(self, statement: str) -> list[Any]:
        with self._root.cursor() as cursor:
            return cursor.execute(statement).fetchall()

    def _execute_all(self, statements: Iterable[str]) -> list[list[Any]]:
        return list(self._pool.map(self._execute, statements))

    def _run_schedule(
        self, schedule: list[tuple[float, int]], run: Callable[[int], Any]
    ) -> list[list[Any]]:
        """Return the tenant, the due time, the end time and the result of each call."""

        def time_call(due_at: float, tenant: int) -> list[Any]:
            result = run(tenant)
            return [tenant, due_at, time.monotonic(), result]

        futures, started_at = [], time.monotonic()
        for offset, tenant in schedule:
            time.sleep(max(started_at + offset - time.monotonic(), 0))
            futures.append(self._pool.submit(time_call, started_at + offset, tenant))
        return [future.result() for future in futures]

    def attach_tenants(self, paths: list[str]) -> None:
        """Attach `paths[i]` as `ti`."""
        self._execute_all(f"ATTACH '{path}' AS t{index}" for index, path in enumerate(paths))

    def load_tenants(self, row_counts: list[int]) -> None:
        """Create each tenant's table."""
        self._execute_all(
            f"CREATE TABLE t{tenant}.events AS {_ROWS.format(0, row_count)}"
            for tenant, row_count in enumerate(row_counts)
        )

    def commit_batches(self, schedule: list[tuple[float, int]], row_counts: list[int]) -> list[Any]:
        """Append batches in order. Return each one's tenant, row count and end time."""
        commits = []
        started_at = time.monotonic()
        for offset, tenant in schedule:
            time.sleep(max(started_at + offset - time.monotonic(), 0))
            rows = _ROWS.format(row_counts[tenant], row_counts[tenant] + BATCH_ROW_COUNT)
            self._execute(f"INSERT INTO t{tenant}.events {rows}")
            row_counts[tenant] += BATCH_ROW_COUNT
            commits.append([tenant, row_counts[tenant], time.monotonic()])
        return commits

    def run_requests(self, schedule: list[tuple[float, int]]) -> list[list[Any]]:
        """Query each tenant of `schedule` at its offset in seconds."""
        return self._run_schedule(schedule, lambda tenant: self._execute(_QUERY.format(tenant))[0])

    def list_versions(self, tenant_count: int) -> list[int]:
        """Return each tenant's version."""
        statements = (f"SELECT pailfs_version('t{tenant}')" for tenant in range(tenant_count))
        return [rows[0][0] for rows in self._execute_all(statements)]

    def read_versions(self, versions: list[int]) -> list[Any]:
        """Return each tenant's answer at its version or a later one."""
        return [
            rows[0]
            for rows in self._execute_all(
                f"SELECT pailfs_wait_for_version('t{tenant}', {version}); {_QUERY.format(tenant)}"
                for tenant, version in enumerate(versions)
            )
        ]

    def list_daemon_pids(self, tenant_count: int) -> list[int]:
        """Return the distinct daemons of all tenants."""
        statements = (f"SELECT pailfs_status('t{tenant}')" for tenant in range(tenant_count))
        statuses = (json.loads(rows[0][0]) for rows in self._execute_all(statements))
        return sorted({status["daemon"]["pid"] for status in statuses})

    def detach_tenants(self, tenant_count: int) -> None:
        """Detach all tenants."""
        self._execute_all(f"DETACH t{tenant}" for tenant in range(tenant_count))


def main() -> None:
    """Answer calls until standard input ends."""
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    worker = Worker()
    for line in sys.stdin:
        name, *arguments = json.loads(line)
        print(json.dumps(getattr(worker, name)(*arguments)), flush=True)


if __name__ == "__main__":
    main()
