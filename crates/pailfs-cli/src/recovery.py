"""Opens one database of a volume through the extension.

recovery.rs runs this to checkpoint a database. overlay_recovery.rs passes only the extension's
path, and then sends one JSON request per line.
"""

import json
import os
import re
import sys
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

# PYTHONPATH can select a client's release of DuckDB, so the interpreter's own packages come first.
sys.path.sort(key=lambda path: not path.startswith((sys.prefix, sys.base_prefix)))
import duckdb

# The type, the schema and the name of a catalog entry.
Entry = list[str]

DEFAULT_ALIAS = "recovered"
# A new index is compared with this many rows at each end of its table.
PROBED_ROW_COUNT = 2048
ENTRY_QUERY = """
    SELECT kind, schema_name, name FROM (
        SELECT 'Table' AS kind, database_name, schema_name, table_name AS name FROM duckdb_tables()
        UNION ALL
        SELECT 'Sequence', database_name, schema_name, sequence_name FROM duckdb_sequences()
        UNION ALL
        SELECT 'Index', database_name, schema_name, index_name FROM duckdb_indexes()
        UNION ALL
        SELECT 'Column', database_name, [schema_name, table_name, column_name]::TEXT, data_type
        FROM duckdb_columns()
        WHERE data_type SIMILAR TO 'FLOAT|DOUBLE|DECIMAL.*|U?HUGEINT|BIGNUM|VARCHAR|JSON'
    ) WHERE database_name = """


def quote_literal(text: str) -> str:
    return "'" + text.replace("'", "''") + "'"


def quote_name(*parts: str) -> str:
    return ".".join('"' + part.replace('"', '""') + '"' for part in parts)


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
        if self.socket:
            options += f"SOCKET {quote_literal(self.socket)}"
        else:
            options += f"CACHE_DIRECTORY {quote_literal(self.temporary)}, "
            options += "MOUNT_OPTIONS ['--cache-size=0']"
        if key := os.environ.get("PAILFS_ENCRYPTION_KEY"):
            options += f", ENCRYPTION_KEY {quote_literal(key)}"
        with duckdb.connect(
            config={
                "allow_unsigned_extensions": True,
                "autoinstall_known_extensions": False,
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


def check_indexes(
    connection: duckdb.DuckDBPyConnection, alias: str, old_entries: list[Entry] | None
) -> None:
    """Fails if an index cannot be bound, or if one that `old_entries` lacks misses a probed row."""
    query = "SELECT schema_name, table_name, list(index_name) FROM duckdb_indexes() "
    query += f"WHERE database_name = {quote_literal(alias)} GROUP BY ALL"
    for schema, name, indexes in connection.execute(query).fetchall():
        table, condition = quote_name(alias, schema, name), "false"
        if old_entries is not None and any(
            ["Index", schema, index] not in old_entries for index in indexes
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
                    connection.execute(f"DROP INDEX {quote_name(alias, schema, index)}")
                connection.execute(statement)
            except duckdb.Error:
                continue  # The cause is not an index, but a constraint or a trigger.
            raise


def is_cast_repeatable(old_type: str, new_type: str) -> bool:
    """`new_type` is empty if `ENTRY_QUERY` no longer lists the column."""
    if old_type in ("VARCHAR", "JSON"):
        return not new_type.startswith("DECIMAL")
    if scales := re.fullmatch(r"DECIMAL\(\d+,(\d+)\)" * 2, old_type + new_type):
        return int(scales[1]) <= int(scales[2])
    return old_type in (new_type, "DOUBLE") or (old_type, new_type) == ("FLOAT", "DOUBLE")


def check_casts(old_entries: list[Entry], entries: list[Entry]) -> None:
    """Fails if a column has lost a type from which DuckDB 1.x and 2.0 cast to other values."""
    types = {path: data_type for kind, path, data_type in entries if kind == "Column"}
    for kind, path, old_type in old_entries:
        if kind == "Column" and not is_cast_repeatable(old_type, types.get(path, "")):
            raise duckdb.Error(f"releases round the cast of {path} from {old_type} differently")


def verify_database(
    target: Target,
    alias: str,
    needs_checkpoint: bool,
    has_fractional_cast: bool,
    old_entries: list[Entry] | None,
) -> list[Entry]:
    """Fails unless a recovery would succeed. Returns the tables, sequences and indexes."""
    with target.attach_database(alias) as connection:
        connection.execute("PRAGMA disable_checkpoint_on_shutdown")
        rows = connection.execute(ENTRY_QUERY + quote_literal(alias)).fetchall()
        entries = [list(row) for row in rows]
        if has_fractional_cast:
            check_casts(old_entries or [], entries)
        if needs_checkpoint:
            connection.execute(f"CHECKPOINT {quote_name(alias)}")
        check_indexes(connection, alias, old_entries)
    return entries


def serve_requests(extension: str) -> None:
    # DuckDB prints its progress bar to the standard output.
    replies = os.fdopen(os.dup(sys.stdout.fileno()), "w")
    os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
    for line in sys.stdin.buffer:
        request = json.loads(line)
        target, action = Target(extension, **request["target"]), request["action"]
        operation = partial(recover_database)
        if action != "Recover":
            operation = partial(verify_database, **action["Verify"])
        try:
            reply = json.dumps({"Ok": run_with_alias(target, operation)})
        except duckdb.OutOfMemoryException:
            raise
        except duckdb.Error as error:
            reply = json.dumps({"Err": describe_error(error)})
        print(reply, file=replies, flush=True)


try:
    if sys.argv[2:]:
        run_with_alias(Target(*sys.argv[1:]), recover_database)
    else:
        serve_requests(sys.argv[1])
except duckdb.Error as error:
    sys.exit(describe_error(error))
