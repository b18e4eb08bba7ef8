"""Dashboards beside eight long queries on eight versions, during ingest.

Two readers get the same requests at the same time, so both have the same CPU load beside them. Only
one runs the long queries. Each of those is a transaction that scans the table until the run ends.

The readers share a session. With a session each, Linux's autogroups would give them equal CPU time,
so only one reader's requests would compete with the scans. See journal/long-queries.md.
"""

import contextlib
import time

from benchmarks.context import Context
from benchmarks.report import Report
from benchmarks.synthetic_runner import report_requests, run_worker, stop_worker, wait_for_first
from benchmarks.synthetic_shipments import Shipments, prepare_shipments_database
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS
from testkit.memory import read_peak_rss
from zinfandel.connections import EXTENSION_PREFIX
from zinfandel.history import Record, read_clock
from zinfandel.process import WorkloadProcess

_LONG_QUERY_COUNTS = {"beside long queries": 8, "alone": 0}
_SHIPMENTS = Shipments(row_group_count=32)
_DURATION_SECONDS = 200
_WRITER_ARGUMENTS = ("--interval=1", "--checkpoint-every=12")
_REQUEST_INTERVAL_SECONDS = 0.05


def measure_long_queries(context: Context, report: Report) -> None:
    """Request latency with and without eight long queries in the same reader."""
    source = prepare_shipments_database(context.options, _SHIPMENTS)
    url = context.store.get_url("shipments")
    context.upload_database(source, url, "writer")
    context.preload_cache(url, source.name, "reader")
    with contextlib.ExitStack() as stack:

        def start_worker(name: str, role: str, target: str, *arguments: str) -> WorkloadProcess:
            client_name = "writer" if role == "write" else "reader"
            identity = (context, _SHIPMENTS, name, role, target)
            return stack.enter_context(
                run_worker(*identity, *arguments, client_name=client_name, shares_session=True)
            )

        writer = start_worker("writer", "write", url, *_WRITER_ARGUMENTS)
        wait_for_first(writer, "commit")
        arguments = ("read", EXTENSION_PREFIX + url, f"--interval={_REQUEST_INTERVAL_SECONDS}")
        readers = {
            subject: start_worker(f"reader-{count}", *arguments, f"--long-queries={count}")
            for subject, count in _LONG_QUERY_COUNTS.items()
        }
        _wait_for_long_queries(readers["beside long queries"])
        started_at = read_clock()
        time.sleep(_DURATION_SECONDS * context.options.time_scale)
        window = (started_at, read_clock())
        for subject, reader in readers.items():
            report.add_sample("peak RSS", subject, read_peak_rss(reader.process.pid), "MiB")
        for process in (writer, *readers.values()):
            stop_worker(process)
    for subject, reader in readers.items():
        report_requests(report, subject, "", (writer, reader), window)
    report.add_ratio_target("request p99", "alone", 1.2, "beside long queries")


def _wait_for_long_queries(reader: WorkloadProcess) -> None:
    commit_numbers = set()

    def has_all_versions(scan: Record) -> bool:
        commit_numbers.add(scan["commit_number"])
        return len(commit_numbers) == max(_LONG_QUERY_COUNTS.values())

    reader.wait_for_record("scan", has_all_versions, PROCESS_TIMEOUT_SECONDS)
