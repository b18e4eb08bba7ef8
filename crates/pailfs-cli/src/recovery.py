"""Opens one database of a volume through the extension.

recovery.rs runs this to checkpoint a database. overlay_recovery.rs passes only the extension's
path, and then sends one JSON request per line.
"""

import json
import os
import re
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial
from itertools import product, takewhile
from typing import Any, NamedTuple

# PYTHONPATH can select a client's release of DuckDB, so the interpreter's own packages come first.
sys.path.sort(key=lambda path: not path.startswith((sys.prefix, sys.base_prefix)))
import duckdb

# The type, the list of nested schemas and the name of a catalog entry.
Entry = list[Any]
# A table and the path of a column in it, and row ids.
OmittedValues = tuple[tuple[Entry, list[int]], list[int]]

# DuckDB would resolve a schema or a column of this name, in a stored expression, as the database.
DEFAULT_ALIAS = "pailfs_recovered"
# No file records the client's size, and DuckDB corrupts a table if it appends to a row group above
# that. This is the smallest one, and the client's next checkpoint merges the row groups.
ROW_GROUP_SIZE = 2048
# A new index is compared with this many rows at each end of its table.
PROBED_ROW_COUNT = 2048
VECTOR_SIZE = 2048
# A checkpoint is compared with at most this many of a struct's first values, and of its last ones.
PROBE_COUNT = 16
# A probe's row is found unless the checkpoint's own commit lowers its id by more than this.
MAX_ROW_SHIFT = 2_000_000
NESTED_TYPES = r"(STRUCT|TUPLE|UNION|MAP)\(|VARIANT|GEOMETRY|\]"
# DuckDB 2.0.0 gives other results for these old types, new types and values.
UNREPEATABLE_CASTS = [
    ("VARCHAR|JSON|VARIANT", "DECIMAL.*", r"value::TEXT SIMILAR TO '\W*[\d._]+[eE][-+]?\d+\W*'"),
    ("U?HUGEINT|DECIMAL.*|BIGNUM|VARIANT", "DOUBLE", "abs(TRY_CAST(value AS DOUBLE)) > 2 ** 53"),
]
# The schemas of the database `alias`. Each `path` has the names of the enclosing ones.
SCHEMA_CTE = """
    WITH RECURSIVE schemas AS (
        SELECT oid AS schema_oid, database_oid, [schema_name] AS path FROM duckdb_schemas()
        WHERE parent_schema_oid IS NULL AND database_name = {alias}
        UNION ALL
        SELECT oid, child.database_oid, path || [schema_name] FROM duckdb_schemas() AS child
        JOIN schemas ON parent_schema_oid = schema_oid
    ) """
ENTRY_QUERY = """
    SELECT 'Table', path, table_name FROM duckdb_tables() NATURAL JOIN schemas
    UNION ALL
    SELECT 'Sequence', path, sequence_name FROM duckdb_sequences() NATURAL JOIN schemas
    UNION ALL
    SELECT 'Index', path, index_name FROM duckdb_indexes() NATURAL JOIN schemas
    UNION ALL
    SELECT 'Column', path || [table_name, column_name], data_type
    FROM duckdb_columns() NATURAL JOIN schemas
    UNION ALL
    SELECT kind, schemas.path
        || [referenced_table, coalesce(tags['pailfs_first_name ' || table_oid], '')], table_name
    FROM duckdb_constraints() NATURAL JOIN schemas JOIN duckdb_databases() USING (database_oid),
        (VALUES ('Child'), ('RenamedChild')) AS kinds (kind)
    WHERE constraint_type = 'FOREIGN KEY'
        AND (kind = 'Child' OR map_contains(tags, 'pailfs_renamed_child ' || table_oid))
    UNION ALL
    SELECT DISTINCT 'DetachedChild', [], unnest([
        tags[key] FOR key IN map_keys(tags) IF key ^@ 'pailfs_detached_child '
    ]) FROM duckdb_databases() JOIN schemas USING (database_oid)"""
# Only the text of an expression that is not a column has parentheses.
EXPRESSION_INDEX_QUERY = "FROM duckdb_indexes() NATURAL JOIN schemas WHERE '(' IN expressions"
# A function has only its innermost schema, so some of these macros can be absent. Each name follows
# the number of its definitions, so that a macro is new even if such a schema has its name.
MACRO_AND_TYPE_QUERY = """
    SELECT 'Macro', path, count(*) || ' ' || function_name FROM duckdb_functions() NATURAL JOIN
        (SELECT database_oid::TEXT AS database_oid, path, path[-1] AS schema_name FROM schemas)
    WHERE function_type = 'macro' AND NOT internal GROUP BY path, function_name
    UNION ALL
    SELECT 'Type', path, '1 ' || type_name FROM duckdb_types() NATURAL JOIN schemas
    WHERE NOT internal"""
# For each definition with named arguments, a statement that stores its expressions again. The
# formats that need this have no nested schemas.
DEFINITION_QUERY = """
    SELECT 'Definition', [schema_name], 'CREATE OR REPLACE ' || sql FROM (
        SELECT database_name, schema_name, sql[len('CREATE ') + 1:] AS sql FROM duckdb_views()
        UNION ALL
        SELECT database_name, schema_name, regexp_replace(sql, '^("[^"]*"|[^"(])*',
            'TABLE pailfs_probe') FROM duckdb_tables()
        UNION ALL
        SELECT database_name, schema_name, regexp_replace(sql,
            '^(?:"[^"]*"|[^"])*? ON ((?:"[^"]*"|[^"(])*)',
            'VIEW pailfs_probe AS FROM \\1 SELECT ')
        FROM duckdb_indexes()
        UNION ALL
        SELECT database_name, schema_name, format('MACRO pailfs_probe({}) AS {} {}',
            array_to_string(['"' || replace(name, '"', '""') || '"' FOR name IN parameters], ','),
            if(function_type = 'macro', '', 'TABLE'), macro_definition) FROM duckdb_functions()
    ) WHERE sql LIKE '% := %' AND database_name = """
# Each view and macro that calls `lag` or `lead`.
WINDOW_QUERY = """
    SELECT 'WindowDefinition', [schema_name, name], sql FROM (
        SELECT database_name, schema_name, view_name AS name, sql FROM duckdb_views()
        UNION ALL
        SELECT database_name, schema_name, function_name, macro_definition FROM duckdb_functions()
    ) WHERE ('lag(' IN sql OR 'lead(' IN sql) AND database_name = """
# The results of `remove_window_arguments` for the default offset and value.
DEFAULT_WINDOW_ARGUMENTS = [", 1", ", NULL"]
# The text of an expression quotes a name that is one of these.
EXPRESSION_KEYWORDS = "and|between|case|distinct|else|end|from|in|is|not|null|or|then|when"
# Each stored column's path in `ENTRY_QUERY`, and its type.
COLUMN_QUERY = """
    SELECT path || [table_name, column_name], data_type FROM duckdb_columns() NATURAL JOIN schemas
    SEMI JOIN duckdb_tables() USING (table_oid) WHERE NOT is_generated ORDER BY column_index"""


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def quote_name(*parts: str) -> str:
    return ".".join('"' + part.replace('"', '""') + '"' for part in parts)


def query_catalog(connection: duckdb.DuckDBPyConnection, alias: str, query: str) -> list[list[Any]]:
    """Returns the rows of `query`, which can read the table of `SCHEMA_CTE`."""
    rows = connection.execute(SCHEMA_CTE.format(alias=quote_literal(alias)) + query).fetchall()
    return [list(row) for row in rows]


def describe_error(error: duckdb.Error) -> str:
    # The later lines can quote the statement, which has the key.
    return str(error).partition("\n")[0]


@dataclass
class Target:
    """A database of the mount at `socket`, or else of a daemon that the extension starts."""

    extension: str
    url: str
    database: str
    temporary: str
    socket: str = ""
    writer_alias: str = ""

    @contextmanager
    def attach_database(self, alias: str) -> Iterator[duckdb.DuckDBPyConnection]:
        options = f"WRITER, DATABASE {quote_literal(self.database)}, "
        # In the path alone, a `?` of the volume's name would start the query.
        options += f"URL {quote_literal(self.url)}, "
        options += f"ROW_GROUP_SIZE {ROW_GROUP_SIZE}, "
        if self.socket:
            options += f"SOCKET {quote_literal(self.socket)}"
        else:
            options += f"CACHE_DIRECTORY {quote_literal(self.temporary)}, "
            options += "MOUNT_OPTIONS ['--cache-size=0', '--fail-when-full']"
        if key := os.environ.get("PAILFS_ENCRYPTION_KEY"):
            options += f", ENCRYPTION_KEY {quote_literal(key)}"
        with duckdb.connect(
            config={
                "allow_unsigned_extensions": True,
                "autoinstall_known_extensions": False,
                # Each replayed commit of `ROW_GROUP_SIZE` rows would write its own blocks.
                "enable_optimistic_write": False,
                "temp_directory": self.temporary,
            }
        ) as connection:
            connection.execute(f"LOAD {quote_literal(self.extension)}")
            connection.execute(os.environ.get("PAILFS_RECOVERY_SQL", ""))
            path = quote_literal(f"pailfs:{self.url}")
            connection.execute(f"ATTACH {path} AS {quote_name(alias)} ({options})")
            yield connection


def find_alias(error: duckdb.Error) -> str | None:
    """Returns the unresolved qualifier that `error` reports."""
    pattern = r'(?:Catalog|schema|Referenced column) "([^".]+)[^"]*" (?:does |was )?not'
    return match[1] if (match := re.search(pattern, describe_error(error))) else None


def run_with_alias(target: Target, operation: Callable[[Target, str], list[Entry]]) -> list[Entry]:
    """Repeats a failed `operation` under the writer's alias, which a stored expression can name."""
    try:
        return operation(target, DEFAULT_ALIAS)
    except duckdb.Error as error:
        # A failed replay has changed nothing, but its message can lack the alias.
        is_replay_error = "Failure while replaying WAL" in str(error)
        if alias := (is_replay_error and target.writer_alias) or find_alias(error):
            with suppress(duckdb.Error):
                return operation(target, alias)
        raise


def recover_database(target: Target, alias: str) -> list[Entry]:
    with target.attach_database(alias) as connection:
        connection.execute(f"CHECKPOINT {quote_name(alias)}")
    return []


def recover_with_same_row_ids(target: Target, alias: str) -> list[Entry]:
    """A checkpoint closes the gaps of deleted rows, unless a transaction has an older snapshot."""
    with target.attach_database(alias) as connection, connection.cursor() as older_connection:
        older_connection.begin()
        for reader in (older_connection, connection):
            query_catalog(reader, alias, "SELECT count(*) FROM schemas")
        connection.execute(f"CHECKPOINT {quote_name(alias)}")
    return []


def check_indexes(
    connection: duckdb.DuckDBPyConnection, alias: str, old_entries: list[Entry] | None
) -> None:
    """Fails if an index cannot be bound, or if one that `old_entries` lacks misses a probed row."""
    query = "SELECT path, table_name, list(index_name) FROM duckdb_indexes() NATURAL JOIN schemas"
    for schemas, name, indexes in query_catalog(connection, alias, f"{query} GROUP BY ALL"):
        table, condition = quote_name(alias, *schemas, name), "false"
        if old_entries is not None and any(
            ["Index", schemas, index] not in old_entries for index in indexes
        ):
            condition = f"rowid < {PROBED_ROW_COUNT} "
            condition += f"OR rowid > (SELECT max(rowid) - {PROBED_ROW_COUNT} FROM {table})"
        statement = f"DELETE FROM {table} WHERE {condition}"
        try:
            connection.execute(statement)
        except duckdb.Error as error:
            needs_alias = alias == DEFAULT_ALIAS and find_alias(error)
            if needs_alias or "Failed to delete all rows from index" in str(error):
                raise
            # PAILFS_RECOVERY_SQL can still load an extension when a recovery needs it.
            if str(error).startswith("Missing Extension"):
                continue
            try:
                for index in indexes:
                    connection.execute(f"DROP INDEX {quote_name(alias, *schemas, index)}")
                connection.execute(statement)
            except duckdb.Error:
                continue  # The cause is not an index, but a constraint or a trigger.
            raise


@contextmanager
def open_columns(
    target: Target, alias: str
) -> Iterator[tuple[duckdb.DuckDBPyConnection, list[list[Any]]]]:
    """Yields a connection that makes no checkpoint, and the rows of `COLUMN_QUERY`."""
    with target.attach_database(alias) as connection:
        connection.execute("PRAGMA disable_checkpoint_on_shutdown")
        yield connection, query_catalog(connection, alias, COLUMN_QUERY)


def check_casts(target: Target, alias: str, new_entries: list[Entry]) -> list[Entry]:
    """Fails if a stored value is one of `UNREPEATABLE_CASTS` for its type in `new_entries`."""
    new_types = {tuple(path): name for kind, path, name in new_entries if kind == "Column"}
    with open_columns(target, alias) as (connection, rows):
        for (path, old_type), (old, new, condition) in product(rows, UNREPEATABLE_CASTS):
            new_type = new_types.get(tuple(path))
            # A renamed column can have any type.
            is_cast = new_type is None or re.fullmatch(new, new_type)
            if is_cast and re.fullmatch(old, old_type):
                table, name = quote_name(alias, *path[:-1]), quote_name(*path)
                values = f"SELECT {quote_name(path[-1])} AS value FROM {table}"
                query = f"SELECT 1 FROM ({values}) WHERE {condition} LIMIT 1"
                if connection.execute(query).fetchall():
                    raise duckdb.Error(f"DuckDB releases round the cast of {name} differently")
    return []


def group_columns(rows: list[list[Any]]) -> dict[tuple[str, ...], list[str]]:
    """Returns the column names of each table in the `rows` of `COLUMN_QUERY`."""
    tables: dict[tuple[str, ...], list[str]] = {}
    for (*parts, name), _ in rows:
        tables.setdefault(tuple(parts), []).append(name)
    return tables


def check_omitted_values(target: Target, alias: str, columns: list[OmittedValues]) -> list[Entry]:
    """Fails if one of the rows in `columns` is NULL."""
    with open_columns(target, alias) as (connection, rows):
        tables = group_columns(rows)
        for ((_, schemas, table), (column_index, *field_indexes)), row_ids in columns:
            path = (*schemas, table)
            if column_index < len(tables.get(path, [])):
                name = tables[path][column_index]
                value = quote_name(name)
                for index in field_indexes:
                    value = f"struct_extract_at({value}, {index})"
                # A struct has no values but those of its fields.
                query = f"SELECT 1 FROM {quote_name(alias, *path)} WHERE {value} IS NULL "
                query += f"AND typeof({value}) NOT SIMILAR TO '(?s)(STRUCT|TUPLE).*' "
                query += f"AND rowid IN (SELECT unnest('{row_ids}'::BIGINT[])) LIMIT 1"
                if connection.execute(query).fetchall():
                    raise duckdb.Error(f"it lacks a value that replaces a NULL in {name!r}")
    return []


def list_structs(
    value: str, data_type: Any, column_path: list[int]
) -> Iterator[tuple[str, str, str, list[int]]]:
    """Yields each struct, tuple and union in `value`, the condition that it lacks its fields, its
    type, and its path in the storage. A scan reads those in a list correctly."""
    if data_type.id == "union":
        fields = [
            (f"union_extract({value}, {quote_literal(name)})", own, [*column_path, index])
            for index, (name, own) in enumerate(data_type.children[1:], 2)
        ]
        is_empty = f"union_tag({value}) IS NULL"
    elif data_type.id in ("struct", "tuple") and (children := data_type.children):
        fields = [
            (f"struct_extract_at({value}, {index})", own, [*column_path, index])
            for index, (_, own) in enumerate(children, 1)
        ]
        is_empty = " AND ".join(f"{field} IS NULL" for field, _, _ in fields)
    else:
        return
    yield value, is_empty, str(data_type), column_path
    for field in fields:
        yield from list_structs(*field)


class Struct(NamedTuple):
    """A result of `list_structs` in the table at `path`, whose quoted name is `table`."""

    path: list[str]
    table: str
    value: str
    is_empty: str
    type_name: str
    column_path: list[int]
    # A list that identifies a row by the columns that a checkpoint does not change.
    column_hashes: str


class Probe(NamedTuple):
    """A value of a `Struct` soon after a vector without any. A wrong scan damages each one."""

    path: list[str]
    value: str
    type_name: str
    row_id: int
    # The row's id if the checkpoint closes all gaps that deleted rows have left.
    min_row_id: int
    column_hashes: list[int]
    value_hash: int
    # A wrong scan reads the fields of a row in an earlier vector. For the first value, they are
    # NULL unless that row was appended and deleted.
    follows_deleted_rows: bool

    def has_name(self, struct: Struct) -> bool:
        return (struct.path, struct.value) == (self.path, self.value)


class RowGroup(NamedTuple):
    """The NULL mask of a `Struct` in one row group."""

    row_count: int
    is_stored: bool
    is_constant_null: bool


@contextmanager
def open_structs(
    target: Target, alias: str
) -> Iterator[tuple[duckdb.DuckDBPyConnection, list[Struct]]]:
    """Like `open_columns`. It omits a table in which a column hides the row id."""
    with open_columns(target, alias) as (connection, rows):
        structs, tables = [], group_columns(rows)
        paths = {tuple(path[:-1]) for path, name in rows if re.search(NESTED_TYPES, name)}
        paths -= {tuple(path[:-1]) for path, _ in rows if path[-1].lower() == "rowid"}
        for path in paths:
            table = quote_name(alias, *path)
            names = [quote_name(own) for own in tables[path]]
            relation = connection.sql(f"SELECT {', '.join(names)} FROM {table}")
            columns = list(zip(names, relation.types, strict=True))
            keys = [name for name, own in columns if not re.search(NESTED_TYPES, str(own))]
            hashes = f"[{', '.join(f'hash({key})' for key in keys)}]::UBIGINT[]"
            for index, column in enumerate(columns):
                own_structs = list_structs(*column, [index])
                structs += [Struct([*path], table, *own, hashes) for own in own_structs]
        yield connection, structs


def check_loaded_structs(
    target: Target, alias: str, loads: list[tuple[Entry, int, int]]
) -> list[Entry]:
    """Fails if a struct in the last rows of a table in `loads` has only NULL fields."""
    with open_structs(target, alias) as (connection, structs):
        for struct, ((_, schemas, name), row_count, min_null_count) in product(structs, loads):
            if struct.path != [*schemas, name]:
                continue
            start = f"(SELECT max(rowid) - {row_count} FROM {struct.table})"
            query = f"""
                SELECT 1 FROM {struct.table} WHERE rowid > {start} AND {struct.value} IS NOT NULL
                QUALIFY {struct.is_empty}
                AND rowid - coalesce(lag(rowid) OVER (ORDER BY rowid), {start}) > {min_null_count}
                LIMIT 1"""
            if connection.execute(query).fetchall():
                raise duckdb.Error(f"it can lack the fields of a struct in {struct.table}")
    return []


def find_last_row_ids(target: Target, alias: str) -> list[Entry]:
    with open_structs(target, alias) as (connection, structs):
        query = "SELECT coalesce(max(rowid), -1)::TEXT FROM "
        paths = {struct.table: struct.path for struct in structs}
        return [
            ["Struct", path, connection.execute(query + table).fetchall()[0][0]]
            for table, path in paths.items()
        ]


def create_probes(
    connection: duckdb.DuckDBPyConnection, struct: Struct, last_row_id: int, is_extended: bool
) -> Iterator[Probe]:
    """Yields the probes of the rows behind `last_row_id`. Without `is_extended`, which says that
    the client appends to stored row groups, only an empty value counts as damaged."""
    path, table, value, is_empty, type_name, _, column_hashes = struct
    start = max(last_row_id - VECTOR_SIZE, -1)
    values = f"SELECT rowid, {column_hashes}, hash({value}::TEXT) FROM {table} "
    values += f"WHERE {value} IS NOT NULL AND NOT ({is_empty})"
    rows = connection.execute(f"""{values} AND rowid > {start}
        QUALIFY rowid - coalesce(lag(rowid) OVER (ORDER BY rowid), {start}) > {VECTOR_SIZE}
        ORDER BY rowid""").fetchall()
    rows = rows[:PROBE_COUNT] + rows[PROBE_COUNT:][-PROBE_COUNT:]
    if rows:
        # The checkpoint's own commit can delete or replace the first value.
        query = f"{values} AND rowid > {rows[0][0]} AND rowid < {rows[0][0] + VECTOR_SIZE}"
        rows += connection.execute(f"{query} ORDER BY hash(rowid) LIMIT {PROBE_COUNT}").fetchall()
    for row_id, hashes, value_hash in rows:
        query = f"SELECT (SELECT count(*) FROM {table}) - count(*) FILTER (rowid >= {row_id}), "
        query += f"count(*) FILTER (rowid <= {row_id - VECTOR_SIZE}) "
        query += f"FROM {table} WHERE rowid > {last_row_id}"
        [(min_row_id, row_count)] = connection.execute(query).fetchall()
        has_gap = is_extended and row_count < row_id - VECTOR_SIZE - last_row_id
        yield Probe(path, value, type_name, row_id, min_row_id, hashes, value_hash, has_gap)


def count_probed_rows(
    connection: duckdb.DuckDBPyConnection,
    structs: Iterable[Struct],
    probes: list[Probe],
    is_exact: bool,
    max_shift: int = MAX_ROW_SHIFT,
) -> list[int]:
    """Returns the number of exact, or else of damaged, rows in `structs` that can be each probe's.

    A checkpoint can have one more commit than the WAL, which can add, drop or rename anything.
    """
    counts = [0] * len(probes)
    for struct in structs:
        own_probes = {
            index: probe
            for index, probe in enumerate(probes)
            if probe.has_name(struct) or struct.type_name == probe.type_name
        }
        if not own_probes:
            continue
        rows = f"""SELECT rowid, {struct.column_hashes}, hash({struct.value}::TEXT),
            {struct.is_empty} FROM {struct.table} WHERE {struct.value} IS NOT NULL
            AND rowid >= {min(own.min_row_id for own in own_probes.values()) - max_shift}"""
        # Another table can be much longer.
        if all(struct.path != own.path for own in own_probes.values()):
            rows += f" AND rowid <= {max(own.row_id for own in own_probes.values())}"
        if not is_exact and not any(own.follows_deleted_rows for own in own_probes.values()):
            rows += f" AND {struct.is_empty}"
        values = ", ".join(
            f"({index}, {own.row_id}, {own.min_row_id}, '{own.column_hashes}'::UBIGINT[], "
            f"{own.value_hash}::UBIGINT, {own.follows_deleted_rows}, {struct.path == own.path})"
            for index, own in own_probes.items()
        )
        condition = "(list_has_all(old_hashes, hashes) OR list_has_all(hashes, old_hashes)) AND "
        if is_exact:
            condition += "value_hash = old_hash"
        else:
            condition += "if(follows_deleted_rows, value_hash != old_hash, is_empty) "
            condition += "OR row_id IN (old_row_id, min_row_id) AND is_empty"
        query = f"""SELECT probe_index, count(*)
            FROM ({rows}) AS candidates (row_id, hashes, value_hash, is_empty),
                (VALUES {values}) AS probes (probe_index, old_row_id, min_row_id, old_hashes,
                    old_hash, follows_deleted_rows, is_same_table)
            WHERE row_id BETWEEN min_row_id - {max_shift} AND if(is_same_table, row_id, old_row_id)
            AND ({condition}) GROUP BY probe_index"""
        for index, count in connection.execute(query).fetchall():
            counts[index] += count
    return counts


def list_row_groups(connection: duckdb.DuckDBPyConnection, struct: Struct) -> list[RowGroup]:
    rows = connection.execute(f"""
        SELECT sum(count), bool_and(persistent),
            bool_or(compression = 'Constant' AND NOT stats.has_no_null::BOOL)
        FROM pragma_storage_info({quote_literal(struct.table)})
        WHERE column_path = '{[*struct.column_path, 0]}'
        GROUP BY row_group_id ORDER BY row_group_id""").fetchall()
    return [RowGroup(*row) for row in rows]


def find_first_value(
    connection: duckdb.DuckDBPyConnection, struct: Struct, probe: Probe
) -> int | None:
    """Returns the first row id with a value, from one vector before `probe`."""
    query = f"SELECT min(rowid) FROM {struct.table} WHERE {struct.value} IS NOT NULL "
    query += f"AND rowid BETWEEN {probe.row_id - VECTOR_SIZE} AND {probe.row_id}"
    row_id: int | None = connection.execute(query).fetchall()[0][0]
    return row_id


def has_unsafe_merge(row_groups: list[RowGroup], new_counts: list[int], has_moved: bool) -> bool:
    """Whether a checkpoint with row groups of `new_counts` rows can have merged one in which the
    client had appended rows to constant NULLs. The replay's `row_groups` have those separately."""
    counts = [group.row_count for group in row_groups]
    for index, group in enumerate(row_groups):
        if not group.is_constant_null:
            continue
        appended = takewhile(lambda own: not own.is_stored, row_groups[index + 1 :])
        if appended_count := sum(own.row_count for own in appended):
            is_separate = new_counts[:-1][: index + 1] == counts[: index + 1]
            is_extended = new_counts == [*counts[:index], group.row_count + appended_count]
            if not is_separate and (has_moved or not is_extended):
                return True
    return False


def find_appended_structs(
    target: Target,
    alias: str,
    last_row_ids: list[Entry],
    dropped_tables: list[Entry],
    renamed_tables: list[str],
    has_alter: bool,
    can_extend_row_group: bool,
    can_be_duckdb_2_0_0: bool,
) -> list[Entry]:
    """Returns the probes of the rows that the WAL appends, each with its number of exact rows.

    Only an append to a stored row group loses fields. It needs an `ALTER`, an index before format
    v2.0.0 or of another type than ART, or a failed commit of DuckDB 2.0.0. A conflict in the
    catalog or in another table's key is such a failure, and leaves no byte.
    """
    row_ids = {tuple(path): int(row_id) for _, path, row_id in last_row_ids}
    for _, schemas, name in dropped_tables:
        row_ids.pop((*schemas, name), None)
    row_ids = {path: own for path, own in row_ids.items() if path[-1] not in renamed_tables}
    entries = []
    with open_structs(target, alias) as (connection, structs):
        query = "SELECT path || [table_name] FROM duckdb_tables() NATURAL JOIN schemas"
        indexed_tables = query_catalog(connection, alias, f"{query} WHERE index_count > 0")
        extended_tables = indexed_tables
        if not has_old_format(connection, alias, "v2"):
            condition = "SELECT table_oid FROM duckdb_indexes() WHERE ' USING ' IN sql"
            query += f" WHERE table_oid IN ({condition})"
            extended_tables = query_catalog(connection, alias, query)
        for struct in structs:
            is_extended = has_alter or can_be_duckdb_2_0_0 or [struct.path] in extended_tables
            can_conflict = any(path != struct.path for [path] in indexed_tables)
            if not (is_extended or can_extend_row_group or can_conflict):
                continue
            last_row_id = row_ids.get(tuple(struct.path), -1)
            probes = list(create_probes(connection, struct, last_row_id, is_extended))
            counts = count_probed_rows(connection, [struct], probes, is_exact=True, max_shift=0)
            for result in zip(probes, counts, strict=True):
                entries.append(["Struct", struct.path, json.dumps(result)])
    return entries


def find_changed_structs(target: Target, alias: str, structs: list[Entry]) -> list[Entry]:
    """Returns each probe in `structs` that has lost an exact row, with its numbers of rows, and the
    layout of each struct that has a damaged one."""
    old_counts = [(Probe(*own), count) for own, count in (json.loads(own[2]) for own in structs)]
    probes = [probe for probe, _ in old_counts]
    with open_structs(target, alias) as (connection, new_structs):
        count_rows = partial(count_probed_rows, connection)
        for struct in new_structs:
            named = [own for own in old_counts if own[0].has_name(struct)]
            counts = count_rows([struct], [probe for probe, _ in named], is_exact=True, max_shift=0)
            for (probe, old_count), count in zip(named, counts, strict=True):
                if count >= old_count:
                    probes.remove(probe)
        exact_counts, damaged_counts = [0] * len(probes), [0] * len(probes)
        layouts: list[list[tuple[list[int], int | None]]] = [[] for _ in probes]
        for struct in new_structs:
            counts = count_rows([struct], probes, is_exact=False)
            row_groups = list_row_groups(connection, struct) if any(counts) else []
            # A copy of the row in an undamaged struct does not replace the lost one.
            indexes = [
                index for index, own in enumerate(probes) if counts[index] or own.has_name(struct)
            ]
            own_counts = count_rows([struct], [probes[index] for index in indexes], is_exact=True)
            for index, exact_count in zip(indexes, own_counts, strict=True):
                exact_counts[index] += exact_count
                damaged_counts[index] += counts[index]
                if counts[index]:
                    row_id = find_first_value(connection, struct, probes[index])
                    layouts[index].append(([group.row_count for group in row_groups], row_id))
    results = zip(probes, exact_counts, damaged_counts, layouts, strict=True)
    return [["Struct", result[0].path, json.dumps(result)] for result in results if result[-1]]


def find_lost_structs(
    target: Target, alias: str, structs: list[Entry], has_nested_load: bool
) -> list[Entry]:
    """Returns one of `structs` for which a merge can have made an exact row a damaged one."""
    with open_structs(target, alias) as (connection, old_structs):
        probes = [Probe(*json.loads(text)[0]) for _, _, text in structs]
        damaged_counts = count_probed_rows(connection, old_structs, probes, is_exact=False)
        for entry, probe, damaged_count in zip(structs, probes, damaged_counts, strict=True):
            _, new_exact_count, new_damaged_count, layouts = json.loads(entry[2])
            [struct] = filter(probe.has_name, old_structs)
            [exact_count] = count_probed_rows(connection, [struct], [probe], is_exact=True)
            if new_exact_count < exact_count and new_damaged_count > damaged_count:
                row_groups = list_row_groups(connection, struct)
                old_row_id = find_first_value(connection, struct, probe)
                if has_nested_load or any(
                    has_unsafe_merge(row_groups, counts, row_id != old_row_id)
                    for counts, row_id in layouts
                ):
                    return [entry]
    return []


def has_old_format(connection: duckdb.DuckDBPyConnection, alias: str, version: str) -> bool:
    """Whether the storage format of `alias` precedes `version`."""
    query = f"SELECT 1 FROM duckdb_databases() WHERE tags['storage_version'] < '{version}' "
    return bool(
        connection.execute(f"{query} AND database_name = {quote_literal(alias)}").fetchall()
    )


def count_geometries(entries: list[Entry]) -> int:
    """Returns the number of `GEOMETRY` types in the columns of the tables in `entries`."""
    tables = {(*path, name) for kind, path, name in entries if kind == "Table"}
    types = [name for kind, path, name in entries if kind == "Column" and (*path[:-1],) in tables]
    # A field's name is quoted, or precedes a space.
    pattern = r"""'[^']*'|"[^"]*"|\b(GEOMETRY)\b(?! )"""
    return sum(bool(match) for name in types for match in re.findall(pattern, name))


def remove_window_arguments(sql: str) -> tuple[str, list[list[str]]]:
    """Returns `sql` with only the first argument of each `lag` and `lead`, and the other arguments
    of each call."""
    # The arguments of each open bracket, as lists of tokens.
    stack: list[list[list[str]]] = [[[]]]
    removed_arguments = []
    for token in re.findall(r"""(?s)'[^']*'|"[^"]*"| ORDER BY | \w+ NULLS(?=\))|\w+|.""", sql):
        if token in ("(", "[", "{"):
            stack[-1][-1].append(token)
            stack.append([[]])
        elif token in (")", "]", "}") and len(stack) > 1:
            first, *others = ("".join(tokens) for tokens in stack.pop())
            if stack[-1][-1][-2:] in (["lag", "("], ["lead", "("]):
                arguments = list(takewhile(lambda text: text.startswith(","), others))
                removed_arguments.append(arguments)
                others = others[len(arguments) :]
            stack[-1][-1] += [first, *others, token]
        elif token in (",", " ORDER BY ") or token.endswith(" NULLS"):
            stack[-1].append([token])
        else:
            stack[-1][-1].append(token)
    return "".join("".join(tokens) for tokens in stack[0]), removed_arguments


def remove_view_name(sql: str) -> str:
    return re.sub('^CREATE VIEW ("[^"]*"|[^" ])*', "", sql)


def check_window_arguments(
    connection: duckdb.DuckDBPyConnection,
    alias: str,
    entries: list[Entry],
    old_entries: list[Entry],
    is_catalog_commit: bool,
) -> None:
    """Fails if DuckDB 2.0.0 can have changed the offset and the default of a `lag` or a `lead`.

    Before format v2.0.0, it drops those that another release has stored, and stores its own twice.
    """
    advice = "write with DuckDB 2.0.1"  # WINDOW_ERROR_ADVICE in verification.rs.
    for kind, path, sql in entries + old_entries:
        if kind != "WindowDefinition":
            continue
        name, (short_sql, calls) = quote_name(*path), remove_window_arguments(sql)
        if [kind, path, sql] not in old_entries:
            if any(own and own == own[: len(own) // 2] * 2 for own in calls):
                raise duckdb.Error(
                    f"a lag or lead in {name} repeats its offset, as DuckDB 2.0.0 stores it in "
                    f"this format; {advice}, and cast a default that equals the offset"
                )
        elif (
            not is_catalog_commit
            and [kind, path, sql] not in entries
            and any(own != DEFAULT_WINDOW_ARGUMENTS[: len(own)] for own in calls)
        ):
            # The checkpoint can also rename the definition, or upgrade the format.
            rows = connection.execute(WINDOW_QUERY + quote_literal(alias)).fetchall()
            new_texts = [remove_view_name(row[2]) for row in rows if list(row) not in old_entries]
            if remove_view_name(short_sql) in new_texts:
                raise duckdb.Error(f"a lag or lead in {name} has lost its offset; {advice}")


def list_names(sql: str, table: str | None = None) -> set[str]:
    """Returns the first part of each name in `sql`, or the second of three after the qualifier
    `table`. It omits literals, keywords, functions and a cast's type."""
    part = r'(?:"[^"]*")+|\w+'
    pattern = rf"'[^']*'|(?:{EXPRESSION_KEYWORDS})\b|(\.| as )?((?:{part})(?:\.(?:{part}))*)(\()?"
    names = set()
    for prefix, name, suffix in re.findall(pattern, sql):
        if name and not prefix:
            first, *others = (own.strip('"').replace('""', '"') for own in re.findall(part, name))
            # The last part can be a method.
            if first == table and len(others) > 1:
                names.add(others[0])
            elif not suffix:
                names.add(first)
    return names


def check_shadowed_fields(
    connection: duckdb.DuckDBPyConnection,
    alias: str,
    entries: list[Entry],
    old_entries: list[Entry],
) -> None:
    """Fails if `table.name` in an index can have been a struct's field, and has become a column.
    A new index has the same text whether it precedes or follows that column."""
    query = "SELECT path, table_name, index_name, sql "
    query += "FROM duckdb_indexes() NATURAL JOIN schemas"
    types, old_types = (
        {quote_name(*path).lower(): name.lower() for kind, path, name in own if kind == "Column"}
        for own in (entries, old_entries)
    )
    for schemas, table, index, sql in query_catalog(connection, alias, query):
        struct_column = quote_name(*schemas, table, table).lower()
        struct_type = types.get(struct_column, "")
        has_fields = "(" in struct_type or struct_type == "variant"
        if not has_fields or struct_column not in old_types:
            continue
        # The text of an index has its table's name as a qualifier only in names of three parts.
        names = list_names(sql.partition("(")[2].lower(), table.lower())
        if not struct_type.startswith(("map(", "variant")):
            names &= list_names(struct_type)
        for name in names:
            column = quote_name(*schemas, table, name).lower()
            if column in types and column not in old_types:
                raise duckdb.Error(
                    f"the column {name!r} would change the keys of index {index!r}, which can use "
                    "a field of that name; choose another name, or add the column without the index"
                )


def check_new_entries(
    connection: duckdb.DuckDBPyConnection,
    alias: str,
    entries: list[Entry],
    old_entries: list[Entry],
) -> None:
    """Fails if one of `entries` that `old_entries` lacks disables a constraint, or is not stored
    exactly."""
    for entry in entries:
        kind, schemas, name = entry
        if (
            kind in ("Table", "Sequence", "Index", "Column", "WindowDefinition", "Child")
            or entry in old_entries
        ):
            continue
        if kind == "Definition":
            check_definition(connection, alias, entry)
        elif kind in ("DetachedChild", "RenamedChild"):
            # The load of a checkpoint hides a detached child. An old child's rename can be valid.
            if kind == "DetachedChild" or ["Child", schemas, name] not in old_entries:
                raise duckdb.Error(
                    f"stock DuckDB keeps the old name of {name} in its foreign key, and would "
                    "check another table or fail; create a table with the new name, and copy the "
                    "rows"
                )
        else:
            # A comment is a new version, which the extension checks like a new macro or type.
            path = quote_name(alias, *schemas, name.partition(" ")[2])
            statement = f"COMMENT ON {kind} {path} IS 'probe'"
            run_probe(connection, statement, "would change the keys of index")
    if count_geometries(entries) > count_geometries(old_entries) and has_old_format(
        connection, alias, "v1.5"
    ):
        raise duckdb.Error(
            "its storage format cannot hold a GEOMETRY's coordinate system, and hides whether a "
            "new column has one; attach with STORAGE_VERSION 'v1.5.0', commit another change, "
            "and run CHECKPOINT first"
        )


def run_probe(connection: duckdb.DuckDBPyConnection, statements: str, refusal: str) -> None:
    """Runs `statements`, and fails only for an error that contains `refusal`."""
    try:
        with connection.cursor() as cursor:
            cursor.execute(statements)
    except duckdb.Error as error:
        if refusal in str(error):
            raise


def list_definitions(connection: duckdb.DuckDBPyConnection, alias: str) -> list[Entry]:
    """Returns the rows of `DEFINITION_QUERY` and `WINDOW_QUERY`, if the format can change them."""
    if not has_old_format(connection, alias, "v2"):
        return []
    queries = [query + quote_literal(alias) for query in (DEFINITION_QUERY, WINDOW_QUERY)]
    return [list(row) for query in queries for row in connection.execute(query).fetchall()]


def check_definition(connection: duckdb.DuckDBPyConnection, alias: str, entry: Entry) -> None:
    """Fails if the extension's writer refuses the definition `entry`, which its format changes."""
    _, schemas, statement = entry
    statements = f"USE {quote_name(alias, *schemas)}; {statement}"
    run_probe(connection, statements, "storage format cannot hold")


def verify_database(
    target: Target,
    alias: str,
    needs_checkpoint: bool,
    old_entries: list[Entry] | None,
    can_be_duckdb_2_0_0: bool,
) -> list[Entry]:
    """Fails unless a recovery would succeed. Returns the tables, sequences and indexes."""
    with target.attach_database(alias) as connection:
        connection.execute("PRAGMA disable_checkpoint_on_shutdown")
        entries = query_catalog(connection, alias, ENTRY_QUERY)
        entries += list_definitions(connection, alias)
        if query_catalog(connection, alias, EXPRESSION_INDEX_QUERY):
            entries += query_catalog(connection, alias, MACRO_AND_TYPE_QUERY)
        if needs_checkpoint:
            connection.execute(f"CHECKPOINT {quote_name(alias)}")
        if old_entries is not None:
            if can_be_duckdb_2_0_0:
                check_window_arguments(
                    connection, alias, entries, old_entries, is_catalog_commit=needs_checkpoint
                )
            check_shadowed_fields(connection, alias, entries, old_entries)
            check_new_entries(connection, alias, entries, old_entries)
        check_indexes(connection, alias, old_entries)
    return entries


OPERATIONS: dict[str, Callable[..., list[Entry]]] = {
    "Verify": verify_database,
    "CheckLoadedStructs": check_loaded_structs,
    "FindLastRowIds": find_last_row_ids,
    "FindAppendedStructs": find_appended_structs,
    "FindChangedStructs": find_changed_structs,
    "FindLostStructs": find_lost_structs,
    "CheckCasts": check_casts,
    "CheckOmittedValues": check_omitted_values,
}


def recover_once(target: Target) -> None:
    """Recovers `target`. For an export, also tries each alias that an index or macro can name."""
    try:
        run_with_alias(target, recover_database)
    except duckdb.Error as error:
        if target.socket or "cannot be bound" not in str(error):
            raise
        with target.attach_database(DEFAULT_ALIAS) as connection:
            rows = connection.execute("""
                SELECT sql FROM duckdb_indexes() UNION SELECT macro_definition
                FROM duckdb_functions() WHERE NOT internal AND macro_definition IS NOT NULL
            """).fetchall()
        pattern = r"""'[^']*'|((?:"[^"]*")+|\w+)(\.)?"""
        names = {name for (sql,) in rows for name, dot in re.findall(pattern, sql) if dot}
        # The text of an index omits a column's qualifiers.
        names.update(re.findall(r'Referenced table "([^".]+)', describe_error(error)))
        for name in sorted(names):
            with suppress(duckdb.Error):
                recover_database(target, name.strip('"').replace('""', '"'))
                return
        raise


def serve_requests(extension: str) -> None:
    # DuckDB prints its progress bar to the standard output.
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "w")
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
    for line in sys.stdin.buffer:
        request = json.loads(line)
        target, action = Target(extension, **request["target"]), request["action"]
        operation = partial(recover_with_same_row_ids)
        if action != "Recover":
            [(name, arguments)] = action.items()
            operation = partial(OPERATIONS[name], **arguments)
        try:
            reply = json.dumps({"Ok": run_with_alias(target, operation)})
        except duckdb.OutOfMemoryException:
            raise
        except duckdb.Error as error:
            reply = json.dumps({"Err": describe_error(error)})
        print(reply, file=replies, flush=True)


try:
    if sys.argv[2:]:
        recover_once(Target(*sys.argv[1:]))
    else:
        serve_requests(sys.argv[1])
except duckdb.Error as error:
    sys.exit(describe_error(error))
