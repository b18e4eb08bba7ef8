"""The two interfaces of a reader, and how each tells an answer's commit.

Other builds import this, so it uses only released interfaces.
"""

import bisect
import json
import queue
import threading
import time
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any, Protocol

import duckdb

import pailfs
from benchmarks.traffic.queries import Query, Rows
from zinfandel.ingest import quote_string

CONNECTION_COUNT = 4
_POLL_INTERVAL_SECONDS = 0.2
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


@dataclass(frozen=True)
class Execution:
    """`commit_number` is None if the interface does not tell the version."""

    rows: Rows
    started_at: float
    ended_at: float
    commit_number: int | None


class Client(Protocol):
    """Runs queries from up to `CONNECTION_COUNT` threads."""

    # The CPU time that has gone into finding commit numbers.
    overhead_cpu_seconds: float

    def run_query(self, query: Query) -> Execution:
        """Run `query` on the newest snapshot."""

    def find_commit_numbers(self, execution: Execution) -> tuple[int, range]:
        """Return the most likely commit of the snapshot of `execution`, and all possible ones."""

    def close(self) -> None:
        """Release the database."""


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


class AttachClient:
    """Runs autocommit statements on pooled connections.

    Asking for each request's version would need a transaction and three more statements. Instead,
    a thread polls the commit number. All connections of an instance advance together, so the polls
    before and after a request bound its commit.
    """

    def __init__(self, location: Location) -> None:
        settings = dict(location.settings)
        own_settings = {
            key: settings.pop(key) for key in list(settings) if key.startswith("pailfs")
        }
        self._root = duckdb.connect(config={**settings, "allow_unsigned_extensions": True})
        self._root.load_extension(pailfs.get_extension_path())
        for name, value in own_settings.items():
            self._root.execute(f"SET GLOBAL {name} = {quote_string(value)}")
        options = {"cache_directory": str(location.cache_directory), **location.attach_options}
        option_list = ", ".join(f"{name} {quote_string(value)}" for name, value in options.items())
        self._root.execute(f"ATTACH 'pailfs:{location.url}' AS db ({option_list}); USE db")
        self._pool: queue.SimpleQueue[duckdb.DuckDBPyConnection] = queue.SimpleQueue()
        for _ in range(CONNECTION_COUNT):
            self._pool.put(self._root.cursor().execute("USE db"))
        # The start, the end and the result of each poll.
        self._polls: list[tuple[float, float, int]] = []
        self._poll_lock = threading.Lock()
        self._is_closed = threading.Event()
        self.overhead_cpu_seconds = 0.0
        self._poll_commit_number()
        self._poller = threading.Thread(target=self._poll_until_closed, daemon=True)
        self._poller.start()

    def run_query(self, query: Query) -> Execution:
        started_at, connection = time.monotonic(), self._pool.get()
        try:
            return Execution(query.fetch_rows(connection), started_at, time.monotonic(), None)
        finally:
            self._pool.put(connection)

    def find_commit_numbers(self, execution: Execution) -> tuple[int, range]:
        polls, started_at = self._polls, execution.started_at
        if polls[-1][0] < execution.ended_at:
            self._poll_commit_number()
        before = bisect.bisect_left(polls, started_at, key=lambda poll: poll[1]) - 1
        after = bisect.bisect_left(polls, execution.ended_at, key=lambda poll: poll[0])
        nearest = min(polls[before : after + 1], key=lambda poll: abs(poll[0] - started_at))
        return nearest[2], range(polls[before][2], polls[after][2] + 1)

    def close(self) -> None:
        self._is_closed.set()
        self._poller.join()
        self._root.close()

    def _poll_commit_number(self) -> None:
        with self._poll_lock:
            started_at, cpu_seconds = time.monotonic(), time.thread_time()
            [(commit_number, _)] = self._root.execute(_PROGRESS_QUERY).fetchall()
            self._polls.append((started_at, time.monotonic(), commit_number))
            self.overhead_cpu_seconds += time.thread_time() - cpu_seconds

    def _poll_until_closed(self) -> None:
        while not self._is_closed.wait(_POLL_INTERVAL_SECONDS):
            self._poll_commit_number()


def open_client(interface: str, location: Location) -> Client:
    """Open `location` through `interface`, which is "Python" or "ATTACH"."""
    return PythonClient(location) if interface == "Python" else AttachClient(location)


def fetch_status(client: Client) -> dict[str, Any]:
    """Return the `pailfs_status` of the database."""
    [(status,)] = client.run_query(Query("status", _STATUS_QUERY)).rows
    return dict(json.loads(status))
