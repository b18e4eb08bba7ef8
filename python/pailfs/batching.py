"""Decides whether the statements of an `executemany` may share one transaction.

They may if no value depends on the transaction, as `now()` does, and if nothing remains of an
attempt that is rolled back, as a call of `nextval` does. In doubt, each statement commits alone.
"""

import re

import duckdb

_NAME = r'(?:\w+|"(?:[^"]|"")+")'
_STATEMENT_PATTERN = re.compile(
    rf"\s*(?:insert\s+(?:or\s+\w+\s+)?into|update|delete\s+from)\s+"
    rf"(?:{_NAME}\.)*(?P<table>{_NAME})(?P<rest>[^;]*);?\s*",
    re.IGNORECASE,
)
# A function call, a function without parentheses, a view that can hide one, or a comment.
_EXPRESSION_PATTERN = re.compile(
    r"""(?:\b(?!(?:values|in|and|or|not|where|conflict|cast)\b)\w+|")\s*\(|--|/\*"""
    r"|\b(?:current_\w+|localtime\w*|select|from|using|returning)\b",
    re.IGNORECASE,
)
_HIDDEN_EXPRESSIONS_QUERY = """
    SELECT column_default FROM duckdb_columns()
        WHERE lower(table_name) = lower($table) AND column_default IS NOT NULL
    UNION ALL SELECT expression FROM duckdb_constraints()
        WHERE lower(table_name) = lower($table) AND expression IS NOT NULL
    UNION ALL SELECT 'trigger()' FROM duckdb_triggers()"""


def can_share_transaction(connection: duckdb.DuckDBPyConnection, query: object) -> bool:
    """Returns true only for a plain INSERT, UPDATE or DELETE outside a transaction."""
    match = _STATEMENT_PATTERN.fullmatch(query) if isinstance(query, str) else None
    if match is None or _EXPRESSION_PATTERN.search(match["rest"]):
        return False
    transaction_ids = [connection.execute("SELECT txid_current()").fetchall() for _ in range(2)]
    if transaction_ids[0] == transaction_ids[1]:
        return False
    table = match["table"].removeprefix('"').removesuffix('"').replace('""', '"')
    expressions = connection.execute(_HIDDEN_EXPRESSIONS_QUERY, {"table": table}).fetchall()
    return not any(_EXPRESSION_PATTERN.search(text) for (text,) in expressions)
