"""The queries whose answers are compared. No answer depends on row order or on the time zone."""

from collections.abc import Iterator
from dataclasses import dataclass
from random import Random

from differential import tables
from differential.tables import Table
from differential.values import SORTABLE_TYPES, draw_value

_PROBED_TABLE_COUNT = 3
# Sequence values and `index_count` are omitted: the writer's reflect uncommitted transactions.
_CATALOG_COLUMNS = {
    "schemas": "schema_name",
    "tables": "schema_name, table_name, comment, has_primary_key, column_count",
    "constraints": "schema_name, table_name, constraint_type, constraint_column_names",
    "indexes": "schema_name, index_name, table_name, is_unique, expressions, comment",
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
        ".replace('TIMESTAMPTZ', 'TIMESTAMP WITH TIME ZONE')"
        ".replace('TIMETZ', 'TIME WITH TIME ZONE'), comment",
        "columns",
        "AND NOT starts_with(table_name, 'view_')",
    ),
    _CATALOG_QUERY.format("schema_name, type_name, labels, comment", "types", "AND NOT internal"),
]
# It takes as long as all other probes together.
_MACRO_CATALOG_QUERY = _CATALOG_QUERY.format(
    "schema_name, function_name, function_type, macro_definition", "functions", "AND NOT internal"
)
_MACRO_CATALOG_PROBABILITY = 0.05


@dataclass(frozen=True)
class Probe:
    """`query` must return what the writer returned for `oracle_query`, or else for `query`.

    An `oracle_query` reads every row, so it shares no fault of an index or of row group pruning.
    """

    query: str
    oracle_query: str | None = None
    may_fail: bool = False


def build_checksum_query(source: str) -> str:
    """Return a query whose answer depends on every value of `source`."""
    return f"SELECT count(*), sum(hash(source)), sum(hash(COLUMNS(*))) FROM {source} AS source"


def draw_probes(
    generator: Random, existing_tables: list[Table], has_offsets: bool
) -> Iterator[Probe]:
    """Yield the probes of one version."""
    # `duckdb_constraints()` fails if a CHECK needs a macro of another schema or session.
    yield from (Probe(query, may_fail="constraints" in query) for query in _CATALOG_QUERIES)
    if generator.random() < _MACRO_CATALOG_PROBABILITY:
        yield Probe(_MACRO_CATALOG_QUERY)
    schema = generator.choice(["main", *tables.SCHEMA_NAMES])
    for source in (*tables.VIEW_NAMES, f"{tables.TABLE_MACRO_NAME}(500)"):
        yield Probe(build_checksum_query(f"{schema}.{source}"), may_fail=True)
    for name in (*tables.MACRO_NAMES, tables.KEY_MACRO_NAME):
        yield Probe(f"SELECT {schema}.{name}(3)", may_fail=True)
    for table in existing_tables:
        yield Probe(build_checksum_query(table.name))
    for table in generator.sample(existing_tables, min(len(existing_tables), _PROBED_TABLE_COUNT)):
        yield from _draw_filter_probes(generator, table)
        yield from _draw_order_probes(generator, table, has_offsets)


def _draw_filter_probes(generator: Random, table: Table) -> Iterator[Probe]:
    ids = generator.sample(range(tables.ID_LIMIT), 20)
    recent_id = max(table.max_id - generator.choice([0, 10, 100, 3_000]), 0)
    is_recent = f"id >= {recent_id}"
    conditions = [
        f"id = {ids[1]}",
        f"id = {recent_id}",
        f"id IN {(*ids, recent_id)}",
        f"id BETWEEN {ids[0]} AND {ids[0] + 50}",
        f"id BETWEEN {recent_id - 50} AND {recent_id}",
        f"id < {ids[0] // 10} OR id > {recent_id}",
        f"id * 3 = {ids[2] * 3}",
    ]
    name, column_type = table.draw_column(generator, *SORTABLE_TYPES)
    if table.column_types:
        conditions.append(f"{table.draw_column(generator)[0]} IS NULL")
        name_of_any_type, _ = table.draw_column(generator)
        extremes = f"hash(min({name_of_any_type})), hash(max({name_of_any_type}))"
        yield Probe(f"SELECT count({name_of_any_type}), {extremes} FROM {table.name}")
    if name in table.column_types and column_type in SORTABLE_TYPES:
        value = draw_value(generator, column_type, generator.choice([ids[0], recent_id]))
        conditions.append(f"{name} = {value}")
        conditions.append(f"{name} {generator.choice(['<', '>='])} {value} AND {is_recent}")
    for condition in conditions:
        yield build_aggregate_probe(table, ["count(*)", "sum(hash(source))"], condition)
    for scope in (None, is_recent):
        yield build_aggregate_probe(table, ["count(*)", "min(id)", "max(id)"], scope)


def build_aggregate_probe(table: Table, aggregates: list[str], condition: str | None) -> Probe:
    """Return a probe of `aggregates` over the rows of `table` that satisfy `condition`."""
    source = f"FROM {table.name} AS source"
    # The optimizer cannot evaluate a volatile condition from statistics.
    oracle_filter = f"FILTER (if(random() >= 0, {condition or 'true'}, NULL))"
    return Probe(
        f"SELECT {', '.join(aggregates)} {source} {f'WHERE {condition}' if condition else ''}",
        f"SELECT {', '.join(f'{aggregate} {oracle_filter}' for aggregate in aggregates)} {source}",
    )


def _draw_order_probes(generator: Random, table: Table, has_offsets: bool) -> Iterator[Probe]:
    name, column_type = table.draw_column(generator, *SORTABLE_TYPES)
    is_sortable = name in table.column_types and column_type in SORTABLE_TYPES
    for column in ("id", name) if is_sortable else ("id",):
        for direction in ("ASC", "DESC"):
            order = f"{column} {direction} NULLS {generator.choice(['FIRST', 'LAST'])}"
            limit = generator.choice([1, 1, 10])
            yield _build_page_probe(column, table.name, order, limit, 0)
            if has_offsets:
                order += f", id {generator.choice(['ASC', 'DESC'])}"
                offset = generator.randrange(table.row_count + 1)
                yield _build_page_probe("id", table.name, order, limit, offset)
    if has_offsets:
        source = f"(SELECT id, unnest([1, 2]) FROM {table.name})"
        yield _build_page_probe("id", source, "id", 3, generator.randrange(2 * table.row_count + 1))
        offset = generator.randrange(table.row_count + 1)
        page = f"list(id ORDER BY id)[{offset + 1}:{offset} + count(*) // 100]"
        yield Probe(
            f"SELECT id FROM {table.name} ORDER BY id LIMIT 1% OFFSET {offset}",
            f"SELECT unnest({page}) FROM {table.name}",
        )


def _build_page_probe(column: str, source: str, order: str, limit: int, offset: int) -> Probe:
    page = f"list({column} ORDER BY {order})[{offset + 1}:{offset + limit}]"
    offset_clause = f"OFFSET {offset}" if offset else ""
    return Probe(
        f"SELECT {column} FROM {source} ORDER BY {order} LIMIT {limit} {offset_clause}",
        f"SELECT unnest({page}) FROM {source}",
    )
