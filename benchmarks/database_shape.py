"""Dashboards on a table with the shape of 2 TB, and on a small one, during ingest.

`synthetic_shipments` describes the table. Seven readers share one daemon. One of
them filters on a column that is only roughly ordered. The floors serve the same requests from an
open local database that never changes. They have the whole file in the page cache, so the daemon's
cache is preloaded too, except for a first answer.

The CPU time of an advance is that of the extension's background thread. "Process load" includes
the requests, so it shows any work that an advance leaves to them. A cycle is 12 commits and a
checkpoint; its split is valid only if a checkpoint takes under half of it. A figure of several
readers is their median, with their range.
"""

import contextlib
import dataclasses
import math
import os
import shutil
from contextlib import AbstractContextManager

from benchmarks.context import MEGABYTE, Context, read_cpu_seconds, read_thread_cpu_seconds
from benchmarks.report import Report
from benchmarks.synthetic_runner import (
    report_commits,
    report_requests,
    run_worker,
    stop_worker,
    wait_for_first,
)
from benchmarks.synthetic_shipments import REQUEST_COUNT, Shipments, prepare_shipments_database
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from testkit.memory import read_peak_rss
from zinfandel.connections import EXTENSION_PREFIX
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess

_SMALL_ROW_GROUP_COUNT = 32
LARGE_ROW_GROUP_COUNT = 160_000
_COMMIT_INTERVAL_SECONDS = 5
_CYCLE_COUNT = 2
# Fewer commits than fill the default `checkpoint_threshold`, so that each cycle has one checkpoint.
_CYCLE_LENGTH = 12
_REQUEST_INTERVAL_SECONDS = 0.1
# A local database of the large size would need several cores for the rate of the others.
_LARGE_LOCAL_INTERVAL_SECONDS = 0.5
ADVANCE_THREAD_NAME = "pailfs-reader"
_LARGE_LIMITS = {
    "first answer": 5,
    "request p50": 15,
    "staleness max": 3_000,
    "advance CPU per commit": 25,
    "advance CPU per checkpoint": 1_500,
    "peak RSS": 1_024,
}
_COLD_WRITER_LIMITS = {"first commit": 5, "commit max": 5_000}


@dataclasses.dataclass(frozen=True)
class _Reader:
    label: str
    time_column: str = "created_at"
    seed: int = 0

    @property
    def is_local(self) -> bool:
        return self.label.startswith("local")


_READERS = (
    _Reader("local"),
    *(_Reader("pailfs", seed=seed) for seed in range(6)),
    _Reader("local, rough", "shipped_at"),
    _Reader("pailfs, rough", "shipped_at"),
)


def measure_database_shape(context: Context, report: Report) -> None:
    """Requests, staleness and the cost of an advance, at 32 and at 160,000 row groups."""
    _Run(context, report, "small", _SMALL_ROW_GROUP_COUNT).measure_ingest()
    large_count = context.options.scale_size(LARGE_ROW_GROUP_COUNT)
    _Run(context, report, "large", large_count).measure_ingest()
    report.add_ratio_target("request p50", "small local", 1.2, "small pailfs")
    report.add_ratio_target("request p99", "small local", 1.2, "small pailfs")
    report.add_ratio_target("request p99", "large local", 0.2, "large pailfs")
    for metric, limit in (_LARGE_LIMITS | _COLD_WRITER_LIMITS).items():
        report.add_limit_target(metric, limit, "large pailfs")
    report.add_ratio_target("request p99", "large local, rough", 0.2, "large pailfs, rough")
    report.add_limit_target("peak RSS", _LARGE_LIMITS["peak RSS"], "large pailfs, rough")


class _Run:
    def __init__(self, context: Context, report: Report, size: str, row_group_count: int) -> None:
        self._context = dataclasses.replace(context, directory=context.directory / size)
        self._report = report
        self._size = size
        self._shipments = Shipments(row_group_count)
        self._url = context.store.get_url(size)
        self._source = prepare_shipments_database(context.options, self._shipments)

    def measure_ingest(self) -> None:
        """Measure a first answer and then preloaded readers, and delete the caches afterwards."""
        context, subject = self._context, f"{self._size} pailfs"
        self._report.add_sample("file size", subject, self._source.stat().st_size / MEGABYTE, "MB")
        context.upload_database(self._source, self._url, "loader")
        shutil.rmtree(context.get_cache_directory("loader"))
        self._measure_first_answer()
        context.preload_cache(self._url, self._source.name, f"{self._size}-warm")
        interval_seconds = _COMMIT_INTERVAL_SECONDS * min(max(context.options.time_scale, 0.05), 1)
        arguments = [f"--interval={interval_seconds}", f"--checkpoint-every={_CYCLE_LENGTH}"]
        with contextlib.ExitStack() as stack:
            identity = (context, self._shipments, f"{self._size}-writer", "write")
            writer = stack.enter_context(run_worker(*identity, self._url, *arguments))
            # A new writer makes running readers discard their zone maps. That is not measured.
            wait_for_first(writer, "commit")
            readers = {
                reader: stack.enter_context(self._run_reader(reader, "warm")) for reader in _READERS
            }
            for reader, process in readers.items():
                self._add_sample(reader, "slowest first request", _wait_for_warm_up(process), "s")
            window = self._measure_advances(writer, readers)
            self._report.parameters[f"load_average_{self._size}"] = round(os.getloadavg()[0])
            for process in (writer, *readers.values()):
                stop_worker(process)
        report_commits(self._report, subject, "", writer)
        for reader, process in readers.items():
            report_requests(self._report, self._get_subject(reader), "", (writer, process), window)
        shutil.rmtree(context.directory)

    def _get_subject(self, reader: _Reader) -> str:
        return f"{self._size} {reader.label}"

    def _run_reader(self, reader: _Reader, cache: str) -> AbstractContextManager[WorkloadProcess]:
        is_slow = reader.is_local and self._size == "large"
        interval = _LARGE_LOCAL_INTERVAL_SECONDS if is_slow else _REQUEST_INTERVAL_SECONDS
        target = str(self._source) if reader.is_local else EXTENSION_PREFIX + self._url
        client_name = f"{self._size}-{'local' if reader.is_local else cache}"
        return run_worker(
            self._context,
            dataclasses.replace(self._shipments, time_column=reader.time_column),
            f"{client_name}-{reader.time_column}-{reader.seed}",
            *("read", target, f"--interval={interval}", f"--request-seed={reader.seed}"),
            client_name=client_name,
        )

    def _measure_first_answer(self) -> None:
        """Start a reader with an empty cache, and record the time to its first answer."""
        reader, client_name = _Reader("pailfs"), f"{self._size}-cold"
        with self._run_reader(reader, "cold") as process:
            answered_at = wait_for_first(process, "query")["ended_at"]
            seconds = answered_at - wait_for_first(process, "open")["started_at"]
            self._add_sample(reader, "first answer", seconds, "s")
            _, _, downloaded = self._context.count_traffic(client_name)
            self._add_sample(reader, "first answer download", downloaded, "MB")
        shutil.rmtree(self._context.get_cache_directory(client_name))

    def _add_sample(self, reader: _Reader, metric: str, value: float, unit: str) -> None:
        self._report.add_sample(metric, self._get_subject(reader), value, unit)

    def _measure_advances(
        self, writer: WorkloadProcess, readers: dict[_Reader, WorkloadProcess]
    ) -> tuple[float, float]:
        """Record CPU and memory over whole checkpoint cycles, and return their period."""

        def sample_after_commit(number: int) -> tuple[float, dict[_Reader, tuple[float, float]]]:
            writer.wait_for_record(
                "commit", lambda commit: commit["commit_number"] == number, PROCESS_TIMEOUT_SECONDS
            )
            return read_clock(), {key: _read_cpu_times(key, item) for key, item in readers.items()}

        # Both replicas open in the first half of a cycle, so the second half has only replays.
        half_length = _CYCLE_LENGTH // 2
        commit_count = len(select_successes(writer.read_records(), "commit"))
        first_cycle = math.ceil(commit_count / _CYCLE_LENGTH)
        cycles = range(first_cycle, first_cycle + _CYCLE_COUNT + 1)
        boundaries = [half_length + cycle * _CYCLE_LENGTH for cycle in cycles]
        numbers = [*boundaries, *(number + half_length - 1 for number in boundaries[:-1])]
        times, samples = zip(*map(sample_after_commit, sorted(numbers)), strict=True)
        for reader, process in readers.items():
            process_seconds, advance_seconds = zip(*(item[reader] for item in samples), strict=True)
            load = (process_seconds[-1] - process_seconds[0]) / (times[-1] - times[0])
            self._add_sample(reader, "process load", load, "cores")
            self._add_sample(reader, "peak RSS", read_peak_rss(process.process.pid), "MiB")
            if not reader.is_local:
                replay_seconds = sum(advance_seconds[1::2]) - sum(advance_seconds[:-1:2])
                commit_cost = 1000 * replay_seconds / (_CYCLE_COUNT * (half_length - 1))
                cycle_cost = 1000 * (advance_seconds[-1] - advance_seconds[0]) / _CYCLE_COUNT
                checkpoint_cost = cycle_cost - _CYCLE_LENGTH * commit_cost
                self._add_sample(reader, "advance CPU per cycle", cycle_cost, "ms")
                self._add_sample(reader, "advance CPU per commit", commit_cost, "ms")
                self._add_sample(reader, "advance CPU per checkpoint", checkpoint_cost, "ms")
        return times[0], times[-1]


def _wait_for_warm_up(reader: WorkloadProcess) -> float:
    """Wait for an answer of each kind, whose first reads a column's zones. Return the longest."""

    def wait_for_kind(kind: int) -> float:
        query = reader.wait_for_record(
            "query", lambda query: query["key"] % REQUEST_COUNT == kind, PROCESS_TIMEOUT_SECONDS
        )
        return float(query["ended_at"] - query["started_at"])

    return max(map(wait_for_kind, range(REQUEST_COUNT)))


def _read_cpu_times(reader: _Reader, process: WorkloadProcess) -> tuple[float, float]:
    """Return the CPU seconds of the process, and those of its background thread."""
    pid = process.process.pid
    advance_seconds = 0 if reader.is_local else read_thread_cpu_seconds(pid, ADVANCE_THREAD_NAME)
    return read_cpu_seconds(pid), advance_seconds
