"""The writer's and the standby's machines, and the initial load.

A `rewrite` record (`block_count`, `started_at`, `ended_at`, `error`) is one large checkpoint.
"""

import os
import signal
import threading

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
    history = ObservedHistory(machine.open_history())
    start_process_sampler(history)
    start_machine_samplers(machine, history)
    writer = Writer(machine.prepare_target("loader"), WriterOptions(workload), history)
    shipment_bytes = database_bytes - rewrite_block_count * BLOCK_BYTES
    row_count = shipment_bytes // (workload.document_bytes + _ROW_OVERHEAD_BYTES)
    writer.load_rows(row_count, create_stop_event())
    writer.connection.execute(f"""
        CREATE OR REPLACE TABLE rewritten AS
        SELECT hash(range) AS payload FROM range({rewrite_block_count * _ROWS_PER_BLOCK})""")
    writer.close()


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
    history = ObservedHistory(machine.open_history())
    start_process_sampler(history)
    start_machine_samplers(machine, history)

    def exit_if_stopped_as_standby() -> None:
        """A waiting open does not observe `stop_event`."""
        stop_event.wait()
        if not history.is_open:
            os._exit(0)

    def rewrite_if_requested(writer: Writer) -> None:
        is_due = rewrite_interval_commits and writer.commit_number % rewrite_interval_commits == 0
        if is_due or rewrite_event.is_set():
            rewrite_event.clear()
            _rewrite_blocks(writer, history)

    threading.Thread(target=exit_if_stopped_as_standby, daemon=True).start()
    options = WriterOptions(commit_interval_seconds=commit_interval_seconds, if_active="wait")
    run_writer(machine.prepare_target("writer"), options, history, stop_event, rewrite_if_requested)


def _rewrite_blocks(writer: Writer, history: HistoryWriter) -> None:
    """Change one value in each row group of `rewritten`, so that a checkpoint rewrites them all.

    With both thresholds at 0, the commit is the checkpoint, and nothing goes to the WAL.
    """
    with history.record_operation("rewrite") as record:
        [(row_count,)] = writer.connection.execute("SELECT count(*) FROM rewritten").fetchall()
        record["block_count"] = row_count // _ROWS_PER_BLOCK
        writer.connection.execute(f"""
            SET checkpoint_threshold = '0B';
            SET auto_checkpoint_skip_wal_threshold = 0;
            UPDATE rewritten SET payload = hash(payload) WHERE rowid % {_ROW_GROUP_SIZE} = 0;
            RESET checkpoint_threshold;
            RESET auto_checkpoint_skip_wal_threshold""")
