"""The writer's commit rate, and its commits around automatic checkpoints, while a reader follows.

Each `--variant` is a build, and the builds alternate. Afterwards, stock DuckDB runs the same
transactions in memory, and the reader must have the same rows. Staleness is the time from a
commit's return to the first of the reader's queries that has it.
"""

import bisect
import itertools
import re
import shutil
from collections.abc import Mapping
from dataclasses import dataclass
from pathlib import Path

import duckdb

from benchmarks.context import DUCKDB_THREAD_COUNT, Context
from benchmarks.report import Report
from benchmarks.traffic.clients import Location
from benchmarks.traffic.options import Variant
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from benchmarks.write_path_worker import FollowerWorker, Ingest, IngestWorker
from testkit.child_process import ChildProcess
from zinfandel.process import wait_for_mount_exit

_INITIAL_ROW_COUNT = 2_000_000
_CONNECTION_COUNTS = (1, 8, 64, 256)
_COMMIT_RATE_SECONDS = 10
_BACK_TO_BACK_SECONDS = 20
_UPSERT_SECONDS = 100
# 104 bytes for each row. The keys of all three indexes ascend.
_ROWS = """SELECT range, range // 8, range // 3, make_timestamp(range * 1000), {amount},
    printf('%016x%016x%016x%016x', hash(range, 1), hash(range, 2), hash(range, 3), hash(range, 4))
    FROM range({start}, {stop})"""
_SCHEMA = """
    CREATE TABLE commits (number BIGINT PRIMARY KEY);
    CREATE TABLE events (id BIGINT PRIMARY KEY, customer_id BIGINT, order_id BIGINT,
        created_at TIMESTAMP, amount BIGINT, note VARCHAR);
    INSERT INTO events {rows};
    CREATE INDEX by_customer ON events (customer_id); CREATE INDEX by_order ON events (order_id);
    CHECKPOINT"""
_RECORD_COMMIT = "INSERT INTO commits VALUES ({number})"
_CHECKSUM = """SELECT count(*), bit_xor(hash(events)), (SELECT bit_xor(hash(number)) FROM commits)
    FROM events"""


@dataclass(frozen=True)
class _Case:
    ingest: Ingest
    initial_row_count: int
    batch_size: int

    def build_schema(self) -> str:
        rows = _ROWS.format(amount=0, start=-self.initial_row_count, stop=0)
        return _SCHEMA.format(rows=rows)


def measure_commit_rate(context: Context, report: Report) -> None:
    """Single-row commits a second on 1 to 256 connections."""
    seconds = max(_COMMIT_RATE_SECONDS * context.options.time_scale, 1)
    cases = {
        f"{count} connections": _Case(Ingest(_RECORD_COMMIT, count, seconds), 1, 1)
        for count in _CONNECTION_COUNTS
    }
    _measure_cases(context, report, cases)


def measure_checkpoint_stall(context: Context, report: Report) -> None:
    """Commit latency and staleness across automatic checkpoints, with appends and with upserts."""
    row_count, time_scale = (
        context.options.scale_size(_INITIAL_ROW_COUNT),
        context.options.time_scale,
    )
    seconds = max(_BACK_TO_BACK_SECONDS * time_scale, 1)
    upserts = Ingest(_build_upserts(row_count), 1, max(_UPSERT_SECONDS * time_scale, 2), 1.0)
    cases = {
        "1 x 25,000 rows": _Case(Ingest(_build_appends(25_000), 1, seconds), row_count, 25_000),
        "4 x 50,000 rows": _Case(Ingest(_build_appends(50_000), 4, seconds), row_count, 50_000),
        "upserts": _Case(upserts, row_count, 10_000),
    }
    _measure_cases(context, report, cases)


def _build_appends(batch_size: int) -> str:
    bounds = {"start": f"{{number}} * {batch_size}", "stop": f"({{number}} + 1) * {batch_size}"}
    return f"BEGIN; INSERT INTO events {_ROWS.format(amount=0, **bounds)}; {_RECORD_COMMIT}; COMMIT"


def _build_upserts(initial_row_count: int) -> str:
    """9,000 new rows and 1,000 recent ones; 100 updates and 20 deletes of any old rows."""
    bounds = {"start": "{number} * 9000 - 1000", "stop": "({number} + 1) * 9000"}

    def select_old_ids(count: int) -> str:
        offset = f"hash({{number}}, range, {count}) % {initial_row_count}"
        return f"SELECT -1 - ({offset})::BIGINT FROM range({count})"

    return f"""BEGIN;
        INSERT INTO events {_ROWS.format(amount="{number}", **bounds)}
            ON CONFLICT DO UPDATE SET amount = excluded.amount;
        UPDATE events SET amount = amount + 1 WHERE id IN ({select_old_ids(100)});
        DELETE FROM events WHERE id IN ({select_old_ids(20)}); {_RECORD_COMMIT}; COMMIT"""


def _measure_cases(context: Context, report: Report, cases: Mapping[str, _Case]) -> None:
    options = context.options
    trials = itertools.product(
        [name for name in cases if re.search(options.subject_pattern, name)],
        range(options.repeat_count),
        options.traffic.interfaces,
        options.traffic.variants,
    )
    for index, (name, _, interface, variant) in enumerate(trials):
        case, subject = cases[name], f"{variant.name} {interface}"
        intervals, samples = _run_case(context, f"volume-{index}", variant, interface, case)
        seconds = max(end for _, end in intervals) - min(start for start, _ in intervals)
        report.add_sample(
            f"{name}: rows", subject, len(intervals) * case.batch_size / seconds, "/s"
        )
        report.add_percentiles(
            f"{name}: commit", subject, [end - start for start, end in intervals]
        )
        counts = [count for _, count in samples]
        staleness = [
            max(samples[bisect.bisect_left(counts, count)][0] - ended_at, 0)
            for count, ended_at in enumerate(sorted(end for _, end in intervals), 1)
        ]
        report.add_percentiles(f"{name}: staleness", subject, staleness)


def _run_case(
    context: Context, name: str, variant: Variant, interface: str, case: _Case
) -> tuple[list[tuple[float, float]], list[tuple[float, int]]]:
    """Return the intervals of the commits, and the reader's samples."""

    def start_process(role: str, worker_type: type, argument: str) -> ChildProcess:
        client = f"{name}-{role}"
        binary = Path(variant.python).absolute().with_name("pailfs")
        environment = context.store.get_environment(client) | {"PAILFS_BINARY": str(binary)}
        settings = {"threads": str(DUCKDB_THREAD_COUNT)}
        cache_directory = context.get_cache_directory(client)
        location = Location(context.store.get_url(name), cache_directory, settings, {})
        return ChildProcess(
            worker_type,
            argument,
            location,
            python=variant.python,
            environment=environment,
            timeout_seconds=PROCESS_TIMEOUT_SECONDS,
        )

    context.store.set_network(latency_ms=(0, 0))
    with start_process("writer", IngestWorker, interface) as writer:
        writer.call_method("run_statement", case.build_schema())
        with start_process("reader", FollowerWorker, "SELECT count(*) FROM commits") as reader:
            reader.call_method("fetch_rows", _CHECKSUM)
            context.store.set_network(latency_ms=context.options.latency_ms)
            intervals = writer.call_method("run_ingest", case.ingest)
            samples = reader.call_method("take_samples", len(intervals))
            context.store.set_network(latency_ms=(0, 0))
            rows = reader.call_method("fetch_rows", _CHECKSUM)
            daemon_pids = [process.call_method("close_database") for process in (reader, writer)]
    for role, daemon_pid in zip(("reader", "writer"), daemon_pids, strict=True):
        wait_for_mount_exit(daemon_pid)
        shutil.rmtree(context.get_cache_directory(f"{name}-{role}"))
    _check_rows(case, len(intervals), rows)
    return intervals, samples


def _check_rows(case: _Case, commit_count: int, rows: list[tuple[int, ...]]) -> None:
    with duckdb.connect(config={"threads": DUCKDB_THREAD_COUNT}) as oracle:
        oracle.execute(f"{case.build_schema()}; DROP INDEX by_customer; DROP INDEX by_order")
        for number in range(commit_count):
            oracle.execute(case.ingest.transaction.format(number=number))
        if rows != (expected := oracle.execute(_CHECKSUM).fetchall()):
            raise RuntimeError(f"the reader's checksum is {rows}, expected {expected}")
