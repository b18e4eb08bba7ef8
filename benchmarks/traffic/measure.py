"""The four benchmarks. Variants alternate, and all answers are checked after the last trial."""

import contextlib
import itertools
import statistics
import time
import timeit
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

import duckdb

from benchmarks.context import DUCKDB_THREAD_COUNT, Context
from benchmarks.datasets import prepare_sql_database
from benchmarks.report import Report
from benchmarks.traffic.deployment import Deployment
from benchmarks.traffic.figures import CPU_METRIC, SPEEDUP_METRIC
from benchmarks.traffic.options import TrafficOptions
from benchmarks.traffic.oracle import check_answers
from benchmarks.traffic.parcels import ParcelWorkload
from benchmarks.traffic.queries import Query
from benchmarks.traffic.rollups import RollupWorkload
from benchmarks.traffic.schedule import Scheduler
from benchmarks.traffic.sliding import SlidingWorkload
from benchmarks.traffic.tenants import TenantWorkload
from benchmarks.traffic.trial import P99_LIMIT_SECONDS, RATE_METRIC, Trial
from benchmarks.traffic.workload import Workload

_LOCAL_EXECUTION_COUNT = 3


def measure_tenants(context: Context, report: Report) -> None:
    """Dashboards of 40,000 Zipf tenants with integer keys, during ingest."""
    _measure_workload(context, report, TenantWorkload, CPU_METRIC)


def measure_sliding(context: Context, report: Report) -> None:
    """Sliding aggregates over 100 million rows with late corrections, and on a local file."""
    _measure_workload(context, report, SlidingWorkload, SPEEDUP_METRIC)


def measure_rollups(context: Context, report: Report) -> None:
    """A rollup table with upserts, string and UUID keys, and views and macros that change."""
    _measure_workload(context, report, RollupWorkload, CPU_METRIC)


def measure_parcels(context: Context, report: Report) -> None:
    """A star schema with joins, CTEs and window functions, to which no feature is tuned."""
    _measure_workload(context, report, ParcelWorkload, CPU_METRIC)


def _measure_workload(
    context: Context, report: Report, workload_type: type[Workload], main_metric: str
) -> None:
    options, traffic = context.options, context.options.traffic
    if len({variant.name for variant in traffic.variants}) < len(traffic.variants):
        raise ValueError(f"each --variant needs its own name, got {traffic.variants}")
    workload = workload_type(options.scale_size(workload_type.full_row_count))
    source = prepare_sql_database(options, workload.name, workload.build_load_statements())
    deployments = [
        Deployment(context, workload, variant, f"variant-{index}")
        for index, variant in enumerate(traffic.variants)
    ]
    with contextlib.ExitStack() as stack:
        with ThreadPoolExecutor() as pool:
            volumes = [deployment.open_volume(source) for deployment in deployments]
            list(pool.map(stack.enter_context, volumes))
        for seed in traffic.list_seeds(options.repeat_count):
            local_seconds = None
            if main_metric == SPEEDUP_METRIC:
                probes = Scheduler(workload, traffic, seed).draw_probes(0)
                local_seconds = _measure_local_file(report, source, probes)
            for interface, deployment in itertools.product(traffic.interfaces, deployments):
                trial = Trial(options, workload, deployment, seed)
                trial.measure_interface(report, interface, local_seconds)
    answers = [answer for deployment in deployments for answer in deployment.answers]
    check_answers(workload, source, context.directory / source.name, answers)

    report.parameters |= {
        "row_count": workload.row_count,
        "request_rate": trial.request_rate,
        "reader_count": trial.reader_count,
        "duration_seconds": trial.seconds,
        "answers_checked": len(answers),
    }
    for subject in report.measurements["request p99"]:
        report.add_limit_target("request p99", 1000 * P99_LIMIT_SECONDS, subject)
    _summarize_metric(report, traffic, RATE_METRIC if traffic.search_cpu_count else main_metric)


def _measure_local_file(report: Report, source: Path, probes: list[Query]) -> dict[str, float]:
    """Returns each panel's seconds with warm buffers and no queueing, on a checkpointed file."""
    seconds = {}
    with duckdb.connect(source, read_only=True, config={"threads": DUCKDB_THREAD_COUNT}) as local:
        for query in probes:
            query.fetch_rows(local)
        cpu_seconds = time.process_time()
        for query in probes:
            fetch_rows = partial(query.fetch_rows, local)
            samples = timeit.repeat(fetch_rows, repeat=_LOCAL_EXECUTION_COUNT, number=1)
            seconds[query.panel] = statistics.median(samples)
        cpu_seconds = (time.process_time() - cpu_seconds) / len(probes) / _LOCAL_EXECUTION_COUNT
    report.add_sample(CPU_METRIC, "local", 1000 * cpu_seconds, "ms")
    for panel, median in seconds.items():
        report.add_sample(f"p50 of {panel}", "local", 1000 * median, "ms")
    return seconds


def _summarize_metric(report: Report, options: TrafficOptions, metric: str) -> None:
    base, parts = options.variants[0], []
    for interface, variant in itertools.product(options.interfaces, options.variants):
        figure = report.measurements[metric][f"{variant.name} {interface}"]
        parts.append(f"{variant.name} {interface} {figure.value:.2f} {figure.unit}")
        base_value = report.get_value(metric, f"{base.name} {interface}")
        if variant is not base and base_value:
            parts[-1] += f" ({figure.value / base_value:.2f} of {base.name})"
    report.summary = f"{report.name}, {metric}: {'; '.join(parts)}"
