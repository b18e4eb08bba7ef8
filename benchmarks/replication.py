"""The lag of `pailfs copy --follow` with the index of 2 TB, and the time of a promotion."""

import os
import random
import time
from unittest import mock

import pailfs
from benchmarks.context import BLOCK_BYTES, HEADER_BYTES, MEGABYTE, Context
from benchmarks.engine_shape import LARGE_CHUNK_COUNT, run_driver
from benchmarks.report import Report
from testkit.follower import Follower
from testkit.mount import Mount, run_pailfs

_COMMIT_COUNT = 90
_PROMOTION_COUNT = 5
# Each such commit overwrites random blocks, as a checkpoint does. The others append to a WAL.
_CHECKPOINT_INTERVAL = 10
_MAX_MEDIAN_LAG_MS = 500
_MAX_LAG_MS = 2000
_MAX_PROMOTION_SECONDS = 3


def _start_follower(context: Context, source_url: str, target_url: str, name: str) -> Follower:
    volumes = [(context.store, url) for url in (source_url, target_url)]
    return Follower(volumes[0], volumes[1], context.directory / name)


def _wait_for_copy(follower: Follower, version: int) -> None:
    while (follower.get_status()["version"] or 0) < version:
        time.sleep(0.01)


def _commit_megabyte(mount: Mount, index: int, chunk_count: int) -> float:
    """Return the seconds of the commit, which starts at the next full second."""
    is_checkpoint = index % _CHECKPOINT_INTERVAL == _CHECKPOINT_INTERVAL - 1
    name, mode = ("data", "r+b") if is_checkpoint else ("data.wal", "ab")
    blocks = [os.urandom(BLOCK_BYTES) for _ in range(4)]
    with (mount.latest / name).open(mode, buffering=0) as file:
        time.sleep(1 - time.monotonic() % 1)
        started_at = time.monotonic()
        for block in blocks:
            if is_checkpoint:
                file.seek(HEADER_BYTES + random.randrange(chunk_count) * BLOCK_BYTES)
            file.write(block)
        os.fsync(file.fileno())
        return time.monotonic() - started_at


def _measure_lag(context: Context, report: Report) -> None:
    chunk_count = context.options.scale_size(LARGE_CHUNK_COUNT)
    commit_count = context.options.scale_sample_count(_COMMIT_COUNT)
    source_url, target_url = map(context.store.get_url, ("source", "target"))
    context.store.set_network(client="loader", latency_ms=(0, 0))
    run_driver(context, "loader", "build", source_url, chunk_count)
    with context.start_mount(source_url, "writer", writer=True) as mount:
        durations = [_commit_megabyte(mount, i, chunk_count) for i in range(commit_count // 3)]
        report.add_percentiles("commit", "no follower", durations)
        with _start_follower(context, source_url, target_url, "first") as follower:
            _wait_for_copy(follower, 1)
            context.store.reset_counters()
            started_at, durations, lags = time.monotonic(), [], []
            for index in range(commit_count):
                durations.append(_commit_megabyte(mount, index, chunk_count))
                committed_at = time.monotonic()
                _wait_for_copy(follower, mount.get_status()["version"])
                lags.append(time.monotonic() - committed_at)
            request_count, uploaded_mb, downloaded_mb = context.count_traffic("follower")
            request_rate = request_count / (time.monotonic() - started_at)
            follower.stop()
        _commit_megabyte(mount, 0, chunk_count)
        started_at = time.monotonic()
        with _start_follower(context, source_url, target_url, "second") as follower:
            _wait_for_copy(follower, mount.get_status()["version"])
        report.add_sample("restart", "pailfs", time.monotonic() - started_at, "s")
    report.add_percentiles("commit", "pailfs", durations)
    report.add_percentiles("lag", "pailfs", lags)
    report.add_sample("requests", "pailfs", request_rate, "/s")
    changed_mb = commit_count * 4 * BLOCK_BYTES / MEGABYTE
    report.add_sample("uploaded / changed", "pailfs", uploaded_mb / changed_mb, "")
    report.add_sample("downloaded / changed", "pailfs", downloaded_mb / changed_mb, "")
    report.add_limit_target("lag p50", _MAX_MEDIAN_LAG_MS, "pailfs")
    report.add_limit_target("lag max", _MAX_LAG_MS, "pailfs")


def _measure_promotion(context: Context, report: Report, index: int) -> None:
    source_url, target_url = (context.store.get_url(f"{name}-{index}") for name in ("east", "west"))
    cache_directory = context.get_cache_directory(f"promotion-{index}")
    with pailfs.open_writer(source_url, cache_directory=cache_directory) as writer:
        writer.execute("CREATE TABLE items AS SELECT range AS id FROM range(100000); CHECKPOINT")
        writer.execute("INSERT INTO items VALUES (-1)")
        with _start_follower(context, source_url, target_url, f"promotion-{index}") as follower:
            follower.wait_for_version(writer.version)
            started_at = time.monotonic()
            pailfs.open_reader(target_url, cache_directory=cache_directory / "reader").close()
            report.add_sample("open a reader", "pailfs", time.monotonic() - started_at, "s")
            started_at = time.monotonic()
            run_pailfs("promote", target_url).check_returncode()
            report.add_sample("promote", "pailfs", time.monotonic() - started_at, "s")
            with pailfs.open_writer(target_url, cache_directory=cache_directory) as successor:
                successor.execute("INSERT INTO items VALUES (-2)")
                seconds = time.monotonic() - started_at
                if successor.execute("SELECT count(*) FROM items").fetchall() != [(100002,)]:
                    raise RuntimeError("the promoted replica differs from its source")
    report.add_sample("promote and commit", "pailfs", seconds, "s")


def measure_replication(context: Context, report: Report) -> None:
    """A commit of 1 MB each second, and promotions of a small database that has a WAL."""
    _measure_lag(context, report)
    with mock.patch.dict(os.environ, context.store.get_environment("promotion")):
        for index in range(context.options.scale_sample_count(_PROMOTION_COUNT)):
            _measure_promotion(context, report, index)
    report.add_limit_target("promote and commit", _MAX_PROMOTION_SECONDS, "pailfs")
