"""The processes of the local file and of DuckLake. They need only DuckDB."""

import os
from collections.abc import Sequence
from functools import partial

from benchmarks.traffic.duckdb_client import Attachment, DuckDbClient
from benchmarks.traffic.serving import CommitWorker, RequestWorker


class DuckDbReader(RequestWorker):
    """A reader with its own instance."""

    def __init__(self, attachment: Attachment, cpus: Sequence[int]) -> None:
        super().__init__(partial(DuckDbClient, attachment), cpus)


class DuckDbWriter(CommitWorker):
    """A writer with its own instance."""

    def __init__(
        self, attachment: Attachment, checkpoint_statements: Sequence[str], cpus: Sequence[int]
    ) -> None:
        super().__init__(cpus, checkpoint_statements)
        os.sched_setaffinity(0, cpus)
        self._connection = attachment.open_instance()

    def run_statement(self, statement: str) -> None:
        self._connection.execute(statement).fetchall()


class LocalWorker(DuckDbReader, CommitWorker):
    """Reads and writes in one instance, since DuckDB locks a file for its writer's process.

    The committing thread is on `writer_cpus`, but DuckDB's own threads are on `reader_cpus`.
    Checkpoints are automatic, since `CHECKPOINT` fails while a request has an older snapshot.
    """

    def __init__(
        self, attachment: Attachment, reader_cpus: Sequence[int], writer_cpus: Sequence[int]
    ) -> None:
        DuckDbReader.__init__(self, attachment, reader_cpus)
        CommitWorker.__init__(self, writer_cpus, [])
        assert isinstance(self._client, DuckDbClient)
        self._connection = self._client.open_connection()

    def run_statement(self, statement: str) -> None:
        self._connection.execute(statement).fetchall()
