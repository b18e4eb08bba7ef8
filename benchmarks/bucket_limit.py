"""The tenants of `many_databases`, while the store limits the requests of their whole bucket."""

import random
import re
import time
from collections import Counter
from collections.abc import Callable
from contextlib import ExitStack
from typing import Any

from benchmarks.context import Context
from benchmarks.many_databases import TenantRun, create_schedule
from benchmarks.report import Report
from testkit.store import Store

_REQUESTS_PER_SECOND = 100
_COMMITS_PER_SECOND = 4
# The first phase exceeds `dormancy_timeout`, so that the tenants without traffic become dormant.
_PHASE_SECONDS = {"warm-up": 70, "before": 20, "fault": 40, "recovery": 5, "after": 15}
_DEMAND_DIVISOR = 3
_READ_OPERATIONS = ("Get", "Head", "List")

# Starts a fault, given the demand of each direction. Returns the limit of each limited direction.
_Fault = Callable[[Store, ExitStack, dict[str, float]], dict[str, int]]


def _limit_directions(*directions: str) -> _Fault:
    def start_fault(store: Store, cleanup: ExitStack, demand: dict[str, float]) -> dict[str, int]:
        limits = {name: max(round(demand[name] / _DEMAND_DIVISOR), 1) for name in directions}
        store.set_network(read_rate=limits.get("reads"), write_rate=limits.get("writes"))
        cleanup.callback(store.set_network, read_rate=0, write_rate=0)
        return limits

    return start_fault


def _throttle_at_random(store: Store, cleanup: ExitStack, _: dict[str, float]) -> dict[str, int]:
    cleanup.enter_context(store.add_rule("error", status=503, probability=0.3))
    return {}


_FAULTS: dict[str, _Fault] = {
    "read limit": _limit_directions("reads"),
    "both limits": _limit_directions("reads", "writes"),
    "30% throttled": _throttle_at_random,
}


def _count_requests(store: Store) -> Counter[tuple[str, str]]:
    """Return the request count by direction, and by the client's role and the key's class."""
    counts = Counter[tuple[str, str]]()
    for row in store.get_counters():
        direction = "reads" if row.operation.startswith(_READ_OPERATIONS) else "writes"
        role, key_class = row.client.rpartition("-")[2], row.key_class.split("/", 2)[-1]
        counts[direction, f"{role} {row.operation} {key_class}"] += row.request_count
    return counts


def _run_phases(run: TenantRun, fault: _Fault, phases: dict[str, tuple[float, float]]) -> None:
    store, rates = run.context.store, dict[str, dict[str, float]]()
    for name, (_, end) in phases.items():
        with ExitStack() as cleanup:
            limits = fault(store, cleanup, rates["before"]) if name == "fault" else {}
            store.send_command("reset_counters")
            started_at = time.monotonic()
            time.sleep(max(end - started_at, 0))
            seconds, counts = time.monotonic() - started_at, _count_requests(store)
        rates[name] = {"reads": 0, "writes": 0}
        for (direction, _), count in counts.items():
            rates[name][direction] += count / seconds
        details = {key: round(count / seconds, 1) for (_, key), count in counts.most_common(12)}
        run.report.details.setdefault(f"{run.subject}, {name}", []).append(details)
        for direction, rate in rates[name].items():
            if name in ("before", "fault"):
                run.add_sample(f"{name}: {direction}", rate, "/s")
            if direction in limits:
                run.add_sample(f"{direction} sent over the limit", rate / limits[direction], "")


def _measure_staleness(run: TenantRun, request: list[Any]) -> float:
    """Return for how long the oldest commit that the answer lacks had been complete."""
    tenant, due_at, _, (row_count, *_) = request
    return max([0, *(due_at - at for count, at in run.commits[tenant] if count > row_count)])


def _measure_fault(run: TenantRun, fault: _Fault) -> None:
    generator, active_count = random.Random(0), run.tenant_count // 2
    time_scale = run.context.options.time_scale
    seconds = sum(_PHASE_SECONDS.values()) * time_scale
    commit_schedule = create_schedule(generator, active_count, _COMMITS_PER_SECOND, seconds)
    request_schedule = create_schedule(generator, active_count, _REQUESTS_PER_SECOND, seconds)
    run.writer.start_call("commit_batches", commit_schedule, run.first_counts)
    run.reader.start_call("run_requests", request_schedule)
    started_at = end = time.monotonic()
    phases = {
        name: (end, end := end + length * time_scale) for name, length in _PHASE_SECONDS.items()
    }
    _run_phases(run, fault, phases)
    requests, commit_times = run.reader.finish_call(), list[tuple[float, float]]()
    for (offset, _), commit in zip(commit_schedule, run.writer.finish_call(), strict=True):
        tenant, row_count, ended_at = commit
        run.commits[tenant].append((row_count, ended_at))
        # One thread commits, so a commit can begin only after the previous one.
        previous_end = commit_times[-1][1] if commit_times else started_at
        commit_times.append((max(started_at + offset, previous_end), ended_at))
    for name, (start, end) in list(phases.items())[1:]:
        selected = [request for request in requests if start <= request[1] < end]
        run.check_requests(f"{name}: request", selected)
        staleness = [_measure_staleness(run, request) for request in selected]
        run.report.add_percentiles(f"{name}: staleness", run.subject, staleness)
    start, end = phases["fault"]
    durations = [ended_at - at for at, ended_at in commit_times if start <= at < end]
    run.report.add_percentiles("fault: commit", run.subject, durations)
    run.check_final_answers(run.writer.call_method("list_versions", run.tenant_count))


def measure_bucket_limit(context: Context, report: Report) -> None:
    """1,000 tenants, with a limit on their bucket's requests at a third of the demand."""
    options = context.options
    names = [name for name in _FAULTS if re.search(options.subject_pattern, name)]
    for repeat_index in range(options.repeat_count):
        for fault_index, name in enumerate(names):
            for variant_index, variant in enumerate(options.traffic.variants):
                with ExitStack() as cleanup:
                    prefix = f"run-{repeat_index}-{fault_index}-{variant_index}"
                    run = TenantRun(context, report, variant, prefix, cleanup)
                    run.subject = f"{variant.name}, {name}"
                    report.parameters["tenant_count"] = run.tenant_count
                    run.open_tenants()
                    _measure_fault(run, _FAULTS[name])
                    for worker in (run.reader, run.writer):
                        worker.call_method("detach_tenants", run.tenant_count)
    for name in names:
        subject = f"{options.traffic.variants[-1].name}, {name}"
        report.add_limit_target("fault: request p99", 2000, subject)
        for metric in ("reads sent over the limit", "writes sent over the limit"):
            if subject in report.measurements.get(metric, {}):
                report.add_limit_target(metric, 1.3, subject)
