"""The ingest process: resumes from what the database holds, and commits a batch at an interval."""

import dataclasses
import threading
from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

import duckdb

from zinfandel import audit, ingest
from zinfandel.connections import (
    IfActive,
    Target,
    describe_mount,
    find_database_path,
    open_writer_connection,
    read_daemon_status,
)
from zinfandel.depot_writer import run_depots
from zinfandel.depots import list_depots, read_depot_fields
from zinfandel.history import HistoryWriter, read_clock
from zinfandel.transactions import commit_transaction
from zinfandel.workload import DATABASE_FILE_NAME, Workload
from zinfandel.writer_reads import run_writer_reads

# Limits of one bulk transaction. They bound the memory that DuckDB needs for indexes and rows.
_BULK_ROW_COUNT = 4_000_000
_BULK_DOCUMENT_BYTES = 2**32


@dataclass(frozen=True)
class WriterOptions:
    """What one writer process does. `workload` applies only if the database is empty."""

    workload: Workload = field(default_factory=Workload)
    initial_row_count: int = 0
    row_group_size: int | None = None
    commit_interval_seconds: float = 5.0
    commit_count: int | None = None
    batches_per_commit: int = 1
    checkpoint_interval_commits: int | None = None
    read_interval_seconds: float | None = None
    audit: bool = False
    if_active: IfActive = "fence"


class Writer:
    """One open of the database for writing. Every operation is recorded in `history`."""

    def __init__(self, target: Target, options: WriterOptions, history: HistoryWriter) -> None:
        self._history = history
        self._target = target
        self.workload = options.workload
        self.commit_number = -1
        with history.record_operation("open", role="writer", target=target.location) as record:
            self.connection = open_writer_connection(
                target, options.row_group_size, options.if_active
            )
            writer_name = None
            if ingest.has_schema(self.connection):
                self.workload = ingest.read_workload(self.connection)
                self.commit_number, writer_name = ingest.read_latest_commit(self.connection)
                record.update(read_depot_fields(self.connection, self.workload))
            self.database_path = find_database_path(self.connection)
            record.update(
                describe_mount(self.connection),
                workload=dataclasses.asdict(self.workload),
                commit_number=self.commit_number,
                writer_name=writer_name,
            )
        if self.commit_number < 0:
            self._run_transaction(0, self._create_schema)

    def commit_batches(self, batch_count: int = 1) -> None:
        """Apply the next `batch_count` commit numbers in one transaction."""
        last_commit = self.commit_number + batch_count
        statements = ingest.build_commit_statements(
            self.workload, self.commit_number + 1, last_commit, self._history.process_name
        )
        self._run_transaction(last_commit, lambda: self.connection.execute(";".join(statements)))

    def load_rows(self, row_count: int, stop_event: threading.Event) -> None:
        """Commit and checkpoint in bulk until `shipments` has at least `row_count` rows."""
        batch_size = self.workload.batch_size
        last_commit = -(-row_count // batch_size)
        bulk_rows = min(_BULK_ROW_COUNT, _BULK_DOCUMENT_BYTES // (self.workload.document_bytes + 1))
        while self.commit_number < last_commit and not stop_event.is_set():
            remaining_count = last_commit - self.commit_number
            self.commit_batches(min(max(bulk_rows // batch_size, 1), remaining_count))
            self.run_checkpoint()

    def run_checkpoint(self) -> None:
        """Run a checkpoint, which waits for the depots' open transactions."""
        with self._history.record_operation("checkpoint"):
            self.connection.execute(
                "FORCE CHECKPOINT" if self.workload.depot_count else "CHECKPOINT"
            )

    def run_audit(self) -> None:
        """Check the constraints and indexes, and record each failure."""
        with self._history.record_operation("audit") as record:
            record["failures"] = [
                *audit.find_constraint_failures(self.connection, self.workload),
                *audit.find_index_failures(self.connection, self.workload, self.commit_number),
            ]

    def close(self) -> None:
        """Close the database, which also checkpoints it."""
        with self._history.record_operation("close"):
            self.connection.close()

    def _create_schema(self) -> None:
        ingest.create_schema(self.connection, self.workload, self._history.process_name)
        for depot in list_depots(self.workload):
            self.connection.execute(depot.build_schema_statements(self._history.process_name))

    def _run_transaction(self, last_commit: int, execute_statements: Callable[[], object]) -> None:
        with commit_transaction(
            self.connection,
            self._history,
            "commit",
            self.commit_number + 1,
            last_commit,
            lambda: {"wal_bytes": self.get_wal_size()},
        ):
            execute_statements()
        self.commit_number = last_commit

    def get_wal_size(self) -> int | None:
        """Return the WAL size, or None on an I/O error, which must not fail a finished commit."""
        try:
            if self._target.is_url and (status := read_daemon_status(self.connection)):
                return int(status["files"].get(f"{DATABASE_FILE_NAME}.wal", 0))
            return Path(f"{self.database_path}.wal").stat().st_size
        except FileNotFoundError:
            return 0
        except (OSError, duckdb.Error):
            return None


CommitCallback = Callable[[Writer], None]


def run_writer(
    target: Target,
    options: WriterOptions,
    history: HistoryWriter,
    stop_event: threading.Event,
    after_commit: CommitCallback | None = None,
) -> None:
    """Ingest until `stop_event` is set or `options.commit_count` is reached. An error propagates.

    A late commit does not shift the schedule: the following ones start at once until it is met.
    """
    writer = Writer(target, options, history)
    if options.audit:
        writer.run_audit()
    writer.load_rows(options.initial_row_count, stop_event)
    with (
        run_writer_reads(
            writer.connection, writer.workload, history, options.read_interval_seconds
        ),
        run_depots(writer.connection, writer.workload, history, stop_event),
    ):
        _commit_on_schedule(writer, options, stop_event, after_commit)
    writer.close()


def _commit_on_schedule(
    writer: Writer,
    options: WriterOptions,
    stop_event: threading.Event,
    after_commit: CommitCallback | None,
) -> None:
    started_at = read_clock()
    commit_count = 0
    while commit_count != options.commit_count:
        scheduled_at = started_at + commit_count * options.commit_interval_seconds
        if stop_event.wait(scheduled_at - read_clock()):
            break
        writer.commit_batches(options.batches_per_commit)
        commit_count += 1
        checkpoint_interval = options.checkpoint_interval_commits
        if checkpoint_interval and commit_count % checkpoint_interval == 0:
            writer.run_checkpoint()
        if after_commit:
            after_commit(writer)
