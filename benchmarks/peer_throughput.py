"""The highest rate of Zinfandel's requests that one machine serves at a p99 of 50 ms.

The machine is 4 CPUs with 4 reader processes. `pailfs` is a member of a group of 60 with 7% of the
database each, during ingest, and its daemon runs on those CPUs too. `local` reads an open file that
never changes. The two alternate, on the same CPUs, in a bisection of the rate.
"""

import contextlib
import os
import time
from collections.abc import Iterator

from benchmarks import cache_miss
from benchmarks.cache_miss_cases import CASES, Case
from benchmarks.context import Context
from benchmarks.peer_group import list_member_options, start_peers, wait_for_preload
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from zinfandel import summary
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess

_NAME = "zinfandel"
_CPU_COUNT = 4
_P99_LIMIT_SECONDS = 0.05
_MAX_RATE = 800
_STEP_COUNT = 5
_WARM_UP_SECONDS = 3
# Each step has one checkpoint.
_STEP_SECONDS = 30
_MIN_RATIO = 0.8


def measure_peer_throughput(context: Context, report: Report) -> None:
    """Requests a second at a p99 of 50 ms, with a 7% cache and peers, and from a local file."""
    case = CASES[_NAME](context.options)
    cache_miss.import_database(context, _NAME, case)
    options = list_member_options(case)
    member_location = cache_miss.build_location(context.store.get_url(_NAME), options)
    locations = {"pailfs": member_location, "local": str(case.path)}
    bounds = dict.fromkeys(locations, (0.0, float(_MAX_RATE)))
    with contextlib.ExitStack() as cleanup:
        peers = start_peers(context, cleanup, _NAME, options)
        runner = cleanup.enter_context(WorkloadRunner(context))
        writer = cache_miss.start_writer(context, runner, _NAME, case)
        with _use_machine_cpus():
            # It keeps the daemon running between the steps.
            anchor = cache_miss.open_query_worker(context, member_location, "pailfs")
            cleanup.enter_context(anchor).call_method("get_mount_pid")
        wait_for_preload(peers)
        for _ in range(_STEP_COUNT):
            for subject, (lower, upper) in bounds.items():
                rate = (lower + upper) / 2
                readers = _start_readers(runner, case, subject, locations[subject], rate)
                p99_seconds = _measure_p99(readers, _STEP_SECONDS * context.options.time_scale)
                report.add_sample(f"request p99 at {rate:g}/s", subject, 1000 * p99_seconds, "ms")
                is_met = p99_seconds <= _P99_LIMIT_SECONDS
                bounds[subject] = (rate, upper) if is_met else (lower, rate)
        writer.request_stop()
        writer.wait_for_success(PROCESS_TIMEOUT_SECONDS)
    case.check_records(runner.read_records())
    for subject, (rate, _) in bounds.items():
        report.add_sample("throughput", subject, rate, "/s")
    # A target is an upper limit, so this one is on the local file's rate.
    report.add_target(
        f"{_MIN_RATIO} times the local throughput, below that of pailfs (/s)",
        _MIN_RATIO * bounds["local"][0],
        bounds["pailfs"][0],
    )


@contextlib.contextmanager
def _use_machine_cpus() -> Iterator[None]:
    """Restrict the processes that the block starts to the CPUs of the measured machine."""
    all_cpus = os.sched_getaffinity(0)
    os.sched_setaffinity(0, sorted(all_cpus)[-_CPU_COUNT:])
    try:
        yield
    finally:
        os.sched_setaffinity(0, all_cpus)


def _start_readers(
    runner: WorkloadRunner, case: Case, subject: str, location: str, rate: float
) -> list[WorkloadProcess]:
    command = ["read", location, *case.reader_arguments, f"--rate={rate / _CPU_COUNT}"]
    with _use_machine_cpus():
        return [
            runner.start_client(
                f"{subject}-{rate:g}-{seed}", subject, *command, f"--request-seed={seed}"
            )
            for seed in range(_CPU_COUNT)
        ]


def _measure_p99(readers: list[WorkloadProcess], duration_seconds: float) -> float:
    """Let `readers` run for `duration_seconds`, stop them, and return their p99 in seconds."""
    for reader in readers:
        reader.wait_for_record("query", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
    started_at = read_clock() + _WARM_UP_SECONDS
    time.sleep(_WARM_UP_SECONDS + duration_seconds)
    for reader in readers:
        reader.request_stop()
    records = [
        record for reader in readers for record in reader.wait_for_success(PROCESS_TIMEOUT_SECONDS)
    ]
    queries = [q for q in select_successes(records, "query") if q["arrived_at"] >= started_at]
    return summary.compute_percentile(summary.list_request_latencies(queries), 99)
