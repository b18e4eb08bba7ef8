"""Decides whether the statements of an `executemany` may share a transaction on a private cursor.

They may if no value depends on the transaction, as `now()` does, or on the connection, as a
temporary table does, and if nothing remains of an attempt that is rolled back, as a call of
`nextval` does. In doubt, each statement commits alone.

Queries here use relations, because another thread can replace the result of `execute`.
"""

import re

import duckdb

from .sql import quote_identifier, quote_string

_QUOTED_NAME = r'"(?:[^"]|"")+"'
_NAME = rf"(?:\w+|{_QUOTED_NAME})"
_STATEMENT_PATTERN = re.compile(
    rf"\s*(?:insert\s+(?:or\s+\w+\s+)?into|update|delete\s+from)\s+"
    rf"(?:{_NAME}\s*\.\s*)*(?P<table>{_NAME})(?P<rest>.*)",
    re.IGNORECASE | re.DOTALL,
)
# The three forms of string literal, and a quoted name.
_QUOTED_PATTERN = re.compile(
    rf"\be'(?:[^'\\]|\\.|'')*'|'[^']*'|(?<![\w$])(\$(?!\d)\w*\$).*?\1|{_QUOTED_NAME}",
    re.IGNORECASE | re.DOTALL,
)
# These functions need no parentheses, and their names can be quoted.
_CLOCK_FUNCTION = r"current_(?:date|time|timestamp)|localtime|localtimestamp"
# A type or an alias before a parenthesis, and the FROM of a comparison.
_PLAIN_SYNTAX_PATTERN = re.compile(
    r"(?:::\s*|\bas\s+)\w+(?=\s*\()|\bdistinct\s+from\b", re.IGNORECASE
)
_KEYWORD_BEFORE_PARENTHESIS = (
    "values|in|and|or|not|where|conflict|cast|try_cast|set|case|when|then|else|between|i?like|row"
    "|decimal|numeric|varchar|varying|struct"
)
# A function, a view that can hide one, a comment, or a second statement.
_EXPRESSION_PATTERN = re.compile(
    rf"\b(?!(?:{_KEYWORD_BEFORE_PARENTHESIS})\b)\w+\s*\(|--|/\*|;\s*\S"
    rf"|\b(?:{_CLOCK_FUNCTION}|select|from|table|using|returning)\b",
    re.IGNORECASE,
)
# Has a NULL for each trigger, and for each temporary object that the statement can refer to.
_HIDDEN_EXPRESSIONS_QUERY = """
    SELECT if(database_name = 'temp', NULL, column_default) FROM duckdb_columns()
        WHERE lower(table_name) = lower({table})
        AND (column_default IS NOT NULL OR database_name = 'temp')
    UNION ALL SELECT NULL FROM duckdb_types()
        WHERE database_name = 'temp' AND NOT internal AND contains(lower({rest}), lower(type_name))
    UNION ALL SELECT NULL FROM duckdb_triggers()"""
# `schema` follows from `search_path`.
_SETTINGS_QUERY = "SELECT name, value FROM duckdb_settings() WHERE name != 'schema'"
# DuckDB rounds a size when it shows it, so its copy can be slightly smaller. No size changes a row.
_SIZE_PATTERN = re.compile(r"\d+\.\d [KMGTP]iB")


def can_share_transaction(connection: duckdb.DuckDBPyConnection, query: object) -> bool:
    """Returns true only for a plain INSERT, UPDATE or DELETE outside a transaction."""
    match = _STATEMENT_PATTERN.fullmatch(query) if isinstance(query, str) else None
    if match is None or _has_expression(match["rest"]):
        return False
    # Replaces an unfinished result, beside which DuckDB refuses a relation, with a complete one.
    connection.executemany("SELECT ?", [[0]])
    transaction_ids = [connection.sql("SELECT txid_current()").fetchall() for _ in range(2)]
    if transaction_ids[0] == transaction_ids[1]:
        return False
    table = match["table"].removeprefix('"').removesuffix('"').replace('""', '"')
    expressions = connection.sql(
        _HIDDEN_EXPRESSIONS_QUERY.format(
            table=quote_string(table), rest=quote_string(match["rest"])
        )
    ).fetchall()
    return not any(text is None or _has_expression(text) for (text,) in expressions)


def try_copy_settings(source: duckdb.DuckDBPyConnection, target: duckdb.DuckDBPyConnection) -> bool:
    """Gives `target` the session settings of `source`, and returns whether all are now equal."""
    expected = _fetch_settings(source)
    differences = expected - _fetch_settings(target)
    try:
        # `enable_profiling` must precede `profiling_output`.
        for name, value in sorted(differences):
            target.execute(f"SET SESSION {quote_identifier(name)} = {quote_string(value or '')}")
    except duckdb.InterruptException:
        raise
    except duckdb.Error:
        return False
    return not differences or all(
        _SIZE_PATTERN.fullmatch(value or "") for _, value in expected ^ _fetch_settings(target)
    )


def _fetch_settings(connection: duckdb.DuckDBPyConnection) -> set[tuple[str, str | None]]:
    return set(connection.sql(_SETTINGS_QUERY).fetchall())


def _has_expression(text: str) -> bool:
    def mask_quoted_text(match: re.Match[str]) -> str:
        is_function = re.fullmatch(f'"(?:{_CLOCK_FUNCTION})"', match[0], re.IGNORECASE)
        return match[0] if is_function else " quoted "

    masked_text = _PLAIN_SYNTAX_PATTERN.sub(" = ", _QUOTED_PATTERN.sub(mask_quoted_text, text))
    return _EXPRESSION_PATTERN.search(masked_text) is not None
