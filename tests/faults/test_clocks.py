"""Machines whose wall clocks are hours apart. libfaketime leaves the monotonic clocks alone."""

import time
from datetime import datetime

import pytest

from faults.held_snapshot import HeldSnapshot
from testkit.mount import run_pailfs
from testkit.programs import build_clock_environment

pytestmark = pytest.mark.requires("faketime")

HOUR_SECONDS = 3600


def start_skewed_mount(cluster, name, offset_hours, **options):
    mount = cluster.start_mount(name, environment=build_clock_environment(offset_hours), **options)
    logged_at = datetime.fromisoformat(mount.read_log().split()[0]).timestamp()
    assert round((logged_at - time.time()) / HOUR_SECONDS) == offset_hours
    return mount


@pytest.mark.parametrize("sign", [1, -1], ids=["writer_ahead", "writer_behind"])
def test_clocks_hours_apart(cluster, sign):
    """No collector expires a live lease, and the lease of a dead reader still expires."""
    cluster.mount_options += ("--lease-duration=40s",)
    cluster.lease_seconds = 40
    mount = start_skewed_mount(cluster, "first", 5 * sign, writer=True)
    ingest = cluster.start_writer("first", "--initial-rows=50000", mount=mount)
    cluster.wait_for_progress(ingest)
    start_skewed_mount(cluster, "dead", 7 * sign).kill()
    mount = start_skewed_mount(cluster, "reader", -5 * sign)
    reader = cluster.start_reader("reader", mount=mount)
    cluster.wait_for_progress(ingest, [reader], commit_count=4)

    held = HeldSnapshot(cluster, "holder", start_skewed_mount(cluster, "holder", -3 * sign))
    mount = start_skewed_mount(cluster, "second", -9 * sign, writer=True)
    ingest = cluster.start_writer("second", mount=mount)
    cluster.wait_for_progress(ingest, [reader], commit_count=5)
    environment = cluster.store.get_environment("gc") | build_clock_environment(11 * sign)
    result = run_pailfs("gc", cluster.url, environment=environment)
    assert result.returncode == 0, result.stderr
    assert held.read_all_data()
    held.release_snapshot()

    cluster.stop_processes(ingest.process, reader)
    cluster.wait_for_space_bound()
    cluster.check_promises()
