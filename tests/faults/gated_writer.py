"""A writer in which a test can delay each depot's COMMIT, by files in `$GATE_DIRECTORY`."""

import os
import sys
from dataclasses import dataclass
from pathlib import Path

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

    def __getattr__(self, name):
        return getattr(self.connection, name)

    def execute(self, statements):
        if statements == "COMMIT" and self.gate.closed_path.exists():
            self.gate.wait_for_release()
        return self.connection.execute(statements)


if __name__ == "__main__":
    run_depot = depot_writer._run_depot

    def run_gated_depot(connection, depot, history, stop_event):
        gate = CommitGate(os.environ["GATE_DIRECTORY"], depot.index)
        run_depot(GatedConnection(connection, gate), depot, history, stop_event)

    depot_writer._run_depot = run_gated_depot
    sys.exit(main())
