"""The processes of `ingest_cost`. Other builds import this, so it uses only released interfaces."""

import json
import threading
import time
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import pailfs

_REQUEST_INTERVAL_SECONDS = 0.02


class WriterWorker:
    """Runs scripts on the volume's writer."""

    def __init__(self, url: str, cache_directory: Path, config: dict[str, str]) -> None:
        self._writer = pailfs.open_writer(url, cache_directory=cache_directory, config=config)

    def run_script(self, script: str) -> list[Any]:
        """Return the rows of the last statement."""
        return list(self._writer.execute(script).fetchall())

    def get_daemon_pid(self) -> int:
        """Return the process id of the writer's daemon."""
        [(status,)] = self.run_script("SELECT pailfs_status(current_database())")
        return int(json.loads(status)["daemon"]["pid"])


class ReaderWorker:
    """Repeats a request in a thread. Each of its queries must find the last row of a batch."""

    def __init__(self, url: str, cache_directory: Path, config: dict[str, str]) -> None:
        self._reader = pailfs.open_reader(url, cache_directory=cache_directory, config=config)
        self._is_stopped = threading.Event()
        # The start, the end and the batch number of each request.
        self._requests: list[tuple[float, float, int]] = []
        self._errors: list[str] = []

    def run_query(self, query: str) -> list[Any]:
        """Return the rows of `query` on the newest snapshot."""
        return list(self._reader.execute(query).fetchall())

    def start_requests(self, lookup_columns: Sequence[str]) -> None:
        """Run one request, and then start the thread."""
        self._run_request(lookup_columns)
        self._thread = threading.Thread(target=self._repeat_requests, args=(lookup_columns,))
        self._thread.start()

    def get_batch_number(self) -> int:
        """Return the batch that the last request has seen. Raise if any request has failed."""
        if self._errors:
            raise RuntimeError(self._errors[0])
        return self._requests[-1][2]

    def stop_requests(self) -> list[tuple[float, float, int]]:
        """Return the start, the end and the batch number of each request."""
        self._is_stopped.set()
        self._thread.join()
        self.get_batch_number()
        return self._requests

    def close_reader(self) -> None:
        """Release the volume."""
        self._reader.close()

    def _repeat_requests(self, lookup_columns: Sequence[str]) -> None:
        try:
            while not self._is_stopped.wait(_REQUEST_INTERVAL_SECONDS):
                self._run_request(lookup_columns)
        except Exception as error:
            self._errors.append(repr(error))

    def _run_request(self, lookup_columns: Sequence[str]) -> None:
        started_at = time.monotonic()
        with self._reader.cursor() as cursor:
            query = "FROM batches ORDER BY number DESC LIMIT 1"
            [(number, *keys)] = cursor.execute(query).fetchall()
            for column, key in zip(lookup_columns, keys, strict=False):
                rows = cursor.execute(f"SELECT id FROM events WHERE {column} = {key}").fetchall()
                if (keys[0],) not in rows:
                    raise RuntimeError(f"{column} = {key} returned {rows}, without id {keys[0]}")
        self._requests.append((started_at, time.monotonic(), number))
