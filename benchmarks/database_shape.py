"""A database with the row group count of 2 TB, without its bytes: row groups have 2,048 rows.

The writer uses plain SQL on a mount, because `ROW_GROUP_SIZE` is an option of `ATTACH`. Readers use
the Python API or plain SQL, each with its own mount. The floor is a first answer from a local file.

The CPU time of an advance is that of a period with ingest, minus that of a period with the same
requests and no ingest, divided by the number of commits.
"""

import contextlib
import dataclasses
import os
import shutil
import time

import duckdb

from benchmarks.context import MEGABYTE, Context, read_cpu_seconds
from benchmarks.report import Report
from benchmarks.synthetic_runner import (
    report_commits,
    report_requests,
    run_worker,
    stop_worker,
    wait_for_first,
)
from benchmarks.synthetic_schema import Schema, prepare_synthetic_database
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from testkit.memory import read_peak_rss
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess

_ROW_GROUP_COUNTS = (1_000, 10_000, 40_000, 160_000)
_ROW_GROUP_SIZE = 2_048
# Less than a row group, as at full size. DuckDB writes larger batches to the file, not the WAL.
_BATCH_SIZE = 2_000
_COMMIT_INTERVAL_SECONDS = 5
_COMMIT_COUNT = 16
_REQUEST_INTERVAL_SECONDS = 1.0
_INTERFACES = ("Python", "SQL")


def measure_database_shape(context: Context, report: Report) -> None:
    """First answer, staleness and the cost of an advance, at up to 160,000 row groups."""
    for row_group_count in _ROW_GROUP_COUNTS:
        measure_size(context, report, context.options.scale_size(row_group_count))


def measure_size(context: Context, report: Report, row_group_count: int) -> None:
    """Measure one database, in a column of its own, and delete its caches afterwards."""
    schema = Schema(
        row_count=row_group_count * _ROW_GROUP_SIZE,
        column_count=16,
        batch_size=_BATCH_SIZE,
        is_compressible=True,
        row_group_size=_ROW_GROUP_SIZE,
    )
    context = dataclasses.replace(context, directory=context.directory / str(row_group_count))
    run = _Run(context, report, schema, f"{row_group_count} row groups")
    run.measure_ingest()
    shutil.rmtree(context.directory)
    report.parameters[f"load_average_{row_group_count}"] = round(os.getloadavg()[0])
    for interface in _INTERFACES:
        for metric, limit in (("first answer", 15), ("staleness max", 15_000)):
            value = report.get_value(f"{interface}: {metric}", run.subject)
            report.add_target(f"{run.subject}, {interface}: {metric}", value, limit)


class _Run:
    def __init__(self, context: Context, report: Report, schema: Schema, subject: str) -> None:
        self.subject = subject
        self._context = context
        self._report = report
        self._schema = schema
        self._url = context.store.get_url(str(schema.row_count))
        self._source = prepare_synthetic_database(context.options, schema)

    def measure_ingest(self) -> None:
        """Start readers with empty caches during ingest, and keep the last of each interface."""
        context = self._context
        self._describe_database()
        context.upload_database(self._source, self._url, "loader")
        shutil.rmtree(context.get_cache_directory("loader"))
        commit_count = context.options.scale_sample_count(_COMMIT_COUNT)
        interval_seconds = _COMMIT_INTERVAL_SECONDS * min(max(context.options.time_scale, 0.2), 1)
        arguments = [f"--interval={interval_seconds}", f"--checkpoint-every={commit_count // 2}"]
        with contextlib.ExitStack() as stack:
            identity = (context, self._schema, f"{self._schema.row_count}-writer", "write")
            writer = stack.enter_context(
                run_worker(*identity, self._url, *arguments, through_mount=True)
            )
            wait_for_first(writer, "commit")
            readers: dict[str, WorkloadProcess] = {}
            for repeat in reversed(range(context.options.repeat_count)):
                for interface in ("local", *_INTERFACES):
                    with contextlib.ExitStack() as reader_stack:
                        reader = self._start_reader(reader_stack, interface, repeat)
                        if repeat == 0 and interface != "local":
                            readers[interface] = reader
                            stack.enter_context(reader_stack.pop_all())
            window = self._measure_advances(writer, readers, commit_count)
        report_commits(self._report, self.subject, "", writer)
        for interface, reader in readers.items():
            report_requests(self._report, self.subject, f"{interface}: ", (writer, reader), window)

    def _add_sample(self, metric: str, value: float, unit: str = "") -> None:
        self._report.add_sample(metric, self.subject, value, unit)

    def _describe_database(self) -> None:
        with duckdb.connect(self._source, read_only=True) as connection:
            block_count = len(connection.execute("FROM pragma_metadata_info()").fetchall())
        self._add_sample("file size", self._source.stat().st_size / MEGABYTE, "MB")
        self._add_sample("metadata blocks", block_count)

    def _start_reader(
        self, stack: contextlib.ExitStack, interface: str, repeat: int
    ) -> WorkloadProcess:
        """Start a reader with an empty cache, and record the time to its first answer."""
        name = f"{self._schema.row_count}-{interface}-{repeat}"
        target = str(self._source) if interface == "local" else self._url
        arguments = (name, "read", target, f"--interval={_REQUEST_INTERVAL_SECONDS}")
        started_at = read_clock()
        reader = stack.enter_context(
            run_worker(self._context, self._schema, *arguments, through_mount=interface == "SQL")
        )
        mount_seconds = read_clock() - started_at
        answered_at = wait_for_first(reader, "query")["ended_at"]
        seconds = mount_seconds + answered_at - wait_for_first(reader, "open")["started_at"]
        self._add_sample(f"{interface}: first answer", seconds, "s")
        if interface == "local":
            self._add_sample("local: peak RSS", read_peak_rss(reader.process.pid), "MiB")
        else:
            request_count, _, downloaded = self._context.count_traffic(name)
            self._add_sample(f"{interface}: first answer requests", request_count)
            self._add_sample(f"{interface}: first answer download", downloaded, "MB")
        return reader

    def _measure_advances(
        self, writer: WorkloadProcess, readers: dict[str, WorkloadProcess], commit_count: int
    ) -> tuple[float, float]:
        """Record CPU and memory, stop the writer, and return the measured period of ingest."""
        pids = {}
        for interface, reader in readers.items():
            pids[f"{interface}: DuckDB"] = reader.process.pid
            pids[f"{interface}: mount"] = wait_for_first(reader, "open")["mount_pid"]

        def read_cpu_times() -> dict[str, float]:
            return {name: read_cpu_seconds(pid) for name, pid in pids.items()}

        last_commit = len(select_successes(writer.read_records(), "commit")) + commit_count
        started_at, before_ingest = read_clock(), read_cpu_times()
        writer.wait_for_record(
            "commit", lambda commit: commit["commit_number"] == last_commit, PROCESS_TIMEOUT_SECONDS
        )
        ended_at, after_ingest = read_clock(), read_cpu_times()
        stop_worker(writer)
        idle_seconds = (ended_at - started_at) / 5
        time.sleep(idle_seconds)
        before_idle = read_cpu_times()
        time.sleep(idle_seconds)
        after_idle = read_cpu_times()
        for name, pid in pids.items():
            idle_cost = 5 * (after_idle[name] - before_idle[name])
            cost = (after_ingest[name] - before_ingest[name] - idle_cost) / commit_count
            self._add_sample(f"{name} CPU per commit", 1000 * cost, "ms")
            self._add_sample(f"{name} peak RSS", read_peak_rss(pid), "MiB")
        return started_at, ended_at
