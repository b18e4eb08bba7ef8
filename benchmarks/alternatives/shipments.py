"""Lookups, a customer's recent rows, and totals of the last hour and day. Few queries repeat."""

from datetime import datetime
from random import Random

from benchmarks.traffic.workload import (
    Panel,
    Value,
    Workload,
    build_uniform_expression,
    draw_zipf_key,
)

_CUSTOMER_COUNT = 100_000
_DIMENSION_SIZES = {"carrier": 50, "depot": 500}
_STATUS_COUNT = 6
_WINDOW_DAYS = {"hour": 1 / 24, "day": 1, "week": 7}

_PANELS = (
    Panel(
        "lookup",
        4,
        "literal",
        """SELECT id, customer_id, status, update_commit, weight_grams, tracking_code
        FROM shipments WHERE id = $id $unique""",
    ),
    Panel(
        "customer",
        3,
        "literal",
        """SELECT id, status, update_commit, price_cents, carrier_name, depot_name
        FROM (SELECT id, status, update_commit, price_cents, carrier_id, depot_id FROM shipments
            WHERE customer_id = $customer AND created_at >= $week_start $unique
            ORDER BY id DESC LIMIT 20)
        JOIN carriers USING (carrier_id) JOIN depots USING (depot_id) ORDER BY id DESC""",
    ),
    Panel(
        "last hour",
        2,
        "literal",
        """SELECT status, count(*), sum(weight_grams), sum(update_commit) FROM shipments
        WHERE created_at >= $hour_start $unique GROUP BY status ORDER BY status""",
    ),
    Panel(
        "last day",
        1,
        "literal",
        """SELECT carrier_name, row_count, price_sum, status_sum, commit_sum
        FROM (SELECT carrier_id, count(*) AS row_count, sum(price_cents) AS price_sum,
                sum(status) AS status_sum, sum(update_commit) AS commit_sum
            FROM shipments WHERE created_at >= $day_start $unique GROUP BY carrier_id)
        JOIN carriers USING (carrier_id) ORDER BY carrier_name""",
    ),
)


class ShipmentWorkload(Workload):
    """Each commit updates a tenth as many rows as it inserts, scattered over the last day."""

    name = "shipments"
    full_row_count = 30_000_000
    day_count = 30
    full_batch_row_count = 5_000
    reader_count = 2
    request_rate = 10
    refresh_probability = 0
    unique_column = "weight_grams"
    tables = ("shipments", "carriers", "depots")
    panels = _PANELS

    def build_tables(self) -> list[str]:
        return [
            """CREATE TABLE shipments (id BIGINT PRIMARY KEY, created_at TIMESTAMP,
                customer_id INTEGER, carrier_id INTEGER, depot_id INTEGER, status INTEGER,
                weight_grams INTEGER, price_cents INTEGER, update_commit INTEGER,
                tracking_code VARCHAR)""",
            self._build_insert(range(self.row_count)),
            *(
                f"""CREATE TABLE {name}s AS SELECT range::INTEGER AS {name}_id,
                    '{name} ' || range AS {name}_name FROM range({size})"""
                for name, size in _DIMENSION_SIZES.items()
            ),
        ]

    def build_scans(self) -> list[str]:
        """The last query reads the index: DuckDB uses it for up to 2,048 rows."""
        ids = ", ".join(map(str, range(0, self.row_count, self.row_count // 2000 + 1)))
        return [*super().build_scans(), f"SELECT sum(status) FROM shipments WHERE id IN ({ids})"]

    def build_changes(self, commit_number: int, random: Random) -> list[str]:
        batch = self.get_batch(commit_number)
        last_day = range(batch.start - self.row_count // self.day_count - 1, batch.start)
        updated_ids = sorted(random.sample(last_day, max(len(batch) // 10, 1)))
        return [
            f"""UPDATE shipments
            SET status = {commit_number % _STATUS_COUNT}, update_commit = {commit_number}
            WHERE id IN ({", ".join(map(str, updated_ids))})""",
            self._build_insert(batch),
        ]

    def draw_values(self, now: datetime, random: Random) -> dict[str, Value]:
        """A window starts at `WINDOW_start`, which is the time of the row `WINDOW_id`."""
        row_count = self.row_count + (now - self.get_time(0)) // self._row_interval
        values: dict[str, Value] = {
            "id": row_count - int(self.row_count ** random.random()),
            "customer": draw_zipf_key(random, _CUSTOMER_COUNT),
        }
        for window, days in _WINDOW_DAYS.items():
            window_row_count = round(self.row_count / self.day_count * days)
            values[f"{window}_id"] = row_count - window_row_count
            values[f"{window}_start"] = now - self._row_interval * window_row_count
        return values

    def _build_insert(self, rows: range) -> str:
        value_counts = [_CUSTOMER_COUNT, *_DIMENSION_SIZES.values(), _STATUS_COUNT, 30_000, 20_000]
        columns = [build_uniform_expression(*item) for item in enumerate(value_counts)]
        return f"""INSERT INTO shipments SELECT n, {self.build_time_expression()},
            {", ".join(columns)}, 0, ({10**13} + hash(n) % {9 * 10**13})::VARCHAR
            FROM range({rows.start}, {rows.stop}) AS numbers(n)"""
