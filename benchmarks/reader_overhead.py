"""A reader's threads during a cold scan, and the fixed cost of `reader.execute`.

The floor of that cost is the same small query on one connection with a plain `ATTACH`. The two
alternate, and the figure is the median.
"""

import os
import statistics
import time
from collections.abc import Callable
from pathlib import Path
from unittest import mock

import duckdb

import pailfs
from benchmarks.context import DUCKDB_THREAD_COUNT, Context
from benchmarks.query_worker import QueryWorker
from benchmarks.report import Report
from testkit.child_process import ChildProcess
from testkit.instances import connect_with_extension
from zinfandel.connections import Target
from zinfandel.ingest import quote_string
from zinfandel.workload import DATABASE_FILE_NAME

_ROW_COUNT = 50_000_000
_QUERY_COUNT = 10_000
_SMALL_QUERY = "SELECT sum(id) FROM small WHERE id < 10"
_SCAN_QUERY = "SELECT count_if(value = hash(id)) FROM large"
_THREAD_POLL_SECONDS = 0.01


def measure_reader_overhead(context: Context, report: Report) -> None:
    """The thread count of a reader, and the fixed cost of a request in Python."""
    row_count, path = context.options.scale_size(_ROW_COUNT), context.directory / DATABASE_FILE_NAME
    with duckdb.connect(path, config={"threads": DUCKDB_THREAD_COUNT}) as connection:
        connection.execute(f"""
            CREATE TABLE small AS SELECT range AS id FROM range(1000);
            CREATE TABLE large AS SELECT range AS id, hash(range) AS value FROM range({row_count})
        """)
    url = context.store.get_url("tables")
    context.upload_database(path, url, "loader")
    _measure_threads(context, report, url, row_count)
    _measure_fixed_cost(context, report, url)
    report.add_limit_target("threads", 64)
    report.add_ratio_target("small query", "ATTACH", 1.3, "execute")


def _measure_threads(context: Context, report: Report, url: str, row_count: int) -> None:
    target = Target(url, context.get_cache_directory("cold"), {"threads": DUCKDB_THREAD_COUNT})
    environment, thread_counts = context.store.get_environment("cold"), []
    with ChildProcess(QueryWorker, target, environment=environment) as worker:
        worker.start_call("run_statements", [_SCAN_QUERY])
        while not worker.has_reply(_THREAD_POLL_SECONDS):
            thread_counts.append(len(list(Path(f"/proc/{worker.pid}/task").iterdir())))
        if (rows := worker.receive_result(None).rows) != [[(row_count,)]]:
            raise RuntimeError(f"the scan returned {rows}, expected {row_count}")
        worker.call_method("close_database")
    report.add_sample("threads", "pailfs", max(thread_counts), "")


def _measure_fixed_cost(context: Context, report: Report, url: str) -> None:
    cache_directory = context.get_cache_directory("warm")
    config = {"threads": DUCKDB_THREAD_COUNT}
    with (
        mock.patch.dict(os.environ, context.store.get_environment("warm")),
        pailfs.open_reader(url, cache_directory=cache_directory, config=config) as reader,
        connect_with_extension(config) as connection,
    ):
        options = f"CACHE_DIRECTORY {quote_string(str(cache_directory))}"
        connection.execute(f"ATTACH 'pailfs:{url}' AS db ({options}); USE db")
        subjects: dict[str, Callable[[str], duckdb.DuckDBPyConnection]] = {
            "execute": reader.execute,
            "ATTACH": connection.execute,
        }
        seconds: dict[str, list[float]] = {subject: [] for subject in subjects}
        for _ in range(context.options.scale_sample_count(_QUERY_COUNT)):
            for subject, execute in subjects.items():
                started_at = time.perf_counter()
                rows = execute(_SMALL_QUERY).fetchall()
                seconds[subject].append(time.perf_counter() - started_at)
                if rows != [(45,)]:
                    raise RuntimeError(f"{subject} returned {rows}, expected 45")
    for subject, samples in seconds.items():
        report.add_sample("small query", subject, 1000 * statistics.median(samples), "ms")
