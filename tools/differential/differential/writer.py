"""The writer's side of a history. It runs in a `ChildProcess`, so that SIGKILL can end it."""

import itertools
import time
from concurrent.futures import Future, ThreadPoolExecutor, wait
from pathlib import Path
from random import Random
from typing import Any

from duckdb import DuckDBPyConnection

from differential.bound_probes import BoundProbes
from differential.connections import (
    CONNECTION_COUNT,
    Outcome,
    Refusal,
    open_connections,
    try_statement,
)
from differential.oracle import Answers, DifferenceError, find_difference
from differential.probes import draw_probes
from differential.routes import Route
from differential.tables import UNMIRRORED_SCHEMA, Table, read_tables

_CHECKPOINT_SLEEP_MILLISECONDS = 300
_CHECKPOINT_START_SECONDS = 0.05


class Writer:
    """Has `CONNECTION_COUNT` connections for statements, and one that sees only their commits."""

    def __init__(self, route: Route, mountpoint: Path | None, alias: str) -> None:
        self._handle = route.open_writer(mountpoint, alias)
        self._connections = open_connections(self._handle.open_connection)
        self._oracle_connection = self._handle.open_connection()
        self._bound_probes = BoundProbes(self._oracle_connection, route.storage.row_group_size)
        self._pool = ThreadPoolExecutor(CONNECTION_COUNT + 1)
        self._statements: dict[int, Future[Outcome]] = {}
        self._checkpoint: Future[None] | None = None

    def execute_statement(
        self, connection_index: int, statement: str, timeout_seconds: float | None = None
    ) -> Outcome | None:
        """Return the outcome, or None if the statement is still running after `timeout_seconds`."""
        future = self._pool.submit(try_statement, self._connections[connection_index], statement)
        self._statements[connection_index] = future
        return future.result() if wait([future], timeout_seconds).done else None

    def wait_for_statement(self, connection_index: int) -> Outcome:
        """Return the outcome of the connection's last statement."""
        return self._statements[connection_index].result()

    def fetch_first_row(self, statement: str) -> tuple[Any, ...] | None:
        """Return the first row on a new connection, and close that with the rest unread."""
        with self._handle.open_connection() as connection:
            return connection.execute(statement).fetchone()

    def exhaust_memory(self, connection_index: int, timeout_seconds: float) -> None:
        """Evict all buffers, and fill the memory. That continues after `timeout_seconds`."""
        future = self._pool.submit(_exhaust_memory, self._connections[connection_index])
        self._statements[connection_index] = future
        wait([future], timeout_seconds)

    def close_connection(self, connection_index: int) -> None:
        """Close a connection after its last statement, which frees its temporary tables."""
        self.wait_for_statement(connection_index)
        self._connections[connection_index].close()

    def close_database(self, last_statement: str) -> None:
        """Try `last_statement`, and close the writer, which checkpoints unless it has failed."""
        try_statement(self._connections[0], last_statement)
        self._handle.close_database()

    def run_transactions(self, sessions: list[list[list[str]]]) -> list[list[Refusal | None]]:
        """Run each session's transactions on a thread and a connection of its own.

        Return the refusal that ended each transaction, or None if all of its statements succeeded.
        """
        return list(self._pool.map(self._run_session, sessions))

    def start_checkpoint(self) -> None:
        """Start a slow checkpoint, unless one is running. The next statements overlap it."""
        if self._checkpoint is None or self._checkpoint.done():
            if self._checkpoint:
                self._checkpoint.result()
            self._checkpoint = self._pool.submit(self._run_slow_checkpoint)
            time.sleep(_CHECKPOINT_START_SECONDS)

    def read_version(self) -> int:
        """Return a version that includes every commit so far."""
        return self._handle.read_version()

    def read_tables(self) -> list[Table]:
        """Return the committed tables."""
        return read_tables(self._oracle_connection)

    def compute_answers(self, probe_seed: int, has_offsets: bool) -> tuple[list[Table], Answers]:
        """Return the committed tables, and the answer to each probe that the writer accepts."""
        tables = self.read_tables()
        answers, independent_answers = {}, {}
        generator = Random(probe_seed)
        for probe in (
            *draw_probes(generator, tables, has_offsets),
            *self._bound_probes.draw_probes(generator, tables),
        ):
            outcome = try_statement(self._oracle_connection, probe.oracle_query or probe.query)
            if not isinstance(outcome, Refusal):
                answers[probe.query] = outcome
                if probe.oracle_query:
                    independent_answers[probe.query] = outcome
            elif outcome.is_fatal or not probe.may_fail:
                raise DifferenceError(f"the writer cannot answer {probe}: {outcome.message}")
        if difference := self.find_difference(independent_answers):
            raise DifferenceError(f"the writer differs from an unoptimized query: {difference}")
        return tables, answers

    def find_difference(self, answers: Answers) -> str | None:
        """Compare this writer's answers with `answers`."""
        connection = self._oracle_connection
        return find_difference(answers, lambda query: connection.execute(query).fetchall())

    def _run_session(self, transactions: list[list[str]]) -> list[Refusal | None]:
        refusals = []
        with open_connections(self._handle.open_connection)[0] as connection:
            connection.execute(f"USE {UNMIRRORED_SCHEMA}")
            for statements in transactions:
                outcomes = (try_statement(connection, statement) for statement in statements)
                refusal = next((item for item in outcomes if isinstance(item, Refusal)), None)
                if refusal:
                    try_statement(connection, "ROLLBACK")
                refusals.append(refusal)
        return refusals

    def _run_slow_checkpoint(self) -> None:
        with self._handle.open_connection() as connection:
            connection.execute(f"SET debug_checkpoint_sleep_ms = {_CHECKPOINT_SLEEP_MILLISECONDS}")
            outcome = try_statement(connection, "CHECKPOINT")
            if isinstance(outcome, Refusal) and outcome.is_fatal:
                raise RuntimeError(f"CHECKPOINT failed: {outcome.message}")
            connection.execute("RESET debug_checkpoint_sleep_ms")


def _exhaust_memory(connection: DuckDBPyConnection) -> Outcome:
    outcome = try_statement(connection, "SELECT len(list(range)) FROM range(100_000_000)")
    for row_count in (500_000, 20_000, 1):
        rows = f"SELECT hash(random()) FROM range({row_count})"
        for index in itertools.count():
            name = f"filler_{row_count}_{index}"
            outcome = try_statement(connection, f"CREATE TEMPORARY TABLE {name} AS {rows}")
            if isinstance(outcome, Refusal):
                break
    return outcome
