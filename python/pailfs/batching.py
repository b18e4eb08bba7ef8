"""Decides whether the statements of an `executemany` may share a transaction on a private cursor.

They may if no value or check depends on the transaction, as `now()` does, or on the connection, as
a temporary table or a variable does, and if nothing remains of an attempt that is rolled back, as a
call of `nextval` does. In doubt, each statement commits alone.

Queries here use relations, because another thread can replace the result of `execute`. They
qualify each function and use no syntax that calls one, because a user's macro can hide it.
"""

import re

import duckdb

from .sql import quote_identifier, quote_string

_QUOTED_NAME = r'"(?:[^"]|"")+"'
# DuckDB accepts `$` and every non-ASCII character in a name. Backtracking would be exponential.
_NAME = rf"(?:(?:[\w$]|[^\x00-\x7f])++|{_QUOTED_NAME})"
_STATEMENT_PATTERN = re.compile(
    rf"\s*(?:insert\s+(?:or\s+\w+\s+)?into|(?P<update>update)|(?P<delete>delete)\s+from)\s+"
    rf"(?:(?P<qualifier>{_NAME})\s*\.\s*)*(?P<table>{_NAME})(?P<rest>.*)",
    re.IGNORECASE | re.DOTALL,
)
# The three forms of string literal, and a quoted name.
_QUOTED_PATTERN = re.compile(
    rf"\be'(?:[^'\\]|\\.|'')*'|'[^']*'|(?<![\w$])(\$(?!\d)\w*\$).*?\1|{_QUOTED_NAME}",
    re.IGNORECASE | re.DOTALL,
)
# These functions need no parentheses, and their names can be quoted.
_CLOCK_FUNCTION = r"current_(?:date|time|timestamp)|localtime|localtimestamp"
# A type or an alias before a parenthesis, the FROM of a comparison, and a named parameter.
_PLAIN_SYNTAX_PATTERN = re.compile(
    r"(?:::\s*|\bas\s+)\w+(?=\s*\()|\bdistinct\s+from\b|(?<![\w$])\$\w+", re.IGNORECASE
)
_KEYWORD_BEFORE_PARENTHESIS = (
    "values|in|and|or|not|where|conflict|cast|try_cast|set|case|when|then|else|between|i?like|row"
    "|decimal|numeric|varchar|varying|struct"
)
# A function, a view that can hide one, a comment, or a second statement.
_EXPRESSION_PATTERN = re.compile(
    rf"\b(?!(?:{_KEYWORD_BEFORE_PARENTHESIS})\b)\w+\s*\(|(?:\$|[^\x00-\x7f])\s*\(|--|/\*|;\s*\S"
    rf"|\b(?:{_CLOCK_FUNCTION}|select|from|table|using|returning)\b",
    re.IGNORECASE,
)
# A row that the transaction has inserted or moved has a provisional `rowid`.
_ROW_ID_PATTERN = re.compile(r"\browid\b", re.IGNORECASE)
# Selects at most one row.
_ROW_ID_FILTER_PATTERN = re.compile(
    rf"\bwhere\s+(?:{_NAME}\.)*\"?rowid\"?\s*=\s*(?:\?|\$\w+)[\s;]*$", re.IGNORECASE
)
_CALL_PATTERN = re.compile(rf"({_NAME})\s*\(")
_CLOCK_FUNCTION_PATTERN = re.compile(rf"\b(?:{_CLOCK_FUNCTION})\b", re.IGNORECASE)
# The defaults, generated columns and checks of each table that the statement's name can select.
# Has a NULL for each trigger and each temporary object that can apply, and if no table matches.
_HIDDEN_EXPRESSIONS_QUERY = """
    WITH table_columns AS (
        FROM system.main.duckdb_columns()
        WHERE system.main.lower(table_name) = system.main.lower({table}) AND CASE
            WHEN {qualifier} = '' THEN system.main.in_search_path(database_name, schema_name)
            ELSE system.main.lower({qualifier})
                IN (system.main.lower(database_name), system.main.lower(schema_name)) END
    ), expressions AS (
        SELECT column_default AS text FROM table_columns WHERE column_default IS NOT NULL
        UNION ALL SELECT expression FROM system.main.duckdb_constraints()
            WHERE expression IS NOT NULL AND table_oid IN (SELECT table_oid FROM table_columns)
    )
    FROM expressions
    UNION ALL SELECT NULL FROM table_columns
        HAVING coalesce(system.main.bool_or(database_name = 'temp'), true)
    UNION ALL SELECT NULL
        FROM system.main.duckdb_types(), (FROM expressions UNION ALL SELECT {rest})
        WHERE database_name = 'temp' AND NOT internal
            AND system.main.contains(system.main.lower(text), system.main.lower(type_name))
    UNION ALL SELECT NULL FROM system.main.duckdb_triggers()"""
# The functions that syntax calls without their name and a parenthesis, as `current_user`, `[]`,
# `IN`, `INTERVAL` and the operators do.
_IMPLICIT_FUNCTION = (
    r"[^\pL\pN_].*|(get_)?current_.*|(session_)?user|(.*_)?i?like_escape|regexp_(full_match|matches)"
    r"|(array|json|struct|union|variant|vertex)_extract|map_extract_value|(array|list)_value|array_slice"
    r"|list_(apply|filter)|struct_pack|map|row|contains|factorial|timezone|trunc|to_(.*s|millennia)"
)
# A macro, which can be temporary and can hide a built-in function, has no stability.
_UNSTABLE_FUNCTIONS_QUERY = f"""
    SELECT 1 FROM system.main.duckdb_functions() WHERE function_type IN ('scalar', 'macro')
        AND stability IS DISTINCT FROM 'CONSISTENT'
        AND (system.main.lower(function_name) IN ({{names}})
            OR function_type = 'macro' AND NOT internal AND system.main.regexp_full_match(
                system.main.lower(function_name), '{_IMPLICIT_FUNCTION}'))"""
# The rest of an INSERT whose syntax calls no function.
_PLAIN_VALUES_PATTERN = re.compile(
    r"\s*(?:\([^()]*\)\s*)?values\s*\((?:[\s,?]|\$\w++)*\)[\s;]*", re.IGNORECASE
)
_TRANSACTION_ID_QUERY = "SELECT system.main.txid_current()"
# `schema` follows from `search_path`.
_SETTINGS_QUERY = "SELECT name, value FROM system.main.duckdb_settings() WHERE name != 'schema'"
# DuckDB rounds a size when it shows it, so its copy can be slightly smaller. No size changes a row.
_SIZE_PATTERN = re.compile(r"\d+\.\d [KMGTP]iB")


def can_share_transaction(connection: duckdb.DuckDBPyConnection, query: object) -> bool:
    """Returns true only for a plain INSERT, UPDATE or DELETE outside a transaction."""
    match = _STATEMENT_PATTERN.fullmatch(query) if isinstance(query, str) else None
    if match is None or _has_expression(match["rest"]) or _can_use_provisional_row_id(match):
        return False
    # Replaces an unfinished result, beside which DuckDB refuses a relation, with a complete one.
    connection.executemany("SELECT ?", [[0]])
    transaction_ids = [connection.sql(_TRANSACTION_ID_QUERY).fetchall() for _ in range(2)]
    if transaction_ids[0] == transaction_ids[1]:
        return False
    rows = connection.sql(
        _HIDDEN_EXPRESSIONS_QUERY.format(
            table=quote_string(_unquote_name(match["table"])),
            qualifier=quote_string(_unquote_name(match["qualifier"] or "")),
            rest=quote_string(match["rest"]),
        )
    ).fetchall()
    expressions = [text for (text,) in rows]
    if not expressions and _PLAIN_VALUES_PATTERN.fullmatch(match["rest"]):
        return True
    return None not in expressions and _are_deterministic(connection, expressions)


def is_row_id_update(query: object) -> bool:
    """Returns whether `query` is an UPDATE that selects one row by its `rowid`.

    In a shared transaction, it misses a row whose `rowid` an earlier statement would have assigned.
    """
    match = _STATEMENT_PATTERN.fullmatch(query) if isinstance(query, str) else None
    return bool(match and match["update"] and _ROW_ID_FILTER_PATTERN.search(match["rest"]))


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


def _can_use_provisional_row_id(statement: re.Match[str]) -> bool:
    """A DELETE moves no row. For the filter of an UPDATE, see `is_row_id_update`."""
    rest = statement["rest"]
    if statement["update"]:
        rest = _ROW_ID_FILTER_PATTERN.sub("", rest)
    return not statement["delete"] and _ROW_ID_PATTERN.search(rest) is not None


def _fetch_settings(connection: duckdb.DuckDBPyConnection) -> set[tuple[str, str | None]]:
    return set(connection.sql(_SETTINGS_QUERY).fetchall())


def _unquote_name(name: str) -> str:
    return name.removeprefix('"').removesuffix('"').replace('""', '"')


def _are_deterministic(connection: duckdb.DuckDBPyConnection, expressions: list[str]) -> bool:
    """Returns whether operators and a table's `expressions` depend only on the row and settings."""
    text = " ".join(map(_remove_literals, filter(_has_expression, expressions)))
    if _CLOCK_FUNCTION_PATTERN.search(text):
        return False
    names = {quote_string(_unquote_name(name).lower()) for name in _CALL_PATTERN.findall(text)}
    query = _UNSTABLE_FUNCTIONS_QUERY.format(names=", ".join(names) or "NULL")
    return not connection.sql(query).fetchall()


def _remove_literals(text: str) -> str:
    return _QUOTED_PATTERN.sub(lambda match: match[0] if match[0][0] == '"' else " 0 ", text)


def _has_expression(text: str) -> bool:
    def mask_quoted_text(match: re.Match[str]) -> str:
        is_function = re.fullmatch(f'"(?:{_CLOCK_FUNCTION})"', match[0], re.IGNORECASE)
        return match[0] if is_function else " quoted "

    masked_text = _PLAIN_SYNTAX_PATTERN.sub(" = ", _QUOTED_PATTERN.sub(mask_quoted_text, text))
    return _EXPRESSION_PATTERN.search(masked_text) is not None
