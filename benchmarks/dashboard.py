"""Dashboards during ingest, through the Python API (`pailfs`) and through plain SQL (`SQL`).

The floor (`local`) is an open local database that never changes. All subjects run at the same time,
with the same arrivals, keys and DuckDB settings. A subject's readers share one daemon, as on one
machine. The floor has the whole file in the page cache, so the daemons' caches are preloaded too,
unless `--cold-cache` is given. A writer on a further local file is the floor of the commits.
"""

import dataclasses
import time
from dataclasses import dataclass

from benchmarks.context import Context, check_history
from benchmarks.datasets import copy_zinfandel_database, prepare_zinfandel_database
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, SHIPMENT_COUNT, WorkloadRunner
from testkit.memory import read_peak_rss
from zinfandel import summary
from zinfandel.connections import EXTENSION_PREFIX
from zinfandel.history import Record, read_clock, select_successes
from zinfandel.process import WorkloadProcess
from zinfandel.workload import DATABASE_FILE_NAME, KeyType

_COMMIT_INTERVAL_SECONDS = 5
# More often than with the default `checkpoint_threshold`, so that a run spans two checkpoints.
_CHECKPOINT_INTERVAL_COMMITS = 37
_DURATION_SECONDS = 400
# The subjects that read the volume, and the prefix of its URL for each.
_INTERFACES = {"pailfs": "", "SQL": EXTENSION_PREFIX}


@dataclass(frozen=True)
class _Scenario:
    key_type: KeyType
    reader_count: int
    requests_per_reader_second: float
    with_local: bool


@dataclass(frozen=True)
class _Subject:
    name: str
    writer: WorkloadProcess
    readers: list[WorkloadProcess]


def measure_dashboard(context: Context, report: Report) -> None:
    """Dashboard latency, commit latency, staleness and store requests during ingest."""
    _run_scenario(context, report, _Scenario("sequential", 7, 5.0, with_local=True))
    for subject in _INTERFACES:
        report.add_ratio_target("request p99", "local", 1.2, subject)
        report.add_ratio_target("request p50", "local", 1.2, subject)
        report.add_limit_target("staleness p99", 1_200, subject)


def measure_uuid_ingest(context: Context, report: Report) -> None:
    """Ingest with a random UUID primary key, under a light dashboard load."""
    _run_scenario(context, report, _Scenario("uuid", 2, 1.0, with_local=context.options.with_peers))
    # The slack allows for one commit that is in progress at the end of the run.
    report.add_limit_target("mean commit interval", _COMMIT_INTERVAL_SECONDS * 1.02)
    for subject in _INTERFACES:
        report.add_limit_target("reader peak RSS", 400, subject)
        report.add_limit_target("staleness p99", 1_200, subject)
        report.add_limit_target("staleness max", 15_000, subject)
        # Staleness counts to a request's arrival, so it hides a request that waits for a snapshot.
        report.add_limit_target("request max", 15_000, subject)


def _run_scenario(context: Context, report: Report, scenario: _Scenario) -> None:
    options = context.options
    row_count = options.scale_size(SHIPMENT_COUNT)
    duration_seconds = _DURATION_SECONDS * options.time_scale
    report.parameters |= vars(scenario) | {
        "row_count": row_count,
        "duration_seconds": round(duration_seconds),
        "cold_cache": options.cold_cache,
    }
    checkpoint_interval = max(round(_CHECKPOINT_INTERVAL_COMMITS * options.time_scale), 2)
    report.parameters["checkpoint_interval_commits"] = checkpoint_interval
    writer_targets = copy_zinfandel_database(
        context, row_count, scenario.key_type, with_local=scenario.with_local
    )
    url = writer_targets["pailfs"]
    reader_targets = {name: prefix + url for name, prefix in _INTERFACES.items()}
    if scenario.with_local:
        source = prepare_zinfandel_database(options, row_count, scenario.key_type)
        reader_targets["local"] = str(source)
    if not options.cold_cache:
        for name in _INTERFACES:
            context.preload_cache(url, DATABASE_FILE_NAME, f"{name}-reader")

    with WorkloadRunner(context) as runner:
        arguments = [f"--commit-interval={_COMMIT_INTERVAL_SECONDS}"]
        arguments.append(f"--checkpoint-every={checkpoint_interval}")
        writers = {
            name: runner.start_client(f"{name}-writer", "writer", "write", target, *arguments)
            for name, target in writer_targets.items()
        }
        subjects = [
            _Subject(name, writers["pailfs"], _start_readers(runner, scenario, name, target))
            for name, target in reader_targets.items()
        ]
        for subject in subjects:
            _wait_for_start_up(subject)
        context.store.reset_counters()
        started_at = read_clock()
        time.sleep(duration_seconds)
        window = (started_at, read_clock())
        _report_daemons(context, report, subjects[0], duration_seconds)
        for subject in subjects:
            peak_rss = max(read_peak_rss(reader.process.pid) for reader in subject.readers)
            report.add_sample("reader peak RSS", subject.name, peak_rss, "MiB")
        for process in runner.processes:
            process.request_stop()
        for process in runner.processes:
            process.wait_for_success(PROCESS_TIMEOUT_SECONDS)
    check_history(runner.read_records())
    for name, writer in writers.items():
        _report_commits(report, name, writer, window)
    for subject in subjects:
        _report_requests(report, subject, window)


def _start_readers(
    runner: WorkloadRunner, scenario: _Scenario, name: str, target: str
) -> list[WorkloadProcess]:
    arguments = ["read", target, f"--rate={scenario.requests_per_reader_second}"]
    return [
        runner.start_client(
            f"{name}-reader-{index}", f"{name}-reader", *arguments, f"--request-seed={index}"
        )
        for index in range(scenario.reader_count)
    ]


def _wait_for_start_up(subject: _Subject) -> None:
    """Wait until each reader has answered a request that arrived after it saw the first commit."""
    commit = subject.writer.wait_for_record("commit", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
    commit_number = commit["commit_number"] if subject.name in _INTERFACES else 0

    def wait_for_reader(reader: WorkloadProcess) -> None:
        first = reader.wait_for_record(
            "query",
            lambda query: query["commit_number"] >= commit_number,
            PROCESS_TIMEOUT_SECONDS,
        )
        reader.wait_for_record(
            "query", lambda query: query["arrived_at"] > first["ended_at"], PROCESS_TIMEOUT_SECONDS
        )

    for reader in subject.readers:
        wait_for_reader(reader)


def _report_daemons(context: Context, report: Report, subject: _Subject, seconds: float) -> None:
    report.details["store_counters"] = list(map(dataclasses.asdict, context.store.get_counters()))
    for role, client_name, process in (
        ("writer", "writer", subject.writer),
        ("reader", f"{subject.name}-reader", subject.readers[0]),
    ):
        request_count, uploaded, downloaded = context.count_traffic(client_name)
        peak_rss = read_peak_rss(process.wait_for_record("open")["mount_pid"])
        report.add_sample(f"{role} store requests", "pailfs", request_count / seconds, "/s")
        report.add_sample(f"{role} uploaded", "pailfs", uploaded, "MB")
        report.add_sample(f"{role} downloaded", "pailfs", downloaded, "MB")
        report.add_sample(f"{role} daemon peak RSS", "pailfs", peak_rss, "MiB")


def _select_in_window(
    process: WorkloadProcess, record_type: str, field: str, window: tuple[float, float]
) -> list[Record]:
    records = select_successes(process.read_records(), record_type)
    return [record for record in records if window[0] <= record[field] < window[1]]


def _report_commits(
    report: Report, name: str, writer: WorkloadProcess, window: tuple[float, float]
) -> None:
    commits = _select_in_window(writer, "commit", "started_at", window)
    checkpoint_count = sum(commit["wal_bytes"] == 0 for commit in commits)
    checkpoint_count += len(_select_in_window(writer, "checkpoint", "started_at", window))
    if checkpoint_count == 0:
        raise RuntimeError(f"{name} made {len(commits)} commits and no checkpoint")
    report.add_sample("commits", name, len(commits), "")
    report.add_sample("checkpoints", name, checkpoint_count, "")
    report.add_sample("mean commit interval", name, (window[1] - window[0]) / len(commits), "s")
    report.add_percentiles("commit", name, summary.list_commit_latencies(commits))


def _report_requests(report: Report, subject: _Subject, window: tuple[float, float]) -> None:
    name = subject.name
    queries = [
        query
        for reader in subject.readers
        for query in _select_in_window(reader, "query", "arrived_at", window)
    ]
    if name in _INTERFACES:
        staleness = summary.list_staleness([*subject.writer.read_records(), *queries])
        report.add_percentiles("staleness", name, staleness)
    report.add_sample("answers checked", name, len(queries), "")
    report.add_percentiles("request", name, summary.list_request_latencies(queries))
    report.details[f"{name}_request_seconds"] = {
        dashboard: {
            f"p{percent}": summary.compute_percentile(
                summary.list_request_latencies(q for q in queries if q["dashboard"] == dashboard),
                percent,
            )
            for percent in (50, 99)
        }
        for dashboard in sorted({query["dashboard"] for query in queries})
    }
