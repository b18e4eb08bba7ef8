"""Splits a history into one for each sequence of commit numbers: the ingest's, and each depot's.

A depot's history has the record types of the ingest's, so the same checks apply to it.
"""

from collections.abc import Iterator

from zinfandel.history import Record

INGEST_STREAM = "ingest"
_COMMIT_TYPES = ("commit_start", "commit")


def split_streams(records: list[Record]) -> dict[str, list[Record]]:
    """Return the history of each stream, by its name."""
    depot_count = max(
        (record["workload"].get("depot_count", 0) for record in records if "workload" in record),
        default=0,
    )
    depots = {f"depot {i}": list(_select_depot_records(records, i)) for i in range(depot_count)}
    return {INGEST_STREAM: records} | depots


def _select_depot_records(records: list[Record], index: int) -> Iterator[Record]:
    for record in records:
        if record.get("depot") == index:
            yield record | {"type": record["type"].removeprefix("depot_")}
        elif "depots" in record:
            yield record | record["depots"][index]
        elif record["type"] not in _COMMIT_TYPES or record["commit_number"] == 0:
            yield record
