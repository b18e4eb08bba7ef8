"""The processes of ClickHouse. They run in an environment with chDB, its embedded engine."""

import importlib
import json
import os
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from datetime import date, datetime
from functools import partial
from string import Template
from typing import Any

from benchmarks.traffic.polling import PollingClient
from benchmarks.traffic.queries import Query, Rows
from benchmarks.traffic.serving import CommitWorker, RequestWorker

# For the types that JSON lacks, by a part of the type's name. The first match applies.
_CONVERTERS: dict[str, Callable[[Any], object]] = {
    "DateTime": datetime.fromisoformat,
    "Date": date.fromisoformat,
    "Float": float,
}


@dataclass(frozen=True)
class Instance:
    """`settings` apply to each connection. `statements` attach the tables."""

    connection_string: str
    settings: Sequence[str]
    statements: Sequence[str]

    def open_connections(self, count: int) -> list[Any]:
        """Start the engine, and return `count` connections to it."""
        chdb = importlib.import_module("chdb")
        connections = [chdb.connect(self.connection_string) for _ in range(count)]
        for connection in connections:
            connection.query(f"SET {', '.join(self.settings)}")
        for statement in self.statements:
            connections[0].query(statement)
        return connections


class ClickHouseClient(PollingClient):
    """Runs a panel's entry in `templates`, and any other query as it is."""

    def __init__(
        self,
        instance: Instance,
        templates: Mapping[str, str],
        progress_query: str,
        connection_count: int,
        is_polled: bool,
    ) -> None:
        self._templates = {panel: Template(text) for panel, text in templates.items()}
        root, *connections = instance.open_connections(1 + connection_count)
        super().__init__(
            [partial(self._fetch_answer, connection) for connection in connections],
            lambda: _fetch_rows(root, progress_query)[0][0],
            is_polled,
        )

    def _fetch_answer(self, connection: Any, query: Query) -> Rows:
        template = self._templates.get(query.panel)
        return _fetch_rows(
            connection, template.substitute(query.values) if template else query.text
        )


class ClickHouseReader(RequestWorker):
    """Imports chDB before the opening is timed, as the other readers import DuckDB."""

    def __init__(self, open_client: Callable[[], ClickHouseClient], cpus: Sequence[int]) -> None:
        os.sched_setaffinity(0, cpus)
        importlib.import_module("chdb")
        super().__init__(open_client, cpus)


class ClickHouseWriter(CommitWorker):
    """Needs no checkpoints, since merges run in the background."""

    def __init__(self, instance: Instance, cpus: Sequence[int]) -> None:
        super().__init__(cpus, [])
        os.sched_setaffinity(0, cpus)
        [self._connection] = instance.open_connections(1)

    def run_statement(self, statement: str) -> Rows:
        return _fetch_rows(self._connection, statement)


def _fetch_rows(connection: Any, statement: str) -> Rows:
    lines = connection.query(statement, "JSONCompactEachRowWithNamesAndTypes").bytes().splitlines()
    if not lines:
        return []
    _, type_names, *rows = json.loads(b"[" + b",".join(lines) + b"]")
    for index, type_name in enumerate(type_names):
        if convert := next((item for key, item in _CONVERTERS.items() if key in type_name), None):
            for row in rows:
                row[index] = None if row[index] is None else convert(row[index])
    return list(map(tuple, rows))
