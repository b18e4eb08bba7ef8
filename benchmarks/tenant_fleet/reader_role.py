"""A reader machine: processes that serve open-loop requests, and those that run a long query.

Each process draws its own Poisson arrivals, at the rate that it polls from the recorder.
A long query and a failed request are `query` records, as in `zinfandel.history`.
"""

import gc
import os
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from random import Random
from typing import cast

from duckdb import DuckDBPyConnection

import pailfs
from benchmarks.tenant_fleet import counters, request_log
from benchmarks.tenant_fleet.balancer import fetch_machine_rate
from benchmarks.tenant_fleet.request_log import RequestLog, Timing
from benchmarks.tenant_fleet.writer_role import Progress, read_progress
from benchmarks.traffic.options import TrafficOptions
from benchmarks.traffic.queries import Query
from benchmarks.traffic.schedule import Scheduler
from benchmarks.traffic.serving import MAX_QUEUE_SECONDS
from fleet.client import Machine, ObservedHistory, create_stop_event
from fleet.reader_role import run_reader_processes
from fleet.recorder import RecorderClient
from fleet.sampling import start_machine_samplers, start_process_sampler
from zinfandel.connections import describe_mount
from zinfandel.history import HistoryWriter, read_clock

_BATCH_SECONDS = 1.0
# Asking for a request's misses is another statement, so only a request that has blocked asks.
_MIN_BLOCKED_SECONDS = 0.003
_MISS_QUERY = "SELECT pailfs_last_query_reads().wait_seconds"
_SCANNER_MEMORY_LIMIT = "3GiB"


@dataclass(frozen=True)
class ReaderLoad:
    """The processes of one machine. `checked_share` of the answers go to the oracle."""

    reader_count: int
    connection_count: int
    checked_share: float
    scanner_count: int
    scan_seconds: float


def run_reader_role(machine: Machine, load: ReaderLoad) -> None:
    """Run the processes until SIGTERM. Raises RuntimeError if one of them fails."""
    targets = [partial(_run_server, machine, load, index) for index in range(load.reader_count)]
    targets += [partial(_run_scanner, machine, load.scan_seconds)] * load.scanner_count
    targets.append(partial(counters.run_counter_sampler, machine.recorder, machine.name))
    run_reader_processes(machine, targets)


class _Server:
    """Serves the requests of one process. Each free thread takes the next, and waits for it."""

    def __init__(self, reader: pailfs.Reader, history: HistoryWriter, checked_share: float) -> None:
        self.log = RequestLog(history)
        self.request_rate = 0.0
        self._reader, self._history, self._checked_share = reader, history, checked_share
        self._random = Random(history.process_name)
        self._progress_by_version: dict[int, Progress] = {}
        with reader.cursor() as cursor:
            self._progress = self._get_progress(cursor)
        self._lock = threading.Lock()
        self._requests = self._generate_requests()

    def serve_requests(self, stop_event: threading.Event) -> None:
        """Serve on this thread until `stop_event` is set."""
        counters.set_command_name("request")
        with Path("/proc/thread-self/schedstat").open("rb") as statistics:
            while not stop_event.is_set():
                with self._lock:
                    arrived_at, panel_index, query = next(self._requests)
                if (delay := arrived_at - read_clock()) > 0:
                    time.sleep(delay)
                started_at = read_clock()
                timing = Timing(
                    arrived_at, panel_index, request_log.DROPPED, started_at - arrived_at
                )
                if timing.queue >= MAX_QUEUE_SECONDS:
                    self.log.append_request(timing)
                    continue
                try:
                    self._serve_request(query, timing, statistics.fileno())
                except Exception as error:
                    self._record_failure(timing, error)

    def _generate_requests(self) -> Iterator[tuple[float, int, Query]]:
        workload = self._progress.build_workload()
        options = TrafficOptions((), (), None, None, "", True, None)
        scheduler = Scheduler(workload, options, self._random.getrandbits(64))
        indexes = {panel.name: index for index, panel in enumerate(workload.panels)}
        cycle_length = sum(panel.weight for panel in workload.panels)
        arrived_at = read_clock()
        while True:
            [requests] = scheduler.draw_requests(self._progress.commit_number, cycle_length, 1, 1)
            for request in requests:
                arrived_at += self._random.expovariate(self.request_rate)
                yield arrived_at, indexes[request.query.panel], request.query

    def _serve_request(self, query: Query, timing: Timing, statistics: int) -> None:
        started_at = timing.arrival + timing.queue
        cpu, run_delay = -time.thread_time(), -_read_run_delay(statistics)
        with self._reader.cursor() as cursor:
            advance = read_clock() - started_at
            rows = query.fetch_rows(cast(DuckDBPyConnection, cursor))
            run_delay += _read_run_delay(statistics)
            cpu += time.thread_time()
            service, miss_wait = read_clock() - started_at, 0.0
            if service - cpu - run_delay > _MIN_BLOCKED_SECONDS:
                [(miss_wait,)] = cursor.execute(_MISS_QUERY).fetchall()
            self._progress = progress = self._get_progress(cursor)
        times = (timing.queue, service, cpu, run_delay, advance, miss_wait)
        timing = Timing(timing.arrival, timing.panel_index, progress.commit_number, *times)
        self.log.append_request(timing, progress.writer_name)
        if self._random.random() < self._checked_share:
            request_log.send_answer(self._history, progress.commit_number, query, rows)

    def _record_failure(self, timing: Timing, error: Exception) -> None:
        started_at, ended_at = timing.arrival + timing.queue, read_clock()
        self.log.append_request(
            timing._replace(commit_number=request_log.FAILED, service=ended_at - started_at)
        )
        message = f"{type(error).__name__}: {error}"
        self._history.append_record(
            "query", started_at=started_at, ended_at=ended_at, error=message
        )

    def _get_progress(self, cursor: pailfs.Cursor) -> Progress:
        if cursor.version not in self._progress_by_version:
            progress = read_progress(cast(DuckDBPyConnection, cursor))
            self._progress_by_version[cursor.version] = progress
        return self._progress_by_version[cursor.version]


def _read_run_delay(statistics: int) -> float:
    """Return the seconds for which the thread whose `schedstat` is open has waited for a core."""
    return int(os.pread(statistics, 128, 0).split()[1]) / 1e9


def _open_reader(machine: Machine, history: HistoryWriter, **settings: str) -> pailfs.Reader:
    target = machine.prepare_target("reader")
    options = target.build_api_options()
    options["config"] = machine.settings | settings
    with history.record_operation("open", role="reader", target=target.location) as record:
        reader = pailfs.open_reader(target.location, **options)
        with reader.cursor() as cursor:
            connection = cast(DuckDBPyConnection, cursor)
            record |= read_progress(connection).describe_commit() | describe_mount(connection)
    return reader


def _run_server(machine: Machine, load: ReaderLoad, index: int) -> None:
    counters.set_command_name(counters.READER_COMMAND_NAME)
    stop_event, history = create_stop_event(), ObservedHistory(machine.open_history())
    recorder = RecorderClient(machine.recorder)
    start_process_sampler(history)
    if index == 0:
        start_machine_samplers(machine, history)
    with _open_reader(machine, history) as reader:
        server = _Server(reader, history, load.checked_share)
        while not fetch_machine_rate(recorder, machine.name):
            if stop_event.wait(_BATCH_SECONDS):
                return
        server.request_rate = fetch_machine_rate(recorder, machine.name) / load.reader_count
        gc.freeze()
        with ThreadPoolExecutor(load.connection_count) as pool:
            futures = [
                pool.submit(server.serve_requests, stop_event) for _ in range(load.connection_count)
            ]
            try:
                while not stop_event.wait(_BATCH_SECONDS):
                    server.request_rate = (
                        fetch_machine_rate(recorder, machine.name) / load.reader_count
                    )
                    server.log.send_batch()
            finally:
                stop_event.set()
        server.log.send_batch()
        for future in futures:
            future.result()


def _run_scanner(machine: Machine, scan_seconds: float) -> None:
    """Spread each long query over `scan_seconds`. SIGTERM ends it after its current statement."""
    counters.set_command_name("scanner")
    stop_event, history = create_stop_event(), machine.open_history()
    random = Random(history.process_name)
    start_process_sampler(history)
    with _open_reader(machine, history, threads="1", memory_limit=_SCANNER_MEMORY_LIMIT) as reader:
        while not stop_event.is_set():
            with history.record_operation("query") as record, reader.cursor() as cursor:
                connection = cast(DuckDBPyConnection, cursor)
                progress = read_progress(connection)
                record |= progress.describe_commit()
                number = progress.commit_number
                queries = progress.build_workload().list_scan_queries(number, scan_seconds, random)
                for index, query in enumerate(queries):
                    due_at = record["started_at"] + scan_seconds * index / (len(queries) - 1)
                    if stop_event.wait(due_at - read_clock()):
                        break
                    request_log.send_answer(history, number, query, query.fetch_rows(connection))
