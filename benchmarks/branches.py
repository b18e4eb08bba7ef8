"""Creating and publishing a branch of a volume that has the index of 2 TB."""

import os
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from benchmarks.context import BLOCK_BYTES, HEADER_BYTES, MEGABYTE, Context
from benchmarks.engine_shape import LARGE_CHUNK_COUNT, run_driver
from benchmarks.report import Report
from testkit.mount import run_pailfs

_CREATION_COUNT = 20
_CHANGED_BLOCK_COUNT = 800
_MAX_CREATION_SECONDS = 2
_MAX_CREATION_MEGABYTES = 4
_MAX_PUBLISH_RATIO = 1.3


def _run_command(context: Context, *arguments: str) -> tuple[float, float, float]:
    """Return the seconds, the uploaded megabytes and the downloaded megabytes."""
    context.store.reset_counters()
    started_at = time.monotonic()
    result = run_pailfs(*arguments, environment=context.store.get_environment("command"))
    if result.returncode != 0:
        raise RuntimeError(f"pailfs {' '.join(arguments)} failed: {result.stderr}")
    return time.monotonic() - started_at, *context.count_traffic("command")[1:]


def _commit_each_second(path: Path, stop: threading.Event) -> None:
    with path.open("ab", buffering=0) as wal:
        while not stop.wait(1 - time.monotonic() % 1):
            wal.write(os.urandom(MEGABYTE))
            os.fsync(wal.fileno())


def _measure_creation(context: Context, report: Report, url: str, subject: str) -> None:
    for index in range(context.options.scale_sample_count(_CREATION_COUNT)):
        branch_url = context.store.get_url(f"{subject}-{index}")
        seconds, *megabytes = _run_command(context, "branch", "create", url, branch_url)
        report.add_sample("create", subject, seconds, "s")
        report.add_sample("create, transferred", subject, sum(megabytes), "MB")
    for metric, limit in (
        ("create", _MAX_CREATION_SECONDS),
        ("create, transferred", _MAX_CREATION_MEGABYTES),
    ):
        largest = max(report.measurements[metric][subject].samples)
        report.add_target(f"{metric}, {subject}, max", largest, limit)


def _measure_publish(
    context: Context, report: Report, url: str, subject: str, indexes: list[int]
) -> None:
    branch_url = context.store.get_url(subject)
    _run_command(context, "branch", "create", url, branch_url)
    blocks = {HEADER_BYTES + index * BLOCK_BYTES: os.urandom(BLOCK_BYTES) for index in indexes}
    with context.start_mount(branch_url, subject, writer=True) as mount:
        with (mount.latest / "data").open("r+b", buffering=0) as file:
            for offset, content in blocks.items():
                os.pwrite(file.fileno(), content, offset)
        mount.unmount()
    seconds, uploaded_mb, downloaded_mb = _run_command(context, "branch", "publish", branch_url)
    report.add_sample("publish", subject, seconds, "s")
    changed_mb = len(blocks) * BLOCK_BYTES / MEGABYTE
    for metric, megabytes in ("uploaded", uploaded_mb), ("downloaded", downloaded_mb):
        report.add_sample(f"{metric} / changed", subject, megabytes / changed_mb, "")
        report.add_limit_target(f"{metric} / changed", _MAX_PUBLISH_RATIO, subject)
    with (
        context.start_mount(url, f"{subject}-reader") as mount,
        (mount.latest / "data").open("rb", buffering=0) as file,
        ThreadPoolExecutor(32) as pool,
    ):
        contents = pool.map(lambda offset: os.pread(file.fileno(), BLOCK_BYTES, offset), blocks)
        if list(contents) != list(blocks.values()):
            raise RuntimeError("the parent differs from the published branch")


def measure_branches(context: Context, report: Report) -> None:
    """Creations, idle and beside a commit of 1 MB each second, and publishes of 210 MB."""
    chunk_count = context.options.scale_size(LARGE_CHUNK_COUNT)
    changed_count = min(_CHANGED_BLOCK_COUNT, chunk_count)
    url = context.store.get_url("parent")
    context.store.set_network(client="loader", latency_ms=(0, 0))
    run_driver(context, "loader", "build", url, chunk_count)
    _measure_creation(context, report, url, "idle")
    stop = threading.Event()
    with context.start_mount(url, "writer", writer=True) as mount, ThreadPoolExecutor(1) as pool:
        commits = pool.submit(_commit_each_second, mount.latest / "data.wal", stop)
        try:
            _measure_creation(context, report, url, "ingest")
        finally:
            stop.set()
        commits.result()
        mount.unmount()
    appended = list(range(chunk_count, chunk_count + changed_count))
    _measure_publish(context, report, url, "appended", appended)
    scattered = sorted(random.sample(range(chunk_count), changed_count))
    _measure_publish(context, report, url, "scattered", scattered)
