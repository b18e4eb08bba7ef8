"""Latency and staleness figures of a history."""

import bisect
import math
from collections.abc import Iterable

from zinfandel.history import Record, select_successes


def compute_percentile(values: Iterable[float], percent: float) -> float:
    """Return the nearest-rank percentile of `values`, or NaN if there are none."""
    ordered = sorted(values)
    return ordered[max(math.ceil(len(ordered) * percent / 100), 1) - 1] if ordered else math.nan


def list_request_latencies(records: Iterable[Record]) -> list[float]:
    """Return the seconds from arrival to answer of each successful request."""
    return [query["ended_at"] - query["arrived_at"] for query in select_successes(records, "query")]


def list_commit_latencies(records: Iterable[Record]) -> list[float]:
    """Return the seconds from `BEGIN` to the acknowledgement of each successful commit."""
    commits = select_successes(records, "commit")
    return [commit["ended_at"] - commit["started_at"] for commit in commits]


def list_staleness(records: list[Record]) -> list[float]:
    """Return the staleness in seconds of each successful request.

    That is the time from the acknowledgement of the oldest commit that the request did not see to
    the request's arrival, or 0 if it saw every commit acknowledged before it arrived.
    """
    commits = sorted(
        (commit["commit_number"], commit["ended_at"])
        for commit in select_successes(records, "commit")
    )
    staleness = []
    for query in select_successes(records, "query"):
        index = bisect.bisect_right(commits, (query["commit_number"], math.inf))
        acknowledged_at = commits[index][1] if index < len(commits) else math.inf
        staleness.append(max(query["arrived_at"] - acknowledged_at, 0.0))
    return staleness
