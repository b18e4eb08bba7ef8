"""Ingest and requests on schemas other than Zinfandel's, each at two sizes.

Three subjects run side by side: the Python API, plain SQL on the extension, and local files. The
local reader has an open database that never changes. Writers start with a warm cache, and readers
with an empty one.
"""

import contextlib
import dataclasses
import json
import os
import re
import shutil
import tempfile
import time
from dataclasses import dataclass
from pathlib import Path
from unittest import mock

from benchmarks.context import MEGABYTE, Context
from benchmarks.report import Report
from benchmarks.synthetic_runner import report_commits, report_requests, run_worker, wait_for_first
from benchmarks.synthetic_schema import Schema, prepare_synthetic_database
from testkit.mount import run_pailfs
from zinfandel.connections import EXTENSION_PREFIX
from zinfandel.history import read_clock
from zinfandel.process import WorkloadProcess

# One maintenance round falls into the run, and another follows when the writer closes.
_DURATION_SECONDS = 65
_MIN_EXTRA_SECONDS = 2
_REQUEST_INTERVAL_SECONDS = 0.2
# The store's counters cannot tell compaction from syncs, but the daemon logs each PUT's priority.
_LOG_PUT = re.compile(r"PUT .*logs/.* size=(\d+) priority=(\w+)")


@dataclass(frozen=True)
class Case:
    """A schema and its ingest."""

    schema: Schema
    commit_interval_seconds: float = 2.0
    checkpoint_interval_commits: int = 0


CASES = {
    "wide, small": Case(Schema(20_000, column_count=250, batch_size=1_000)),
    "wide, large": Case(Schema(1_000_000, column_count=250, batch_size=1_000)),
    "updates, small": Case(Schema(100_000, operation="update", batch_size=20_000)),
    "updates, large": Case(Schema(10_000_000, operation="update", batch_size=20_000), 5),
    "checkpoints, small": Case(Schema(100_000), checkpoint_interval_commits=1),
    "checkpoints, large": Case(Schema(10_000_000), checkpoint_interval_commits=1),
    "reinserts, small": Case(Schema(100_000, operation="reinsert")),
    "reinserts, large": Case(Schema(10_000_000, operation="reinsert")),
    "tables, small": Case(Schema(1_000, table_count=100, batch_size=100), 0.5, 40),
    "tables, large": Case(Schema(1_000, table_count=2_000, batch_size=100), 0.5, 40),
    "single rows, small": Case(Schema(100_000, batch_size=1), 0.05),
    "single rows, large": Case(Schema(10_000_000, batch_size=1), 0.05),
}


def measure_schemas(context: Context, report: Report) -> None:
    """Wide tables, updates, checkpoints, reinserts, many tables and single-row commits."""
    for name in CASES:
        measure_case(context, report, name)


def measure_case(context: Context, report: Report, name: str) -> None:
    """Measure `CASES[name]`, and delete its files and objects afterwards."""
    case, scale_size = CASES[name], context.options.scale_size
    schema = case.schema
    if schema.table_count > 1:
        schema = dataclasses.replace(schema, table_count=scale_size(schema.table_count))
    else:
        row_count, batch_size = scale_size(schema.row_count), scale_size(schema.batch_size)
        schema = dataclasses.replace(schema, row_count=row_count, batch_size=batch_size)
    case = dataclasses.replace(case, schema=schema)
    with (
        tempfile.TemporaryDirectory(dir=context.directory) as directory,
        mock.patch.dict(os.environ, PAILFS_LOG="trace"),
    ):
        _run_case(dataclasses.replace(context, directory=Path(directory)), report, name, case)
    for key in context.store.list_objects():
        context.store.delete_object(key)


def _run_case(context: Context, report: Report, name: str, case: Case) -> None:
    prefix, label = f"{name}: ", re.sub(r"\W+", "-", name)
    source = prepare_synthetic_database(context.options, case.schema)
    report.add_sample(f"{prefix}initial size", "local", source.stat().st_size / MEGABYTE, "MB")
    targets = {subject: context.store.get_url(subject) for subject in ("Python", "SQL")}
    for subject, url in targets.items():
        context.upload_database(source, url, f"{label}-{subject}-write")
    targets["local"] = str(shutil.copy(source, context.directory))
    targets["SQL"] = EXTENSION_PREFIX + targets["SQL"]
    context.store.reset_counters()
    with contextlib.ExitStack() as stack:
        processes = {
            subject: _start_subject(context, stack, case, f"{label}-{subject}", target)
            for subject, target in targets.items()
        }
        for writer, reader in processes.values():
            wait_for_first(writer, "commit")
            wait_for_first(reader, "query")
        started_at = read_clock()
        minimum_seconds = case.commit_interval_seconds + _MIN_EXTRA_SECONDS
        time.sleep(max(_DURATION_SECONDS * context.options.time_scale, minimum_seconds))
        window = (started_at, read_clock())
        for subject in ("Python", "SQL"):
            bucket_megabytes = context.store.get_usage(subject).stored_bytes / MEGABYTE
            report.add_sample(f"{prefix}bucket during ingest", subject, bucket_megabytes, "MB")
        for writer, reader in processes.values():
            writer.request_stop()
            reader.request_stop()
        for process in (process for pair in processes.values() for process in pair):
            process.process.wait()
    for subject, pair in processes.items():
        report_commits(report, subject, prefix, pair[0])
        report_requests(report, subject, prefix, pair, window)
        if subject != "local":
            _report_storage(context, report, prefix, subject, f"{label}-{subject}")
    report.parameters[f"{label}_load_average"] = round(os.getloadavg()[0])


def _start_subject(
    context: Context, stack: contextlib.ExitStack, case: Case, name: str, target: str
) -> tuple[WorkloadProcess, WorkloadProcess]:
    def start_worker(role: str, location: str, *arguments: str) -> WorkloadProcess:
        identity = (context, case.schema, f"{name}-{role}", role, location)
        return stack.enter_context(run_worker(*identity, *arguments))

    arguments = [f"--interval={case.commit_interval_seconds}"]
    arguments.append(f"--checkpoint-every={case.checkpoint_interval_commits}")
    reader_target = target
    if name.endswith("local"):
        reader_target = str(prepare_synthetic_database(context.options, case.schema))
    writer = start_worker("write", target, *arguments)
    return writer, start_worker("read", reader_target, f"--interval={_REQUEST_INTERVAL_SECONDS}")


def _report_storage(context: Context, report: Report, prefix: str, subject: str, name: str) -> None:
    logs = list(context.get_cache_directory(f"{name}-write").glob("logs/*.log"))
    puts = _LOG_PUT.findall("".join(path.read_text() for path in logs))
    if not puts:
        raise RuntimeError(f"the logs {logs} list no PUT of a log object")
    compacted = sum(int(size) for size, priority in puts if priority == "Background") / MEGABYTE
    uploaded = context.count_traffic(f"{name}-write")[1]
    downloaded = context.count_traffic(f"{name}-read")[2]
    report.add_sample(f"{prefix}uploaded by the writer", subject, uploaded - compacted, "MB")
    report.add_sample(f"{prefix}uploaded by compaction", subject, compacted, "MB")
    report.add_sample(f"{prefix}downloaded by the reader", subject, downloaded, "MB")
    url, environment = context.store.get_url(subject), context.store.get_environment()
    status = json.loads(run_pailfs("status", url, "--json", environment=environment).stdout)
    live_bytes, bucket_bytes = status["live_bytes"], context.store.get_usage(subject).stored_bytes
    report.add_sample(f"{prefix}live", subject, live_bytes / MEGABYTE, "MB")
    report.add_sample(f"{prefix}stored over live", subject, bucket_bytes / live_bytes, "")
