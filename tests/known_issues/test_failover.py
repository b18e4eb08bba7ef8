"""Failovers that take longer than the standby's timeout of 6 s and an open."""

from concurrent.futures import ThreadPoolExecutor

from e2e.support import count_rows, get_daemon_pid, wait_for_requests
from extension.attachments import CREATE_KEYS, commit_keys, kill_process
from known_issues.symptoms import KNOWN_ISSUE, check_completion

pytestmark = KNOWN_ISSUE


def wait_for_heartbeat_requests(store, client, request_count):
    wait_for_requests(store, request_count, client=client, key_contains="heartbeat")


def test_late_heartbeats_do_not_lengthen_the_timeout(store, attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id")
    with ThreadPoolExecutor() as pool:
        standby = pool.submit(attach, "standby", writer=True, if_active="wait")
        # The first gap raises the timeout, so that the second causes no takeover on a slow machine.
        for poll_count in (5, 9):
            wait_for_heartbeat_requests(store, "writer", 2)
            with store.add_rule("pause", client="writer", key_contains="heartbeat") as rule:
                rule.wait_until_triggered()
                wait_for_heartbeat_requests(store, "standby", poll_count)
        wait_for_heartbeat_requests(store, "standby", 2)
        kill_process(get_daemon_pid(writer))
        check_completion(standby, timeout=9)
    assert count_rows(standby.result()) == 1


def test_failover_with_an_index_that_exceeds_the_cache(store, attach):
    """The trial open and the recovery each read about 180 index blocks, one at a time."""
    writer = attach("writer", writer=True).execute(CREATE_KEYS)
    options = {"if_active": "wait", "mount_options": ["--cache-size=12MiB", "--memory-limit=32MiB"]}
    with ThreadPoolExecutor() as pool:
        standby = pool.submit(attach, "standby", writer=True, **options)
        wait_for_heartbeat_requests(store, "standby", 2)
        store.set_network(client="standby", latency_ms=(100, 100))
        key_count = commit_keys(writer, 2000)
        kill_process(get_daemon_pid(writer))
        try:
            check_completion(standby, timeout=15)
        finally:
            store.set_network(client="standby", latency_ms=(0, 0))
    assert count_rows(standby.result(), "keys") == key_count


def test_slow_polls_do_not_lengthen_the_timeout(store, attach):
    """Each poll counts as 750 ms of silence, although it takes 5 s, as throttled reads can."""
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id")
    kill_process(get_daemon_pid(writer))
    filters = {"client": "standby", "method": "GET", "key_contains": "heartbeat"}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", delay_ms=5000, **filters):
        standby = pool.submit(attach, "standby", writer=True, if_active="wait")
        check_completion(standby, timeout=32)
    assert count_rows(standby.result()) == 1
