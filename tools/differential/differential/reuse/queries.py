"""Dashboard queries, whose answers depend on no row order that they do not specify."""

import hashlib
from collections.abc import Callable
from dataclasses import dataclass
from datetime import datetime, timedelta
from decimal import Decimal
from random import Random
from uuid import UUID

from differential.reuse.changes import INITIAL_SECONDS, build_tenant_name, build_tenant_uuid

_START_TIME = datetime(2026, 3, 27)
_SOURCES = ("events",) * 6 + ("visible_events", "archive.events", "events_of(1)")
_AGGREGATES = (
    "count(*)",
    "count(*), sum(amount), avg(amount)",
    "count(amount), min(amount), max(amount)",
    "sum(price), avg(weight), sum(weight * quantity)",
    "min(status), max(tenant_name), max(created_at)",
    "max(created_at)",
    "sum(adjust(amount)), sum(abs(weight))",
    "sum(amount / 8), count(*) FILTER (status = 'paid')",
    "count(DISTINCT status), arg_max(id, id), bool_or(amount > 990)",
    "median(quantity), quantile_disc(amount, 0.9)",
    "list(id ORDER BY id)[:3], sum(hash(id, status))",
)
_GROUPS = (
    "nullif(status, 'Paid') IS NULL",
    "tenant",
    "quantity // 10",
    "date_trunc('day', created_at)",
    "time_bucket(INTERVAL 6 HOUR, created_at)",
    "timezone('UTC', created_at)::DATE",
)
# Each has the fields `source`, `condition`, `aggregates` and `group`.
_TEMPLATES = (
    *["SELECT {aggregates} FROM {source} WHERE {condition}"] * 4,
    *["SELECT {group}, {aggregates} FROM {source} WHERE {condition} GROUP BY 1 ORDER BY 1"] * 4,
    "SELECT {group}, {aggregates} FROM {source} WHERE {condition} GROUP BY 1 ORDER BY 1 LIMIT 3",
    """SELECT {group}, count(*) FROM {source} WHERE {condition} GROUP BY ROLLUP (1)
        HAVING count(*) > 2 ORDER BY ALL""",
    """SELECT region, {aggregates} FROM {source} JOIN tenants USING (tenant) WHERE {condition}
        GROUP BY ALL ORDER BY ALL""",
    """SELECT tier, count(*), sum(amount) FROM {source} LEFT JOIN tenants USING (tenant)
        WHERE {condition} GROUP BY ALL ORDER BY ALL""",
    """SELECT {aggregates} FROM {source} WHERE {condition}
        AND tenant NOT IN (SELECT tenant FROM tenants WHERE tier = 1)""",
    """SELECT tenant, total FROM (SELECT tenant, sum(amount) AS total FROM {source}
        WHERE {condition} GROUP BY tenant) JOIN limits USING (tenant)""",
    "FROM {source} WHERE {condition} ORDER BY created_at DESC, id LIMIT 5",
    "SELECT id, amount FROM {source} WHERE {condition} ORDER BY amount, id LIMIT 4 OFFSET 2",
    """WITH selected AS (FROM {source} WHERE {condition}) SELECT count(*),
        (SELECT max(amount) FROM selected) FROM selected WHERE amount > 100""",
    """SELECT id, sum(amount) OVER (ORDER BY id) FROM {source} WHERE {condition}
        ORDER BY id DESC LIMIT 3""",
    """SELECT day, total, (SELECT count(*) FROM {source} WHERE {condition}) FROM rollup
        WHERE tenant = 1 ORDER BY day""",
)
# These must return another answer in each transaction.
VOLATILE_QUERIES = (
    "SELECT sum(random()) FROM events WHERE tenant = 1",
    "SELECT now()::VARCHAR, count(*) FROM tenants",
    "SELECT max(epoch_us(now()) - amount) FROM events",
    "SELECT uuid(), count(*) FROM events WHERE tenant = 1",
    "SELECT sum(hash(id)) FROM events USING SAMPLE 100 ROWS",
)


@dataclass(frozen=True)
class Query:
    """A statement with the values of its parameters, which are named `$1`, `$2` and so on."""

    text: str
    parameters: tuple[object, ...]


# Only an aggregate without a filter gets the bounds of `extremes`, and few panels have one.
EXTREMES_QUERY = Query("SELECT min(created_at), max(created_at) FROM events", ())


class Panel:
    """One shape of query. Its tenant and its window vary, and often repeat."""

    def __init__(self, generator: Random) -> None:
        self._template = generator.choice(_TEMPLATES)
        self._fields = {
            "source": generator.choice(_SOURCES),
            "aggregates": generator.choice(_AGGREGATES),
            "group": generator.choice(_GROUPS),
        }
        self._condition_seed = generator.random()

    def draw_query(self, generator: Random) -> Query:
        """Return the panel's query for one of a few tenants and windows."""
        tenant = generator.choice([0, 1, 1, 1, 2, 5, 60, 1000])
        start_seconds = generator.choice([0, 0, 0, 60, 3_600, generator.randrange(86_400)])
        builder = _ConditionBuilder(Random(self._condition_seed))
        conditions = [
            builder.build_tenant_condition(tenant),
            builder.build_time_condition(start_seconds),
            builder.build_value_condition(tenant),
        ]
        condition = " AND ".join(filter(None, conditions)) or "true"
        text = self._template.format(condition=condition, **self._fields)
        return Query(text, tuple(builder.parameters))


class _ConditionBuilder:
    """Equal seeds of `generator` give conditions that differ only in their values."""

    def __init__(self, generator: Random) -> None:
        self._generator = generator
        self.parameters: list[object] = []

    def _build_value(self, literal: str, parameter: object) -> str:
        if self._generator.random() < 0.5:
            return literal
        self.parameters.append(parameter)
        return f"${len(self.parameters)}"

    def build_tenant_condition(self, tenant: int) -> str:
        name = ["t", "T", "tenant-with-a-long-name-"][tenant % 3] + str(tenant // 3)
        uuid = UUID(hashlib.md5(str(tenant).encode()).hexdigest())
        # One statement gets parameters of several types.
        typed_tenant = {0: None, 2: 2.0, 5: "5", 60: Decimal("60.5")}.get(tenant, tenant)
        builders: list[Callable[[], str]] = [
            *[lambda: ""] * 5,
            *[lambda: f"tenant = {self._build_value(str(tenant), tenant)}"] * 3,
            lambda: f"tenant = {self._build_value(f'{tenant}.0', typed_tenant)}",
            lambda: f"tenant IN (3, {self._build_value(str(tenant), tenant)}, 3, NULL)",
            lambda: f"tenant IN (3, {self._build_value(str(tenant), tenant)})",
            lambda: f"tenant_name = {self._build_value(repr(name), name)}",
            lambda: f"tenant_name = {self._build_value(build_tenant_name(str(tenant)), name)}",
            lambda: f"tenant_name IN ('t1', {self._build_value(repr(name), name)})",
            lambda: f"tenant_uuid = {self._build_value(build_tenant_uuid(str(tenant)), uuid)}",
            lambda: "tenant = getvariable('tenant')",
            lambda: "tenant = (SELECT tenant FROM limits)",
            lambda: "tenant IS NULL",
        ]
        return self._generator.choice(builders)()

    def build_time_condition(self, offset_seconds: int) -> str:
        generator = self._generator
        seconds = generator.randrange(INITIAL_SECONDS) + offset_seconds
        start = _START_TIME + timedelta(seconds=seconds)
        end = start + timedelta(hours=generator.choice([1, 24, 60]))

        def build_time(time: datetime) -> str:
            return self._build_value(f"TIMESTAMP '{time}'", time)

        builders: list[Callable[[], str]] = [
            *[lambda: ""] * 2,
            *[lambda: f"created_at >= {build_time(start)}"] * 2,
            *[lambda: f"created_at >= {build_time(start)} AND created_at < {build_time(end)}"] * 2,
            lambda: f"created_at < {build_time(start)}",
            lambda: f"created_at BETWEEN {build_time(start)} AND {build_time(end)}",
            lambda: f"created_at >= '{start}+00'::TIMESTAMPTZ::TIMESTAMP",
            lambda: "created_at > (SELECT max(created_at) FROM events) - INTERVAL 30 HOUR",
        ]
        return generator.choice(builders)()

    def build_value_condition(self, number: int) -> str:
        builders: list[Callable[[], str]] = [
            *[lambda: ""] * 6,
            lambda: f"status = {self._build_value(repr('paid'), 'paid')}",
            lambda: f"amount > {self._build_value(str(number * 100), number * 100)}",
            lambda: "(amount < 0 OR amount > 1000 OR status = 'new')",
            lambda: "amount <= (SELECT amount FROM limits)",
        ]
        return self._generator.choice(builders)()
