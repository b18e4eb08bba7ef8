"""What `/health` reports while the workload runs through an outage and a takeover."""

from e2e.metrics_client import METRICS_OPTIONS, get_health_state
from e2e.support import wait_until
from testkit.mount import run_pailfs


def test_health_follows_an_outage_a_sync_timeout_and_a_takeover(cluster):
    """The outage outlasts --sync-timeout. The store applies the held requests afterwards."""
    mount = cluster.start_mount("failed", *METRICS_OPTIONS, "--sync-timeout=10s", writer=True)
    ingest = cluster.start_writer("failed", "--commit-interval=0.2", mount=mount)
    reader_mount = cluster.start_mount("sql", *METRICS_OPTIONS)
    readers = [cluster.start_reader("sql", mount=reader_mount)]
    assert get_health_state(mount) == get_health_state(reader_mount) == (200, "ok")
    with (
        cluster.record_fault("unreachable", "sql", "failed"),
        cluster.store.add_rule("pause", key_contains="manifest"),
    ):
        ingest.expect_failure(60)
        assert get_health_state(mount) == (503, "failed")
        wait_until(lambda: get_health_state(reader_mount) == (503, "stale"))
    wait_until(lambda: get_health_state(reader_mount) == (200, "ok"))
    assert get_health_state(mount) == (503, "failed")

    mount = cluster.start_mount("fenced", *METRICS_OPTIONS, writer=True)
    ingest = cluster.start_writer("fenced", "--commit-interval=0.2", mount=mount)
    cluster.wait_for_progress(ingest, readers)
    assert run_pailfs("unmount", mount.mountpoint).returncode == 1
    cluster.wait_for_progress(ingest)
    cluster.wait_for_progress(cluster.start_writer("successor"), readers, commit_count=1)
    ingest.expect_fenced()
    assert get_health_state(mount) == (503, "fenced")
    cluster.check_promises()
