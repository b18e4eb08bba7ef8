"""Requests that wait, fail or get old data, although the store could serve them."""

import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.support import count_rows, get_daemon_pid
from extension.attachments import fetch_row, kill_process
from known_issues.symptoms import KNOWN_ISSUE, check_completion, report_symptom_if

pytestmark = KNOWN_ISSUE

TIMEOUT_SECONDS = 5


@pytest.fixture
def pool(store, cleanup):
    """Ends the store's faults and joins its threads before `cleanup` closes their connections."""
    with ThreadPoolExecutor() as executor:
        yield executor
        store.release_all_rules()


def test_max_staleness_fails_promptly_if_the_daemon_is_killed_in_an_outage(store, attach, pool):
    attach("writer", writer=True).execute("CREATE TABLE items (id INT)")
    reader = attach("reader", max_staleness=1)
    daemon_pid = get_daemon_pid(reader)
    store.add_rule("reset", client="reader")
    kill_process(daemon_pid)
    # The snapshot must be older than `max_staleness`.
    time.sleep(1.5)
    query = pool.submit(fetch_row, reader, "SELECT count(*) FROM items")
    check_completion(query, timeout=12)
    with pytest.raises(duckdb.Error, match="stale snapshot"):
        query.result()


def open_cursors(writer, reader):
    """Returns cursors on so many versions that the first one, with two rows, has no replica."""
    cursors = []
    for row_count in range(2, 10):
        writer.execute("INSERT INTO items VALUES (?)", [row_count])
        cursors.append(reader.cursor(min_version=writer.version))
    return cursors


def start_outage_of_idle_reader(store, writer):
    """Its daemon has adopted a version whose WAL it has not downloaded."""
    time.sleep(4)
    rule = store.add_rule("reset", client="reader", key_contains="logs/")
    writer.execute("INSERT INTO texts SELECT sha256(range::TEXT) FROM range(100_000)")
    rule.wait_until_triggered()
    store.add_rule("reset", client="reader")
    time.sleep(5)


def test_cached_cursor_of_an_idle_reader_answers_in_an_outage(store, writer, open_reader, pool):
    """The reader has reused that cursor's replica, and first waits for the newest version's WAL."""
    writer.execute("CREATE TABLE texts (text TEXT)")
    cursors = open_cursors(writer, open_reader(idle_timeout=1))
    start_outage_of_idle_reader(store, writer)
    query = pool.submit(count_rows, cursors[0])
    check_completion(query, timeout=20)
    assert query.result() == 2


def test_idle_reader_answers_from_its_last_snapshot_in_an_outage(store, writer, open_reader, pool):
    writer.execute("CREATE TABLE texts (text TEXT)")
    reader = open_reader(idle_timeout=1)
    assert count_rows(reader) == 1
    start_outage_of_idle_reader(store, writer)
    query = pool.submit(count_rows, reader)
    error = query.exception(timeout=60)
    report_symptom_if("from its cache" in str(error), str(error))
    assert query.result() == 1


def test_cursor_outlasts_a_killed_daemon_while_leases_are_refused(store, writer, open_reader, pool):
    cursors = open_cursors(writer, open_reader())
    daemon_pid = get_daemon_pid(cursors[-1])
    store.add_rule("error", status=403, client="reader", method="PUT")
    kill_process(daemon_pid)
    query = pool.submit(count_rows, cursors[0])
    check_completion(query, timeout=20)
    assert query.result() == 2
