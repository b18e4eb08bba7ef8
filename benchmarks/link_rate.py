"""Transfers over a link that `tc tbf` limits, against the time of their bytes at the link's rate.

Each rate has its own network namespace, so this needs root. Both directions share the link, whose
queue holds 400 ms. TCP/IP headers and acknowledgements take about 5% of it. The bytes are those
of the imported volume. A slow link carries 60 s of data, and a fast one 8 GB.
"""

import dataclasses
import filecmp
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import duckdb

from benchmarks.context import MEGABYTE, Context
from benchmarks.report import Report
from testkit.link import count_link_bytes, enter_network_namespace, set_link_rate
from testkit.mount import run_pailfs
from testkit.store import Store
from zinfandel.ingest import quote_string

RATES = (5, 20, 100, 1000, 10_000)
_TRANSFER_SECONDS = 60
_MAX_BYTES = 8000 * MEGABYTE
_COLUMN_COUNT = 4
_MAX_RATIO = 1.15
_COMMAND_TIMEOUT_SECONDS = 900
# As in the Python package. Without them, each thread has one read in flight, on any link.
_PREFETCH_SETTINGS = """
    SET storage_block_prefetch = 'ALWAYS_PREFETCH';
    SET async_threads = 256;
    SET read_ahead_depth = 128"""
_CHECKSUM_QUERY = "SELECT count(*), sum(hash(items)) FROM items"


def measure_link_rate(context: Context, report: Report) -> None:
    """Import, export, load and scan over links of 5 Mbit/s to 10 Gbit/s."""
    options = context.options
    for rate in options.link_rates:
        byte_count = options.scale_size(min(rate * MEGABYTE // 8 * _TRANSFER_SECONDS, _MAX_BYTES))
        directory = context.directory / str(rate)
        directory.mkdir()
        source = directory / "source.duckdb"
        _create_database(source, byte_count)
        report.parameters[f"bytes_at_{rate}"] = source.stat().st_size
        for _ in range(options.repeat_count):
            with (
                enter_network_namespace(),
                Store(
                    latency_ms=options.latency_ms, data_directories=[options.store_directory]
                ) as store,
            ):
                set_link_rate(rate)
                run_context = dataclasses.replace(context, store=store, directory=directory / "run")
                _Run(run_context, report, rate, source).measure_operations()
            shutil.rmtree(run_context.directory)
        for operation in ("import", "export", "load", "scan"):
            report.add_ratio_target(f"{operation}, {rate} Mbit/s", "link", _MAX_RATIO)
        shutil.rmtree(directory)


def _connect(path: Path, *, read_only: bool = False) -> duckdb.DuckDBPyConnection:
    return duckdb.connect(path, read_only, {"autoinstall_known_extensions": False})


def _create_database(path: Path, byte_count: int) -> None:
    columns = ", ".join(f"hash(range, {index}) AS c{index}" for index in range(_COLUMN_COUNT))
    row_count = byte_count // (8 * _COLUMN_COUNT)
    with _connect(path) as connection:
        connection.execute(f"CREATE TABLE items AS SELECT {columns} FROM range({row_count})")


@dataclasses.dataclass
class _Run:
    context: Context
    report: Report
    rate: int
    source: Path
    stored_bytes: int = 0

    def measure_operations(self) -> None:
        context, source = self.context, self.source
        exported = context.directory / "export" / source.name
        self._measure_command("import", source, context.store.get_url("imported"))
        self._measure_command("export", context.store.get_url("imported"), exported.parent)
        if not filecmp.cmp(source, exported, shallow=False):
            raise RuntimeError(f"{exported} differs from the imported file {source}")
        exported.unlink()
        url = context.store.get_url("loaded")
        with context.start_mount(url, "writer", writer=True) as mount:
            with self._measure("load"), _connect(mount.latest / "loaded.duckdb") as connection:
                connection.execute(f"ATTACH {quote_string(str(source))} AS source (READ_ONLY)")
                connection.execute("CREATE TABLE items AS FROM source.items; CHECKPOINT")
            mount.unmount()
        shutil.rmtree(mount.cache_directory)
        with _connect(source, read_only=True) as connection:
            expected_rows = connection.execute(_CHECKSUM_QUERY).fetchall()
        with (
            context.start_mount(url, "reader") as mount,
            self._measure("scan"),
            _connect(mount.latest / "loaded.duckdb", read_only=True) as connection,
        ):
            connection.execute(_PREFETCH_SETTINGS)
            rows = connection.execute(_CHECKSUM_QUERY).fetchall()
        if rows != expected_rows:
            raise RuntimeError(f"the volume has the checksum {rows}, expected {expected_rows}")

    def _measure_command(self, name: str, *arguments: str | Path) -> None:
        environment = self.context.store.get_environment(name)
        with self._measure(name):
            result = run_pailfs(
                name, *arguments, environment=environment, timeout=_COMMAND_TIMEOUT_SECONDS
            )
        if result.returncode != 0:
            raise RuntimeError(f"pailfs {name} failed: {result.stderr}")

    @contextmanager
    def _measure(self, operation: str) -> Iterator[None]:
        started_at, link_bytes = time.perf_counter(), count_link_bytes()
        yield
        metric = f"{operation}, {self.rate} Mbit/s"
        self.report.add_sample(metric, "pailfs", time.perf_counter() - started_at, "s")
        size = self.stored_bytes = self.stored_bytes or self.context.store.get_usage().stored_bytes
        self.report.add_sample(metric, "link", size * 8 / MEGABYTE / self.rate, "s")
        self.report.add_sample(metric, "traffic", (count_link_bytes() - link_bytes) / size, "x")
