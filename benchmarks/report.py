"""The results of one benchmark, and their table."""

import statistics
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from rich import box
from rich.console import Console
from rich.table import Table

from zinfandel.summary import compute_percentile

_TABLE_WIDTH = 160


@dataclass(frozen=True)
class Measurement:
    """One figure. If it was measured repeatedly, `value` is the median of `samples`."""

    value: float
    unit: str
    samples: Sequence[float]


@dataclass(frozen=True)
class Target:
    """An upper limit on a figure."""

    name: str
    value: float
    limit: float
    is_met: bool


@dataclass
class Report:
    """`measurements` is indexed by metric, then by subject: pailfs, a floor or a peer."""

    name: str
    parameters: dict[str, Any] = field(default_factory=dict)
    measurements: dict[str, dict[str, Measurement]] = field(default_factory=dict)
    targets: list[Target] = field(default_factory=list)
    details: dict[str, Any] = field(default_factory=dict)
    error: str | None = None
    # The main figure, in one line.
    summary: str | None = None

    def add_sample(self, metric: str, subject: str, value: float, unit: str) -> None:
        """Record one run's value of a figure."""
        row = self.measurements.setdefault(metric, {})
        samples = [*row[subject].samples, value] if subject in row else [value]
        row[subject] = Measurement(statistics.median(samples), unit, samples)

    def add_percentiles(self, metric: str, subject: str, seconds: Sequence[float]) -> None:
        """Record `METRIC p50`, `METRIC p99` and `METRIC max`, in milliseconds."""
        if not seconds:
            raise ValueError(f"{subject} has no samples of {metric!r}: increase --time-scale")
        for suffix, percent in (("p50", 50), ("p99", 99), ("max", 100)):
            milliseconds = 1000 * compute_percentile(seconds, percent)
            self.add_sample(f"{metric} {suffix}", subject, milliseconds, "ms")

    def get_value(self, metric: str, subject: str = "pailfs") -> float:
        """Return a recorded figure."""
        return self.measurements[metric][subject].value

    def add_target(self, name: str, value: float, limit: float) -> None:
        """Record that `value` should be at most `limit`."""
        self.targets.append(Target(name, value, limit, value <= limit))

    def add_limit_target(self, metric: str, limit: float, subject: str = "pailfs") -> None:
        """Record that the figure of `subject` should be at most `limit`."""
        unit = self.measurements[metric][subject].unit
        self.add_target(f"{subject}: {metric} ({unit})", self.get_value(metric, subject), limit)

    def add_ratio_target(
        self, metric: str, peer: str, limit: float, subject: str = "pailfs"
    ) -> None:
        """Record that the figure of `subject` should be at most `limit` times that of `peer`."""
        ratio = self.get_value(metric, subject) / self.get_value(metric, peer)
        self.add_target(f"{subject}: {metric}, ratio to {peer}", ratio, limit)


def print_report(report: Report) -> None:
    """Print one row for each metric and one column for each subject, and then the targets."""
    console = Console(width=_TABLE_WIDTH, markup=False, highlight=False)
    rows = report.measurements
    subjects = list(dict.fromkeys(subject for row in rows.values() for subject in row))
    table = Table(report.name, *subjects, box=box.SIMPLE_HEAD)
    for metric, row in rows.items():
        cells = (
            _format_measurement(row[subject]) if subject in row else "" for subject in subjects
        )
        table.add_row(metric, *cells)
    console.print(table)
    console.print("  " + ", ".join(f"{name}={value}" for name, value in report.parameters.items()))
    for target in report.targets:
        verdict = "met   " if target.is_met else "MISSED"
        value, limit = _format_number(target.value), _format_number(target.limit)
        console.print(f"  {verdict} {target.name}: {value}, limit {limit}")
    if report.error:
        console.print(f"  FAILED {report.error}")


def print_targets(reports: Sequence[Report]) -> None:
    """Print one table with the targets of all `reports`."""
    table = Table("benchmark", "target", "value", "limit", "", box=box.SIMPLE_HEAD)
    for report in reports:
        for target in report.targets:
            numbers = map(_format_number, (target.value, target.limit))
            table.add_row(report.name, target.name, *numbers, "met" if target.is_met else "MISSED")
        if report.error:
            table.add_row(report.name, report.error, "", "", "FAILED")
    Console(width=_TABLE_WIDTH, markup=False, highlight=False).print(table)


def _format_number(value: float) -> str:
    return f"{value:.0f}" if abs(value) >= 100 else f"{value:.3g}"


def _format_measurement(measurement: Measurement) -> str:
    text = f"{_format_number(measurement.value)} {measurement.unit}"
    lowest, highest = (_format_number(select(measurement.samples)) for select in (min, max))
    return text if lowest == highest else f"{text} ({lowest}-{highest})"
