"""Shippers and depot staff follow parcels through a carrier's network, in a star schema."""

import hashlib
from datetime import UTC, datetime, timedelta
from random import Random

from benchmarks.traffic.workload import (
    Panel,
    Value,
    Workload,
    build_choice_expression,
    build_uniform_expression,
    build_zipf_expression,
    draw_zipf_key,
)

_SHIPPER_COUNT = 8_000
_DEPOT_COUNT = 240
_TIME_ZONES = ("Europe/Lisbon", "Europe/Berlin", "Europe/Helsinki", "America/Chicago")
_REGION_COUNT = 12
_STAGES = ("label", "pickup", "hub", "van", "delivered")
_EXCEPTIONS = ("address not found", "address incomplete", "damaged in transit", "recipient absent")
# A parcel's next scan comes after the scans of this many other parcels in each stage.
_STAGE_DISTANCE = 4_000
_PAGE_SIZE = 25
_VIEW_INTERVAL_COMMITS = 15
_MACRO_INTERVAL_COMMITS = 25

_PANELS = (
    Panel(
        "shipper: funnel",
        3,
        "named",
        """WITH parcels AS (
            SELECT tracking_code, max(stage_number) AS last_stage FROM scans
            WHERE shipper_id = $shipper AND scanned_at >= $hour - INTERVAL 48 HOURS $unique
            GROUP BY tracking_code)
        SELECT name, count(*) FILTER (last_stage >= stage_number) AS parcel_count
        FROM stages CROSS JOIN parcels GROUP BY stage_number, name ORDER BY stage_number""",
    ),
    Panel(
        "shipper: parcel list",
        4,
        "positional",
        f"""SELECT tracking_code, stages.name, depots.name, scanned_at AT TIME ZONE time_zone
        FROM scans JOIN stages USING (stage_number) JOIN depots USING (depot_id)
            JOIN regions USING (region_id)
        WHERE shipper_id = $shipper AND scanned_at >= $hour - INTERVAL 3 DAYS $unique
        ORDER BY scanned_at DESC, scan_id LIMIT {_PAGE_SIZE} OFFSET $page_offset""",
    ),
    Panel(
        "shipper: exception search",
        2,
        "named",
        """SELECT exception, count(*), count(DISTINCT postal_code) FROM scans
        WHERE shipper_id = (SELECT shipper_id FROM shippers WHERE account = $account)
            AND exception ILIKE $search_pattern AND scanned_at >= $day - INTERVAL 7 DAYS $unique
        GROUP BY ALL ORDER BY ALL""",
    ),
    Panel(
        "shipper: running invoice",
        2,
        "literal",
        """WITH days AS (
            SELECT (scanned_at AT TIME ZONE 'UTC')::DATE AS day,
                sum(compute_fee(base_fee, weight_grams)) AS fees
            FROM billable_scans JOIN shippers USING (shipper_id) JOIN services USING (service_id)
            WHERE account = $account AND scanned_at >= $day - INTERVAL 28 DAYS $unique
            GROUP BY day)
        SELECT day, fees, sum(fees) OVER (ORDER BY day), fees - lag(fees, 7) OVER (ORDER BY day)
        FROM days ORDER BY day""",
    ),
    Panel(
        "recipient: tracking",
        4,
        "positional",
        """SELECT stages.name, depots.name, exception,
            epoch(scanned_at) - epoch(lag(scanned_at) OVER (ORDER BY scan_id)) AS elapsed_seconds
        FROM scans JOIN stages USING (stage_number) LEFT JOIN depots USING (depot_id)
        WHERE tracking_code = $tracking_code AND scanned_at >= $day - INTERVAL 7 DAYS $unique
        ORDER BY scan_id""",
    ),
    Panel(
        "depot: dwell percentiles",
        2,
        "variable",
        """SELECT services.name, count(*), quantile_disc(dwell_seconds, [0.5, 0.9, 0.99])
        FROM scans JOIN services USING (service_id)
        WHERE depot_id = $depot AND scanned_at >= $hour - INTERVAL 24 HOURS $unique
        GROUP BY ALL ORDER BY ALL""",
    ),
    Panel(
        "depot: backlog",
        2,
        "literal",
        """SELECT name, scan_count, round(100 * scan_count / sum(scan_count) OVER (), 1)
        FROM (SELECT stage_number, sum(scan_count) AS scan_count FROM depot_hours
            WHERE depot_id = $depot AND hour >= $hour - INTERVAL 12 HOURS $unique
            GROUP BY stage_number) JOIN stages USING (stage_number)
        ORDER BY stage_number""",
    ),
    Panel(
        "region: worst depots",
        1,
        "variable",
        """SELECT services.name AS service, depots.name AS depot,
            avg((dwell_seconds > promised_seconds)::INTEGER) AS late_share
        FROM scans JOIN depots USING (depot_id) JOIN regions USING (region_id)
            JOIN services USING (service_id)
        WHERE regions.name = $region AND scanned_at >= $hour - INTERVAL 24 HOURS $unique
        GROUP BY service, depot
        QUALIFY row_number() OVER (PARTITION BY service ORDER BY late_share DESC, depot) <= 3
        ORDER BY service, late_share DESC, depot""",
    ),
    Panel(
        "network: last hours",
        1,
        "literal",
        """SELECT regions.name, count(DISTINCT shipper_id), count(*) FILTER (exception IS NOT NULL)
        FROM scans JOIN depots USING (depot_id) JOIN regions USING (region_id)
        WHERE scanned_at > (SELECT max(scanned_at) FROM scans) - INTERVAL 6 HOURS $unique
        GROUP BY ROLLUP (regions.name) ORDER BY regions.name NULLS LAST""",
    ),
)


class ParcelWorkload(Workload):
    """Five dimensions that change slowly, `TIMESTAMPTZ` windows, CTEs and window functions."""

    name = "parcels"
    full_row_count = 6_000_000
    day_count = 60
    full_batch_row_count = 1_500
    reader_count = 4
    request_rate = 60
    refresh_probability = 0.65
    unique_column = "weight_grams"
    tables = ("scans", "depot_hours", "shippers", "depots", "regions", "services", "stages")
    panels = _PANELS

    def build_tables(self) -> list[str]:
        return [
            f"CREATE TABLE scans AS {self._select_scans(range(self.row_count))}",
            f"""CREATE TABLE shippers AS SELECT n::INTEGER AS shipper_id, 'AC-' || n AS account
                FROM range({_SHIPPER_COUNT}) AS numbers(n)""",
            f"""CREATE TABLE depots AS SELECT n::SMALLINT AS depot_id, 'depot ' || n AS name,
                n % {_REGION_COUNT} AS region_id FROM range({_DEPOT_COUNT}) AS numbers(n)""",
            f"""CREATE TABLE regions AS SELECT n AS region_id, 'region ' || n AS name,
                {list(_TIME_ZONES)}[1 + n % {len(_TIME_ZONES)}] AS time_zone
                FROM range({_REGION_COUNT}) AS numbers(n)""",
            """CREATE TABLE services AS FROM (VALUES (0, 'economy', 3.90, 18000),
                (1, 'standard', 5.40, 15000), (2, 'express', 11.50, 9000))
                AS services(service_id, name, base_fee, promised_seconds)""",
            f"""CREATE TABLE stages AS SELECT n::TINYINT AS stage_number,
                {list(_STAGES)}[1 + n] AS name FROM range({len(_STAGES)}) AS numbers(n)""",
            """CREATE TABLE depot_hours (hour TIMESTAMPTZ, depot_id SMALLINT, stage_number TINYINT,
                scan_count BIGINT, weight_grams BIGINT,
                PRIMARY KEY (hour, depot_id, stage_number))""",
            _build_rollup_insert("scans"),
            _build_view(0),
            _build_macro(0),
        ]

    def build_changes(self, commit_number: int, random: Random) -> list[str]:
        batch = self.get_batch(commit_number)
        scans = self._select_scans(batch)
        recent_rows = range(batch.start - self.row_count // 30 - 1, batch.start)
        scan_ids = ", ".join(str(random.choice(recent_rows)) for _ in range(3))
        statements = [
            f"INSERT INTO scans {scans}",
            f"""{_build_rollup_insert(f"({scans})")} ON CONFLICT DO UPDATE SET
                scan_count = scan_count + excluded.scan_count,
                weight_grams = weight_grams + excluded.weight_grams""",
            f"UPDATE scans SET weight_grams = weight_grams + 250 WHERE scan_id IN ({scan_ids})",
            f"UPDATE scans SET exception = NULL WHERE scan_id = {random.choice(recent_rows)}",
            f"DELETE FROM scans WHERE scan_id = {random.choice(recent_rows)}",
        ]
        if commit_number % 5 == 1:
            statements.append(
                f"""UPDATE scans SET shipper_id = {draw_zipf_key(random, _SHIPPER_COUNT)}
                WHERE scan_id = {random.randrange(batch.start)}"""
            )
        if commit_number % 10 == 3:
            statements.append(
                f"""UPDATE depots SET region_id = {random.randrange(_REGION_COUNT)}
                WHERE depot_id = {random.randrange(_DEPOT_COUNT)}"""
            )
        if commit_number % 3 == 0:
            shipper_id = _SHIPPER_COUNT + commit_number
            statements.append(f"INSERT INTO shippers VALUES ({shipper_id}, 'AC-{shipper_id}')")
        if commit_number % _VIEW_INTERVAL_COMMITS == 4:
            statements.append(_build_view(commit_number // _VIEW_INTERVAL_COMMITS + 1))
        if commit_number % _MACRO_INTERVAL_COMMITS == 7:
            statements.append(_build_macro(commit_number))
        return statements

    def draw_values(self, now: datetime, random: Random) -> dict[str, Value]:
        shipper = draw_zipf_key(random, _SHIPPER_COUNT)
        hour = now.replace(minute=0, second=0, microsecond=0, tzinfo=UTC)
        parcel_count = self.row_count // len(_STAGES)
        parcel_age = timedelta(hours=random.expovariate(1 / 24)) / timedelta(days=self.day_count)
        parcel_number = int(parcel_count * (1 - parcel_age))
        return {
            "shipper": shipper,
            "account": f"AC-{shipper}",
            "depot": random.randrange(_DEPOT_COUNT),
            "region": f"region {random.randrange(_REGION_COUNT)}",
            "tracking_code": hashlib.md5(str(parcel_number).encode()).hexdigest()[:14].upper(),
            "search_pattern": random.choice(("%address%", "damaged%", "%Absent")),
            "page_offset": _PAGE_SIZE * random.choice((0, 0, 0, 1, 2)),
            "hour": hour,
            "day": hour.replace(hour=0),
        }

    def _select_scans(self, rows: range) -> str:
        """In the outer query `n` is the parcel's number, so its attributes agree in all scans."""
        stage_count = len(_STAGES)
        return f"""SELECT scan_id, upper(md5(n::VARCHAR)[:14]) AS tracking_code,
            {build_zipf_expression(0, _SHIPPER_COUNT)} AS shipper_id,
            {build_uniform_expression(1, 3)} AS service_id,
            lpad({build_uniform_expression(2, 30_000)}::VARCHAR, 5, '0') AS postal_code,
            100 + {build_uniform_expression(3, 20_000)} AS weight_grams,
            stage_number, depot_id, scanned_at, dwell_seconds, exception
            FROM (SELECT n AS scan_id, (n % {stage_count})::TINYINT AS stage_number,
                abs(n // {stage_count} - n % {stage_count} * {_STAGE_DISTANCE}) AS parcel_number,
                {build_uniform_expression(4, _DEPOT_COUNT)}::SMALLINT AS depot_id,
                ({self.build_time_expression()}) AT TIME ZONE 'UTC' AS scanned_at,
                60 + {build_uniform_expression(5, 20_000)} AS dwell_seconds,
                CASE WHEN {build_uniform_expression(6, 25)} = 0
                    THEN {build_choice_expression(7, _EXCEPTIONS)} END AS exception
                FROM range({rows.start}, {rows.stop}) AS numbers(n)
            ) AS scans(scan_id, stage_number, n)"""


def _build_rollup_insert(scans: str) -> str:
    return f"""INSERT INTO depot_hours
        SELECT to_timestamp(epoch(scanned_at)::BIGINT // 3600 * 3600) AS hour, depot_id,
            stage_number, count(*), sum(weight_grams) FROM {scans} GROUP BY ALL ORDER BY ALL"""


def _build_view(revision: int) -> str:
    return f"""CREATE OR REPLACE VIEW billable_scans AS
        FROM scans WHERE stage_number = {1 + revision % 2} AND exception IS NULL"""


def _build_macro(revision: int) -> str:
    return f"""CREATE OR REPLACE MACRO compute_fee(base_fee, weight_grams) AS
        base_fee + weight_grams // 1000 * 0.{20 + revision % 70}"""
