"""Uncached requests on a store that throttles at random, has a request limit, or stalls once."""

import os
import random
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path

from benchmarks.context import BLOCK_BYTES, MEBIBYTE, Context
from benchmarks.report import Report
from testkit.mount import Mount

_FILE_NAME = "data"
_FILE_BYTES = 256 * MEBIBYTE
_MOUNT_OPTIONS = ["--cache-size=12MiB", "--memory-limit=32MiB"]
_DAEMON_COUNT = 2
_REQUESTS_PER_SECOND = 20
_READS_PER_REQUEST = 3
_READ_BYTES = 4096
_THREAD_COUNT = 64
_PHASE_SECONDS = 30
_STALL_MS = 5000


def measure_store_faults(context: Context, report: Report) -> None:
    """Request latency and request counts with 30% of 503s, a request limit, and one stall."""
    store, source = context.store, context.directory / _FILE_NAME
    source.write_bytes(os.urandom(_FILE_BYTES))
    context.upload_database(source, store.get_url(), "loader")

    with _start_readers(context, "undisturbed") as paths:
        demand = _run_requests(context, report, "undisturbed", paths)
    with (
        _start_readers(context, "throttled") as paths,
        store.add_rule("error", status=503, probability=0.3),
    ):
        _run_requests(context, report, "30% throttled", paths)
    report.add_ratio_target("request p99", "undisturbed", 2.5, "30% throttled")

    with _start_readers(context, "limited") as paths:
        read_rate = round(demand / 3)
        store.set_network(read_rate=read_rate)
        request_rate = _run_requests(context, report, "request limit", paths)
    report.add_target("sent requests over the limit", request_rate / read_rate, 1.3)

    with _start_readers(context, "stalled") as paths:
        with store.add_rule("error", client="stalled-0", status=503, count=1) as rule:
            rule.wait_until_completed()
        with store.add_rule("delay_response", key_contains="logs/", count=1, delay_ms=_STALL_MS):
            seconds = _execute_request(paths[0], source, time.monotonic())
    report.add_sample("request with a stall", "after a 503", seconds, "s")
    report.add_limit_target("request with a stall", 0.8, "after a 503")


@contextmanager
def _start_readers(context: Context, phase_name: str) -> Iterator[list[Path]]:
    """Start daemons with empty caches, and yield the file's path on each."""
    with ExitStack() as stack:
        paths = []
        for name in (f"{phase_name}-{index}" for index in range(_DAEMON_COUNT)):
            mount = Mount(
                context.store.get_url(),
                context.directory / name,
                options=_MOUNT_OPTIONS,
                environment=context.store.get_environment(name),
            )
            paths.append(stack.enter_context(mount).latest / _FILE_NAME)
        yield paths


def _run_requests(context: Context, report: Report, subject: str, paths: list[Path]) -> float:
    """Send requests at a fixed rate, and end any request limit. Return the store's request rate."""
    source = context.directory / _FILE_NAME
    request_count = context.options.scale_sample_count(_PHASE_SECONDS * _REQUESTS_PER_SECOND)
    futures: list[Future[float]] = []
    with ThreadPoolExecutor(_THREAD_COUNT) as pool:
        context.store.reset_counters()
        started_at = time.monotonic()
        for index in range(request_count):
            due_at = started_at + index / _REQUESTS_PER_SECOND
            time.sleep(max(due_at - time.monotonic(), 0))
            futures.append(pool.submit(_execute_request, paths[index % len(paths)], source, due_at))
        elapsed = time.monotonic() - started_at
        request_rate = context.store.count_requests() / elapsed
        success_rate = request_rate - context.store.count_requests(status=503) / elapsed
        context.store.set_network(read_rate=0)
    report.add_percentiles("request", subject, [future.result() for future in futures])
    report.add_sample("store requests sent", subject, request_rate, "/s")
    report.add_sample("store requests served", subject, success_rate, "/s")
    return request_rate


def _execute_request(path: Path, source: Path, due_at: float) -> float:
    """Read random blocks in series, compare with `source`, and return the time since `due_at`."""
    with path.open("rb", buffering=0) as file, source.open("rb") as source_file:
        for _ in range(_READS_PER_REQUEST):
            offset = random.randrange(BLOCK_BYTES // 2, _FILE_BYTES, BLOCK_BYTES)
            data = os.pread(file.fileno(), _READ_BYTES, offset)
            os.posix_fadvise(file.fileno(), offset, BLOCK_BYTES, os.POSIX_FADV_DONTNEED)
            if data != os.pread(source_file.fileno(), _READ_BYTES, offset):
                raise RuntimeError(f"{path} differs from {source} at offset {offset}")
    return time.monotonic() - due_at
