"""Runs statements on the writer and on the local file, and checks the readers after each commit.

Each statement is appended to the log before it runs, so the log survives a crash.
"""

import itertools
import re
from contextlib import ExitStack
from pathlib import Path
from random import Random
from typing import TextIO

from differential.connections import Outcome, Refusal
from differential.local_file import Event, LocalFile
from differential.oracle import Answers, DifferenceError, Oracle, Rows
from differential.readers import Readers
from differential.refusals import (
    is_blocked_by_transaction,
    is_conflict_missed_locally,
    is_index_on_temporary_macro,
)
from differential.routes import Route
from differential.tables import Table
from differential.writer import Writer
from testkit.child_process import ChildProcess

_WRITER_ALIASES = ("db", "successor", "db")
# A statement that takes longer may be waiting for the other transactions, which then roll back.
_BLOCKED_STATEMENT_SECONDS = 0.3
# Otherwise they stay idle, and the statement is refused after 10 s.
_ROLLBACK_PROBABILITY = 0.998
_SCHEMA_CHANGE = re.compile(r"\b(ALTER|COMMENT|CREATE|DROP)\b")
_INDEX_BUILD = re.compile(r"CREATE +(UNIQUE )?INDEX|ALTER TABLE \S+ ADD (PRIMARY KEY|UNIQUE)")


class Executor:
    """One volume's writers, readers and local file, which last until `cleanup` closes."""

    def __init__(
        self,
        route: Route,
        directory: Path,
        log: TextIO,
        generator: Random,
        cleanup: ExitStack,
        has_offset_probes: bool,
    ) -> None:
        self.log = log
        self.oracle = Oracle()
        self.local_file = LocalFile(directory, route.storage, cleanup)
        self.readers: Readers | None = None
        self.tables: list[Table] = []
        self.open_transactions: set[int] = set()
        self._version: int | None = None
        # The connections whose transaction began before that version, the writer's latest.
        self._outdated_connections: set[int] = set()
        # The connections whose open transaction has run a schema change.
        self._schema_changing_connections: set[int] = set()
        # Whether every statement so far has the same result in another process.
        self.is_repeatable = True
        self.writer_answer_count = 0
        self.route = route
        self._generator = generator
        self._has_offset_probes = has_offset_probes
        self._aliases = itertools.cycle(_WRITER_ALIASES)
        self._writer_cleanup = cleanup.enter_context(ExitStack())
        self._start_writer()

    @property
    def mirrored_tables(self) -> list[Table]:
        """The committed tables that the local file has too."""
        return [table for table in self.tables if table.is_mirrored]

    def execute_statement(
        self, connection: int, statement: str, is_mirrored: bool = True
    ) -> Rows | None:
        """Return the rows, or None if the writer has correctly refused `statement`."""
        has_other_transactions = bool(self.open_transactions - {connection})
        has_missed_commit = connection in self._outdated_connections
        self._schema_changing_connections &= self.open_transactions
        has_open_schema_change = bool(self._schema_changing_connections - {connection})
        if _SCHEMA_CHANGE.search(statement):
            self._schema_changing_connections.add(connection)
        outcome, rolled_back_connections = self._run_on_writer(connection, statement)
        refusal = outcome if isinstance(outcome, Refusal) else None
        # The writer ran the statement before or after these rollbacks, which only remove conflicts.
        if not refusal:
            self._roll_back_locally(rolled_back_connections)
        if not refusal and is_mirrored and _INDEX_BUILD.match(statement):
            if has_missed_commit:
                # The local file would build the index from this transaction's snapshot.
                self._roll_back(connection)
                return None
            self._roll_back_before_local_build(connection)
        if refusal and (
            (has_other_transactions and is_blocked_by_transaction(refusal))
            or is_conflict_missed_locally(refusal, has_missed_commit, has_open_schema_change)
            or is_index_on_temporary_macro(refusal)
        ):
            self._roll_back_locally([connection])
        elif is_mirrored:
            self.local_file.compare_outcome(
                connection, statement, outcome, has_other_transactions, self.is_repeatable
            )
        elif refusal:
            raise DifferenceError(f"the writer refused the last statement: {refusal.message}")
        if isinstance(outcome, Refusal):
            self._roll_back_locally(rolled_back_connections)
            # Most errors abort the transaction, which would then refuse every statement.
            self._roll_back(connection)
            return None
        if connection not in self.open_transactions:
            self.check_commit()
        return outcome

    def begin_transaction(self, connection: int) -> None:
        """Start a transaction, unless `connection` has one."""
        if connection not in self.open_transactions:
            self.open_transactions.add(connection)
            # DuckDB takes a transaction's snapshot at its first access to the database.
            self.execute_statement(connection, "BEGIN; SELECT count(*) FROM duckdb_tables()")

    def end_transaction(self, connection: int, statement: str) -> None:
        """Run COMMIT or ROLLBACK, if `connection` has a transaction."""
        if connection in self.open_transactions:
            self.open_transactions.remove(connection)
            self.execute_statement(connection, statement)
            self._outdated_connections.discard(connection)

    def check_commit(
        self, is_single_commit: bool = True, modelled_answers: Answers | None = None
    ) -> None:
        """Compare the writer with the local file, and the readers with the writer."""
        self.tables, answers = self.writer.call_method(
            "compute_answers", self._generator.getrandbits(32), self._has_offset_probes
        )
        self.local_file.compare_state(self.mirrored_tables, answers if self.is_repeatable else None)
        self._record_answers(answers | (modelled_answers or {}), is_single_commit)

    def kill_writer(self) -> None:
        """Send SIGKILL, which ends the open transactions."""
        self.log.write("-- SIGKILL of the writer\n")
        self._writer_cleanup.close()
        self.open_transactions.clear()
        self._outdated_connections.clear()

    def start_successor(
        self,
        answers: Answers,
        restored_events: list[Event] | None = None,
        is_single_commit: bool = True,
    ) -> None:
        """Open a writer that must return `answers`. `restored_events` rewinds the local file."""
        if restored_events is not None:
            self.local_file.restore_events(restored_events)
        self.local_file.replace_connections()
        self._start_writer()
        if difference := self.writer.call_method("find_difference", answers):
            raise DifferenceError(f"a new writer differs from the previous one: {difference}")
        self.writer_answer_count += len(answers)
        self.tables = self.writer.call_method("read_tables")
        self._record_answers(answers, is_single_commit)

    def _run_on_writer(self, connection: int, statement: str) -> tuple[Outcome, list[int]]:
        """Return the outcome, and the connections that rolled back while the statement ran."""
        self.log.write(f"/* connection {connection} */ {' '.join(statement.split())};\n")
        others = sorted(self.open_transactions - {connection})
        may_roll_back = self._generator.random() < _ROLLBACK_PROBABILITY
        has_timeout = others and may_roll_back and self.route.can_wait_for_transactions
        timeout_seconds = _BLOCKED_STATEMENT_SECONDS if has_timeout else None
        outcome = self.writer.call_method(
            "execute_statement", connection, statement, timeout_seconds
        )
        rolled_back_connections = others if outcome is None else []
        for other in rolled_back_connections:
            self._roll_back_on_writer(other)
        if outcome is None:
            outcome = self.writer.call_method("wait_for_statement", connection)
        if isinstance(outcome, Refusal):
            self.log.write(f"-- refused: {outcome.message}\n")
        return outcome, rolled_back_connections

    def _roll_back_before_local_build(self, creator: int) -> None:
        """End the other transactions, beside which the local file builds a wrong index, or none."""
        for connection in sorted(self.open_transactions - {creator}):
            self._roll_back(connection)

    def _roll_back(self, connection: int) -> None:
        self._roll_back_on_writer(connection)
        self._roll_back_locally([connection])

    def _roll_back_on_writer(self, connection: int) -> None:
        self._outdated_connections.discard(connection)
        if connection in self.open_transactions:
            self.open_transactions.remove(connection)
            self.log.write(f"/* connection {connection} */ ROLLBACK;\n")
            self.writer.call_method("execute_statement", connection, "ROLLBACK")

    def _roll_back_locally(self, connections: list[int]) -> None:
        for connection in connections:
            self.local_file.execute_statement(connection, "ROLLBACK")

    def _record_answers(self, answers: Answers, is_single_commit: bool) -> None:
        version = self.writer.call_method("read_version")
        self.log.write(f"-- version {version}\n")
        if version != self._version:
            self._version = version
            self._outdated_connections |= self.open_transactions
        self.oracle.record_answers(version, answers, is_single_commit)
        if self.readers:
            self.readers.check_latest_version()

    def _start_writer(self) -> None:
        mountpoint = self.route.prepare_writer(self._writer_cleanup)
        alias = next(self._aliases)
        self.log.write(f"-- a writer opens as {alias}\n")
        self.writer = self._writer_cleanup.enter_context(
            ChildProcess(Writer, self.route, mountpoint, alias)
        )
