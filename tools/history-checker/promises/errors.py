"""Decides which errors a promise allows: each needs a recorded cause, and must name its kind."""

import math
import re
from collections.abc import Iterator

from promises.timeline import FRESHNESS_SECONDS, Timeline
from zinfandel.history import Record

# On a mount, DuckDB quotes only the errno.
_READ_FAILURE = re.compile(
    "Input/output error|pailfs: (storage error|snapshot expired|stale snapshot)|^StaleSnapshotError"
)
_WRITE_FAILURE = re.compile(
    "Input/output error|Transport endpoint is not connected|Software caused connection abort"
    "|fsync failed|fenced by epoch|the daemon process has exited|pailfs: storage error"
    # After a checkpoint, a writer that has outlived its mount opens its WAL in the next mount.
    r'|/writers/[0-9a-f]+/[^"]+\.wal": No such file or directory'
)
_INTERNAL_FAILURE = re.compile("INTERNAL Error|Serialization Error|Out of Memory Error")
_MISSING_DATABASE = re.compile("does not exist|database not found|^DatabaseNotFoundError")
_WRITER_RECORD_TYPES = ("commit", "depot_commit", "checkpoint", "audit", "writer_read", "close")


def is_read_disrupted(timeline: Timeline, record: Record, lease_seconds: float) -> bool:
    """Whether a fault permits an error of `record`. A killed daemon or a short pause does not."""
    resumed_at = record.get("resumed_at") or record["started_at"]
    return resumed_at - record["started_at"] > lease_seconds or any(
        fault.started_at < record["ended_at"]
        and resumed_at < fault.ended_at
        and fault.kind != "killed"
        and (fault.kind != "paused" or fault.ended_at - fault.started_at > lease_seconds)
        for fault in timeline.list_faults(record["process"])
    )


def check_errors(timeline: Timeline, lease_seconds: float) -> Iterator[str]:
    """An open or a writer fails only after a recorded cause, and every error is one of storage."""
    for record in timeline.records:
        if not (error := record.get("error")):
            continue
        if record["type"] == "query":
            # `check_lease` reports a request that has failed without a cause.
            is_disrupted = is_read_disrupted(timeline, record, lease_seconds)
            is_allowed = not is_disrupted or _has_kind(error, _READ_FAILURE)
        elif record.get("role") == "reader":
            is_allowed = _is_open_before_creation(timeline, record) or (
                is_read_disrupted(timeline, record, lease_seconds)
                and _has_kind(error, _READ_FAILURE)
            )
        elif record.get("role") == "writer" or record["type"] in _WRITER_RECORD_TYPES:
            is_allowed = _may_writer_fail(timeline, record) and _has_kind(error, _WRITE_FAILURE)
        else:
            continue
        if not is_allowed:
            yield f"{record['type']} of {record['process']} at {record['ended_at']:.3f}: {error}"


def _has_kind(error: str, pattern: re.Pattern[str]) -> bool:
    return bool(pattern.search(error)) and not _INTERNAL_FAILURE.search(error)


def _is_open_before_creation(timeline: Timeline, record: Record) -> bool:
    created_at = min((commit.acknowledged_at for commit in timeline.commits), default=math.inf)
    is_early: bool = record["started_at"] < created_at + FRESHNESS_SECONDS
    return is_early and _has_kind(record["error"], _MISSING_DATABASE)


def _may_writer_fail(timeline: Timeline, record: Record) -> bool:
    """Whether a fault has affected the writer of `record`, or another writer can have fenced it."""
    process, failed_at = record["process"], record["ended_at"]
    if any(
        fault.started_at < failed_at and record["started_at"] < fault.ended_at
        for fault in timeline.list_faults(process)
    ):
        return True
    own = timeline.find_takeover_record(process)
    return any(
        other is not own
        and own["started_at"] < other["ended_at"]
        and other["started_at"] < failed_at
        for other in timeline.list_takeover_attempts()
    )
