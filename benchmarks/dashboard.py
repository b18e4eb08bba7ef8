"""Dashboards during ingest, on pailfs and on a local copy that is reopened after each commit.

Both subjects run at the same time, with the same data, arrivals, keys and DuckDB settings. The
pailfs readers use the Python API and share one mount, as on one machine. The peer has the whole
file in the page cache, so the mount's cache is preloaded too, unless `--cold-cache` is given.
"""

import dataclasses
import time
from dataclasses import dataclass
from pathlib import Path

from benchmarks import local_replica
from benchmarks.context import Context, check_history, compute_file_digests
from benchmarks.datasets import copy_zinfandel_database
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, SHIPMENT_COUNT, WorkloadRunner
from testkit.memory import read_peak_rss
from zinfandel import summary
from zinfandel.history import Record, read_clock, select_successes
from zinfandel.process import WorkloadProcess
from zinfandel.workload import DATABASE_FILE_NAME, KeyType

_COMMIT_INTERVAL_SECONDS = 5
# With DuckDB's default threshold, a commit checkpoints about this often. A full run spans two.
_CHECKPOINT_INTERVAL_COMMITS = 37
_DURATION_SECONDS = 400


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
    report.add_ratio_target("request p99", "local", 0.5)
    report.add_ratio_target("request p50", "local", 1.2)
    report.add_limit_target("staleness p99", 3_000)


def measure_uuid_ingest(context: Context, report: Report) -> None:
    """Ingest with a random UUID primary key, under a light dashboard load."""
    _run_scenario(context, report, _Scenario("uuid", 2, 1.0, with_local=context.options.with_peers))
    # The slack allows for one commit that is in progress at the end of the run.
    report.add_limit_target("mean commit interval", _COMMIT_INTERVAL_SECONDS * 1.02)
    report.add_limit_target("staleness max", 15_000)
    # Staleness counts to a request's arrival, so it hides a request that waits for a snapshot.
    report.add_limit_target("request max", 15_000)


def _run_scenario(context: Context, report: Report, scenario: _Scenario) -> None:
    options = context.options
    row_count = options.scale_size(SHIPMENT_COUNT)
    duration_seconds = _DURATION_SECONDS * options.time_scale
    report.parameters |= vars(scenario) | {
        "row_count": row_count,
        "duration_seconds": round(duration_seconds),
        "cold_cache": options.cold_cache,
    }
    writer_arguments = [f"--commit-interval={_COMMIT_INTERVAL_SECONDS}"]
    if options.time_scale < 1:
        # A shorter run spans as many checkpoints, but they are explicit and the WAL is shorter.
        interval = max(round(_CHECKPOINT_INTERVAL_COMMITS * options.time_scale), 2)
        writer_arguments.append(f"--checkpoint-every={interval}")
        report.parameters["checkpoint_interval_commits"] = interval
    targets = copy_zinfandel_database(
        context, row_count, scenario.key_type, with_local=scenario.with_local
    )
    if scenario.with_local:
        local_replica.publish_copy(Path(targets["local"]), 0, is_checkpointed=True)

    with WorkloadRunner(context) as runner:
        if not options.cold_cache:
            _preload_reader_cache(runner, targets["pailfs"])
        subjects = _start_subjects(runner, scenario, targets, writer_arguments)
        context.store.reset_counters()
        started_at = read_clock()
        time.sleep(duration_seconds)
        window = (started_at, read_clock())
        _report_mounts(context, report, subjects[0], duration_seconds)
        for process in runner.processes:
            process.request_stop()
        for process in runner.processes:
            process.wait_for_success(PROCESS_TIMEOUT_SECONDS)
    check_history(runner.read_records())
    for subject in subjects:
        _report_subject(report, subject, window)


def _preload_reader_cache(runner: WorkloadRunner, url: str) -> None:
    """Read the database through the readers' mount, which an idle reader keeps running."""
    holder = runner.start_client("mount-holder", "reader", "read", url, "--rate=1e-6")
    opened = holder.wait_for_record("open", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
    compute_file_digests(Path(opened["mountpoint"], "latest", DATABASE_FILE_NAME))


def _start_subjects(
    runner: WorkloadRunner, scenario: _Scenario, targets: dict[str, str], arguments: list[str]
) -> list[_Subject]:
    """Start a subject for each of `targets`, and wait until their start-up is over."""
    subjects = []
    for name, reader_target in targets.items():
        module = "zinfandel"
        if name == "local":
            reader_target = str(local_replica.get_replica_path(Path(reader_target)))
            module = local_replica.__name__
        writer = runner.start_client(
            f"{name}-writer", "writer", "write", targets[name], *arguments, module=module
        )
        reader_arguments = ["read", reader_target, f"--rate={scenario.requests_per_reader_second}"]
        readers = [
            runner.start_client(
                f"{name}-reader-{index}", "reader", *reader_arguments, f"--request-seed={index}"
            )
            for index in range(scenario.reader_count)
        ]
        subjects.append(_Subject(name, writer, readers))
    for subject in subjects:
        _wait_for_start_up(subject)
    return subjects


def _wait_for_start_up(subject: _Subject) -> None:
    """Wait until each reader has answered a request that arrived after it saw the first commit."""
    commit = subject.writer.wait_for_record("commit", timeout_seconds=PROCESS_TIMEOUT_SECONDS)

    def wait_for_reader(reader: WorkloadProcess) -> None:
        first = reader.wait_for_record(
            "query",
            lambda query: query["commit_number"] >= commit["commit_number"],
            PROCESS_TIMEOUT_SECONDS,
        )
        reader.wait_for_record(
            "query", lambda query: query["arrived_at"] > first["ended_at"], PROCESS_TIMEOUT_SECONDS
        )

    for reader in subject.readers:
        wait_for_reader(reader)


def _report_mounts(context: Context, report: Report, subject: _Subject, seconds: float) -> None:
    report.details["store_counters"] = list(map(dataclasses.asdict, context.store.get_counters()))
    for role, process in (("writer", subject.writer), ("reader", subject.readers[0])):
        request_count, uploaded, downloaded = context.count_traffic(role)
        peak_rss = read_peak_rss(process.wait_for_record("open")["mount_pid"])
        report.add_sample(f"{role} store requests", "pailfs", request_count / seconds, "/s")
        report.add_sample(f"{role} uploaded", "pailfs", uploaded, "MB")
        report.add_sample(f"{role} downloaded", "pailfs", downloaded, "MB")
        report.add_sample(f"{role} mount peak RSS", "pailfs", peak_rss, "MiB")


def _report_subject(report: Report, subject: _Subject, window: tuple[float, float]) -> None:
    def select_in_window(process: WorkloadProcess, record_type: str, field: str) -> list[Record]:
        records = select_successes(process.read_records(), record_type)
        return [record for record in records if window[0] <= record[field] < window[1]]

    name = subject.name
    commits = select_in_window(subject.writer, "commit", "started_at")
    queries = [
        query
        for reader in subject.readers
        for query in select_in_window(reader, "query", "arrived_at")
    ]
    checkpoint_count = sum(commit["wal_bytes"] == 0 for commit in commits)
    checkpoint_count += len(select_in_window(subject.writer, "checkpoint", "started_at"))
    if checkpoint_count == 0:
        raise RuntimeError(f"{name} made {len(commits)} commits and no checkpoint")
    staleness = summary.list_staleness([*subject.writer.read_records(), *queries])
    report.add_sample("commits", name, len(commits), "")
    report.add_sample("checkpoints", name, checkpoint_count, "")
    report.add_sample("mean commit interval", name, (window[1] - window[0]) / len(commits), "s")
    report.add_percentiles("commit", name, summary.list_commit_latencies(commits))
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
