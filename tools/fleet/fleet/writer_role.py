"""The writer's and the standby's machines, and the initial load.

A `rewrite` record (`block_count`, `started_at`, `ended_at`, `error`) is one large checkpoint.
"""

import signal

from fleet.client import Machine, ObservedHistory, create_signal_event, create_stop_event
from fleet.recorder import RecorderClient
from fleet.sampling import start_machine_samplers, start_process_sampler
from zinfandel.history import HistoryWriter
from zinfandel.workload import WORD_BYTES, Workload
from zinfandel.writer import Writer, WriterOptions, run_writer

BLOCK_BYTES = 256 * 1024
_ROWS_PER_BLOCK = BLOCK_BYTES // WORD_BYTES
_ROW_GROUP_SIZE = 122_880
# The measured size of a shipment without its document, with its share of the indexes and events.
_ROW_OVERHEAD_BYTES = 88
_STANDBY_POLL_SECONDS = 0.25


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
    primary_name: str | None,
    takeover_timeout_seconds: float,
) -> None:
    """Ingest until SIGTERM. SIGUSR1 requests a large checkpoint after the next commit.

    So does every `rewrite_interval_commits`-th commit, unless that is 0.

    With `primary_name`, this is a standby: it opens when that machine's mount has sent samples
    and then none for `takeover_timeout_seconds`.
    """
    stop_event = create_stop_event()
    rewrite_event = create_signal_event(signal.SIGUSR1)
    if primary_name is not None:
        client = RecorderClient(machine.recorder)

        def get_sample_age() -> float:
            status = client.query_status(primary_name)
            sample = status["records"].get("mount_sample", {"started_at": status["time"]})
            return float(status["time"] - sample["started_at"])

        while get_sample_age() <= takeover_timeout_seconds:
            if stop_event.wait(_STANDBY_POLL_SECONDS):
                return
    history = ObservedHistory(machine.open_history())
    start_process_sampler(history)
    start_machine_samplers(machine, history)

    def rewrite_if_requested(writer: Writer) -> None:
        is_due = rewrite_interval_commits and writer.commit_number % rewrite_interval_commits == 0
        if is_due or rewrite_event.is_set():
            rewrite_event.clear()
            _rewrite_blocks(writer, history)

    options = WriterOptions(commit_interval_seconds=commit_interval_seconds)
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
