"""Requests that must open a replica while the store fails."""

import time

import pytest

import pailfs
from e2e.commands import get_status
from e2e.support import count_rows, get_daemon_pid, wait_until
from extension.test_reader_waits import TIMEOUT_SECONDS, pool  # noqa: F401
from zinfandel.process import find_daemon_socket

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


def test_idle_reader_fails_if_no_version_is_cached(store, writer, open_reader, pool):
    """The daemon's cache is smaller than the WAL, and a dormant reader has no replica."""
    writer.execute("CREATE TABLE texts AS SELECT sha256(range::TEXT) AS text FROM range(100_000)")
    reader = open_reader(
        idle_timeout=0.1,
        attach_options={"dormancy_timeout": 1},
        mount_options=["--cache-size=0", "--memory-limit=16MiB"],
    )
    socket = find_daemon_socket(get_daemon_pid(reader))
    wait_until(
        lambda: [it["replica_count"] for it in get_status(socket)["readers"].values()] == [0]
    )
    with store.add_rule("reset", client="reader"):
        request = pool.submit(reader.cursor)
        with pytest.raises(pailfs.StaleSnapshotError, match="from its cache"):
            request.result(TIMEOUT_SECONDS)
    assert reader.execute("SELECT count(*) FROM texts").fetchall() == [(100_000,)]
