"""What a sustained ingest costs: the writer's upload and failover, and a reader's advance.

A variant's settings apply to the writer and the reader. `--rate` limits the commits a second.
"""

import math
import os
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from random import Random

from benchmarks.context import DUCKDB_THREAD_COUNT, MEGABYTE, Context, read_thread_cpu_seconds
from benchmarks.ingest_workers import ReaderWorker, WriterWorker
from benchmarks.report import Report
from benchmarks.traffic.options import Variant
from testkit.child_process import ChildProcess
from zinfandel.summary import compute_percentile

_ROW_BYTES = 112
_KEY_COLUMNS = ("id", "customer_id", "order_key")
_CHECKSUM_QUERY = "SELECT count(*), sum(hash(id, amount, quantity)) FROM events"
_CATCH_UP_TIMEOUT_SECONDS = 120
_UPLOAD_RATIO_LIMIT = 3


@dataclass(frozen=True)
class _Ingest:
    """`build_late_changes` gets the number of earlier rows."""

    initial_row_count: int
    batch_row_count: int
    batch_count: int
    interval_seconds: float
    lookup_columns: tuple[str, ...]
    build_late_changes: Callable[[int, Random], str] = lambda *_: ""


def _select_rows(ids: str) -> str:
    return f"""SELECT id, (hash(id, 1) % 2000000)::BIGINT AS customer_id,
        (hash(id, 2) >> 1)::BIGINT AS order_key, make_timestamp(id * 1000),
        hash(id, 3) % 1000003 / 7, (hash(id, 4) % 50)::BIGINT, printf('%016x%016x%016x%016x',
        hash(id, 5), hash(id, 6), hash(id, 7), hash(id, 8)) FROM {ids} AS ids(id)"""


def _build_batch(number: int, start: int, stop: int) -> str:
    last_row = _select_rows(f"range({stop - 1}, {stop})")
    return f"""INSERT INTO events {_select_rows(f"range({start}, {stop})")};
        INSERT INTO batches SELECT {number}, {", ".join(_KEY_COLUMNS)} FROM ({last_row});"""


def _build_tables(row_count: int) -> str:
    return f"""BEGIN;
        CREATE TABLE events (id BIGINT PRIMARY KEY, customer_id BIGINT, order_key BIGINT,
            created_at TIMESTAMP, amount DOUBLE, quantity BIGINT, note VARCHAR);
        CREATE TABLE batches (number INT, id BIGINT, customer_id BIGINT, order_key BIGINT);
        {_build_batch(0, 0, row_count)} COMMIT; BEGIN;
        CREATE INDEX by_customer ON events (customer_id);
        CREATE INDEX by_order ON events (order_key); COMMIT; CHECKPOINT"""


def _build_late_changes(row_count: int, random: Random) -> str:
    ids = random.sample(range(row_count), 56)
    return f"""INSERT INTO events {_select_rows(f"unnest({ids[6:]}::BIGINT[])")}
            ON CONFLICT DO UPDATE SET amount = amount + 1, quantity = quantity + 1;
        UPDATE events SET amount = 0, note = 'refunded' WHERE id IN {tuple(ids[2:6])};
        DELETE FROM events WHERE id IN {tuple(ids[:2])};"""


class _Run:
    """One ingest of one build into a new volume."""

    def __init__(self, context: Context, report: Report, variant: Variant, name: str) -> None:
        self._context, self._report, self._variant, self._name = context, report, variant, name

    def measure_ingest(self, ingest: _Ingest) -> None:
        with self._start_worker(WriterWorker, "writer") as writer:
            writer.call_method("run_script", _build_tables(ingest.initial_row_count))
            with self._start_worker(ReaderWorker, "reader") as reader:
                reader.call_method("start_requests", ingest.lookup_columns)
                self._measure_batches(ingest, writer, reader)
                expected = writer.call_method("run_script", _CHECKSUM_QUERY)
                _check_rows(reader.call_method("run_query", _CHECKSUM_QUERY), expected)
                reader.call_method("close_reader")
            os.kill(writer.call_method("get_daemon_pid"), signal.SIGKILL)
        started_at = time.monotonic()
        with self._start_worker(WriterWorker, "successor") as successor:
            successor.call_method("run_script", "INSERT INTO batches (number) VALUES (-1)")
            self._add_sample("cold takeover", time.monotonic() - started_at, "s")
            _check_rows(successor.call_method("run_script", _CHECKSUM_QUERY), expected)
            os.kill(successor.call_method("get_daemon_pid"), signal.SIGKILL)

    def _measure_batches(self, ingest: _Ingest, writer: ChildProcess, reader: ChildProcess) -> None:
        first_counts = self._read_counters(reader)
        started_at, commit_times, random = time.monotonic(), [], Random(1)
        for index in range(ingest.batch_count):
            time.sleep(max(0, started_at + index * ingest.interval_seconds - time.monotonic()))
            start = ingest.initial_row_count + index * ingest.batch_row_count
            changes = ingest.build_late_changes(start, random)
            changes += _build_batch(index + 1, start, start + ingest.batch_row_count)
            writer.call_method("run_script", f"BEGIN; {changes} COMMIT")
            commit_times.append(time.monotonic())
        while reader.call_method("get_batch_number") < ingest.batch_count:
            if time.monotonic() > commit_times[-1] + _CATCH_UP_TIMEOUT_SECONDS:
                raise TimeoutError(f"the reader lacks a commit after {_CATCH_UP_TIMEOUT_SECONDS} s")
            time.sleep(0.1)
        requests = reader.call_method("stop_requests")[1:]
        uploaded, downloaded, cpu_seconds = (
            last - first
            for first, last in zip(first_counts, self._read_counters(reader), strict=True)
        )
        row_count = ingest.batch_count * ingest.batch_row_count
        stalenesses = [
            max(0, next(end for _, end, seen in requests if seen >= number) - committed_at)
            for number, committed_at in enumerate(commit_times, 1)
        ]
        latencies = [end - start for start, end, _ in requests]
        self._add_sample("ingest", row_count / (commit_times[-1] - started_at), "rows/s")
        self._add_sample("uploaded per byte", uploaded * MEGABYTE / row_count / _ROW_BYTES, "B")
        self._add_sample("downloaded per byte", downloaded * MEGABYTE / row_count / _ROW_BYTES, "B")
        self._add_sample("advance CPU per commit", 1000 * cpu_seconds / ingest.batch_count, "ms")
        for metric, seconds in (("staleness", stalenesses), ("request", latencies)):
            for percent in (50, 99):
                value = 1000 * compute_percentile(seconds, percent)
                self._add_sample(f"{metric} p{percent}", value, "ms")

    def _read_counters(self, reader: ChildProcess) -> tuple[float, float, float]:
        return (
            self._context.count_traffic(f"{self._name}-writer")[1],
            self._context.count_traffic(f"{self._name}-reader")[2],
            read_thread_cpu_seconds(reader.pid, "pailfs-reader"),
        )

    def _start_worker(self, worker_type: type, role: str) -> ChildProcess:
        context, client_name = self._context, f"{self._name}-{role}"
        binary = Path(self._variant.python).absolute().with_name("pailfs")
        return ChildProcess(
            worker_type,
            context.store.get_url(self._name),
            context.get_cache_directory(client_name),
            {"threads": str(DUCKDB_THREAD_COUNT), **self._variant.settings},
            timeout_seconds=None,
            python=self._variant.python,
            environment=context.store.get_environment(client_name) | {"PAILFS_BINARY": str(binary)},
        )

    def _add_sample(self, metric: str, value: float, unit: str) -> None:
        self._report.add_sample(metric, self._variant.name, value, unit)


def _check_rows(actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"the checksum is {actual}, expected {expected}")


def _measure_variants(context: Context, report: Report, ingest: _Ingest, metric: str) -> None:
    report.parameters |= {
        "initial_rows": ingest.initial_row_count,
        "batch_rows": ingest.batch_row_count,
        "batches": ingest.batch_count,
    }
    for repeat in range(context.options.repeat_count):
        for index, variant in enumerate(context.options.traffic.variants):
            _Run(context, report, variant, f"run{repeat}-{index}").measure_ingest(ingest)
    figures = report.measurements[metric].items()
    report.summary = f"{metric}: " + ", ".join(
        f"{name} {figure.value:.2f} {figure.unit}" for name, figure in figures
    )


def measure_random_keys(context: Context, report: Report) -> None:
    """Uploaded bytes for each ingested byte, with two indexes on random keys."""
    options = context.options
    ingest = _Ingest(
        options.scale_size(10_000_000),
        options.scale_size(50_000),
        options.scale_sample_count(100),
        interval_seconds=1 / (options.traffic.request_rate or math.inf),
        lookup_columns=_KEY_COLUMNS,
    )
    _measure_variants(context, report, ingest, "uploaded per byte")
    subject = options.traffic.variants[-1].name
    report.add_limit_target("uploaded per byte", _UPLOAD_RATIO_LIMIT, subject)


def measure_advance(context: Context, report: Report) -> None:
    """A reader's CPU time for a commit of 10,000 rows with upserts, updates and deletes."""
    options = context.options
    ingest = _Ingest(
        options.scale_size(2_000_000),
        options.scale_size(10_000),
        options.scale_sample_count(60),
        interval_seconds=1 / (options.traffic.request_rate or 1),
        lookup_columns=_KEY_COLUMNS[:2],
        build_late_changes=_build_late_changes,
    )
    _measure_variants(context, report, ingest, "advance CPU per commit")
