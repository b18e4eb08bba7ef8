"""A writer in which a test can delay each depot's COMMIT, by files in `$GATE_DIRECTORY`.

With $IS_AUTOCOMMIT, the delayed transaction of the bulk depot is one statement, which ends only
after another depot has failed.
"""

import os
import sys
from dataclasses import dataclass
from pathlib import Path
from threading import Event

from duckdb import DuckDBPyConnection

from e2e.support import wait_until
from zinfandel import depot_writer
from zinfandel.cli import main

SMALL_DEPOT = 0
BULK_DEPOT = 1
TIMEOUT_SECONDS = 120


class CommitGate:
    """The test creates and deletes one file. The other exists while the depot waits."""

    def __init__(self, directory, depot_index):
        self.closed_path = Path(directory, f"depot-{depot_index}.closed")
        self.waiting_path = Path(directory, f"depot-{depot_index}.waiting")

    def hold_commit(self):
        """Returns once the depot has a complete transaction, and has not sent its COMMIT."""
        self.closed_path.touch()
        wait_until(self.waiting_path.exists)

    def release_commit(self):
        """Returns once the depot has continued."""
        self.closed_path.unlink()
        wait_until(lambda: not self.waiting_path.exists())

    def wait_for_release(self):
        self.waiting_path.touch()
        wait_until(lambda: not self.closed_path.exists(), TIMEOUT_SECONDS)
        self.waiting_path.unlink()


@dataclass
class GatedConnection:
    connection: DuckDBPyConnection
    gate: CommitGate
    is_autocommit: bool
    stop_event: Event
    last_statements: str = ""

    def __getattr__(self, name):
        return getattr(self.connection, name)

    def execute(self, statements):
        if statements == "COMMIT" and self.gate.closed_path.exists():
            if self.is_autocommit:
                return self.commit_after_failure()
            self.gate.wait_for_release()
        self.last_statements = statements
        return self.connection.execute(statements)

    def commit_after_failure(self):
        """DuckDB checks that the database is valid only at the start of a statement."""

        def wait_for_failure(row_count: int) -> bool:
            self.gate.wait_for_release()
            return self.stop_event.wait(TIMEOUT_SECONDS)

        parcels_insert, commit_insert, _ = self.last_statements.split(";")
        target, values = commit_insert.split(" VALUES ")
        self.connection.execute("ROLLBACK")
        self.connection.create_function("wait_for_failure", wait_for_failure, side_effects=True)
        return self.connection.execute(f"""
            WITH inserted AS ({parcels_insert} RETURNING 1)
            {target} FROM (VALUES {values}) WHERE (SELECT wait_for_failure(count(*)) FROM inserted)
        """).fetchall()


if __name__ == "__main__":
    run_depot = depot_writer._run_depot

    def run_gated_depot(connection, depot, history, stop_event):
        gate = CommitGate(os.environ["GATE_DIRECTORY"], depot.index)
        is_autocommit = depot.index == BULK_DEPOT and "IS_AUTOCOMMIT" in os.environ
        connection = GatedConnection(connection, gate, is_autocommit, stop_event)
        run_depot(connection, depot, history, stop_event)

    depot_writer._run_depot = run_gated_depot
    sys.exit(main())
