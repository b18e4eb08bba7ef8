"""The Python API during ingest: forks of the writer, freshness control, and held cursors."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from dataclasses import asdict

import pytest

import pailfs
from e2e.support import FRESHNESS_BOUND_SECONDS, find_mount_processes, wait_until
from faults.cluster import (
    SMALL_WORKLOAD,
    STEADY_INGEST,
    TESTS_DIRECTORY,
    Ingest,
    build_import_environment,
)
from faults.poll_faults import FAULT_SECONDS, MAX_STALENESS_SECONDS, pause_mount
from zinfandel.dashboards import run_dashboard
from zinfandel.history import read_clock, read_histories, select_successes
from zinfandel.ingest import read_latest_commit, read_workload
from zinfandel.process import is_running

REQUIREMENTS = (None, "max_staleness", "min_version")
# The rule for the polls of each reader. The mount of `paused` gets SIGSTOP instead.
POLL_FAULTS = {
    "slow": {"action": "delay_response", "delay_ms": 3000},
    "throttled": {"action": "error", "status": 503, "probability": 0.7},
    "cut_off": {"action": "reset"},
    "paused": None,
}


class Client:
    """A `Reader` in this process, as the store client `name`. Its requests are in the history."""

    def __init__(self, cluster, name, **options):
        options |= {
            "cache_directory": cluster.directory / f"{name}.cache",
            "config": {"threads": 1},
        }
        options["prepare_instance"] = lambda root: root.execute("CREATE MACRO is_prepared() AS 1")
        with pytest.MonkeyPatch.context() as patch:
            for variable, value in cluster.store.get_environment(name).items():
                patch.setenv(variable, value)
            self.reader = cluster.cleanup.enter_context(pailfs.open_reader(cluster.url, **options))
        self._history = cluster.create_history(name)
        self._versions_path = cluster.directory / "control/versions.jsonl"
        with (
            self._history.record_operation("open", role="reader") as record,
            self.reader.cursor() as cursor,
        ):
            self.workload = read_workload(cursor)
            self.commit_number, writer_name = read_latest_commit(cursor)
            record.update(
                workload=asdict(self.workload),
                commit_number=self.commit_number,
                writer_name=writer_name,
            )

    def run_request(self, requirement=None):
        """Records what the request required and what its cursor reported. It may be refused."""
        options, required = {}, {}
        if requirement == "min_version":
            last = read_histories([self._versions_path])[-1]
            options, required = {"min_version": last["version"]}, {"commit": last["commit_number"]}
        elif requirement == "max_staleness":
            options = {"max_staleness": MAX_STALENESS_SECONDS}
            required = {"time": read_clock() - MAX_STALENESS_SECONDS}
        fields = {"dashboard": "regional_summary", "key": 0, "required": required}
        with (
            suppress(pailfs.StaleSnapshotError),
            self._history.record_operation("query", **fields) as record,
            self.reader.cursor(**options) as cursor,
        ):
            assert cursor.execute("SELECT is_prepared()").fetchall() == [(1,)]
            record.update(vars(run_dashboard(cursor, self.workload, "regional_summary")))
            record["reported_time"] = read_clock() - cursor.staleness

    def run_requests(self, requirement, stop_event):
        while not stop_event.wait(0.2):
            self.run_request(requirement)


def wait_through_outage(store, client):
    """Returns once `store` has sent no reply to `client` for `FAULT_SECONDS`.

    A store that replies to any request, such as a download, is reachable.
    """
    started_at = replied_at = time.monotonic()
    last_replies = None
    while time.monotonic() < replied_at + FAULT_SECONDS:
        replies = {row for row in store.get_counters(client=client) if row.status}
        if replies != last_replies:
            last_replies, replied_at = replies, time.monotonic()
            assert replied_at < started_at + FRESHNESS_BOUND_SECONDS, "the outage did not start"
        time.sleep(0.05)


def check_required_and_reported_freshness(records):
    commits = select_successes(records, "commit")

    def get_commit_number(before):
        return max((c["commit_number"] for c in commits if c["ended_at"] < before), default=0)

    for name in POLL_FAULTS:
        queries = [item for item in records if (item["type"], item["process"]) == ("query", name)]
        for query in select_successes(queries, "query"):
            required, number = query["required"], query["commit_number"]
            assert number >= required.get("commit", 0), query
            assert number >= get_commit_number(required.get("time", 0)), query
            assert number >= get_commit_number(query["reported_time"]), query
        refused = {key for query in queries if query["error"] for key in query["required"]}
        assert refused == ({"commit", "time"} if name == "cut_off" else set()), name
        assert all(query["required"] for query in queries if query["error"])


def test_freshness_control_and_held_cursors_while_the_writer_forks(cluster):
    directory = cluster.directory / "control"
    directory.mkdir()
    os.mkfifo(directory / "child.fifo")
    environment = build_import_environment(TESTS_DIRECTORY) | {"CONTROL_DIRECTORY": str(directory)}
    arguments = ["--audit", *SMALL_WORKLOAD, *STEADY_INGEST, "--commit-interval=0.2"]
    writer = cluster.start_process(
        "ingest", "write", None, arguments, environment, "faults.forking_writer"
    )
    ingest = Ingest(None, writer)
    cluster.wait_for_progress(ingest)
    child_input = cluster.cleanup.enter_context((directory / "child.fifo").open("wb"))
    cluster.run_command("snapshot", "create", cluster.url, "named")
    cluster.start_fault("unreachable", "named")  # The freshness bound does not apply.
    named = Client(cluster, "named", snapshot="named")
    clients = {name: Client(cluster, name) for name in POLL_FAULTS}
    held_cursor = clients["slow"].reader.cursor()
    held_commit, _ = read_latest_commit(held_cursor)
    held_relation = held_cursor.sql("SELECT count(hash(document)) FROM shipments")

    stop_event = threading.Event()
    with ThreadPoolExecutor(len(clients) * len(REQUIREMENTS) + 1) as pool, ExitStack() as stack:
        stack.callback(stop_event.set)
        futures = [
            pool.submit(client.run_requests, requirement, stop_event)
            for client in clients.values()
            for requirement in REQUIREMENTS
        ]
        cluster.start_fault("unreachable", "cut_off")
        with ExitStack() as outage:
            # A failed poll is an outage only if its probe, and on MinIO its read of `owner`, fail.
            for key in ("probes/", "owner"):
                outage.enter_context(
                    cluster.store.add_rule("reset", client="cut_off", key_contains=key)
                )
            with ExitStack() as faults:
                for name, settings in POLL_FAULTS.items():
                    (outage if name == "cut_off" else faults).enter_context(
                        cluster.store.add_rule(**settings, client=name, key_contains="manifest")
                        if settings
                        else pause_mount(clients[name].reader)
                    )
                outage_future = pool.submit(wait_through_outage, cluster.store, "cut_off")
                time.sleep(FAULT_SECONDS)
            outage_future.result()
        cluster.wait_for_progress(ingest)
    for future in futures:
        future.result()
    assert held_relation.fetchall() == [(named.workload.count_shipments(held_commit),)]
    with named.reader.cursor() as cursor:
        assert read_latest_commit(cursor)[0] == named.commit_number

    # One child is still alive, and must keep neither of its parent's mounts.
    writer.process.kill()
    mount_pid = writer.wait_for_record("open")["mount_pid"]
    wait_until(lambda: not is_running(mount_pid) and not find_mount_processes(directory))
    child_input.write(b"This fails with EPIPE if the child has exited.")
    child_input.close()
    cluster.check_promises()
    check_required_and_reported_freshness(cluster.read_records())
