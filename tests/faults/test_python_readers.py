"""Python readers that share a mount, fork, become idle, or follow a long WAL."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pailfs
from e2e.support import count_open_snapshots, find_daemons, get_daemon_pid, wait_until
from faults.cluster import TESTS_DIRECTORY, build_import_environment
from promises.timeline import FRESHNESS_SECONDS
from testkit.mount import pause_process
from zinfandel.history import select_successes
from zinfandel.workload import Workload

QUERY = """SELECT commit_number, writer_name, (SELECT count(hash({column})) FROM shipments)
    FROM latest_commit"""
PAUSE_SECONDS = 2


class ExecuteClient:
    """A `Reader` in this process that uses only `execute`, as the store client `shared`."""

    def __init__(self, cluster, monkeypatch, ingest, **options):
        for variable, value in cluster.store.get_environment("shared").items():
            monkeypatch.setenv(variable, value)
        self._history = cluster.create_history("execute")
        self._workload = ingest.process.wait_for_record("open")["workload"]
        options["cache_directory"] = cluster.directory / "shared.cache"
        options["config"] = {"threads": 2}
        self.reader = cluster.cleanup.enter_context(pailfs.open_reader(cluster.url, **options))

    def run_request(self, column="sequence_number"):
        """Returns the commit number. The checker treats an `open` record as a read without rows."""
        query = QUERY.format(column=column)
        with self._history.record_operation("open", role="reader", workload=self._workload) as item:
            [(number, writer_name, row_count)] = self.reader.execute(query).fetchall()
            item.update(commit_number=number, writer_name=writer_name)
        assert row_count == Workload(**self._workload).count_shipments(number)
        return number

    def run_requests(self, stop_event):
        while not stop_event.wait(0.1):
            self.run_request()


def test_readers_of_a_shared_mount_outlive_its_creator_and_the_mount(cluster, monkeypatch):
    """Open cursors may fail when the mount is killed, but `execute` may not."""
    ingest = cluster.start_writer("ingest", "--commit-interval=0.3", "--initial-rows=10000")
    cluster.wait_for_progress(ingest)
    cache_directory = cluster.directory / "shared.cache"
    environment = cluster.store.get_environment("shared") | build_import_environment(
        TESTS_DIRECTORY
    )
    environment["CACHE_DIRECTORY"] = str(cache_directory)
    modules = {"creator": "zinfandel", "second": "zinfandel", "forked": "faults.forking_reader"}
    creator, *readers = [
        cluster.start_reader(
            name, f"--cache-dir={cache_directory}", environment=environment, module=module
        )
        for name, module in modules.items()
    ]
    client = ExecuteClient(cluster, monkeypatch, ingest)
    stop_event = threading.Event()
    with ThreadPoolExecutor(2) as pool, ExitStack() as stack:
        stack.callback(stop_event.set)
        future = pool.submit(client.run_requests, stop_event)
        [pid] = find_daemons(cache_directory)
        creator.process.kill()
        cluster.wait_for_progress(ingest, readers)
        assert find_daemons(cache_directory) == [pid]

        with cluster.record_fault("killed", "second", "forked"):
            pause_process(pid)
            # No earlier request has read this column, so DuckDB must read it from the mount.
            blocked_future = pool.submit(client.run_request, "document")
            time.sleep(PAUSE_SECONDS)
            was_blocked = not blocked_future.done()
            os.kill(pid, signal.SIGKILL)
            cluster.wait_for_progress(ingest, readers)
        cluster.wait_for_progress(ingest, readers)
        assert len(find_daemons(cache_directory)) == 1
    future.result()
    blocked_future.result()
    assert was_blocked
    assert len(select_successes(readers[1].read_records(), "open")) > 1, "only one child ran"
    for row in cluster.store.get_counters(client="shared"):
        is_read = row.operation in ("GetObject", "CreateSession")
        assert is_read or row.key_class == "volume/leases/*", row
    cluster.check_promises()


def test_idle_reader_resumes_with_every_acknowledged_commit(cluster, monkeypatch):
    """Replies to polls take 2 s, so the mount's own snapshot always lacks the last commits."""
    ingest = cluster.start_writer("ingest", "--commit-interval=0.2")
    cluster.wait_for_progress(ingest)
    client = ExecuteClient(cluster, monkeypatch, ingest, idle_timeout=1)
    pid = get_daemon_pid(client.reader)
    cluster.store.add_rule(
        "delay_response", client="shared", key_contains="manifest", delay_ms=2000
    )
    for _ in range(3):
        wait_until(lambda: count_open_snapshots(pid) == 0)
        cluster.wait_for_progress(ingest)
        acknowledged_commit = cluster.get_last_commit()
        assert client.run_request() >= acknowledged_commit
    cluster.check_promises()


def test_reader_follows_a_long_wal_across_a_takeover(cluster):
    """The writer commits for longer than the freshness bound without a checkpoint."""
    ingest = cluster.start_writer(
        "ingest", "--commit-interval=0.3", "--checkpoint-every=0", "--set=checkpoint_threshold=1GB"
    )
    cluster.wait_for_progress(ingest)
    reader = cluster.start_reader("api", "--rate=5")
    time.sleep(FRESHNESS_SECONDS + 5)
    cluster.kill_writer_mount(ingest)
    successor = cluster.start_writer("successor", "--commit-interval=0.3")
    cluster.wait_for_progress(successor, [reader])
    cluster.check_promises()
