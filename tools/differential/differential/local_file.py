"""Stock DuckDB on a local file, which runs the same statements as the writer.

It decides which refusals are DuckDB's own, and which rows the writer must have. It is never
checkpointed or reopened, so it does not share the faults of checkpoints and of WAL replay. It has
a process of its own, so that its other faults end only the comparisons with it.
"""

import re
import tempfile
from collections import Counter
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import duckdb
from duckdb import DuckDBPyConnection

from differential.connections import Outcome, Refusal, open_connections, try_statement
from differential.oracle import Answers, DifferenceError, find_difference
from differential.probes import build_checksum_query
from differential.routes import StorageOptions
from differential.tables import Table, read_tables
from testkit.child_process import CallError, ChildError, ChildProcess

# A statement and the index of its connection. None stands for the replacement of all connections.
Event = tuple[int, str] | None

# Any other exception in the child is a fault of this tool, and must not end the comparisons.
_DUCKDB_FAULTS = ("FatalException", "InternalException", "InterruptException")
_ROW_CHANGE = re.compile("INSERT|UPDATE|DELETE|MERGE|COPY")
_TABLE_RENAME = re.compile(r"ALTER TABLE (\w+)\.\w+ RENAME TO (\w+)")
_FOREIGN_KEY_QUERY = """
    SELECT 1 FROM duckdb_constraints()
    WHERE constraint_type = 'FOREIGN KEY' AND schema_name = '{}' AND table_name = '{}'"""


class LocalFile:
    """A database below `directory`. Once `failure` is set, it runs and compares nothing."""

    def __init__(self, directory: Path, storage: StorageOptions, cleanup: ExitStack) -> None:
        self.events: list[Event] = []
        self.failure: str | None = None
        # Stock DuckDB's use of freed memory is not under test.
        child = ChildProcess(_Database, directory, storage, environment={"GLIBC_TUNABLES": ""})
        self._process = cleanup.enter_context(child)
        # A failure to start is no fault of DuckDB, and must not disable the comparisons.
        self._process.call_method("create_file")

    def restore_events(self, events: list[Event]) -> None:
        """Replace the database by a new one, with the state after `events`."""
        self.events = []
        self._call_method("create_file")
        for event in events:
            if event:
                self.execute_statement(*event)
            else:
                self.replace_connections()

    def execute_statement(self, connection_index: int, statement: str) -> Outcome | None:
        """Return the statement's rows or its refusal, or None after a failure."""
        self.events.append((connection_index, statement))
        outcome = self._call_method("execute_statement", connection_index, statement)
        # Nothing interrupts this file, but an index can see the flag of its creator's context.
        if isinstance(outcome, Refusal) and (
            outcome.is_fatal or outcome.error_type is duckdb.InterruptException
        ):
            self.failure = f"{outcome.message} in {statement}"
        elif isinstance(outcome, list) and (rename := _TABLE_RENAME.fullmatch(statement)):
            # See journal/duckdb-faults/rename_detaches_foreign_key.py.
            query = _FOREIGN_KEY_QUERY.format(*rename.groups())
            if self._call_method("execute_statement", connection_index, query):
                self.failure = f"a foreign key is detached by {statement}"
        return None if self.failure else outcome

    def replace_connections(self) -> None:
        """Discard the open transactions and the settings of the connections, as a takeover does."""
        self.events.append(None)
        self._call_method("replace_connections")

    def compare_outcome(
        self,
        connection_index: int,
        statement: str,
        outcome: Outcome,
        has_other_transactions: bool,
        is_repeatable: bool,
    ) -> None:
        """Run `statement`, and raise unless it is refused exactly if the writer's `outcome` is.

        If `is_repeatable`, a change of rows must also return the same rows or the same count.
        """
        local_outcome = self.execute_statement(connection_index, statement)
        if isinstance(outcome, Refusal):
            if outcome.is_fatal or isinstance(local_outcome, list):
                raise DifferenceError(
                    f"only the writer refused the last statement: {outcome.message}"
                )
        elif isinstance(local_outcome, Refusal):
            # See journal/duckdb-faults/failed_alter_disables_table.py.
            if "has been altered" not in local_outcome.message or has_other_transactions:
                raise DifferenceError(
                    f"only the local file refused the last statement: {local_outcome.message}"
                )
            self.failure = local_outcome.message
        elif (
            local_outcome is not None
            and is_repeatable
            and _ROW_CHANGE.match(statement)
            and Counter(outcome) != Counter(local_outcome)
        ):
            raise DifferenceError(f"the writer returned {outcome}, the local file {local_outcome}")

    def compare_state(self, tables: list[Table], answers: Answers | None) -> None:
        """Raise unless the file has the writer's `tables`, and the checksums in its `answers`."""
        if not (state := self._call_method("read_state", answers is not None)):
            return
        expected_tables, checksums = state
        if expected_tables != tables:
            raise DifferenceError(
                f"the writer's tables differ from the local file's:\n"
                f"  expected {expected_tables}\n  returned {tables}"
            )
        if answers and (difference := find_difference(checksums, answers.__getitem__)):
            raise DifferenceError(f"the writer differs from the local file: {difference}")

    def _call_method(self, name: str, *arguments: object) -> Any:
        if not self.failure:
            try:
                return self._process.call_method(name, *arguments)
            except ChildError as error:
                if isinstance(error, CallError) and not str(error).startswith(_DUCKDB_FAULTS):
                    raise
                self.failure = f"{error} in {name}"
        return None


class _Database:
    """The child's side of `LocalFile`."""

    def __init__(self, directory: Path, storage: StorageOptions) -> None:
        self._directory = directory
        self._storage = storage
        # These stay open: an index on an expression can use its creator's context after a close.
        self._replaced_connections: list[DuckDBPyConnection] = []

    def create_file(self) -> None:
        path = Path(tempfile.mkdtemp(dir=self._directory), "local.duckdb")
        self._instance = duckdb.connect(config=self._storage.build_config())
        self._instance.execute(f"""
            SET checkpoint_threshold = '1TB';
            PRAGMA disable_checkpoint_on_shutdown;
            ATTACH '{path}' AS db (ROW_GROUP_SIZE {self._storage.row_group_size})""")
        self._oracle_connection = self._open_connection()
        self._connections = open_connections(self._open_connection)
        self._replaced_connections.clear()

    def execute_statement(self, connection_index: int, statement: str) -> Outcome:
        return try_statement(self._connections[connection_index], statement)

    def replace_connections(self) -> None:
        for connection in self._connections:
            try_statement(connection, "ROLLBACK")
            # A failed statement leaves the context interrupted, until the next one starts.
            connection.execute("SELECT 1").fetchall()
        self._replaced_connections += self._connections
        self._connections = open_connections(self._open_connection)

    def read_state(self, has_checksums: bool) -> tuple[list[Table], Answers]:
        connection = self._oracle_connection
        tables = read_tables(connection)
        queries = [build_checksum_query(table.name) for table in tables if has_checksums]
        return tables, {query: connection.execute(query).fetchall() for query in queries}

    def _open_connection(self) -> DuckDBPyConnection:
        return self._instance.cursor().execute("USE db")
