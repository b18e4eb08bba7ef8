"""What the commit journal adds to a commit, and how long it takes to list and open its commits."""

import os
import time
from unittest import mock

import pailfs
from benchmarks.context import DUCKDB_THREAD_COUNT, Context
from benchmarks.report import Report
from testkit.mount import run_pailfs

_WINDOWS = {"no journal": "0s", "journal": "1h"}
# The rows of one commit, and the number of commits. 50,000 rows have 0.8 MB in the WAL.
_WORKLOADS = {"1 row": (1, 500), "50,000 rows": (50_000, 100)}
_MAX_COST_RATIO = 1.03


def measure_commit_journal(context: Context, report: Report) -> None:
    """Commits with the default commit window and with none, alternately."""
    with mock.patch.dict(os.environ, context.store.get_environment()):
        for index, workload in enumerate(_WORKLOADS):
            for run_index in range(context.options.repeat_count):
                for subject, window in _WINDOWS.items():
                    url = context.store.get_url(f"volume-{index}-{run_index}-{window}")
                    _time_commits(context, report, url, workload, subject)
            for metric in ("commit p50", "requests", "uploaded"):
                name = f"{workload}: {metric}"
                report.add_ratio_target(name, "no journal", _MAX_COST_RATIO, "journal")


def _time_commits(context: Context, report: Report, url: str, workload: str, subject: str) -> None:
    row_count, commit_count = _WORKLOADS[workload]
    commit_count = context.options.scale_sample_count(commit_count)
    cache_directory, config = (
        context.get_cache_directory("writer"),
        {"threads": DUCKDB_THREAD_COUNT},
    )
    with pailfs.open_writer(url, cache_directory=cache_directory, config=config) as writer:
        run_pailfs("retention", url, "--commit-window", _WINDOWS[subject]).check_returncode()
        writer.execute("CREATE TABLE items (id UBIGINT, value UBIGINT)")
        context.store.reset_counters()
        seconds, versions = [], []
        for index in range(commit_count):
            started_at = time.perf_counter()
            writer.execute(
                f"INSERT INTO items SELECT range, hash(range, {index}) FROM range({row_count})"
            )
            seconds.append(time.perf_counter() - started_at)
            versions.append(writer.version)
        request_count, megabytes, _ = context.count_traffic("default")
    report.add_percentiles(f"{workload}: commit", subject, seconds)
    report.add_sample(f"{workload}: requests", subject, request_count / commit_count, "")
    report.add_sample(f"{workload}: uploaded", subject, 1000 * megabytes / commit_count, "KB")
    if subject != "journal":
        return
    started_at = time.perf_counter()
    pailfs.history(url, commits=True)
    report.add_sample(f"{workload}: list", subject, time.perf_counter() - started_at, "s")
    started_at, index = time.perf_counter(), commit_count // 2
    cache_directory = context.get_cache_directory("reader")
    with pailfs.open_reader(
        url, at_version=versions[index], cache_directory=cache_directory
    ) as reader:
        rows = reader.execute("SELECT count(*) FROM items").fetchall()
        report.add_sample(f"{workload}: open", subject, time.perf_counter() - started_at, "s")
    if rows != [((index + 1) * row_count,)]:
        raise RuntimeError(f"version {versions[index]} of {url} has the row count {rows}")
