"""The figures of what a run consumes: store requests, the bucket, processes and machines."""

import itertools
import math
import re
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator

from fleet.client import STORE_MACHINE_PREFIX
from fleet.figures import (
    GIGABYTE,
    MEBIBYTE,
    Figure,
    describe_distribution,
    find_maximum,
    has_peers,
    list_writer_samples,
)
from fleet.recording import Recording
from zinfandel.history import Record
from zinfandel.summary import compute_percentile

# S3 Standard in us-east-1, in dollars. Deletes are free.
_REQUEST_PRICES = {
    "GetObject": 0.4e-6,
    "HeadObject": 0.4e-6,
    "PutObject": 5e-6,
    "ListObjects": 5e-6,
}
_MONTH_SECONDS = 30 * 86_400
_IDLE_WINDOW_SECONDS = 60
# Peers move their shares up to this long after a fault.
_RECOVERY_SECONDS = 60
_MAX_GROWTH = 1.2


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


def compute_rates(samples: list[Record]) -> dict[str, float]:
    """Return the rates from the first to the last of `samples`; NaN if there are not two."""
    if len(samples) < 2:
        return defaultdict(lambda: math.nan)
    seconds = samples[-1]["started_at"] - samples[0]["started_at"]
    first, last = _sum_counters(samples[0]), _sum_counters(samples[-1])
    return defaultdict(float, {name: (last[name] - first[name]) / seconds for name in last})


def describe_store_requests(recording: Recording, warm_up_seconds: float) -> Iterator[Figure]:
    """Describe the request rates and their cost."""
    samples = recording.select_interval("store_sample")
    rates = compute_rates(samples)
    yield Figure("Manifest and lease requests", rates["coordination"], "/s", 100)
    if idle := recording.list_records("idle"):
        ended_at = min(record["ended_at"] for record in idle)
        started_at = max(ended_at - _IDLE_WINDOW_SECONDS, *(item["started_at"] for item in idle))
        idle_rates = compute_rates(recording.select_interval("store_sample", started_at, ended_at))
        name = "Manifest and lease requests with idle readers"
        yield Figure(name, idle_rates["coordination"], "/s", rates["coordination"])
    for operation in ("GetObject", "PutObject", "ListObjects"):
        yield Figure(f"{operation} requests", rates[operation], "/s")
    yield Figure("Download, mean", rates["megabytes"], "MB/s")
    peaks = [compute_rates(samples[index : index + 2]) for index in range(len(samples) - 1)]
    yield Figure("Download, peak", find_maximum(peak["megabytes"] for peak in peaks), "MB/s")
    yield Figure("GetObject requests, peak", find_maximum(p["GetObject"] for p in peaks), "/s")
    yield Figure("Request cost", rates["dollars"] * _MONTH_SECONDS, "$/month")
    warm = recording.select_interval("store_sample", recording.load_started_at + warm_up_seconds)
    cost = compute_rates(warm)["dollars"] * _MONTH_SECONDS
    yield Figure("Request cost after the warm-up", cost, "$/month")
    cost = _compute_cost_outside_faults(recording, warm)
    limit = 150 if has_peers(recording) else None
    yield Figure("The same outside faults and the minute after each", cost, "$/month", limit)
    cost = rates["coordination_dollars"] * _MONTH_SECONDS
    yield Figure("Request cost of manifests and leases", cost, "$/month")


def _compute_cost_outside_faults(recording: Recording, samples: list[Record]) -> float:
    dollars = seconds = 0.0
    for first, last in itertools.pairwise(samples):
        started_at, ended_at = first["started_at"], last["started_at"]
        if not any(
            fault.started_at < ended_at and started_at < fault.ended_at + _RECOVERY_SECONDS
            for fault in recording.faults
        ):
            dollars += _sum_counters(last)["dollars"] - _sum_counters(first)["dollars"]
            seconds += ended_at - started_at
    return dollars / seconds * _MONTH_SECONDS if seconds else math.nan


def describe_bucket(recording: Recording) -> Iterator[Figure]:
    """Describe the bucket's size."""
    volume = list_writer_samples(recording)[-1]
    sizes = [sample["stored_bytes"] for sample in recording.select_interval("store_sample")]
    last_sample = recording.list_records("store_sample")[-1]
    final_bytes = last_sample["stored_bytes"]
    retired = [sample["retired_bytes"] for sample in list_writer_samples(recording)]
    yield Figure("Bucket when the readers start", sizes[0] / GIGABYTE, "GB")
    yield Figure("Bucket, peak", max(sizes) / GIGABYTE, "GB")
    yield Figure("Bucket at the end", final_bytes / GIGABYTE, "GB")
    yield Figure("Bucket growth", compute_growth(sizes), "", _MAX_GROWTH)
    yield Figure("Uploaded in all", _sum_counters(last_sample)["uploaded_bytes"] / GIGABYTE, "GB")
    yield Figure("Retired bytes, peak", max(retired) / GIGABYTE, "GB")
    yield Figure("Retired bytes at the end", retired[-1] / GIGABYTE, "GB")
    yield Figure("Bucket / live bytes at the end", final_bytes / volume["live_bytes"], "", 1.3)


def describe_growth(recording: Recording) -> Iterator[Figure]:
    """Describe the peak and the growth of the resources of each kind of process."""
    groups: dict[str, dict[str, list[Record]]] = defaultdict(lambda: defaultdict(list))
    for sample in recording.select_interval("mount_sample"):
        groups[f"{sample['role'].capitalize()} mount"][sample["process"]].append(sample)
    readers = {request["process"] for request in recording.requests}
    for sample in recording.select_interval("client_sample"):
        if sample["process"] in readers:
            groups["Reader process"][sample["process"]].append(sample)
    for group, series in sorted(groups.items()):
        longest = max(map(len, series.values()))
        for name, field, unit, divisor in (
            ("RSS", "rss_bytes", "MiB", MEBIBYTE),
            ("descriptors", "descriptor_count", "", 1),
            ("threads", "thread_count", "", 1),
        ):
            columns = [[sample[field] for sample in samples] for samples in series.values()]
            growths = [compute_growth(column) for column in columns if len(column) > longest / 2]
            prefix = f"{group} {name}"
            yield Figure(f"{prefix}, peak", max(map(max, columns)) / divisor, unit)
            yield Figure(f"{prefix}, mean growth", statistics.mean(growths), "", _MAX_GROWTH)


def compute_growth(values: list[int]) -> float:
    """Return the median of the last quarter of `values`, over that of the second."""
    quarter = len(values) // 4
    second, last = values[quarter : 2 * quarter], values[3 * quarter :]
    return compute_percentile(last, 50) / compute_percentile(second, 50)


def describe_reader_usage(recording: Recording) -> Iterator[Figure]:
    """Describe the dashboard readers and their mounts, requests included."""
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
        yield from describe_distribution(f"{name} private memory", sizes, "MiB")


def describe_machines(recording: Recording) -> Iterator[Figure]:
    """Describe the load of the machines, which shows whether they limit the run."""
    samples = recording.select_interval("machine_sample")
    reader_machines = {recording.machines[record["process"]] for record in recording.reader_opens}
    readers = [sample for sample in samples if sample["machine"] in reader_machines]
    store = [sample for sample in samples if sample["machine"].startswith(STORE_MACHINE_PREFIX)]
    for name, selection in (("Reader", readers), ("Store", store)):
        shares = [sample["cpu_share"] * 100 for sample in selection]
        yield Figure(f"{name} machine CPU, mean", statistics.mean(shares), "%")
        yield Figure(f"{name} machine CPU, p99", compute_percentile(shares, 99), "%")
        shares = [sample["steal_share"] * 100 for sample in selection]
        yield Figure(f"{name} machine stolen CPU, mean", statistics.mean(shares), "%")
        round_trips = [sample["round_trip_seconds"] * 1000 for sample in selection]
        yield from describe_distribution(f"{name} machine round trip", round_trips, "ms")
    available_bytes = min(sample["available_bytes"] for sample in readers)
    yield Figure("Reader machine available memory, min", available_bytes / GIGABYTE, "GB")
