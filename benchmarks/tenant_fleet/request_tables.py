"""The tables of requests: latency, where their time goes, and when each machine finished."""

import itertools
import math
from collections.abc import Iterator

import numpy as np

from benchmarks.tenant_fleet.recording import Array, Phase, Recording, Requests, filter_requests
from benchmarks.tenant_fleet.request_log import DROPPED, FAILED
from benchmarks.tenant_fleet.workload import FleetWorkload
from benchmarks.traffic.trial import P99_LIMIT_SECONDS
from zinfandel.history import Record

Row = dict[str, object]

_FAULT_P99_LIMIT_SECONDS = 0.3
_WINDOW_SECONDS = 5
# Readers open a checkpoint, and rebuild what they reuse, within this time after its commit.
_CHECKPOINT_SECONDS = 5
_TIMELINE_SECONDS = 10
_STEAL_BOUNDARIES = (0, 0.03, 0.12, 1)
# A request's stolen share is the mean over this time before and after its arrival.
_STEAL_WINDOW_SECONDS = 5


def compute_percentiles(values: Array | list[float], *percents: float) -> list[float]:
    """Return nearest-rank percentiles, or NaN if there are no `values`."""
    if not len(values):
        return [math.nan] * len(percents)
    return list(map(float, np.percentile(values, percents, method="inverted_cdf")))


def describe_latency(recording: Recording, phase: Phase) -> Iterator[Row]:
    """Yield the row of `phase`. A dropped request counts with its time in the queue."""
    requests = recording.select_requests(phase.started_at, phase.ended_at)
    numbers, milliseconds = requests["commit_number"], 1000 * requests["latency"]
    machine_p99s = [
        compute_percentiles(milliseconds[requests["machine_index"] == index], 99)[0]
        for index in np.unique(requests["machine_index"])
    ]
    [p99] = compute_percentiles(milliseconds, 99)
    is_after_checkpoint = _compute_checkpoint_ages(recording, requests) < _CHECKPOINT_SECONDS
    ends = [item["ended_at"] for item in recording.commits]
    gaps = [b - a for a, b in itertools.pairwise(ends) if phase.started_at <= b < phase.ended_at]
    commit_seconds = [
        item["ended_at"] - item["arrived_at"]
        for item in recording.commits
        if phase.started_at <= item["ended_at"] < phase.ended_at
    ]
    yield {
        "Seconds": phase.ended_at - phase.started_at,
        "Answers a second": np.sum(numbers >= 0) / (phase.ended_at - phase.started_at),
        "Dropped; failed": [np.sum(numbers == DROPPED), np.sum(numbers == FAILED)],
        "p50; p99; max, ms": compute_percentiles(milliseconds, 50, 99, 100),
        "Target": "met" if p99 <= 1000 * _get_p99_limit(phase) else "MISSED",
        "Machines' p99: 50%; 90%; last": compute_percentiles(machine_p99s, 50, 90, 100),
        "p99 after a checkpoint; otherwise": [
            compute_percentiles(milliseconds[selection], 99)[0]
            for selection in (is_after_checkpoint, ~is_after_checkpoint)
        ],
        "Staleness p99; max, s": compute_percentiles(
            recording.compute_staleness(requests), 99, 100
        ),
        "Batch to commit: p50; p99, s": compute_percentiles(commit_seconds, 50, 99),
        "Longest gap, s": max(gaps, default=math.nan),
    }


def describe_checkpoint_timeline(recording: Recording, phase: Phase) -> Iterator[Row]:
    """Yield the p99 in milliseconds of each second after the checkpoints of `phase`."""
    requests = recording.select_requests(phase.started_at, phase.ended_at)
    seconds = np.floor(_compute_checkpoint_ages(recording, requests))
    yield {
        f"{second} s": compute_percentiles(1000 * requests["latency"][seconds == second], 99)[0]
        for second in range(_TIMELINE_SECONDS)
    }


def describe_latency_by_steal(recording: Recording, phase: Phase) -> Iterator[Row]:
    """Yield the latency by the share of its cores that a request's machine lost to the host."""
    requests = recording.select_requests(phase.started_at, phase.ended_at)
    milliseconds, stolen_shares = 1000 * requests["latency"], _compute_steal(recording, requests)
    is_after_checkpoint = _compute_checkpoint_ages(recording, requests) < _CHECKPOINT_SECONDS
    for low, high in itertools.pairwise(_STEAL_BOUNDARIES):
        selection = (stolen_shares >= low) & (stolen_shares < high)
        yield {
            "Stolen": f"{low:.0%} to {high:.0%}",
            "Requests, %": 100 * float(np.mean(selection)),
            "p50; p99, ms": compute_percentiles(milliseconds[selection], 50, 99),
            "p99 after a checkpoint; otherwise": [
                compute_percentiles(milliseconds[selection & period], 99)[0]
                for period in (is_after_checkpoint, ~is_after_checkpoint)
            ],
        }


def describe_request_time(recording: Recording, phase: Phase) -> Iterator[Row]:
    """Yield the mean milliseconds of the typical requests and of the slowest 1%, by activity."""
    requests = recording.select_requests(phase.started_at, phase.ended_at)
    latency = requests["latency"]
    low, high, p99 = compute_percentiles(latency, 45, 55, 99)
    groups = {"p45 to p55": (latency >= low) & (latency <= high), "slowest 1%": latency >= p99}
    for name, selection in groups.items():
        if not selection.any():
            continue
        group = filter_requests(requests, selection)
        blocked = np.maximum(group["service"] - group["cpu"] - group["run_delay"], 0)
        miss_wait = np.minimum(group["miss_wait"], blocked)
        advance = np.minimum(group["advance"], blocked - miss_wait)
        times = {
            "Latency": group["latency"],
            "Queued": group["queue"],
            "Computing": group["cpu"],
            "Waiting for a core": group["run_delay"],
            "For a peer or the store": miss_wait,
            "For the snapshot": advance,
            "For threads, locks or the daemon": blocked - miss_wait - advance,
        }
        panels = [panel.name for panel in FleetWorkload.panels]
        checkpoint_ages = _compute_checkpoint_ages(recording, group)
        yield {
            "Requests": name,
            **{activity: 1000 * float(np.mean(values)) for activity, values in times.items()},
            "After a checkpoint, %": 100 * np.mean(checkpoint_ages < _CHECKPOINT_SECONDS),
            "Panels": _describe_most_frequent(group["panel_index"], panels),
            "Machines": _describe_most_frequent(group["machine_index"], recording.reader_machines),
        }


def describe_completion(recording: Recording) -> Iterator[Row]:
    """Yield the seconds until half of the machines, 90% and the last have finished each step."""
    opens = [item for item in recording.list_successes("open") if item["role"] == "reader"]
    started_at = min(item["started_at"] for item in opens)
    yield _describe_step(
        "Open, from the cold start",
        {recording.machines[item["process"]]: item["ended_at"] - started_at for item in opens},
    )
    samples = recording.group_samples("mount_sample")
    first_fault_at = min((item.started_at for item in recording.faults), default=math.inf)
    yield _describe_step(
        "99% of the preload, likewise",
        {
            machine: _find_preload_end(samples[machine], first_fault_at) - started_at
            for machine in recording.reader_machines
            if any(sample["peers"] for sample in samples[machine])
        },
    )
    for index, phase in enumerate(recording.phases):
        if phase.is_fault or index == 0:
            limit = f"{1000 * _get_p99_limit(phase):.0f} ms"
            name = f"Last {_WINDOW_SECONDS} s with a p99 over {limit}: {phase.label}"
            yield _describe_step(name, _find_recovery_seconds(recording, phase))


def describe_propagation(recording: Recording, phase: Phase) -> Iterator[Row]:
    """Yield the time from a commit's return until 50%, 90% and all machines have served it."""
    requests = recording.select_requests(phase.started_at, phase.ended_at + 15)
    commits = [
        item for item in recording.commits if phase.started_at <= item["ended_at"] < phase.ended_at
    ]
    numbers, delays = [item["commit_number"] for item in commits], []
    for index in np.unique(requests["machine_index"]):
        own = requests["machine_index"] == index
        highest = np.maximum.accumulate(requests["commit_number"][own])
        ends = np.append((requests["arrival"] + requests["latency"])[own], np.inf)
        delays.append(ends[np.searchsorted(highest, numbers)] - [c["ended_at"] for c in commits])
    if not delays:
        return
    steps = np.percentile(delays, [50, 90, 100], axis=0, method="inverted_cdf")
    yield {
        f"{name}: 50%; 90%; last, s": [compute_percentiles(step, percent)[0] for step in steps]
        for name, percent in (("Median commit", 50), ("Slowest commit", 100))
    }


def _get_p99_limit(phase: Phase) -> float:
    return _FAULT_P99_LIMIT_SECONDS if phase.is_fault else P99_LIMIT_SECONDS


def _compute_checkpoint_ages(recording: Recording, requests: Requests) -> Array:
    """Return each request's seconds since the last commit that started a checkpoint."""
    pairs = itertools.pairwise(recording.commits)
    times = [-np.inf, *(a["ended_at"] for a, b in pairs if b["wal_bytes"] <= a["wal_bytes"])]
    previous = np.array(times)[np.searchsorted(times, requests["arrival"]) - 1]
    ages: Array = requests["arrival"] - previous
    return ages


def _compute_steal(recording: Recording, requests: Requests) -> Array:
    """Return the share of its machine's cores that the host took around each request."""
    shares, samples = np.zeros(len(requests["arrival"])), recording.group_samples("counter_sample")
    for index, machine in enumerate(recording.reader_machines):
        selection = requests["machine_index"] == index
        times = [sample["started_at"] for sample in samples[machine]]
        stolen = [item["cpu_seconds"]["steal"] / item["core_count"] for item in samples[machine]]
        before, after = (
            np.interp(requests["arrival"][selection] + offset, times, stolen)
            for offset in (-_STEAL_WINDOW_SECONDS, _STEAL_WINDOW_SECONDS)
        )
        shares[selection] = (after - before) / (2 * _STEAL_WINDOW_SECONDS)
    return shares


def _describe_most_frequent(indexes: Array, names: list[str]) -> str:
    shares = np.bincount(indexes.astype(int)) / len(indexes)
    return ", ".join(f"{names[index]} {shares[index]:.0%}" for index in np.argsort(-shares)[:3])


def _describe_step(name: str, seconds: dict[str, float]) -> Row:
    return {
        "Step": name,
        "50%; 90%; last, s": compute_percentiles(list(seconds.values()), 50, 90, 100),
        "Last machine": max(seconds, key=seconds.__getitem__, default=""),
    }


def _find_preload_end(samples: list[Record], before: float) -> float:
    progress = [
        (sample["started_at"], sample["peers"]["preloaded_bytes"])
        for sample in samples
        if sample["peers"] and sample["started_at"] < before
    ]
    return next((time for time, size in progress if size >= 0.99 * progress[-1][1]), math.nan)


def _find_recovery_seconds(recording: Recording, phase: Phase) -> dict[str, float]:
    """Return the end of each machine's last slow window, from the start of `phase`, or 0."""
    seconds: dict[str, float] = {}
    for offset in range(0, math.ceil(phase.ended_at - phase.started_at), _WINDOW_SECONDS):
        started_at = phase.started_at + offset
        requests = recording.select_requests(started_at, started_at + _WINDOW_SECONDS)
        for index in np.unique(requests["machine_index"]):
            [p99] = compute_percentiles(requests["latency"][requests["machine_index"] == index], 99)
            machine = recording.reader_machines[index]
            is_slow = p99 > _get_p99_limit(phase)
            seconds[machine] = offset + _WINDOW_SECONDS if is_slow else seconds.get(machine, 0)
    return seconds
