"""Site owners look at a rollup table and at raw events, through views and macros that change."""

import hashlib
from datetime import datetime
from random import Random
from uuid import UUID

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

_SITE_COUNT = 20_000
_SITES_PER_TEAM = 4
_KINDS = ("view", "view", "view", "click", "search", "error")
_VIEW_INTERVAL_COMMITS = 6
_MACRO_INTERVAL_COMMITS = 12
_SITE_KEYS = "md5(number::VARCHAR)::UUID AS site_id, 'site-' || number || '.example' AS domain"

_PANELS = (
    Panel(
        "rollup: month",
        4,
        "positional",
        """SELECT day, event_count, duration_ms / event_count FROM daily_usage
        WHERE domain = $domain AND day >= $days_ago_30 $unique ORDER BY day""",
    ),
    Panel(
        "rollup: team's bill",
        3,
        "literal",
        """SELECT domain, compute_price(sum(event_count)) FROM daily_usage
        WHERE domain IN $team_domains AND day >= $days_ago_14 $unique
        GROUP BY domain ORDER BY domain""",
    ),
    Panel(
        "rollup: team's week",
        2,
        "variable",
        """SELECT day, sum(event_count) FROM daily_usage
        WHERE domain IN (SELECT domain FROM sites WHERE team_id = $team)
            AND day >= $days_ago_7 $unique
        GROUP BY day ORDER BY day""",
    ),
    Panel(
        "rollup: leaders",
        1,
        "literal",
        """SELECT domain, plan, event_count FROM daily_usage JOIN sites USING (domain)
        WHERE day = (SELECT max(day) FROM daily_usage) $unique
        ORDER BY event_count DESC, domain LIMIT 10""",
    ),
    Panel(
        "events: today",
        3,
        "named",
        """SELECT kind, count(*), avg(duration_ms) FROM events
        WHERE site_id = $site AND occurred_at >= $days_ago_0 $unique
        GROUP BY kind ORDER BY kind""",
    ),
    Panel(
        "events: top pages",
        2,
        "literal",
        """SELECT page, count(*) AS view_count FROM billable_events
        WHERE domain = $domain AND occurred_at >= $days_ago_3 $unique
        GROUP BY page ORDER BY view_count DESC, page LIMIT 10""",
    ),
    Panel(
        "events: team's hours",
        2,
        "positional",
        """SELECT date_trunc('hour', occurred_at) AS hour, compute_price(count(*))
        FROM billable_events WHERE site_id IN $team_sites AND occurred_at >= $days_ago_1 $unique
        GROUP BY hour ORDER BY hour""",
    ),
    Panel(
        "events: slowest",
        2,
        "variable",
        """SELECT event_id, page, duration_ms FROM events
        WHERE site_id = (SELECT site_id FROM sites WHERE domain = $domain)
            AND occurred_at >= $days_ago_1 $unique
        ORDER BY duration_ms DESC, event_id LIMIT 10""",
    ),
    Panel(
        "events: week's median",
        1,
        "variable",
        """SELECT occurred_at::DATE AS day, median(duration_ms) FROM events
        WHERE site_id = $site AND occurred_at >= $days_ago_7 $unique GROUP BY day ORDER BY day""",
    ),
)


class RollupWorkload(Workload):
    """String and UUID tenant keys, `IN` lists, and about 2,000 upserts in each commit."""

    name = "rollups"
    full_row_count = 8_000_000
    day_count = 45
    full_batch_row_count = 5_000
    reader_count = 4
    request_rate = 100
    refresh_probability = 0.68
    unique_column = "duration_ms"
    tables = ("events", "daily_usage", "sites")
    panels = _PANELS

    def build_tables(self) -> list[str]:
        return [
            f"CREATE TABLE events AS {self._select_events(range(self.row_count))}",
            """CREATE TABLE sites (
                site_id UUID PRIMARY KEY, domain VARCHAR UNIQUE, team_id INTEGER, plan VARCHAR)""",
            f"""INSERT INTO sites SELECT {_SITE_KEYS}, number // {_SITES_PER_TEAM},
                'plan ' || number % 3 FROM range({_SITE_COUNT}) AS numbers(number)""",
            """CREATE TABLE daily_usage (day DATE, domain VARCHAR, event_count BIGINT,
                duration_ms BIGINT, PRIMARY KEY (day, domain))""",
            _build_rollup_insert("events"),
            _build_view(0),
            _build_macro(0),
        ]

    def build_changes(self, commit_number: int, random: Random) -> list[str]:
        batch = self.get_batch(commit_number)
        events = self._select_events(batch)
        late_events = self._select_events(range(start := random.randrange(batch.start), start + 3))
        upsert = """ON CONFLICT DO UPDATE SET event_count = event_count + excluded.event_count,
            duration_ms = duration_ms + excluded.duration_ms"""
        statements = [
            f"INSERT INTO events {events}",
            f"{_build_rollup_insert(f'({events} UNION ALL {late_events})')} {upsert}",
            f"UPDATE events SET kind = 'error' WHERE event_id = {random.randrange(batch.start)}",
            f"DELETE FROM events WHERE event_id = {random.randrange(batch.start)}",
        ]
        if commit_number % _VIEW_INTERVAL_COMMITS == 2:
            statements.append(_build_view(commit_number // _VIEW_INTERVAL_COMMITS + 1))
        if commit_number % _MACRO_INTERVAL_COMMITS == 5:
            statements.append(_build_macro(commit_number))
        return statements

    def draw_values(self, now: datetime, random: Random) -> dict[str, Value]:
        number = draw_zipf_key(random, _SITE_COUNT)
        team = number // _SITES_PER_TEAM
        members = range(team * _SITES_PER_TEAM, (team + 1) * _SITES_PER_TEAM)
        return {
            "site": _build_site_id(number),
            "domain": _build_domain(number),
            "team": team,
            "team_sites": tuple(map(_build_site_id, members)),
            "team_domains": tuple(map(_build_domain, members)),
            **build_day_windows(now),
        }

    def _select_events(self, rows: range) -> str:
        return f"""SELECT n AS event_id, {_SITE_KEYS},
            {self.build_time_expression()} AS occurred_at,
            {build_choice_expression(1, _KINDS)} AS kind,
            '/articles/' || {build_zipf_expression(2, 500)} AS page,
            100 + {build_uniform_expression(3, 20_000)} AS duration_ms
            FROM (SELECT n, {build_zipf_expression(0, _SITE_COUNT)} AS number
                FROM range({rows.start}, {rows.stop}) AS numbers(n))"""


def _build_site_id(number: int) -> UUID:
    return UUID(hashlib.md5(str(number).encode()).hexdigest())


def _build_domain(number: int) -> str:
    return f"site-{number}.example"


def _build_rollup_insert(events: str) -> str:
    return f"""INSERT INTO daily_usage SELECT occurred_at::DATE AS day, domain, count(*),
        sum(duration_ms) FROM {events} GROUP BY day, domain ORDER BY day, hash(domain)"""


def _build_view(revision: int) -> str:
    free_kind = ("error", "search", "click")[revision % 3]
    return f"CREATE OR REPLACE VIEW billable_events AS FROM events WHERE kind <> '{free_kind}'"


def _build_macro(revision: int) -> str:
    return f"CREATE OR REPLACE MACRO compute_price(event_count) AS event_count * {3 + revision}"
