"""The workload `tenants`, with a longer history, a receipt for each old order, and upserts."""

import dataclasses
from datetime import datetime
from random import Random

from benchmarks.traffic.queries import Query
from benchmarks.traffic.tenants import TenantWorkload
from benchmarks.traffic.workload import Panel, Value, Workload
from zinfandel import workload as zinfandel

RECEIPT_BYTES = 2000
ROW_GROUP_SIZE = 122_880
# The size of an order, with its receipt and that one's index entry.
ORDER_BYTES = RECEIPT_BYTES + 40
# The mean rate at which a long query reads receipts.
_SCAN_BYTES_PER_SECOND = 10**7

_RECEIPT_PANEL = Panel(
    "receipt",
    1,
    "positional",
    "SELECT len(document), hash(document) FROM receipts WHERE order_id = $order",
)
_RECEIPT_SCAN = """SELECT count(*), bit_xor(hash(document)) FROM receipts
    WHERE order_id BETWEEN ? AND ?"""
_ORDER_SCAN = """SELECT status, count(*), sum(amount_cents), bit_xor(hash(order_id, customer_id))
    FROM orders WHERE order_id BETWEEN ? AND ? GROUP BY status ORDER BY status"""
_TOTALS_SCAN = "SELECT count(*), bit_xor(hash(merchant_id, order_count)) FROM merchant_totals"


class FleetWorkload(TenantWorkload):
    """A day has as many orders as in `tenants`, so its nine panels scan as many rows.

    The first `receipt_count` orders have a receipt. A tenth panel reads a uniformly drawn one.
    """

    name = "tenant-fleet"
    # A refresh goes to any process of the fleet, and almost never to that of the first request.
    # For one process it is therefore an independent request.
    refresh_probability = 0
    panels = (*TenantWorkload.panels, _RECEIPT_PANEL)  # type: ignore[assignment]

    def __init__(self, row_count: int, receipt_count: int) -> None:
        super().__init__(row_count)
        self._row_interval = TenantWorkload(self.full_row_count)._row_interval
        self.receipt_count = receipt_count

    def build_tables(self) -> list[str]:
        """Omits the receipts, which the oracle generates on demand."""
        totals = (
            "CREATE TABLE merchant_totals (merchant_id INTEGER PRIMARY KEY, order_count BIGINT)"
        )
        return [*super().build_tables(), totals, _build_totals_upsert("orders")]

    def build_changes(self, commit_number: int, random: Random) -> list[str]:
        orders = f"({self._select_orders(self.get_batch(commit_number))})"
        return [*super().build_changes(commit_number, random), _build_totals_upsert(orders)]

    def draw_values(self, now: datetime, random: Random) -> dict[str, Value]:
        return super().draw_values(now, random) | {"order": random.randrange(self.receipt_count)}

    def list_scan_queries(self, commit_number: int, seconds: float, random: Random) -> list[Query]:
        """Return the statements of a long query, which reads all orders and some receipts."""
        step_count = max(1, int(seconds * _SCAN_BYTES_PER_SECOND / ROW_GROUP_SIZE / RECEIPT_BYTES))
        step_row_count = self.count_rows(commit_number) // step_count + 1
        queries = []
        for first_order in range(0, step_count * step_row_count, step_row_count):
            first_receipt = random.randrange(0, self.receipt_count, ROW_GROUP_SIZE)
            last_receipt = min(first_receipt + ROW_GROUP_SIZE, self.receipt_count) - 1
            queries += [
                Query("scan", _RECEIPT_SCAN, "", (first_receipt, last_receipt)),
                Query("scan", _ORDER_SCAN, "", (first_order, first_order + step_row_count - 1)),
            ]
        return [*queries, Query("scan", _TOTALS_SCAN)]


def build_transaction_body(workload: Workload, commit_number: int) -> str:
    """Return the statements of a commit, without `BEGIN` and `COMMIT`."""
    return workload.build_commit(commit_number).removeprefix("BEGIN;").removesuffix("COMMIT")


def select_receipts(order_ids: str) -> str:
    """Return SQL for the incompressible receipts of `order_ids`, a relation with one column."""
    masks = zinfandel.Workload(document_bytes=RECEIPT_BYTES).list_document_masks()
    return f"""SELECT order_id,
        list_transform({masks}::UBIGINT[], lambda mask: xor(mask, order_hash)) AS document
        FROM (SELECT order_id, hash(order_id) AS order_hash FROM {order_ids} AS ids(order_id))"""


def inline_receipts(query: Query) -> Query:
    """Return `query` for a database without receipts: it generates those that it reads."""
    if "FROM receipts" not in query.text:
        return query
    receipts = select_receipts(f"generate_series({query.parameters[0]}, {query.parameters[-1]})")
    return dataclasses.replace(query, text=query.text.replace("receipts", f"({receipts})"))


def _build_totals_upsert(orders: str) -> str:
    return f"""INSERT INTO merchant_totals SELECT merchant_id, count(*) FROM {orders} GROUP BY ALL
        ON CONFLICT DO UPDATE SET order_count = order_count + excluded.order_count"""
