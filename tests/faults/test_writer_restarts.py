"""Writers that end and are replaced during ingest: by a signal, or by an error."""

import errno
import os
import signal

import pytest

from faults.block_file import BLOCK_BYTES
from faults.cluster import SMALL_WORKLOAD, STEADY_INGEST, Ingest, build_import_environment
from faults.concurrent_syncs import check_concurrent_syncs_and_kill_mount
from reports.sql_client import DUCKDB_1_5, DUCKDB_2_0_0, get_package_directory
from testkit.mount import pause_process

FAST_INGEST = "--commit-interval=0.1"
UNFLUSHED_SYNC_LIMIT = 1024


def test_writer_that_outlives_its_mount_cannot_write_into_the_next_one(cluster):
    """Every mount has the same mountpoint. DuckDB is paused until the next writer commits."""
    ingest = cluster.start_writer(
        "first", FAST_INGEST, mount=cluster.start_mount("ingest", writer=True)
    )
    readers = cluster.start_readers()
    for signal_number, exit_status in ((signal.SIGTERM, 0), (signal.SIGKILL, -signal.SIGKILL)):
        old = ingest
        pause_process(old.process.process.pid)
        cluster.start_fault("killed", old.process.name)
        old.mount.process.send_signal(signal_number)
        assert old.mount.process.wait(60) == exit_status
        mount = cluster.start_mount("ingest", writer=True)
        ingest = cluster.start_writer(f"after-{signal_number.name}", FAST_INGEST, mount=mount)
        cluster.wait_for_progress(ingest)
        old.resume_process()
        assert old.process.process.wait(60) == 1
        cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()


def test_python_writers_are_killed_fenced_and_closed(cluster):
    def start_writer(name):
        arguments = ["--audit", *SMALL_WORKLOAD, *STEADY_INGEST, FAST_INGEST]
        ingest = Ingest(None, cluster.start_process(name, "write", None, arguments))
        cluster.wait_for_progress(ingest)
        return ingest

    killed = start_writer("killed")
    readers = cluster.start_readers()
    killed.process.process.kill()
    fenced = start_writer("fenced")
    closed = start_writer("closed")
    assert fenced.process.process.wait(60) == 1
    assert "fenced by epoch" in fenced.process.log_path.read_text()
    cluster.wait_for_progress(closed, readers)
    cluster.check_promises()


@pytest.mark.parametrize("packages", [DUCKDB_1_5, DUCKDB_2_0_0])
def test_old_duckdb_takes_over_a_wal_and_loses_nothing(cluster, packages):
    """The workload has a CREATE INDEX index. The readers have the supported version."""
    environment = build_import_environment(get_package_directory(packages))
    arguments = ("--initial-rows=2000", "--commit-interval=0.3", "--checkpoint-every=0")
    ingest = cluster.start_writer("crashed", *arguments, environment=environment)
    readers = cluster.start_readers()
    cluster.wait_for_progress(ingest, readers)
    cluster.kill_writer_mount(ingest)

    ingest = cluster.start_writer("resumed", FAST_INGEST, environment=environment)
    cluster.wait_for_progress(ingest, readers, commit_count=4)
    cluster.kill_writer_mount(ingest)
    # This writer only audits the indexes.
    cluster.start_writer("auditor", "--commits=0").process.wait_for_success()
    cluster.check_promises()


def test_crash_during_concurrent_syncs_and_recovery_by_a_client_that_never_syncs(cluster):
    """The writes of 512 KiB run beside the ingest, whose syncs and WAL share their versions."""
    arguments = ("--commit-interval=0.3", "--checkpoint-every=0", "--set=checkpoint_threshold=1GB")
    ingest = cluster.start_writer("writer", *arguments)
    readers = cluster.start_readers()
    cluster.start_fault("killed", "writer")
    check_concurrent_syncs_and_kill_mount(cluster, ingest.mount)
    environment = build_import_environment(get_package_directory(DUCKDB_2_0_0))
    arguments = ("--commits=0", "--set=fsync_mode=NONE")
    recovering = cluster.start_writer("recovering", *arguments, environment=environment)
    recovering.process.wait_for_success()
    recovering.mount.unmount()
    cluster.wait_for_progress(cluster.start_writer("successor"), readers, commit_count=1)
    cluster.check_promises()


def test_writer_whose_flushes_fail_stops_and_loses_no_sync(cluster):
    """No table can be stored. Syncs of one byte in each chunk of a file run beside the ingest."""
    mount = cluster.start_mount("ingest", "--sync-timeout=5s", writer=True)
    ingest = cluster.start_writer("ingest", mount=mount)
    readers = cluster.start_readers()
    for client in ("ingest", "inspector"):
        cluster.store.set_network(client=client, latency_ms=(0, 0))
    cluster.start_fault("refused", "ingest")
    cluster.store.add_rule(
        "error", client="ingest", method="PUT", key_contains="tables/", status=403
    )
    sync_count = 0
    with (
        pytest.raises(OSError, match=os.strerror(errno.EIO)),
        (mount.latest / "sparse.bin").open("wb", buffering=0) as stream,
    ):
        while sync_count < 2 * UNFLUSHED_SYNC_LIMIT:
            os.pwrite(stream.fileno(), b"x", sync_count * BLOCK_BYTES)
            os.fsync(stream.fileno())
            sync_count += 1
    status = mount.get_status()
    print(f"{sync_count=}, {status['error']=}, {status['task_errors']=}")
    assert status["state"] == "failed"
    assert any(not error["recovered"] for error in status["task_errors"].values())
    assert ingest.process.process.wait(60) == 1

    cluster.wait_for_progress(cluster.start_writer("successor"), readers, commit_count=1)
    with (cluster.start_mount("inspector").latest / "sparse.bin").open("rb") as stream:
        content = [os.pread(stream.fileno(), 1, index * BLOCK_BYTES) for index in range(sync_count)]
    assert content == [b"x"] * sync_count
    cluster.check_promises()


@pytest.mark.skipif(os.geteuid() != 0, reason="a PID namespace requires root")
def test_client_outside_the_pid_namespace_of_the_mount_takes_over_a_wal(cluster):
    """The mount has its own PID namespace, as in a sidecar container."""
    ingest = cluster.start_writer("crashed", "--commit-interval=0.3", "--checkpoint-every=0")
    readers = cluster.start_readers()
    cluster.wait_for_progress(ingest, readers)
    cluster.kill_writer_mount(ingest)

    mount = cluster.start_mount("isolated", writer=True, is_pid_isolated=True)
    ingest = cluster.start_writer("isolated", FAST_INGEST, mount=mount)
    cluster.wait_for_progress(ingest, readers, commit_count=4)
    cluster.check_promises()
