"""Runs a statement that can wait for any time, without blocking Python's signal handlers."""

import threading
from collections.abc import Callable
from concurrent.futures import Future, wait

import duckdb

_INTERRUPT_INTERVAL_SECONDS = 0.05


def execute_interruptibly(
    connection: duckdb.DuckDBPyConnection, execute: Callable[[], object]
) -> None:
    """Calls `execute`, which runs a statement on `connection`.

    An exception of a signal handler cancels the statement, and is raised unchanged. DuckDB itself
    delays the handlers, or replaces their exception with a RuntimeError.
    """
    outcome: Future[object] = Future()

    def execute_statement() -> None:
        try:
            outcome.set_result(execute())
        except Exception as error:
            outcome.set_exception(error)

    # The interpreter's exit would wait for the thread of a ThreadPoolExecutor.
    try:
        threading.Thread(target=execute_statement, name="pailfs-wait", daemon=True).start()
    except RuntimeError:
        # Python 3.12 starts no thread in an exit handler.
        execute()
        return
    try:
        outcome.result()
    finally:
        # An interrupt that precedes the start of the statement has no effect.
        while not outcome.done():
            connection.interrupt()
            wait([outcome], _INTERRUPT_INTERVAL_SECONDS)
