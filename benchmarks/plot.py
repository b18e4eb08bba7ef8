"""Plots the results of a run: `python -m benchmarks.plot OUTPUT RESULTS...`."""

import argparse
import json
import statistics
from collections import defaultdict
from pathlib import Path

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

# The benchmark, metric and title of each panel.
_PANELS = [
    ("dashboard", "request p99", "Dashboard request during ingest, p99 (ms)"),
    ("commit", "transaction p50", "Transaction of 5,000 rows, p50 (ms)"),
    ("small-sync", "sync p50", "200 KB sync, p50 (ms)"),
    ("large-sync", "write and sync", "Write and sync 8,000 blocks (s)"),
    ("scan", "Q1 cold", "TPC-H Q1, empty cache (s)"),
    ("scan", "Q1 warm", "TPC-H Q1, warm (s)"),
    ("cold-start", "first aggregation", "First answer of a new reader (s)"),
    ("load", "load", "Load and checkpoint 1 GB (s)"),
]
_PAILFS_SUBJECTS = ("pailfs", "open_reader", "SQL")

# Samples by benchmark and metric, then by subject.
_Samples = dict[tuple[str, str], dict[str, list[float]]]


def _read_samples(paths: list[Path]) -> _Samples:
    samples: _Samples = defaultdict(lambda: defaultdict(list))
    for path in paths:
        for report in json.loads(path.read_text())["benchmarks"]:
            for metric, row in report["measurements"].items():
                for subject, measurement in row.items():
                    samples[report["name"], metric][subject] += measurement["samples"]
    return samples


def _draw_panel(axes: Axes, title: str, row: dict[str, list[float]]) -> None:
    for index, (subject, samples) in enumerate(row.items()):
        median = statistics.median(samples)
        is_pailfs = subject in _PAILFS_SUBJECTS
        axes.barh(index, median, height=0.6, color="tab:blue" if is_pailfs else "silver")
        axes.plot([min(samples), max(samples)], [index, index], color="black", linewidth=1)
        axes.text(max(samples), index, f" {median:.3g}", verticalalignment="center")
    axes.set_yticks(range(len(row)), list(row))
    axes.set_xticks([])
    axes.set_title(title, loc="left", fontweight="bold", fontsize="medium")
    axes.invert_yaxis()
    axes.margins(x=0.15)
    axes.spines[["top", "right", "bottom"]].set_visible(False)


def main() -> None:
    """Draw the median and the range of each panel's metric, over all result files."""
    parser = argparse.ArgumentParser(prog="python -m benchmarks.plot")
    parser.add_argument("output", type=Path, help="an SVG or PNG file")
    parser.add_argument("results", type=Path, nargs="+", help="results.json of scripts/benchmark")
    arguments = parser.parse_args()
    samples = _read_samples(arguments.results)
    missing = sorted({name for name, metric, _ in _PANELS if (name, metric) not in samples})
    if missing:
        parser.error(f"the results lack these benchmarks: {', '.join(missing)}")
    figure = Figure(figsize=(10, 7.5), layout="constrained")
    grid = figure.subplots(4, 2, height_ratios=[3, 4, 6, 2])
    for axes, (name, metric, title) in zip(grid.flat, _PANELS, strict=True):
        _draw_panel(axes, title, samples[name, metric])
    figure.supxlabel("Bars are medians, lines are ranges. Lower is better.", fontsize="medium")
    with matplotlib.rc_context({"svg.fonttype": "none"}):
        figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
