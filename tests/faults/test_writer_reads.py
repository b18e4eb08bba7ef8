"""Reads on a writer that is cut off from the store, and then replaced."""

import time

import pytest

from faults.cluster import SMALL_WORKLOAD
from promises.checks import find_violations
from promises.timeline import FRESHNESS_SECONDS
from zinfandel.history import select_successes


def start_writer(cluster, name, *arguments):
    return cluster.start_process(name, "write", None, ["--audit", *SMALL_WORKLOAD, *arguments])


@pytest.mark.parametrize(
    "arguments",
    [["--depots=2"], ["--set=checkpoint_threshold=1KB", "--batches-per-commit=10"]],
    ids=["wal", "checkpoint"],
)
def test_writer_reads_no_commit_that_its_successor_lacks(cluster, arguments):
    old = start_writer(cluster, "old", "--commit-interval=0", "--read-interval=0", *arguments)
    old.wait_for_record("writer_read", lambda record: record["commit_number"] >= 2)
    rule = cluster.store.add_rule("black_hole", client="old", method="PUT", key_contains="logs/")
    rule.wait_until_triggered()
    start_writer(cluster, "new", "--commits=1").wait_for_success()
    assert find_violations(cluster.read_records()) == {}


def test_fenced_writer_stops_answering_while_it_is_cut_off(cluster):
    old = start_writer(cluster, "old", "--commit-interval=3600", "--read-interval=0.1")
    old.wait_for_record("commit", lambda record: record["commit_number"] == 1)
    old.wait_for_record("writer_read", lambda record: record["commit_number"] == 1)
    cluster.store.add_rule("reset", client="old")
    new = start_writer(cluster, "new", "--commits=1")
    new.wait_for_record("open")
    time.sleep(FRESHNESS_SECONDS + 2)
    assert old.process.poll() is None
    assert len(select_successes(cluster.read_records(), "open")) == 2
    assert find_violations(cluster.read_records()) == {}
