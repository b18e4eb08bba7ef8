"""Requests during ingest, on a machine whose cache has 7% of the database.

Each subject is one schema and one setup, with a daemon of its own that starts empty. All subjects
run at the same time, and those of one schema have the same writer, arrivals and keys. Keys have a
Zipf distribution over a row's age, and arrivals are open-loop.

The 7% are the daemon's disk cache and its memory cache together. DuckDB's buffer pool is limited
too, and a checkpoint every 30 s empties it. A cold lookup is the first request on a new daemon.
"""

import contextlib
import re
import time
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from dataclasses import dataclass, field

from benchmarks.cache_miss_cases import CASES, Case
from benchmarks.context import MEBIBYTE, MEGABYTE, Context, read_cpu_seconds
from benchmarks.query_worker import QueryResult, QueryWorker
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from testkit.child_process import ChildProcess
from testkit.mount import get_pailfs_binary, run_pailfs
from zinfandel import summary
from zinfandel.connections import EXTENSION_PREFIX, Target
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess, wait_for_mount_exit

_CACHE_FRACTION = 0.07
_WARM_UP_SECONDS = 45
_DURATION_SECONDS = 120
_READER_COUNT = 3
_QUERY_CONFIG = {"threads": 2, "memory_limit": "600MB"}
# How long a daemon gets to end its downloads, before and after a cold lookup.
_SETTLE_SECONDS = 1.5
_MIN_DAEMON_MEMORY_BYTES = 16 * MEBIBYTE


@dataclass(frozen=True)
class _Setup:
    """`suffix` follows the schema in the subject's name."""

    suffix: str
    has_scan: bool = False


_SETUPS = [_Setup(""), _Setup("+scan", has_scan=True)]


@dataclass
class _Subject:
    case_name: str
    case: Case
    setup: _Setup
    readers: list[WorkloadProcess] = field(default_factory=list)

    @property
    def name(self) -> str:
        return self.case_name + self.setup.suffix


def measure_cache_miss(context: Context, report: Report) -> None:
    """Lookups with a cache of 7% of the database, alone and beside a full scan."""
    subjects, cases = [], {}
    for name, prepare_case in CASES.items():
        for setup in _SETUPS:
            if re.search(context.options.subject_pattern, name + setup.suffix):
                if name not in cases:
                    cases[name] = prepare_case(context.options)
                subjects.append(_Subject(name, cases[name], setup))
    report.parameters["binary"] = str(get_pailfs_binary())
    for name, case in cases.items():
        import_database(context, name, case)
        report.add_sample("database", name, case.path.stat().st_size / MEGABYTE, "MB")
    _measure_cold_lookups(context, report, cases)
    _measure_requests(context, report, cases, subjects)
    p99_values = report.measurements["request p99"]
    for subject in subjects:
        if subject.setup.has_scan:
            if subject.case_name in p99_values:
                report.add_ratio_target("request p99", subject.case_name, 1.2, subject.name)
        elif subject.case.p99_limit_ms is not None:
            report.add_limit_target("request p99", subject.case.p99_limit_ms, subject.name)
    for name in cases:
        report.add_limit_target("cold lookup, downloaded over blocks", 1.3, name)


def import_database(context: Context, name: str, case: Case) -> None:
    """Copy the database of `case` into the volume `name`."""
    environment = context.store.get_environment("loader")
    result = run_pailfs("import", case.path, context.store.get_url(name), environment=environment)
    if result.returncode != 0:
        raise RuntimeError(result.stderr)


def list_cache_options(case: Case) -> list[str]:
    """Return the options of a daemon whose caches have 7% of the database.

    The memory cache is an eighth of `--memory-limit`, if that is below `--cache-size`.
    """
    cache_bytes = case.path.stat().st_size * _CACHE_FRACTION
    memory_bytes = max(int(cache_bytes * 0.8), _MIN_DAEMON_MEMORY_BYTES)
    disk_bytes = max(int(cache_bytes - memory_bytes / 8), MEBIBYTE)
    return [f"--cache-size={disk_bytes}", f"--memory-limit={memory_bytes}"]


def build_location(url: str, options: list[str]) -> str:
    """Return the path for ATTACH that starts a daemon with `options`."""
    query = "&".join(f"mount_options={option}" for option in options)
    return f"{EXTENSION_PREFIX}{url}?{query}"


def _build_reader_location(context: Context, name: str, case: Case) -> str:
    return build_location(context.store.get_url(name), list_cache_options(case))


@contextlib.contextmanager
def open_query_worker(context: Context, location: str, client_name: str) -> Iterator[ChildProcess]:
    """Start a process that runs statements on `location`, as the store client `client_name`."""
    target = Target(location, context.get_cache_directory(client_name), _QUERY_CONFIG)
    environment = context.store.get_environment(client_name)
    with ChildProcess(QueryWorker, target, timeout_seconds=None, environment=environment) as worker:
        yield worker
        worker.call_method("close_database")


def run_on_local_file(context: Context, case: Case, statements: list[str]) -> QueryResult:
    """Return the result of `statements` on the database of `case`, before any ingest."""
    with open_query_worker(context, str(case.path), "local") as worker:
        result: QueryResult = worker.call_method("run_statements", statements)
    return result


def _run_checked(worker: ChildProcess, statements: list[str], expected: QueryResult) -> float:
    """Return the seconds that `statements` took."""
    result: QueryResult = worker.call_method("run_statements", statements)
    if result.rows != expected.rows:
        raise RuntimeError(f"{statements} returned {result.rows}, expected {expected.rows}")
    return result.seconds


def _measure_cold_lookups(context: Context, report: Report, cases: dict[str, Case]) -> None:
    def run_lookup(name: str, index: int) -> tuple[float, float, float]:
        case, client_name = cases[name], f"{name}-cold-{index}"
        local = run_on_local_file(context, case, case.lookups[index])
        location = _build_reader_location(context, name, case)
        with open_query_worker(context, location, client_name) as worker:
            mount_pid = worker.call_method("get_mount_pid")
            time.sleep(_SETTLE_SECONDS)
            downloaded_before = context.count_traffic(client_name)[2]
            seconds = _run_checked(worker, case.lookups[index], local)
            time.sleep(_SETTLE_SECONDS)
            downloaded = context.count_traffic(client_name)[2] - downloaded_before
        wait_for_mount_exit(mount_pid)
        return seconds, downloaded, local.read_bytes / MEGABYTE

    lookups = [(name, index) for name, case in cases.items() for index in range(len(case.lookups))]
    with ThreadPoolExecutor(len(lookups)) as pool:
        results = list(pool.map(lambda lookup: run_lookup(*lookup), lookups))
    for (name, _), (seconds, downloaded, needed) in zip(lookups, results, strict=True):
        report.add_sample("cold lookup", name, 1000 * seconds, "ms")
        report.add_sample("cold lookup, downloaded", name, downloaded, "MB")
        report.add_sample("cold lookup, downloaded over blocks", name, downloaded / needed, "")


def _measure_requests(
    context: Context, report: Report, cases: dict[str, Case], subjects: list[_Subject]
) -> None:
    warm_up_seconds = _WARM_UP_SECONDS * context.options.time_scale
    duration_seconds = _DURATION_SECONDS * context.options.time_scale
    report.parameters |= {"warm_up_seconds": warm_up_seconds, "duration_seconds": duration_seconds}
    with WorkloadRunner(context) as runner, ThreadPoolExecutor() as pool:
        writers = {name: start_writer(context, runner, name, case) for name, case in cases.items()}
        for subject in subjects:
            case, client_name = subject.case, _get_client_name(subject)
            location = _build_reader_location(context, subject.case_name, case)
            subject.readers = start_readers(runner, case, location, client_name)
        for process in runner.processes:
            record_type = "commit" if process in writers.values() else "query"
            process.wait_for_record(record_type, timeout_seconds=PROCESS_TIMEOUT_SECONDS)
        started_at = read_clock() + warm_up_seconds
        window = (started_at, started_at + duration_seconds)
        scans: dict[str, Future[list[float]]] = {
            subject.name: pool.submit(_run_scans, context, subject, window)
            for subject in subjects
            if subject.setup.has_scan
        }
        time.sleep(warm_up_seconds)
        context.store.reset_counters()
        time.sleep(duration_seconds)
        for subject in subjects:
            _report_daemon(context, report, subject, duration_seconds)
        for process in runner.processes:
            process.request_stop()
        for name, scan in scans.items():
            for seconds in scan.result():
                report.add_sample("full scan", name, seconds, "s")
        for process in runner.processes:
            process.wait_for_success(PROCESS_TIMEOUT_SECONDS)
    for subject in subjects:
        _report_requests(report, subject, writers[subject.case_name], window)


def start_writer(
    context: Context, runner: WorkloadRunner, name: str, case: Case
) -> WorkloadProcess:
    """Start the ingest of `case` on the volume `name`."""
    arguments = ["write", EXTENSION_PREFIX + context.store.get_url(name), *case.writer_arguments]
    return runner.start_client(f"{name}-writer", f"{name}-writer", *arguments, module=case.module)


def start_readers(
    runner: WorkloadRunner, case: Case, location: str, client_name: str, *arguments: str
) -> list[WorkloadProcess]:
    """Start the readers of one daemon. `arguments` override those of `case`."""
    command = ["read", location, *case.reader_arguments, *arguments, "--workers=8"]
    return [
        runner.start_client(
            f"{client_name}-reader-{index}",
            client_name,
            *command,
            f"--request-seed={index}",
            module=case.module,
        )
        for index in range(_READER_COUNT)
    ]


def _get_client_name(subject: _Subject) -> str:
    return re.sub(r"\W", "-", subject.name)


def _get_daemon_pid(subject: _Subject) -> int:
    return int(subject.readers[0].wait_for_record("open")["mount_pid"])


def _run_scans(context: Context, subject: _Subject, window: tuple[float, float]) -> list[float]:
    """Scan on the readers' daemon throughout `window`. Return the seconds of each scan."""
    statements = [subject.case.scan_query]
    expected = run_on_local_file(context, subject.case, statements)
    location = _build_reader_location(context, subject.case_name, subject.case)
    time.sleep(max(window[0] - read_clock(), 0))
    durations: list[float] = []
    with open_query_worker(context, location, _get_client_name(subject)) as worker:
        if worker.call_method("get_mount_pid") != _get_daemon_pid(subject):
            raise RuntimeError(f"the scan of {subject.name} does not share the readers' daemon")
        while not durations or read_clock() < window[1]:
            durations.append(_run_checked(worker, statements, expected))
    return durations


def _report_daemon(context: Context, report: Report, subject: _Subject, seconds: float) -> None:
    request_count, _, downloaded = context.count_traffic(_get_client_name(subject))
    report.add_sample("store requests", subject.name, request_count / seconds, "/s")
    report.add_sample("downloaded", subject.name, downloaded / seconds, "MB/s")
    report.add_sample("daemon CPU", subject.name, read_cpu_seconds(_get_daemon_pid(subject)), "s")


def _report_requests(
    report: Report, subject: _Subject, writer: WorkloadProcess, window: tuple[float, float]
) -> None:
    records = [record for reader in subject.readers for record in reader.read_records()]
    subject.case.check_records([*writer.read_records(), *records])
    queries = select_successes(records, "query")
    report.add_sample("answers checked", subject.name, len(queries), "")
    queries = [query for query in queries if window[0] <= query["arrived_at"] < window[1]]
    latencies = summary.list_request_latencies(queries)
    report.add_percentiles("request", subject.name, latencies)
    p90_ms = 1000 * summary.compute_percentile(latencies, 90)
    report.add_sample("request p90", subject.name, p90_ms, "ms")
    staleness = summary.list_staleness([*writer.read_records(), *queries])
    report.add_sample("staleness max", subject.name, max(staleness), "s")
