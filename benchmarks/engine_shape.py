"""The engine with the chunk and object count of 2 TB, against those of 1 GB.

`pailfs-index-scale` builds each volume from 64-byte chunks, and times syncs, polls and rounds of
maintenance. A real reader mount then reads random chunks of the file, and each is checked.
"""

import json
import os
import random
import statistics
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from benchmarks.context import BLOCK_BYTES, HEADER_BYTES, Context
from benchmarks.report import Report
from testkit.memory import parse_peak_rss, read_peak_rss

_DRIVER = Path(__file__).parents[1] / "target/release/pailfs-index-scale"
LARGE_CHUNK_COUNT = 8_400_000
SMALL_CHUNK_COUNT = 4_000
_READ_COUNT = 4_000
_READ_THREAD_COUNT = 64


def measure_engine_shape(context: Context, report: Report) -> None:
    """Mount, sync, poll and maintenance with the index of 2 TB."""
    large_count = context.options.scale_size(LARGE_CHUNK_COUNT)
    for subject, chunk_count in (("pailfs", large_count), ("1 GB", SMALL_CHUNK_COUNT)):
        url = context.store.get_url(f"shape-{chunk_count}")
        context.store.set_network(client="loader", latency_ms=(0, 0))
        run_driver(context, "loader", "build", url, chunk_count)
        result = run_driver(context, "writer", "measure", url, chunk_count)
        object_count = len(context.store.list_objects(f"shape-{chunk_count}/"))
        report.add_sample("chunks", subject, chunk_count, "")
        report.add_sample("objects", subject, object_count, "")
        report.add_sample("largest manifest", subject, max(result["manifest_bytes"]) / 1024, "KiB")
        report.add_percentiles("sync", subject, result["sync_seconds"])
        report.add_percentiles("poll", subject, result["poll_seconds"])
        report.add_sample("first round", subject, result["first_round_seconds"], "s")
        for seconds in result["round_seconds"]:
            report.add_sample("round", subject, seconds, "s")
        report.add_sample(
            "writer peak RSS", subject, parse_peak_rss(result["process_status"]), "MiB"
        )
        for repeat in range(context.options.repeat_count):
            _measure_reader(context, report, subject, url, chunk_count, repeat)
    report.add_limit_target("mount ready", 1)
    report.add_limit_target("reader peak RSS", 512)
    report.add_limit_target("largest manifest", 64)
    for metric in ("sync p50", "poll p50", "round"):
        report.add_ratio_target(metric, "1 GB", 1.5)


def run_driver(context: Context, name: str, step: str, url: str, chunk_count: int) -> Any:
    """Run one `step` of `pailfs-index-scale` as the store client `name`."""
    command = [str(_DRIVER), step, url, f"--chunk-count={chunk_count}"]
    environment = os.environ | context.store.get_environment(name)
    return json.loads(subprocess.check_output(command, env=environment))


def _measure_reader(
    context: Context, report: Report, subject: str, url: str, chunk_count: int, repeat: int
) -> None:
    started_at = time.perf_counter()
    with context.start_mount(url, f"reader-{chunk_count}-{repeat}") as mount:
        report.add_sample("mount ready", subject, time.perf_counter() - started_at, "s")
        with (
            (mount.latest / "data").open("rb", buffering=0) as file,
            ThreadPoolExecutor(_READ_THREAD_COUNT) as pool,
        ):
            indexes = random.choices(range(1, chunk_count), k=_READ_COUNT)
            seconds = list(pool.map(lambda index: _read_chunk(file.fileno(), index), indexes))
        report.add_sample("mean random read", subject, statistics.mean(seconds) * 1000, "ms")
        report.add_sample("reader peak RSS", subject, read_peak_rss(mount.process.pid), "MiB")
        mount.unmount()


def _read_chunk(descriptor: int, index: int) -> float:
    started_at = time.perf_counter()
    content = os.pread(descriptor, 8, HEADER_BYTES + (index - 1) * BLOCK_BYTES)
    if int.from_bytes(content, "little") != index:
        raise RuntimeError(f"chunk {index} starts with {content!r}")
    return time.perf_counter() - started_at
