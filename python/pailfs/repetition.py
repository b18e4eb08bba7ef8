"""Whether a reader may run a failed query again."""

import json
import re
from collections.abc import Iterator
from types import FrameType
from typing import Any

import duckdb

from .cursor import Cursor

# Other table functions can read a pipe or an Arrow stream, which the failed execution has consumed.
_REPEATABLE_FUNCTION_PREFIXES = (
    "DUCKDB_",
    "GENERATE_SERIES",
    "PAILFS_",
    "PANDAS_SCAN",
    "PARQUET_SCAN",
    "RANGE",
    "READ_PARQUET",
    "UNNEST",
)
# DuckDB runs the subquery of `PIVOT ... IN (subquery)` in its binder, so no plan shows that input.
_PIVOT_WITH_VALUES = re.compile(r"\bPIVOT.*\bIN\b", re.IGNORECASE | re.DOTALL)


def is_repeatable(
    cursor: Cursor, caller: FrameType, query: str | duckdb.Statement, parameters: object
) -> bool:
    """Returns false if `query` can have changed another database, or consumed an input."""
    statements = cursor.extract_statements(query) if isinstance(query, str) else [query]
    if any(statement.type != duckdb.StatementType.SET for statement in statements[:-1]):
        return False
    # The settings must not remain on `cursor`, which repeats them.
    with cursor.cursor() as trial_cursor:
        try:
            for statement in statements[:-1]:
                if not _has_repeatable_inputs(trial_cursor, caller, statement, None):
                    return False
                trial_cursor._call_from(caller, "sql", statement)
            return _has_repeatable_inputs(trial_cursor, caller, statements[-1], parameters)
        except duckdb.Error:
            # The statement has no plan to show, or its input is already empty.
            return False


def _has_repeatable_inputs(
    cursor: Cursor, caller: FrameType, statement: duckdb.Statement, parameters: object
) -> bool:
    if _PIVOT_WITH_VALUES.search(statement.query):
        return False
    query = f"EXPLAIN (FORMAT JSON) {statement.query}"
    plans = dict(cursor._call_from(caller, "sql", query, params=parameters).fetchall())
    # `explain_output` can omit the only plan that names each function.
    if "physical_plan" not in plans:
        return False
    names = _list_table_functions(json.loads(plans["physical_plan"]))
    return all(name.startswith(_REPEATABLE_FUNCTION_PREFIXES) for name in names)


def _list_table_functions(operators: list[dict[str, Any]]) -> Iterator[str]:
    for operator in operators:
        if "Function" in operator["extra_info"]:
            yield operator["extra_info"]["Function"]
        yield from _list_table_functions(operator["children"])
