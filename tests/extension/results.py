"""A reader whose answers are compared with those of its writer, which reuses nothing."""

from dataclasses import dataclass

import duckdb
import pytest

from extension.attachments import get_status, wait_for_writer

CREATE_TABLES = """
    CREATE TABLE orders AS SELECT range AS id, (range % 10)::INTEGER AS tenant,
        'site ' || range % 10 AS site, TIMESTAMP '2030-01-01' + to_hours(range) AS created_at,
        range AS amount FROM range(100);
    CREATE TABLE tenants AS SELECT range::INTEGER AS tenant, 'name ' || range AS name
        FROM range(10);
    CREATE TABLE commits (number INTEGER);
    CHECKPOINT
"""
# After a checkpoint, the writer removes its WAL with the next commit, or else in a later version.
COMMIT_TO_WAL = "INSERT INTO db.main.commits VALUES (0)"
REUSE_RESULTS = "SET GLOBAL pailfs_reuse_results = true"
SUM_AMOUNTS = "SELECT sum(amount) FROM orders"


def get_counters(connection, lever="results"):
    return get_status(connection)["reuse"][lever]


def fetch_answer(connection, query, parameters=None):
    result = connection.execute(query, parameters)
    return [(name, str(type)) for name, type, *_ in result.description], repr(result.fetchall())


@dataclass
class Pair:
    writer: duckdb.DuckDBPyConnection
    reader: duckdb.DuckDBPyConnection

    def commit_change(self, statement):
        self.writer.execute(statement).execute(COMMIT_TO_WAL)
        wait_for_writer(self.reader, self.writer)

    def execute_on_both(self, statement):
        self.writer.execute(statement)
        self.reader.execute(statement)

    def is_reused(self, query, parameters=None):
        """Checks the reader's answer, and returns whether it was a hit."""
        hit_count = get_counters(self.reader)["hit_count"]
        answer = fetch_answer(self.reader, query, parameters)
        assert answer == fetch_answer(self.writer, query, parameters), query
        return get_counters(self.reader)["hit_count"] > hit_count

    def record_result(self, query, parameters=None):
        """Runs `query` until it is a hit."""
        self.is_reused(query, parameters)
        assert self.is_reused(query, parameters), query


@pytest.fixture(name="pair")
def create_pair(attach):
    writer = attach("writer", writer=True).execute(CREATE_TABLES).execute(COMMIT_TO_WAL)
    return Pair(writer.execute(REUSE_RESULTS), attach("reader").execute(REUSE_RESULTS))
