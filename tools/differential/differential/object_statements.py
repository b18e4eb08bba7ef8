"""Random DDL on other objects than tables, and settings. Names resolve in the current schema."""

from random import Random

from differential import tables, values
from differential.data_statements import StatementBuilder, draw_filter
from differential.tables import Table

_TRIGGER_NAME_COUNT = 2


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


def _build_view_comment(generator: Random, _table: Table) -> str:
    name = generator.choice(tables.VIEW_NAMES)
    return f"COMMENT ON COLUMN {name}.id IS 'comment {generator.randrange(100)}'"


def _build_trigger(generator: Random, table: Table) -> str:
    name = f"trigger_{generator.randrange(_TRIGGER_NAME_COUNT)}"
    if generator.random() < 0.5:
        return f"DROP TRIGGER {name} ON {table.name}"
    return f"""CREATE {generator.choice(["", "OR REPLACE"])} TRIGGER {name}
        AFTER {generator.choice(["INSERT", "UPDATE", "DELETE"])} ON {table.name} FOR EACH STATEMENT
        DELETE FROM {generator.choice(tables.TABLE_NAMES)} WHERE {draw_filter(generator)}"""


def _build_transition_trigger(generator: Random, table: Table) -> str:
    name = f"trigger_{generator.randrange(_TRIGGER_NAME_COUNT)}"
    event, state = generator.choice([("INSERT", "NEW"), ("UPDATE", "NEW"), ("DELETE", "OLD")])
    action = f"DELETE FROM {generator.choice(tables.TABLE_NAMES)} WHERE id % 5 = 0 AND"
    definition = generator.choice(
        [
            f"""AFTER {event} ON {table.name} REFERENCING {state} TABLE AS changed
                FOR EACH STATEMENT {action} id IN (SELECT id FROM changed)""",
            f"AFTER {event} ON {table.name} FOR EACH ROW {action} id = {state}.id",
            f"BEFORE {event} ON {table.name} FOR EACH STATEMENT {action} {draw_filter(generator)}",
        ]
    )
    return f"CREATE OR REPLACE TRIGGER {name} {definition}"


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


def _build_time_zone(generator: Random, _table: Table) -> str:
    return f"SET TimeZone = '{generator.choice(values.TIME_ZONES)}'"


def _build_use(generator: Random, _table: Table) -> str:
    return f"USE {generator.choice(['main', *tables.SCHEMA_NAMES])}"


OBJECT_STATEMENTS: dict[str, tuple[float, StatementBuilder]] = {
    "view": (2, _build_view),
    "rename_view": (0.5, _build_rename_view),
    "view_comment": (0.5, _build_view_comment),
    "trigger": (1.5, _build_trigger),
    "transition_trigger": (1, _build_transition_trigger),
    "macro": (2, _build_macro),
    "schema": (1, _build_schema),
    "type": (1.5, _build_type),
    "sequence": (2.5, _build_sequence),
    "time_zone": (3, _build_time_zone),
    "use": (3, _build_use),
}
