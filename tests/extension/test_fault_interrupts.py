"""Cancels plain SQL that an outage blocks. `test_reader_behavior.py` has the default SIGINT."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

SUM_QUERY = "SELECT count(*) FROM large WHERE hash(value) <> 1"
ROW_COUNT = 5_000_000
READS = {"method": "GET", "key_contains": "logs/"}
COMMITS = {"method": "PUT", "key_contains": "manifest"}
# A call is cancelled only after it has been blocked for 1 s.
BLOCKED_SECONDS = 2.5


def create_large_table(writer):
    writer.execute(f"CREATE TABLE large AS SELECT hash(range) AS value FROM range({ROW_COUNT})")
    writer.close()


@pytest.mark.parametrize(
    ("statement", "filters"),
    [
        (SUM_QUERY, READS),
        ("INSERT INTO items VALUES (1)", COMMITS),
        ("BEGIN; INSERT INTO items VALUES (1); COMMIT", COMMITS),
    ],
    ids=["read", "autocommit", "commit"],
)
def test_interrupt_method_ends_a_blocked_statement(store, writer, attach, statement, filters):
    create_large_table(writer)
    client = attach("blocked", writer=filters is COMMITS)
    with ThreadPoolExecutor() as pool, store.add_rule("pause", client="blocked", **filters) as rule:
        future = pool.submit(lambda: client.execute(statement).fetchall())
        rule.wait_until_triggered()
        wait_until(lambda: client.interrupt() or future.done(), timeout=20)
    with pytest.raises(duckdb.Error, match=r"(?i)interrupt"):
        future.result()
    if filters is READS:
        assert fetch_row(client, SUM_QUERY) == (ROW_COUNT,)


@pytest.mark.parametrize(
    ("handler", "expected"),
    [("signal.default_int_handler", "interrupted"), ("lambda *_: None", "committed")],
    ids=["default_handler", "own_handler"],
)
def test_sigint_follows_the_handler_that_is_installed_after_the_attach(
    store, writer, start_python, tmp_path, handler, expected
):
    """A notebook installs the default handler for each cell. A server's own one must not cancel."""
    writer.close()
    process = start_python(f"""
        import signal
        from extension.attachments import *
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = attach_volume(url, {str(tmp_path / "blocked")!r}, writer=True)
        signal.signal(signal.SIGINT, {handler})
        print("attached")
        input()
        try:
            client.execute("INSERT INTO items VALUES (1)").fetchall()
            print("committed")
        except BaseException as error:
            print("interrupted" if "interrupt" in repr(error).lower() else repr(error))
    """)
    assert process.read_line() == "attached"
    with store.add_rule("pause", **COMMITS) as rule:
        process.send_line()
        rule.wait_until_triggered()
        process.send_signal(signal.SIGINT)
        time.sleep(BLOCKED_SECONDS)
    assert process.read_line() == expected


def test_sigint_between_statements_cancels_no_later_one(store, writer, start_python, tmp_path):
    create_large_table(writer)
    process = start_python(f"""
        import signal
        from extension.attachments import *
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = attach_volume(url, {str(tmp_path / "blocked")!r}, max_staleness=0)
        with pytest.raises(KeyboardInterrupt):
            signal.raise_signal(signal.SIGINT)
        print("attached")
        input()
        print(client.sql({SUM_QUERY!r}).fetchall())
    """)
    assert process.read_line() == "attached"
    with store.add_rule("pause", method="GET") as rule:
        process.send_line()
        rule.wait_until_triggered()
        time.sleep(BLOCKED_SECONDS)
    assert process.read_line() == str([(ROW_COUNT,)])
