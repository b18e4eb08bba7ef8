"""Traffic, latency and space of one binary over consecutive automatic checkpoints.

Run as `python -m benchmarks.deltas BINARY DATABASE_FILE OUTPUT_DIRECTORY`. Prints one JSON line.
"""

import argparse
import json
import os
import shlex
import time
from pathlib import Path
from typing import Any

from benchmarks.context import (
    MEGABYTE,
    Context,
    Options,
    check_history,
    open_context,
    read_cpu_seconds,
)
from benchmarks.dashboard import _preload_reader_cache
from benchmarks.workload_runner import WorkloadRunner
from testkit.mount import run_pailfs
from zinfandel import summary
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess, wait_for_mount_exit

_TIMEOUT_SECONDS = 300
# Each checkpoint is followed by this many commits before it is sampled.
_TRAILING_COMMIT_COUNT = 3


def _install_wrapper(context: Context, binary: Path, cache_size: str) -> None:
    """Make every mount use `cache_size`, and run at least one maintenance round per checkpoint."""
    wrapper = context.directory / "pailfs"
    options = shlex.join([f"--cache-size={cache_size}", "--maintenance-interval=10s"])
    wrapper.write_text(
        f'#!/bin/sh\nif [ "$1" = mount ]; then shift; set -- mount {options} "$@"; fi\n'
        f'exec {shlex.quote(str(binary.resolve()))} "$@"\n'
    )
    wrapper.chmod(0o755)
    os.environ["PAILFS_BINARY"] = str(wrapper)


def _wait_for_cycle(writer: WorkloadProcess, cycle_index: int) -> dict[str, Any]:
    """Return the commit that made checkpoint `cycle_index`, once the trailing commits follow it."""
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while time.monotonic() < deadline and writer.process.poll() is None:
        commits = select_successes(writer.read_records(), "commit")
        checkpoints = [c for c in commits[:-_TRAILING_COMMIT_COUNT] if c["wal_bytes"] == 0]
        if len(checkpoints) > cycle_index:
            return checkpoints[cycle_index]
        time.sleep(0.1)
    raise RuntimeError(f"no checkpoint for {cycle_index=}: {writer.log_path.read_text()}")


def _measure_ingest(context: Context, url: str, arguments: argparse.Namespace) -> dict[str, Any]:
    cycles = []
    with WorkloadRunner(context) as runner:
        _preload_reader_cache(runner, url)
        reader = runner.start_client("reader", "reader", "read", url, f"--rate={arguments.rate}")
        reader_pid = reader.wait_for_record("open")["mount_pid"]
        context.store.reset_counters()
        started_at, reader_cpu_seconds = read_clock(), read_cpu_seconds(reader_pid)
        pace = [f"--batches-per-commit={arguments.batches}", f"--commit-interval={arguments.pace}"]
        writer = runner.start_client("writer", "writer", "write", url, *pace)
        writer_pid = writer.wait_for_record("open")["mount_pid"]
        for cycle_index in range(arguments.checkpoints):
            commit = _wait_for_cycle(writer, cycle_index)
            cycles.append(
                {
                    "commit_number": commit["commit_number"],
                    "checkpoint_seconds": commit["ended_at"] - commit["commit_sent_at"],
                    "writer_traffic": context.count_traffic("writer"),
                    "reader_traffic": context.count_traffic("reader"),
                    "writer_cpu_seconds": read_cpu_seconds(writer_pid),
                }
            )
        writer.process.kill()
        last_commit = select_successes(writer.read_records(), "commit")[-1]["commit_number"]
        reader.wait_for_record("query", lambda query: query["commit_number"] >= last_commit)
        reader_traffic = context.count_traffic("reader")
        reader_cpu_seconds = read_cpu_seconds(reader_pid) - reader_cpu_seconds
        reader.request_stop()
        reader.wait_for_success(_TIMEOUT_SECONDS)
        wait_for_mount_exit(writer_pid)
    records = runner.read_records()
    check_history(records)
    records = [r for r in records if r.get("arrived_at", started_at) >= started_at]
    latencies, staleness = summary.list_request_latencies(records), summary.list_staleness(records)
    return {
        "cycles": cycles,
        "reader_traffic": reader_traffic,
        "reader_cpu_seconds": reader_cpu_seconds,
        "answer_count": len(latencies),
        "request_seconds": [summary.compute_percentile(latencies, p) for p in (50, 99)],
        "staleness_p99_seconds": summary.compute_percentile(staleness, 99),
    }


def _measure_cold_reader(context: Context, url: str, dashboard: str) -> list[float]:
    """Return the seconds to the first answer, then the requests and megabytes until then."""
    arguments = ["read", url, f"--mix={dashboard}", "--rate=1e-6", "--request-seed=0"]
    with WorkloadRunner(context) as runner:
        reader = runner.start_client(dashboard, dashboard, *arguments)
        opened = reader.wait_for_record("open", timeout_seconds=_TIMEOUT_SECONDS)
        query = reader.wait_for_record("query", timeout_seconds=_TIMEOUT_SECONDS)
        request_count, _, downloaded = context.count_traffic(dashboard)
    check_history(runner.read_records())
    return [query["ended_at"] - opened["started_at"], request_count, downloaded]


def _measure_binary(context: Context, arguments: argparse.Namespace) -> dict[str, Any]:
    _install_wrapper(context, arguments.binary, arguments.cache_size)
    url = context.store.get_url("zinfandel")
    context.upload_database(arguments.database, url, "writer")
    result = _measure_ingest(context, url, arguments)
    for log_path in context.get_cache_directory("writer").rglob("*.log"):
        (context.output_directory / "writer-mount.log").write_bytes(log_path.read_bytes())
    environment = context.store.get_environment("status")
    status = json.loads(run_pailfs("status", url, "--json", environment=environment).stdout)
    result["file_megabytes"] = sum(status["files"].values()) / MEGABYTE
    result["stored_megabytes"] = status["stored_bytes"] / MEGABYTE
    result["retired_megabytes"] = status["retired_bytes"] / MEGABYTE
    result["cold_reader"] = _measure_cold_reader(context, url, "track_shipment")
    return result | {"load_average": os.getloadavg()[0]}


def main() -> None:
    """Measure the binary that `sys.argv` names."""
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("binary", "database", "output"):
        parser.add_argument(name, type=Path)
    parser.add_argument("--checkpoints", type=int, default=4)
    parser.add_argument("--batches", type=int, default=4, help="batches in each commit")
    parser.add_argument("--pace", type=float, default=1.5, help="seconds between commits")
    parser.add_argument("--rate", type=float, default=5, help="requests each second")
    parser.add_argument("--cache-size", default="3GiB")
    parser.add_argument("--scratch-dir", type=Path, default=Path("/dev/shm"))
    parser.add_argument("--store-dir", type=Path, default=Path("/dev/shm"))
    arguments = parser.parse_args()
    output, scratch = arguments.output, arguments.scratch_dir
    options = Options(
        1, 1, 1, False, False, (50, 150), output, scratch, arguments.store_dir, output
    )
    with open_context("deltas", options) as context:
        print(json.dumps(_measure_binary(context, arguments)))


if __name__ == "__main__":
    main()
