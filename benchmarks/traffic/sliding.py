"""An operations room looks at all trips, through windows that move with each commit."""

from datetime import datetime, timedelta
from random import Random

from benchmarks.traffic.workload import (
    Panel,
    Value,
    Workload,
    build_choice_expression,
    build_uniform_expression,
)

_ZONE_COUNT = 250
_VEHICLES = ("car", "car", "van", "bicycle", "scooter")
_LATE_ROW_COUNT = 20

_PANELS = (
    Panel(
        "hour: by minute",
        1,
        "literal",
        """SELECT date_trunc('minute', started_at) AS minute, count(*), sum(fare_cents) FROM trips
        WHERE started_at >= $hour_ago $unique GROUP BY minute ORDER BY minute""",
    ),
    Panel(
        "hour: active zones",
        1,
        "literal",
        """SELECT count(DISTINCT zone_id), max(fare_cents) FROM trips
        WHERE started_at >= (SELECT loaded_until - INTERVAL 1 HOUR FROM progress) $unique""",
    ),
    Panel(
        "day: by hour",
        1,
        "positional",
        """SELECT time_bucket(INTERVAL 1 HOUR, started_at) AS hour, count(*), avg(distance_meters)
        FROM trips WHERE started_at >= $day_ago AND started_at < $now $unique
        GROUP BY hour ORDER BY hour""",
    ),
    Panel(
        "day: top zones",
        1,
        "variable",
        """SELECT zone_id, sum(fare_cents) AS total FROM trips WHERE started_at >= $day_ago $unique
        GROUP BY zone_id ORDER BY total DESC, zone_id LIMIT 10""",
    ),
    Panel(
        "week: by city",
        1,
        "literal",
        """SELECT city, count(*), sum(fare_cents) FROM trips JOIN zones USING (zone_id)
        WHERE started_at BETWEEN $week_ago AND $now $unique GROUP BY city ORDER BY city""",
    ),
    Panel(
        "week: vans",
        1,
        "named",
        """SELECT count(*), avg(surge), min(fare_cents), max(distance_meters) FROM trips
        WHERE started_at >= $week_ago AND vehicle = 'van' $unique""",
    ),
    Panel(
        "month: totals",
        1,
        "positional",
        """SELECT count(*), sum(fare_cents), sum(fare_cents * surge) FROM trips
        WHERE started_at >= $month_ago $unique""",
    ),
    Panel(
        "month: by day",
        1,
        "literal",
        """SELECT started_at::DATE AS day, sum(fare_cents) FROM trips
        WHERE started_at >= $month_ago AND started_at < $now $unique GROUP BY day ORDER BY day""",
    ),
    Panel(
        "month: by vehicle",
        1,
        "literal",
        """SELECT vehicle, avg(fare_cents), count(*) FILTER (distance_meters > 3000) FROM trips
        WHERE started_at >= (SELECT loaded_until FROM progress) - INTERVAL 30 DAY $unique
        GROUP BY vehicle ORDER BY vehicle""",
    ),
)


class SlidingWorkload(Workload):
    """Aggregates over an hour to a month. Each commit corrects, deletes and inserts old rows."""

    name = "sliding"
    full_row_count = 100_000_000
    day_count = 45
    full_batch_row_count = 10_000
    reader_count = 2
    request_rate = 4
    # The windows move, so a panel repeats with other bounds.
    refresh_probability = 0
    unique_column = "fare_cents"
    tables = ("trips", "zones")
    panels = _PANELS

    def build_tables(self) -> list[str]:
        return [
            f"CREATE TABLE trips AS {self._select_trips(range(self.row_count), 'n')}",
            f"""CREATE TABLE zones AS SELECT range::INTEGER AS zone_id,
                'city ' || range % 15 AS city FROM range({_ZONE_COUNT})""",
        ]

    def build_changes(self, commit_number: int, random: Random) -> list[str]:
        batch = self.get_batch(commit_number)
        delay = build_uniform_expression(7, self.row_count // self.day_count * 2)
        position = f"if(n < {batch.start + _LATE_ROW_COUNT}, n - {delay}, n)"
        statements = [
            f"INSERT INTO trips {self._select_trips(batch, position)}",
            f"""UPDATE trips SET fare_cents = fare_cents + 50
                WHERE trip_id % 499 = {commit_number % 499}
                AND trip_id BETWEEN {batch.start - 10 * len(batch)} AND {batch.start}""",
        ]
        correction = "UPDATE trips SET fare_cents = fare_cents // 2"
        for change in [correction] * 4 + ["DELETE FROM trips"] * 2:
            statements.append(f"{change} WHERE trip_id = {random.randrange(batch.start)}")
        return statements

    def draw_values(self, now: datetime, random: Random) -> dict[str, Value]:
        now = now.replace(microsecond=0)
        hours = {"now": 0, "hour_ago": 1, "day_ago": 24, "week_ago": 7 * 24, "month_ago": 30 * 24}
        return {name: now - timedelta(hours=count) for name, count in hours.items()}

    def _select_trips(self, rows: range, position: str) -> str:
        return f"""SELECT n AS trip_id,
            {self.build_time_expression(position)} AS started_at,
            {build_uniform_expression(0, _ZONE_COUNT)} AS zone_id,
            {build_choice_expression(1, _VEHICLES)} AS vehicle,
            {build_uniform_expression(2, 4_000)} AS distance_meters,
            100 + {build_uniform_expression(3, 16_000)} AS fare_cents,
            (10 + {build_uniform_expression(4, 8)}) / 10 AS surge
            FROM range({rows.start}, {rows.stop}) AS numbers(n)"""
