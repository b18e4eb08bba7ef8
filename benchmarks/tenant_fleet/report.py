"""Formats the figures of a run as Markdown."""

from collections.abc import Callable, Iterable, Iterator

from benchmarks.tenant_fleet import machine_tables, request_tables
from benchmarks.tenant_fleet.recording import Phase, Recording
from benchmarks.tenant_fleet.request_tables import Row


def format_report(recording: Recording) -> str:
    """Return all tables."""
    load, phases = recording.load, recording.phases
    load_phase = Phase("load", 0, load["started_at"], load["ended_at"], False)
    scans = recording.list_successes("query")

    def describe_phases(
        describe_phase: Callable[[Recording, Phase], Iterator[Row]], phases: list[Phase]
    ) -> Iterator[Row]:
        for phase in phases:
            for row in describe_phase(recording, phase):
                yield {"Phase": phase.label, "Rate": phase.request_rate, **row}

    scale: Row = {
        "Database, GB": load["file_bytes"] / 10**9,
        "Load, s": load["ended_at"] - load["started_at"],
        "Reader machines; processes": [
            len(recording.reader_machines),
            len(recording.reader_processes),
        ],
        "Requests": len(recording.requests["arrival"]),
        "Sampled answers": len(recording.records["answer"]),
        "Commits": len(recording.commits),
        "Long queries, s": [scan["ended_at"] - scan["started_at"] for scan in scans],
    }
    tables = {
        "Scale": [scale],
        "Latency": describe_phases(request_tables.describe_latency, phases),
        "p99 by second after a checkpoint, in ms": describe_phases(
            request_tables.describe_checkpoint_timeline, phases
        ),
        "Latency by stolen time": describe_phases(request_tables.describe_latency_by_steal, phases),
        "A request's time, in ms": describe_phases(request_tables.describe_request_time, phases),
        "CPU time for each answer": describe_phases(machine_tables.describe_request_cost, phases),
        "Machines": describe_phases(machine_tables.describe_machine_use, [load_phase, *phases]),
        "Until machines serve a commit": describe_phases(
            request_tables.describe_propagation, phases
        ),
        "Until machines finish": request_tables.describe_completion(recording),
    }
    return "\n\n".join(f"## {title}\n\n{_format_table(rows)}" for title, rows in tables.items())


def _format_table(all_rows: Iterable[Row]) -> str:
    if not (rows := list(all_rows)):
        return "Not measured."
    lines = [list(rows[0]), ["---"] * len(rows[0])]
    lines += [list(map(_format_value, row.values())) for row in rows]
    return "\n".join(f"| {' | '.join(cells)} |" for cells in lines)


def _format_value(value: object) -> str:
    if isinstance(value, list):
        return "; ".join(map(_format_value, value))
    if isinstance(value, float):
        return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"
    return str(value)
