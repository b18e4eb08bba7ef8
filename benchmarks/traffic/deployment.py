"""One variant's volume, writer and readers, and a timed phase on them."""

import contextlib
import dataclasses
import os
import time
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from benchmarks.context import DUCKDB_THREAD_COUNT, Context, read_cpu_seconds
from benchmarks.traffic.clients import Location
from benchmarks.traffic.options import Variant
from benchmarks.traffic.queries import Answer, Query, Request
from benchmarks.traffic.workers import ReaderWorker, WriterWorker, sleep_until
from benchmarks.traffic.workload import Workload
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from testkit.child_process import ChildProcess
from testkit.mount import run_pailfs
from zinfandel.process import wait_for_mount_exit

_CHECKPOINT_INTERVAL_COMMITS = 20
# Lets every process receive its schedule before the phase starts.
_START_DELAY_SECONDS = 0.2


@dataclass(frozen=True)
class Readers:
    """Reader processes that share a daemon."""

    processes: Sequence[ChildProcess]
    daemon_pid: int

    def read_cpu_seconds(self) -> tuple[float, float]:
        """Return the CPU time of all readers, and that of the daemon."""
        reader_seconds = sum(read_cpu_seconds(process.pid) for process in self.processes)
        return reader_seconds, read_cpu_seconds(self.daemon_pid)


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


class Deployment:
    """The variant's own build imports, writes and reads. `answers` has every answer so far.

    The store has its latency only during a phase. The writer is idle between phases, so that all
    variants get the same commits.
    """

    def __init__(self, context: Context, workload: Workload, variant: Variant, name: str) -> None:
        self._context, self._workload, self.variant, self._name = context, workload, variant, name
        self.commit_number = 0
        self.answers: list[Answer] = []
        cpus, count = sorted(os.sched_getaffinity(0)), context.options.traffic.search_cpu_count
        if count and count > len(cpus):
            raise ValueError(f"--search-rate={count} exceeds the {len(cpus)} available CPUs")
        self._reader_cpus, self._writer_cpus = cpus[:count], cpus[count:] or cpus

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
        scans = [f"SELECT bit_xor(hash(COLUMNS(*))) FROM {name}" for name in self._workload.tables]
        with self._start_process("writer", WriterWorker, location, self._writer_cpus) as writer:
            self._writer = writer
            writer.start_call("run_statement", ";".join(scans))
            with self._open_readers(
                "Python", 1, self._get_location("reader"), self._writer_cpus
            ) as loader:
                call_all(loader.processes, "run_queries", [Query("", scan) for scan in scans])
            writer.receive_result(PROCESS_TIMEOUT_SECONDS)
            yield
            wait_for_mount_exit(writer.call_method("close_database"))

    def open_readers(
        self, interface: str, count: int
    ) -> contextlib.AbstractContextManager[Readers]:
        """Start `count` readers with the variant's configuration, and their daemon."""
        location = self._get_location("reader")
        location = dataclasses.replace(
            location,
            settings={**location.settings, **self.variant.settings},
            attach_options=self.variant.attach_options,
        )
        return self._open_readers(interface, count, location, self._reader_cpus)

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
        transactions = list(map(self._workload.build_commit, numbers))
        first_checkpoint = warm_up_seconds + min(seconds, _CHECKPOINT_INTERVAL_COMMITS) // 2
        checkpoints = range(first_checkpoint, commit_count, _CHECKPOINT_INTERVAL_COMMITS)
        self._context.store.set_network(latency_ms=self._context.options.latency_ms)
        overhead_seconds = -sum(call_all(processes, "get_overhead_cpu_seconds"))

        started_at = time.monotonic() + _START_DELAY_SECONDS
        self._writer.start_call("run_commits", transactions, checkpoints, started_at)
        for process, own_requests in zip(processes, requests, strict=True):
            process.start_call("serve_requests", own_requests, started_at)
        sleep_until(started_at + warm_up_seconds)
        cpu_before = readers.read_cpu_seconds()
        for process in processes:
            process.receive_result(PROCESS_TIMEOUT_SECONDS)
        sleep_until(started_at + commit_count)
        cpu_after = readers.read_cpu_seconds()

        overhead_seconds += sum(call_all(processes, "get_overhead_cpu_seconds"))
        intervals = self._writer.receive_result(PROCESS_TIMEOUT_SECONDS)
        self._context.store.set_network(latency_ms=(0, 0))
        self.commit_number = numbers[-1]
        return Phase(
            self._take_answers(processes),
            started_at + warm_up_seconds,
            sum(item.arrival_seconds >= warm_up_seconds for items in requests for item in items),
            dict(zip(numbers, intervals, strict=True)),
            cpu_after[0] - cpu_before[0] - overhead_seconds * seconds / commit_count,
            cpu_after[1] - cpu_before[1],
        )

    def _take_answers(self, processes: Sequence[ChildProcess]) -> list[list[Answer]]:
        answers = call_all(processes, "take_answers")
        self.answers += [answer for own_answers in answers for answer in own_answers]
        return answers

    @contextlib.contextmanager
    def _open_readers(
        self, interface: str, count: int, location: Location, cpus: Sequence[int]
    ) -> Iterator[Readers]:
        with contextlib.ExitStack() as stack:
            arguments = ("reader", ReaderWorker, interface, location, cpus)
            processes = [stack.enter_context(self._start_process(*arguments)) for _ in range(count)]
            [daemon_pid] = {status["daemon"]["pid"] for status in call_all(processes, "get_status")}
            yield Readers(processes, daemon_pid)
            call_all(processes, "close_database")
        wait_for_mount_exit(daemon_pid)

    def _start_process(self, role: str, worker_type: type, *arguments: object) -> ChildProcess:
        environment = self._get_environment(role)
        return ChildProcess(
            worker_type, *arguments, python=self.variant.python, environment=environment
        )

    def _get_environment(self, role: str) -> dict[str, str]:
        binary = Path(self.variant.python).absolute().with_name("pailfs")
        return self._context.store.get_environment(f"{self._name}-{role}") | {
            "PAILFS_BINARY": str(binary)
        }

    def _get_location(self, role: str) -> Location:
        cache_directory = self._context.get_cache_directory(f"{self._name}-{role}")
        settings = {"threads": str(DUCKDB_THREAD_COUNT)}
        return Location(self._context.store.get_url(self._name), cache_directory, settings, {})
