"""One measurement of one variant through one interface, with new reader processes."""

import math
from collections.abc import Mapping

from benchmarks.context import Options
from benchmarks.report import Report
from benchmarks.traffic import figures
from benchmarks.traffic.deployment import BaseDeployment, Phase, Readers, call_all
from benchmarks.traffic.queries import Query
from benchmarks.traffic.schedule import REFRESH_SECONDS, Scheduler
from benchmarks.traffic.workload import Workload
from testkit.memory import read_peak_rss
from zinfandel.summary import compute_percentile

RATE_METRIC = "rate per core at a p99 of 70 ms"
P99_LIMIT_SECONDS = 0.07
_DURATION_SECONDS = 30
# The phases of a search after the first.
_SEARCH_STEP_COUNT = 6
# The utilization at which the search expects the limit.
_EXPECTED_UTILIZATION = 0.6


class Trial:
    """Trials with one `seed` send the same requests."""

    def __init__(
        self, options: Options, workload: Workload, deployment: BaseDeployment, seed: int
    ) -> None:
        self._options, self._deployment = options.traffic, deployment
        self._scheduler = Scheduler(workload, options.traffic, seed)
        self.seconds = options.scale_sample_count(_DURATION_SECONDS)
        self.request_rate = options.traffic.request_rate or workload.request_rate
        self.reader_count = options.traffic.reader_count or workload.reader_count

    def measure_interface(
        self, report: Report, interface: str, local_seconds: Mapping[str, float] | None
    ) -> None:
        """Add the figures of the subject `DEPLOYMENT INTERFACE` to `report`."""
        subject = f"{self._deployment.subject} {interface}"
        with self._deployment.open_readers(interface, self.reader_count) as readers:
            probe_seconds = self.run_probes(readers)
            phase = self.run_phase(readers, self.request_rate, self.seconds)
            if cpu_count := self._options.search_cpu_count:
                steps = report.parameters.setdefault(f"{subject} (rate, p99 ms)", [])
                rate, phase = self.search_rate(readers, P99_LIMIT_SECONDS, steps, phase)
                report.add_sample(RATE_METRIC, subject, rate / cpu_count, "/s")
            if local_seconds:
                figures.report_speedup(report, subject, phase, local_seconds)
            figures.report_phase(report, subject, phase)
            for ordinal, seconds in zip(("first", "second"), probe_seconds, strict=True):
                report.add_sample(f"{ordinal} execution, all panels", subject, 1000 * seconds, "ms")
            peak_rss = max(read_peak_rss(process.pid) for process in readers.processes)
            report.add_sample("reader peak RSS", subject, peak_rss, "MiB")
            assert readers.daemon_pid
            report.add_sample("daemon peak RSS", subject, read_peak_rss(readers.daemon_pid), "MiB")
            report.details[f"{subject} status"] = call_all(readers.processes, "get_status")

    def draw_probes(self) -> list[Query]:
        """Return one query of each panel, as of the newest commit."""
        return self._scheduler.draw_probes(self._deployment.commit_number)

    def run_probes(self, readers: Readers) -> list[float]:
        """Time two executions of each panel in one reader, and then warm up the others."""
        deployment, (first, *others) = self._deployment, readers.processes
        probes = self.draw_probes()
        passes = [deployment.run_queries([first], probes) for _ in range(2)]
        deployment.run_queries(others, probes * 2)
        return [sum(answer.latency_seconds for answer in answers) for answers in passes]

    def run_phase(self, readers: Readers, rate: float, seconds: int) -> Phase:
        """Send `rate` requests a second during ingest, for a warm-up and then `seconds`."""
        requests = self._scheduler.draw_requests(
            self._deployment.commit_number, rate, REFRESH_SECONDS + seconds, len(readers.processes)
        )
        return self._deployment.run_phase(readers, requests, REFRESH_SECONDS, seconds)

    def search_rate(
        self, readers: Readers, p99_limit_seconds: float, steps: list[tuple[int, int]], phase: Phase
    ) -> tuple[float, Phase]:
        """Return the highest rate that passed and its phase, or 0 and the last phase.

        `phase` is the first step, at `request_rate`. `steps` gets each rate and p99 in ms.
        """
        cpu_count = len(self._deployment.reader_cpus)
        rate, passed_rate, failed_rate, best_phase = self.request_rate, 0.0, math.inf, None
        for step_index in range(1 + _SEARCH_STEP_COUNT):
            if step_index > 0:
                phase = self.run_phase(readers, rate, self.seconds)
            p99_seconds = compute_percentile(figures.list_latencies(phase), 99)
            steps.append((round(rate), round(1000 * p99_seconds)))
            if p99_seconds <= p99_limit_seconds:
                passed_rate, best_phase = rate, phase
            elif step_index > 0:
                # New readers build their indexes in the first step, so its failure is no bound.
                failed_rate = rate
            if failed_rate == math.inf:
                expected = _EXPECTED_UTILIZATION * cpu_count / figures.compute_cpu_seconds(phase)
                rate = max(1.3 * passed_rate, expected)
            else:
                rate = math.sqrt(passed_rate * failed_rate) if passed_rate else rate / 2
        return passed_rate, best_phase or phase
