"""Checks every request against the promises, and the sampled rows with an oracle."""

import tempfile
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import duckdb
import numpy as np

from benchmarks.tenant_fleet.recording import Recording, filter_requests
from benchmarks.tenant_fleet.request_log import decode_answer
from benchmarks.tenant_fleet.workload import FleetWorkload, inline_receipts
from benchmarks.traffic import oracle
from benchmarks.traffic.queries import Answer
from fleet.recording import build_outage_records
from promises import checks
from promises.errors import check_errors
from promises.timeline import Timeline
from zinfandel.history import Record

_CHECKED_TYPES = ("open", "commit_start", "commit", "close", "query")


def find_violations(recording: Recording) -> list[str]:
    """Describe every violation of a promise, apart from wrong rows."""
    records = [record for name in _CHECKED_TYPES for record in recording.records[name]]
    records += [*_summarize_reads(recording), *build_outage_records(recording.faults)]
    timeline = Timeline(records)
    results = {
        "durability": checks.check_durability(timeline),
        "rejections": checks.check_rejections(timeline),
        "atomicity": checks.check_atomicity(timeline),
        "monotonicity": checks.check_monotonicity(timeline),
        "freshness": checks.check_freshness(timeline),
        "fencing": checks.check_fencing(timeline),
        "lease": checks.check_lease(timeline),
        "errors": check_errors(timeline, checks.LEASE_SECONDS),
    }
    return [f"{name}: {text}" for name, violations in results.items() for text in violations]


def check_answers(recording: Recording, scratch_directory: Path) -> None:
    """Raise RuntimeError unless stock DuckDB gives each sampled answer at its commit."""
    workload = FleetWorkload(recording.load["row_count"], recording.load["receipt_count"])
    answers = []
    for record in recording.records["answer"]:
        (query, rows), number = decode_answer(record), record["commit_number"]
        numbers = range(number, number + 1)
        answers.append(Answer(inline_receipts(query), rows, 0, 0, 0, number, numbers))
    scratch_directory.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=scratch_directory) as directory:
        source = Path(directory, "source.duckdb")
        with duckdb.connect(source) as connection:
            connection.execute(";".join(workload.build_load_statements()))
        oracle.check_answers(workload, source, source.with_name("copy.duckdb"), answers)


def _summarize_reads(recording: Recording) -> Iterator[Record]:
    """Yield one `query` record for all answers of a process from one commit.

    It has their latest start and their earliest end, so it violates a promise if one of them does.
    """
    authors = defaultdict(set)
    for batch in recording.records["requests"]:
        for number, writer_name in batch["authors"]:
            authors[batch["process"], number].add(writer_name)
    answers = filter_requests(recording.requests, recording.requests["commit_number"] >= 0)
    process_count = len(recording.reader_processes)
    keys = answers["commit_number"].astype(int) * process_count + answers["process_index"]
    last_starts, first_ends = np.full(keys.max() + 1, -np.inf), np.full(keys.max() + 1, np.inf)
    np.maximum.at(last_starts, keys, answers["arrival"] + answers["queue"])
    np.minimum.at(first_ends, keys, answers["arrival"] + answers["latency"])
    for key in np.flatnonzero(np.isfinite(first_ends)).tolist():
        number, process = key // process_count, recording.reader_processes[key % process_count]
        for writer_name in authors[process, number]:
            yield {
                "type": "query",
                "process": process,
                "commit_number": number,
                "writer_name": writer_name,
                "started_at": float(last_starts[key]),
                "ended_at": float(first_ends[key]),
                "error": None,
            }
