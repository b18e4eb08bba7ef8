"""Turns phases into the figures of a report."""

import collections
import math
import statistics
from collections.abc import Mapping, Sequence

from benchmarks.report import Report
from benchmarks.traffic.deployment import Phase
from benchmarks.traffic.queries import Answer, Query
from benchmarks.traffic.serving import MAX_QUEUE_SECONDS
from zinfandel import summary

CPU_METRIC = "CPU per request"
SPEEDUP_METRIC = "local time over ours"


def list_latencies(phase: Phase) -> list[float]:
    """Return the seconds of each measured request. A dropped one counts with its queue time."""
    latencies = [answer.latency_seconds for answer in phase.list_measured_answers()]
    return latencies + [MAX_QUEUE_SECONDS] * (phase.request_count - len(latencies))


def compute_cpu_seconds(phase: Phase) -> float:
    """Return the CPU time of the readers and their daemon for each answer."""
    answer_count = len(phase.list_measured_answers())
    return (phase.reader_cpu_seconds + phase.daemon_cpu_seconds) / max(answer_count, 1)


def report_phase(report: Report, subject: str, phase: Phase) -> None:
    """Add the figures of all panels together, and the median of each panel."""
    answers = phase.list_measured_answers()
    if not answers:
        raise RuntimeError(f"{subject} answered no request: change --rate or --time-scale")
    report.add_sample(CPU_METRIC, subject, 1000 * compute_cpu_seconds(phase), "ms")
    daemon_milliseconds = 1000 * phase.daemon_cpu_seconds / len(answers)
    report.add_sample("of which the daemon", subject, daemon_milliseconds, "ms")
    report.add_percentiles("request", subject, list_latencies(phase))
    report.add_sample("dropped requests", subject, phase.request_count - len(answers), "")
    observations = [(answer.arrived_at, answer.commit_number) for answer in answers]
    report.add_percentiles("staleness", subject, list_staleness(phase, observations))
    commit_seconds = [end - start for start, end in phase.commit_intervals.values()]
    report.add_sample("commit p50", subject, 1000 * statistics.median(commit_seconds), "ms")
    for metric, share in _compute_repeat_shares(phase).items():
        report.add_sample(metric, subject, 100 * share, "%")
    report_panels(report, subject, answers)


def report_panels(report: Report, subject: str, answers: Sequence[Answer]) -> None:
    """Add the median latency of each panel."""
    latencies = collections.defaultdict(list)
    for answer in answers:
        latencies[answer.query.panel].append(1000 * answer.latency_seconds)
    for panel, milliseconds in sorted(latencies.items()):
        report.add_sample(f"p50 of {panel}", subject, statistics.median(milliseconds), "ms")


def report_speedup(
    report: Report, subject: str, phase: Phase, local_seconds: Mapping[str, float]
) -> None:
    """Compare the time of the measured requests with that of their panels on a local file."""
    answers = phase.list_measured_answers()
    local_total = math.fsum(local_seconds[answer.query.panel] for answer in answers)
    report.add_sample(SPEEDUP_METRIC, subject, local_total / sum(list_latencies(phase)), "times")


def list_staleness(phase: Phase, observations: Sequence[tuple[float, int]]) -> list[float]:
    """Return the staleness of each observation, which is a time and the commit that it saw."""
    commits = [
        {"type": "commit", "error": None, "commit_number": number, "ended_at": ended_at}
        for number, (_, ended_at) in phase.commit_intervals.items()
    ]
    queries = [
        {"type": "query", "error": None, "arrived_at": arrived_at, "commit_number": number}
        for arrived_at, number in observations
    ]
    return summary.list_staleness([*commits, *queries])


def _compute_repeat_shares(phase: Phase) -> dict[str, float]:
    arrivals = [(item, reader) for reader, items in enumerate(phase.answers) for item in items]
    seen: set[tuple[Query | int, ...]] = set()
    repeats = collections.defaultdict(list)
    for answer, reader in sorted(arrivals, key=lambda arrival: arrival[0].arrived_at):
        keys: dict[str, tuple[Query | int, ...]] = {
            "repeated queries": (answer.query,),
            "repeated on one commit": (answer.query, answer.commit_number),
            "also in one process": (answer.query, answer.commit_number, reader),
        }
        for metric, key in keys.items():
            if answer.arrived_at >= phase.measured_from:
                repeats[metric].append(key in seen)
            seen.add(key)
    return {metric: statistics.fmean(flags) for metric, flags in repeats.items()}
