"""The two benchmarks. The systems alternate, and each run loads a new database into a new store.

A wrong answer of pailfs or of the local file fails the benchmark. Those of the others are counted.
"""

import contextlib
import dataclasses
import os
import re
import tempfile
from collections.abc import Iterator
from pathlib import Path

from benchmarks.alternatives.clickhouse import ClickHouseDeployment
from benchmarks.alternatives.clickhouse_schemas import SCHEMAS
from benchmarks.alternatives.ducklake import DuckLakeDeployment
from benchmarks.alternatives.shipments import ShipmentWorkload
from benchmarks.alternatives.system import LocalDeployment, PailfsDeployment
from benchmarks.context import Context, Options
from benchmarks.datasets import prepare_sql_database
from benchmarks.report import Report
from benchmarks.traffic import figures
from benchmarks.traffic.deployment import BaseDeployment, Phase, Readers, call_all
from benchmarks.traffic.oracle import find_wrong_answers
from benchmarks.traffic.tenants import TenantWorkload
from benchmarks.traffic.trial import Trial
from benchmarks.traffic.workload import Workload
from testkit.memory import read_peak_rss
from testkit.store import Store

_SYSTEMS: dict[str, type[BaseDeployment]] = {
    "pailfs": PailfsDeployment,
    "local": LocalDeployment,
    "DuckLake": DuckLakeDeployment,
    "ClickHouse": ClickHouseDeployment,
}
_PEERS = ("DuckLake", "ClickHouse")
# How many times each system's rate pailfs should serve.
_TARGET_FACTORS = {"local": 2, "DuckLake": 5, "ClickHouse": 5}
_RATE_METRIC = "rate at a p99 of 100 ms"
_P99_LIMIT_SECONDS = 0.1
_READER_CPU_COUNT = 3
_REQUEST_RATE = 10
# The phase at a fixed rate is as long as this many steps of the search.
_FIXED_RATE_STEP_COUNT = 3
_COLD_START_COUNT = 3
# The offered rate over the rate at which the readers' CPUs are expected to saturate.
_OVERLOAD_FACTOR = 3


def measure_shipments(context: Context, report: Report) -> None:
    """Lookups and totals during ingest, on pailfs, a local file, DuckLake and ClickHouse."""
    _compare_systems(context, report, ShipmentWorkload)


def measure_tenants(context: Context, report: Report) -> None:
    """The same comparison with the seven panels of `tenants` that have no subquery."""
    _compare_systems(context, report, TenantWorkload)


def _compare_systems(context: Context, report: Report, workload_type: type[Workload]) -> None:
    workload = workload_type(context.options.scale_size(workload_type.full_row_count))
    options = _apply_defaults(context.options, workload)
    names = [
        name
        for name in _SYSTEMS
        if re.search(options.subject_pattern, name) and (options.with_peers or name not in _PEERS)
    ]
    if not names:
        raise ValueError(f"--subjects={options.subject_pattern!r} selects none of {[*_SYSTEMS]}")
    source = prepare_sql_database(options, workload.name, workload.build_load_statements())
    report.parameters |= {
        "row_count": workload.row_count,
        "request_rate": options.traffic.request_rate,
        "reader_cpu_count": options.traffic.search_cpu_count,
    }
    for seed in options.traffic.list_seeds(options.repeat_count):
        for name in names:
            with tempfile.TemporaryDirectory(dir=context.directory) as directory:
                run_context = dataclasses.replace(
                    context, options=options, directory=Path(directory)
                )
                _Run(run_context, report, workload, name).measure_system(source, seed)

    rates = {name: report.get_value(_RATE_METRIC, name) for name in names}
    for name in [name for name in _TARGET_FACTORS if name in rates and rates.get("pailfs")]:
        target_name = f"{name}: {_RATE_METRIC}, ratio to pailfs"
        report.add_target(target_name, rates[name] / rates["pailfs"], 1 / _TARGET_FACTORS[name])
    parts = [f"{name} {rate:.0f} /s" for name, rate in rates.items()]
    report.summary = f"{report.name}, {_RATE_METRIC}: {'; '.join(parts)}"


def _apply_defaults(options: Options, workload: Workload) -> Options:
    traffic = options.traffic
    if len(traffic.variants) > 1:
        raise ValueError(f"expected at most one --variant, got {traffic.variants}")
    if not traffic.has_repeats:
        raise ValueError("--unique-queries is not available: ClickHouse's panels have no $unique")
    panels = [
        name for name in SCHEMAS[workload.name].templates if re.search(traffic.panel_pattern, name)
    ]
    traffic = dataclasses.replace(
        traffic,
        request_rate=traffic.request_rate or _REQUEST_RATE,
        reader_count=traffic.reader_count or 1,
        search_cpu_count=traffic.search_cpu_count or _READER_CPU_COUNT,
        panel_pattern=f"^({'|'.join(panels)})$",
    )
    return dataclasses.replace(options, traffic=traffic)


@dataclasses.dataclass
class _Run:
    """One measurement of the system `name`."""

    context: Context
    report: Report
    workload: Workload
    name: str

    def measure_system(self, source: Path, seed: int) -> None:
        with self._open_deployment() as deployment, deployment.open_volume(source):
            trial = Trial(self.context.options, self.workload, deployment, seed)
            with deployment.open_readers("ATTACH", trial.reader_count) as readers:
                trial.run_probes(readers)
                self._measure_requests(trial, deployment, readers)
            if not isinstance(deployment, LocalDeployment):
                for _ in range(_COLD_START_COUNT):
                    answers = deployment.run_cold_queries(trial.draw_probes())
                    seconds = [answer.latency_seconds for answer in answers]
                    self._add_sample("cold: first answer", min(seconds), "s")
                    self._add_sample("cold: all panels", max(seconds), "s")
        path = self.context.directory / f"oracle-{source.name}"
        wrong_answers = find_wrong_answers(self.workload, source, path, deployment.answers)
        if wrong_answers and self.name not in _PEERS:
            raise RuntimeError(f"{self.name}: {wrong_answers[0]}")
        self.report.details.setdefault(f"{self.name} wrong answers", []).extend(wrong_answers[:3])
        self._add_sample("answers checked", len(deployment.answers), "")
        self._add_sample("wrong answers", len(wrong_answers), "")

    @contextlib.contextmanager
    def _open_deployment(self) -> Iterator[BaseDeployment]:
        """The store, the catalog and this process keep off the readers' CPUs."""
        system_type, cpus = _SYSTEMS[self.name], os.sched_getaffinity(0)
        directories = [self.context.options.store_directory]
        store = Store(latency_ms=(0, 0), data_directories=directories, kind=system_type.store_kind)
        self.context = dataclasses.replace(self.context, store=store)
        deployment = system_type(self.context, self.workload, self.name)
        os.sched_setaffinity(0, deployment.writer_cpus)
        try:
            with store:
                yield deployment
        finally:
            os.sched_setaffinity(0, cpus)

    def _measure_requests(self, trial: Trial, deployment: BaseDeployment, readers: Readers) -> None:
        # Unmeasured: it loads indexes, and leaves every system with commits to merge.
        trial.run_phase(readers, trial.request_rate, trial.seconds // 2)
        self.context.store.reset_counters()
        phase = trial.run_phase(readers, trial.request_rate, _FIXED_RATE_STEP_COUNT * trial.seconds)
        self._report_fixed_rate(deployment, readers, phase)
        steps = self.report.parameters.setdefault(f"{self.name} (rate, p99 ms)", [])
        rate, phase = trial.search_rate(readers, _P99_LIMIT_SECONDS, steps, phase)
        self._add_sample(_RATE_METRIC, rate, "/s")
        cpu_milliseconds = 1000 * figures.compute_cpu_seconds(phase)
        self._add_sample(f"{figures.CPU_METRIC} at that rate", cpu_milliseconds, "ms")
        self._measure_throughput(trial, deployment, readers, cpu_milliseconds / 1000)
        pids = [process.pid for process in readers.processes] + [readers.daemon_pid]
        self._add_sample("readers' peak RSS", sum(map(read_peak_rss, filter(None, pids))), "MiB")

    def _measure_throughput(
        self, trial: Trial, deployment: BaseDeployment, readers: Readers, request_cpu_seconds: float
    ) -> None:
        """Counts the answers under overload. It also compares systems that miss the p99 limit."""
        rate = _OVERLOAD_FACTOR * len(deployment.reader_cpus) / request_cpu_seconds
        seconds = trial.seconds // 2
        phase = trial.run_phase(readers, rate, seconds)
        answer_count = sum(
            0 <= answer.ended_at - phase.measured_from < seconds
            for answers in phase.answers
            for answer in answers
        )
        self._add_sample("throughput under overload", answer_count / seconds, "/s")

    def _report_fixed_rate(
        self, deployment: BaseDeployment, readers: Readers, phase: Phase
    ) -> None:
        report, name = self.report, self.name
        report.add_percentiles("request", name, figures.list_latencies(phase))
        figures.report_panels(report, name, phase.list_measured_answers())
        intervals = list(phase.commit_intervals.values())
        report.add_percentiles("commit", name, [end - start for start, end in intervals])
        started_at, ended_at = intervals[0][0], intervals[-1][1]
        delays = [end - started_at - index for index, (_, end) in enumerate(intervals)]
        self._add_sample("commit from its schedule, max", 1000 * max(delays), "ms")
        # An answer's own commit is only an estimate.
        observations = [
            (poll.started_at, poll.commit_number)
            for polls in call_all(readers.processes, "list_polls")
            for poll in polls
            if phase.measured_from <= poll.started_at <= ended_at
        ]
        report.add_percentiles("staleness", name, figures.list_staleness(phase, observations))
        seconds = max(ended_at - started_at, len(intervals))
        for role in ("writer", "reader"):
            request_count, upload, _ = self.context.count_traffic(deployment.get_client_name(role))
            self._add_sample(f"store requests: {role}", request_count / seconds, "/s")
            if role == "writer":
                self._add_sample("upload", upload / seconds, "MB/s")

    def _add_sample(self, metric: str, value: float, unit: str) -> None:
        self.report.add_sample(metric, self.name, value, unit)
