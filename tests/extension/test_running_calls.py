"""`close` interrupts the calls that are running on other threads, and waits for no other call."""

import gc
import itertools
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import duckdb
import pytest


@pytest.mark.parametrize("role", ["reader", "writer"])
def test_close_interrupts_a_fetch_before_closing_its_connection(
    writer, open_reader, monkeypatch, role
):
    """DuckDB's `close` can refuse a connection during a fetch, or block until the fetch ends."""
    owner = writer if role == "writer" else open_reader()
    cursor, is_fetching = owner.cursor(), threading.Event()
    refusals, stock_close = [], duckdb.DuckDBPyConnection.close

    def record_refusal(connection):
        try:
            stock_close(connection)
        except duckdb.ResourceInUseException as error:
            refusals.append(error)
            raise

    def report_fetch() -> bool:
        is_fetching.set()
        return False

    cursor.create_function("report_fetch", report_fetch, side_effects=True)
    # The first rows exceed the streaming buffer, so only the fetch reaches the function.
    cursor.execute("""
        FROM range(1_000_000_000_000) WHERE CASE WHEN range < 1_000_000 THEN true
            WHEN range = 1_000_000 THEN report_fetch() ELSE hash(range) % 7 = 9 END""")
    assert not is_fetching.is_set()
    monkeypatch.setattr(duckdb.DuckDBPyConnection, "close", record_refusal)
    with ThreadPoolExecutor(1) as pool:
        fetch = pool.submit(cursor.fetchall)
        has_started = is_fetching.wait(60)
        owner.close()
    assert has_started
    assert isinstance(fetch.exception(), duckdb.InterruptException)
    assert not refusals


def run_with_interrupt(cursor, event_index):
    """Raises at one of the points where a signal handler can run. Returns false after the last."""
    event_indexes = itertools.count()

    def raise_at_index(frame, event, _):
        if event in {"call", "c_return"} and next(event_indexes) == event_index:
            raise KeyboardInterrupt

    with suppress(KeyboardInterrupt):
        try:
            gc.disable()  # A finalizer would lose the exception.
            sys.setprofile(raise_at_index)
            cursor.execute("SELECT 1").fetchall()
        finally:
            sys.setprofile(None)
            gc.enable()
        return False
    return True


def test_call_that_ctrl_c_has_ended_does_not_delay_a_close(writer, open_reader, monkeypatch):
    monkeypatch.setattr("pailfs.instance._CLOSE_TIMEOUT_SECONDS", 0)
    reader = open_reader()
    cursor, event_index = reader.cursor(), 0
    while run_with_interrupt(cursor, event_index):
        event_index += 1
    assert event_index > 5
    with ThreadPoolExecutor(1) as pool:
        pool.submit(reader.close).result()
