"""The processes of `write_path`. They run in the Python of the build that is measured."""

import itertools
import json
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import duckdb

import pailfs
from benchmarks.traffic.clients import Location
from benchmarks.traffic.serving import sleep_until

_POLL_INTERVAL_SECONDS = 0.02


@dataclass(frozen=True)
class Ingest:
    """Each connection runs `transaction`, with the next `{number}`, for `duration_seconds`.

    With `interval_seconds`, transactions arrive at that interval, and their queueing counts.
    """

    transaction: str
    connection_count: int
    duration_seconds: float
    interval_seconds: float = 0.0


def _close_database(database: Any) -> int:
    [(status,)] = database.execute("SELECT pailfs_status(current_database())").fetchall()
    database.close()
    return int(json.loads(status)["daemon"]["pid"])


class IngestWorker:
    """The volume's writer, opened through the Python package or with plain `ATTACH`."""

    def __init__(self, interface: str, location: Location) -> None:
        self._open_cursor: Callable[[], Any]
        if interface == "Python":
            self._writer: Any = pailfs.open_writer(
                location.url, cache_directory=location.cache_directory, config=location.settings
            )
            self._open_cursor = self._writer.cursor
        else:
            self._writer = duckdb.connect(
                config={**location.settings, "allow_unsigned_extensions": True}
            )
            self._writer.load_extension(pailfs.get_extension_path())
            options = f"writer=true&cache_directory={location.cache_directory}"
            self._writer.execute(f"ATTACH 'pailfs:{location.url}?{options}' AS db; USE db")
            self._open_cursor = lambda: self._writer.cursor().execute("USE db")

    def run_statement(self, statement: str) -> None:
        """Run `statement` to its end."""
        self._writer.execute(statement).fetchall()

    def run_ingest(self, ingest: Ingest) -> list[tuple[float, float]]:
        """Return the arrival and the end of each transaction."""
        cursors = [self._open_cursor() for _ in range(ingest.connection_count)]
        numbers, started_at = itertools.count(), time.monotonic()

        def commit_until_deadline(cursor: Any) -> list[tuple[float, float]]:
            intervals = []
            while (arrived_at := time.monotonic()) < started_at + ingest.duration_seconds:
                number = next(numbers)
                if ingest.interval_seconds:
                    sleep_until(arrived_at := started_at + number * ingest.interval_seconds)
                cursor.execute(ingest.transaction.format(number=number))
                intervals.append((arrived_at, time.monotonic()))
            cursor.close()
            return intervals

        with ThreadPoolExecutor(len(cursors)) as pool:
            return [item for items in pool.map(commit_until_deadline, cursors) for item in items]

    def close_database(self) -> int:
        """Close the writer, and return the process id of its daemon."""
        return _close_database(self._writer)


class FollowerWorker:
    """A reader that records when it first sees each number of commits."""

    def __init__(self, count_query: str, location: Location) -> None:
        self._reader = pailfs.open_reader(
            location.url, cache_directory=location.cache_directory, config=location.settings
        )
        self._samples: list[tuple[float, int]] = []
        self._target_count: int | None = None
        self._poller = threading.Thread(target=self._poll_count, args=(count_query,), daemon=True)
        self._poller.start()

    def fetch_rows(self, query: str) -> list[Any]:
        """Return the result of `query` on the newest snapshot."""
        with self._reader.execute(query) as cursor:
            return list(cursor.fetchall())

    def take_samples(self, commit_count: int) -> list[tuple[float, int]]:
        """Wait for `commit_count` commits, and return the time and the count of each poll."""
        self._target_count = commit_count
        self._poller.join()
        return self._samples

    def close_database(self) -> int:
        """Close the reader, and return the process id of its daemon."""
        return _close_database(self._reader)

    def _poll_count(self, count_query: str) -> None:
        while not self._samples or self._samples[-1][1] != self._target_count:
            [(count,)] = self.fetch_rows(count_query)
            self._samples.append((time.monotonic(), count))
            time.sleep(_POLL_INTERVAL_SECONDS)
