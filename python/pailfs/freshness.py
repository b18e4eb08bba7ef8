"""Decides whether an open snapshot may serve a request."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

from .errors import StaleSnapshotError
from .snapshot import Snapshot

# The promise is 15 s. The remainder covers the time before the request reads the clock.
FRESHNESS_BOUND_SECONDS = 14.0
# How long a report that the bucket is unreachable exempts requests from the bound.
OUTAGE_REPORT_VALIDITY_SECONDS = 1.0
# The mount reports the bucket as unreachable after two failed requests. That counts as an outage
# only once no poll has succeeded for this long, so sporadic errors fail no request.
OUTAGE_MIN_DURATION_SECONDS = 3.0


def get_newest_staleness(freshness: Mapping[str, Any]) -> float:
    """Returns the staleness of the newest snapshot in the mount's `freshness.json`."""
    return float(freshness["staleness_seconds"][str(freshness["version"])])


def is_outage_reported(freshness: Mapping[str, Any]) -> bool:
    """Returns whether the mount's `freshness.json` shows an outage of the bucket."""
    staleness = get_newest_staleness(freshness)
    return not freshness["reachable"] and staleness > OUTAGE_MIN_DURATION_SECONDS


@dataclass(slots=True)
class Request:
    """The freshness requirements of one `execute` or `cursor` call."""

    arrived_at: float
    min_version: int
    max_staleness: float

    def accepts_snapshot(self, snapshot: Snapshot, polled_at: float) -> bool:
        """Returns True to use `snapshot`, or False to poll the bucket and advance.

        `polled_at` is the time at which any request last started such a poll.

        Raises StaleSnapshotError if `snapshot` is unacceptable and a poll cannot improve on it.
        """
        if not snapshot.is_valid:
            return False
        staleness = self.arrived_at - snapshot.confirmed_at
        is_outage = self.arrived_at - snapshot.unreachable_at < OUTAGE_REPORT_VALIDITY_SECONDS
        if snapshot.version < self.min_version:
            # An outage that was reported before the request arrived may have ended.
            has_failed = self.arrived_at <= polled_at <= snapshot.unreachable_at
            if has_failed or staleness <= 0:
                cause = "the bucket is unreachable" if has_failed else "no later version exists"
                raise StaleSnapshotError(
                    f"version {snapshot.version} is below min_version={self.min_version}, "
                    f"and {cause}"
                )
            return False
        if is_outage and self.arrived_at >= snapshot.lease_ends_at:
            raise StaleSnapshotError(
                f"the bucket is unreachable, and the lease of version {snapshot.version} has "
                f"ended: its staleness is {staleness:.1f} s"
            )
        if staleness > self.max_staleness:
            if is_outage:
                raise StaleSnapshotError(
                    f"the bucket is unreachable, and the staleness of version {snapshot.version} "
                    f"is {staleness:.1f} s, above max_staleness={self.max_staleness:g}"
                )
            return False
        return staleness <= FRESHNESS_BOUND_SECONDS or is_outage
