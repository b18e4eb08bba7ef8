"""Converts Python values to SQL text."""

from typing import Any, TypeAlias

import duckdb

from .errors import raise_converted

SettingValue: TypeAlias = str | bool | int | float | list[str]


def quote_string(text: str) -> str:
    """Returns `text` as a string literal."""
    return "'" + text.replace("'", "''") + "'"


def quote_identifier(name: str) -> str:
    """Returns `name` as a delimited identifier."""
    return '"' + name.replace('"', '""') + '"'


def fetch_value(connection: duckdb.DuckDBPyConnection, expression: str) -> Any:
    """Returns the value of `expression`, and leaves no result or transaction open."""
    try:
        return connection.execute(f"SELECT {expression}").fetchall()[0][0]
    except duckdb.Error as error:
        raise_converted(error)


def parse_boolean(connection: duckdb.DuckDBPyConnection, value: SettingValue) -> bool:
    """Returns `value` as DuckDB reads a Boolean setting, or raises DuckDB's error."""
    return bool(fetch_value(connection, f"{quote_string(str(value))}::BOOLEAN"))
