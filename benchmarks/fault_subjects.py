"""The daemons of `cloud-faults`, each with its readers and one fault, beside one writer."""

import contextlib
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field

from benchmarks import cache_miss
from benchmarks.cache_miss_cases import Case
from benchmarks.context import Context
from benchmarks.query_worker import QueryResult
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from zinfandel import summary
from zinfandel.checker import find_wrong_answers
from zinfandel.history import Record, read_clock, select_successes
from zinfandel.process import WorkloadProcess

VOLUME_NAME = "zinfandel"
_CACHED_REQUEST_INTERVAL_SECONDS = 0.1

Window = tuple[float, float]


@dataclass
class Subject:
    """One daemon. `name` is also its store client. Only with `may_fail` is an error acceptable."""

    name: str
    options: list[str]
    may_fail: bool = False
    readers: list[WorkloadProcess] = field(default_factory=list)

    def list_queries(self, window: Window) -> list[Record]:
        """Return the requests that have arrived in `window`, failed ones too."""
        records = (record for reader in self.readers for record in reader.read_records())
        queries = (record for record in records if record["type"] == "query")
        return [query for query in queries if window[0] <= query["arrived_at"] < window[1]]

    def list_latencies(self, window: Window) -> list[float]:
        """Return the seconds of the successful requests that have arrived in `window`."""
        return summary.list_request_latencies(self.list_queries(window))


@dataclass(frozen=True)
class CachedRequest:
    """One run of a repeated lookup."""

    started_at: float
    seconds: float
    has_failed: bool


@dataclass(frozen=True)
class Fleet:
    """The volume `VOLUME_NAME` with its `writer`. Phases take `phase_seconds`."""

    context: Context
    case: Case
    writer: WorkloadProcess
    phase_seconds: float

    def build_location(self, subject: Subject) -> str:
        """Return the path for ATTACH that uses the daemon of `subject`."""
        return cache_miss.build_location(self.context.store.get_url(VOLUME_NAME), subject.options)

    @contextlib.contextmanager
    def run_readers(self, subjects: list[Subject], *arguments: str) -> Iterator[None]:
        """Send each subject the same requests, from a warm-up on. Then check every answer."""
        with WorkloadRunner(self.context) as runner:
            for subject in subjects:
                subject.readers = cache_miss.start_readers(
                    runner, self.case, self.build_location(subject), subject.name, *arguments
                )
            for reader in runner.processes:
                reader.wait_for_record("query", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
            time.sleep(self.phase_seconds / 3)
            yield
            for reader in runner.processes:
                reader.request_stop()
            for reader in runner.processes:
                reader.wait_for_success(PROCESS_TIMEOUT_SECONDS)
        for subject in subjects:
            records = [record for reader in subject.readers for record in reader.read_records()]
            records += self.writer.read_records()
            if not subject.may_fail:
                self.case.check_records(records)
            elif wrong_answers := find_wrong_answers(records):
                raise RuntimeError(f"{subject.name} has a wrong answer: {wrong_answers[0]}")

    def run_phase(self, seconds: float | None = None) -> Window:
        """Reset the store's counters, and wait. Return the times of the start and of the end."""
        self.context.store.reset_counters()
        started_at = read_clock()
        time.sleep(seconds or self.phase_seconds)
        return started_at, read_clock()

    def find_commit_number(self, at_time: float) -> int:
        """Return the last commit that had been acknowledged at `at_time`."""
        commits = select_successes(self.writer.read_records(), "commit")
        return max(int(it["commit_number"]) for it in commits if it["ended_at"] <= at_time)

    @contextlib.contextmanager
    def repeat_cached_request(self, subject: Subject) -> Iterator[list[CachedRequest]]:
        """Repeat a lookup of an old row on the daemon of `subject`, and check each answer."""
        statements, requests = self.case.lookups[0], list[CachedRequest]()
        expected = cache_miss.run_on_local_file(self.context, self.case, statements)
        location = self.build_location(subject)
        with cache_miss.open_query_worker(self.context, location, subject.name) as worker:

            def send_request() -> None:
                started_at = read_clock()
                try:
                    result: QueryResult | None = worker.call_method("run_statements", statements)
                except Exception:
                    result = None
                if result and result.rows != expected.rows:
                    raise RuntimeError(f"{subject.name} got {result.rows}, not {expected.rows}")
                requests.append(CachedRequest(started_at, read_clock() - started_at, not result))

            send_request()
            with repeat_action(send_request, _CACHED_REQUEST_INTERVAL_SECONDS):
                yield requests


@contextlib.contextmanager
def repeat_action(action: Callable[[], None], interval_seconds: float) -> Iterator[None]:
    """Call `action` in a thread after each `interval_seconds`. Its error is raised at the exit."""
    stop_event = threading.Event()

    def run_loop() -> None:
        while not stop_event.wait(interval_seconds):
            action()

    with ThreadPoolExecutor(1) as pool:
        future = pool.submit(run_loop)
        try:
            yield
        finally:
            stop_event.set()
        future.result()
