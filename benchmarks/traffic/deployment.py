"""A database with its writer and readers, and a timed phase on them."""

import contextlib
import dataclasses
import os
import shutil
import time
from abc import ABC, abstractmethod
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from benchmarks.context import DUCKDB_THREAD_COUNT, Context, read_cpu_seconds
from benchmarks.traffic.clients import Location
from benchmarks.traffic.options import Variant
from benchmarks.traffic.queries import Answer, Query, Request
from benchmarks.traffic.serving import sleep_until
from benchmarks.traffic.workers import ReaderWorker, WriterWorker
from benchmarks.traffic.workload import Workload
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from testkit.child_process import ChildProcess
from testkit.mount import run_pailfs
from zinfandel.process import wait_for_mount_exit

# Lets every process receive its schedule before the phase starts.
_START_DELAY_SECONDS = 0.2


@dataclass(frozen=True)
class Readers:
    """Reader processes and, for pailfs, the daemon that they share."""

    processes: Sequence[ChildProcess]
    daemon_pid: int | None

    def read_cpu_seconds(self) -> tuple[float, float]:
        """Return the CPU time of all readers, and that of the daemon."""
        reader_seconds = sum(read_cpu_seconds(process.pid) for process in self.processes)
        return reader_seconds, read_cpu_seconds(self.daemon_pid) if self.daemon_pid else 0


@dataclass(frozen=True)
class Phase:
    """`answers` has each reader's, with those of the warm-up, which ends at `measured_from`.

    The CPU times and `request_count`, which includes dropped requests, are without the warm-up.
    """

    answers: list[list[Answer]]
    measured_from: float
    request_count: int
    commit_intervals: dict[int, tuple[float, float]]
    reader_cpu_seconds: float
    daemon_cpu_seconds: float

    def list_measured_answers(self) -> list[Answer]:
        """Return the answers to the requests that arrived after the warm-up."""
        return [
            item
            for items in self.answers
            for item in items
            if item.arrived_at >= self.measured_from
        ]


def call_all(processes: Sequence[ChildProcess], name: str, *arguments: object) -> list[Any]:
    """Call the method `name` in all `processes` concurrently, and return the results."""
    for process in processes:
        process.start_call(name, *arguments)
    return [process.receive_result(PROCESS_TIMEOUT_SECONDS) for process in processes]


class BaseDeployment(ABC):
    """`answers` has every answer so far.

    The store has its latency only during a measurement. The writer is idle between phases, so that
    all deployments get the same commits.
    """

    checkpoint_interval_commits = 20
    # None selects the default of `Store`.
    store_kind: str | None = None
    # A `CommitWorker`, while `open_volume` is active.
    _writer: ChildProcess

    def __init__(self, context: Context, workload: Workload, name: str) -> None:
        self._context, self._workload, self._name, self.subject = context, workload, name, name
        self.commit_number = 0
        self.answers: list[Answer] = []
        cpus, count = sorted(os.sched_getaffinity(0)), context.options.traffic.search_cpu_count
        if count and count > len(cpus):
            raise ValueError(f"--search-rate={count} exceeds the {len(cpus)} available CPUs")
        self.reader_cpus, self.writer_cpus = cpus[:count], cpus[count:] or cpus

    @abstractmethod
    def open_volume(self, source: Path) -> contextlib.AbstractContextManager[None]:
        """Load the DuckDB database `source`, and start the writer."""

    @abstractmethod
    def open_readers(
        self, interface: str, count: int, is_cold: bool = False
    ) -> contextlib.AbstractContextManager[Readers]:
        """Start `count` `RequestWorker`s. A cold one has an empty cache, and sends no query."""

    def get_client_name(self, role: str) -> str:
        """Return the store's name for the processes of `role`: "writer", "reader" or "cold"."""
        return f"{self._name}-{role}"

    def run_cold_queries(self, queries: list[Query]) -> list[Answer]:
        """Run `queries` concurrently in a new reader. Their latency includes its opening."""
        with self._add_latency(), self.open_readers("ATTACH", 1, is_cold=True) as readers:
            [answers] = call_all(
                readers.processes, "run_first_queries", queries, self.commit_number
            )
        self.answers += answers
        return list(answers)

    def run_queries(self, processes: Sequence[ChildProcess], queries: list[Query]) -> list[Answer]:
        """Run `queries` one after another in each of `processes`."""
        call_all(processes, "run_queries", queries)
        return [answer for answers in self._take_answers(processes) for answer in answers]

    def run_phase(
        self, readers: Readers, requests: list[list[Request]], warm_up_seconds: int, seconds: int
    ) -> Phase:
        """Serve each reader's `requests` during ingest, with at least one measured checkpoint."""
        commit_count, processes = warm_up_seconds + seconds, readers.processes
        numbers = range(self.commit_number + 1, self.commit_number + commit_count + 1)
        transactions = list(map(self._build_transaction, numbers))
        interval = self.checkpoint_interval_commits
        checkpoints = range(warm_up_seconds + min(seconds, interval) // 2, commit_count, interval)
        overhead_seconds = -sum(call_all(processes, "get_overhead_cpu_seconds"))

        with self._add_latency():
            started_at = time.monotonic() + _START_DELAY_SECONDS
            self._writer.call_method("start_commits", transactions, checkpoints, started_at)
            for process, own_requests in zip(processes, requests, strict=True):
                process.start_call("serve_requests", own_requests, started_at)
            sleep_until(started_at + warm_up_seconds)
            cpu_before = readers.read_cpu_seconds()
            for process in processes:
                process.receive_result(PROCESS_TIMEOUT_SECONDS)
            sleep_until(started_at + commit_count)
            cpu_after = readers.read_cpu_seconds()
            overhead_seconds += sum(call_all(processes, "get_overhead_cpu_seconds"))
            [intervals] = call_all([self._writer], "wait_for_commits")

        self.commit_number = numbers[-1]
        return Phase(
            self._take_answers(processes),
            started_at + warm_up_seconds,
            sum(item.arrival_seconds >= warm_up_seconds for items in requests for item in items),
            dict(zip(numbers, intervals, strict=True)),
            cpu_after[0] - cpu_before[0] - overhead_seconds * seconds / commit_count,
            cpu_after[1] - cpu_before[1],
        )

    def _build_transaction(self, commit_number: int) -> str:
        return self._workload.build_commit(commit_number)

    @contextlib.contextmanager
    def _add_latency(self) -> Iterator[None]:
        self._context.store.set_network(latency_ms=self._context.options.latency_ms)
        yield
        self._context.store.set_network(latency_ms=(0, 0))

    def _take_answers(self, processes: Sequence[ChildProcess]) -> list[list[Answer]]:
        answers = call_all(processes, "take_answers")
        self.answers += [answer for own_answers in answers for answer in own_answers]
        return answers


class Deployment(BaseDeployment):
    """A volume of pailfs. The variant's own build imports, writes and reads."""

    def __init__(self, context: Context, workload: Workload, variant: Variant, name: str) -> None:
        super().__init__(context, workload, name)
        self._variant, self.subject = variant, variant.name

    @contextlib.contextmanager
    def open_volume(self, source: Path) -> Iterator[None]:
        """Import `source`, start the writer, and fill the disk caches of writer and readers."""
        location = self._get_location("writer")
        self._context.store.set_network(latency_ms=(0, 0))
        environment = self._get_environment("writer")
        result = run_pailfs(
            "import",
            source,
            location.url,
            environment=environment,
            timeout=PROCESS_TIMEOUT_SECONDS,
            binary=Path(environment["PAILFS_BINARY"]),
        )
        if result.returncode != 0:
            raise RuntimeError(f"the import of {source} failed: {result.stderr}")
        scans = self._workload.build_scans()
        with self._start_process("writer", WriterWorker, location, self.writer_cpus) as writer:
            self._writer = writer
            writer.start_call("run_statement", ";".join(scans))
            with self._open_readers(
                "reader", "Python", 1, self._get_location("reader"), self.writer_cpus
            ) as loader:
                call_all(loader.processes, "run_queries", [Query("", scan) for scan in scans])
            writer.receive_result(PROCESS_TIMEOUT_SECONDS)
            yield
            wait_for_mount_exit(writer.call_method("close_database"))

    @contextlib.contextmanager
    def open_readers(self, interface: str, count: int, is_cold: bool = False) -> Iterator[Readers]:
        """Start `count` readers with the variant's configuration, and their daemon."""
        role = "cold" if is_cold else "reader"
        location = self._get_location(role)
        location = dataclasses.replace(
            location,
            settings={**location.settings, **self._variant.settings},
            attach_options=self._variant.attach_options,
            is_polled=not is_cold,
        )
        with self._open_readers(role, interface, count, location, self.reader_cpus) as readers:
            yield readers
        if is_cold:
            shutil.rmtree(location.cache_directory)

    @contextlib.contextmanager
    def _open_readers(
        self, role: str, interface: str, count: int, location: Location, cpus: Sequence[int]
    ) -> Iterator[Readers]:
        with contextlib.ExitStack() as stack:
            arguments = (role, ReaderWorker, interface, location, cpus)
            processes = [stack.enter_context(self._start_process(*arguments)) for _ in range(count)]
            [daemon_pid] = {status["daemon"]["pid"] for status in call_all(processes, "get_status")}
            yield Readers(processes, daemon_pid)
            call_all(processes, "close_database")
        wait_for_mount_exit(daemon_pid)

    def _start_process(self, role: str, worker_type: type, *arguments: object) -> ChildProcess:
        environment = self._get_environment(role)
        return ChildProcess(
            worker_type, *arguments, python=self._variant.python, environment=environment
        )

    def _get_environment(self, role: str) -> dict[str, str]:
        binary = Path(self._variant.python).absolute().with_name("pailfs")
        environment = self._context.store.get_environment(self.get_client_name(role))
        return environment | {"PAILFS_BINARY": str(binary)}

    def _get_location(self, role: str) -> Location:
        cache_directory = self._context.get_cache_directory(self.get_client_name(role))
        settings = {"threads": str(DUCKDB_THREAD_COUNT)}
        return Location(self._context.store.get_url(self._name), cache_directory, settings, {})
