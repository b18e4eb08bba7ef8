"""A writer or reader process for a `Schema`, with a history in Zinfandel's format."""

import argparse
import contextlib
import itertools
import json
import random
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from duckdb import DuckDBPyConnection

from benchmarks.synthetic_schema import Schema
from benchmarks.synthetic_shipments import Shipments
from benchmarks.thread_schema import ThreadSchema
from benchmarks.wide_schema import WideSchema
from zinfandel import connections
from zinfandel.connections import SnapshotSource, Target, describe_mount
from zinfandel.history import HistoryWriter, read_clock
from zinfandel.workload import DATABASE_FILE_NAME

AnySchema = Schema | WideSchema | Shipments | ThreadSchema
_SCHEMA_TYPES: dict[str, type[AnySchema]] = {
    "Schema": Schema,
    "WideSchema": WideSchema,
    "ThreadSchema": ThreadSchema,
    "Shipments": Shipments,
}
_POLL_SECONDS = 0.1
_COMMIT_NUMBER_QUERY = "SELECT max(commit_number) FROM commits"
_LONG_QUERY = "SELECT count(*) FROM shipments WHERE hash(address, tracking_id) <> 0"
_THRESHOLD_QUERY = "SELECT parse_formatted_bytes(current_setting('checkpoint_threshold'))"


class _Worker:
    def __init__(self, arguments: argparse.Namespace, history: HistoryWriter) -> None:
        self._arguments = arguments
        self._history = history
        self._schema = _SCHEMA_TYPES[arguments.schema_type](**json.loads(arguments.schema))
        config = dict(setting.split("=", 1) for setting in arguments.set)
        self._target = Target(arguments.target, arguments.cache_dir, config)
        self._is_stopping = False
        self._long_query_lock = threading.Lock()
        self._long_query_commit = 0
        signal.signal(signal.SIGTERM, lambda *_: setattr(self, "_is_stopping", True))

    def run_writer(self) -> None:
        """Commit at an interval. A checkpoint counts as part of the commit that it follows."""
        arguments = self._arguments
        with self._history.record_operation("open", target=arguments.target) as record:
            writer = connections.open_writer_connection(self._target)
            [threshold_bytes] = _fetch_row(writer, _THRESHOLD_QUERY)
            record.update(describe_mount(writer), checkpoint_threshold_bytes=threshold_bytes)
        for commit_number in itertools.count(1):
            next_commit_at = read_clock() + arguments.interval
            with self._history.record_operation("commit", commit_number=commit_number) as record:
                writer.execute(self._schema.build_commit(commit_number))
                record["acknowledged_at"] = read_clock()
                if arguments.checkpoint_every and commit_number % arguments.checkpoint_every == 0:
                    writer.execute("CHECKPOINT")
                record["wal_bytes"] = _get_wal_size(writer)
            if not self._wait_until(next_commit_at):
                break
        writer.close()

    def run_reader(self) -> None:
        """Send one request, and then an open-loop Poisson stream of them, with Zipf keys."""
        with self._history.record_operation("open", target=self._arguments.target) as record:
            source = connections.open_snapshot_source(self._target)
            with source.cursor() as cursor:
                record.update(describe_mount(cursor))
        generator = random.Random(self._arguments.request_seed)
        thread_count = self._arguments.workers + self._arguments.long_queries
        with contextlib.closing(source), ThreadPoolExecutor(thread_count) as pool:
            self._run_request(source, 0, read_clock())
            for _ in range(self._arguments.long_queries):
                pool.submit(self._run_long_query, source)
            arrived_at = read_clock() + self._arguments.interval
            while self._wait_until(arrived_at):
                key = int(self._schema.row_count ** generator.random()) - 1
                pool.submit(self._run_request, source, key, arrived_at)
                arrived_at += generator.expovariate(1 / self._arguments.interval)

    def _run_request(self, source: SnapshotSource, key: int, arrived_at: float) -> None:
        with (
            self._history.record_operation("query", key=key, arrived_at=arrived_at) as record,
            source.cursor() as cursor,
        ):
            [commit_number] = _fetch_row(cursor, _COMMIT_NUMBER_QUERY)
            row = _fetch_row(cursor, self._schema.build_query(key, commit_number))
            record.update(commit_number=commit_number, row=row)

    def _run_long_query(self, source: SnapshotSource) -> None:
        """Scan `shipments` until SIGTERM, in one transaction on a version that no other one has."""
        assert isinstance(self._schema, Shipments)
        with self._history.record_operation("long query"), contextlib.ExitStack() as stack:
            with self._long_query_lock:
                while True:
                    cursor = stack.enter_context(source.cursor())
                    [commit_number] = _fetch_row(cursor, _COMMIT_NUMBER_QUERY)
                    if commit_number > self._long_query_commit or self._is_stopping:
                        break
                    stack.close()
                    time.sleep(_POLL_SECONDS)
                self._long_query_commit = commit_number
            while not self._is_stopping:
                with self._history.record_operation("scan", commit_number=commit_number):
                    [row_count] = _fetch_row(cursor, _LONG_QUERY)
                    if row_count != self._schema.count_rows(commit_number):
                        raise RuntimeError(f"commit {commit_number} has {row_count} rows")

    def _wait_until(self, deadline: float) -> bool:
        """Return True at `deadline`, or False once SIGTERM has arrived."""
        while not self._is_stopping and (remaining_seconds := deadline - read_clock()) > 0:
            time.sleep(min(remaining_seconds, _POLL_SECONDS))
        return not self._is_stopping


def _get_wal_size(writer: DuckDBPyConnection) -> int:
    if status := connections.read_daemon_status(writer):
        return int(status["files"].get(f"{DATABASE_FILE_NAME}.wal", 0))
    wal_path = Path(f"{connections.find_database_path(writer)}.wal")
    return wal_path.stat().st_size if wal_path.exists() else 0


def _fetch_row(cursor: DuckDBPyConnection, query: str) -> list[int]:
    [row] = cursor.execute(query).fetchall()
    return [value or 0 for value in row]  # The sum of no rows is NULL.


def main() -> None:
    """Run until SIGTERM."""
    parser = argparse.ArgumentParser()
    add = parser.add_argument
    add("role", choices=["write", "read"])
    add("target", help="volume URL, pailfs:URL, or the path of a database file")
    add("--schema-type", choices=_SCHEMA_TYPES, required=True)
    add("--schema", required=True, help="the fields of the schema, as JSON")
    add("--workers", type=int, default=4, help="requests that may run at once")
    add("--long-queries", type=int, default=0, help="transactions that scan until SIGTERM")
    add("--request-seed", type=int, default=0, help="seed of arrivals and keys")
    add("--interval", type=float, required=True, help="seconds between commits or requests")
    add("--checkpoint-every", type=int, default=0, help="commits between CHECKPOINTs")
    add("--name", required=True)
    add("--history", type=Path, required=True)
    add("--cache-dir", type=Path)
    add("--set", action="append", default=[], help="DuckDB NAME=VALUE")
    arguments = parser.parse_args()
    with arguments.history.open("a") as stream:
        worker = _Worker(arguments, HistoryWriter(stream, arguments.name))
        if arguments.role == "write":
            worker.run_writer()
        else:
            worker.run_reader()


if __name__ == "__main__":
    main()
