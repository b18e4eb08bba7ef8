"""Random DML. Each builder returns one statement on `table`, which the writer may refuse."""

from collections.abc import Callable, Sequence
from random import Random

from differential.tables import ID_LIMIT, SEQUENCE_NAMES, Table
from differential.values import (
    SORTABLE_TYPES,
    draw_nullable_value,
    draw_outlier,
    draw_unrepeatable_value,
    draw_value,
)

StatementBuilder = Callable[[Random, Table], str]

# Above the size of a row group, DuckDB writes the blocks before the commit, and logs references.
_BULK_ROW_COUNTS = (3_000, 10_000, 130_000)
_BULK_ID_LIMIT = 10**9


def draw_filter(generator: Random) -> str:
    """Return a condition on `id` that selects one row, a range, or scattered rows."""
    start = generator.randrange(ID_LIMIT)
    return generator.choice(
        [
            f"id = {start}",
            f"id BETWEEN {start} AND {start + generator.randrange(300)}",
            f"id % {generator.choice([7, 31, 101])} = {start % 7}",
            f"id >= {start} AND id % 3 = 0",
        ]
    )


def build_row_query(generator: Random, column_types: dict[str, str], ids: range) -> str:
    """Return a query of one row for each of `ids`, with random values in `column_types`."""
    values = [
        f"{draw_nullable_value(generator, column_type, 'range')} AS {name}"
        for name, column_type in column_types.items()
    ]
    return f"SELECT {', '.join(['range AS id', *values])} FROM range({ids.start}, {ids.stop})"


def _draw_rows(generator: Random, table: Table) -> str:
    start = generator.randrange(ID_LIMIT)
    ids = range(start, start + generator.choice([1, 1, 3, 20, 200]))
    columns = {name: kind for name, kind in table.column_types.items() if generator.random() < 0.85}
    return build_row_query(generator, columns, ids)


def _draw_assignment(generator: Random, table: Table, number: str) -> str:
    name, column_type = table.draw_column(generator)
    return f"{name} = {draw_nullable_value(generator, column_type, number)}"


def _build_insert(generator: Random, table: Table) -> str:
    return f"""INSERT INTO {table.name} BY NAME FROM ({_draw_rows(generator, table)})
        WHERE id NOT IN (SELECT id FROM {table.name}) OR {generator.random() < 0.2}"""


def _build_bulk_insert(generator: Random, table: Table) -> str:
    start = generator.randrange(ID_LIMIT, _BULK_ID_LIMIT)
    ids = range(start, start + generator.choice(_BULK_ROW_COUNTS))
    return f"INSERT INTO {table.name} BY NAME {build_row_query(generator, table.column_types, ids)}"


def _build_append(generator: Random, table: Table, counts: Sequence[int] = (1, 50, 2_500)) -> str:
    start = table.max_id + 1
    ids = range(start, start + generator.choice(counts))
    return f"INSERT INTO {table.name} BY NAME {build_row_query(generator, table.column_types, ids)}"


def _build_null_insert(generator: Random, table: Table) -> str:
    start = table.max_id + 1
    stop = start + generator.choice([100, 2_500, 5_000])
    return f"INSERT INTO {table.name} (id) FROM range({start}, {stop})"


def _build_id_fill(_generator: Random, table: Table) -> str:
    """An index that still has a deleted key refuses this."""
    return (
        f"INSERT INTO {table.name} (id) FROM range({ID_LIMIT}) EXCEPT SELECT id FROM {table.name}"
    )


def _build_sequence_insert(generator: Random, table: Table) -> str:
    """The values are not stored, because a takeover may repeat those of a rolled-back statement."""
    return f"""INSERT INTO {table.name} (id) SELECT {table.max_id + 1} + range FROM range(3)
        WHERE nextval('{generator.choice(SEQUENCE_NAMES)}') > 0"""


def _build_upsert(generator: Random, table: Table) -> str:
    target = f"INTO {table.name} BY NAME {_draw_rows(generator, table)}"
    assignment = _draw_assignment(generator, table, "excluded.id")
    return generator.choice(
        [
            f"INSERT OR REPLACE {target}",
            f"INSERT OR IGNORE {target}",
            f"INSERT {target} ON CONFLICT (id) DO UPDATE SET {assignment}",
        ]
    )


def _build_merge(generator: Random, table: Table) -> str:
    return f"""MERGE INTO {table.name} AS target USING ({_draw_rows(generator, table)}) AS source
        ON target.id = source.id
        WHEN MATCHED AND source.id % 4 = 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET {_draw_assignment(generator, table, "source.id")}
        WHEN NOT MATCHED THEN INSERT BY NAME"""


def _build_update(generator: Random, table: Table) -> str:
    condition = draw_filter(generator) if generator.random() < 0.9 else "true"
    return f"UPDATE {table.name} SET {_draw_assignment(generator, table, 'id')} WHERE {condition}"


def _build_outlier_update(generator: Random, table: Table, row_id: int | None = None) -> str:
    """Moves one row outside the range of each sortable column, and so outside its zone's."""
    assignments = [
        f"{name} = {draw_outlier(generator, name, column_type, table.name)}"
        for name, column_type in table.column_types.items()
        if column_type in SORTABLE_TYPES
    ]
    min_id = generator.randrange(ID_LIMIT) if row_id is None else row_id
    return f"""UPDATE {table.name} SET {", ".join(assignments or ["id = id"])}
        WHERE id = (SELECT min(id) FROM {table.name} WHERE id >= {min_id})"""


def _build_null_update(generator: Random, table: Table) -> str:
    name, column_type = table.draw_column(generator, "VARCHAR")
    value = draw_value(generator, column_type, "id")
    return f"""UPDATE {table.name} SET {name} = CASE WHEN {name} IS NULL THEN {value} END
        WHERE {draw_filter(generator)}"""


def _build_null_fill(generator: Random, table: Table) -> str:
    name, column_type = table.draw_column(generator, "VARCHAR")
    value = draw_value(generator, column_type, "id")
    return f"UPDATE {table.name} SET {name} = {value} WHERE {name} IS NULL"


def _build_unrepeatable_update(generator: Random, table: Table) -> str:
    name, column_type = table.draw_column(generator)
    value = draw_unrepeatable_value(generator, column_type)
    return f"UPDATE {table.name} SET {name} = {value} WHERE {draw_filter(generator)}"


def _build_key_update(generator: Random, table: Table) -> str:
    """Whether a key conflicts with one that is updated too depends on the order of the rows."""
    new_id = f"id + {generator.randrange(1, ID_LIMIT)}"
    return f"""UPDATE {table.name} SET id = {new_id}
        WHERE {draw_filter(generator)} AND {new_id} NOT IN (SELECT id FROM {table.name})"""


def _build_delete(generator: Random, table: Table) -> str:
    extreme_id = f"id = (SELECT {generator.choice(['min', 'max'])}(id) FROM {table.name})"
    return (
        f"DELETE FROM {table.name} WHERE {generator.choice([draw_filter(generator), extreme_id])}"
    )


def _build_extreme_delete(generator: Random, table: Table) -> str:
    name, _ = table.draw_column(generator, "BIGINT")
    return f"""DELETE FROM {table.name} WHERE id IN (SELECT unnest(
        [min(id), arg_min(id, {name}), arg_max(id, {name})]) FROM {table.name})"""


def _build_dense_delete(generator: Random, table: Table) -> str:
    """Leaves so few rows in adjacent row groups of 2,048 rows that a checkpoint merges them."""
    start = generator.randrange(ID_LIMIT)
    return f"DELETE FROM {table.name} WHERE id BETWEEN {start} AND {start + 6_000} AND id % 9 > 0"


def build_bulk_delete(generator: Random, table: Table) -> str:
    """Return a statement that deletes all or nearly all rows of the bulk inserts."""
    condition = generator.choice(["true", "id % 500 > 0"])
    return f"DELETE FROM {table.name} WHERE id >= {ID_LIMIT} AND {condition}"


def _build_returning(generator: Random, table: Table) -> str:
    build_change = generator.choice([_build_insert, _build_upsert, _build_update, _build_delete])
    return f"{build_change(generator, table)} RETURNING id, hash({table.draw_column(generator)[0]})"


def _build_copy(generator: Random, table: Table) -> str:
    start = table.max_id + 1
    ids = range(start, start + generator.choice([20, *_BULK_ROW_COUNTS]))
    columns = ", ".join(["id", *table.column_types])
    return f"""COPY ({build_row_query(generator, table.column_types, ids)}) TO 'rows.csv';
        COPY {table.name} ({columns}) FROM 'rows.csv' (HEADER, AUTO_DETECT false)"""


def _build_vacuum(generator: Random, table: Table) -> str:
    return f"VACUUM {generator.choice(['', 'ANALYZE'])} {table.name}"


def _build_truncate(_generator: Random, table: Table) -> str:
    return f"TRUNCATE {table.name}"


# The weight and the builder of each kind of statement.
DATA_STATEMENTS: dict[str, tuple[float, StatementBuilder]] = {
    "insert": (20, _build_insert),
    "bulk_insert": (1.5, _build_bulk_insert),
    "append": (4, _build_append),
    "long_append": (0, lambda generator, table: _build_append(generator, table, [9_000])),
    "null_insert": (0.5, _build_null_insert),
    "fill_ids": (0.5, _build_id_fill),
    "fill_nulls": (1, _build_null_fill),
    "sequence_insert": (2, _build_sequence_insert),
    "upsert": (6, _build_upsert),
    "merge": (6, _build_merge),
    "update": (10, _build_update),
    "outlier_update": (0, _build_outlier_update),
    "first_row_update": (0, lambda generator, table: _build_outlier_update(generator, table, 0)),
    "null_update": (8, _build_null_update),
    "unrepeatable_update": (2, _build_unrepeatable_update),
    "key_update": (2, _build_key_update),
    "delete": (10, _build_delete),
    "extreme_delete": (0, _build_extreme_delete),
    "dense_delete": (0, _build_dense_delete),
    "bulk_delete": (1, build_bulk_delete),
    "truncate": (0.3, _build_truncate),
    "returning": (6, _build_returning),
    "copy": (2, _build_copy),
    "vacuum": (1, _build_vacuum),
}
