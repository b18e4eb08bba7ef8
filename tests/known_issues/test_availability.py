"""Requests that wait, fail or get old data, although the store could serve them."""

import time
from concurrent.futures import wait

import pytest

from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, get_daemon_pid, wait_until
from e2e.test_dormancy import OPTIONS, wait_until_dormant
from e2e.test_outage_evidence import route_follower_through_proxy
from extension.attachments import kill_process
from extension.test_long_outages import is_reader_idle, wait_for_daemon
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_completion,
    check_result,
    report_matching_error,
    report_symptom_if,
)

pytestmark = KNOWN_ISSUE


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


def test_idle_reader_answers_although_its_daemon_is_killed_in_an_outage(
    store, writer, open_reader, pool
):
    reader = open_reader(idle_timeout=0.1)
    daemon_pid = get_daemon_pid(reader)
    wait_for_daemon(daemon_pid, is_reader_idle)
    store.add_rule("reset", client="reader")
    kill_process(daemon_pid)
    query = pool.submit(count_rows, reader)
    check_completion(query, timeout=FRESHNESS_BOUND_SECONDS + 5)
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


@pytest.mark.emulator_only
def test_replica_answers_after_its_throttled_follower_is_killed(regions, url, writer, pool):
    regions.urls["east"] = url
    west, follower = regions.stores["west"], regions.start_follower()
    follower.wait_for_version(writer.version)
    reader = regions.open_reader()
    wait_until(lambda: west.list_objects("volume/unthrottled"))
    with west.add_rule("error", client="follower", method="PUT", status=503):
        writer.execute("INSERT INTO items VALUES (1)")
        wait_until(lambda: not west.list_objects("volume/unthrottled"))
        follower.kill()
    with reader:
        query = pool.submit(count_rows, reader, min_version=writer.version)
        check_completion(query, timeout=FRESHNESS_BOUND_SECONDS + 5)
    assert "follower has stopped" in str(query.exception())


@pytest.fixture
def full_replica(regions, url, writer, cleanup, monkeypatch):
    """Returns the follower and a reader of a replica whose full store makes it lack a commit."""
    regions.urls["east"], west = url, regions.stores["west"]
    is_full = route_follower_through_proxy(west, cleanup, monkeypatch)
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    reader = regions.open_reader(idle_timeout=600)
    assert count_rows(reader) == 1
    wait_until(lambda: west.list_objects("volume/unrestarted"))
    is_full.set()
    writer.execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: not west.list_objects("volume/unthrottled"))
    return follower, reader


@pytest.mark.emulator_only
def test_replica_in_a_full_store_answers_after_its_source_is_lost(
    store, writer, full_replica, pool
):
    _, reader = full_replica
    store.add_rule("reset", client="follower")
    with reader:
        query = pool.submit(count_rows, reader, min_version=writer.version)
        check_completion(query, timeout=2 * FRESHNESS_BOUND_SECONDS)
    assert f"min_version={writer.version}" in str(query.exception())


@pytest.mark.emulator_only
def test_replica_in_a_full_store_answers_after_the_second_stop_of_its_follower(
    regions, writer, full_replica, pool
):
    follower, reader = full_replica
    follower.stop()
    follower = regions.start_follower()
    wait_until(lambda: not regions.stores["west"].list_objects("volume/unrestarted"))
    follower.stop()
    with reader:
        query = pool.submit(count_rows, reader, min_version=writer.version)
        check_completion(query, timeout=FRESHNESS_BOUND_SECONDS + 5)
    assert "follower has stopped" in str(query.exception())


def test_dormant_reader_answers_in_an_outage_if_its_wal_exceeds_the_caches(
    store, url, writer, open_reader
):
    """The WAL has 13 MB, and the daemon's memory cache 4 MiB."""
    writer.execute("SET checkpoint_threshold = '1GB'")
    text = "sha256(range::TEXT) || sha256((-range)::TEXT)"
    writer.execute(f"CREATE TABLE texts AS SELECT {text} FROM range(100_000)")
    mount_options = ["--cache-size=0", "--memory-limit=16MiB"]
    reader = open_reader(idle_timeout=0.1, attach_options=OPTIONS, mount_options=mount_options)
    assert count_rows(reader, "texts") == 100_000
    wait_until_dormant(url, "reader")
    store.add_rule("reset", client="reader")
    with report_matching_error("cannot open version .* from its cache"):
        assert count_rows(reader, "texts") == 100_000


def test_wait_for_change_of_an_idle_reader_meets_its_timeout_in_a_silent_outage(
    store, writer, open_reader
):
    reader = open_reader(idle_timeout=0.1)
    wait_for_daemon(get_daemon_pid(reader), is_reader_idle)
    store.add_rule("black_hole", client="reader")
    started_at = time.monotonic()
    assert reader.wait_for_change(writer.version, timeout=1) is None
    wait_seconds = time.monotonic() - started_at
    report_symptom_if(wait_seconds > 4, f"the wait took {wait_seconds:.1f} s")
