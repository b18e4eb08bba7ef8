"""The first release of format 2 works beside this one in each role, under load."""

import pytest

from faults.held_snapshot import HeldSnapshot
from testkit.mount import run_pailfs
from testkit.programs import get_first_format_2_binary

pytestmark = [pytest.mark.requires("previous-release"), pytest.mark.format_2]
OLDER = get_first_format_2_binary()


def test_each_release_fences_the_other_and_honors_its_leases(cluster):
    cluster.mount_options += ("--lease-duration=5m",)
    cluster.lease_seconds = 300
    ingest = cluster.start_writer("first", "--initial-rows=50000")
    readers = cluster.start_readers()
    cluster.wait_for_progress(ingest, readers)
    # The older release has no extension here, and needs that to recover a WAL.
    cluster.stop_processes(ingest.process)
    replaced = None
    for name, binary, other_binary in (("older", OLDER, None), ("newer", None, OLDER)):
        holder = cluster.start_mount(f"before-{name}", binary=other_binary)
        held = HeldSnapshot(cluster, f"before-{name}", holder)
        mount = cluster.start_mount(name, writer=True, binary=binary)
        ingest = cluster.start_writer(name, mount=mount)
        if replaced:
            replaced.expect_fenced()
        cluster.wait_for_progress(ingest, readers, commit_count=5)
        environment = cluster.store.get_environment("operator")
        assert run_pailfs("gc", cluster.url, binary=binary, environment=environment).returncode == 0
        assert held.read_all_data()
        held.release_snapshot()
        replaced = ingest
    cluster.run_command("verify", cluster.url)
    cluster.check_promises()
