"""Runs each statement on a reader's connection and on one of stock DuckDB, and compares them."""

import re
from random import Random
from typing import TextIO

from duckdb import DuckDBPyConnection

from differential.oracle import DifferenceError
from differential.reuse.queries import VOLATILE_QUERIES, Query

# Each changes the answers of some queries, on its own connection only.
_SESSION_STATEMENTS = (
    *(f"SET VARIABLE tenant = {value}" for value in ("0", "1", "2", "'1'", "NULL", "1.5")),
    *(f"SET SESSION TimeZone = '{zone}'" for zone in ("UTC", "Europe/Berlin", "Asia/Kolkata")),
    *(f"SET SESSION integer_division = {value}" for value in ("true", "false")),
    *(f"SET SESSION default_collation = '{name}'" for name in ("nocase", "", "")),
    *(f"SET search_path = '{path}'" for path in ("archive,main", "main", "main")),
    "CREATE OR REPLACE TEMPORARY MACRO adjust(x) AS x - 1",
    "DROP MACRO IF EXISTS temp.adjust",
    "CREATE OR REPLACE TEMPORARY VIEW visible_events AS FROM main.events WHERE quantity < 9",
    "DROP VIEW IF EXISTS temp.visible_events",
    "CREATE OR REPLACE TEMPORARY TABLE limits AS SELECT 2 AS tenant, 100 AS amount",
    "CREATE OR REPLACE TEMPORARY TABLE limits AS SELECT 0 AS tenant, 900 AS amount",
    "DROP TABLE IF EXISTS temp.limits",
)
# A query is recorded, or gets an index, only after it has repeated.
_REPEAT_COUNTS = (1, 1, 2, 4)


def _run_query(connection: DuckDBPyConnection, query: Query) -> str:
    """Return the columns and rows as text, which distinguishes 1 from 1.0."""
    rows = connection.execute(query.text, query.parameters).fetchall()
    columns = [(name, str(column_type)) for name, column_type, *_ in connection.description]
    # The sign of a floating-point sum of zeros depends on the order of its terms.
    return re.sub(r"-0\.0\b", "0.0", f"{columns} {rows}")


class Client:
    """`connection` is a reader's. `reference` must show the same commits in stock DuckDB."""

    def __init__(
        self, name: str, connection: DuckDBPyConnection, reference: DuckDBPyConnection, log: TextIO
    ) -> None:
        self._name = name
        self.connection = connection
        self._reference = reference
        self._log = log
        self._prepared_names: dict[Query, str] = {}

    def change_session(self, generator: Random) -> None:
        """Change a setting, a variable or a temporary object of both connections."""
        self._execute_statement(generator.choice(_SESSION_STATEMENTS))

    def check_query(self, query: Query, generator: Random) -> int:
        """Raise unless each execution of `query` has the reference's answer. Return their count."""
        self._log.write(f"-- {self._name}: {' '.join(query.text.split())} {query.parameters}\n")
        expected_answer = _run_query(self._reference, query)
        repeat_count = generator.choice(_REPEAT_COUNTS)
        for index in range(repeat_count):
            answer = _run_query(self.connection, query)
            if answer != expected_answer:
                raise DifferenceError(
                    f"execution {index + 1} on the {self._name} reader of {query}\n"
                    f"  expected {expected_answer}\n  returned {answer}"
                )
        return repeat_count

    def check_prepared_query(self, query: Query, generator: Random) -> int:
        """Like `check_query`, through a statement that each connection prepares only once."""
        if query not in self._prepared_names:
            self._prepared_names[query] = f"statement_{len(self._prepared_names)}"
            self._execute_statement(f"PREPARE {self._prepared_names[query]} AS {query.text}")
        return self.check_query(Query(f"EXECUTE {self._prepared_names[query]}", ()), generator)

    def check_volatile_query(self, generator: Random) -> int:
        """Raise if a volatile query repeats an answer. No transaction may be open."""
        query = Query(generator.choice(VOLATILE_QUERIES), ())
        answers = [_run_query(self.connection, query) for _ in range(max(_REPEAT_COUNTS))]
        if len(set(answers)) < len(answers):
            raise DifferenceError(f"the {self._name} reader repeated {query}: {answers}")
        return len(answers)

    def _execute_statement(self, statement: str) -> None:
        self._log.write(f"-- {self._name}: {' '.join(statement.split())}\n")
        self._reference.execute(statement)
        self.connection.execute(statement)
