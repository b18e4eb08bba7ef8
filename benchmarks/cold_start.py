"""A new reader and a new writer with empty caches, on a large database with a pending WAL.

Each time runs from the call that opens the database, mount included, to the first answer or the
first acknowledged commit. The floor is the same work on a local file in the page cache.
"""

from benchmarks.context import Context, check_history
from benchmarks.datasets import copy_zinfandel_database
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, SHIPMENT_COUNT, WorkloadRunner
from testkit.memory import read_peak_rss
from zinfandel.history import select_successes

_PENDING_COMMIT_COUNT = 20
# Each kind of first operation: its record type, and the arguments that do it once and then idle.
_OPERATIONS = {
    "first aggregation": ("query", ["read", "--mix=regional_summary", "--rate=1e-6"]),
    "first lookup": ("query", ["read", "--mix=track_shipment", "--rate=1e-6"]),
    "first commit": ("commit", ["write", "--commit-interval=1e6"]),
}


def measure_cold_start(context: Context, report: Report) -> None:
    """Time to the first answer of a new reader, and to the first commit of a new writer."""
    row_count = context.options.scale_size(SHIPMENT_COUNT)
    report.parameters["row_count"] = row_count
    targets = copy_zinfandel_database(context, row_count, "sequential")
    for subject, target in targets.items():
        report.add_sample("pending WAL", subject, _fill_wal(context, subject, target) / 1e6, "MB")
    for repeat in range(context.options.repeat_count):
        for metric in _OPERATIONS:
            for subject, target in targets.items():
                _measure_operation(context, report, metric, subject, target, repeat)
    report.add_limit_target("first aggregation", 2)
    report.add_limit_target("first lookup", 2)
    report.add_limit_target("first commit", 3)


def _fill_wal(context: Context, subject: str, target: str) -> int:
    """Commit some batches, kill the writer so that it does not checkpoint, return the WAL size."""
    with WorkloadRunner(context) as runner:
        arguments = ["write", target, "--commit-interval=0.5"]
        with runner.start_client(f"{subject}-ingest", "writer", *arguments) as writer:
            opened = writer.wait_for_record("open", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
            last_commit = opened["commit_number"] + _PENDING_COMMIT_COUNT
            writer.wait_for_record(
                "commit",
                lambda commit: commit["commit_number"] == last_commit,
                PROCESS_TIMEOUT_SECONDS,
            )
    return int(select_successes(writer.read_records(), "commit")[-1]["wal_bytes"])


def _measure_operation(
    context: Context, report: Report, metric: str, subject: str, target: str, repeat: int
) -> None:
    record_type, arguments = _OPERATIONS[metric]
    name = f"{subject}-{metric.replace(' ', '-')}-{repeat}"
    seed_arguments = [f"--request-seed={repeat}"] if record_type == "query" else []
    with (
        WorkloadRunner(context) as runner,
        runner.start_client(name, name, *arguments, *seed_arguments, target) as process,
    ):
        opened = process.wait_for_record("open", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
        finished = process.wait_for_record(record_type, timeout_seconds=PROCESS_TIMEOUT_SECONDS)
        report.add_sample(metric, subject, finished["ended_at"] - opened["started_at"], "s")
        if subject == "pailfs":
            request_count, _, downloaded = context.count_traffic(name)
            peak_rss = read_peak_rss(opened["mount_pid"])
            report.add_sample(f"{metric}: store requests", subject, request_count, "")
            report.add_sample(f"{metric}: downloaded", subject, downloaded, "MB")
            report.add_sample(f"{metric}: mount peak RSS", subject, peak_rss, "MiB")
    check_history(process.read_records())
