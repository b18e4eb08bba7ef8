"""Merchants look at their own orders. Keys are integers, and no index has them."""

from datetime import datetime
from random import Random

from benchmarks.traffic.workload import (
    Panel,
    Value,
    Workload,
    build_choice_expression,
    build_day_windows,
    build_uniform_expression,
    build_zipf_expression,
    draw_zipf_key,
)

_MERCHANT_COUNT = 40_000
_PRODUCT_COUNT = 2_000
_STATUSES = ("placed", "paid", "paid", "shipped", "shipped", "shipped", "refunded")

_PANELS = (
    Panel(
        "today's totals",
        4,
        "positional",
        """SELECT count(*), sum(amount_cents), avg(quantity) FROM orders
        WHERE merchant_id = $merchant AND created_at >= $days_ago_0 $unique""",
    ),
    Panel(
        "hourly series",
        3,
        "literal",
        """SELECT date_trunc('hour', created_at) AS hour, count(*), sum(amount_cents) FROM orders
        WHERE merchant_id = $merchant AND created_at >= $days_ago_1 $unique
        GROUP BY hour ORDER BY hour""",
    ),
    Panel(
        "latest orders",
        3,
        "named",
        """SELECT order_id, created_at, status, amount_cents FROM orders
        WHERE merchant_id = $merchant AND created_at >= $days_ago_3 $unique
        ORDER BY created_at DESC, order_id LIMIT 20""",
    ),
    Panel(
        "week by status",
        2,
        "positional",
        """SELECT status, count(*), sum(amount_cents) FROM orders
        WHERE merchant_id = $merchant AND created_at >= $days_ago_7 $unique
        GROUP BY status ORDER BY status""",
    ),
    Panel(
        "top products",
        2,
        "literal",
        """SELECT title, sum(quantity) AS unit_count FROM orders JOIN products USING (product_id)
        WHERE merchant_id = $merchant AND created_at >= $days_ago_7 AND status <> 'refunded' $unique
        GROUP BY title ORDER BY unit_count DESC, title LIMIT 10""",
    ),
    Panel(
        "channels with fees",
        2,
        "named",
        """SELECT channel, count(DISTINCT customer_id), sum(amount_cents * fee_rate)
        FROM orders JOIN merchants USING (merchant_id)
        WHERE merchant_id = $merchant
            AND created_at >= (SELECT loaded_until - INTERVAL 12 HOUR FROM progress) $unique
        GROUP BY channel ORDER BY channel""",
    ),
    Panel(
        "last six hours",
        1,
        "positional",
        """SELECT count(*), max(amount_cents) FROM orders WHERE merchant_id = $merchant
            AND created_at > (SELECT max(created_at) FROM orders) - INTERVAL 6 HOUR $unique""",
    ),
    Panel(
        "top customers",
        1,
        "literal",
        """SELECT customer_id, sum(amount_cents) AS total FROM orders
        WHERE merchant_id = $merchant AND created_at >= $days_ago_14 AND channel = 'web' $unique
        GROUP BY customer_id ORDER BY total DESC, customer_id LIMIT 10""",
    ),
    Panel(
        "month by day",
        2,
        "variable",
        """SELECT created_at::DATE AS day, sum(amount_cents),
            count(*) FILTER (status = 'refunded') FROM orders
        WHERE merchant_id = $merchant AND created_at >= $days_ago_30 $unique
        GROUP BY day ORDER BY day""",
    ),
)


class TenantWorkload(Workload):
    """Zipf tenants, with windows from six hours to a month, small joins and top-N lists."""

    name = "tenants"
    full_row_count = 20_000_000
    day_count = 90
    full_batch_row_count = 10_000
    reader_count = 4
    request_rate = 120
    refresh_probability = 0.7
    unique_column = "amount_cents"
    tables = ("orders", "products", "merchants")
    panels = _PANELS

    def build_tables(self) -> list[str]:
        return [
            f"CREATE TABLE orders AS {self._select_orders(range(self.row_count))}",
            f"""CREATE TABLE products AS SELECT range::INTEGER AS product_id,
                'product ' || range AS title FROM range({_PRODUCT_COUNT})""",
            "CREATE TABLE merchants (merchant_id INTEGER PRIMARY KEY, fee_rate DOUBLE)",
            f"""INSERT INTO merchants
                SELECT range, 0.01 + range % 20 / 1000 FROM range({_MERCHANT_COUNT})""",
        ]

    def build_changes(self, commit_number: int, random: Random) -> list[str]:
        batch = self.get_batch(commit_number)
        statements = [
            f"INSERT INTO orders {self._select_orders(batch)}",
            f"""UPDATE orders SET status = 'shipped' WHERE order_id % 97 = {commit_number % 97}
                AND order_id BETWEEN {batch.start - 4 * len(batch)} AND {batch.start}""",
        ]
        refund = "UPDATE orders SET status = 'refunded', amount_cents = amount_cents // 2"
        for change in [refund] * 4 + ["DELETE FROM orders"] * 2:
            statements.append(f"{change} WHERE order_id = {random.randrange(batch.start)}")
        if commit_number % 4 == 0:
            statements.append(
                f"""UPDATE merchants SET fee_rate = fee_rate + 0.001
                WHERE merchant_id = {draw_zipf_key(random, _MERCHANT_COUNT)}"""
            )
        return statements

    def draw_values(self, now: datetime, random: Random) -> dict[str, Value]:
        return {"merchant": draw_zipf_key(random, _MERCHANT_COUNT), **build_day_windows(now)}

    def _select_orders(self, rows: range) -> str:
        return f"""SELECT n AS order_id,
            {build_zipf_expression(0, _MERCHANT_COUNT)} AS merchant_id,
            {self.build_time_expression()} AS created_at,
            {build_zipf_expression(1, _PRODUCT_COUNT)} AS product_id,
            {build_uniform_expression(2, 250_000)} AS customer_id,
            {build_choice_expression(3, _STATUSES)} AS status,
            {build_choice_expression(4, ("web", "app", "store", "marketplace"))} AS channel,
            1 + {build_uniform_expression(5, 6)} AS quantity,
            100 + {build_uniform_expression(6, 30_000)} AS amount_cents
            FROM range({rows.start}, {rows.stop}) AS numbers(n)"""
