"""Requests that wait, fail or get old data, although the store could serve them."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, get_daemon_pid
from e2e.test_dormancy import OPTIONS, wait_until_dormant
from extension.attachments import kill_process
from known_issues.symptoms import KNOWN_ISSUE, check_completion, check_result

pytestmark = KNOWN_ISSUE


@pytest.fixture
def pool(store, cleanup):
    """Ends the store's faults and joins its threads before `cleanup` closes their connections."""
    with ThreadPoolExecutor() as executor:
        yield executor
        store.release_all_rules()


def open_cursors(writer, reader):
    """Returns cursors on so many versions that the first one, with two rows, has no replica."""
    cursors = []
    for row_count in range(2, 10):
        writer.execute("INSERT INTO items VALUES (?)", [row_count])
        cursors.append(reader.cursor(min_version=writer.version))
    return cursors


def test_cursor_outlasts_a_killed_daemon_while_leases_are_refused(store, writer, open_reader, pool):
    cursors = open_cursors(writer, open_reader())
    daemon_pid = get_daemon_pid(cursors[-1])
    store.add_rule("error", status=403, client="reader", method="PUT")
    kill_process(daemon_pid)
    query = pool.submit(count_rows, cursors[0])
    check_completion(query, timeout=20)
    assert query.result() == 2


def test_dormant_reader_replaces_its_daemon_before_an_outage(store, url, writer, open_reader, pool):
    reader = open_reader(idle_timeout=0.1, attach_options=OPTIONS)
    assert count_rows(reader) == 1
    daemon_pid = get_daemon_pid(reader)
    wait_until_dormant(url, "reader")
    # No event shows that the reader's thread has ended, or that it has started no daemon.
    time.sleep(3)
    kill_process(daemon_pid)
    time.sleep(3)
    store.add_rule("reset", client="reader")
    query = pool.submit(count_rows, reader)
    check_completion(query, timeout=FRESHNESS_BOUND_SECONDS)
    assert query.result() == 1


def test_throttled_follower_is_no_outage(regions, url, writer, pool):
    regions.urls["east"] = url
    regions.start_follower().wait_for_version(writer.version)
    reader = regions.open_reader()
    with regions.stores["west"].add_rule("error", client="follower", status=503) as rule:
        rule.wait_until_triggered()
        writer.execute("INSERT INTO items VALUES (1)")
        time.sleep(FRESHNESS_BOUND_SECONDS)
        query = pool.submit(count_rows, reader)
        wait([query], 30)
    check_result(query.result(60), expected=2, symptom=1)
