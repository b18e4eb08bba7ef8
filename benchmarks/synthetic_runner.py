"""Starts `synthetic_worker` processes through each interface, and checks and reports histories."""

import contextlib
import json
from collections.abc import Iterator

from benchmarks import synthetic_worker
from benchmarks.context import Context
from benchmarks.report import Report
from benchmarks.synthetic_schema import Schema
from benchmarks.synthetic_shipments import Shipments
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from zinfandel import summary
from zinfandel.history import Record, select_successes
from zinfandel.process import WorkloadProcess


@contextlib.contextmanager
def run_worker(
    context: Context,
    schema: Schema | Shipments,
    name: str,
    role: str,
    target: str,
    *arguments: str,
    client_name: str = "",
    shares_session: bool = False,
) -> Iterator[WorkloadProcess]:
    """Run a worker in the block, and then check its history. `client_name` defaults to `name`."""
    arguments = (role, target, *list_schema_arguments(schema), *arguments)
    with WorkloadRunner(context, shares_session) as runner:
        process = runner.start_client(
            name, client_name or name, *arguments, module=synthetic_worker.__name__
        )
        yield process
        stop_worker(process)
    check_answers(schema, process.read_records())


def list_schema_arguments(schema: synthetic_worker.AnySchema) -> list[str]:
    """Return the arguments that select `schema` in a worker."""
    return [f"--schema-type={type(schema).__name__}", f"--schema={json.dumps(vars(schema))}"]


def stop_worker(process: WorkloadProcess) -> None:
    """Let `process` complete its operations and close the database."""
    process.request_stop()
    process.wait_for_success(PROCESS_TIMEOUT_SECONDS)


def wait_for_first(process: WorkloadProcess, record_type: str) -> Record:
    """Return the first successful record of `record_type`."""
    return process.wait_for_record(record_type, timeout_seconds=PROCESS_TIMEOUT_SECONDS)


def report_requests(
    report: Report,
    subject: str,
    prefix: str,
    processes: tuple[WorkloadProcess, WorkloadProcess],
    window: tuple[float, float],
) -> None:
    """Record the latency and staleness of requests in `window`, given the writer and a reader."""
    writer, reader = (process.read_records() for process in processes)
    commits = [
        commit | {"ended_at": commit["acknowledged_at"]}
        for commit in select_successes(writer, "commit")
    ]
    queries = select_successes(reader, "query")
    queries = [query for query in queries if window[0] <= query["arrived_at"] < window[1]]
    report.add_sample(f"{prefix}answers checked", subject, len(queries), "")
    report.add_percentiles(f"{prefix}request", subject, summary.list_request_latencies(queries))
    if "mount_pid" in select_successes(reader, "open")[0]:  # A local reader does not advance.
        staleness = summary.list_staleness(commits + queries)
        report.add_percentiles(f"{prefix}staleness", subject, staleness)


def report_commits(report: Report, subject: str, prefix: str, writer: WorkloadProcess) -> None:
    """Record the latency of the first commit, which loads indexes, and of the others."""
    commits = select_successes(writer.read_records(), "commit")
    first_seconds, *seconds = summary.list_commit_latencies(commits)
    checkpoint_count = sum(commit["wal_bytes"] == 0 for commit in commits)
    report.add_sample(f"{prefix}commits", subject, len(commits), "")
    report.add_sample(f"{prefix}checkpoints", subject, checkpoint_count, "")
    report.add_sample(f"{prefix}first commit", subject, first_seconds, "s")
    report.add_percentiles(f"{prefix}commit", subject, seconds)


def check_answers(schema: synthetic_worker.AnySchema, records: list[Record]) -> None:
    """Raise if any operation in `records` failed or returned a wrong answer."""
    for record in records:
        if record["error"]:
            raise RuntimeError(f"an operation failed: {record}")
        if record["type"] == "query":
            expected = schema.compute_answer(record["key"], record["commit_number"])
            if record["row"] != expected:
                raise RuntimeError(f"wrong answer: {record}, expected {expected}")
