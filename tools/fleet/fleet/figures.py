"""The figures of a run, against their targets."""

import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from fleet.recording import Recording
from fleet.store_role import STORE_MACHINE
from promises.checks import FRESHNESS_SECONDS
from zinfandel.history import Record
from zinfandel.summary import compute_percentile

GIGABYTE = 10**9
MEBIBYTE = 2**20
# S3 Standard in us-east-1, in dollars. Deletes are free.
_REQUEST_PRICES = {
    "GetObject": 0.4e-6,
    "HeadObject": 0.4e-6,
    "PutObject": 5e-6,
    "ListObjects": 5e-6,
}
_MONTH_SECONDS = 30 * 86_400
_IDLE_WINDOW_SECONDS = 60
_MAX_GROWTH = 1.2


@dataclass(frozen=True)
class Figure:
    """One measured value. Its target, if it has one, is at most `limit`. NaN is not measured."""

    name: str
    value: float
    unit: str = ""
    limit: float | None = None


def compute_figures(recording: Recording) -> Iterator[Figure]:
    """Yield every figure except the violations."""
    yield from _describe_scale(recording)
    yield from _describe_requests(recording)
    yield from _describe_commits(recording)
    yield from _describe_cold_start(recording)
    yield from _describe_store_requests(recording)
    yield from _describe_bucket(recording)
    yield from _describe_mounts(recording)
    yield from _describe_reader_usage(recording)
    yield from _describe_machines(recording)


def get_duration(record: Record, start_field: str = "started_at") -> float:
    """Return the seconds from `start_field` to the end of an operation."""
    return float(record["ended_at"] - record[start_field])


def list_writer_samples(recording: Recording) -> list[Record]:
    """Return the samples of the mounts that owned the volume."""
    samples = recording.list_records("mount_sample")
    owner_states = ("ok", "unreachable")
    return [item for item in samples if item["role"] == "writer" and item["state"] in owner_states]


def _find_maximum(values: Iterable[float]) -> float:
    return max(values, default=math.nan)


def _describe_distribution(
    name: str, values: list[float], unit: str, limits: dict[int, float] | None = None
) -> Iterator[Figure]:
    for percent, label in ((50, "p50"), (99, "p99"), (100, "max")):
        value = compute_percentile(values, percent)
        yield Figure(f"{name}, {label}", value, unit, (limits or {}).get(percent))


def _describe_scale(recording: Recording) -> Iterator[Figure]:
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


def _describe_requests(recording: Recording) -> Iterator[Figure]:
    requests, faults = recording.requests, recording.faults
    outages = [fault for fault in faults if fault.is_unreachable]
    reachable = [item for item in requests if not any(f.affects_request(item) for f in outages)]
    steady = [item for item in reachable if not any(f.affects_request(item) for f in faults)]
    scans = [query for query in recording.queries if query["dashboard"] == "full_scan"]
    scan_machines = {recording.machines[scan["process"]] for scan in scans}
    no_scan = [item for item in steady if recording.machines[item["process"]] not in scan_machines]
    for name, selection, limits in (
        ("outside faults", steady, {99: 3.0}),
        ("outside faults, on machines without a long query", no_scan, {}),
        ("with the store reachable", reachable, {100: FRESHNESS_SECONDS}),
    ):
        staleness = [request["staleness"] for request in selection]
        yield from _describe_distribution(f"Staleness {name}", staleness, "s", limits)
    for name, selection in (("outside faults", steady), ("of the whole run", requests)):
        latencies = [get_duration(request, "arrived_at") * 1000 for request in selection]
        limits = {50: 100.0, 99: 1000.0} if selection is steady else {}
        yield from _describe_distribution(f"Request latency {name}", latencies, "ms", limits)
    for dashboard in sorted({request["dashboard"] for request in steady}):
        selection = [request for request in steady if request["dashboard"] == dashboard]
        latencies = [get_duration(request, "arrived_at") * 1000 for request in selection]
        yield from _describe_distribution(f"`{dashboard}` outside faults", latencies, "ms")


def _describe_commits(recording: Recording) -> Iterator[Figure]:
    """Compare commits with and without readers, except first ones and those in a global fault."""
    processes = {record["process"] for record in recording.reader_opens}
    faults = [fault for fault in recording.faults if fault.processes >= processes]
    commits = recording.commits
    first_commits = {commit["process"]: commit for commit in reversed(commits)}
    groups: dict[bool, list[Record]] = {False: [], True: []}
    for commit in commits:
        started_at, ended_at = commit["started_at"], commit["ended_at"]
        is_faulty = any(f.started_at < ended_at and started_at < f.ended_at for f in faults)
        if not is_faulty and commit is not first_commits[commit["process"]]:
            is_loaded = recording.load_started_at < started_at < recording.load_ended_at
            groups[is_loaded].append(commit)
    p99, plain_p99 = [], []
    for name, group in zip(("without readers", "with readers"), groups.values(), strict=True):
        latencies = [get_duration(commit) * 1000 for commit in group]
        plain = [get_duration(commit) * 1000 for commit in group if commit["wal_bytes"]]
        p99.append(compute_percentile(latencies, 99))
        plain_p99.append(compute_percentile(plain, 99))
        yield Figure(f"Commits {name}", len(group))
        yield Figure(f"Checkpoints {name}", len(group) - len(plain))
        yield from _describe_distribution(f"Commit {name}", latencies, "ms")
        yield Figure(f"Commit {name}, no checkpoint, p99", plain_p99[-1], "ms")
    yield Figure("Commit p99 with readers / without", p99[1] / p99[0], "", 1.2)
    yield Figure("The same without checkpoints", plain_p99[1] / plain_p99[0], "", 1.2)
    rewrites = [item for item in recording.select_interval("rewrite") if not item["error"]]
    yield Figure("Large checkpoint", _find_maximum(map(get_duration, rewrites)), "s")
    takeovers = [item for item in recording.select_interval("open") if item["role"] == "writer"]
    yield Figure("Open of the standby", _find_maximum(map(get_duration, takeovers)), "s")
    first_durations = map(get_duration, first_commits.values())
    yield Figure("First commit of a writer, max", max(first_durations), "s")
    times = sorted(commit["ended_at"] for commit in commits)
    yield Figure("Time between commits, max", max(map(float.__sub__, times[1:], times)), "s")


def _describe_cold_start(recording: Recording) -> Iterator[Figure]:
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
    yield from _describe_distribution("Cold start: first answer", list(waits.values()), "s")
    yield Figure("Cold start: commit, max", _find_maximum(map(get_duration, commits)), "s", 5)
    ages = [sample["staleness_seconds"] for sample in samples if sample["role"] == "reader"]
    yield Figure("Cold start: age of a poll, max", _find_maximum(ages), "s", FRESHNESS_SECONDS)
    failures = {sample["machine"] for sample in samples if "lease" in sample["task_errors"]}
    yield Figure("Cold start: mounts with a failed lease request", len(failures), "", 0)
    rates = _compute_rates(recording.select_interval("store_sample", *window))
    yield Figure("Cold start: reads", rates["GetObject"], "/s")
    yield Figure("Cold start: throttled requests", rates["throttled"], "/s")
    yield Figure("Cold start: download", rates["megabytes"], "MB/s")


def _sum_counters(sample: Record) -> Counter[str]:
    totals: Counter[str] = Counter()
    for row in sample["counters"]:
        count = row["request_count"]
        totals[row["operation"]] += count
        totals["megabytes"] += row["response_bytes"] / 10**6
        totals["uploaded_bytes"] += row["request_bytes"]
        totals["throttled"] += count * (row["status"] == 503)
        if re.search("/(manifest|leases/)", row["key_class"]):
            totals["coordination"] += count
            totals["coordination_dollars"] += count * _REQUEST_PRICES.get(row["operation"], 0)
        totals["dollars"] += count * _REQUEST_PRICES.get(row["operation"], 0)
    return totals


def _compute_rates(samples: list[Record]) -> dict[str, float]:
    """Return the rates from the first to the last of `samples`; NaN if there are not two."""
    if len(samples) < 2:
        return defaultdict(lambda: math.nan)
    seconds = samples[-1]["started_at"] - samples[0]["started_at"]
    first, last = _sum_counters(samples[0]), _sum_counters(samples[-1])
    return defaultdict(float, {name: (last[name] - first[name]) / seconds for name in last})


def _describe_store_requests(recording: Recording) -> Iterator[Figure]:
    samples = recording.select_interval("store_sample")
    rates = _compute_rates(samples)
    yield Figure("Manifest and lease requests", rates["coordination"], "/s", 100)
    if idle := recording.list_records("idle"):
        ended_at = min(record["ended_at"] for record in idle)
        started_at = max(ended_at - _IDLE_WINDOW_SECONDS, *(item["started_at"] for item in idle))
        idle_rates = _compute_rates(recording.select_interval("store_sample", started_at, ended_at))
        name = "Manifest and lease requests with idle readers"
        yield Figure(name, idle_rates["coordination"], "/s", rates["coordination"])
    for operation in ("GetObject", "PutObject", "ListObjects"):
        yield Figure(f"{operation} requests", rates[operation], "/s")
    yield Figure("Download, mean", rates["megabytes"], "MB/s")
    peaks = [_compute_rates(samples[index : index + 2]) for index in range(len(samples) - 1)]
    yield Figure("Download, peak", _find_maximum(peak["megabytes"] for peak in peaks), "MB/s")
    yield Figure("GetObject requests, peak", _find_maximum(p["GetObject"] for p in peaks), "/s")
    yield Figure("Request cost", rates["dollars"] * _MONTH_SECONDS, "$/month")
    cost = rates["coordination_dollars"] * _MONTH_SECONDS
    yield Figure("Request cost of manifests and leases", cost, "$/month")


def _describe_bucket(recording: Recording) -> Iterator[Figure]:
    volume = list_writer_samples(recording)[-1]
    sizes = [sample["stored_bytes"] for sample in recording.select_interval("store_sample")]
    last_sample = recording.list_records("store_sample")[-1]
    final_bytes = last_sample["stored_bytes"]
    retired = [sample["retired_bytes"] for sample in list_writer_samples(recording)]
    yield Figure("Bucket when the readers start", sizes[0] / GIGABYTE, "GB")
    yield Figure("Bucket, peak", max(sizes) / GIGABYTE, "GB")
    yield Figure("Bucket at the end", final_bytes / GIGABYTE, "GB")
    yield Figure("Bucket growth", _compute_growth(sizes), "", _MAX_GROWTH)
    yield Figure("Uploaded in all", _sum_counters(last_sample)["uploaded_bytes"] / GIGABYTE, "GB")
    yield Figure("Retired bytes, peak", max(retired) / GIGABYTE, "GB")
    yield Figure("Retired bytes at the end", retired[-1] / GIGABYTE, "GB")
    yield Figure("Bucket / live bytes at the end", final_bytes / volume["live_bytes"], "", 1.3)


def _describe_mounts(recording: Recording) -> Iterator[Figure]:
    """Growth is the median of the last quarter of a mount's samples, over that of the second."""
    mounts: dict[str, dict[str, list[Record]]] = defaultdict(lambda: defaultdict(list))
    for sample in recording.select_interval("mount_sample"):
        mounts[sample["role"]][sample["process"]].append(sample)
    for role, series in sorted(mounts.items()):
        longest = max(map(len, series.values()))
        for name, field, unit, divisor in (
            ("RSS", "rss_bytes", "MiB", MEBIBYTE),
            ("descriptors", "descriptor_count", "", 1),
            ("threads", "thread_count", "", 1),
        ):
            columns = [[sample[field] for sample in samples] for samples in series.values()]
            growths = [_compute_growth(column) for column in columns if len(column) > longest / 2]
            prefix = f"{role.capitalize()} mount {name}"
            yield Figure(f"{prefix}, peak", max(map(max, columns)) / divisor, unit)
            yield Figure(f"{prefix}, mean growth", statistics.mean(growths), "", _MAX_GROWTH)


def _compute_growth(values: list[int]) -> float:
    quarter = len(values) // 4
    second, last = values[quarter : 2 * quarter], values[3 * quarter :]
    return compute_percentile(last, 50) / compute_percentile(second, 50)


def _describe_reader_usage(recording: Recording) -> Iterator[Figure]:
    """Describe the first reader of each machine and its mount, requests included."""
    processes = {request["process"] for request in recording.requests}
    commit_count = len(recording.select_interval("commit"))
    for name, record_type in (
        ("Reader process", "client_sample"),
        ("Reader mount", "mount_sample"),
    ):
        series: dict[str, list[Record]] = defaultdict(list)
        for sample in recording.select_interval(record_type):
            if sample["process"] in processes:
                series[sample["process"]].append(sample)
        seconds = [items[-1]["cpu_seconds"] - items[0]["cpu_seconds"] for items in series.values()]
        milliseconds = compute_percentile(seconds, 50) * 1000 / commit_count
        yield Figure(f"{name} CPU for each commit, p50", milliseconds, "ms")
        sizes = [item["private_bytes"] / MEBIBYTE for items in series.values() for item in items]
        yield from _describe_distribution(f"{name} private memory", sizes, "MiB")


def _describe_machines(recording: Recording) -> Iterator[Figure]:
    samples = recording.select_interval("machine_sample")
    reader_machines = {recording.machines[record["process"]] for record in recording.reader_opens}
    readers = [sample for sample in samples if sample["machine"] in reader_machines]
    store = [sample for sample in samples if sample["machine"] == STORE_MACHINE]
    for name, selection in (("Reader", readers), ("Store", store)):
        shares = [sample["cpu_share"] * 100 for sample in selection]
        yield Figure(f"{name} machine CPU, mean", statistics.mean(shares), "%")
        yield Figure(f"{name} machine CPU, p99", compute_percentile(shares, 99), "%")
    available_bytes = min(sample["available_bytes"] for sample in readers)
    yield Figure("Reader machine available memory, min", available_bytes / GIGABYTE, "GB")
    round_trips = [sample["round_trip_seconds"] * 1000 for sample in readers]
    yield from _describe_distribution("Round trip to the store's machine", round_trips, "ms")
