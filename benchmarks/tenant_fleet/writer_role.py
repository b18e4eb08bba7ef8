"""The initial load, and the writer's and the standby's machines.

The records are those of `zinfandel.history`. The load is commit 0, and ends with a `load` record
(`row_count`, `receipt_count`, `started_at`, `ended_at`). A commit's `arrived_at` is its batch's.
"""

import signal
from dataclasses import dataclass

from duckdb import DuckDBPyConnection

from benchmarks.tenant_fleet.counters import start_counter_sampler
from benchmarks.tenant_fleet.workload import (
    ORDER_BYTES,
    ROW_GROUP_SIZE,
    FleetWorkload,
    build_transaction_body,
    select_receipts,
)
from fleet import writer_role
from fleet.client import Machine, create_signal_event, create_stop_event
from zinfandel.connections import describe_mount, open_writer_connection, read_daemon_status
from zinfandel.history import HistoryWriter, Record, read_clock
from zinfandel.ingest import quote_string
from zinfandel.transactions import commit_transaction
from zinfandel.workload import DATABASE_FILE_NAME

_LOAD_BATCH_ROW_COUNT = 16 * ROW_GROUP_SIZE
# A writer that opens later than this after the last batch starts a new schedule.
_MAX_BACKLOG_SECONDS = 60


@dataclass(frozen=True)
class Progress:
    """A snapshot's last commit, the arrival time of its batch, and the size of the load."""

    commit_number: int
    writer_name: str
    arrived_at: float
    row_count: int
    receipt_count: int

    def build_workload(self) -> FleetWorkload:
        """Return the workload of the database."""
        return FleetWorkload(self.row_count, self.receipt_count)

    def describe_commit(self) -> Record:
        """Return the fields that identify the commit in a record."""
        return {"commit_number": self.commit_number, "writer_name": self.writer_name}


def read_progress(connection: DuckDBPyConnection) -> Progress:
    """Return the progress in the snapshot of `connection`."""
    [row] = connection.execute("SELECT commit_number, ingest.* FROM progress, ingest").fetchall()
    return Progress(*row)


def load_database(
    machine: Machine, database_bytes: int, rewrite_block_count: int, timeout_seconds: float
) -> None:
    """Create a database of about `database_bytes`. Adds no receipts after `timeout_seconds`."""
    history = writer_role.open_sampled_history(machine)
    start_counter_sampler(history)
    row_count = (database_bytes - rewrite_block_count * writer_role.BLOCK_BYTES) // ORDER_BYTES
    if row_count <= 0:
        raise ValueError(f"{database_bytes=} must exceed the size of {rewrite_block_count=}")
    with history.record_operation("load", row_count=row_count) as record:
        connection = _open_database(machine, "loader", history, is_new=True)
        connection.execute(";".join(FleetWorkload(row_count, 0).build_load_statements()))
        writer_role.create_rewritten_table(connection, rewrite_block_count)
        connection.execute(
            "CREATE TABLE receipts (order_id BIGINT PRIMARY KEY, document UBIGINT[])"
        )
        count = 0
        while count < row_count and (
            not count or read_clock() < record["started_at"] + timeout_seconds
        ):
            first, count = count, min(count + _LOAD_BATCH_ROW_COUNT, row_count)
            # Unlike `range`, a table is scanned in parallel.
            ids = f"(SELECT order_id FROM orders WHERE order_id >= {first} AND order_id < {count})"
            connection.execute(f"INSERT INTO receipts {select_receipts(ids)}; CHECKPOINT")
        with commit_transaction(connection, history, "commit", 0, 0):
            connection.execute(f"""CREATE TABLE ingest AS
                SELECT {quote_string(history.process_name)} AS writer_name, 0::DOUBLE AS arrived_at,
                    {row_count} AS row_count, {count} AS receipt_count""")
        record |= {"receipt_count": count, "file_bytes": _read_file_size(connection, "")}
        connection.close()


def run_writer_role(machine: Machine) -> None:
    """Commit a batch each second until SIGTERM. SIGUSR1 requests a large checkpoint.

    Behind a live writer, this is a standby. It then also commits the batches that have arrived
    since the last commit.
    """
    stop_event, rewrite_event = create_stop_event(), create_signal_event(signal.SIGUSR1)
    history = writer_role.open_sampled_history(machine)
    start_counter_sampler(history)
    writer_role.exit_when_stopped_as_standby(stop_event, history)
    connection = _open_database(machine, "writer", history, is_new=False)
    progress = read_progress(connection)
    workload, number, arrived_at = (
        progress.build_workload(),
        progress.commit_number,
        progress.arrived_at,
    )
    if arrived_at < read_clock() - _MAX_BACKLOG_SECONDS:
        arrived_at = read_clock()

    def describe_wal() -> Record:
        return {"wal_bytes": _read_file_size(connection, ".wal")}

    while not stop_event.wait(arrived_at + 1 - read_clock()):
        number, arrived_at = number + 1, arrived_at + 1
        with commit_transaction(
            connection, history, "commit", number, number, describe_wal, arrived_at=arrived_at
        ):
            connection.execute(build_transaction_body(workload, number))
            connection.execute(
                "UPDATE ingest SET writer_name = ?, arrived_at = ?",
                [history.process_name, arrived_at],
            )
        if rewrite_event.is_set():
            rewrite_event.clear()
            writer_role.rewrite_blocks(connection, history)
    with history.record_operation("close"):
        connection.close()


def _open_database(
    machine: Machine, store_client: str, history: HistoryWriter, *, is_new: bool
) -> DuckDBPyConnection:
    target = machine.prepare_target(store_client)
    with history.record_operation("open", role="writer", target=target.location) as record:
        connection = open_writer_connection(target, if_active="wait")
        record |= describe_mount(connection) | {"commit_number": -1, "writer_name": None}
        if not is_new:
            record |= read_progress(connection).describe_commit()
    return connection


def _read_file_size(connection: DuckDBPyConnection, suffix: str) -> int:
    status = read_daemon_status(connection)
    assert status is not None
    return int(status["files"].get(DATABASE_FILE_NAME + suffix, 0))
