"""Loads the history of a run, on the recorder's clock. The requests become columns."""

import base64
from collections import defaultdict
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from benchmarks.tenant_fleet.request_log import Timing
from fleet.recording import build_faults
from promises.timeline import FRESHNESS_SECONDS, Timeline
from zinfandel.history import Record, read_histories, select_successes

Array = NDArray[Any]
# The fields of `Timing`, `latency`, `process_index` and `machine_index`, in the order of arrival.
Requests = dict[str, Array]

# Readers poll the rate, and the queue of the previous rate has to drain.
_SETTLING_SECONDS = 5.0


@dataclass(frozen=True)
class Phase:
    """An interval with one request rate. That of a fault ends 15 s after the fault."""

    label: str
    request_rate: float
    started_at: float
    ended_at: float
    is_fault: bool


class Recording:
    """The records of one run, by type."""

    def __init__(self, history_path: Path) -> None:
        self.records: dict[str, list[Record]] = defaultdict(list)
        for record in Timeline(read_histories([history_path])).records:
            self.records[record["type"]].append(record)
        self.machines = {item["process"]: item["machine"] for item in self.records["clock"]}
        batches = self.records["requests"]
        if not batches:
            raise ValueError(f"{history_path} has no requests")
        self.reader_processes = sorted({batch["process"] for batch in batches})
        self.reader_machines = sorted({self.machines[name] for name in self.reader_processes})
        self.requests = self._decode_requests(batches)
        [self.load] = self.list_successes("load")
        self.commits = [item for item in self.list_successes("commit") if item["commit_number"]]
        self.faults = build_faults(self.records, self.machines)
        self.phases = self._build_phases()

    def list_successes(self, record_type: str) -> list[Record]:
        """Return the records of `record_type` that have no error."""
        return select_successes(self.records[record_type], record_type)

    def select_requests(self, started_at: float, ended_at: float) -> Requests:
        """Return the requests that arrived in an interval."""
        interval = slice(*np.searchsorted(self.requests["arrival"], [started_at, ended_at]))
        return filter_requests(self.requests, interval)

    def group_samples(self, record_type: str) -> dict[str, list[Record]]:
        """Return the records of `record_type` by machine."""
        samples = defaultdict(list)
        for record in self.records[record_type]:
            samples[self.machines[record["process"]]].append(record)
        return samples

    def compute_staleness(self, requests: Requests) -> Array:
        """Return each answer's age, at its arrival, of the oldest acknowledged commit it lacks."""
        answers = filter_requests(requests, requests["commit_number"] >= 0)
        numbers = answers["commit_number"].astype(int)
        last_number = max(item["commit_number"] for item in self.records["commit_start"])
        acknowledged_at = np.full(max(last_number, numbers.max(initial=0)) + 2, np.inf)
        for commit in self.commits:
            acknowledged_at[commit["commit_number"]] = commit["ended_at"]
        # A commit with an unknown outcome is acknowledged with its successor.
        acknowledged_at = np.minimum.accumulate(acknowledged_at[::-1])[::-1]
        staleness: Array = np.maximum(answers["arrival"] - acknowledged_at[numbers + 1], 0)
        return staleness

    def _decode_requests(self, batches: list[Record]) -> Requests:
        parts = [
            np.frombuffer(base64.b64decode(batch.pop("values")), np.float32) for batch in batches
        ]
        counts = [len(part) // len(Timing._fields) for part in parts]
        columns = np.concatenate(parts).reshape(-1, len(Timing._fields)).T
        requests = dict(zip(Timing._fields, columns, strict=True))
        start_times = np.repeat([batch["started_at"] for batch in batches], counts)
        requests["arrival"] = start_times + requests["arrival"]
        requests["latency"] = requests["queue"] + requests["service"]
        indexes = {name: index for index, name in enumerate(self.reader_processes)}
        processes = np.repeat([indexes[batch["process"]] for batch in batches], counts)
        machines = [self.reader_machines.index(self.machines[name]) for name in indexes]
        requests["process_index"] = processes.astype(np.int16)
        requests["machine_index"] = np.array(machines, np.int16)[processes]
        return filter_requests(requests, np.argsort(requests["arrival"], kind="stable"))

    def _build_phases(self) -> list[Phase]:
        """Return a phase for each fault, and for each interval between faults and rate changes."""
        rates, last_arrival = self.records["rate"], float(self.requests["arrival"][-1])
        weight_times = [record["started_at"] for record in self.records["weights"]]
        intervals = [(fault.label, fault.started_at, fault.ended_at) for fault in self.faults]
        for rewrite in self.list_successes("rewrite"):
            intervals.append(("large checkpoint", rewrite["started_at"], rewrite["ended_at"]))

        def find_rate(time: float) -> float:
            earlier = [rate for rate in rates if rate["started_at"] <= time] or rates[:1]
            return float(earlier[-1]["request_rate"])

        phases = [
            Phase(label, find_rate(start), start, min(end + FRESHNESS_SECONDS, last_arrival), True)
            for label, start, end in intervals
        ]
        change_times = [rate["started_at"] for rate in rates] + weight_times
        boundaries = [*change_times, last_arrival, *(phase.started_at for phase in phases)]
        starts = [time + _SETTLING_SECONDS for time in change_times]
        for start in starts + [phase.ended_at for phase in phases]:
            end = min((time for time in boundaries if time > start), default=start)
            is_disturbed = any(item.started_at <= start < item.ended_at for item in phases)
            if end - start > _SETTLING_SECONDS and not is_disturbed:
                label = "weighted" if any(time < start for time in weight_times) else "equal shares"
                phases.append(Phase(label, find_rate(start), start, end, False))
        return sorted(phases, key=lambda phase: phase.started_at)


def filter_requests(requests: Requests, selection: Array | slice) -> Requests:
    """Return the rows of `requests` that `selection` indexes."""
    return {name: column[selection] for name, column in requests.items()}
