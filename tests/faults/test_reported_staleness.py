"""The Python API under faults: `staleness`, `max_staleness` and `min_version` are never wrong."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pailfs
from e2e.support import count_rows, wait_until
from faults.poll_faults import FAULT_SECONDS, MAX_STALENESS_SECONDS, pause_mount
from promises.timeline import FRESHNESS_SECONDS


class Clients:
    """One thread commits a row at a time. Others compare each answer with the commit log."""

    def __init__(self, writer, reader):
        self.writer, self.reader = writer, reader
        self.stop_event = threading.Event()
        self.commits = []  # (acknowledgement time, version) of each row.
        self.commit_row()

    def commit_row(self):
        self.writer.execute("INSERT INTO items VALUES (1)")
        self.commits.append((time.monotonic(), self.writer.version))

    def run_writer(self):
        while not self.stop_event.wait(0.05):
            self.commit_row()

    def count_commits(self, before):
        return sum(acknowledged_at < before for acknowledged_at, _ in self.commits)

    def check_request(self, requirement):
        """Returns the reported staleness, or None if the request is refused."""
        started_at, expected_count, options = time.monotonic(), 0, {}
        if requirement == "min_version":
            expected_count = len(self.commits)
            options = {"min_version": self.commits[expected_count - 1][1]}
        elif requirement == "max_staleness":
            expected_count = self.count_commits(started_at - MAX_STALENESS_SECONDS)
            options = {"max_staleness": MAX_STALENESS_SECONDS}
        try:
            cursor = self.reader.cursor(**options)
        except pailfs.StaleSnapshotError:
            return None
        with cursor:
            row_count = count_rows(cursor)
            now, staleness = time.monotonic(), cursor.staleness
        assert row_count >= expected_count, options
        assert row_count >= self.count_commits(now - staleness), f"{staleness=}"
        return staleness

    def run_reader(self, requirement):
        """Returns (end time, staleness) of each request."""
        results = []
        while not self.stop_event.wait(0.1):
            staleness = self.check_request(requirement)
            results.append((time.monotonic(), staleness))
        return results


def test_reported_and_required_freshness_hold_during_faults(cluster, monkeypatch):
    def open_client(name, open_function):
        for variable, value in cluster.store.get_environment(name).items():
            monkeypatch.setenv(variable, value)
        options = {"cache_directory": cluster.directory / f"{name}.cache", "config": {"threads": 2}}
        return cluster.cleanup.enter_context(open_function(cluster.url, **options))

    writer = open_client("writer", pailfs.open_writer)
    writer.execute("CREATE TABLE items (id INTEGER)")
    clients = Clients(writer, open_client("reader", pailfs.open_reader))
    filters = {"client": "reader", "key_contains": "manifest"}
    faults = [
        lambda: cluster.store.add_rule("delay_response", **filters, delay_ms=3000),
        lambda: cluster.store.add_rule("error", **filters, status=503, probability=0.7),
        lambda: pause_mount(clients.reader),
    ]
    with ThreadPoolExecutor(4) as pool:
        try:
            ingest = pool.submit(clients.run_writer)
            requirements = (None, "max_staleness", "min_version")
            futures = [pool.submit(clients.run_reader, item) for item in requirements]
            for start_fault in faults:
                with start_fault():
                    time.sleep(FAULT_SECONDS)
                time.sleep(1)
            outage_started_at = time.monotonic()
            with cluster.store.add_rule("reset", **filters):
                time.sleep(FAULT_SECONDS)
        finally:
            clients.stop_event.set()
    ingest.result()
    unconstrained, *constrained = [future.result() for future in futures]
    reported = [staleness for _, staleness in unconstrained]
    assert None not in reported
    assert max(reported) > MAX_STALENESS_SECONDS, "the faults did not delay the reader"
    for results in constrained:
        assert any(staleness is not None for _, staleness in results)
        assert all(at > outage_started_at for at, staleness in results if staleness is None)
    # A request is refused until the mount's next poll finds the store reachable.
    wait_until(lambda: clients.check_request("min_version") is not None, FRESHNESS_SECONDS)
