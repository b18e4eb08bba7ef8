"""A fleet moves from the previous release to this one, a machine at a time, under load."""

import pytest

from testkit.mount import get_previous_release_binary, run_pailfs

pytestmark = pytest.mark.requires("previous-release")
PREVIOUS = get_previous_release_binary()


def test_each_release_in_each_role_and_then_the_upgrade(cluster):
    def start_ingest(name, binary):
        return cluster.start_writer(
            name, mount=cluster.start_mount(name, writer=True, binary=binary)
        )

    def run_previous_gc():
        environment = cluster.store.get_environment("operator")
        return run_pailfs("gc", cluster.url, binary=PREVIOUS, environment=environment)

    ingest = start_ingest("old-writer", PREVIOUS)
    ingest.process.wait_for_record("commit")
    old_mount = cluster.start_mount("old-reader", binary=PREVIOUS)
    old_reader = cluster.start_reader("old-reader", mount=old_mount)
    readers = cluster.start_readers()
    cluster.wait_for_progress(ingest, [old_reader, *readers])
    cluster.run_gc()

    for name, binary in (("new-writer", None), ("rollback", PREVIOUS), ("new-again", None)):
        replaced = ingest
        if binary:
            # The previous release has no extension here, and needs that to recover a WAL.
            cluster.stop_processes(replaced.process)
            replaced.mount.unmount()
        ingest = start_ingest(name, binary)
        if not binary:
            replaced.expect_fenced()
        cluster.wait_for_progress(ingest, [old_reader, *readers], commit_count=1)
    assert run_previous_gc().returncode == 0

    assert f"pid {old_mount.pid}" in cluster.run_refused_command("upgrade", cluster.url)
    cluster.stop_processes(old_reader)
    old_mount.unmount()
    cluster.run_command("upgrade", cluster.url)
    # These commits include a checkpoint.
    cluster.wait_for_progress(ingest, readers, commit_count=4)
    assert ingest.mount.get_status()["format"] == 3
    assert "has format version 2" in run_previous_gc().stderr
    cluster.run_command("verify", cluster.url)
    cluster.check_promises()
