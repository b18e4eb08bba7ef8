"""The extension under random faults, in processes whose mount namespace hides /dev/fuse."""

import os
import random
import signal
import time
from pathlib import Path

import pytest

from e2e.support import find_daemons
from faults.cluster import CONCURRENT_WORKLOAD, SMALL_WORKLOAD, STEADY_INGEST, Ingest
from faults.test_mixed_faults import SEEDS, FaultInjector
from promises import checks
from promises.streams import INGEST_STREAM, split_streams
from promises.timeline import Timeline
from testkit.mount import pause_process
from zinfandel.connections import EXTENSION_PREFIX
from zinfandel.history import select_successes

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="a mount namespace requires root")

HIDE_FUSE = ("unshare", "--mount", "sh", "-ec", 'mount --bind /dev/null /dev/fuse; exec "$@"', "sh")


def find_daemon(cluster, name):
    [pid] = find_daemons(cluster.directory / f"{name}.cache")
    assert Path(f"/proc/{pid}/root/dev/fuse").stat().st_rdev == Path(os.devnull).stat().st_rdev
    return pid


def start_writer(cluster, name, *arguments):
    arguments = ["--audit", *SMALL_WORKLOAD, *STEADY_INGEST, *CONCURRENT_WORKLOAD, *arguments]
    process = cluster.start_process(name, "write", None, arguments, launcher=HIDE_FUSE)
    process.wait_for_record("commit")
    return Ingest(None, process)


class DaemonFaultInjector(FaultInjector):
    """The same faults for writers on the extension, and a killed daemon of a reader."""

    def start_writer(self, mount=None):
        self.writer_count += 1
        name = f"writer-{self.writer_count}"
        self.ingest = start_writer(self.cluster, name, "--commit-interval=0.2")

    def inject_mount_crash(self):
        self.cluster.start_fault("killed", self.ingest.process.name)
        os.kill(find_daemon(self.cluster, self.ingest.process.name), signal.SIGKILL)
        self.start_writer()

    def inject_freeze(self):
        pid = find_daemon(self.cluster, self.ingest.process.name)
        pause_process(pid)
        try:
            self.start_writer()
        finally:
            os.kill(pid, signal.SIGCONT)

    def inject_reader_daemon_crash(self):
        [reader] = [process for process in self.cluster.processes if process.name == "restarted"]
        with self.cluster.record_fault("killed", reader.name):
            os.kill(find_daemon(self.cluster, reader.name), signal.SIGKILL)
            self.cluster.wait_for_progress(self.ingest, [reader])


def check_forged_records_are_detected(records):
    """Each check must fail on this history once one of its records is changed."""

    def find_last(process, record_type):
        return [r for r in select_successes(records, record_type) if r["process"] == process][-1]

    query, opened = find_last("sql", "query"), find_last("final-writer", "open")
    late_times = dict.fromkeys(["commit_sent_at", "ended_at"], opened["ended_at"] + 1)
    for check, original, changes in [
        (checks.check_durability, opened, {"commit_number": opened["commit_number"] - 1}),
        (checks.check_atomicity, query, {"commit_number": opened["commit_number"] + 1}),
        (checks.check_monotonicity, query, {"commit_number": 0}),
        (checks.check_freshness, query, {"commit_number": 0}),
        (checks.check_fencing, find_last("writer-1", "commit"), late_times),
        (checks.check_lease, query, {"error": "forged"}),
    ]:
        forged = [record | changes if record is original else record for record in records]
        assert list(check(Timeline(forged))), check.__name__


@pytest.mark.parametrize("seed", SEEDS)
def test_every_fault_in_a_random_order(cluster, seed):
    injector = DaemonFaultInjector(cluster, seed, ())
    readers = [
        cluster.start_reader(name, launcher=HIDE_FUSE, url_prefix=url_prefix)
        for name, url_prefix in {
            "api": "",
            "sql": EXTENSION_PREFIX,
            "restarted": EXTENSION_PREFIX,
        }.items()
    ]
    names = [name for name in dir(injector) if name.startswith("inject_")]
    for name in random.Random(seed).sample(names, len(names)):
        print(name)
        getattr(injector, name)()
        time.sleep(injector.generator.uniform(0, 3))
    cluster.store.release_all_rules()
    cluster.wait_for_progress(injector.ingest, readers)
    for process in cluster.processes:
        if process not in (injector.ingest.process, *readers):
            assert process.process.wait(120) != 0
    cluster.stop_processes(injector.ingest.process, *readers)
    start_writer(cluster, "final-writer", "--commits=1").process.wait_for_success()
    reader = cluster.start_reader("final", "--mix=full_scan", "--requests=1", launcher=HIDE_FUSE)
    [scan] = select_successes(reader.wait_for_success(), "query")
    assert scan["writer_name"] == "final-writer"
    records = cluster.read_records()
    assert checks.find_violations(records) == {}
    check_forged_records_are_detected(split_streams(records)[INGEST_STREAM])
