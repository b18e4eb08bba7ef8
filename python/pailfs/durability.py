"""Refuses the DuckDB settings under which a commit can return without having been synced."""

import re

import duckdb

# DuckDB replaces the WAL write of a larger commit by a checkpoint. If another connection's failed
# sync has invalidated the instance, that checkpoint does nothing, and the commit reports success.
SKIP_WAL_THRESHOLD = 2**63 - 1

_PROTECTED_SETTING = re.compile(r"\b(fsync_mode|auto_checkpoint_skip_wal_threshold)\b", re.I)


def check_writer_settings(connection: duckdb.DuckDBPyConnection) -> None:
    """Raises an error unless an instance with the settings of `connection` syncs every commit."""
    [(fsync_mode, threshold)] = connection.execute(
        "SELECT current_setting('fsync_mode'), "
        "current_setting('auto_checkpoint_skip_wal_threshold')"
    ).fetchall()
    if fsync_mode.upper() == "NONE":
        raise _create_error("fsync_mode")
    if threshold < SKIP_WAL_THRESHOLD:
        raise _create_error("auto_checkpoint_skip_wal_threshold")


def check_query(connection: duckdb.DuckDBPyConnection, query: str | duckdb.Statement) -> None:
    """Raises an error if a statement of `query` sets or resets a protected setting."""
    text = query if isinstance(query, str) else query.query
    if _PROTECTED_SETTING.search(text):
        for statement in connection.extract_statements(text):
            match = _PROTECTED_SETTING.search(statement.query)
            if match and statement.type == duckdb.StatementType.SET:
                raise _create_error(match[1].lower())


def _create_error(setting: str) -> duckdb.Error:
    return duckdb.InvalidInputException(
        f"a pailfs writer cannot change {setting}: a commit could then return without being saved"
    )
