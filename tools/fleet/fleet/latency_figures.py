"""The figures that clients see: request latency, staleness and commit latency."""

import itertools
import math
from collections.abc import Iterator
from pathlib import Path

from fleet.figures import (
    GIGABYTE,
    Figure,
    describe_distribution,
    find_maximum,
    get_duration,
    has_peers,
    list_writer_samples,
)
from fleet.recording import Recording
from fleet.resource_figures import compute_rates
from promises.timeline import FRESHNESS_SECONDS
from zinfandel.history import Record, read_histories, select_successes
from zinfandel.summary import compute_percentile

_WINDOW_SECONDS = 60
_MAX_WARM_UP_SECONDS = 900
# The targets for the minute after the start of a fault, by its label.
_REQUEST_P99_LIMITS = {"reader loss": 200.0}
_COMMIT_GAP_LIMITS = {"writer loss": 15.0}


def describe_scale(recording: Recording) -> Iterator[Figure]:
    """Describe the size of the run, and the quality of its clocks."""
    load_seconds = recording.load_ended_at - recording.load_started_at
    file_bytes = max(list_writer_samples(recording)[0]["files"].values())
    yield Figure("Database file", file_bytes / GIGABYTE, "GB")
    yield Figure(
        "Initial load of the shipments", sum(map(get_duration, recording.bulk_commits)), "s"
    )
    yield Figure("Time under load", load_seconds, "s")
    yield Figure("Reader processes, restarts included", len(recording.reader_opens))
    yield Figure("Answers checked", len(recording.queries))
    yield Figure("Dashboard requests", len(recording.requests) / load_seconds, "/s")
    yield Figure("Longest query", max(map(get_duration, recording.queries)), "s")
    clocks = recording.list_records("clock")
    yield Figure("Clock offset, max", max(abs(item["offset_seconds"]) for item in clocks), "s")
    yield Figure("Clock uncertainty, max", max(item["uncertainty_seconds"] for item in clocks), "s")


def describe_requests(recording: Recording, warm_up_seconds: float) -> Iterator[Figure]:
    """Describe staleness and latency. "Warm" is outside faults, and after `warm_up_seconds`."""
    requests, faults = recording.requests, recording.faults
    outages = [fault for fault in faults if fault.is_unreachable]
    reachable = [item for item in requests if not any(f.affects_request(item) for f in outages)]
    steady = [item for item in reachable if not any(f.affects_request(item) for f in faults)]
    warm = _select_arrivals(steady, recording.load_started_at + warm_up_seconds, math.inf)
    scans = [query for query in recording.queries if query["dashboard"] == "full_scan"]
    scan_machines = {recording.machines[scan["process"]] for scan in scans}
    beside_scan = [item for item in warm if recording.machines[item["process"]] in scan_machines]
    for name, selection, limits in (
        ("with the store reachable", reachable, {99: 1.5, 100: 5.0}),
        ("when warm", warm, {}),
        ("when warm, beside a long query", beside_scan, {}),
    ):
        staleness = [request["staleness"] for request in selection]
        yield from describe_distribution(f"Staleness {name}", staleness, "s", limits)
    limits = {50: 15.0, 99: 75.0} if has_peers(recording) else {99: 200.0}
    yield from describe_distribution(
        "Request latency when warm", _list_latencies(warm), "ms", limits
    )
    for name, selection in (
        ("when warm, beside a long query", beside_scan),
        ("outside faults", steady),
        ("of the whole run", requests),
    ):
        yield from describe_distribution(
            f"Request latency {name}", _list_latencies(selection), "ms"
        )
    for dashboard in sorted({request["dashboard"] for request in warm}):
        latencies = _list_latencies([item for item in warm if item["dashboard"] == dashboard])
        yield from describe_distribution(f"`{dashboard}` when warm", latencies, "ms")
    seconds = _find_warm_up_seconds(recording, steady, limits[99])
    yield Figure(
        "End of the first minute within the p99 target", seconds, "s", _MAX_WARM_UP_SECONDS
    )


def describe_faults(recording: Recording) -> Iterator[Figure]:
    """Describe the minute after the start of each fault, on all machines."""
    times = sorted(commit["ended_at"] for commit in recording.commits)
    for fault in recording.faults:
        start, end = fault.started_at, fault.started_at + _WINDOW_SECONDS
        requests = _select_arrivals(recording.requests, start, end)
        p99 = compute_percentile(_list_latencies(requests), 99)
        staleness = find_maximum(request["staleness"] for request in requests)
        gap = find_maximum(
            later - earlier
            for earlier, later in itertools.pairwise(times)
            if start < later and earlier < end
        )
        prefix = f"Minute of the {fault.label}:"
        yield Figure(f"{prefix} request p99", p99, "ms", _REQUEST_P99_LIMITS.get(fault.label))
        yield Figure(f"{prefix} staleness, max", staleness, "s")
        yield Figure(
            f"{prefix} time between commits", gap, "s", _COMMIT_GAP_LIMITS.get(fault.label)
        )


def describe_commits(
    recording: Recording, warm_up_seconds: float, baseline_path: Path | None
) -> Iterator[Figure]:
    """Compare commits with and without readers, except first ones and those in a global fault.

    Those without readers are the simultaneous ones in `baseline_path`, or else the run's others.
    """
    processes = {record["process"] for record in recording.reader_opens}
    faults = [fault for fault in recording.faults if fault.processes >= processes]
    commits = recording.commits
    first_commits = {commit["process"]: commit for commit in reversed(commits)}
    regular = [
        commit
        for commit in commits
        if commit is not first_commits[commit["process"]]
        and not any(
            fault.started_at < commit["ended_at"] and commit["started_at"] < fault.ended_at
            for fault in faults
        )
    ]
    start, end = recording.load_started_at, recording.load_ended_at
    warm_start = start + warm_up_seconds

    def select_interval(records: list[Record], started_at: float, ended_at: float) -> list[Record]:
        return [record for record in records if started_at < record["started_at"] < ended_at]

    baseline = select_interval(regular, 0, start) + select_interval(regular, end, math.inf)
    if baseline_path:
        baseline = select_successes(read_histories([baseline_path]), "commit")
        baseline = select_interval(baseline, warm_start, end)
    cold = map(get_duration, select_interval(regular, start, warm_start))
    yield Figure("Commit in the warm-up, max", find_maximum(cold), "s")
    p99, plain_p99 = [], []
    for name, group in (
        ("without readers", baseline),
        ("with warm readers", select_interval(regular, warm_start, end)),
    ):
        latencies = [get_duration(commit) * 1000 for commit in group]
        plain = [get_duration(commit) * 1000 for commit in group if commit["wal_bytes"]]
        p99.append(compute_percentile(latencies, 99))
        plain_p99.append(compute_percentile(plain, 99))
        yield Figure(f"Commits {name}", len(group))
        yield Figure(f"Checkpoints {name}", len(group) - len(plain))
        yield from describe_distribution(f"Commit {name}", latencies, "ms")
        yield Figure(f"Commit {name}, no checkpoint, p99", plain_p99[-1], "ms")
    yield Figure("Commit p99 with readers / without", p99[1] / p99[0], "", 1.2)
    yield Figure("The same without checkpoints", plain_p99[1] / plain_p99[0], "", 1.2)
    rewrites = [item for item in recording.select_interval("rewrite") if not item["error"]]
    yield Figure("Large checkpoint", find_maximum(map(get_duration, rewrites)), "s")
    first_durations = map(get_duration, first_commits.values())
    yield Figure("First commit of a writer, max", max(first_durations), "s")
    times = sorted(commit["ended_at"] for commit in commits)
    yield Figure("Time between commits, max", max(map(float.__sub__, times[1:], times)), "s")


def describe_cold_start(recording: Recording) -> Iterator[Figure]:
    """Describe the time until each reader that started before any fault has answered."""
    first_fault_at = min((fault.started_at for fault in recording.faults), default=math.inf)
    starts = {
        record["process"]: record["started_at"]
        for record in recording.reader_opens
        if record["started_at"] < first_fault_at
    }
    answers: dict[str, float] = {}
    for query in recording.queries:
        if query["process"] in starts:
            answers.setdefault(query["process"], query["ended_at"])
    waits = {
        query["process"]: answers[query["process"]] - starts[query["process"]]
        for query in recording.requests
        if query["process"] in starts
    }
    window = (recording.load_started_at, max(answers[process] for process in waits))
    samples = recording.select_interval("mount_sample", *window)
    commits = recording.select_interval("commit", *window)
    yield Figure("Cold start: readers", len(starts))
    yield Figure("Cold start: spread of the starts", max(starts.values()) - window[0], "s")
    yield Figure("Cold start: readers without an answer", len(starts) - len(answers), "", 0)
    yield from describe_distribution("Cold start: first answer", list(waits.values()), "s")
    yield Figure("Cold start: commit, max", find_maximum(map(get_duration, commits)), "s", 5)
    ages = [sample["staleness_seconds"] for sample in samples if sample["role"] == "reader"]
    yield Figure("Cold start: age of a poll, max", find_maximum(ages), "s", FRESHNESS_SECONDS)
    failures = {sample["machine"] for sample in samples if "lease" in sample["task_errors"]}
    yield Figure("Cold start: mounts with a failed lease request", len(failures), "", 0)
    rates = compute_rates(recording.select_interval("store_sample", *window))
    yield Figure("Cold start: reads", rates["GetObject"], "/s")
    yield Figure("Cold start: throttled requests", rates["throttled"], "/s")
    yield Figure("Cold start: download", rates["megabytes"], "MB/s")


def _select_arrivals(requests: list[Record], started_at: float, ended_at: float) -> list[Record]:
    return [request for request in requests if started_at <= request["arrived_at"] < ended_at]


def _list_latencies(requests: list[Record]) -> list[float]:
    return [get_duration(request, "arrived_at") * 1000 for request in requests]


def _find_warm_up_seconds(recording: Recording, requests: list[Record], p99_limit: float) -> float:
    """Return the end of the first minute of the load whose p99 is at most `p99_limit`, or NaN."""
    load_seconds = int(recording.load_ended_at - recording.load_started_at)
    for seconds in range(_WINDOW_SECONDS, load_seconds, _WINDOW_SECONDS):
        ended_at = recording.load_started_at + seconds
        latencies = _list_latencies(
            _select_arrivals(requests, ended_at - _WINDOW_SECONDS, ended_at)
        )
        if compute_percentile(latencies, 99) <= p99_limit:
            return seconds
    return math.nan
