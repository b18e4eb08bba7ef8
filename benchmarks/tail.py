"""Small syncs and uncached reads, on the normal store and on one that delays a few responses."""

import os
import random
import time
from pathlib import Path

from benchmarks.context import Context
from benchmarks.report import Report
from benchmarks.sync import SMALL_SYNC_BYTES, time_syncs

_SAMPLE_COUNT = 500
_DELAY_PROBABILITY = 0.02
_DELAY_MS = 2_000
_READ_BYTES = 4096
# Reads are this far apart, so that none is served by another's chunk or read-ahead.
_READ_STRIDE_BYTES = 2**20


def measure_latency_tail(context: Context, report: Report) -> None:
    """Sync and cold read latency, with and without 2% of responses delayed by 2 s."""
    sample_count = context.options.scale_sample_count(_SAMPLE_COUNT)
    report.parameters["sample_count"] = sample_count
    path = context.directory / "data"
    path.write_bytes(os.urandom(sample_count * _READ_STRIDE_BYTES))
    context.upload_database(path, context.store.get_url("reads"), "loader")
    _measure_operations(context, report, "normal", path, sample_count)
    with context.store.add_rule(
        "delay_response", probability=_DELAY_PROBABILITY, delay_ms=_DELAY_MS
    ):
        _measure_operations(context, report, "tail", path, sample_count)


def _measure_operations(
    context: Context, report: Report, subject: str, path: Path, sample_count: int
) -> None:
    def add_results(metric: str, client_name: str, durations: list[float]) -> None:
        report.add_percentiles(metric, subject, durations)
        request_count, _, _ = context.count_traffic(client_name)
        report.add_sample(f"requests for each {metric}", subject, request_count / sample_count, "")

    store, writer_name, reader_name = context.store, f"{subject}-writer", f"{subject}-reader"
    content = os.urandom(sample_count * SMALL_SYNC_BYTES)
    with context.start_mount(store.get_url(subject), writer_name, writer=True) as mount:
        store.reset_counters()
        add_results("sync", writer_name, time_syncs(mount.latest / "data.wal", content))
    with context.start_mount(store.get_url("reads"), reader_name) as mount:
        store.reset_counters()
        add_results("read", reader_name, _time_reads(mount.latest / path.name, path))


def _time_reads(path: Path, expected_path: Path) -> list[float]:
    """Return the times of serial reads in random order, each compared with `expected_path`."""
    offsets = list(range(0, expected_path.stat().st_size, _READ_STRIDE_BYTES))
    random.shuffle(offsets)
    durations = []
    with path.open("rb", buffering=0) as file, expected_path.open("rb") as expected_file:
        for offset in offsets:
            started_at = time.perf_counter()
            data = os.pread(file.fileno(), _READ_BYTES, offset)
            durations.append(time.perf_counter() - started_at)
            if data != os.pread(expected_file.fileno(), _READ_BYTES, offset):
                raise RuntimeError(f"{path} differs from {expected_path} at offset {offset}")
    return durations
