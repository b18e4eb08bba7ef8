"""The queries whose answers are compared. No answer depends on row order or on the time zone."""

from collections.abc import Iterator
from dataclasses import dataclass
from random import Random

from differential import tables
from differential.tables import Table
from differential.values import draw_value

_SORTABLE_TYPES = ("INTEGER", "BIGINT", "VARCHAR", "DATE", "TIMESTAMP")
_CHECKSUM = "SELECT count(*), sum(hash(source)), sum(hash(COLUMNS(*))) FROM {} AS source"
# Sequence values and `index_count` are omitted: the writer's reflect uncommitted transactions.
_CATALOG_COLUMNS = {
    "schemas": "schema_name",
    "tables": "schema_name, table_name, comment, has_primary_key, column_count",
    "constraints": "schema_name, table_name, constraint_type, constraint_column_names",
    "indexes": "schema_name, index_name, table_name, is_unique, expressions",
    "triggers": "schema_name, trigger_name, table_name, sql",
    "views": "schema_name, view_name, sql",
    "sequences": "schema_name, sequence_name, increment_by",
}
_CATALOG_QUERY = (
    "SELECT {} FROM duckdb_{}() WHERE database_name = current_database() {} ORDER BY ALL"
)
_CATALOG_QUERIES = [
    *(_CATALOG_QUERY.format(columns, name, "") for name, columns in _CATALOG_COLUMNS.items()),
    _CATALOG_QUERY.format(
        "schema_name, table_name, column_index, column_name, data_type, is_nullable, "
        # A storage format before 2.0 stores these aliases in an expression.
        "column_default.replace('TIMESTAMP_US', 'TIMESTAMP')"
        ".replace('TIMESTAMPTZ', 'TIMESTAMP WITH TIME ZONE'), comment",
        "columns",
        "AND starts_with(table_name, 'table_')",
    ),
    _CATALOG_QUERY.format("type_name, labels", "types", "AND NOT internal"),
]
# It takes as long as all other probes together.
_MACRO_CATALOG_QUERY = _CATALOG_QUERY.format(
    "function_name, function_type, macro_definition", "functions", "AND NOT internal"
)
_MACRO_CATALOG_PROBABILITY = 0.05


@dataclass(frozen=True)
class Probe:
    """`query` must return what the writer returned for `oracle_query`, or else for `query`."""

    query: str
    oracle_query: str | None = None


def draw_probes(generator: Random, existing_tables: list[Table]) -> Iterator[Probe]:
    """Yield the probes of one version. Those of views and macros that do not exist will fail."""
    yield from map(Probe, _CATALOG_QUERIES)
    if generator.random() < _MACRO_CATALOG_PROBABILITY:
        yield Probe(_MACRO_CATALOG_QUERY)
    for source in (*tables.VIEW_NAMES, f"{tables.TABLE_MACRO_NAME}(500)"):
        yield Probe(_CHECKSUM.format(source))
    for name in tables.MACRO_NAMES:
        yield Probe(f"SELECT {name}(3)")
    for table in existing_tables:
        yield from _draw_table_probes(generator, table)


def _draw_table_probes(generator: Random, table: Table) -> Iterator[Probe]:
    yield Probe(_CHECKSUM.format(table.name))
    yield Probe(f"SELECT count(*), min(id), max(id) FROM {table.name}")
    name, column_type = table.draw_column(generator)
    yield Probe(f"SELECT count({name}), hash(min({name})), hash(max({name})) FROM {table.name}")
    ids = generator.sample(range(tables.ID_LIMIT), 20)
    conditions = [
        *(f"id = {row_id}" for row_id in ids[:4]),
        f"id IN {tuple(ids)}",
        f"id BETWEEN {ids[0]} AND {ids[0] + 50}",
        f"{name} IS NULL",
    ]
    name, column_type = table.draw_column(generator, *_SORTABLE_TYPES)
    sort_columns = ["id"]
    if column_type in _SORTABLE_TYPES:
        conditions.append(f"{name} = {draw_value(generator, column_type, ids[0])}")
        sort_columns.append(name)
    for condition in conditions:
        yield Probe(
            f"SELECT count(*), sum(hash(source)) FROM {table.name} AS source WHERE {condition}"
        )
    for column in sort_columns:
        for order in ("ASC", "DESC"):
            yield _build_top_probe(table, column, order, generator.choice([1, 1, 10]))


def _build_top_probe(table: Table, column: str, order: str, limit: int) -> Probe:
    """DuckDB 2.0.1 can prune the wrong row groups for a LIMIT, so the oracle sorts a list."""
    sorted_list = f"list_sort(list({column}), '{order}', 'NULLS LAST')"
    return Probe(
        f"SELECT {column} FROM {table.name} ORDER BY {column} {order} NULLS LAST LIMIT {limit}",
        f"SELECT unnest({sorted_list}[:{limit}]) FROM {table.name}",
    )
