"""A reader that is paused while the writer commits, compacts and collects."""

import os
import signal
import time

from faults.held_snapshot import HeldSnapshot
from testkit.mount import pause_process

PAUSE_SECONDS = 25


def pause_processes(pids):
    """A client must precede its mount in `pids`: it cannot stop while it waits for a paused one."""
    try:
        for pid in pids:
            pause_process(pid)
        time.sleep(PAUSE_SECONDS)
    finally:
        for pid in pids:
            os.kill(pid, signal.SIGCONT)


def test_paused_reader_catches_up_before_it_answers(cluster):
    """Pauses the process, the mount or both, for both kinds of client. No error is permitted."""
    ingest = cluster.start_writer("ingest")
    readers, pids = [], []
    for target_process in ("process", "mount", "both"):
        for client in ("sql", "api"):
            name = f"{client}-{target_process}"
            mount = cluster.start_mount(name) if client == "sql" else None
            reader = cluster.start_reader(name, "--rate=1", mount=mount)
            readers.append(reader)
            if target_process != "mount":
                pids.append(reader.process.pid)
            if target_process != "process":
                pids.append(reader.wait_for_record("open")["mount_pid"])
    pause_processes(pids)
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()


def test_pause_beyond_the_lease_gives_right_answers_or_errors(cluster):
    cluster.lease_seconds = 10
    cluster.mount_options += ("--lease-duration=10s",)
    ingest = cluster.start_writer("ingest", "--initial-rows=50000")
    cluster.wait_for_progress(ingest)
    mount = cluster.start_mount("paused")
    held = HeldSnapshot(cluster, "holder", mount)
    reader = cluster.start_reader("dashboard", mount=mount)
    initial_keys = cluster.list_data_objects().keys()
    with cluster.record_fault("paused", "dashboard"):
        pause_processes([mount.process.pid])
        assert initial_keys - cluster.list_data_objects().keys(), "the lease did not expire"
        held.read_all_data()
        cluster.wait_for_progress(ingest, [reader])
    cluster.wait_for_progress(ingest, [reader])
    cluster.check_promises()
