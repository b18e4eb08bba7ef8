"""Commits of 2 MB into a table of 1 KiB documents, by a writer whose cache starts empty.

The cache holds 7% of the database. The slow commits are those whose checkpoint merges row groups.
The floor makes the same commits to a local file, alternately.
"""

import os
import shutil
import time
from pathlib import Path
from unittest import mock

import duckdb

import pailfs
from benchmarks import datasets
from benchmarks.cold_lookup import CREATE_DOCUMENTS, INSERT_DOCUMENTS
from benchmarks.context import DUCKDB_THREAD_COUNT, MEGABYTE, Context
from benchmarks.report import Report

_FILE_NAME = "documents.duckdb"
_ROW_COUNT = 16_000_000
_BATCH_SIZE = 2_000
_COMMIT_COUNT = 600
_CACHE_FRACTION = 0.07
_CHECK_QUERY = "SELECT count(*), max(id) + 1 FROM documents"


def _create_documents(path: Path, row_count: int) -> None:
    with duckdb.connect(path, config={"threads": DUCKDB_THREAD_COUNT}) as connection:
        connection.execute(CREATE_DOCUMENTS).execute(INSERT_DOCUMENTS.format(0, row_count))


def measure_cold_writer(context: Context, report: Report) -> None:
    """The slowest commit of a writer with a cache of 7%, which starts empty."""
    row_count = context.options.scale_size(_ROW_COUNT)
    directory = datasets.prepare_directory(
        context.options,
        f"documents-{row_count}",
        lambda directory: _create_documents(directory / _FILE_NAME, row_count),
    )
    url, file_bytes = context.store.get_url("documents"), (directory / _FILE_NAME).stat().st_size
    context.upload_database(directory / _FILE_NAME, url, "loader")
    local_path = shutil.copy(directory / _FILE_NAME, context.directory)
    stop = row_count + _BATCH_SIZE * context.options.scale_sample_count(_COMMIT_COUNT)
    commit_seconds: dict[str, list[float]] = {"pailfs": [], "local": []}
    with (
        mock.patch.dict(os.environ, context.store.get_environment("writer")),
        pailfs.open_writer(
            url,
            cache_directory=context.get_cache_directory("writer"),
            config={"threads": DUCKDB_THREAD_COUNT},
            mount_options=[f"--cache-size={round(file_bytes * _CACHE_FRACTION)}"],
        ) as writer,
        duckdb.connect(local_path, config={"threads": DUCKDB_THREAD_COUNT}) as local,
    ):
        connections = {"pailfs": writer, "local": local}
        for first_id in range(row_count, stop, _BATCH_SIZE):
            for subject, connection in connections.items():
                started_at = time.perf_counter()
                connection.execute(INSERT_DOCUMENTS.format(first_id, first_id + _BATCH_SIZE))
                commit_seconds[subject].append(time.perf_counter() - started_at)
        report.add_sample("downloaded", "pailfs", context.count_traffic("writer")[2], "MB")
        if (rows := writer.execute(_CHECK_QUERY).fetchall()) != [(stop, stop)]:
            raise RuntimeError(f"the row count and the next id are {rows}, expected {stop}")
    report.add_sample("file size", "pailfs", file_bytes / MEGABYTE, "MB")
    for subject, seconds in commit_seconds.items():
        report.add_percentiles("commit", subject, seconds)
    report.add_limit_target("commit max", 3_000)
