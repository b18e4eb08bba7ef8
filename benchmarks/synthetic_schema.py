"""A family of schemas whose content at every commit has a closed form, and its oracle.

Each table has a sequential primary key `id`, the `revision` that last changed the row, and value
columns that are functions of both. Commit `n` changes table `n % table_count`.
"""

import hashlib
from dataclasses import dataclass
from pathlib import Path
from typing import Literal

import duckdb
import numpy as np

from benchmarks.context import DUCKDB_THREAD_COUNT, Options
from benchmarks.datasets import prepare_directory
from zinfandel.ingest import quote_string
from zinfandel.workload import DATABASE_FILE_NAME

QUERY_ROW_COUNT = 10_000

_MODULUS = 1_000_003
_BULK_VALUE_COUNT = 2**28


@dataclass(frozen=True)
class Schema:
    """`row_count` is the initial size of each table. A commit changes about `batch_size` rows.

    `update` and `reinsert` change rows at equal distances across the whole table.
    """

    row_count: int
    column_count: int = 8
    table_count: int = 1
    batch_size: int = 5_000
    operation: Literal["append", "update", "reinsert"] = "append"

    @property
    def stride(self) -> int:
        """The distance between the rows that one `update` or `reinsert` changes."""
        return max(self.row_count // self.batch_size, 1)

    def count_rows(self, table_index: int, commit_number: int) -> int:
        """Return the row count of a table after `commit_number`."""
        if self.operation != "append":
            return self.row_count
        commits = range(table_index or self.table_count, commit_number + 1, self.table_count)
        return self.row_count + len(commits) * self.batch_size

    def build_commit(self, commit_number: int) -> str:
        """Return the transaction `commit_number`, which starts at 1."""
        table_index = commit_number % self.table_count
        table, offset = f"facts_{table_index}", commit_number % self.stride
        changed_rows = f"id % {self.stride} = {offset}"
        if self.operation == "append":
            stop = self.count_rows(table_index, commit_number)
            change = self.build_insert(table, f"range({stop - self.batch_size}, {stop})", 0)
        elif self.operation == "update":
            assignments = ", ".join(
                f"value_{index} = {self._build_value(index, commit_number)}"
                for index in range(self.column_count)
            )
            change = f"UPDATE {table} SET revision = {commit_number}, {assignments}"
            change += f" WHERE {changed_rows}"
        else:
            ids = f"range({offset}, {self.row_count}, {self.stride})"
            change = f"DELETE FROM {table} WHERE {changed_rows};"
            change += self.build_insert(table, ids, commit_number)
        return f"BEGIN; {change}; INSERT INTO commits VALUES ({commit_number}); COMMIT"

    def build_insert(self, table: str, ids: str, revision: int) -> str:
        """Return an insert of one row for each value in the relation `ids`."""
        values = ", ".join(self._build_value(i, revision) for i in range(self.column_count))
        return f"INSERT INTO {table} SELECT id, {revision}, {values} FROM {ids} AS ids(id)"

    def build_query(self, key: int, commit_number: int) -> str:
        """Return an aggregation of recent rows. For `key` 0, it has no upper limit on `id`.

        An odd `key` may use the index. An even one has a second filter, so DuckDB scans, and loads
        the zone map of every row group.
        """
        table_index, ids = self._select_rows(key, commit_number)
        return f"""
            SELECT count(*), sum(revision), sum(value_0), sum(value_{self.column_count - 1})
            FROM facts_{table_index}
            WHERE id >= {ids.start} {f"AND id < {ids.stop}" if key else ""}
                {"" if key % 2 else "AND value_0 % 7 > 0"}"""

    def compute_answer(self, key: int, commit_number: int) -> list[int]:
        """Return the expected row of `build_query`, without DuckDB."""
        _, id_range = self._select_rows(key, commit_number)
        ids = np.arange(id_range.start, id_range.stop)
        revisions = np.zeros_like(ids)
        if self.operation != "append":
            revisions = np.maximum(commit_number - (commit_number - ids) % self.stride, 0)
        base = (ids + revisions) % _MODULUS
        first = base * base % _MODULUS * (base + 1) % _MODULUS
        last = base * base % _MODULUS * (base + self.column_count) % _MODULUS
        is_selected = (first % 7 > 0) | bool(key % 2)
        columns = (np.ones_like(ids), revisions, first, last)
        return [int(column[is_selected].sum()) for column in columns]

    def _select_rows(self, key: int, commit_number: int) -> tuple[int, range]:
        """Key 0 is the end of the table that changed last. Higher keys are older rows."""
        table_index = (commit_number - key) % self.table_count
        row_count = self.count_rows(table_index, commit_number)
        stop = row_count - key % row_count
        return table_index, range(max(stop - QUERY_ROW_COUNT, 0), stop)

    def _build_value(self, index: int, revision: int) -> str:
        base = f"((id + {revision}) % {_MODULUS})"
        return f"{base} * {base} % {_MODULUS} * ({base} + {index + 1}) % {_MODULUS}"


def prepare_synthetic_database(options: Options, schema: Schema) -> Path:
    """Return a checkpointed database with the content of `schema` at commit 0."""
    layout = (schema.column_count, schema.table_count)
    definition = f"{layout} {schema.build_insert('facts', 'ids', 0)} {duckdb.__version__}"
    name = f"synthetic-{schema.row_count}-{hashlib.sha256(definition.encode()).hexdigest()[:8]}"
    directory = prepare_directory(
        options, name, lambda directory: _load_database(directory / DATABASE_FILE_NAME, schema)
    )
    return directory / DATABASE_FILE_NAME


def _load_database(path: Path, schema: Schema) -> None:
    columns = ", ".join(f"value_{index} INTEGER" for index in range(schema.column_count))
    bulk_row_count = 2 ** (_BULK_VALUE_COUNT // (schema.column_count + 2)).bit_length() // 2
    with duckdb.connect(config={"threads": DUCKDB_THREAD_COUNT}) as connection:
        connection.execute(f"ATTACH {quote_string(str(path))} AS db; USE db")
        connection.execute("CREATE TABLE commits AS SELECT 0::BIGINT AS commit_number")
        for table in (f"facts_{index}" for index in range(schema.table_count)):
            connection.execute(
                f"CREATE TABLE {table} (id BIGINT PRIMARY KEY, revision BIGINT, {columns})"
            )
            for start in range(0, schema.row_count, bulk_row_count):
                stop = min(start + bulk_row_count, schema.row_count)
                # DuckDB scans a table in parallel, but `range()` on one thread.
                connection.execute(
                    f"CREATE OR REPLACE TEMP TABLE ids AS FROM range({start}, {stop})"
                )
                connection.execute(schema.build_insert(table, "ids", 0))
                if stop < schema.row_count:
                    connection.execute("CHECKPOINT db")
        connection.execute("CHECKPOINT db")
