"""The writer's side of a history. It runs in a `ChildProcess`, so that SIGKILL can end it."""

import time
from concurrent.futures import Future, ThreadPoolExecutor
from pathlib import Path
from random import Random

import duckdb
from duckdb import DuckDBPyConnection

from differential.oracle import Answers, Rows, find_difference
from differential.probes import draw_probes
from differential.routes import Route
from differential.tables import Table, read_tables

CONNECTION_COUNT = 3
_CHECKPOINT_SLEEP_MILLISECONDS = 300
_CHECKPOINT_START_SECONDS = 0.05


class Writer:
    """Has `CONNECTION_COUNT` connections for statements, and one that sees only their commits."""

    def __init__(self, route: Route, mountpoint: Path | None) -> None:
        self._handle = route.open_writer(mountpoint)
        self._connections = [self._handle.open_connection() for _ in range(CONNECTION_COUNT)]
        self._oracle_connection = self._handle.open_connection()
        self._checkpoint_pool = ThreadPoolExecutor(1)
        self._checkpoint: Future[None] | None = None

    def execute_statement(self, connection_index: int, statement: str) -> Rows | str:
        """Return the statement's rows, or the error message if the writer refuses it."""
        return _try_statement(self._connections[connection_index], statement)

    def start_checkpoint(self) -> None:
        """Start a slow checkpoint, unless one is running. The next statements overlap it."""
        if self._checkpoint is None or self._checkpoint.done():
            if self._checkpoint:
                self._checkpoint.result()
            self._checkpoint = self._checkpoint_pool.submit(self._run_slow_checkpoint)
            time.sleep(_CHECKPOINT_START_SECONDS)

    def read_version(self) -> int:
        """Return a version that includes every commit so far."""
        return self._handle.read_version()

    def read_tables(self) -> list[Table]:
        """Return the committed tables."""
        return read_tables(self._oracle_connection)

    def compute_answers(self, probe_seed: int) -> tuple[list[Table], Answers]:
        """Return the committed tables, and the answer to each probe that the writer accepts."""
        tables = self.read_tables()
        results = {
            probe.query: _try_statement(self._oracle_connection, probe.oracle_query or probe.query)
            for probe in draw_probes(Random(probe_seed), tables)
        }
        return tables, {query: rows for query, rows in results.items() if isinstance(rows, list)}

    def find_difference(self, answers: Answers) -> str | None:
        """Compare this writer's answers with those of an earlier one."""
        connection = self._oracle_connection
        return find_difference(answers, lambda query: connection.execute(query).fetchall())

    def _run_slow_checkpoint(self) -> None:
        with self._handle.open_connection() as connection:
            connection.execute(f"SET debug_checkpoint_sleep_ms = {_CHECKPOINT_SLEEP_MILLISECONDS}")
            _try_statement(connection, "CHECKPOINT")
            connection.execute("RESET debug_checkpoint_sleep_ms")


def _try_statement(connection: DuckDBPyConnection, statement: str) -> Rows | str:
    """An I/O error, or one that invalidates the database, is no refusal, and propagates."""
    try:
        return connection.execute(statement).fetchall()
    except (duckdb.FatalException, duckdb.IOException):
        raise
    except duckdb.Error as error:
        return str(error).partition("\n")[0]
