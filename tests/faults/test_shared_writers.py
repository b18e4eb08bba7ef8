"""One daemon serves the writers of several volumes, and the faults of one reach no other."""

import os
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.support import find_daemons, wait_until
from faults.cluster import SMALL_WORKLOAD, Cluster
from promises import checks
from zinfandel.connections import Target
from zinfandel.history import select_successes
from zinfandel.workload import Workload
from zinfandel.writer import WriterOptions, run_writer

WRITER_OPTIONS = WriterOptions(
    Workload(batch_size=200, customer_count=500, document_bytes=512),
    commit_interval_seconds=0.5,
    checkpoint_interval_commits=4,
)
STORE_FAULTS = [
    ("pause", {}),
    ("error", {"status": 503}),
    ("apply_then_error", {"method": "PUT"}),
    ("apply_late", {"method": "PUT"}),
]


class Tenant:
    """A volume with a history of its own, whose writer is a thread of this process."""

    def __init__(self, parent, name):
        directory = parent.directory / name
        directory.mkdir()
        self.cluster = cluster = Cluster(parent.store, directory, parent.cleanup, prefix=name)
        target = Target(cluster.url, parent.directory / "shared.cache", {"threads": 2})
        history, stop_event = cluster.create_history("writer-1"), threading.Event()
        pool = parent.cleanup.enter_context(ThreadPoolExecutor(1))
        parent.cleanup.callback(stop_event.set)
        self.writer = pool.submit(run_writer, target, WRITER_OPTIONS, history, stop_event)

    def list_commits(self):
        return select_successes(self.cluster.read_records(), "commit")

    def wait_for_commits(self):
        expected_count = len(self.list_commits()) + 2
        wait_until(lambda: self.writer.done() or len(self.list_commits()) >= expected_count)
        assert not self.writer.done(), self.writer.exception()

    def replace_writer(self):
        """The successor and its audit must find every acknowledged commit."""
        arguments = [*SMALL_WORKLOAD, "--audit", "--commits=1"]
        self.cluster.start_process("writer-2", "write", None, arguments).wait_for_success()


def test_faults_of_one_writer_reach_no_other(cluster, monkeypatch):
    for name, value in cluster.store.get_environment("shared").items():
        monkeypatch.setenv(name, value)
    victim, other = tenants = [Tenant(cluster, name) for name in ("victim", "other")]
    for tenant in tenants:
        tenant.wait_for_commits()
    [pid] = find_daemons(cluster.directory / "shared.cache")
    for action, arguments in STORE_FAULTS:
        with (
            victim.cluster.record_fault("unreachable", "writer-1"),
            cluster.store.add_rule(
                action, client="shared", key_contains="victim/", **arguments
            ) as rule,
        ):
            rule.wait_until_triggered()
            other.wait_for_commits()
        victim.wait_for_commits()
    victim.replace_writer()
    with pytest.raises(duckdb.Error, match="fenced"):
        victim.writer.result(120)
    other.wait_for_commits()

    other.cluster.start_fault("killed", "writer-1")
    os.kill(pid, signal.SIGKILL)
    with pytest.raises(duckdb.Error):
        other.writer.result(120)
    other.replace_writer()
    for tenant in tenants:
        assert checks.find_violations(tenant.cluster.read_records()) == {}
