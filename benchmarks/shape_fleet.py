"""Runs the readers of `database_shape` on several machines, and reports their histories.

`tools/fleet/README.md` has the commands. The machines' clocks must be synchronized. A `usage`
record is a sample of one reader.
"""

import argparse
import contextlib
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

from benchmarks import synthetic_worker
from benchmarks.context import DUCKDB_THREAD_COUNT, MEBIBYTE, read_thread_cpu_seconds
from benchmarks.database_shape import ADVANCE_THREAD_NAME, LARGE_ROW_GROUP_COUNT
from benchmarks.synthetic_runner import check_answers, list_schema_arguments
from benchmarks.synthetic_shipments import Shipments
from fleet.figures import Figure, describe_distribution
from fleet.report import format_table
from fleet.resource_figures import compute_growth
from fleet.sampling import SAMPLE_INTERVAL_SECONDS, read_usage
from zinfandel import summary
from zinfandel.history import HistoryWriter, Record, read_clock, read_histories, select_successes

_WARM_UP_SECONDS = 90


def _run_readers(arguments: argparse.Namespace) -> None:
    """Run the readers of this machine, each with a request a second, and sample them."""
    directory: Path = arguments.output_dir / arguments.group
    directory.mkdir(parents=True)
    shipments = Shipments(LARGE_ROW_GROUP_COUNT, arguments.time_column)
    command = [sys.executable, "-m", synthetic_worker.__name__, "read", arguments.target]
    command += [*list_schema_arguments(shipments), f"--cache-dir={arguments.cache_dir}"]
    command += ["--interval=1", f"--set=threads={DUCKDB_THREAD_COUNT}"]
    with contextlib.ExitStack() as stack:
        stream = stack.enter_context((directory / f"{arguments.name}.jsonl").open("x"))
        pids = {}
        for index in range(arguments.readers):
            name = f"{arguments.name}-{index}"
            flags = [f"--name={name}", f"--history={directory / name}.jsonl"]
            flags.append(f"--request-seed={arguments.first_seed + index}")
            process = stack.enter_context(subprocess.Popen([*command, *flags]))
            stack.callback(process.terminate)
            pids[name] = process.pid
        ended_at = read_clock() + arguments.seconds
        time.sleep(_WARM_UP_SECONDS)
        while (now := read_clock()) < ended_at:
            for name, pid in pids.items():
                usage = read_usage(pid) | {"time_column": arguments.time_column, "started_at": now}
                if "://" in arguments.target:
                    usage["advance_seconds"] = read_thread_cpu_seconds(pid, ADVANCE_THREAD_NAME)
                HistoryWriter(stream, name).append_record("usage", **usage, error=None)
            time.sleep(SAMPLE_INTERVAL_SECONDS)


def _print_report(arguments: argparse.Namespace) -> None:
    """Check every answer, and print the figures of each group of readers after the warm-up."""
    commits = select_successes(read_histories(arguments.output_dir.glob("*.jsonl")), "commit")
    for directory in sorted(path for path in arguments.output_dir.iterdir() if path.is_dir()):
        records = read_histories(directory.glob("*.jsonl"))
        [time_column] = {sample["time_column"] for sample in select_successes(records, "usage")}
        check_answers(Shipments(LARGE_ROW_GROUP_COUNT, time_column), records)
        print(f"\n{directory.name}\n\n{format_table(list(_describe_group(records, commits)))}")


def _describe_group(records: list[Record], commits: list[Record]) -> Iterator[Figure]:
    samples, queries = select_successes(records, "usage"), select_successes(records, "query")
    started_at = min(sample["started_at"] for sample in samples)
    ended_at = max(sample["started_at"] for sample in samples)
    yield Figure("Answers checked", len(queries))
    queries = [query for query in queries if query["arrived_at"] > started_at]
    latencies = [seconds * 1000 for seconds in summary.list_request_latencies(queries)]
    yield from describe_distribution("Request latency", latencies, "ms")
    series = defaultdict(list)
    for sample in samples:
        series[sample["process"]].append(sample)

    def compute_max_rate(field: str) -> float:
        deltas = (items[-1][field] - items[0][field] for items in series.values())
        return float(max(deltas) / (ended_at - started_at))

    yield Figure("CPU of a reader, max", compute_max_rate("cpu_seconds"), "cores")
    if "advance_seconds" in samples[0]:
        yield Figure("CPU for advancing, max", compute_max_rate("advance_seconds"), "cores", 0.02)
        commits = [item for item in commits if started_at < item["started_at"] < ended_at]
        yield Figure("Checkpoints", sum(commit["wal_bytes"] == 0 for commit in commits))
        yield from describe_distribution("Commit", summary.list_commit_latencies(commits), "s")
        commits = [commit | {"ended_at": commit["acknowledged_at"]} for commit in commits]
        yield from describe_distribution(
            "Staleness", summary.list_staleness(commits + queries), "s"
        )
    yield Figure("RSS, peak", max(sample["rss_bytes"] for sample in samples) / MEBIBYTE, "MiB")
    for field in ("rss_bytes", "descriptor_count", "thread_count"):
        growths = (compute_growth([item[field] for item in items]) for items in series.values())
        yield Figure(f"Growth of {field}, max", max(growths))


def main() -> None:
    """Run the command in `sys.argv`."""
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output-dir", type=Path, required=True, help="of the histories")
    commands = parser.add_subparsers(required=True)
    commands.add_parser("report", help=_print_report.__doc__).set_defaults(run=_print_report)
    readers = commands.add_parser("readers", help=_run_readers.__doc__)
    readers.set_defaults(run=_run_readers)
    add = readers.add_argument
    add("target", help="volume URL, or the path of a local database")
    add("--name", required=True, help="of this machine")
    add("--group", required=True, help="the readers of one group are reported together")
    add("--cache-dir", type=Path, required=True)
    add("--readers", type=int, default=7, help="reader processes")
    add("--first-seed", type=int, default=0, help="request seed of the first reader")
    add("--time-column", choices=["created_at", "shipped_at"], default="created_at")
    add("--seconds", type=float, default=720, help=f"with {_WARM_UP_SECONDS} s of warm-up")
    arguments = parser.parse_args()
    arguments.run(arguments)


if __name__ == "__main__":
    main()
