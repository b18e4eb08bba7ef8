"""A client of a DuckDB database that is attached as `db`. It needs only DuckDB."""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Any

import duckdb

from benchmarks.traffic.polling import PollingClient
from benchmarks.traffic.queries import Query


@dataclass(frozen=True)
class Attachment:
    """`statements` attach the database. `progress_query` returns the commit number first."""

    config: Mapping[str, Any]
    statements: Sequence[str]
    connection_count: int
    is_polled: bool = True
    progress_query: str = "SELECT commit_number FROM progress"

    def open_instance(self) -> duckdb.DuckDBPyConnection:
        """Return the first connection of a new instance."""
        root = duckdb.connect(config={**self.config, "autoinstall_known_extensions": False})
        for statement in [*self.statements, "USE db"]:
            root.execute(statement)
        return root


class DuckDbClient(PollingClient):
    """Has its own DuckDB instance."""

    def __init__(self, attachment: Attachment) -> None:
        self._root = attachment.open_instance()
        connections = [self.open_connection() for _ in range(attachment.connection_count)]
        super().__init__(
            [partial(Query.fetch_rows, connection=connection) for connection in connections],
            lambda: self._root.execute(attachment.progress_query).fetchall()[0][0],
            attachment.is_polled,
        )

    def open_connection(self) -> duckdb.DuckDBPyConnection:
        """Return a new connection whose default database is `db`."""
        return self._root.cursor().execute("USE db")

    def close(self) -> None:
        super().close()
        self._root.close()
