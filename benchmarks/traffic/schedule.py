"""Draws the queries of a workload and their arrival times, deterministically."""

import dataclasses
import itertools
import math
import re
from collections.abc import Iterator
from datetime import datetime
from random import Random
from string import Template
from uuid import UUID

from benchmarks.traffic.options import TrafficOptions
from benchmarks.traffic.queries import Query, Request
from benchmarks.traffic.workload import Panel, Value, Workload
from zinfandel.ingest import quote_string

# A viewer's refresh comes this long after its previous request, and goes to any reader.
REFRESH_SECONDS = 3


class Scheduler:
    """Equal calls on two schedulers with one `seed` return equal queries."""

    def __init__(self, workload: Workload, options: TrafficOptions, seed: int) -> None:
        self._workload = workload
        self._has_repeats = options.has_repeats
        self._random = Random(seed)
        self._excluded_values = itertools.count(101)
        pattern = options.panel_pattern
        self._panels = [panel for panel in workload.panels if re.search(pattern, panel.name)]
        if not self._panels:
            names = [panel.name for panel in workload.panels]
            raise ValueError(f"--panels={pattern!r} matches none of {names}")

    def draw_probes(self, commit_number: int) -> list[Query]:
        """Return one query of each panel."""
        return [self._draw_query(panel, commit_number) for panel in self._panels]

    def draw_requests(
        self, commit_number: int, rate: float, seconds: float, reader_count: int
    ) -> list[list[Request]]:
        """Return each reader's Poisson arrivals. One commit a second follows `commit_number`."""
        random, panels = self._random, self._cycle_panels()
        refresh_probability = self._workload.refresh_probability if self._has_repeats else 0
        refresh_distance = math.ceil(rate * REFRESH_SECONDS)
        queries: list[Query] = []
        requests: list[list[Request]] = [[] for _ in range(reader_count)]
        arrivals = sorted(random.uniform(0, seconds) for _ in range(math.ceil(rate * seconds)))
        for arrival in arrivals:
            if len(queries) >= refresh_distance and random.random() < refresh_probability:
                queries.append(queries[-refresh_distance])
            else:
                queries.append(self._draw_query(next(panels), commit_number + int(arrival)))
            random.choice(requests).append(Request(queries[-1], arrival))
        return requests

    def _cycle_panels(self) -> Iterator[Panel]:
        """Draws without replacement, so that a short run has the panels in their proportions."""
        panels = [panel for panel in self._panels for _ in range(panel.weight)]
        while True:
            yield from self._random.sample(panels, len(panels))

    def _draw_query(self, panel: Panel, commit_number: int) -> Query:
        workload = self._workload
        unique_filter = f"AND {workload.unique_column} <> {next(self._excluded_values)}"
        text = panel.template.replace("$unique", "" if self._has_repeats else unique_filter)
        values = workload.draw_values(workload.get_time(commit_number), self._random)
        return dataclasses.replace(_bind_values(panel, Template(text), values), values=values)


def _bind_values(panel: Panel, template: Template, all_values: dict[str, Value]) -> Query:
    values = {name: all_values[name] for name in template.get_identifiers()}
    if panel.binding == "named":
        return Query(panel.name, template.template, "", tuple(values.items()), is_named=True)
    if panel.binding == "positional":
        markers = {name: _format_marker(value) for name, value in values.items()}
        lists = [value if isinstance(value, tuple) else [value] for value in values.values()]
        return Query(panel.name, template.substitute(markers), "", tuple(itertools.chain(*lists)))
    literals = {name: _format_literal(value) for name, value in values.items()}
    if panel.binding == "literal":
        return Query(panel.name, template.substitute(literals))
    setup = "; ".join(f"SET VARIABLE {name} = {literal}" for name, literal in literals.items())
    calls = {name: f"getvariable('{name}')" for name in values}
    return Query(panel.name, template.substitute(calls), setup)


def _format_marker(value: Value) -> str:
    return f"({', '.join('?' * len(value))})" if isinstance(value, tuple) else "?"


def _format_literal(value: Value) -> str:
    match value:
        case tuple():
            return f"({', '.join(map(_format_literal, value))})"
        case datetime():
            return f"{'TIMESTAMPTZ' if value.tzinfo else 'TIMESTAMP'} '{value}'"
        case UUID():
            return f"UUID '{value}'"
        case str():
            return quote_string(value)
    return str(value)
