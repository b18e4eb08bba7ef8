"""The tables of machines: the use of their cores, links and disks."""

from collections import defaultdict
from collections.abc import Iterator
from statistics import fmean
from typing import Any

import numpy as np

from benchmarks.tenant_fleet.counters import compute_busy_share
from benchmarks.tenant_fleet.recording import Phase, Recording
from benchmarks.tenant_fleet.request_tables import Row, compute_percentiles
from zinfandel.history import Record

_LISTED_NAME_COUNT = 6
_MEGABYTE = 10**6


def describe_machine_use(recording: Recording, phase: Phase) -> Iterator[Row]:
    """Yield a row for each kind of machine. Shares are of all cores, and rates of one machine."""
    groups = defaultdict(list)
    for machine, rates in _compute_rates(recording, "counter_sample", phase).items():
        groups[machine.partition("-")[0]].append(rates)
    for kind, machines in groups.items():
        cpus = [rates["cpu_seconds"] for rates in machines]
        core_count = fmean(sum(cpu.values()) for cpu in cpus)
        busy = [100 * compute_busy_share(cpu) for cpu in cpus]
        yield {
            "Machines": f"{len(machines)} {kind}",
            "CPU, %: 50%; 90%; last": compute_percentiles(busy, 50, 90, 100),
            "By state, %": _describe_means(machines, "cpu_seconds", 100 / core_count),
            "By process, %": _describe_means(machines, "process_cpu_seconds", 100 / core_count),
            "Received, MB/s": _describe_means(machines, "received_bytes", 1 / _MEGABYTE),
            "Sent, MB/s": _describe_means(machines, "sent_bytes", 1 / _MEGABYTE),
            "Disk: read; written, MB/s": [
                fmean(rates[name] for rates in machines) / _MEGABYTE
                for name in ("disk_read_bytes", "disk_written_bytes")
            ],
            "Disk busy, %": 100 * fmean(rates["disk_busy_seconds"] for rates in machines),
        }


def describe_request_cost(recording: Recording, phase: Phase) -> Iterator[Row]:
    """Yield the CPU time and the downloads of the reader machines, for each answer."""
    counters, daemons = (
        [
            rates
            for name, rates in _compute_rates(recording, kind, phase).items()
            if name in recording.reader_machines
        ]
        for kind in ("counter_sample", "mount_sample")
    )
    requests = recording.select_requests(phase.started_at, phase.ended_at)
    is_answered = requests["commit_number"] >= 0
    if not counters or not is_answered.any():
        return
    scale = 1000 * len(counters) * (phase.ended_at - phase.started_at) / np.sum(is_answered)
    machine_indexes = requests["machine_index"][is_answered]
    counts = np.bincount(machine_indexes)
    cpu = (
        1000
        * np.bincount(machine_indexes, requests["cpu"][is_answered])[counts > 0]
        / counts[counts > 0]
    )
    yield {
        "By process, ms": _describe_means(counters, "process_cpu_seconds", scale),
        "By a reader's thread, ms": _describe_means(counters, "reader_thread_cpu_seconds", scale),
        "In the request, by machine: first; 50%; 90%; last": compute_percentiles(
            cpu, 0, 50, 90, 100
        ),
        "Peer hits; misses; store requests, a second": [
            sum(rates.get(group, {}).get(name, 0) for rates in daemons)
            for group, name in (("peers", "hits"), ("peers", "misses"), ("store", "requests"))
        ],
    }


def _compute_rates(recording: Recording, record_type: str, phase: Phase) -> dict[str, Record]:
    """Return how fast the numbers in each machine's samples grew. Omits those with under two."""
    rates = {}
    for machine, all_samples in recording.group_samples(record_type).items():
        samples = [s for s in all_samples if phase.started_at <= s["started_at"] <= phase.ended_at]
        if len(samples) > 1:
            seconds = samples[-1]["started_at"] - samples[0]["started_at"]
            rates[machine] = _subtract_fields(samples[-1], samples[0], seconds)
    return rates


def _subtract_fields(last: Record, first: Record, seconds: float) -> Record:
    rates: dict[str, Any] = {}
    for name, value in last.items():
        if isinstance(value, dict):
            rates[name] = _subtract_fields(value, first.get(name) or {}, seconds)
        elif isinstance(value, int | float):
            # The sum over a command's processes falls when one exits.
            rates[name] = max(value - (first.get(name) or 0), 0) / seconds
    return rates


def _describe_means(machines: list[Record], field: str, scale: float) -> str:
    means: dict[str, float] = defaultdict(float)
    for rates in machines:
        for name, value in rates[field].items():
            means[name] += value * scale / len(machines)
    largest = sorted(means.items(), key=lambda item: -item[1])[:_LISTED_NAME_COUNT]
    return ", ".join(f"{name} {value:.3g}" for name, value in largest if value >= 0.01)
