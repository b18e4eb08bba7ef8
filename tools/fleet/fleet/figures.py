"""A figure of a run with its target, and the functions that all figures share."""

import math
from collections.abc import Iterable, Iterator
from dataclasses import dataclass

from fleet.recording import Recording
from zinfandel.history import Record
from zinfandel.summary import compute_percentile

GIGABYTE = 10**9
MEBIBYTE = 2**20


@dataclass(frozen=True)
class Figure:
    """One measured value. Its target, if it has one, is at most `limit`. NaN is not measured."""

    name: str
    value: float
    unit: str = ""
    limit: float | None = None


def get_duration(record: Record, start_field: str = "started_at") -> float:
    """Return the seconds from `start_field` to the end of an operation."""
    return float(record["ended_at"] - record[start_field])


def list_writer_samples(recording: Recording) -> list[Record]:
    """Return the samples of the mounts that owned the volume."""
    samples = recording.list_records("mount_sample")
    owner_states = ("ok", "unreachable")
    return [item for item in samples if item["role"] == "writer" and item["state"] in owner_states]


def has_peers(recording: Recording) -> bool:
    """Return whether the readers' mounts shared their caches."""
    return any(sample["peers"] for sample in recording.list_records("mount_sample"))


def find_maximum(values: Iterable[float]) -> float:
    """Return the largest of `values`, or NaN."""
    return max(values, default=math.nan)


def describe_distribution(
    name: str, values: list[float], unit: str, limits: dict[int, float] | None = None
) -> Iterator[Figure]:
    """Yield p50, p99 and the maximum. `limits` has the targets by percent."""
    for percent, label in ((50, "p50"), (99, "p99"), (100, "max")):
        value = compute_percentile(values, percent)
        yield Figure(f"{name}, {label}", value, unit, (limits or {}).get(percent))
