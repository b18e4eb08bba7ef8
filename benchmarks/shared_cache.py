"""The requests of `cache-miss`, on one of 60 daemons that share their caches.

Each daemon has 7% of the database, and all run on one host, so peers connect over loopback. One
of them gets the requests. A daemon without peers, whose cache has the whole database, gets the
same requests at the same time: it is the baseline for that host and its load.

After a phase with all peers, the peer that has served most is killed at the start of a second
phase, the next one is stopped with SIGSTOP at the start of a third, and the packets from the next
one's port are dropped from the start of a fourth. That needs a network namespace, and so root.
"""

import contextlib
import dataclasses
import json
import re
import shutil
import time

from benchmarks import cache_miss
from benchmarks.cache_miss_cases import CASES, Case
from benchmarks.context import MEGABYTE, Context, read_cpu_seconds
from benchmarks.peer_group import list_member_options, start_peers, wait_for_preload
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from testkit.link import drop_packets_from_port, enter_network_namespace
from testkit.mount import Mount, run_pailfs
from testkit.store import Store
from zinfandel import summary
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess, find_daemon_socket
from zinfandel.workload import DATABASE_FILE_NAME

_P99_LIMITS_MS = {"zinfandel": 35, "wide": 60}
# The three readers send 36, 12 and 12 requests a second.
_RATE_ARGUMENTS = {
    "zinfandel": "--rate=12",
    "wide": "--interval=0.25",
    "threads": "--interval=0.25",
}
_WARM_UP_SECONDS = 5
# Each phase has one checkpoint.
_PHASE_SECONDS = 30


def _partition_peer(peer: Mount) -> None:
    drop_packets_from_port(int(peer.get_status()["peers"]["address"].rpartition(":")[2]))


_PHASES = {
    "60 peers": None,
    "one killed": Mount.kill,
    "one hung": Mount.pause,
    "one partitioned": _partition_peer,
}


def measure_shared_cache(context: Context, report: Report) -> None:
    """Lookups with a cache of 7% of the database and 60 peers, of which three fail (as root)."""
    options = context.options
    for name, prepare_case in CASES.items():
        if re.search(options.subject_pattern, name):
            with (
                enter_network_namespace(),
                Store(
                    latency_ms=options.latency_ms, data_directories=[options.store_directory]
                ) as store,
            ):
                run_context = dataclasses.replace(context, store=store)
                _measure_case(run_context, report, name, prepare_case(options))


def _measure_case(context: Context, report: Report, name: str, case: Case) -> None:
    cache_miss.import_database(context, name, case)
    url, options = context.store.get_url(name), list_member_options(case)
    context.preload_cache(url, DATABASE_FILE_NAME, f"{name}-floor")
    with contextlib.ExitStack() as cleanup:
        started_at = read_clock()
        peers = start_peers(context, cleanup, name, options)
        runner = cleanup.enter_context(WorkloadRunner(context))
        writer = cache_miss.start_writer(context, runner, name, case)
        readers = {
            subject: cache_miss.start_readers(
                runner,
                case,
                cache_miss.build_location(url, subject_options),
                f"{name}-{subject}",
                _RATE_ARGUMENTS[name],
            )
            for subject, subject_options in {
                "member": options,
                "floor": ["--cache-size=20GiB"],
            }.items()
        }
        for reader in (*readers["member"], *readers["floor"]):
            reader.wait_for_record("query", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
        wait_for_preload(peers)
        report.add_sample("start and preload", name, read_clock() - started_at, "s")
        downloaded = context.count_traffic(f"{name}-peers")[2] * MEGABYTE
        ratio = downloaded / context.store.get_usage(f"{name}/").stored_bytes
        report.add_sample("preload, downloaded over stored bytes", name, ratio, "")
        time.sleep(_WARM_UP_SECONDS * context.options.time_scale)
        pid = readers["member"][0].wait_for_record("open")["mount_pid"]
        windows = [_run_phase(context, report, name, phase, peers, pid) for phase in _PHASES]
        for process in runner.processes:
            process.request_stop()
        for process in runner.processes:
            process.wait_for_success(PROCESS_TIMEOUT_SECONDS)
    for subject, processes in readers.items():
        _report_requests(report, name, subject, case, [writer, *processes], windows)
    for path in context.directory.glob(f"{name}-*cache"):
        shutil.rmtree(path)


def _get_daemon_counters(pid: int) -> dict[str, int]:
    result = run_pailfs("status", find_daemon_socket(pid), "--json")
    return dict(json.loads(result.stdout)["peers"])


def _run_phase(
    context: Context, report: Report, name: str, phase: str, peers: list[Mount], daemon_pid: int
) -> tuple[float, float]:
    """Return the times at which `phase` started and ended. Removes its failed peer from `peers`."""
    peers.sort(key=lambda peer: peer.get_status()["peers"]["served_chunks"])
    before, started_at = _get_daemon_counters(daemon_pid), read_clock()
    if fail_peer := _PHASES[phase]:
        fail_peer(peers.pop())
    cpu_seconds = -sum(read_cpu_seconds(peer.pid) for peer in peers)
    context.store.reset_counters()
    time.sleep(seconds := _PHASE_SECONDS * context.options.time_scale)
    cpu_seconds += sum(read_cpu_seconds(peer.pid) for peer in peers)
    after, subject = _get_daemon_counters(daemon_pid), f"{name}, {phase}"
    for counter in ("hits", "misses", "failed_requests"):
        label = f"peer {counter.replace('_', ' ')}"
        report.add_sample(label, subject, after[counter] - before[counter], "")
    report.add_sample("CPU of a peer", subject, 100 * cpu_seconds / seconds / len(peers), "%")
    request_count = context.count_traffic(f"{name}-member")[0]
    report.add_sample("store requests", subject, request_count / seconds, "/s")
    return started_at, started_at + seconds


def _report_requests(
    report: Report,
    name: str,
    subject: str,
    case: Case,
    processes: list[WorkloadProcess],
    windows: list[tuple[float, float]],
) -> None:
    records = [record for process in processes for record in process.read_records()]
    case.check_records(records)
    for phase, (start, end) in zip(_PHASES, windows, strict=True):
        queries = [q for q in select_successes(records, "query") if start <= q["arrived_at"] < end]
        column, latencies = f"{name}, {phase}", summary.list_request_latencies(queries)
        if subject == "floor":
            report.add_percentiles("all cached, request", column, latencies)
            continue
        report.add_sample("answers checked", column, len(queries), "")
        report.add_percentiles("request", column, latencies)
        if name in _P99_LIMITS_MS:
            limit_ms = _P99_LIMITS_MS[name] * (2 if _PHASES[phase] else 1)
            report.add_limit_target("request p99", limit_ms, column)
