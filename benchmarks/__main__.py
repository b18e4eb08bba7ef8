"""The command line of `scripts/benchmark`."""

import argparse
import dataclasses
import json
import os
import signal
import subprocess
import sys
import tempfile
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any

import duckdb

from benchmarks import (
    branches,
    bucket_limit,
    cache_miss,
    cloud_faults,
    cold_lookup,
    cold_start,
    cold_writer,
    commands,
    commit,
    commit_journal,
    dashboard,
    database_shape,
    disruption,
    engine_shape,
    failover,
    history,
    ingest_cost,
    link_rate,
    load,
    long_queries,
    many_databases,
    peer_notices,
    peer_throughput,
    reader_overhead,
    recovery,
    repeated_copy,
    replication,
    scan,
    schemas,
    shared_cache,
    store_faults,
    sync,
    tail,
    transfer,
    wal_size,
    write_path,
)
from benchmarks.alternatives import measure as alternatives
from benchmarks.context import Context, Options, open_context
from benchmarks.report import Report, print_report, print_targets
from benchmarks.traffic import measure as traffic
from benchmarks.traffic.options import (
    add_traffic_arguments,
    build_traffic_options,
    parse_positive_number,
)
from testkit.mount import REPOSITORY_ROOT

BENCHMARKS: dict[str, Callable[[Context, Report], None]] = {
    "dashboard": dashboard.measure_dashboard,
    "tenants": traffic.measure_tenants,
    "sliding": traffic.measure_sliding,
    "rollups": traffic.measure_rollups,
    "parcels": traffic.measure_parcels,
    "alternatives": alternatives.measure_shipments,
    "alternatives-tenants": alternatives.measure_tenants,
    "many-databases": many_databases.measure_many_databases,
    "bucket-limit": bucket_limit.measure_bucket_limit,
    "cache-miss": cache_miss.measure_cache_miss,
    "shared-cache": shared_cache.measure_shared_cache,
    "peer-notices": peer_notices.measure_peer_notices,
    "peer-throughput": peer_throughput.measure_peer_throughput,
    "small-sync": sync.measure_small_sync,
    "commit": commit.measure_commit,
    "commit-rate": write_path.measure_commit_rate,
    "checkpoint-stall": write_path.measure_checkpoint_stall,
    "random-keys": ingest_cost.measure_random_keys,
    "advance": ingest_cost.measure_advance,
    "large-sync": sync.measure_large_sync,
    "load": load.measure_load,
    "scan": scan.measure_scan,
    "cold-start": cold_start.measure_cold_start,
    "cold-lookup": cold_lookup.measure_cold_lookup,
    "wal-size": wal_size.measure_wal_size,
    "transfer": transfer.measure_transfer,
    "transfer-memory": transfer.measure_transfer_memory,
    "link-rate": link_rate.measure_link_rate,
    "uuid-ingest": dashboard.measure_uuid_ingest,
    "latency-tail": tail.measure_latency_tail,
    "store-faults": store_faults.measure_store_faults,
    "cloud-faults": cloud_faults.measure_cloud_faults,
    "engine-shape": engine_shape.measure_engine_shape,
    "recovery": recovery.measure_recovery,
    "disruption": disruption.measure_disruption,
    "failover": failover.measure_failover,
    "repeated-copy": repeated_copy.measure_repeated_copy,
    "branches": branches.measure_branches,
    "replication": replication.measure_replication,
    "commands": commands.measure_commands,
    "commit-journal": commit_journal.measure_commit_journal,
    "history-space": history.measure_history_space,
    "history-maintenance": history.measure_history_maintenance,
    "schemas": schemas.measure_schemas,
    "database-shape": database_shape.measure_database_shape,
    "long-queries": long_queries.measure_long_queries,
    "cold-writer": cold_writer.measure_cold_writer,
    "reader-overhead": reader_overhead.measure_reader_overhead,
}
_GROUPS = {
    "traffic": ["tenants", "sliding", "rollups", "parcels"],
    "cache": ["cache-miss", "shared-cache", "peer-throughput", "peer-notices"],
    "readers": [
        "database-shape",
        "scan",
        "uuid-ingest",
        "long-queries",
        "cold-writer",
        "reader-overhead",
    ],
}
_QUICK_SCALE = 0.1


def _parse_name(text: str) -> str:
    if text not in (names := [*BENCHMARKS, *_GROUPS]):
        raise argparse.ArgumentTypeError(f"expected one of {', '.join(names)}, got {text!r}")
    return text


def _parse_arguments() -> argparse.Namespace:
    summaries = [
        f"  {name:12} {(function.__doc__ or '').splitlines()[0]}"
        for name, function in BENCHMARKS.items()
    ]
    summaries += [f"  {name:12} {', '.join(members)}" for name, members in _GROUPS.items()]
    parser = argparse.ArgumentParser(
        prog="scripts/benchmark",
        epilog="\n".join(["benchmarks:", *summaries]),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add = parser.add_argument
    work_directory = REPOSITORY_ROOT / "target/benchmark"
    add("names", metavar="NAME", nargs="*", type=_parse_name, help="default: all")
    add("--scale", type=parse_positive_number, help="multiplies data sizes")
    add("--time-scale", type=parse_positive_number, help="multiplies durations and sample counts")
    add("--quick", action="store_true", help=f"both scales default to {_QUICK_SCALE}, not 1")
    add("--repeats", type=int, default=3, help="runs of each single-shot measurement (default: 3)")
    add(
        "--no-peers",
        action="store_true",
        help="skip SlateDB, httpfs, DuckLake, ClickHouse, the local UUID run",
    )
    add("--latency-ms", type=int, nargs=2, default=(50, 150), help="MIN MAX (default: 50 150)")
    add("--link-mbit", type=int, nargs="+", default=link_rate.RATES, help="link-rate: the rates")
    add("--cold-cache", action="store_true", help="dashboard: do not preload the readers' cache")
    add(
        "--subjects",
        default="",
        metavar="REGEX",
        help="run only these subjects, groups or cases of a benchmark that has them",
    )
    add("--work-dir", type=Path, default=work_directory, help="keeps generated inputs and peers")
    add("--scratch-dir", type=Path, default=tempfile.gettempdir(), help="caches and local files")
    add("--store-dir", type=Path, help="the store's objects (default: the scratch directory)")
    add("--output-dir", type=Path, help="results.json and histories (default: WORK_DIR/results)")
    add_traffic_arguments(parser)
    return parser.parse_args()


def _build_options(arguments: argparse.Namespace) -> Options:
    default_scale = _QUICK_SCALE if arguments.quick else 1.0
    return Options(
        scale=arguments.scale or default_scale,
        time_scale=arguments.time_scale or default_scale,
        repeat_count=max(arguments.repeats, 1),
        with_peers=not arguments.no_peers,
        cold_cache=arguments.cold_cache,
        subject_pattern=arguments.subjects,
        latency_ms=tuple(arguments.latency_ms),
        link_rates=tuple(arguments.link_mbit),
        work_directory=arguments.work_dir.resolve(),
        scratch_directory=arguments.scratch_dir.resolve(),
        store_directory=(arguments.store_dir or arguments.scratch_dir).resolve(),
        output_directory=(arguments.output_dir or arguments.work_dir / "results").resolve(),
        traffic=build_traffic_options(arguments),
    )


def _describe_environment() -> dict[str, Any]:
    command = ["git", "describe", "--always", "--dirty"]
    revision = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True).stdout
    return {
        "revision": revision.strip(),
        "duckdb_version": duckdb.__version__,
        "cpu_count": len(os.sched_getaffinity(0)),
    }


def _run_benchmark(name: str, options: Options) -> Report:
    print(f"Running {name}", file=sys.stderr)
    report = Report(name)
    try:
        with open_context(name, options) as context:
            BENCHMARKS[name](context, report)
    except Exception as error:
        traceback.print_exc()
        report.error = f"{type(error).__name__}: {error}"
    report.parameters["load_average"] = round(os.getloadavg()[0], 1)
    return report


def main() -> int:
    """Run the selected benchmarks, and return 1 if any of them failed."""
    arguments = _parse_arguments()
    options = _build_options(arguments)
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    results_path = options.output_directory / "results.json"
    results = {**_describe_environment(), "options": vars(options)}
    reports = []
    names = [member for name in arguments.names for member in _GROUPS.get(name, [name])]
    for name in names or BENCHMARKS:
        reports.append(_run_benchmark(name, options))
        results["benchmarks"] = [dataclasses.asdict(report) for report in reports]
        results_path.write_text(json.dumps(results, indent=2, default=str) + "\n")
        print_report(reports[-1])
    if len(reports) > 1:
        print_targets(reports)
    print(f"Wrote {results_path}", file=sys.stderr)
    for summary in filter(None, (report.summary for report in reports)):
        print(summary)
    return 1 if any(report.error for report in reports) else 0


if __name__ == "__main__":
    sys.exit(main())
