"""The reader and writer processes of pailfs. They run in the Python of the measured build."""

import os
from collections.abc import Sequence
from functools import partial
from typing import Any

import pailfs
from benchmarks.traffic.clients import Location, fetch_status, open_client
from benchmarks.traffic.serving import CommitWorker, RequestWorker


class ReaderWorker(RequestWorker):
    """One of the volume's readers."""

    def __init__(self, interface: str, location: Location, cpus: Sequence[int]) -> None:
        super().__init__(partial(open_client, interface, location), cpus)

    def get_status(self) -> dict[str, Any]:
        """Return the `pailfs_status`, and the path of the `extension`."""
        return fetch_status(self._client) | {"extension": pailfs.get_extension_path()}


class WriterWorker(CommitWorker):
    """The volume's writer."""

    def __init__(self, location: Location, cpus: Sequence[int]) -> None:
        super().__init__(cpus, ["CHECKPOINT"])
        os.sched_setaffinity(0, cpus)
        self._writer = pailfs.open_writer(
            location.url, cache_directory=location.cache_directory, config=location.settings
        )

    def run_statement(self, statement: str) -> None:
        self._writer.execute(statement).fetchall()

    def close_database(self) -> int:
        """Close the writer, and return the process id of its daemon."""
        query = "SELECT (pailfs_status(current_database()) ->> '$.daemon.pid')::INTEGER"
        [(daemon_pid,)] = self._writer.execute(query).fetchall()
        self._writer.close()
        return int(daemon_pid)
