"""Requests that wait, fail or get old data, although the store could serve them."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.support import count_rows, get_daemon_pid
from extension.attachments import kill_process
from known_issues.symptoms import KNOWN_ISSUE, check_completion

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
