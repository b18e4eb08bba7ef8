"""Throttling, outages, and lost or late replies."""

import time
from contextlib import ExitStack

import pytest

from e2e.metrics_client import METRICS_OPTIONS, get_health_state
from e2e.support import wait_until
from zinfandel.history import select_successes

FAULT_SECONDS = 20
DEGRADED_SECONDS = 30
OUTAGE_SECONDS = 60


def test_throttling_fails_no_request_and_keeps_readers_fresh(cluster):
    ingest = cluster.start_writer("ingest")
    readers = cluster.start_readers()
    cluster.store.set_network(read_rate=20, write_rate=4)
    with cluster.store.add_rule("error", status=503, probability=0.2):
        time.sleep(FAULT_SECONDS)
        cluster.wait_for_progress(ingest, readers)
    cluster.store.set_network(read_rate=0, write_rate=0)
    for client in ("ingest", "sql", "api"):
        assert cluster.store.count_requests(client=client, status=503) > 0
    cluster.check_promises()


def test_realistic_store_fails_no_request(cluster):
    """Latency tails, stalls, 503s and 409s affect every client, and continue during a takeover."""
    cluster.store.set_network(profile="realistic")
    old = cluster.start_writer("ingest", "--commit-interval=0.1")
    readers = cluster.start_readers()
    # The profile stalls one request in 1,000, and throttles another.
    wait_until(lambda: cluster.store.count_requests() > 1000, timeout=200)
    cluster.wait_for_progress(old, readers)
    cluster.wait_for_progress(cluster.start_writer("successor", "--commit-interval=0.1"), readers)
    old.expect_fenced()
    cluster.check_promises()


def test_commit_waits_for_a_60_second_outage_and_succeeds(cluster):
    """The store hangs, then resets connections, then returns 500, for 20 s each."""
    mount = cluster.start_mount(
        "ingest", "--maintenance-interval=1h", *METRICS_OPTIONS, writer=True
    )
    ingest = cluster.start_stepped_writer("ingest", "commit", mount)
    readers = cluster.start_readers()
    rule = cluster.store.add_rule("black_hole", method="PUT", key_contains="manifest")
    ingest.resume_process()
    rule.wait_until_triggered()
    with cluster.record_fault("unreachable", "sql", "api"):
        for action in ("black_hole", "reset", "error"):
            previous_rule, rule = rule, cluster.store.add_rule(action)
            previous_rule.release_requests()
            time.sleep(OUTAGE_SECONDS / 3)
            assert get_health_state(mount) == (503, "unreachable"), action
        rule.release_requests()
    commit = select_successes(ingest.process.wait_for_success(), "commit")[-1]
    assert commit["ended_at"] - commit["commit_sent_at"] > OUTAGE_SECONDS
    assert get_health_state(mount) == (200, "ok")
    cluster.wait_for_progress(cluster.start_writer("restarted", mount=mount), readers)
    cluster.check_promises()


@pytest.mark.parametrize(
    "actions",
    [
        ("apply_then_drop", "apply_then_error", "reset", "truncate_body"),
        ("apply_late", "delay_response", "pause", "black_hole"),
    ],
    ids=["lost", "late"],
)
def test_lost_and_late_replies_fail_no_request(cluster, actions):
    """The faults affect every kind of request of every client, and continue during a takeover."""
    old = cluster.start_writer("ingest", "--commit-interval=0.2")
    readers = cluster.start_readers()
    with ExitStack() as stack:
        rules = [
            stack.enter_context(cluster.store.add_rule(action, probability=0.04, delay_ms=2500))
            for action in actions
        ]
        time.sleep(FAULT_SECONDS)
        cluster.wait_for_progress(old, readers)
        ingest = cluster.start_writer("successor", "--commit-interval=0.2")
        cluster.wait_for_progress(ingest, readers)
        for rule in rules:
            rule.wait_until_triggered()
    old.expect_fenced()
    cluster.check_promises()


@pytest.mark.parametrize(
    ("action", "settings"),
    [
        ("error", {"status": 503}),
        ("error", {"status": 500, "probability": 0.5}),
        ("delay_response", {"delay_ms": 4000}),
        ("delay_response", {"delay_ms": 10_000}),
    ],
    ids=["throttled", "half_fail", "slow", "very_slow"],
)
def test_reader_with_degraded_polls_waits_instead_of_trailing(cluster, action, settings):
    """The store answers the readers, so it is reachable and the freshness bound applies."""
    ingest = cluster.start_writer("ingest")
    readers = cluster.start_readers()
    with ExitStack() as stack:
        for client in ("sql", "api"):
            filters = {"client": client, "key_contains": "manifest"}
            stack.enter_context(cluster.store.add_rule(action, **filters, **settings))
        time.sleep(DEGRADED_SECONDS)
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()
