"""Dashboards during ingest, with 7% of the database cached, through the faults of a real cloud.

The groups run one after another. The subjects of a group run at the same time and get the same
requests, so a ratio to the subject without a fault holds on a busy machine too.
"""

import contextlib
import functools
import os
import re
import signal
import time
from collections.abc import Callable

from benchmarks import cache_miss
from benchmarks.cache_miss_cases import CASES
from benchmarks.context import Context
from benchmarks.fault_subjects import (
    VOLUME_NAME,
    CachedRequest,
    Fleet,
    Subject,
    Window,
    repeat_action,
)
from benchmarks.peer_group import list_member_options, start_peers, wait_for_preload
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from testkit.store_control import Action
from zinfandel.history import read_clock, select_successes

_PHASE_SECONDS = 60
_DISK_STALL_SECONDS = {"disk-500ms": 0.5, "disk-10s": 10}
# Between two stalls, the disk answers for this long.
_DISK_SERVICE_SECONDS = 0.005
_THROTTLE_PROBABILITIES = {"throttled-30": 0.3, "throttled-60": 0.6}
# The default mix misses the cache so rarely that a third of its reads is about one for each poll.
_LOOKUP_ARGUMENTS = ("--mix=track_shipment", "--rate=16")
_STALL_MS = 5000
_STALL_INTERVAL_SECONDS = 5
_LEASE_SECONDS = 9
_OUTAGE_ACTIONS: dict[str, Action] = {"outage-reset": "reset", "outage-silent": "black_hole"}
_FRESHNESS_BOUND_SECONDS = 15
_PEAK_RATE_ARGUMENT = "--rate=12"
_PEER_P99_LIMIT_MS = 300


def measure_cloud_faults(context: Context, report: Report) -> None:
    """Dashboards with a slow cache disk, 503s, a request limit, stalls, lost peers and outages."""
    case = CASES[VOLUME_NAME](context.options)
    cache_miss.import_database(context, VOLUME_NAME, case)
    phase_seconds = _PHASE_SECONDS * context.options.time_scale
    report.parameters |= {"phase_seconds": phase_seconds, "file_bytes": case.path.stat().st_size}
    with WorkloadRunner(context) as runner:
        writer = cache_miss.start_writer(context, runner, VOLUME_NAME, case)
        writer.wait_for_record("commit", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
        for name, measure_group in _GROUPS.items():
            if re.search(context.options.subject_pattern, name):
                measure_group(Fleet(context, case, writer, phase_seconds), report)


def _report_requests(report: Report, name: str, subject: Subject, window: Window) -> None:
    latencies = subject.list_latencies(window)
    report.add_sample("answers checked", name, len(latencies), "")
    report.add_percentiles("request", name, latencies)


def _report_cached_requests(
    report: Report, name: str, requests: list[CachedRequest], window: Window
) -> None:
    requests = [it for it in requests if window[0] <= it.started_at < window[1]]
    report.add_percentiles("cached request", name, [request.seconds for request in requests])
    report.add_sample("cached requests", name, len(requests), "")
    report.add_sample("cached requests failed", name, sum(it.has_failed for it in requests), "")


def _stall_process(pid: int, seconds: float) -> None:
    os.kill(pid, signal.SIGSTOP)
    time.sleep(seconds)
    os.kill(pid, signal.SIGCONT)


def _measure_slow_disks(fleet: Fleet, report: Report) -> None:
    """A subject's cache is in the spill directory of a mount, which is paused again and again."""
    context, options = fleet.context, cache_miss.list_cache_options(fleet.case)
    without_disk = [option for option in options if not option.startswith("--cache-size")]
    subjects = [Subject("no-disk", [*without_disk, "--cache-size=0"])]
    with contextlib.ExitStack() as cleanup:
        stall_disks = []
        for name, seconds in _DISK_STALL_SECONDS.items():
            mount = context.start_mount(context.store.get_url(name), f"{name}-device", writer=True)
            directory = cleanup.enter_context(mount).latest.resolve() / "cache.tmp"
            directory.mkdir()
            context.get_cache_directory(name).symlink_to(directory)
            subjects.append(Subject(name, options))
            stall_disks.append(functools.partial(_stall_process, mount.pid, seconds))
        with fleet.run_readers(subjects), contextlib.ExitStack() as faults:
            for stall_disk in stall_disks:
                faults.enter_context(repeat_action(stall_disk, _DISK_SERVICE_SECONDS))
            window = fleet.run_phase()
    for subject in subjects:
        _report_requests(report, subject.name, subject, window)
    for name in _DISK_STALL_SECONDS:
        report.add_ratio_target("request p99", "no-disk", 2, name)


def _measure_throttling(fleet: Fleet, report: Report) -> None:
    store, options = fleet.context.store, cache_miss.list_cache_options(fleet.case)
    names = ["undisturbed", *_THROTTLE_PROBABILITIES, "limited", "stalled"]
    subjects, stall_times = {name: Subject(name, options) for name in names}, list[float]()

    def stall_one_read() -> None:
        with store.add_rule("error", client="stalled", status=503, count=1) as rule:
            rule.wait_until_completed()
        rule = store.add_rule(
            "delay_response", client="stalled", key_contains="logs/", count=1, delay_ms=_STALL_MS
        )
        rule.wait_until_triggered(timeout=PROCESS_TIMEOUT_SECONDS)
        stall_times.append(read_clock())

    with (
        fleet.run_readers([*subjects.values()], *_LOOKUP_ARGUMENTS),
        contextlib.ExitStack() as faults,
    ):
        cached_requests = {
            name: faults.enter_context(fleet.repeat_cached_request(subjects[name]))
            for name in ("undisturbed", "limited")
        }
        start, end = fleet.run_phase(fleet.phase_seconds / 2)
        read_rate = max(round(_count_reads(fleet, "limited") / (end - start) / 3), 1)
        store.set_network(client="limited", read_rate=read_rate)
        faults.callback(store.set_network, client="limited", read_rate=0)
        for name, probability in _THROTTLE_PROBABILITIES.items():
            rule = store.add_rule("error", client=name, status=503, probability=probability)
            faults.enter_context(rule)
        interval_seconds = min(_STALL_INTERVAL_SECONDS, fleet.phase_seconds / 2)
        faults.enter_context(repeat_action(stall_one_read, interval_seconds))
        window = fleet.run_phase()
        rates = {name: _count_reads(fleet, name) / fleet.phase_seconds for name in names}
    for name, subject in subjects.items():
        _report_requests(report, name, subject, window)
        report.add_sample("store reads sent", name, rates[name], "/s")
    for name, requests in cached_requests.items():
        _report_cached_requests(report, name, requests, window)
    report.add_ratio_target("request p99", "undisturbed", 2.5, "throttled-30")
    report.add_target("limited: reads sent over the limit", rates["limited"] / read_rate, 1.3)
    # The target is no change. This margin is for the noise of two runs.
    report.add_ratio_target("cached request p99", "undisturbed", 1.2, "limited")
    _report_stalls(report, subjects["stalled"], stall_times)


def _count_reads(fleet: Fleet, client_name: str) -> int:
    return fleet.context.store.count_requests(client=client_name, operation="GetObject")


def _report_stalls(report: Report, subject: Subject, stall_times: list[float]) -> None:
    """The figure of a stall is the slowest of the requests that were running when it began."""
    queries = subject.list_queries((0, read_clock()))
    for stalled_at in stall_times:
        running = [it for it in queries if it["arrived_at"] <= stalled_at <= it["ended_at"]]
        seconds = max((it["ended_at"] - it["arrived_at"] for it in running), default=0)
        report.add_sample("request with a stall", subject.name, seconds, "s")
    report.add_limit_target("request with a stall", 0.8, subject.name)


def _measure_peers(fleet: Fleet, report: Report) -> None:
    """One of 60 members gets the requests. The phases follow each other."""
    store, options = fleet.context.store, list_member_options(fleet.case)
    member, windows = Subject("member", options), {}
    with contextlib.ExitStack() as cleanup:
        peers = start_peers(fleet.context, cleanup, VOLUME_NAME, options)
        with fleet.run_readers([member], _PEAK_RATE_ARGUMENT):
            wait_for_preload(peers)
            windows["peers"] = fleet.run_phase()
            with contextlib.ExitStack() as faults:
                for name in (member.name, f"{VOLUME_NAME}-peers"):
                    rule = store.add_rule("error", client=name, status=503, probability=0.3)
                    faults.enter_context(rule)
                windows["peers-throttled-30"] = fleet.run_phase()
            wait_for_preload(peers)
            killed_at = read_clock()
            for peer in peers[::3]:
                os.kill(peer.pid, signal.SIGKILL)
            windows["peers-third-lost"] = (killed_at, fleet.run_phase()[1])
    for name, window in windows.items():
        _report_requests(report, name, member, window)
        report.add_limit_target("request p99", _PEER_P99_LIMIT_MS, name)


def _measure_outages(fleet: Fleet, report: Report) -> None:
    """The writer continues, so each reader's version is collected or at least superseded."""
    store, options = fleet.context.store, cache_miss.list_cache_options(fleet.case)
    options += [f"--lease-duration={_LEASE_SECONDS}s"]
    subjects = [Subject(name, options, may_fail=True) for name in _OUTAGE_ACTIONS]
    with fleet.run_readers(subjects, "--rate=1"), contextlib.ExitStack() as clients:
        cached_requests = [clients.enter_context(fleet.repeat_cached_request(s)) for s in subjects]
        with contextlib.ExitStack() as faults:
            for name, action in _OUTAGE_ACTIONS.items():
                faults.enter_context(store.add_rule(action, client=name))
            window = fleet.run_phase(6 * _LEASE_SECONDS)
        fleet.run_phase(_FRESHNESS_BOUND_SECONDS)
        for name in _OUTAGE_ACTIONS:
            rows = store.get_counters(client=name)
            count = sum(row.request_count for row in rows if "/logs/" not in row.key_class)
            report.add_sample("requests after it, except for data", name, count, "")
    commit_number = fleet.find_commit_number(window[1])
    for subject, requests in zip(subjects, cached_requests, strict=True):
        _report_cached_requests(report, subject.name, requests, window)
        report.add_limit_target("cached requests failed", 0, subject.name)
        queries = subject.list_queries((window[0], read_clock()))
        answers = select_successes(queries, "query")
        report.add_sample("answers checked", subject.name, len(answers), "")
        report.add_sample("other requests failed", subject.name, len(queries) - len(answers), "")
        fresh_times = [it["ended_at"] for it in answers if it["commit_number"] >= commit_number]
        report.add_sample("first fresh answer", subject.name, min(fresh_times) - window[1], "s")
        report.add_limit_target("first fresh answer", _FRESHNESS_BOUND_SECONDS, subject.name)


_GROUPS: dict[str, Callable[[Fleet, Report], None]] = {
    "disk": _measure_slow_disks,
    "throttling": _measure_throttling,
    "peers": _measure_peers,
    "outage": _measure_outages,
}
