"""Random DDL on tables and indexes. Each builder returns one statement, which may be refused."""

from random import Random

from differential import tables, values
from differential.data_statements import StatementBuilder, build_row_query
from differential.tables import Table

_COLUMN_NAME_COUNT = 12
_INDEX_NAME_COUNT = 6
# With row groups of 2,048 rows, these are three zones and an incomplete last row group.
_ZONE_TABLE_ROW_COUNT = 13_000


def _draw_column_name(generator: Random) -> str:
    return f"column_{generator.randrange(_COLUMN_NAME_COUNT)}"


def _draw_constant(generator: Random, column_type: str) -> str:
    return values.draw_value(generator, column_type, generator.randrange(100))


def _draw_key_expression(generator: Random) -> str:
    """Return an injective expression of `id`. Some bind only in a schema or in a session."""
    expressions = {
        "id * 3": 2,
        "list_sort([id + 1, id])[1]": 2,
        f"{tables.KEY_MACRO_NAME}(id)": 4,
        f"{tables.SCHEMA_MACRO_NAME}(id)": 3,
        f"id + enum_code('on'::{tables.SCHEMA_TYPE_NAME})": 2,
        f"{tables.TEMPORARY_MACRO_NAME}(id)": 0.5,
    }
    return generator.choices(list(expressions), list(expressions.values()))[0]


def build_schema_creation(name: str) -> str:
    """Return the statements that create the schema `name` with its types and macros."""
    offset = ("main", *tables.SCHEMA_NAMES, tables.UNMIRRORED_SCHEMA).index(name)
    objects = [
        f"MACRO {name}.{tables.KEY_MACRO_NAME}(x) AS x + {offset}",
        *(f"TYPE {name}.{kind} AS {values.ENUM_DEFINITION}" for kind in values.TYPE_NAMES),
        f"SEQUENCE {name}.{tables.SEQUENCE_NAMES[0]}",
    ]
    if name != "main":
        objects.insert(0, f"SCHEMA {name}")
        objects.append(f"MACRO {name}.{tables.SCHEMA_MACRO_NAME}(x) AS x * 2")
        objects.append(f"TYPE {name}.{tables.SCHEMA_TYPE_NAME} AS ENUM('off', 'on')")
    return "; ".join(f"CREATE {item}" for item in objects)


def build_table_creation(generator: Random, name: str, may_reference: bool = True) -> list[str]:
    """Return the statements that create the table `name` with rows."""
    types = {f"column_{i}": values.draw_type(generator) for i in range(generator.randint(2, 5))}
    rows = build_row_query(generator, types, range(generator.choice([5, 1000, 1500, 2500])))
    if generator.random() < 0.3:
        return [f"CREATE OR REPLACE TABLE {name} AS {rows}"]
    key = generator.choice(
        ["", "", "PRIMARY KEY", "PRIMARY KEY", "UNIQUE", "NOT NULL CHECK (id >= 0)"]
    )
    if generator.random() < 0.3:
        key += f" CHECK ({_draw_key_expression(generator)} >= 0)"
    if may_reference and generator.random() < 0.1:
        key += f" REFERENCES {generator.choice(tables.TABLE_NAMES)} (id)"
    columns = [f"id BIGINT {key}", *(f"{column} {kind}" for column, kind in types.items())]
    if generator.random() < 0.15:
        columns.insert(1, f"{tables.GENERATED_COLUMN} BIGINT AS (id * 2)")
    return [
        f"CREATE OR REPLACE TABLE {name} ({', '.join(columns)})",
        f"INSERT INTO {name} BY NAME {rows}",
    ]


def build_zone_table_creation(generator: Random) -> str:
    """Return the statement that creates `ZONE_TABLE_NAME`, which no storage format refuses."""
    kinds = [*generator.sample(values.SORTABLE_TYPES, 2), values.STRUCT_TYPE]
    types = {f"column_{index}": kind for index, kind in enumerate(kinds, 1)}
    rows = build_row_query(generator, types, range(_ZONE_TABLE_ROW_COUNT))
    # The zones of `column_0` do not overlap, and no index answers its filters.
    return f"""CREATE OR REPLACE TABLE {tables.ZONE_TABLE_NAME} AS
        SELECT id, id * 2 AS column_0, * EXCLUDE (id) FROM ({rows})"""


def _build_special_table(generator: Random, table: Table) -> str:
    """Replaces `table` by one with a key that is not an integer, and a forced compression."""
    special_type = generator.choice(values.SPECIAL_TYPES)
    compression = generator.choice(["uncompressed", "zstd", "dict_fsst", "dictionary"])
    key_type = generator.choice(["VARCHAR", "DATE", "UUID"])
    columns = f"""id BIGINT USING COMPRESSION {generator.choice(["rle", "bitpacking"])},
        column_0 VARCHAR USING COMPRESSION {compression}, column_1 {special_type},
        column_2 {key_type} DEFAULT ({_draw_constant(generator, key_type)}),
        {generator.choice(["PRIMARY KEY", "UNIQUE"])} (column_2, id)"""
    return f"CREATE OR REPLACE TABLE {table.name} ({columns})"


def _build_special_column(generator: Random, table: Table) -> str:
    column_type = generator.choice(values.SPECIAL_TYPES)
    default = _draw_constant(generator, column_type)
    return _build_column_addition(generator, table, f"{column_type} DEFAULT ({default})")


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


def _build_add_unrepeatable_sequence_column(generator: Random, table: Table) -> str:
    sequence = generator.choice(tables.SEQUENCE_NAMES)
    return _build_column_addition(generator, table, f"BIGINT DEFAULT nextval('{sequence}')")


def _build_drop_column(generator: Random, table: Table) -> str:
    return f"ALTER TABLE {table.name} DROP COLUMN {table.draw_column(generator)[0]}"


def _build_drop_first_column(_generator: Random, table: Table) -> str:
    """Changes the index of each later column, by which a zone finds its statistics."""
    return f"ALTER TABLE {table.name} DROP COLUMN {next(iter(table.column_types), 'missing')}"


def _build_unrepeatable_default(generator: Random, table: Table) -> str:
    name, column_type = table.draw_column(generator)
    if column_type.startswith("STRUCT"):
        return f"ALTER TABLE {table.name} ADD COLUMN {name}.c DOUBLE DEFAULT random()"
    default = values.draw_unrepeatable_value(generator, column_type)
    return f"ALTER TABLE {table.name} ALTER {name} SET DEFAULT ({default})"


def _build_alter_column(generator: Random, table: Table) -> str:
    name, column_type = table.draw_column(generator)
    action = generator.choice(
        [
            f"RENAME COLUMN {name} TO {_draw_column_name(generator)}",
            f"ALTER {name} SET DEFAULT ({_draw_constant(generator, column_type)})",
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
    expression = f"({_draw_key_expression(generator)})"
    key = generator.choice(["id", column, f"id, {column}", "(id % 100)", expression, expression])
    return generator.choice(
        [
            f"CREATE INDEX {name} ON {table.name} ({key})",
            f"CREATE {generator.choice(['', 'UNIQUE'])} INDEX {name} ON {table.name} ({key})",
            f"DROP INDEX {table.schema}.{name}",
        ]
    )


def _build_unique_index(generator: Random, table: Table) -> str:
    name = f"index_{generator.randrange(_INDEX_NAME_COUNT)}"
    key = generator.choice(["id", f"({_draw_key_expression(generator)})"])
    return f"CREATE UNIQUE INDEX {name} ON {table.name} ({key})"


def _build_comment(generator: Random, table: Table) -> str:
    column, _ = table.draw_column(generator)
    target = generator.choice(
        [
            f"TABLE {table.name}",
            f"COLUMN {table.name}.{column}",
            f"COLUMN {table.name}.id",
            f"INDEX {table.schema}.index_{generator.randrange(_INDEX_NAME_COUNT)}",
            f"TYPE {table.schema}.{generator.choice(values.TYPE_NAMES)}",
        ]
    )
    return f"COMMENT ON {target} IS 'comment {generator.randrange(100)}'"


SCHEMA_STATEMENTS: dict[str, tuple[float, StatementBuilder]] = {
    "drop_table": (1.5, _build_drop_table),
    "rename_table": (0.7, _build_rename_table),
    "add_column": (2.5, _build_add_column),
    "add_unrepeatable_column": (1.5, _build_add_unrepeatable_column),
    "add_unrepeatable_sequence_column": (0.5, _build_add_unrepeatable_sequence_column),
    "drop_column": (2, _build_drop_column),
    "drop_first_column": (0, _build_drop_first_column),
    "unrepeatable_default": (1, _build_unrepeatable_default),
    "alter_column": (4, _build_alter_column),
    "alter_field": (2, _build_alter_field),
    "retype_column": (2, _build_retype_column),
    "retype_temporal_column": (2, _build_retype_temporal_column),
    "retype_unrepeatable_column": (1, _build_retype_unrepeatable_column),
    "add_key": (1, _build_add_key),
    "index": (4, _build_index),
    "unique_index": (1, _build_unique_index),
    "comment": (3, _build_comment),
    "special_table": (1, _build_special_table),
    "special_column": (3, _build_special_column),
}
