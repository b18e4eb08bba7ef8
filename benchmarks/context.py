"""What each benchmark gets: options, a new store, and a temporary directory."""

import contextlib
import hashlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

from benchmarks.traffic.options import TrafficOptions
from testkit.mount import Mount
from testkit.store import Store
from zinfandel.checker import find_wrong_answers
from zinfandel.history import Record

MEGABYTE = 10**6
MEBIBYTE = 2**20
DUCKDB_THREAD_COUNT = 4
# The layout of a DuckDB file.
HEADER_BYTES = 12_288
BLOCK_BYTES = 256 * 1024

_READ_THREAD_COUNT = 128
_READ_BYTES = 4 * MEBIBYTE
_COPY_BYTES = 16 * MEBIBYTE


@dataclass(frozen=True)
class Options:
    """The command-line options. `scripts/benchmark --help` describes them."""

    scale: float
    time_scale: float
    repeat_count: int
    with_peers: bool
    cold_cache: bool
    subject_pattern: str
    latency_ms: tuple[int, int]
    link_rates: tuple[int, ...]
    work_directory: Path
    scratch_directory: Path
    store_directory: Path
    output_directory: Path
    traffic: TrafficOptions

    def scale_size(self, size: int) -> int:
        """Return `size` times `scale`, at least 1."""
        return max(round(size * self.scale), 1)

    def scale_sample_count(self, sample_count: int) -> int:
        """Return `sample_count` times `time_scale`, at least 3."""
        return max(round(sample_count * self.time_scale), 3)


@dataclass(frozen=True)
class Context:
    """One benchmark's resources. `directory` is deleted afterwards, `output_directory` is kept."""

    options: Options
    store: Store
    directory: Path
    output_directory: Path

    def start_mount(self, url: str, name: str, *, writer: bool = False) -> Mount:
        """Start a mount that accepts DuckDB's faults, as the store client `name`."""
        return Mount(
            url,
            self.directory / f"{name}-mount",
            writer=writer,
            accepts_duckdb_faults=True,
            environment=self.store.get_environment(name),
            cache_directory=self.get_cache_directory(name),
        )

    def get_cache_directory(self, name: str) -> Path:
        """Return the cache directory of the store client `name`."""
        return self.directory / f"{name}-cache"

    def upload_database(self, path: Path, url: str, client_name: str) -> None:
        """Copy the file `path` into a new volume, through a writer mount."""
        with self.start_mount(url, client_name, writer=True) as mount:
            with path.open("rb") as source, (mount.latest / path.name).open("wb") as destination:
                shutil.copyfileobj(source, destination, _COPY_BYTES)
            mount.unmount()

    def preload_cache(self, url: str, file_name: str, client_name: str) -> None:
        """Read a file through a mount, which leaves it in the disk cache of `client_name`."""
        with self.start_mount(url, client_name) as mount:
            compute_file_digests(mount.latest / file_name)
            mount.unmount()

    def count_traffic(self, client_name: str) -> tuple[int, float, float]:
        """Return the requests, uploaded megabytes and downloaded megabytes of one store client."""
        rows = self.store.get_counters(client=client_name)
        return (
            sum(row.request_count for row in rows),
            sum(row.request_bytes for row in rows) / MEGABYTE,
            sum(row.response_bytes for row in rows) / MEGABYTE,
        )


@contextlib.contextmanager
def open_context(name: str, options: Options) -> Iterator[Context]:
    """Start a store for the benchmark `name`, and replace that benchmark's previous output."""
    output_directory = options.output_directory / name
    for path in [*output_directory.glob("*.jsonl"), *output_directory.glob("*.log")]:
        path.unlink()
    for directory in (
        output_directory,
        options.work_directory,
        options.scratch_directory,
        options.store_directory,
    ):
        directory.mkdir(parents=True, exist_ok=True)
    with (
        tempfile.TemporaryDirectory(prefix="benchmark-", dir=options.scratch_directory) as scratch,
        Store(latency_ms=options.latency_ms, data_directories=[options.store_directory]) as store,
    ):
        yield Context(options, store, Path(scratch), output_directory)


def read_cpu_seconds(pid: int) -> float:
    """Return the user and system CPU time of a running process."""
    return _read_task_cpu_seconds(Path(f"/proc/{pid}"))


def _read_task_cpu_seconds(task: Path) -> float:
    fields = (task / "stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def read_thread_cpu_seconds(pid: int, thread_name: str) -> float:
    """Return the CPU time of the only thread of process `pid` that has `thread_name`."""
    tasks = Path(f"/proc/{pid}/task").iterdir()
    [task] = [task for task in tasks if _read_thread_name(task) == thread_name]
    return _read_task_cpu_seconds(task)


def _read_thread_name(task: Path) -> str | None:
    """Return None if the thread has exited."""
    try:
        return (task / "comm").read_text().strip()
    except OSError:
        return None


def compute_file_digests(path: Path) -> list[bytes]:
    """Read the whole file with many concurrent reads, and return a digest of each part."""
    with path.open("rb", buffering=0) as file, ThreadPoolExecutor(_READ_THREAD_COUNT) as pool:

        def compute_digest(offset: int) -> bytes:
            return hashlib.sha256(os.pread(file.fileno(), _READ_BYTES, offset)).digest()

        return list(pool.map(compute_digest, range(0, path.stat().st_size, _READ_BYTES)))


def check_history(records: list[Record]) -> None:
    """Raise if any operation in `records` failed or returned a wrong answer."""
    problems = find_wrong_answers(records)
    problems += [f"{item['process']}: {item['error']}" for item in records if item.get("error")]
    if problems:
        raise RuntimeError(f"{len(problems)} wrong answers or errors; the first: {problems[0]}")
