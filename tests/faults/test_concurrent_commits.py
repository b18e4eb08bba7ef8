"""A writer with several connections: overlapping commits, rollbacks, DDL and large commits."""

import os
import re
import signal
import time
from dataclasses import dataclass

import pytest

from e2e.support import wait_until
from faults.cluster import (
    CONCURRENT_WORKLOAD,
    MOUNT_WRITER_RECIPE,
    SMALL_WORKLOAD,
    STEADY_INGEST,
    Cluster,
)
from promises.checks import find_violations
from zinfandel.history import read_clock, select_successes

BULK_DEPOT = 1
# Only the two depots that never update, so that nothing prevents a checkpoint.
INSERTS_ONLY = ("--depots=2", "--commit-interval=3600")
OUTAGE_SECONDS = 20


@dataclass
class Writers:
    """Starts writers that each take over. `route` is `python`, or `sql` for a mount."""

    cluster: Cluster
    route: str
    arguments: tuple

    def start_writer(self, name):
        """Returns the process once each of its depots has committed."""
        mount = self.cluster.start_mount(name, writer=True) if self.route == "sql" else None
        arguments = ["--audit", *SMALL_WORKLOAD, *STEADY_INGEST, *CONCURRENT_WORKLOAD]
        writer = self.cluster.start_process(name, "write", mount, [*arguments, *self.arguments])
        wait_for_depots(writer)
        return writer


def wait_for_depots(writer, readers=()):
    """Waits until each depot has a further commit, and every reader sees them."""
    started_at = read_clock()
    for depot in range(writer.wait_for_record("open")["workload"]["depot_count"]):
        number = wait_for_depot_commit(writer, depot, started_at)["commit_number"]
        for reader in readers:
            reader.wait_for_record(
                "query", lambda record, d=depot, n=number: record["depots"][d]["commit_number"] >= n
            )


def wait_for_depot_commit(writer, depot, after):
    return writer.wait_for_record(
        "depot_commit", lambda record: record["depot"] == depot and record["ended_at"] > after
    )


def kill_mount(cluster, writer):
    cluster.start_fault("killed", writer.name)
    os.kill(writer.wait_for_record("open")["mount_pid"], signal.SIGKILL)


def fail_sync_during_large_commit(writers, name, fault):
    """Holds a small commit's sync until a large commit waits for it, and then makes it fail."""
    writer = writers.start_writer(name)
    number = wait_for_depot_commit(writer, BULK_DEPOT, read_clock())["commit_number"]
    expected = {"type": "depot_commit_start", "depot": BULK_DEPOT, "commit_number": number + 1}
    wait_until(lambda: any(expected.items() <= item.items() for item in writer.read_records()))
    time.sleep(0.7)  # The large transaction inserts its rows in this interval.
    with writers.cluster.store.add_rule("black_hole", client=name, method="PUT") as rule:
        rule.wait_until_triggered()
        time.sleep(2)  # It sends its COMMIT in this one.
        if fault == "crash":
            kill_mount(writers.cluster, writer)
        writers.cluster.start_mount(f"after-{name}", writer=True).unmount()
    assert writer.process.wait(120) == 1


@pytest.fixture(params=["python", "sql"])
def writers(request, cluster):
    return Writers(cluster, request.param, (MOUNT_WRITER_RECIPE,) * (request.param == "sql"))


@pytest.mark.parametrize("fault", ["takeover", "crash"])
def test_large_commit_fails_with_the_sync_that_it_waits_for(cluster, writers, fault):
    writers.arguments += INSERTS_ONLY
    fail_sync_during_large_commit(writers, "ingest", fault)
    cluster.check_promises()


def test_checker_detects_the_commit_that_duckdb_loses_without_the_recipe(cluster):
    """The loss depends on a race between DuckDB's threads, so the test has several trials."""
    writers = Writers(cluster, "sql", INSERTS_ONLY)
    for trial in range(3):
        fail_sync_during_large_commit(writers, f"ingest-{trial}", "takeover")
    cluster.audit_volume()
    violations = find_violations(cluster.read_records())
    assert re.match(rf"depot {BULK_DEPOT}: \S+ opened at commit", violations["durability"][0])


def test_takeover_crashes_and_outage(cluster, writers):
    replaced = writers.start_writer("replaced")
    readers = cluster.start_readers()
    killed = writers.start_writer("killed")
    assert replaced.process.wait(120) == 1
    wait_for_depots(killed, readers)
    killed.process.kill()
    unmounted = writers.start_writer("unmounted")
    kill_mount(cluster, unmounted)
    assert unmounted.process.wait(120) == 1
    survivor = writers.start_writer("survivor")
    with cluster.record_fault("unreachable", "sql", "api"), cluster.store.add_rule("reset"):
        time.sleep(OUTAGE_SECONDS)
    wait_for_depots(survivor, readers)
    cluster.check_promises()
    commits = select_successes(survivor.read_records(), "depot_commit")
    assert any(
        first["commit_sent_at"] < second["commit_sent_at"] < first["ended_at"]
        for first in commits
        for second in commits
    ), "no two commits overlapped"
