"""Runs the transactions of each depot on a connection and a thread of its own."""

import contextlib
import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor

from duckdb import DuckDBPyConnection

from zinfandel.connections import open_cursor
from zinfandel.depots import Depot, list_depots
from zinfandel.history import HistoryWriter
from zinfandel.transactions import commit_transaction
from zinfandel.workload import Workload

_ROLLBACK_INTERVAL_COMMITS = 3
# No history has this writer, so the checker rejects an answer that shows one of its commits.
_ROLLED_BACK_WRITER_NAME = "rolled back"


@contextlib.contextmanager
def run_depots(
    connection: DuckDBPyConnection,
    workload: Workload,
    history: HistoryWriter,
    stop_event: threading.Event,
) -> Iterator[None]:
    """Commit in every depot during the block. A depot's error sets `stop_event`, and propagates.

    Each depot completes its transaction first, so the history has the outcome of every commit.
    """
    depots = list_depots(workload)
    if not depots:
        yield
        return
    with ThreadPoolExecutor(len(depots)) as pool:
        try:
            futures = [
                pool.submit(_run_depot, open_cursor(connection), depot, history, stop_event)
                for depot in depots
            ]
            yield
        finally:
            stop_event.set()
    for future in futures:
        future.result()


def _run_depot(
    connection: DuckDBPyConnection,
    depot: Depot,
    history: HistoryWriter,
    stop_event: threading.Event,
) -> None:
    try:
        number = depot.read_state(connection)["commit_number"]
        while not stop_event.is_set():
            number += 1
            if number % _ROLLBACK_INTERVAL_COMMITS == 0:
                statements = depot.build_commit_statements(number, _ROLLED_BACK_WRITER_NAME)
                connection.execute(f"BEGIN; {statements} ROLLBACK")
            with commit_transaction(
                connection, history, "depot_commit", number, number, depot=depot.index
            ):
                connection.execute(depot.build_commit_statements(number, history.process_name))
                stop_event.wait(depot.open_seconds)
            stop_event.wait(depot.pause_seconds)
    finally:
        stop_event.set()
        connection.close()
