"""The reader and writer processes. They run in the Python of the build that is measured."""

import collections
import gc
import os
import time
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pailfs
from benchmarks.traffic.clients import (
    CONNECTION_COUNT,
    Execution,
    Location,
    fetch_status,
    open_client,
)
from benchmarks.traffic.queries import Answer, Query, Request

# An overloaded reader drops a request that has waited this long, so that its phase ends on time.
MAX_QUEUE_SECONDS = 3


def sleep_until(deadline: float) -> None:
    """Return once the monotonic clock has reached `deadline`."""
    if (seconds := deadline - time.monotonic()) > 0:
        time.sleep(seconds)


class ReaderWorker:
    """Keeps its answers until `take_answers`, so that sending them is outside a measurement."""

    def __init__(self, interface: str, location: Location, cpus: Sequence[int]) -> None:
        # DuckDB's threads and the daemon inherit the affinity.
        os.sched_setaffinity(0, cpus)
        self._client = open_client(interface, location)
        self._executions: list[tuple[Query, float, Execution]] = []

    def get_status(self) -> dict[str, Any]:
        """Return the `pailfs_status`, and the path of the `extension`."""
        return fetch_status(self._client) | {"extension": pailfs.get_extension_path()}

    def get_overhead_cpu_seconds(self) -> float:
        """Return the CPU time that has gone into finding commit numbers."""
        return self._client.overhead_cpu_seconds

    def run_queries(self, queries: Sequence[Query]) -> None:
        """Run `queries` one after another."""
        for query in queries:
            self._executions.append((query, time.monotonic(), self._client.run_query(query)))

    def serve_requests(self, requests: Sequence[Request], started_at: float) -> None:
        """Serve `requests` in order. Each free thread takes the next, and waits for its arrival."""
        pending = collections.deque([*requests, *[None] * CONNECTION_COUNT])
        gc.freeze()

        def serve_pending() -> None:
            while request := pending.popleft():
                sleep_until(arrived_at := started_at + request.arrival_seconds)
                if time.monotonic() - arrived_at < MAX_QUEUE_SECONDS:
                    execution = self._client.run_query(request.query)
                    self._executions.append((request.query, arrived_at, execution))

        with ThreadPoolExecutor(CONNECTION_COUNT) as pool:
            for future in [pool.submit(serve_pending) for _ in range(CONNECTION_COUNT)]:
                future.result()

    def take_answers(self) -> list[Answer]:
        """Return the answers since the previous call."""
        executions, self._executions = self._executions, []
        return [
            Answer(
                query,
                execution.rows,
                arrived_at,
                execution.started_at,
                execution.ended_at,
                *self._client.find_commit_numbers(execution),
            )
            for query, arrived_at, execution in executions
        ]

    def close_database(self) -> None:
        """Close the client."""
        self._client.close()


class WriterWorker:
    """The volume's writer."""

    def __init__(self, location: Location, cpus: Sequence[int]) -> None:
        os.sched_setaffinity(0, cpus)
        self._writer = pailfs.open_writer(
            location.url, cache_directory=location.cache_directory, config=location.settings
        )

    def run_statement(self, statement: str) -> None:
        """Run `statement` to its end."""
        self._writer.execute(statement).fetchall()

    def run_commits(
        self, transactions: Sequence[str], checkpoint_indexes: range, started_at: float
    ) -> list[tuple[float, float]]:
        """Start a transaction each second, and return the start and the end of each."""
        intervals = []
        for index, transaction in enumerate(transactions):
            sleep_until(started_at + index)
            commit_started_at = time.monotonic()
            self._writer.execute(transaction)
            intervals.append((commit_started_at, time.monotonic()))
            if index in checkpoint_indexes:
                self._writer.execute("CHECKPOINT")
        return intervals

    def close_database(self) -> int:
        """Close the writer, and return the process id of its daemon."""
        query = "SELECT (pailfs_status(current_database()) ->> '$.daemon.pid')::INTEGER"
        [(daemon_pid,)] = self._writer.execute(query).fetchall()
        self._writer.close()
        return int(daemon_pid)
