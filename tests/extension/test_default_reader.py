"""A statement on another volume sees the default reader's names, and survives its faults."""

import time

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)
from extension.test_long_outages import is_reader_dormant, wait_for_daemon
from extension.test_other_volumes import attach_other, other_url, writer  # noqa: F401

# ruff: noqa: F811
QUERY = "SELECT abs(count(*)) FROM other.orders"
LOOKUP_TIMEOUT_SECONDS = 2


@pytest.fixture
def reader(writer, attach, attach_other):
    """Its default database `db` must poll for each statement."""
    reader = attach_other(attach("reader", max_staleness="0s"), "other_reader")
    assert fetch_row(reader, QUERY) == (0,)
    return reader


@pytest.mark.parametrize(
    ("change", "query", "expected"),
    [
        ("CREATE MACRO db.abs(value) AS value + 7", QUERY, "(7,)"),
        ("CREATE SCHEMA db.other", QUERY, "Ambiguous reference"),
        ("CREATE SCHEMA db.other", "USE other; SELECT current_database()", "('db',)"),
    ],
    ids=["macro", "schema", "use"],
)
def test_statement_polls_for_a_new_name(writer, reader, change, query, expected):
    def run_query_after_change():
        writer.execute("DROP MACRO IF EXISTS db.main.abs; DROP SCHEMA IF EXISTS db.other")
        wait_for_writer(reader.execute("USE db"), writer)
        writer.execute(change)
        started_at = time.monotonic()
        try:
            result = fetch_row(reader, query)
        except duckdb.BinderException as error:
            result = error
        # On a stalled machine, the statement stops waiting for the reader.
        return str(result) if time.monotonic() - started_at < LOOKUP_TIMEOUT_SECONDS else None

    assert expected in wait_until(run_query_after_change)


def test_idle_default_reader_catches_up_after_a_failed_wait(store, writer, attach, attach_other):
    """Until then it stays active, so that the next statement does not wait again."""
    reader = attach("reader", max_staleness="0s", idle_timeout="100ms")
    attach_other(reader, "other_reader")
    with store.add_rule("pause", client="reader") as rule:
        rule.wait_until_triggered()
        writer.execute("CREATE MACRO db.abs(value) AS value + 7")
        durations = []
        for _ in range(4):
            started_at = time.monotonic()
            assert fetch_row(reader, QUERY) == (0,)
            durations.append(time.monotonic() - started_at)
            # This exceeds `idle_timeout`.
            time.sleep(0.2)
        assert min(durations) < LOOKUP_TIMEOUT_SECONDS
    # The status is no request, and this cursor's default database is no volume.
    cursor, [version] = reader.cursor(), fetch_row(writer, "SELECT pailfs_version('db')")
    wait_until(lambda: get_status(cursor)["reader"]["version"] >= version)
    assert fetch_row(reader, QUERY) == (7,)


@pytest.fixture
def open_dormant_reader(attach, attach_other):
    def open_and_wait():
        reader = attach("reader", max_staleness="0s", idle_timeout=0.1, dormancy_timeout=1)
        daemon_pid = get_status(reader)["daemon"]["pid"]
        attach_other(reader, "other_reader").execute("SET max_execution_time = 60_000")
        wait_for_daemon(daemon_pid, is_reader_dormant)
        return reader

    return open_and_wait


def test_statement_passes_a_blocked_dormant_reader(store, writer, open_dormant_reader):
    reader = open_dormant_reader()
    with store.add_rule("pause", client="reader"):
        assert fetch_row(reader, QUERY) == (0,)


@pytest.mark.parametrize("change", ["CREATE MACRO db.abs(value) AS 7", "CREATE SCHEMA db.other"])
def test_blocked_dormant_reader_keeps_its_names(store, writer, open_dormant_reader, change):
    writer.execute(change)
    reader = open_dormant_reader()
    expected_error = pytest.raises(duckdb.Error, match=r"(?i)interrupt")
    with store.add_rule("pause", client="reader"), expected_error:
        fetch_row(reader, f"SET max_execution_time = 1000; {QUERY}")


def test_statement_waits_for_a_dormant_reader_that_is_catching_up(
    store, writer, open_dormant_reader
):
    def run_query_after_change():
        writer.execute("DROP MACRO IF EXISTS db.main.abs")
        with open_dormant_reader() as reader:
            # This commit is too large to be stored in the manifest.
            writer.execute("""
                BEGIN; CREATE MACRO db.abs(value) AS value + 7;
                INSERT INTO db.items SELECT hash(range) >> 1 FROM range(50_000); COMMIT
            """)
            filters = {"client": "reader", "key_contains": "logs/"}
            with store.add_rule("delay_response", delay_ms=3000, **filters):
                return fetch_row(reader, QUERY)

    # On a stalled machine, the reader's poll takes longer than the statement waits for it.
    assert any(run_query_after_change() == (7,) for _ in range(3))


def test_statements_pass_a_blocked_default_reader_until_it_has_caught_up(store, writer, reader):
    with store.add_rule("pause", client="reader") as rule:
        rule.wait_until_triggered()
        writer.execute("CREATE MACRO db.abs(value) AS value + 7")
        # A wait of 2 s for each of these would exceed the test's timeout.
        assert {fetch_row(reader, QUERY) for _ in range(300)} == {(0,)}
    wait_until(lambda: fetch_row(reader, QUERY) == (7,))
