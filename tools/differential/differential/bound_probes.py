"""Probes at the bounds of row groups, where a stale zone map first gives a wrong answer.

A filter on a random value rarely selects the one row that is outside the range of its zone.
"""

from collections.abc import Iterator
from random import Random

from duckdb import DuckDBPyConnection

from differential.probes import Probe, build_aggregate_probe
from differential.tables import Table
from differential.values import SORTABLE_TYPES
from pailfs.sql import quote_string

# A table with fewer row groups has no zones.
_MIN_ROW_GROUP_COUNT = 4
_MAX_CHANGED_BOUND_COUNT = 4

# The name of a column, and a SQL literal of its type.
_Bound = tuple[str, str]


class BoundProbes:
    """Remembers the minimum and the maximum of each column in each run of `row_group_size` rows."""

    def __init__(self, connection: DuckDBPyConnection, row_group_size: int) -> None:
        self._connection = connection
        self._row_group_size = row_group_size
        self._bounds_by_table: dict[str, set[tuple[int, _Bound]]] = {}

    def draw_probes(self, generator: Random, tables: list[Table]) -> Iterator[Probe]:
        """Yield probes of each column's extremes, and of bounds that the last call lacked."""
        for table in tables:
            if table.row_count > (_MIN_ROW_GROUP_COUNT - 1) * self._row_group_size:
                yield from self._draw_table_probes(generator, table)

    def _draw_table_probes(self, generator: Random, table: Table) -> Iterator[Probe]:
        columns = {"id": "BIGINT"} | {
            name: kind for name, kind in table.column_types.items() if kind in SORTABLE_TYPES
        }
        # The optimizer answers these from statistics only if it can do so for every aggregate.
        yield build_aggregate_probe(table, ["count(*)"], None)
        for name in columns:
            yield build_aggregate_probe(table, [f"min({name})", f"max({name})"], None)
        conditions = []
        for operator, aggregate in (("<=", "min"), (">=", "max")):
            for _, (name, value) in sorted(self._read_bounds(table, columns, aggregate, "0")):
                conditions.append(f"{name} {generator.choice(['=', operator])} {value}")
        row_group = f"rowid // {self._row_group_size}"
        bounds = self._read_bounds(table, columns, "min", row_group)
        bounds |= self._read_bounds(table, columns, "max", row_group)
        changed = sorted(bounds - self._bounds_by_table.get(table.name, set()))
        self._bounds_by_table[table.name] = bounds
        sample = generator.sample(changed, min(len(changed), _MAX_CHANGED_BOUND_COUNT))
        conditions += [f"{name} = {value}" for _, (name, value) in sample]
        for condition in conditions:
            yield build_aggregate_probe(table, ["count(*)", "sum(id)"], condition)
        yield from _build_row_number_probes(table)

    def _read_bounds(
        self, table: Table, columns: dict[str, str], aggregate: str, group: str
    ) -> set[tuple[int, _Bound]]:
        """Return each value of the expression `group` with each column's `aggregate` in it."""
        # The optimizer cannot evaluate an aggregate with a volatile filter from statistics.
        values = [f"({aggregate}({name}) FILTER (random() >= 0))::VARCHAR" for name in columns]
        query = f"SELECT {group}, {', '.join(values)} FROM {table.name} GROUP BY ALL"
        return {
            (index, (name, f"{quote_string(text)}::{kind}"))
            for index, *texts in self._connection.execute(query).fetchall()
            for (name, kind), text in zip(columns.items(), texts, strict=True)
            if text is not None
        }


def _build_row_number_probes(table: Table) -> Iterator[Probe]:
    """A row number also counts the rows that a filter, a join or a top-N then discards."""
    source = f"(SELECT id, row_number() OVER () AS number FROM {table.name})"
    expected = f"(SELECT max(number) FILTER (id = {table.max_id}) FROM {source})"
    for selection in (
        f"WHERE id = {table.max_id} ORDER BY number DESC",
        f"JOIN (SELECT max(id) AS id FROM {table.name}) USING (id) ORDER BY number DESC",
        "ORDER BY id DESC, number DESC",
    ):
        yield Probe(
            f"SELECT (SELECT number FROM {source} {selection} LIMIT 1) = {expected}", "SELECT true"
        )
