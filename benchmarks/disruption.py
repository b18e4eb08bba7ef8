"""Dashboards and ingest while the writer is replaced, and while the store throttles.

One run passes through the phases, with the same readers. An open local database serves the same
requests, so that its latency shows what the machine's own load contributes to a phase.
"""

import contextlib
import itertools
import time
from collections.abc import Callable

from benchmarks.context import Context, check_history
from benchmarks.datasets import copy_zinfandel_database
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from zinfandel import summary
from zinfandel.history import Record, read_clock, select_successes
from zinfandel.process import WorkloadProcess

_ROW_COUNT = 10_000_000
_READER_COUNT = 3
_COMMIT_INTERVAL_SECONDS = 2
_PHASE_SECONDS = 40
# Long enough for several commits in each phase.
_MIN_PHASE_SECONDS = 6
_REPLACEMENT_INTERVAL_SECONDS = 12
_THROTTLE_PROBABILITIES = (0.1, 0.5)

Window = tuple[float, float]


class _Ingest:
    """The succession of writers on one volume. Each successor starts with an empty cache."""

    def __init__(self, context: Context, stack: contextlib.ExitStack, url: str) -> None:
        self._context = context
        self._url = url
        self._current = stack.enter_context(contextlib.ExitStack())
        self.writers: list[WorkloadProcess] = []
        self._start_writer("writer")

    def replace_writers(self, duration_seconds: float, *, kill_first: bool) -> None:
        """Replace the writer repeatedly. Without `kill_first`, the successor fences it."""
        deadline = read_clock() + duration_seconds
        while (started_at := read_clock()) < deadline:
            predecessor = self.writers[-1].process
            with self._current.pop_all():
                if kill_first:
                    predecessor.kill()
                self._start_writer(f"writer-{len(self.writers)}")
                predecessor.wait(PROCESS_TIMEOUT_SECONDS)
            time.sleep(max(started_at + _REPLACEMENT_INTERVAL_SECONDS - read_clock(), 0))

    def _start_writer(self, name: str) -> None:
        runner = self._current.enter_context(WorkloadRunner(self._context))
        arguments = ["write", self._url, f"--commit-interval={_COMMIT_INTERVAL_SECONDS}"]
        self.writers.append(runner.start_client(f"pailfs-{name}", name, *arguments))
        self.writers[-1].wait_for_record("commit", timeout_seconds=PROCESS_TIMEOUT_SECONDS)


def measure_disruption(context: Context, report: Report) -> None:
    """Request latency, staleness and commit latency during takeovers and throttling."""
    row_count = context.options.scale_size(_ROW_COUNT)
    phase_seconds = max(_PHASE_SECONDS * context.options.time_scale, _MIN_PHASE_SECONDS)
    report.parameters |= {"row_count": row_count, "phase_seconds": phase_seconds}
    targets = copy_zinfandel_database(context, row_count, "sequential")
    with WorkloadRunner(context) as runner, contextlib.ExitStack() as stack:
        ingest = _Ingest(context, stack, targets["pailfs"])
        readers = [
            runner.start_client(
                f"{subject}-reader-{index}", "reader", "read", target, f"--request-seed={index}"
            )
            for subject, target in targets.items()
            for index in range(_READER_COUNT)
        ]
        for reader in readers:
            reader.wait_for_record("query", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
        time.sleep(phase_seconds / 3)
        windows = _run_phases(context, ingest, phase_seconds)
        survivors = [*runner.processes, ingest.writers[-1]]
        for process in survivors:
            process.request_stop()
        for process in survivors:
            process.wait_for_success(PROCESS_TIMEOUT_SECONDS)
    # A replaced writer's last commit may fail. No other operation may.
    replaced_names = {writer.name for writer in ingest.writers[:-1]}
    records = runner.read_records()
    records += [record for writer in ingest.writers for record in writer.read_records()]
    check_history(
        [r for r in records if r["type"] != "commit" or r["process"] not in replaced_names]
    )
    for phase, window in windows.items():
        _report_phase(report, phase, window, records)
        report.add_target(
            f"staleness max, {phase} (ms)", report.get_value("staleness max", phase), 15_000
        )
        report.add_target(
            f"request p99, {phase} (ms)", report.get_value("request p99", phase), 1000
        )


def _run_phases(context: Context, ingest: _Ingest, seconds: float) -> dict[str, Window]:
    windows = {}

    def run_phase(name: str, action: Callable[[], None]) -> None:
        started_at = read_clock()
        action()
        windows[name] = (started_at, read_clock())

    run_phase("undisturbed", lambda: time.sleep(seconds))
    run_phase("writer killed", lambda: ingest.replace_writers(seconds, kill_first=True))
    run_phase("writer fenced", lambda: ingest.replace_writers(seconds, kill_first=False))
    for probability in _THROTTLE_PROBABILITIES:
        with context.store.add_rule("error", status=503, probability=probability):
            run_phase(f"{probability:.0%} throttled", lambda: time.sleep(seconds))
    run_phase("recovered", lambda: time.sleep(seconds / 2))
    return windows


def _report_phase(report: Report, phase: str, window: Window, records: list[Record]) -> None:
    def select_records(subject: str, record_type: str, field: str | None = None) -> list[Record]:
        return [
            record
            for record in select_successes(records, record_type)
            if record["process"].startswith(subject)
            and (field is None or window[0] <= record[field] < window[1])
        ]

    queries = select_records("pailfs", "query", "arrived_at")
    all_commits = select_records("pailfs", "commit")
    report.add_sample("answers checked", phase, len(queries), "")
    report.add_percentiles("request", phase, summary.list_request_latencies(queries))
    local_queries = select_records("local", "query", "arrived_at")
    report.add_percentiles("local request", phase, summary.list_request_latencies(local_queries))
    report.add_percentiles("staleness", phase, summary.list_staleness([*all_commits, *queries]))
    commits = select_records("pailfs", "commit", "started_at")
    report.add_percentiles("commit", phase, summary.list_commit_latencies(commits))
    acknowledgements = sorted(commit["ended_at"] for commit in all_commits)
    intervals = [
        later - earlier
        for earlier, later in itertools.pairwise(acknowledgements)
        if later >= window[0] and earlier < window[1]
    ]
    report.add_sample("longest commit interval", phase, max(intervals), "s")
