"""What the reader and writer processes do on any database. It needs only the standard library."""

import collections
import gc
import os
import time
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor

from benchmarks.traffic.polling import Client, Execution, Poll, PollingClient
from benchmarks.traffic.queries import Answer, Query, Request

# An overloaded reader drops a request that has waited this long, so that its phase ends on time.
MAX_QUEUE_SECONDS = 3


def sleep_until(deadline: float) -> None:
    """Return once the monotonic clock has reached `deadline`."""
    if (seconds := deadline - time.monotonic()) > 0:
        time.sleep(seconds)


class RequestWorker:
    """Keeps its answers until `take_answers`, so that sending them is outside a measurement."""

    def __init__(self, open_client: Callable[[], Client], cpus: Sequence[int]) -> None:
        # The database's threads and the daemon inherit the affinity.
        os.sched_setaffinity(0, cpus)
        self._opened_at = time.monotonic()
        self._client = open_client()
        self._executions: list[tuple[Query, float, Execution]] = []

    def get_overhead_cpu_seconds(self) -> float:
        """Return the CPU time that has gone into finding commit numbers."""
        return self._client.overhead_cpu_seconds

    def list_polls(self) -> list[Poll]:
        """Return all polls of the client, which must be a `PollingClient`."""
        assert isinstance(self._client, PollingClient)
        return list(self._client.polls)

    def run_queries(self, queries: Sequence[Query]) -> None:
        """Run `queries` one after another."""
        for query in queries:
            self._executions.append((query, time.monotonic(), self._client.run_query(query)))

    def run_first_queries(self, queries: Sequence[Query], commit_number: int) -> list[Answer]:
        """Run `queries` concurrently, while no commit follows `commit_number`.

        Their latency counts from the start of the database's opening.
        """
        with ThreadPoolExecutor(self._client.connection_count) as pool:
            executions = list(pool.map(self._client.run_query, queries))
        commits = commit_number, range(commit_number, commit_number + 1)
        return [
            Answer(query, item.rows, self._opened_at, item.started_at, item.ended_at, *commits)
            for query, item in zip(queries, executions, strict=True)
        ]

    def serve_requests(self, requests: Sequence[Request], started_at: float) -> None:
        """Serve `requests` in order. Each free thread takes the next, and waits for its arrival."""
        thread_count = self._client.connection_count
        pending = collections.deque([*requests, *[None] * thread_count])
        gc.freeze()

        def serve_pending() -> None:
            while request := pending.popleft():
                sleep_until(arrived_at := started_at + request.arrival_seconds)
                if time.monotonic() - arrived_at < MAX_QUEUE_SECONDS:
                    execution = self._client.run_query(request.query)
                    self._executions.append((request.query, arrived_at, execution))

        with ThreadPoolExecutor(thread_count) as pool:
            for future in [pool.submit(serve_pending) for _ in range(thread_count)]:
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


class CommitWorker(ABC):
    """Commits in a thread of its own on `cpus`, so that its process can also serve requests."""

    def __init__(self, cpus: Sequence[int], checkpoint_statements: Sequence[str]) -> None:
        self._checkpoint_statements = checkpoint_statements
        self._commit_pool = ThreadPoolExecutor(
            1, initializer=os.sched_setaffinity, initargs=(0, cpus)
        )

    @abstractmethod
    def run_statement(self, statement: str) -> object:
        """Run `statement` to its end."""

    def start_commits(
        self, transactions: Sequence[str], checkpoint_indexes: range, started_at: float
    ) -> None:
        """Start `run_commits` in the background."""
        arguments = transactions, checkpoint_indexes, started_at
        self._commits = self._commit_pool.submit(self.run_commits, *arguments)

    def wait_for_commits(self) -> list[tuple[float, float]]:
        """Return the result of the call that `start_commits` started."""
        return self._commits.result()

    def run_commits(
        self, transactions: Sequence[str], checkpoint_indexes: range, started_at: float
    ) -> list[tuple[float, float]]:
        """Start a transaction each second, and return the start and the end of each."""
        intervals = []
        for index, transaction in enumerate(transactions):
            sleep_until(started_at + index)
            commit_started_at = time.monotonic()
            self.run_statement(transaction)
            intervals.append((commit_started_at, time.monotonic()))
            if index in checkpoint_indexes:
                for statement in self._checkpoint_statements:
                    self.run_statement(statement)
        return intervals
