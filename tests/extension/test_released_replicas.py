"""Requests that must open a replica while the store fails."""

import time

import pytest

import pailfs
from e2e.support import count_open_snapshots, count_rows, get_daemon_pid, wait_until
from extension.test_reader_waits import TIMEOUT_SECONDS, pool  # noqa: F401

# ruff: noqa: F811


def test_cursors_outlast_refused_renewals(store, writer, open_reader, pool):
    """The reader has reused the replicas of the oldest cursors, and must reopen their versions."""
    reader, cursors = open_reader(mount_options=["--lease-duration=2m"]), {}
    for row_count in range(2, 10):
        writer.execute("INSERT INTO items VALUES (?)", [row_count])
        cursors[row_count] = reader.cursor(min_version=writer.version)
    with store.add_rule("error", status=403, client="reader", method="PUT"):
        time.sleep(25)
        with pytest.raises(pailfs.StaleSnapshotError, match="the lease cannot be renewed"):
            reader.cursor()
        assert [*pool.map(count_rows, cursors.values(), timeout=TIMEOUT_SECONDS)] == [*cursors]


@pytest.mark.parametrize(
    ("max_staleness", "message"), [(2, "above max_staleness=2"), (None, "from its cache")]
)
def test_idle_reader_fails_in_an_outage_and_then_advances(
    store, writer, open_reader, pool, max_staleness, message
):
    """The daemon has adopted a version whose WAL it has not downloaded."""
    writer.execute("CREATE TABLE texts (text TEXT)")
    reader = open_reader(idle_timeout=1)
    daemon_pid = get_daemon_pid(reader)
    wait_until(lambda: count_open_snapshots(daemon_pid) == 0)
    time.sleep(4)
    with store.add_rule("reset", client="reader", key_contains="logs/") as rule:
        writer.execute("INSERT INTO texts SELECT sha256(range::TEXT) FROM range(100_000)")
        rule.wait_until_triggered()
        with store.add_rule("reset", client="reader"):
            time.sleep(5)
            request = pool.submit(reader.cursor, max_staleness=max_staleness)
            with pytest.raises(pailfs.StaleSnapshotError, match=message):
                request.result(TIMEOUT_SECONDS)
    assert reader.execute("SELECT count(*) FROM texts").fetchall() == [(100_000,)]
