"""The connections on which a history's statements run, on the writer and on the local file."""

from collections.abc import Callable
from dataclasses import dataclass

import duckdb
from duckdb import DuckDBPyConnection

from differential.oracle import Rows
from differential.tables import TEMPORARY_MACRO_NAME

CONNECTION_COUNT = 3


@dataclass(frozen=True)
class Refusal:
    """The error of a statement. `message` is its first line."""

    error_type: type[duckdb.Error]
    message: str

    @property
    def is_fatal(self) -> bool:
        """Whether the error reports a failure of the database, not of the statement."""
        fatal_types = (duckdb.FatalException, duckdb.InternalException, duckdb.IOException)
        return issubclass(self.error_type, fatal_types)


Outcome = Rows | Refusal


def try_statement(connection: DuckDBPyConnection, statement: str) -> Outcome:
    """Return the rows of `statement`, or its error."""
    try:
        return connection.execute(statement).fetchall()
    except duckdb.Error as error:
        return Refusal(type(error), str(error).partition("\n")[0])


def open_connections(open_connection: Callable[[], DuckDBPyConnection]) -> list[DuckDBPyConnection]:
    """Return `CONNECTION_COUNT` connections, each with a macro that no reader or replay has."""
    statement = f"CREATE TEMPORARY MACRO {TEMPORARY_MACRO_NAME}(x) AS x + 7"
    return [open_connection().execute(statement) for _ in range(CONNECTION_COUNT)]
