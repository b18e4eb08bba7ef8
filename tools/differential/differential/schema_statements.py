"""Random DDL and settings. Each builder returns one statement, which the writer may refuse."""

from random import Random

from differential import tables, values
from differential.data_statements import StatementBuilder, build_row_query, draw_filter
from differential.tables import Table

_COLUMN_NAME_COUNT = 12
_INDEX_NAME_COUNT = 6
_TRIGGER_NAME_COUNT = 2


def _draw_column_name(generator: Random) -> str:
    return f"column_{generator.randrange(_COLUMN_NAME_COUNT)}"


def _draw_constant(generator: Random, column_type: str) -> str:
    return values.draw_value(generator, column_type, generator.randrange(100))


def build_table_creation(generator: Random, name: str) -> list[str]:
    """Return the statements that create the table `name` with rows."""
    types = {f"column_{i}": values.draw_type(generator) for i in range(generator.randint(2, 5))}
    rows = build_row_query(generator, types, range(generator.choice([5, 1000, 2500])))
    if generator.random() < 0.3:
        return [f"CREATE OR REPLACE TABLE {name} AS {rows}"]
    key = generator.choice(["", "PRIMARY KEY", "PRIMARY KEY", "UNIQUE", "NOT NULL CHECK (id >= 0)"])
    if generator.random() < 0.1:
        key += f" REFERENCES {generator.choice(tables.TABLE_NAMES)} (id)"
    columns = [f"id BIGINT {key}", *(f"{column} {kind}" for column, kind in types.items())]
    if generator.random() < 0.15:
        columns.insert(1, f"{tables.GENERATED_COLUMN} BIGINT AS (id * 2)")
    return [
        f"CREATE OR REPLACE TABLE {name} ({', '.join(columns)})",
        f"INSERT INTO {name} BY NAME {rows}",
    ]


def _build_drop_table(generator: Random, table: Table) -> str:
    return f"DROP TABLE {table.name} {generator.choice(['', 'CASCADE'])}"


def _build_rename_table(generator: Random, table: Table) -> str:
    _, name = generator.choice(tables.TABLE_NAMES).split(".")
    return f"ALTER TABLE {table.name} RENAME TO {name}"


def _build_column_addition(generator: Random, table: Table, definition: str) -> str:
    condition = generator.choice(["", "IF NOT EXISTS"])
    name = _draw_column_name(generator)
    return f"ALTER TABLE {table.name} ADD COLUMN {condition} {name} {definition}"


def _build_add_column(generator: Random, table: Table) -> str:
    column_type = values.draw_type(generator)
    default = generator.choice(["", f"DEFAULT ({_draw_constant(generator, column_type)})"])
    return _build_column_addition(generator, table, f"{column_type} {default}")


def _build_add_unrepeatable_column(generator: Random, table: Table) -> str:
    column_type = generator.choice(values.UNREPEATABLE_TYPES)
    default = values.draw_unrepeatable_value(generator, column_type)
    return _build_column_addition(generator, table, f"{column_type} DEFAULT ({default})")


def _build_add_sequence_column(generator: Random, table: Table) -> str:
    sequence = generator.choice(tables.SEQUENCE_NAMES)
    return _build_column_addition(generator, table, f"BIGINT DEFAULT nextval('{sequence}')")


def _build_alter_column(generator: Random, table: Table) -> str:
    name, column_type = table.draw_column(generator)
    action = generator.choice(
        [
            f"DROP COLUMN {name}",
            f"DROP COLUMN {name}",
            f"RENAME COLUMN {name} TO {_draw_column_name(generator)}",
            f"ALTER {name} SET DEFAULT ({_draw_constant(generator, column_type)})",
            f"ALTER {name} SET DEFAULT ({values.draw_unrepeatable_value(generator, column_type)})",
            f"ALTER {name} DROP DEFAULT",
            f"ALTER {name} {generator.choice(['SET', 'DROP'])} NOT NULL",
        ]
    )
    return f"ALTER TABLE {table.name} {action}"


def _build_alter_field(generator: Random, table: Table) -> str:
    struct_types = [kind for kind in table.column_types.values() if kind.startswith("STRUCT")]
    name, _ = table.draw_column(generator, *struct_types)
    field, new_field = generator.sample("abc", 2)
    action = generator.choice(
        [
            f"ADD COLUMN {name}.c INTEGER",
            f"ADD COLUMN {name}.c VARCHAR DEFAULT 'field'",
            f"ADD COLUMN {name}.c DOUBLE DEFAULT random()",
            f"DROP COLUMN {name}.{field}",
            f"RENAME COLUMN {name}.{field} TO {new_field}",
        ]
    )
    return f"ALTER TABLE {table.name} {action}"


def _build_retype_column(generator: Random, table: Table) -> str:
    name, _ = table.draw_column(generator)
    column_type = values.draw_type(generator)
    value = values.draw_nullable_value(generator, column_type, "id")
    change = generator.choice(["VARCHAR", f"{column_type} USING {value}"])
    return f"ALTER TABLE {table.name} ALTER {name} TYPE {change}"


def _build_retype_temporal_column(generator: Random, table: Table) -> str:
    name, _ = table.draw_column(generator, *values.TEMPORAL_TYPES)
    return f"ALTER TABLE {table.name} ALTER {name} TYPE {generator.choice(values.TEMPORAL_TYPES)}"


def _build_retype_unrepeatable_column(generator: Random, table: Table) -> str:
    name, _ = table.draw_column(generator)
    column_type = generator.choice(values.UNREPEATABLE_TYPES)
    value = values.draw_unrepeatable_value(generator, column_type)
    return f"ALTER TABLE {table.name} ALTER {name} TYPE {column_type} USING {value}"


def _build_add_key(generator: Random, table: Table) -> str:
    return f"ALTER TABLE {table.name} ADD {generator.choice(['PRIMARY KEY', 'UNIQUE'])} (id)"


def _build_index(generator: Random, table: Table) -> str:
    name = f"index_{generator.randrange(_INDEX_NAME_COUNT)}"
    column, _ = table.draw_column(generator, "INTEGER", "VARCHAR")
    key = generator.choice(["id", "id", column, f"id, {column}", "(id % 100)"])
    return generator.choice(
        [
            f"CREATE INDEX {name} ON {table.name} ({key})",
            f"CREATE {generator.choice(['', 'UNIQUE'])} INDEX {name} ON {table.name} ({key})",
            f"DROP INDEX {name}",
        ]
    )


def _draw_creation_or_drop(generator: Random, kind: str, name: str, definition: str) -> str:
    if generator.random() < 0.25:
        return f"DROP {kind} {name} {generator.choice(['', 'CASCADE'])}"
    return f"CREATE {generator.choice(['', 'OR REPLACE'])} {kind} {name} {definition}"


def _build_view(generator: Random, table: Table) -> str:
    columns = generator.choice(["*", "id", f"id, {table.draw_column(generator)[0]}"])
    query = f"AS SELECT {columns} FROM {table.name} WHERE {draw_filter(generator)}"
    return _draw_creation_or_drop(generator, "VIEW", generator.choice(tables.VIEW_NAMES), query)


def _build_rename_view(generator: Random, _table: Table) -> str:
    return "ALTER VIEW {} RENAME TO {}".format(*generator.sample(tables.VIEW_NAMES, 2))


def _build_trigger(generator: Random, table: Table) -> str:
    name = f"trigger_{generator.randrange(_TRIGGER_NAME_COUNT)}"
    if generator.random() < 0.5:
        return f"DROP TRIGGER {name} ON {table.name}"
    return f"""CREATE {generator.choice(["", "OR REPLACE"])} TRIGGER {name}
        AFTER {generator.choice(["INSERT", "UPDATE", "DELETE"])} ON {table.name} FOR EACH STATEMENT
        DELETE FROM {generator.choice(tables.TABLE_NAMES)} WHERE {draw_filter(generator)}"""


def _build_macro(generator: Random, table: Table) -> str:
    name, definition = generator.choice(
        [
            (generator.choice(tables.MACRO_NAMES), f"(x) AS x * {generator.randrange(100)}"),
            (tables.TABLE_MACRO_NAME, f"(x) AS TABLE SELECT id FROM {table.name} WHERE id < x"),
        ]
    )
    return _draw_creation_or_drop(generator, "MACRO", name, definition)


def _build_schema(generator: Random, _table: Table) -> str:
    return _draw_creation_or_drop(generator, "SCHEMA", generator.choice(tables.SCHEMA_NAMES), "")


def _build_type(generator: Random, _table: Table) -> str:
    name = generator.choice(values.TYPE_NAMES)
    return _draw_creation_or_drop(generator, "TYPE", name, f"AS {values.ENUM_DEFINITION}")


def _build_sequence(generator: Random, _table: Table) -> str:
    options = f"INCREMENT {generator.randint(1, 5)} START {generator.randint(1, 1000)}"
    name = generator.choice(tables.SEQUENCE_NAMES)
    return _draw_creation_or_drop(generator, "SEQUENCE", name, options)


def _build_sequence_owner(generator: Random, table: Table) -> str:
    return f"ALTER SEQUENCE {generator.choice(tables.SEQUENCE_NAMES)} OWNED BY {table.name}"


def _build_comment(generator: Random, table: Table) -> str:
    column, _ = table.draw_column(generator)
    target = generator.choice([f"TABLE {table.name}", f"COLUMN {table.name}.{column}"])
    return f"COMMENT ON {target} IS 'comment {generator.randrange(100)}'"


def _build_time_zone(generator: Random, _table: Table) -> str:
    return f"SET TimeZone = '{generator.choice(values.TIME_ZONES)}'"


def _build_checkpoint_threshold(generator: Random, _table: Table) -> str:
    return f"SET checkpoint_threshold = '{generator.choice(['64KB', '1MB', '16MB', '1GB'])}'"


SCHEMA_STATEMENTS: dict[str, tuple[float, StatementBuilder]] = {
    "drop_table": (1.5, _build_drop_table),
    "rename_table": (0.7, _build_rename_table),
    "add_column": (2.5, _build_add_column),
    "add_unrepeatable_column": (1.5, _build_add_unrepeatable_column),
    "add_sequence_column": (0.5, _build_add_sequence_column),
    "alter_column": (6, _build_alter_column),
    "alter_field": (2, _build_alter_field),
    "retype_column": (2, _build_retype_column),
    "retype_temporal_column": (2, _build_retype_temporal_column),
    "retype_unrepeatable_column": (1, _build_retype_unrepeatable_column),
    "add_key": (1, _build_add_key),
    "index": (4, _build_index),
    "view": (2, _build_view),
    "rename_view": (0.5, _build_rename_view),
    "trigger": (1.5, _build_trigger),
    "macro": (2, _build_macro),
    "schema": (1, _build_schema),
    "type": (1.5, _build_type),
    "sequence": (2.5, _build_sequence),
    "sequence_owner": (1.5, _build_sequence_owner),
    "comment": (1, _build_comment),
    "time_zone": (3, _build_time_zone),
    "checkpoint_threshold": (0.7, _build_checkpoint_threshold),
}
