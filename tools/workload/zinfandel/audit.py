"""Checks that the constraints and indexes of an open database still work."""

import duckdb
from duckdb import DuckDBPyConnection

from zinfandel.dashboards import Query, run_dashboard
from zinfandel.ingest import build_key_expression, read_latest_commit
from zinfandel.workload import Workload

_AUDITED_INDEXES = ("shipments.shipment_id", "shipments.created_at", "events.shipment_id")


def find_constraint_failures(connection: DuckDBPyConnection, workload: Workload) -> list[str]:
    """Insert rows that violate a constraint, and describe each one that was accepted.

    `connection` must be writable. Every insert is rolled back.
    """
    commit_number, _ = read_latest_commit(connection)
    failures = []
    for description, statement in _build_invalid_inserts(Query(workload, commit_number, 0)).items():
        connection.execute("BEGIN")
        try:
            connection.execute(statement)
            failures.append(f"accepted a row with {description}")
        except duckdb.ConstraintException:
            pass
        connection.execute("ROLLBACK")
    return failures


def find_index_failures(cursor: DuckDBPyConnection, workload: Workload, key: int = 0) -> list[str]:
    """Describe each index whose lookup differs from a scan. `key` seeds the choice of rows."""
    rows = run_dashboard(cursor, workload, "index_audit", key).rows
    return [
        f"index on {column} returned {lookup}, but a scan returned {scan}"
        for column, lookup, scan in zip(_AUDITED_INDEXES, rows[::2], rows[1::2], strict=True)
        if lookup != scan
    ]


def _build_invalid_inserts(query: Query) -> dict[str, str]:
    workload = query.workload
    unused_key = build_key_expression(workload, query.shipment_count)

    def build_insert(key: str = unused_key, customer_id: int = 0, weight_grams: str = "1") -> str:
        return f"""INSERT INTO shipments VALUES
            ({key}, 0, {customer_id}, TIMESTAMP '2026-01-01', {weight_grams}, 1, 'on_time', NULL)"""

    inserts = {
        "an unknown customer_id": build_insert(customer_id=workload.customer_count),
        "weight_grams = 0": build_insert(weight_grams="0"),
        "weight_grams = NULL": build_insert(weight_grams="NULL"),
        "an unknown shipment_id": f"INSERT INTO events VALUES (-1, {unused_key}, 0, 'delayed')",
        "a duplicate commit_number": f"INSERT INTO commits VALUES ({query.commit_number}, '')",
    }
    if query.shipment_count:
        for number in (0, query.shipment_count // 2, query.shipment_count - 1):
            key = build_key_expression(workload, number)
            inserts[f"the shipment_id of sequence number {number}"] = build_insert(key=key)
    return inserts
