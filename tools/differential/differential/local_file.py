"""Stock DuckDB on a local file, which runs the same statements as the writer.

It decides which refusals are DuckDB's own, and which rows the writer must have. It is never
checkpointed or reopened, so it does not share the faults of checkpoints and of WAL replay.
"""

import tempfile
from pathlib import Path

import duckdb
from duckdb import DuckDBPyConnection

from differential.connections import Outcome, Refusal, open_connections, try_statement
from differential.routes import StorageOptions

# A statement and the index of its connection. None stands for the replacement of all connections.
Event = tuple[int, str] | None


class LocalFileError(Exception):
    """Stock DuckDB has failed on the local file, so the history cannot continue."""


class LocalFile:
    """A new database below `directory`, with the state after `events`."""

    def __init__(self, directory: Path, storage: StorageOptions, events: list[Event]) -> None:
        self.events: list[Event] = []
        path = Path(tempfile.mkdtemp(dir=directory), "local.duckdb")
        self._instance = duckdb.connect(config=storage.build_config())
        self._instance.execute(f"""
            SET checkpoint_threshold = '1TB';
            PRAGMA disable_checkpoint_on_shutdown;
            ATTACH '{path}' AS db (ROW_GROUP_SIZE {storage.row_group_size})""")
        self.oracle_connection = self._open_connection()
        self._connections = open_connections(self._open_connection)
        # These stay open: an index on an expression can use its creator's context after a close.
        self._replaced_connections: list[DuckDBPyConnection] = []
        for event in events:
            if event:
                self.execute_statement(*event)
            else:
                self.replace_connections()

    def execute_statement(self, connection_index: int, statement: str) -> Outcome:
        """Return the statement's rows, or its refusal."""
        self.events.append((connection_index, statement))
        outcome = try_statement(self._connections[connection_index], statement)
        # Nothing interrupts this file, but an index can see the flag of its creator's context.
        if isinstance(outcome, Refusal) and (
            outcome.is_fatal or outcome.error_type is duckdb.InterruptException
        ):
            raise LocalFileError(f"{outcome.message} in {statement}")
        return outcome

    def replace_connections(self) -> None:
        """Discard the open transactions and the settings of the connections, as a takeover does."""
        self.events.append(None)
        for connection in self._connections:
            try_statement(connection, "ROLLBACK")
            # A failed statement leaves the context interrupted, until the next one starts.
            connection.execute("SELECT 1").fetchall()
        self._replaced_connections += self._connections
        self._connections = open_connections(self._open_connection)

    def _open_connection(self) -> DuckDBPyConnection:
        return self._instance.cursor().execute("USE db")
