"""The timeline of a run: staleness, latency, bucket size and CPU, with the faults marked."""

import math
from collections import defaultdict
from collections.abc import Callable
from pathlib import Path

from matplotlib.axes import Axes
from matplotlib.figure import Figure

from fleet.client import STORE_MACHINE_PREFIX
from fleet.figures import GIGABYTE, MEBIBYTE, get_duration, list_writer_samples
from fleet.recording import Recording
from zinfandel.history import Record
from zinfandel.summary import compute_percentile

_BIN_SECONDS = 5
_MARGIN_SECONDS = 60
_REQUEST_SERIES = {"max": 100, "p99": 99, "p50": 50}


class _Panel:
    """One row of the plot, whose time is in minutes since the first reader started."""

    def __init__(self, axes: Axes, label: str, origin: float) -> None:
        self.axes = axes
        self._origin = origin
        axes.set_ylabel(label)
        axes.grid(alpha=0.25)

    def convert_time(self, time: float) -> float:
        return (time - self._origin) / 60

    def draw_percentiles(
        self, records: list[Record], get_value: Callable[[Record], float], series: dict[str, int]
    ) -> None:
        """Draw one line for each label and percent in `series`. An empty bin is a gap."""
        bins = defaultdict(list)
        for record in records:
            time = record.get("arrived_at") or record["started_at"]
            bins[math.floor(time / _BIN_SECONDS)].append(get_value(record))
        indexes = range(min(bins), max(bins) + 1)
        minutes = [self.convert_time((index + 0.5) * _BIN_SECONDS) for index in indexes]
        for label, percent in series.items():
            values = [compute_percentile(bins[index], percent) for index in indexes]
            self.axes.plot(minutes, values, label=label, linewidth=1)


def draw_timeline(recording: Recording, path: Path) -> None:
    """Write the plot to `path`."""
    figure = Figure(figsize=(12, 11), layout="constrained")
    labels = [
        "Staleness (s)",
        "Request (s)",
        "Commit (s)",
        "Size (GB)",
        "Mount RSS (MiB)",
        "CPU (%)",
    ]
    panels = [
        _Panel(axes, label, recording.load_started_at)
        for axes, label in zip(figure.subplots(len(labels), sharex=True), labels, strict=True)
    ]
    _draw_series(recording, panels)
    intervals = [(fault.label, fault.started_at, fault.ended_at) for fault in recording.faults]
    intervals += [
        (f"{record['block_count']:,} blocks", record["started_at"], record["ended_at"])
        for record in recording.select_interval("rewrite")
        if not record["error"]
    ]
    top = panels[0]
    for label, started_at, ended_at in intervals:
        start, end = top.convert_time(started_at), top.convert_time(ended_at)
        position = (start, 1.02)
        top.axes.annotate(label, position, xycoords=("data", "axes fraction"), rotation=50, size=8)
        for panel in panels:
            panel.axes.axvspan(start, end, color="0.88", zorder=0)
    for panel in panels:
        panel.axes.legend(loc="upper left", bbox_to_anchor=(1, 1), fontsize=8, frameon=False)
    ended_at = recording.list_records("store_sample")[-1]["started_at"]
    top.axes.set_xlim(-_MARGIN_SECONDS / 60, top.convert_time(ended_at))
    panels[-1].axes.set_xlabel(f"Minutes since the readers started, in bins of {_BIN_SECONDS} s")
    figure.savefig(path, dpi=90)


def _draw_series(recording: Recording, panels: list[_Panel]) -> None:
    staleness, latency, commit, size, memory, cpu = panels
    started_at = recording.load_started_at - _MARGIN_SECONDS

    def select_recent(records: list[Record]) -> list[Record]:
        return [record for record in records if record["started_at"] > started_at]

    staleness.draw_percentiles(recording.requests, lambda item: item["staleness"], _REQUEST_SERIES)
    staleness.axes.set_yscale("symlog", linthresh=5, linscale=1.5)
    staleness.axes.set_yticks([0, 3, 15], ["0", "3", "15"])
    latency.draw_percentiles(
        recording.requests, lambda item: get_duration(item, "arrived_at"), _REQUEST_SERIES
    )
    commits = select_recent(recording.commits)
    minutes = [commit.convert_time(record["started_at"]) for record in commits]
    commit.axes.plot(minutes, list(map(get_duration, commits)), ".", label="commit", markersize=3)
    for panel in (latency, commit):
        panel.axes.set_yscale("log")
        panel.axes.tick_params(axis="y", which="minor", labelleft=False)
    stores = select_recent(recording.list_records("store_sample"))
    size.draw_percentiles(stores, lambda item: item["stored_bytes"] / GIGABYTE, {"bucket": 100})
    writers = select_recent(list_writer_samples(recording))
    size.draw_percentiles(writers, lambda item: item["live_bytes"] / GIGABYTE, {"live": 100})
    readers = [item for item in recording.list_records("mount_sample") if item["role"] == "reader"]
    for samples, series in (
        (readers, {"readers, max": 100, "readers, p50": 50}),
        (writers, {"writer": 100}),
    ):
        memory.draw_percentiles(samples, lambda item: item["rss_bytes"] / MEBIBYTE, series)
    machines = select_recent(recording.list_records("machine_sample"))
    for is_store, label in ((False, "clients, p50"), (True, "store, p50")):
        samples = [
            item
            for item in machines
            if item["machine"].startswith(STORE_MACHINE_PREFIX) == is_store
        ]
        cpu.draw_percentiles(samples, lambda item: item["cpu_share"] * 100, {label: 50})
