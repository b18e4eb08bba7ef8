"""The SQL of every query that a reader runs.

A request names a dashboard and a key. It first reads the newest commit number of its snapshot, and
then runs the dashboard's statements in that same snapshot. No filter excludes later commits, so
rows of a partly applied commit change the answer.
"""

import random
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

from duckdb import DuckDBPyConnection

from zinfandel.ingest import build_key_expression, build_timestamp_expression, read_latest_commit
from zinfandel.workload import DELAY_STRIDE, Workload

Rows = list[list[Any]]

RECENT_COMMIT_COUNT = 12
CUSTOMER_COMMIT_COUNT = 120
TOP_CUSTOMER_COUNT = 10
SCAN_SLICE_COUNT = 20
AUDITED_COMMIT_COUNT = 100
AUDITED_RANDOM_ROW_COUNT = 20

# The share of each dashboard in the default request stream.
DEFAULT_MIX = {
    "regional_summary": 3.0,
    "customer_activity": 3.0,
    "delay_report": 1.0,
    "track_shipment": 3.0,
}


@dataclass(frozen=True)
class Query:
    """One dashboard request, bound to the commit that its snapshot shows."""

    workload: Workload
    commit_number: int
    key: int

    @property
    def shipment_count(self) -> int:
        """The expected row count of `shipments`."""
        return self.workload.count_shipments(self.commit_number)

    @property
    def tracked_sequence_number(self) -> int:
        """The shipment that is `key` rows older than the newest one."""
        return max(self.shipment_count - 1 - self.key, 0)

    def get_window_start(self, commit_count: int) -> int:
        """Return the first sequence number of the last `commit_count` commits."""
        return self.workload.count_shipments(self.commit_number - commit_count)

    def list_scan_slices(self) -> list[range]:
        """Return consecutive ranges of sequence numbers that cover the table."""
        limits = [self.shipment_count * i // SCAN_SLICE_COUNT for i in range(SCAN_SLICE_COUNT + 1)]
        return [range(limits[i], limits[i + 1]) for i in range(SCAN_SLICE_COUNT)]

    def list_audited_sequence_numbers(self) -> list[int]:
        """Return a row of each recent commit and some random rows. All get an event in time."""
        generator = random.Random(self.key)
        batch_size = self.workload.batch_size
        starts = range(self.get_window_start(AUDITED_COMMIT_COUNT), self.shipment_count, batch_size)
        numbers = [start + generator.randrange(batch_size) for start in starts]
        numbers += [
            generator.randrange(max(self.shipment_count, 1))
            for _ in range(AUDITED_RANDOM_ROW_COUNT)
        ]
        return sorted({number - number % DELAY_STRIDE for number in numbers})


@dataclass(frozen=True)
class Answer:
    """What one request returned."""

    commit_number: int
    writer_name: str
    rows: Rows


def _build_regional_summary(query: Query) -> list[str]:
    return [
        f"""SELECT region, count(*), sum(weight_grams), count(*) FILTER (status = 'delayed')
            FROM shipment_details
            WHERE sequence_number >= {query.get_window_start(RECENT_COMMIT_COUNT)}
            GROUP BY region
            UNION ALL
            SELECT 'events', count(*), 0, 0 FROM events
            WHERE commit_number > {query.commit_number - RECENT_COMMIT_COUNT}
            ORDER BY 1"""
    ]


def _build_customer_activity(query: Query) -> list[str]:
    return [
        f"""SELECT status, count(*), sum(price_cents), max(sequence_number)
            FROM shipments
            WHERE customer_id = {query.key}
              AND sequence_number >= {query.get_window_start(CUSTOMER_COMMIT_COUNT)}
            GROUP BY status ORDER BY status"""
    ]


def _build_delay_report(query: Query) -> list[str]:
    return [
        f"""SELECT customer_name, count(*), sum(price_cents)
            FROM shipment_details JOIN events USING (shipment_id)
            WHERE sequence_number >= {query.get_window_start(RECENT_COMMIT_COUNT)}
              AND commit_number > {query.commit_number - RECENT_COMMIT_COUNT}
              AND status = 'delayed'
            GROUP BY customer_id, customer_name
            ORDER BY count(*) DESC, customer_id LIMIT {TOP_CUSTOMER_COUNT}"""
    ]


def _build_track_shipment(query: Query) -> list[str]:
    shipment_id = build_key_expression(query.workload, query.tracked_sequence_number)
    return [
        f"""SELECT shipment_id::VARCHAR, sequence_number, customer_id, epoch_ms(created_at),
                   weight_grams, price_cents, status, coalesce(list_sum(document), 0)
            FROM shipments WHERE shipment_id = {shipment_id}""",
        f"SELECT event_id, commit_number, kind FROM events WHERE shipment_id = {shipment_id}",
    ]


def _build_full_scan(query: Query) -> list[str]:
    filters = [
        f"sequence_number >= {numbers.start} AND sequence_number < {numbers.stop}"
        for numbers in query.list_scan_slices()
    ]
    filters.append(f"sequence_number >= {query.shipment_count}")
    statements = [
        f"""SELECT count(*), coalesce(sum(weight_grams), 0), coalesce(sum(price_cents * tier), 0),
                   coalesce(sum(sequence_number) FILTER (status = 'delayed'), 0),
                   coalesce(sum(epoch_ms(created_at)), 0), coalesce(sum(len(document)), 0)
            FROM shipment_details WHERE {condition}"""
        for condition in filters
    ]
    return [
        *statements,
        "SELECT count(*), coalesce(sum(event_id), 0) FROM events",
        "SELECT count(*), sum(commit_number) FROM commits",
    ]


def _build_index_audit(query: Query) -> list[str]:
    """Return pairs of statements: a lookup through an index, then a scan for the same rows."""
    numbers = query.list_audited_sequence_numbers()
    keys = ", ".join(build_key_expression(query.workload, number) for number in numbers)
    timestamps = ", ".join(map(build_timestamp_expression, numbers))
    shipments = "SELECT count(*), coalesce(sum(weight_grams), 0) FROM shipments WHERE"
    events = "SELECT count(*), coalesce(sum(commit_number), 0) FROM events WHERE"
    shipment_scan = f"{shipments} sequence_number IN ({', '.join(map(str, numbers))})"
    return [
        f"{shipments} shipment_id IN ({keys})",
        shipment_scan,
        f"{shipments} created_at IN ({timestamps})",
        shipment_scan,
        f"{events} shipment_id IN ({keys})",
        f"{events} list_contains([{keys}], shipment_id) OR kind = ''",
    ]


DASHBOARDS: dict[str, Callable[[Query], list[str]]] = {
    "regional_summary": _build_regional_summary,
    "customer_activity": _build_customer_activity,
    "delay_report": _build_delay_report,
    "track_shipment": _build_track_shipment,
    "full_scan": _build_full_scan,
    "index_audit": _build_index_audit,
}


def draw_key(
    generator: random.Random, workload: Workload, dashboard: str, commit_number: int
) -> int:
    """Draw a key with probability near `1 / (key + 1)`: a Zipf distribution with exponent 1."""
    key_count = (
        workload.customer_count
        if dashboard == "customer_activity"
        else workload.count_shipments(commit_number)
    )
    return int((key_count + 1) ** generator.random()) - 1


def run_dashboard(
    cursor: DuckDBPyConnection,
    workload: Workload,
    dashboard: str,
    key: int = 0,
    *,
    duration_seconds: float = 0.0,
    wait: Callable[[float], object] = time.sleep,
) -> Answer:
    """Run one request on `cursor`, whose snapshot must be fixed.

    The statements are spread over `duration_seconds` by calling `wait` after each. A long
    `full_scan` therefore keeps reading new blocks of an old snapshot on a database of any size.
    """
    commit_number, writer_name = read_latest_commit(cursor)
    statements = DASHBOARDS[dashboard](Query(workload, commit_number, key))
    rows: Rows = []
    for statement in statements:
        rows += map(list, cursor.execute(statement).fetchall())
        if duration_seconds:
            wait(duration_seconds / len(statements))
    return Answer(commit_number, writer_name, rows)
