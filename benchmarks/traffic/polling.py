"""A reader's client, and a way to find an answer's commit on any database.

Other builds and other databases' environments import this, so it needs only the standard library.
"""

import bisect
import queue
import threading
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from benchmarks.traffic.queries import Query, Rows

_POLL_INTERVAL_SECONDS = 0.2


@dataclass(frozen=True)
class Execution:
    """`commit_number` is None if the interface does not tell the version."""

    rows: Rows
    started_at: float
    ended_at: float
    commit_number: int | None


class Poll(NamedTuple):
    """One query for the number of the newest commit that a reader sees."""

    started_at: float
    ended_at: float
    commit_number: int


class Client(Protocol):
    """Runs queries from up to `connection_count` threads."""

    connection_count: int
    # The CPU time that has gone into finding commit numbers.
    overhead_cpu_seconds: float

    def run_query(self, query: Query) -> Execution:
        """Run `query` on the newest snapshot."""

    def find_commit_numbers(self, execution: Execution) -> tuple[int, range]:
        """Return the most likely commit of the snapshot of `execution`, and all possible ones."""

    def close(self) -> None:
        """Release the database."""


class PollingClient:
    """Runs autocommit statements on pooled `connections`.

    Asking for each request's version would need a transaction and three more statements. Instead,
    a thread polls the commit number. All connections of an instance advance together, so the polls
    before and after a request bound its commit. Without `is_polled`, `find_commit_numbers` fails.
    """

    def __init__(
        self,
        connections: Sequence[Callable[[Query], Rows]],
        fetch_commit_number: Callable[[], int],
        is_polled: bool,
    ) -> None:
        self.connection_count = len(connections)
        self.overhead_cpu_seconds = 0.0
        self.polls: list[Poll] = []
        self._fetch_commit_number = fetch_commit_number
        self._pool: queue.SimpleQueue[Callable[[Query], Rows]] = queue.SimpleQueue()
        for connection in connections:
            self._pool.put(connection)
        self._poll_lock = threading.Lock()
        self._is_closed = threading.Event()
        self._poller = threading.Thread(target=self._poll_until_closed, daemon=True)
        if is_polled:
            self._poll_commit_number()
            self._poller.start()

    def run_query(self, query: Query) -> Execution:
        started_at, fetch_rows = time.monotonic(), self._pool.get()
        try:
            return Execution(fetch_rows(query), started_at, time.monotonic(), None)
        finally:
            self._pool.put(fetch_rows)

    def find_commit_numbers(self, execution: Execution) -> tuple[int, range]:
        polls, started_at = self.polls, execution.started_at
        if polls[-1].started_at < execution.ended_at:
            self._poll_commit_number()
        before = bisect.bisect_left(polls, started_at, key=lambda poll: poll.ended_at) - 1
        after = bisect.bisect_left(polls, execution.ended_at, key=lambda poll: poll.started_at)
        nearest = min(polls[before : after + 1], key=lambda poll: abs(poll.started_at - started_at))
        commit_numbers = range(polls[before].commit_number, polls[after].commit_number + 1)
        return nearest.commit_number, commit_numbers

    def close(self) -> None:
        self._is_closed.set()
        if self._poller.is_alive():
            self._poller.join()

    def _poll_commit_number(self) -> None:
        with self._poll_lock:
            started_at, cpu_seconds = time.monotonic(), time.thread_time()
            commit_number = self._fetch_commit_number()
            self.polls.append(Poll(started_at, time.monotonic(), commit_number))
            self.overhead_cpu_seconds += time.thread_time() - cpu_seconds

    def _poll_until_closed(self) -> None:
        while not self._is_closed.wait(_POLL_INTERVAL_SECONDS):
            self._poll_commit_number()
