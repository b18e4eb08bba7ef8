"""A writer with several connections: overlapping commits, rollbacks, DDL and large commits."""

import os
import re
import signal
import time
from dataclasses import dataclass

import pytest

from faults.cluster import (
    CONCURRENT_WORKLOAD,
    MOUNT_WRITER_RECIPE,
    SMALL_WORKLOAD,
    STEADY_INGEST,
    TESTS_DIRECTORY,
    Cluster,
    build_import_environment,
)
from faults.gated_writer import BULK_DEPOT, SMALL_DEPOT, CommitGate
from promises.checks import find_violations
from zinfandel.history import read_clock, select_successes

# Only the two depots that never update, so that nothing prevents a checkpoint.
INSERTS_ONLY = ("--depots=2", "--commit-interval=3600")
# A failed commit then invalidates DuckDB before it releases the lock for which the next one waits.
# Otherwise, that invalidation races with the next commit's checkpoint.
EARLY_INVALIDATION = "--set=debug_force_commit_revert_failure=true"
OUTAGE_SECONDS = 20


@dataclass
class Writers:
    """Starts writers that each take over. `route` is `python`, or `sql` for a mount."""

    cluster: Cluster
    route: str
    arguments: tuple

    def start_writer(self, name, **process_options):
        """Returns the process once each of its depots has committed."""
        mount = self.cluster.start_mount(name, writer=True) if self.route == "sql" else None
        arguments = ["--audit", *SMALL_WORKLOAD, *STEADY_INGEST, *CONCURRENT_WORKLOAD]
        writer = self.cluster.start_process(
            name, "write", mount, [*arguments, *self.arguments], **process_options
        )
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
    directory = writers.cluster.directory
    environment = {"GATE_DIRECTORY": str(directory)} | build_import_environment(TESTS_DIRECTORY)
    writer = writers.start_writer(name, environment=environment, module="faults.gated_writer")
    wait_for_depot_commit(writer, BULK_DEPOT, read_clock())
    bulk_gate, small_gate = CommitGate(directory, BULK_DEPOT), CommitGate(directory, SMALL_DEPOT)
    bulk_gate.hold_commit()
    # A sync whose manifest write precedes the rule could still succeed after the takeover.
    small_gate.hold_commit()
    with writers.cluster.store.add_rule("black_hole", client=name, method="PUT") as rule:
        small_gate.release_commit()
        rule.wait_until_triggered()
        # A background request can trigger the rule. A small commit's sync follows in this interval.
        time.sleep(0.8)
        bulk_gate.release_commit()
        time.sleep(2)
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
    """The loss needs the failed sync to invalidate DuckDB before the large commit's checkpoint."""
    writers = Writers(cluster, "sql", (*INSERTS_ONLY, EARLY_INVALIDATION))
    fail_sync_during_large_commit(writers, "ingest", "takeover")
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
