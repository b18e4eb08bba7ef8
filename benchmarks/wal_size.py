"""What `checkpoint_threshold` costs a new reader and a new writer: the replay of a full WAL.

Each time runs from the open, with an empty cache, to the first answer or acknowledged commit. The
database is the dashboard's. Every writer is killed, so that it does not checkpoint.
"""

import shutil

from benchmarks.context import MEBIBYTE, Context, check_history
from benchmarks.datasets import copy_zinfandel_database
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, SHIPMENT_COUNT, WorkloadRunner
from zinfandel.history import Record

# The writer checkpoints above 64 MiB, whatever the threshold.
_WAL_MEBIBYTES = (16, 32, 60)
_NO_CHECKPOINTS = "--set=checkpoint_threshold=1TB"
# Each kind of first operation: its record type, and the arguments that do it once and then idle.
_OPERATIONS = {
    "first answer": ("query", ["read", "--mix=regional_summary", "--rate=1e-6"]),
    "first commit": ("commit", ["write", "--commit-interval=1e6", _NO_CHECKPOINTS]),
}


def measure_wal_size(context: Context, report: Report) -> None:
    """First answer of a new reader and first commit of a new writer, by the size of the WAL."""
    row_count = context.options.scale_size(SHIPMENT_COUNT)
    report.parameters["row_count"] = row_count
    url = copy_zinfandel_database(context, row_count, "sequential", with_local=False)["pailfs"]
    for mebibytes in _WAL_MEBIBYTES:
        subject = f"{mebibytes} MiB"
        commit = _fill_wal(context, url, context.options.scale_size(mebibytes * MEBIBYTE))
        report.add_sample("WAL", subject, commit["wal_bytes"] / MEBIBYTE, "MiB")
        for repeat in range(context.options.repeat_count):
            for metric, (record_type, arguments) in _OPERATIONS.items():
                name = f"{record_type}-{mebibytes}-{repeat}"
                seconds = _time_operation(context, name, record_type, [*arguments, url])
                report.add_sample(metric, subject, seconds, "s")


def _fill_wal(context: Context, url: str, wal_bytes: int) -> Record:
    """Return the first commit after which the WAL has `wal_bytes`."""
    arguments = ["write", url, "--commit-interval=0", _NO_CHECKPOINTS]
    with (
        WorkloadRunner(context) as runner,
        runner.start_client(f"ingest-{wal_bytes}", "writer", *arguments) as writer,
    ):
        return writer.wait_for_record(
            "commit", lambda commit: commit["wal_bytes"] >= wal_bytes, PROCESS_TIMEOUT_SECONDS
        )


def _time_operation(context: Context, name: str, record_type: str, arguments: list[str]) -> float:
    with WorkloadRunner(context) as runner, runner.start_client(name, name, *arguments) as process:
        opened = process.wait_for_record("open", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
        finished = process.wait_for_record(record_type, timeout_seconds=PROCESS_TIMEOUT_SECONDS)
    check_history(process.read_records())
    shutil.rmtree(context.get_cache_directory(name))
    return float(finished["ended_at"] - opened["started_at"])
