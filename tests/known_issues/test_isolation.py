"""Queries, readers and volumes that affect an unrelated one."""

import resource
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from e2e.commands import run_successfully
from e2e.support import wait_until
from e2e.test_daemon_bounds import FIXED_MEMORY_MIB, get_peak_memory_mib
from e2e.test_many_volumes import SMALL_MEMORY, create_tenants, run_in_parallel  # noqa: F401
from extension.attachments import fetch_row
from extension.test_other_volumes import fence_writer
from known_issues.symptoms import (
    KNOWN_ISSUE,
    report_matching_error,
    report_symptom_if,
)

pytestmark = KNOWN_ISSUE


def test_fenced_default_database_does_not_fail_a_method_call_on_another_volume(
    attach, url, tmp_path
):
    writer = attach("writer", writer=True).execute(f"""
        ATTACH 'pailfs:{url}-other?cache_directory={tmp_path}/other' AS other (writer true);
        CREATE TABLE items (id INT); CREATE TABLE other.users AS SELECT 'a' AS name
    """)
    fence_writer(attach, writer)
    assert fetch_row(writer, "SELECT upper(name) FROM other.users") == ("A",)
    with report_matching_error("writer fenced"):
        assert fetch_row(writer, "SELECT name.upper() FROM other.users") == ("A",)


@pytest.mark.emulator_only
def test_slow_downloads_of_many_volumes_stay_within_the_memory_limit(store, create_tenants):  # noqa: F811
    writers = create_tenants("writers", writer=True)
    writers.attach_volume("parent")
    writers.execute("CREATE TABLE parent.items AS SELECT hash(range) AS id FROM range(300_000)")
    # A reader prefetches the last checkpoints' blocks, which must not be those of `items`.
    for index in range(4):
        writers.execute(f"CREATE TABLE parent.small_{index} AS SELECT 1; CHECKPOINT parent")
    readers = create_tenants("readers", mount_options=SMALL_MEMORY)

    def attach_branch(name):
        run_successfully("branch", "create", store.get_url("parent"), store.get_url(name))
        readers.attach_volume(name, idle_timeout=3600, dormancy_timeout="inf")

    names = [f"tenant_{index}" for index in range(100)]
    run_in_parallel(attach_branch, names)
    [pid] = readers.list_daemon_pids(names)
    # Each scan's download of about 2 MiB takes 4 s, so all of them are in memory at once.
    store.set_network(bandwidth=500_000)
    query = "SELECT count_if(id = hash(rowid)) FROM {}.items"
    with ThreadPoolExecutor(len(names)) as pool:
        with store.add_rule("pause", method="GET", key_contains="parent/logs") as rule:
            results = pool.map(lambda name: readers.execute(query.format(name)), names)
            rule.wait_until_triggered(len(names), timeout=60)
        assert list(results) == [[(300_000,)]] * len(names)
    peak_mib = get_peak_memory_mib(pid)
    report_symptom_if(peak_mib > 16 * 3 // 2 + FIXED_MEMORY_MIB, f"the daemon took {peak_mib} MiB")


@pytest.mark.emulator_only
def test_instance_closes_its_readers_at_the_same_time(store, create_tenants, tmp_path):  # noqa: F811
    writers, readers = create_tenants("writers", writer=True), create_tenants("readers")
    names, log_path = "abc", tmp_path / "readers/logs/daemon.log"
    for name in names:
        writers.create_volume(name)
        readers.attach_volume(name)
    # Each reader's close waits 1 s for the release of its lease.
    with store.add_rule("pause"):
        started_at = time.monotonic()
        readers.connection.close()
        # A thread that still has a reference to the instance closes it instead.
        wait_until(lambda: log_path.read_text().count(": stopped") == len(names))
        seconds = time.monotonic() - started_at
    report_symptom_if(seconds >= len(names), f"the close took {seconds:.1f} s")


@pytest.mark.emulator_only
def test_polls_without_replies_stay_within_the_descriptors(store, create_tenants):  # noqa: F811
    writers, readers = create_tenants("writers", writer=True), create_tenants("readers")
    names, limit = "abcdefgh", 110
    for name in names:
        writers.create_volume(name)
        readers.attach_volume(name, idle_timeout=3600, dormancy_timeout="inf")
    [pid] = readers.list_daemon_pids(names)
    resource.prlimit(pid, resource.RLIMIT_NOFILE, (limit, limit))
    with store.add_rule("pause", method="GET"):
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            descriptor_count = len(list(Path(f"/proc/{pid}/fd").iterdir()))
            report_symptom_if(descriptor_count >= limit, f"the daemon has all {limit} descriptors")
            time.sleep(0.05)
