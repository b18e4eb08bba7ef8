"""Reads the newest commits on another connection of the writer, while it commits."""

import contextlib
import threading
from collections.abc import Iterator

import duckdb
from duckdb import DuckDBPyConnection

from zinfandel.connections import open_cursor
from zinfandel.depots import read_depot_fields
from zinfandel.history import HistoryWriter
from zinfandel.ingest import read_latest_commit
from zinfandel.workload import Workload


@contextlib.contextmanager
def run_writer_reads(
    connection: DuckDBPyConnection,
    workload: Workload,
    history: HistoryWriter,
    interval_seconds: float | None,
) -> Iterator[None]:
    """Record a `writer_read` every `interval_seconds` until the block ends; none if it is None."""
    if interval_seconds is None:
        yield
        return
    stop_event = threading.Event()

    def read_until_stopped(cursor: DuckDBPyConnection) -> None:
        while not stop_event.wait(interval_seconds):
            with contextlib.suppress(duckdb.Error):
                _record_read(cursor, workload, history)

    with open_cursor(connection) as cursor:
        thread = threading.Thread(target=read_until_stopped, args=[cursor])
        thread.start()
        try:
            yield
        finally:
            stop_event.set()
            thread.join()


def _record_read(cursor: DuckDBPyConnection, workload: Workload, history: HistoryWriter) -> None:
    try:
        with history.record_operation("writer_read") as record:
            cursor.execute("BEGIN")
            record["commit_number"], record["writer_name"] = read_latest_commit(cursor)
            record.update(read_depot_fields(cursor, workload))
    finally:
        cursor.execute("ROLLBACK")
