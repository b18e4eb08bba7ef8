"""The writer's and the standby's machines, and the initial load.

A `rewrite` record (`block_count`, `started_at`, `ended_at`, `error`) is one large checkpoint.
"""

import os
import signal
import threading

from duckdb import DuckDBPyConnection

from fleet.client import Machine, ObservedHistory, create_signal_event, create_stop_event
from fleet.sampling import start_machine_samplers, start_process_sampler
from zinfandel.history import HistoryWriter
from zinfandel.workload import WORD_BYTES, Workload
from zinfandel.writer import Writer, WriterOptions, run_writer

BLOCK_BYTES = 256 * 1024
_ROWS_PER_BLOCK = BLOCK_BYTES // WORD_BYTES
_ROW_GROUP_SIZE = 122_880
# The measured size of a shipment without its document, with its share of the indexes and events.
_ROW_OVERHEAD_BYTES = 88


def load_database(
    machine: Machine, workload: Workload, database_bytes: int, rewrite_block_count: int
) -> None:
    """Create a database of about `database_bytes` straight in the store.

    Its table `rewritten` has `rewrite_block_count` incompressible blocks.
    """
    history = open_sampled_history(machine)
    writer = Writer(machine.prepare_target("loader"), WriterOptions(workload), history)
    shipment_bytes = database_bytes - rewrite_block_count * BLOCK_BYTES
    row_count = shipment_bytes // (workload.document_bytes + _ROW_OVERHEAD_BYTES)
    writer.load_rows(row_count, create_stop_event())
    create_rewritten_table(writer.connection, rewrite_block_count)
    writer.close()


def open_sampled_history(machine: Machine) -> ObservedHistory:
    """Return a history that also gets the samples of this process, its daemon and `machine`."""
    history = ObservedHistory(machine.open_history())
    start_process_sampler(history)
    start_machine_samplers(machine, history)
    return history


def create_rewritten_table(connection: DuckDBPyConnection, block_count: int) -> None:
    """Create the table of `rewrite_blocks`, with `block_count` incompressible blocks."""
    connection.execute(f"""
        CREATE OR REPLACE TABLE rewritten AS
        SELECT hash(range) AS payload FROM range({block_count * _ROWS_PER_BLOCK})""")


def exit_when_stopped_as_standby(stop_event: threading.Event, history: ObservedHistory) -> None:
    """Start a thread that ends the process, since a waiting open does not observe `stop_event`."""

    def exit_unless_open() -> None:
        stop_event.wait()
        if not history.is_open:
            os._exit(0)

    threading.Thread(target=exit_unless_open, daemon=True).start()


def run_writer_role(
    machine: Machine,
    commit_interval_seconds: float,
    rewrite_interval_commits: int,
) -> None:
    """Ingest until SIGTERM. SIGUSR1 requests a large checkpoint after the next commit.

    So does every `rewrite_interval_commits`-th commit, unless that is 0.

    Behind a live writer, this is a standby until that one ends.
    """
    stop_event = create_stop_event()
    rewrite_event = create_signal_event(signal.SIGUSR1)
    history = open_sampled_history(machine)

    def rewrite_if_requested(writer: Writer) -> None:
        is_due = rewrite_interval_commits and writer.commit_number % rewrite_interval_commits == 0
        if is_due or rewrite_event.is_set():
            rewrite_event.clear()
            rewrite_blocks(writer.connection, history)

    exit_when_stopped_as_standby(stop_event, history)
    options = WriterOptions(commit_interval_seconds=commit_interval_seconds, if_active="wait")
    run_writer(machine.prepare_target("writer"), options, history, stop_event, rewrite_if_requested)


def rewrite_blocks(connection: DuckDBPyConnection, history: HistoryWriter) -> None:
    """Change one value in each row group of `rewritten`, so that a checkpoint rewrites them all.

    With both thresholds at 0, the commit is the checkpoint, and nothing goes to the WAL.
    """
    with history.record_operation("rewrite") as record:
        [(row_count,)] = connection.execute("SELECT count(*) FROM rewritten").fetchall()
        record["block_count"] = row_count // _ROWS_PER_BLOCK
        connection.execute(f"""
            SET checkpoint_threshold = '0B';
            SET auto_checkpoint_skip_wal_threshold = 0;
            UPDATE rewritten SET payload = hash(payload) WHERE rowid % {_ROW_GROUP_SIZE} = 0;
            RESET checkpoint_threshold;
            RESET auto_checkpoint_skip_wal_threshold""")
