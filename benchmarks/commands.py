"""The latency of each command and Python call, on a tiny and on a large volume.

Times are in round trips: multiples of the store's mean latency, process start included. Every
operation but those that close a writer starts with an empty cache.
"""

import contextlib
import filecmp
import json
import os
import shutil
import statistics
import subprocess
import time
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

import pailfs
from benchmarks.context import DUCKDB_THREAD_COUNT, MEGABYTE, Context
from benchmarks.datasets import prepare_zinfandel_database
from benchmarks.report import Report
from benchmarks.workload_runner import SHIPMENT_COUNT
from testkit.mount import run_pailfs
from zinfandel.connections import describe_mount
from zinfandel.process import wait_for_mount_exit

_TINY_ROW_COUNT = 5_000
_CLIENT_NAME = "command"


@dataclass(frozen=True)
class _Volume:
    context: Context
    report: Report
    name: str
    source: Path

    @property
    def url(self) -> str:
        return self.context.store.get_url(self.name)

    @contextlib.contextmanager
    def time_operation(self, metric: str) -> Iterator[None]:
        self.context.store.reset_counters()
        started_at = time.perf_counter()
        yield
        milliseconds = 1000 * (time.perf_counter() - started_at)
        round_trips = milliseconds / max(statistics.mean(self.context.options.latency_ms), 1)
        self.report.add_sample(metric, self.name, round_trips, "round trips")
        request_count = self.context.count_traffic(_CLIENT_NAME)[0]
        self.report.add_sample(metric, f"{self.name}: requests", request_count, "")

    def run_command(self, metric: str, *arguments: str | Path) -> str:
        with self.time_operation(metric):
            result = run_pailfs(*arguments)
        if result.returncode != 0:
            raise RuntimeError(f"{metric} failed: {result.stderr}")
        return result.stdout

    @contextlib.contextmanager
    def create_cache_directory(self) -> Iterator[Path]:
        directory = self.context.get_cache_directory(_CLIENT_NAME)
        directory.mkdir()
        yield directory
        shutil.rmtree(directory)


def measure_commands(context: Context, report: Report) -> None:
    """Each command, `open_writer`, `open_reader` and `cp`, in round trips to the store."""
    sizes = {"tiny": _TINY_ROW_COUNT, "large": context.options.scale_size(SHIPMENT_COUNT)}
    volumes = []
    for name, row_count in sizes.items():
        source = prepare_zinfandel_database(context.options, row_count, "sequential")
        report.parameters[f"{name}_megabytes"] = round(source.stat().st_size / MEGABYTE)
        volumes.append(_Volume(context, report, name, source))
        context.upload_database(source, volumes[-1].url, "loader")
    shutil.rmtree(context.get_cache_directory("loader"))
    with mock.patch.dict(os.environ, context.store.get_environment(_CLIENT_NAME)):
        # The Python calls come last, because they change the file that `cp` must reproduce.
        for measure_group in (_measure_mounts, _measure_bucket_commands, _measure_python_calls):
            for _ in range(context.options.repeat_count):
                for volume in volumes:
                    measure_group(volume)


def _check_equal(description: str, actual: object, expected: object) -> None:
    if actual != expected:
        raise RuntimeError(f"{description} is {actual!r}, expected {expected!r}")


def _check_status(volume: _Volume, metric: str, target: str | Path) -> None:
    status = json.loads(volume.run_command(metric, "status", target, "--json"))
    _check_equal(metric, status["files"], {volume.source.name: volume.source.stat().st_size})


def _measure_mounts(volume: _Volume) -> None:
    mountpoint = volume.context.directory / "mount"
    for role, options in (("reader", []), ("writer", ["--writer"])):
        with volume.create_cache_directory() as cache_directory:
            arguments = [volume.url, str(mountpoint), f"--cache-dir={cache_directory}", *options]
            volume.run_command(f"mount, {role}", "mount", *arguments)
            pid = json.loads((mountpoint / "status.json").read_bytes())["pid"]
            try:
                _check_status(volume, "status MOUNTPOINT", mountpoint)
                if role == "reader":
                    _measure_copy(volume, mountpoint / "latest" / volume.source.name)
            finally:
                volume.run_command(f"unmount, {role}", "unmount", mountpoint)
                wait_for_mount_exit(pid)


def _measure_copy(volume: _Volume, path: Path) -> None:
    copy = volume.context.directory / "copy"
    for metric, source in (("cp from a local file", volume.source), ("cp from a mount", path)):
        with volume.time_operation(metric):
            subprocess.run(["cp", "--reflink=never", source, copy], check=True)
        _check_equal(
            f"the comparison after {metric}", filecmp.cmp(volume.source, copy, False), True
        )
        copy.unlink()


def _measure_bucket_commands(volume: _Volume) -> None:
    _check_status(volume, "status URL", volume.url)
    volume.run_command("gc", "gc", volume.url)
    for command, is_listed in (("create", True), ("delete", False)):
        volume.run_command(f"snapshot {command}", "snapshot", command, volume.url, "measured")
        listing = volume.run_command("snapshot list", "snapshot", "list", volume.url)
        _check_equal(
            f"the presence of the snapshot in {listing!r}", "measured" in listing, is_listed
        )


def _measure_python_calls(volume: _Volume) -> None:
    config = {"threads": DUCKDB_THREAD_COUNT}
    token = time.time_ns()
    with volume.create_cache_directory() as cache_directory:
        with volume.time_operation("open_writer"):
            writer = pailfs.open_writer(volume.url, cache_directory=cache_directory, config=config)
        with writer:
            writer.execute(f"CREATE OR REPLACE TABLE marker AS SELECT {token}")
            with volume.time_operation("writer.close"):
                writer.close()
    with volume.create_cache_directory() as cache_directory:
        with volume.time_operation("open_reader"):
            reader = pailfs.open_reader(volume.url, cache_directory=cache_directory, config=config)
        with reader, reader.cursor() as cursor:
            _check_equal("the marker", cursor.execute("FROM marker").fetchall(), [(token,)])
            pid = describe_mount(cursor)["mount_pid"]
            with volume.time_operation("reader.close"):
                reader.close()
        wait_for_mount_exit(pid)
