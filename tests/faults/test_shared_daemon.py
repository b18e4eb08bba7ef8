"""One daemon serves the readers of several volumes, and the faults of one reach no other."""

import os
import signal

from e2e.support import find_daemons
from faults.cluster import SMALL_WORKLOAD, Cluster, Ingest
from promises import checks
from zinfandel.connections import EXTENSION_PREFIX

WRITER_ARGUMENTS = [*SMALL_WORKLOAD, "--commit-interval=0.5", "--checkpoint-every=4"]
STORE_FAULTS = [
    ("unreachable", "pause", {}),
    ("unreachable", "error", {"status": 403}),
    ("unreachable", "error", {"status": 503}),
    ("unreachable", "truncate_body", {"method": "GET"}),
]


class Tenant:
    """A volume with a history of its own, a writer, and a reader on the shared daemon."""

    def __init__(self, parent, name, url_prefix):
        directory = parent.directory / name
        directory.mkdir()
        self.cluster = Cluster(parent.store, directory, parent.cleanup, prefix=name)
        self.start_writer("writer-1")
        self.reader = self.cluster.start_reader(
            "reader",
            f"--cache-dir={parent.directory / 'shared.cache'}",
            environment=parent.store.get_environment("shared"),
            url_prefix=url_prefix,
        )

    def start_writer(self, name):
        self.ingest = Ingest(
            None, self.cluster.start_process(name, "write", None, WRITER_ARGUMENTS)
        )
        self.ingest.process.wait_for_record("commit")

    def wait_for_progress(self):
        self.cluster.wait_for_progress(self.ingest, [self.reader])


def test_faults_of_one_volume_reach_no_other(cluster):
    victim, *others = tenants = [
        Tenant(cluster, name, url_prefix)
        for name, url_prefix in {"victim": "", "api": "", "sql": EXTENSION_PREFIX}.items()
    ]
    [pid] = find_daemons(cluster.directory / "shared.cache")
    for kind, action, arguments in STORE_FAULTS:
        with (
            victim.cluster.record_fault(kind, "reader"),
            cluster.store.add_rule(
                action, client="shared", key_contains="victim/", **arguments
            ) as rule,
        ):
            rule.wait_until_triggered()
            for tenant in others:
                tenant.wait_for_progress()
        victim.wait_for_progress()
    fenced_process = victim.ingest.process
    victim.start_writer("writer-2")
    assert fenced_process.process.wait(120) != 0
    assert find_daemons(cluster.directory / "shared.cache") == [pid]

    for tenant in tenants:
        tenant.cluster.start_fault("killed", "reader")
    os.kill(pid, signal.SIGKILL)
    for tenant in tenants:
        tenant.wait_for_progress()
    assert len(find_daemons(cluster.directory / "shared.cache")) == 1
    for tenant in tenants:
        tenant.cluster.stop_processes(tenant.ingest.process, tenant.reader)
        assert checks.find_violations(tenant.cluster.read_records()) == {}
