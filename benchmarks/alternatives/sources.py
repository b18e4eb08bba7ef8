"""A workload's rows as files, for the systems that cannot open a DuckDB database."""

import re
from pathlib import Path
from random import Random

import duckdb

from benchmarks.context import Options
from benchmarks.datasets import prepare_directory
from benchmarks.traffic.workload import Workload
from zinfandel.ingest import quote_string

_FILE_ROW_COUNT = 1_000_000


def prepare_parquet_files(options: Options, source: Path) -> dict[str, list[Path]]:
    """Return the files of each table of the database `source`, in the order of its rows."""

    def export_tables(directory: Path) -> None:
        with duckdb.connect(source, read_only=True) as connection:
            sizes = connection.execute("SELECT table_name, estimated_size FROM duckdb_tables()")
            for table, row_count in sizes.fetchall():
                (directory / table).mkdir()
                for start in range(0, row_count, _FILE_ROW_COUNT):
                    end = start + _FILE_ROW_COUNT
                    rows = f"FROM {table} WHERE rowid >= {start} AND rowid < {end}"
                    connection.sql(rows).to_parquet(f"{directory}/{table}/{start:012}.parquet")

    directory = prepare_directory(options, f"{source.parent.name}-parquet", export_tables)
    return {path.name: sorted(path.iterdir()) for path in directory.iterdir() if path.is_dir()}


def write_signed_rows(
    connection: duckdb.DuckDBPyConnection,
    workload: Workload,
    table: str,
    commit_number: int,
    path: Path,
) -> None:
    """Apply a commit's changes of `table` to `connection`, and write their net effect to `path`.

    The Parquet file has the removed rows with the `sign` -1, and then the added rows with 1.
    """
    connection.execute(
        f"CREATE OR REPLACE TEMP TABLE changes AS SELECT *, 1 AS sign FROM {table} LIMIT 0"
    )
    for statement in workload.build_changes(commit_number, Random(commit_number)):
        if not (match := re.match(rf"(INSERT INTO|UPDATE|DELETE FROM) {table}\s", statement)):
            continue
        if match[1] != "INSERT INTO":
            condition = statement.rpartition("WHERE")[2]
            connection.execute(f"INSERT INTO changes SELECT *, -1 FROM {table} WHERE {condition}")
        returned_rows = connection.sql(f"{statement} RETURNING *").to_arrow_table()
        if match[1] != "DELETE FROM":
            connection.from_arrow(returned_rows).project("*, 1").insert_into("changes")
    connection.execute(
        f"""COPY (SELECT * EXCLUDE sign, sum(sign)::TINYINT AS sign FROM changes
            GROUP BY ALL HAVING sum(sign) <> 0 ORDER BY sign) TO {quote_string(str(path))}"""
    )
