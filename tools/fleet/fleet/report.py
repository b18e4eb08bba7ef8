"""Writes `report.md`, `report.json`, `problems.txt` and `timeline.png` beside a history."""

import json
import math
from pathlib import Path

from fleet import latency_figures, resource_figures
from fleet.figures import Figure
from fleet.plot import draw_timeline
from fleet.recording import Recording


def write_report(
    recording: Recording, output_directory: Path, warm_up_seconds: float, baseline_path: Path | None
) -> bool:
    """Write and print the report. Returns whether there is no violation and no reader error."""
    violations, errors = recording.find_violations(), recording.list_reader_errors()
    (output_directory / "problems.txt").write_text("\n".join([*violations, *errors]))
    figures = [
        Figure("Promise violations", len(violations), limit=0),
        Figure("Reader errors", len(errors), limit=0),
        *latency_figures.describe_scale(recording),
        *latency_figures.describe_requests(recording, warm_up_seconds),
        *latency_figures.describe_faults(recording),
        *latency_figures.describe_commits(recording, warm_up_seconds, baseline_path),
        *latency_figures.describe_cold_start(recording),
        *resource_figures.describe_store_requests(recording, warm_up_seconds),
        *resource_figures.describe_bucket(recording),
        *resource_figures.describe_growth(recording),
        *resource_figures.describe_reader_usage(recording),
        *resource_figures.describe_machines(recording),
    ]
    print(table := format_table(figures))
    (output_directory / "report.md").write_text(table + "\n")
    values = {item.name: None if math.isnan(item.value) else item.value for item in figures}
    (output_directory / "report.json").write_text(json.dumps(values, indent=2) + "\n")
    draw_timeline(recording, output_directory / "timeline.png")
    return not violations and not errors


def format_table(figures: list[Figure]) -> str:
    """Return a Markdown table of `figures` and their targets."""
    lines = ["| Measure | Value | At most | |", "|---|---|---|---|", *map(_format_row, figures)]
    return "\n".join(lines)


def _format_row(figure: Figure) -> str:
    def format_value(value: float) -> str:
        number = f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
        return f"{number} {figure.unit}".strip()

    if math.isnan(figure.value):
        return f"| {figure.name} | not measured | | |"
    value = format_value(figure.value)
    if figure.limit is None:
        return f"| {figure.name} | {value} | | |"
    verdict = "met" if figure.value <= figure.limit else "MISSED"
    return f"| {figure.name} | {value} | {format_value(figure.limit)} | {verdict} |"
