"""Writes and syncs, against raw PUTs and SlateDB as a block store.

A writer mount gets plain writes and `fdatasync`. The extension gets its blocks from DuckDB, in one
`CREATE TABLE AS` from memory. All data is random and new, and a new reader must return it.
"""

import dataclasses
import json
import os
import secrets
import shutil
import subprocess
import time
from pathlib import Path
from typing import BinaryIO

import numpy as np

from benchmarks import sql_process
from benchmarks.context import (
    BLOCK_BYTES,
    HEADER_BYTES,
    MEBIBYTE,
    Context,
    compute_file_digests,
    read_cpu_seconds,
)
from benchmarks.fuse_floor import FUSE_FLOOR_SUBJECT, mount_fuse_floor
from benchmarks.report import Report
from testkit.memory import parse_peak_rss, read_peak_rss

SMALL_SYNC_BYTES = 200_000
_SMALL_SYNC_COUNT = 200
_BLOCK_COUNT = 8_000
_RAW_PUT_BYTES = 8 * MEBIBYTE
_CHECKSUM_QUERY = "SELECT count(*), sum(value) FROM {}"
_SLATEDB_METHODS = {"SlateDB, WAL on": "slatedb-wal", "SlateDB, WAL off": "slatedb-no-wal"}


def measure_small_sync(context: Context, report: Report) -> None:
    """Append and sync 200 KB, against one PUT of that size."""
    sync_count = context.options.scale_sample_count(_SMALL_SYNC_COUNT)
    report.parameters["sync_count"] = sync_count
    content = os.urandom(sync_count * SMALL_SYNC_BYTES)
    with context.start_mount(context.store.get_url(), "writer", writer=True) as mount:
        context.store.reset_counters()
        report.add_percentiles("sync", "pailfs", time_syncs(mount.latest / "data.wal", content))
        _report_traffic(context, report, "pailfs", "writer", sync_count)
    _verify_content(context, context.store.get_url(), "data.wal", content)

    methods = {"raw PUT": "put"} | (_SLATEDB_METHODS if context.options.with_peers else {})
    for subject, method in methods.items():
        durations, _ = run_peer(context, method, method, SMALL_SYNC_BYTES, 1, sync_count)
        report.add_percentiles("sync", subject, durations)
        _report_traffic(context, report, subject, method, sync_count)
    report.add_ratio_target("sync p50", "raw PUT", 1.15)


def time_syncs(path: Path, content: bytes) -> list[float]:
    """Append `content` to `path` in parts of `SMALL_SYNC_BYTES`. Return the time of each sync."""
    durations = []
    with path.open("ab", buffering=0) as file:
        for offset in range(0, len(content), SMALL_SYNC_BYTES):
            started_at = time.perf_counter()
            file.write(content[offset : offset + SMALL_SYNC_BYTES])
            os.fdatasync(file.fileno())
            durations.append(time.perf_counter() - started_at)
    return durations


def measure_large_sync(context: Context, report: Report) -> None:
    """Write and sync 8,000 incompressible blocks, against parallel PUTs of 8 MiB."""
    block_count = context.options.scale_size(_BLOCK_COUNT)
    report.parameters["block_count"] = block_count
    peers = {"raw PUT": ("put", _RAW_PUT_BYTES, -(-block_count * BLOCK_BYTES // _RAW_PUT_BYTES))}
    if context.options.with_peers:
        peers |= {
            subject: (method, BLOCK_BYTES, block_count)
            for subject, method in _SLATEDB_METHODS.items()
        }
    for repeat in range(context.options.repeat_count):
        _measure_table_write(context, report, block_count, f"extension-{repeat}")
        _measure_block_writes(context, report, block_count, f"writer-{repeat}")
        for subject, (method, value_bytes, value_count) in peers.items():
            name = f"{method}-{repeat}"
            [duration], peak_rss = run_peer(context, name, method, value_bytes, value_count, 1)
            report.add_sample("write and sync", subject, duration, "s")
            # A peer's figure includes the batch itself, which the caller has to hold in memory.
            report.add_sample("peak RSS", subject, peak_rss, "MiB")
            _report_traffic(context, report, subject, name, 1)
        for key in context.store.list_objects():
            context.store.delete_object(key)
    report.add_ratio_target("write and sync", "raw PUT", 1.5)
    report.add_limit_target("peak RSS", 1024)


def _measure_table_write(context: Context, report: Report, block_count: int, name: str) -> None:
    """Time a table of about `block_count` blocks, on the extension and on a local file."""
    first_key = secrets.randbits(62)
    keys = f"range({first_key}, {first_key + block_count * BLOCK_BYTES // 8})"
    create_source = f"CREATE TABLE source AS SELECT hash(range) AS value FROM {keys}"
    statements = [
        "CREATE TABLE data AS FROM memory.source",
        _CHECKSUM_QUERY.format("memory.source"),
    ]

    def add_source(access: sql_process.Access) -> sql_process.Access:
        untimed_statements = [*access.untimed_statements, create_source]
        return dataclasses.replace(access, untimed_statements=untimed_statements)

    url = context.store.get_url(name)
    access = add_source(sql_process.build_extension_access(context, name, "writer", url))
    with sql_process.open_sql_process(context, access, statements) as result:
        assert result.mount_pid
        report.add_sample("write and sync", "pailfs", result.statement_seconds[0], "s")
        report.add_sample("daemon CPU", "pailfs", read_cpu_seconds(result.mount_pid), "s")
        report.add_sample("peak RSS", "pailfs", read_peak_rss(result.mount_pid), "MiB")
        _report_traffic(context, report, "pailfs", name, 1)
    shutil.rmtree(context.get_cache_directory(name))

    access = sql_process.build_extension_access(context, "verifier", "reader", url)
    with sql_process.open_sql_process(context, access, [_CHECKSUM_QUERY.format("data")]) as copy:
        if copy.rows[0] != result.rows[1]:
            raise RuntimeError(f"{url} has checksum {copy.rows[0]}, expected {result.rows[1]}")
    shutil.rmtree(context.get_cache_directory("verifier"))

    local_path = context.directory / "local.duckdb"
    access = add_source(sql_process.build_local_access(local_path, read_only=False))
    local = sql_process.run_sql(context, access, statements[:1])
    report.add_sample("write and sync", "local", local.statement_seconds[0], "s")
    local_path.unlink()


def _measure_block_writes(context: Context, report: Report, block_count: int, name: str) -> None:
    word_count = (HEADER_BYTES + block_count * BLOCK_BYTES) // 8
    content = np.random.SFC64().random_raw(word_count).data.cast("B")
    url = context.store.get_url(name)
    with (
        context.start_mount(url, name, writer=True) as mount,
        (mount.latest / "data").open("wb", buffering=0) as file,
    ):
        file.write(content[:HEADER_BYTES])
        os.fdatasync(file.fileno())
        context.store.reset_counters()
        started_at = time.perf_counter()
        write_seconds = _time_block_writes(file, content)
        os.fdatasync(file.fileno())
        report.add_sample("write and sync", "mount", time.perf_counter() - started_at, "s")
        report.add_sample("write only", "mount", write_seconds, "s")
        report.add_sample("daemon CPU", "mount", read_cpu_seconds(mount.process.pid), "s")
        report.add_sample("peak RSS", "mount", read_peak_rss(mount.process.pid), "MiB")
        _report_traffic(context, report, "mount", name, 1)
    shutil.rmtree(context.get_cache_directory(name))
    _verify_content(context, url, "data", content)
    with mount_fuse_floor(context.directory) as floor_path:
        local_path = context.directory / "local"
        local_path.touch()
        for subject, path in {FUSE_FLOOR_SUBJECT: floor_path, "local": local_path}.items():
            with path.open("r+b", buffering=0) as file:
                file.write(content[:HEADER_BYTES])
                report.add_sample("write only", subject, _time_block_writes(file, content), "s")
        local_path.unlink()


def _time_block_writes(file: BinaryIO, content: memoryview) -> float:
    started_at = time.perf_counter()
    for offset in range(HEADER_BYTES, len(content), BLOCK_BYTES):
        file.write(content[offset : offset + BLOCK_BYTES])
    return time.perf_counter() - started_at


def _verify_content(context: Context, url: str, name: str, content: bytes | memoryview) -> None:
    expected_path = context.directory / "expected"
    expected_path.write_bytes(content)
    with context.start_mount(url, "verifier") as mount:
        if compute_file_digests(mount.latest / name) != compute_file_digests(expected_path):
            raise RuntimeError(f"{url}/{name} does not hold the {len(content)} bytes written")
    expected_path.unlink()
    shutil.rmtree(context.get_cache_directory("verifier"))


def _report_traffic(
    context: Context, report: Report, subject: str, client_name: str, sync_count: int
) -> None:
    request_count, uploaded, _ = context.count_traffic(client_name)
    report.add_sample("requests for each sync", subject, request_count / sync_count, "")
    report.add_sample("uploaded for each sync", subject, uploaded / sync_count, "MB")


def run_peer(
    context: Context, name: str, method: str, value_bytes: int, value_count: int, round_count: int
) -> tuple[list[float], float]:
    """Build and run the `peers` package. Return the time of each round, and the peak RSS in MiB."""
    manifest_path = Path(__file__).with_name("peers") / "Cargo.toml"
    command = ["cargo", "run", "--quiet", "--release", f"--manifest-path={manifest_path}"]
    command += [f"--target-dir={context.options.work_directory / 'peers'}", "--", method]
    command += [f"--bucket={context.store.bucket}", f"--prefix={name}"]
    command += [f"--value-bytes={value_bytes}", f"--value-count={value_count}"]
    command += [f"--round-count={round_count}"]
    environment = os.environ | context.store.get_environment(name)
    result = json.loads(subprocess.check_output(command, env=environment))
    return result["durations"], parse_peak_rss(result["status"])
