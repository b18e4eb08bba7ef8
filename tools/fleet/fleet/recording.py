"""Loads the history of a run, on the recorder's clock, and checks it with `promises`."""

import fnmatch
from collections import defaultdict
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from multiprocessing import get_context
from pathlib import Path

from promises.checks import find_violations
from promises.timeline import FRESHNESS_SECONDS, Timeline
from zinfandel.history import Record, read_histories, select_successes
from zinfandel.summary import list_staleness

_CHECK_PROCESS_COUNT = 8


@dataclass(frozen=True)
class Fault:
    """A marked fault, and the reader processes that it affects."""

    label: str
    processes: frozenset[str]
    is_unreachable: bool
    started_at: float
    ended_at: float

    def affects_request(self, request: Record) -> bool:
        """Return whether `request` arrived during the fault, or within 15 s after it."""
        return (
            request["process"] in self.processes
            and self.started_at < request["arrived_at"] < self.ended_at + FRESHNESS_SECONDS
        )


class Recording:
    """The records of one run. Each successful `query` gets the field `staleness`.

    The loader is no part of the run, nor is a client that started before the Unix time `since`.
    Their commits are kept for the check.
    """

    def __init__(self, history_path: Path, since: float = 0.0) -> None:
        records = Timeline(read_histories([history_path])).records
        clocks = {record["process"]: record for record in records if record["type"] == "clock"}
        self.machines: dict[str, str] = {name: item["machine"] for name, item in clocks.items()}
        self._writes = [
            record
            for record in records
            if record["type"] in ("commit_start", "commit")
            or (record["type"] == "open" and record["role"] == "writer")
        ]
        loader = self.machines[self._writes[0]["process"]]
        self.bulk_commits = [
            commit
            for commit in select_successes(self._writes, "commit")
            if self.machines[commit["process"]] == loader
        ]
        stores = {record["process"] for record in records if record["type"] == "store_sample"}
        self._records: dict[str, list[Record]] = defaultdict(list)
        for record in records:
            clock = clocks[record["process"]]
            if clock["machine"] != loader and (
                clock["started_at"] >= since or record["process"] in stores
            ):
                self._records[record["type"]].append(record)
        self.faults = build_faults(self._records, self.machines)
        self.commits = self.list_successes("commit")
        self.queries = self.list_successes("query")
        self.requests = [query for query in self.queries if query["dashboard"] != "full_scan"]
        if not self.commits or not self.requests:
            raise ValueError(f"{history_path} must have commits and dashboard requests")
        staleness = list_staleness([*self.commits, *self.queries])
        for query, seconds in zip(self.queries, staleness, strict=True):
            query["staleness"] = seconds
        self.reader_opens = [item for item in self._records["open"] if item["role"] == "reader"]
        self.load_started_at: float = min(item["started_at"] for item in self.reader_opens)
        self.load_ended_at: float = max(request["arrived_at"] for request in self.requests)

    def list_records(self, record_type: str) -> list[Record]:
        """Return the records of `record_type`, in the order of their arrival."""
        return self._records[record_type]

    def list_successes(self, record_type: str) -> list[Record]:
        """Return the records of `record_type` that have no error."""
        return select_successes(self._records[record_type], record_type)

    def select_interval(
        self, record_type: str, started_at: float | None = None, ended_at: float | None = None
    ) -> list[Record]:
        """Return the records that started in an interval, by default while the readers ran."""
        started_at, ended_at = started_at or self.load_started_at, ended_at or self.load_ended_at
        records = self._records[record_type]
        return [record for record in records if started_at <= record["started_at"] <= ended_at]

    def list_reader_errors(self) -> list[str]:
        """Describe every failed open and query of a reader, also those during a fault."""
        records = [*self.reader_opens, *self._records["query"]]
        return [f"{record['process']}: {record['error']}" for record in records if record["error"]]

    def find_violations(self) -> list[str]:
        """Describe every violation of a promise.

        The queries are split by process. Each part also gets the writers' records, the faults,
        and the earliest answer from each commit, through which one reader constrains the others.
        """
        shared = [*self._writes, *self.reader_opens, *build_outage_records(self.faults)]
        earliest = {
            (query["writer_name"], query["commit_number"]): query
            for query in sorted(self.queries, key=lambda query: -query["ended_at"])
        }
        parts = [[*shared, *earliest.values()] for _ in range(_CHECK_PROCESS_COUNT)]
        for query in self._records["query"]:
            parts[hash(query["process"]) % len(parts)].append(query)
        with ProcessPoolExecutor(len(parts), get_context("spawn")) as pool:
            results = list(pool.map(find_violations, parts))
        return sorted(
            {
                f"{name}: {message}"
                for result in results
                for name, messages in result.items()
                for message in messages
            }
        )


def build_faults(records: Mapping[str, list[Record]], machines: Mapping[str, str]) -> list[Fault]:
    """Return the marked faults. `records` is by type, and `machines` has each process's machine."""
    ends = {record["label"]: record["ended_at"] for record in records["mark_end"]}
    faults = []
    for start in records["mark_start"]:
        if start["label"] not in ends:
            raise ValueError(f"the fault {start['label']!r} has a start and no end")
        processes = frozenset(
            process
            for process, machine in machines.items()
            if any(fnmatch.fnmatchcase(machine, pattern) for pattern in start["machines"])
        )
        label, is_unreachable = start["label"], start["is_unreachable"]
        faults.append(Fault(label, processes, is_unreachable, start["started_at"], ends[label]))
    return faults


def build_outage_records(faults: list[Fault]) -> list[Record]:
    """Return records for the checker, to which every fault permits errors: outages only."""
    records: list[Record] = []
    for fault in faults:
        if fault.is_unreachable:
            fields = vars(fault) | {"process": "", "fault_id": fault.label}
            records += [
                fields | {"type": record_type, "kind": "unreachable"}
                for record_type in ("fault_start", "fault_end")
            ]
    return records
