"""`pailfs import`, `export`, `verify` and `restore`, against parallel PUTs and GETs.

The file is random and new, behind a DuckDB header. The exported file must equal it. An export
cannot be faster than the local file system, so a direct write of the same size is timed too.
"""

import filecmp
import mmap
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import numpy as np

from benchmarks.context import HEADER_BYTES, MEBIBYTE, Context
from benchmarks.report import Report
from benchmarks.sync import run_peer
from testkit.mount import get_pailfs_binary
from zinfandel.ingest import quote_string

_PART_BYTES = 8 * MEBIBYTE
_PART_COUNT = 512
_WRITE_THREAD_COUNT = 8
# The blocks of a 2 TiB database, in DuckDB's smallest block size.
_BLOCK_COUNT = 8 * 2**20
_SMALL_BLOCK_BYTES = 16 * 1024


def measure_transfer(context: Context, report: Report) -> None:
    """Import, export, verify and restore 4 GiB, against parallel PUTs and GETs of 8 MiB."""
    part_count = context.options.scale_size(_PART_COUNT)
    report.parameters["file_bytes"] = part_count * _PART_BYTES
    source = context.directory / "source.duckdb"
    exported = context.directory / "export" / source.name
    url = context.store.get_url()
    for _ in range(context.options.repeat_count):
        _generate_file(source, part_count)
        _measure_command(context, report, "import", source, url)
        _measure_restore(context, report, url, source.name)
        _measure_command(context, report, "export", url, exported.parent)
        _measure_command(context, report, "verify", url)
        if not filecmp.cmp(source, exported, shallow=False):
            raise RuntimeError(f"{exported} differs from the imported file {source}")
        exported.unlink()
        source.unlink()
        report.add_sample("export", "local write", _time_local_write(exported, part_count), "s")
        for metric, method in (("import", "put"), ("export", "get")):
            [duration], _ = run_peer(context, "raw", method, _PART_BYTES, part_count, 1)
            report.add_sample(metric, "raw store", duration, "s")
        _empty_bucket(context)
    report.add_ratio_target("import", "raw store", 2)
    report.add_ratio_target("export", "raw store", 2)


def measure_transfer_memory(context: Context, report: Report) -> None:
    """Import, restore and verify the block count of 2 TiB, zero-filled, within 128 MiB."""
    block_count = context.options.scale_size(_BLOCK_COUNT)
    report.parameters["block_count"] = block_count
    source, url = context.directory / "source.duckdb", context.store.get_url()
    with duckdb.connect() as connection:
        path_literal = quote_string(str(source))
        connection.execute(f"ATTACH {path_literal} (BLOCK_SIZE {_SMALL_BLOCK_BYTES})")
    os.truncate(source, HEADER_BYTES + block_count * _SMALL_BLOCK_BYTES)
    for _ in range(context.options.repeat_count):
        _measure_command(context, report, "import", source, url, "--memory-limit=128MiB")
        _measure_restore(context, report, url, source.name, "--memory-limit=128MiB")
        _measure_command(context, report, "verify", url, "--memory-limit=128MiB")
        _empty_bucket(context)


def _measure_restore(
    context: Context, report: Report, url: str, file_name: str, *options: str
) -> None:
    """Delete the file `file_name`, and measure the restore of all its blocks."""
    command: list[str | Path] = [get_pailfs_binary(), "snapshot", "create", url, "imported"]
    environment = os.environ | context.store.get_environment()
    subprocess.run(command, env=environment, stdout=subprocess.DEVNULL, check=True)
    with context.start_mount(url, "writer", writer=True) as mount:
        (mount.latest / file_name).unlink()
        mount.unmount()
    _measure_command(context, report, "restore", url, "imported", "--no-verify", *options)


def _empty_bucket(context: Context) -> None:
    for key in context.store.list_objects():
        context.store.delete_object(key)


def _generate_file(path: Path, part_count: int) -> None:
    duckdb.connect(path).close()
    os.truncate(path, HEADER_BYTES)
    generator = np.random.SFC64()
    with path.open("ab") as file:
        for _ in range(part_count):
            file.write(generator.random_raw(_PART_BYTES // 8).data)


def _time_local_write(path: Path, part_count: int) -> float:
    """Return the seconds for parallel direct writes of `part_count` parts, and a sync."""
    descriptor = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_DIRECT)
    path.unlink()
    size = part_count * _PART_BYTES
    # A mapping has the alignment that O_DIRECT requires.
    with os.fdopen(descriptor, "wb", buffering=0) as file, mmap.mmap(-1, _PART_BYTES) as part:
        part.write(os.urandom(_PART_BYTES))
        file.truncate(size)
        started_at = time.perf_counter()
        with ThreadPoolExecutor(_WRITE_THREAD_COUNT) as pool:
            offsets = range(0, size, _PART_BYTES)
            list(pool.map(lambda offset: os.pwrite(descriptor, part, offset), offsets))
        os.fsync(descriptor)
        return time.perf_counter() - started_at


def _measure_command(context: Context, report: Report, name: str, *arguments: str | Path) -> None:
    environment = os.environ | context.store.get_environment(name)
    context.store.reset_counters()
    started_at = time.perf_counter()
    command: list[str | Path] = [get_pailfs_binary(), name, *arguments]
    with subprocess.Popen(command, env=environment, stdout=subprocess.DEVNULL) as process:
        _, wait_status, usage = os.wait4(process.pid, 0)
    report.add_sample(name, "pailfs", time.perf_counter() - started_at, "s")
    if wait_status:
        raise RuntimeError(f"pailfs {name} failed with wait status {wait_status}")
    report.add_sample(f"{name} CPU time", "pailfs", usage.ru_utime + usage.ru_stime, "s")
    report.add_sample(f"{name} peak RSS", "pailfs", usage.ru_maxrss / 1024, "MiB")
    report.add_sample(f"{name} requests", "pailfs", context.count_traffic(name)[0], "")
