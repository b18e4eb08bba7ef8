"""The promises on a local directory, and on servers that pailfs's authors did not write."""

import json
import os
import signal
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import pytest

import pailfs
from e2e.commands import get_status, run_expecting_error, run_successfully
from e2e.support import count_rows, find_mount_processes, get_daemon_pid, wait_until
from testkit.mount import pause_process
from testkit.other_stores import BUCKET, run_azurite, run_ceph, run_seaweedfs

SERVERS = {
    "azurite": ("az", run_azurite),
    "ceph": ("s3", run_ceph),
    "seaweedfs": ("s3", run_seaweedfs),
}
INSERT = "INSERT INTO items SELECT range, md5(range::TEXT) FROM range({}, {})"


@pytest.fixture(
    params=[
        "directory",
        pytest.param("azurite", marks=pytest.mark.requires("azurite-blob")),
        pytest.param("ceph", marks=pytest.mark.requires("ceph-mon", "ceph-osd", "radosgw")),
        pytest.param("seaweedfs", marks=pytest.mark.requires("weed")),
    ]
)
def url(request, monkeypatch, tmp_path):
    """A new volume, whose name needs escaping, in a store of its own."""
    monkeypatch.setenv("PAILFS_INITIAL_RETENTION", "0s")
    with ExitStack() as stack:
        if request.param == "directory":
            yield (tmp_path / "día 1/volume").as_uri()
        else:
            scheme, run_server = SERVERS[request.param]
            (tmp_path / "server").mkdir()
            for name, value in stack.enter_context(run_server(tmp_path / "server")).items():
                monkeypatch.setenv(name, value)
            yield f"{scheme}://{BUCKET}/día 1/volume"
        wait_until(lambda: not find_mount_processes(tmp_path))


def check_reader_follows_commits(url):
    with pailfs.open_writer(url) as writer:
        writer.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, name TEXT)")
        with pailfs.open_reader(url) as reader:
            for start, end in [(0, 10), (10, 200_000), (200_000, 200_010)]:
                writer.execute(INSERT.format(start, end))
                assert count_rows(reader, min_version=writer.version) == end


def check_stopped_writer_is_fenced(url):
    with pailfs.open_writer(url) as old_writer:
        row_count, pid = count_rows(old_writer), get_daemon_pid(old_writer)
        pause_process(pid)
        try:
            new_writer = pailfs.open_writer(url)
        finally:
            os.kill(pid, signal.SIGCONT)
        with new_writer:
            with pytest.raises(pailfs.FencedError):
                old_writer.execute(INSERT.format(-10, 0))
            assert count_rows(new_writer) == row_count


def check_one_of_racing_writers_commits(url):
    def try_open_writer(_):
        with suppress(pailfs.FencedError, pailfs.MountError):
            return stack.enter_context(pailfs.open_writer(url))

    with ExitStack() as stack, ThreadPoolExecutor() as pool:
        writers, saved_ids = filter(None, list(pool.map(try_open_writer, range(4)))), []
        for index, writer in enumerate(writers):
            with suppress(pailfs.FencedError):
                writer.execute(f"CREATE TABLE racer AS SELECT {index} AS id")
                saved_ids.append((index,))
    assert len(saved_ids) == 1
    with pailfs.open_reader(url) as reader:
        assert reader.execute("FROM racer").fetchall() == saved_ids


def check_snapshot_survives_collection(url):
    run_successfully("snapshot", "create", url, "before drop")
    with pailfs.open_writer(url) as writer:
        rows = writer.execute("SELECT count(*), max(name) FROM items").fetchall()
        writer.execute("DROP TABLE items; CHECKPOINT")
    run_successfully("gc", url)
    run_successfully("restore", url, "before drop")
    with pailfs.open_reader(url) as reader:
        assert reader.execute("SELECT count(*), max(name) FROM items").fetchall() == rows
    run_successfully("snapshot", "delete", url, "before drop")
    assert json.loads(run_successfully("snapshot", "list", url, "--json")) == []
    run_successfully("gc", url)
    run_successfully("verify", url)


def test_commits_takeovers_and_collection(url):
    """One test, because a server takes up to half a minute to start."""
    assert "the volume does not exist" in run_expecting_error("status", url)
    check_reader_follows_commits(url)
    check_stopped_writer_is_fenced(url)
    check_one_of_racing_writers_commits(url)
    check_snapshot_survives_collection(url)
    # A lease that the store did not delete would still be listed.
    wait_until(lambda: get_status(url)["leases"] == [])


@pytest.mark.parametrize(
    ("url", "message"),
    [
        ("file://relative/volume", "not an absolute path"),
        ("file://{directory}/file/volume", "Not a directory"),
        ("file://{directory}", "not empty"),
        ("file://{directory}/sales.duckdb", "looks like a database file"),
        ("az://container/volume", "AZURE_STORAGE_ACCOUNT"),
    ],
)
def test_unusable_url_names_its_cause(url, message, tmp_path):
    (tmp_path / "file").write_text("text")
    with pytest.raises(pailfs.MountError, match=message):
        pailfs.open_writer(url.format(directory=tmp_path))
