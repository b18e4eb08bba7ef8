"""A database with the row group count of 2 TB, without its bytes: row groups have 2,048 rows.

Readers use the Python API or plain SQL on the extension, each with its own daemon. The floor serves
the same requests from an open local database that never changes. It has the whole file in the page
cache, so the daemons' caches are preloaded too, except for a first answer.

The CPU time of an advance is that of the extension's background thread. The writer checkpoints far
more often than by default, so "CPU per commit" is the cost of a replay, plus that of a checkpoint
divided by the commits that fill the default `checkpoint_threshold`. "Process load" includes the
requests, so it shows any work that an advance leaves to them.
"""

import contextlib
import dataclasses
import os
import shutil
from contextlib import AbstractContextManager

import duckdb

from benchmarks.context import MEGABYTE, Context, read_cpu_seconds, read_thread_cpu_seconds
from benchmarks.report import Report
from benchmarks.synthetic_runner import (
    report_commits,
    report_requests,
    run_worker,
    wait_for_first,
)
from benchmarks.synthetic_schema import Schema, prepare_synthetic_database
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from testkit.memory import read_peak_rss
from zinfandel.connections import EXTENSION_PREFIX
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess

_ROW_GROUP_COUNTS = (1_000, 10_000, 40_000, 160_000)
_ROW_GROUP_SIZE = 2_048
# Less than a row group, as at full size. DuckDB writes larger batches to the file, not the WAL.
_BATCH_SIZE = 2_000
_COMMIT_INTERVAL_SECONDS = 5
_CYCLE_COUNT = 2
_HALF_CYCLE_COMMIT_COUNT = 6
_REQUEST_INTERVAL_SECONDS = 0.5
_ADVANCE_THREAD_NAME = "pailfs-reader"
_INTERFACES = ("Python", "SQL")
_LIMITS = {
    "first answer": 15,
    "staleness max": 15_000,
    "advance CPU per commit": 60,
    "peak RSS": 2.3 * 1024,
}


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
    floor = report.get_value("local: request p99", run.subject)
    for interface in _INTERFACES:
        for metric, limit in _LIMITS.items():
            report.add_limit_target(f"{interface}: {metric}", limit, run.subject)
        name = f"{interface}: request p99"
        ratio = report.get_value(name, run.subject) / floor
        report.add_target(f"{run.subject}: {name}, ratio to local", ratio, 1.5)


class _Run:
    def __init__(self, context: Context, report: Report, schema: Schema, subject: str) -> None:
        self.subject = subject
        self._context = context
        self._report = report
        self._schema = schema
        self._url = context.store.get_url(str(schema.row_count))
        self._source = prepare_synthetic_database(context.options, schema)

    def measure_ingest(self) -> None:
        """Start readers with empty caches during ingest, and then measure preloaded ones."""
        context = self._context
        self._describe_database()
        context.upload_database(self._source, self._url, "loader")
        shutil.rmtree(context.get_cache_directory("loader"))
        for interface in _INTERFACES:
            context.preload_cache(
                self._url, self._source.name, self._format_name(interface, "warm")
            )
        cycle_length = 2 * context.options.scale_sample_count(_HALF_CYCLE_COMMIT_COUNT)
        interval_seconds = _COMMIT_INTERVAL_SECONDS * min(max(context.options.time_scale, 0.2), 1)
        arguments = [f"--interval={interval_seconds}", f"--checkpoint-every={cycle_length}"]
        with contextlib.ExitStack() as stack:
            identity = (context, self._schema, f"{self._schema.row_count}-writer", "write")
            writer = stack.enter_context(run_worker(*identity, self._url, *arguments))
            wait_for_first(writer, "commit")
            readers = {
                interface: stack.enter_context(self._run_reader(interface, "warm"))
                for interface in ("local", *_INTERFACES)
            }
            for repeat in range(context.options.repeat_count):
                for interface in readers:
                    self._measure_first_answer(interface, str(repeat))
            for reader in readers.values():
                wait_for_first(reader, "query")
            window = self._measure_advances(writer, readers, cycle_length)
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

    def _format_name(self, interface: str, label: str) -> str:
        return f"{self._schema.row_count}-{interface}-{label}"

    def _run_reader(self, interface: str, label: str) -> AbstractContextManager[WorkloadProcess]:
        targets = {"local": self._source, "Python": self._url, "SQL": EXTENSION_PREFIX + self._url}
        arguments = ("read", str(targets[interface]), f"--interval={_REQUEST_INTERVAL_SECONDS}")
        name = self._format_name(interface, label)
        return run_worker(self._context, self._schema, name, *arguments)

    def _measure_first_answer(self, interface: str, label: str) -> None:
        """Start a reader with an empty cache, and record the time to its first answer."""
        with self._run_reader(interface, label) as reader:
            answered_at = wait_for_first(reader, "query")["ended_at"]
            seconds = answered_at - wait_for_first(reader, "open")["started_at"]
            self._add_sample(f"{interface}: first answer", seconds, "s")
            if interface != "local":
                request_count, _, downloaded = self._context.count_traffic(reader.name)
                self._add_sample(f"{interface}: first answer requests", request_count)
                self._add_sample(f"{interface}: first answer download", downloaded, "MB")

    def _measure_advances(
        self, writer: WorkloadProcess, readers: dict[str, WorkloadProcess], cycle_length: int
    ) -> tuple[float, float]:
        """Record CPU and memory over whole checkpoint cycles, and return their period."""

        def sample_after_commit(commit_number: int) -> tuple[float, dict[str, float]]:
            writer.wait_for_record(
                "commit",
                lambda commit: commit["commit_number"] == commit_number,
                PROCESS_TIMEOUT_SECONDS,
            )
            return read_clock(), _read_cpu_times(readers)

        # Both replicas open in the first half of a cycle, so the second half has only replays.
        half_length = cycle_length // 2
        commit_count = len(select_successes(writer.read_records(), "commit"))
        first_commit = (commit_count + half_length) // cycle_length * cycle_length + half_length
        boundaries = range(
            first_commit, first_commit + _CYCLE_COUNT * cycle_length + 1, cycle_length
        )
        samples = [
            sample_after_commit(commit_number + offset)
            for commit_number in boundaries
            for offset in ((0,) if commit_number == boundaries[-1] else (0, half_length - 1))
        ]
        (started_at, first), (ended_at, last) = samples[0], samples[-1]
        commits_per_checkpoint = self._count_commits_per_checkpoint(writer)
        for name in first:
            total_seconds = last[name] - first[name]
            if name.endswith("process"):
                self._add_sample(f"{name} load", total_seconds / (ended_at - started_at), "cores")
                continue
            replay_seconds = sum(
                after[name] - before[name]
                for (_, before), (_, after) in zip(samples[:-1:2], samples[1::2], strict=True)
            )
            commit_cost = 1000 * replay_seconds / (_CYCLE_COUNT * (half_length - 1))
            checkpoint_cost = 1000 * total_seconds / _CYCLE_COUNT - cycle_length * commit_cost
            mean_cost = commit_cost + checkpoint_cost / commits_per_checkpoint
            self._add_sample(f"{name} CPU per replay", commit_cost, "ms")
            self._add_sample(f"{name} CPU per checkpoint", checkpoint_cost, "ms")
            self._add_sample(f"{name} CPU per commit", mean_cost, "ms")
        for interface, reader in readers.items():
            self._add_sample(f"{interface}: peak RSS", read_peak_rss(reader.process.pid), "MiB")
            if daemon_pid := wait_for_first(reader, "open").get("mount_pid"):
                self._add_sample(f"{interface}: daemon peak RSS", read_peak_rss(daemon_pid), "MiB")
        return started_at, ended_at

    def _count_commits_per_checkpoint(self, writer: WorkloadProcess) -> float:
        """Return the length of a checkpoint cycle with the writer's default threshold."""
        threshold_bytes = wait_for_first(writer, "open")["checkpoint_threshold_bytes"]
        commit_count: float = threshold_bytes / wait_for_first(writer, "commit")["wal_bytes"]
        self._add_sample("commits per default checkpoint", commit_count)
        return commit_count


def _read_cpu_times(readers: dict[str, WorkloadProcess]) -> dict[str, float]:
    times = {}
    for interface, reader in readers.items():
        pid = reader.process.pid
        times[f"{interface}: process"] = read_cpu_seconds(pid)
        if daemon_pid := wait_for_first(reader, "open").get("mount_pid"):
            times[f"{interface}: advance"] = read_thread_cpu_seconds(pid, _ADVANCE_THREAD_NAME)
            times[f"{interface}: daemon"] = read_cpu_seconds(daemon_pid)
    return times
