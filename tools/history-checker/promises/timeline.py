"""Indexes the records of one volume's histories.

`zinfandel.history` defines the records of writers and readers. The process that starts mounts and
injects faults adds these:

| `type` | Fields | Meaning |
|---|---|---|
| `takeover` | `mountpoint`, `mount_pid`, `started_at`, `ended_at`, `error` | `mount --writer` |
| `fault_start` | `fault_id`, `kind`, `processes`, `started_at` | Affects the named processes |
| `fault_end` | `fault_id`, `ended_at` | Without it, the fault never ends |
| `clock` | `processes`, `offset_seconds` | Their clocks are ahead by this much |

Only the kind `unreachable` suspends the freshness bound. `errors` decides which errors are allowed.
A `query` that is idle between taking its snapshot and reading it has `resumed_at`; earlier faults
permit no error.
"""

import math
from collections.abc import Iterable
from dataclasses import dataclass

from zinfandel.history import Record, select_successes

FRESHNESS_SECONDS = 15.0

_UNKNOWN_OUTCOME = "the outcome of the commit is unknown"
_TIME_FIELDS = ("arrived_at", "started_at", "commit_sent_at", "resumed_at", "ended_at")


@dataclass(frozen=True)
class Fault:
    """An interval in which a fault affected `processes`."""

    kind: str
    processes: list[str]
    started_at: float
    ended_at: float


@dataclass(frozen=True)
class Commit:
    """One transaction. `acknowledged_at` is infinite if it failed or never returned.

    `is_rejected` says whether its client was told that it is not saved.
    """

    writer_name: str
    first_number: int
    last_number: int
    started_at: float
    sent_at: float
    acknowledged_at: float
    is_rejected: bool

    @property
    def is_acknowledged(self) -> bool:
        """Whether `COMMIT` returned without an error."""
        return self.acknowledged_at < math.inf


@dataclass(frozen=True)
class Takeover:
    """The interval in which one writer mount opened. Its DuckDB processes share the object."""

    started_at: float
    ended_at: float


class Timeline:
    """The records of all processes, on one clock."""

    def __init__(self, records: Iterable[Record]) -> None:
        self.records = _remove_clock_offsets(list(records))
        opens = select_successes(self.records, "open")
        self.writer_opens = {item["process"]: item for item in opens if item["role"] == "writer"}
        self.reads = [item for item in opens if item["role"] == "reader"]
        self.reads += select_successes(self.records, "query")
        self.writer_reads = select_successes(self.records, "writer_read")
        self.observations = [*self.reads, *self.writer_reads, *self.writer_opens.values()]
        self.commits = self._build_commits()
        self.takeovers = self._build_takeovers()
        self._faults = self._build_faults()

    def list_faults(self, process: str) -> list[Fault]:
        """Return the faults that affected `process`."""
        return [fault for fault in self._faults if process in fault.processes]

    def list_takeover_attempts(self) -> list[Record]:
        """Return the operations that can have fenced a writer, the failed ones included."""
        opens = [item for item in self._select_records("open") if item["role"] == "writer"]
        return self._select_records("takeover") + [
            item for item in opens if "://" in item["target"]
        ]

    def find_takeover_record(self, writer_name: str) -> Record:
        """Return the item of `list_takeover_attempts` by which `writer_name` got the volume."""
        [opened] = [item for item in self._select_records("open") if item["process"] == writer_name]
        mounts = [
            item
            for item in select_successes(self.records, "takeover")
            if opened["target"].startswith(f"{item['mountpoint']}/")
            and item["started_at"] < opened["ended_at"]
        ]
        return max(mounts, key=lambda item: item["started_at"], default=opened)

    def _select_records(self, record_type: str) -> list[Record]:
        return [record for record in self.records if record["type"] == record_type]

    def _build_commits(self) -> list[Commit]:
        results = {
            (record["process"], record["commit_number"]): record
            for record in self._select_records("commit")
        }
        commits = []
        for start in self._select_records("commit_start"):
            result = results.get((start["process"], start["commit_number"]), {})
            commits.append(
                Commit(
                    start["process"],
                    start["first_commit_number"],
                    start["commit_number"],
                    start["started_at"],
                    result.get("commit_sent_at") or start["started_at"],
                    result["ended_at"] if result and not result["error"] else math.inf,
                    self._is_rejected(result),
                )
            )
        return commits

    def _is_rejected(self, result: Record) -> bool:
        if not result.get("error"):
            return False
        # An errno of a mount cannot tell whether a sync was applied.
        is_on_mount = "://" not in self.writer_opens[result["process"]]["target"]
        is_unknown = is_on_mount or _UNKNOWN_OUTCOME in result["error"]
        return "commit_sent_at" not in result or not is_unknown

    def _build_takeovers(self) -> dict[str, Takeover]:
        """Return the takeover of each writer. With the Python API, that is its own `open`."""
        mounts = {
            (record["mountpoint"], record["mount_pid"]): record
            for record in select_successes(self.records, "takeover")
        }
        takeovers = {}
        for name, opened in self.writer_opens.items():
            mount = (opened.get("mountpoint"), opened.get("mount_pid"))
            if "://" not in opened["target"] and mount not in mounts:
                raise ValueError(f"no takeover record has the mountpoint and mount_pid of {name}")
            record = mounts.get(mount, opened)
            takeovers[name] = Takeover(record["started_at"], record["ended_at"])
        return takeovers

    def _build_faults(self) -> list[Fault]:
        ends = {
            (record["process"], record["fault_id"]): record["ended_at"]
            for record in self._select_records("fault_end")
        }
        return [
            Fault(
                record["kind"],
                record["processes"],
                record["started_at"],
                ends.get((record["process"], record["fault_id"]), math.inf),
            )
            for record in self._select_records("fault_start")
        ]


def _remove_clock_offsets(records: list[Record]) -> list[Record]:
    offsets = {
        process: record["offset_seconds"]
        for record in records
        if record["type"] == "clock"
        for process in record["processes"]
    }
    return [
        record
        | {
            field: record[field] - offsets.get(record["process"], 0)
            for field in _TIME_FIELDS
            if field in record
        }
        for record in records
    ]
