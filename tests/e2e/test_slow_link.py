"""Transfers that saturate a link of 5 Mbit/s neither fail nor restart, and polls get through."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.commands import CHUNK_BYTES, export_files, generate_database_bytes, import_generated_file
from e2e.support import FRESHNESS_BOUND_SECONDS, write_file
from testkit.link import count_link_bytes, set_link_rate

LINK_MEGABITS_PER_SECOND = 5
# 24 MiB: three log objects, which take 40 s together.
CHUNK_COUNT = 96
# Headers, acknowledgements and polls add about 10%. One restarted log object would add 33%.
MAX_TRAFFIC_RATIO = 1.25


@pytest.fixture
def network_namespace(network_namespace, monkeypatch):
    # With MinIO behind the emulator, each byte would cross the limited loopback device twice.
    monkeypatch.setenv("PAILFS_TEST_STORE", "emulator")


@pytest.fixture
def store(network_namespace, store):
    return store


def test_import_sends_each_byte_once(url, tmp_path):
    set_link_rate(LINK_MEGABITS_PER_SECOND)
    content = import_generated_file(url, tmp_path, CHUNK_COUNT)
    assert count_link_bytes() < MAX_TRAFFIC_RATIO * len(content)
    set_link_rate(10_000)
    assert export_files(url, tmp_path / "export") == {"x.duckdb": content}


def test_export_receives_each_byte_once(url, tmp_path):
    content = import_generated_file(url, tmp_path, CHUNK_COUNT)
    set_link_rate(LINK_MEGABITS_PER_SECOND)
    initial_bytes = count_link_bytes()
    assert export_files(url, tmp_path / "export") == {"x.duckdb": content}
    assert count_link_bytes() - initial_bytes < MAX_TRAFFIC_RATIO * len(content)


def test_reader_receives_a_large_manifest_once(store, start_mount):
    writer, reader = start_mount("writer", writer=True), start_mount("reader")
    content = os.urandom(800_000)  # Small enough for the manifest to carry.
    reader.pause()
    write_file(writer.latest / "data", content)
    writer.pause()
    try:
        set_link_rate(1)
        store.reset_counters()
        reader.resume()
        assert (reader.mountpoint / "refresh/data").read_bytes() == content
        # Two polls can start before either has a reply.
        assert store.count_requests(client="reader", status=200, key_contains="manifest") <= 2
    finally:
        set_link_rate(10_000)
        writer.resume()


def check_commits_during(transfer, writer, reader):
    """Syncs a small file until `transfer` ends, and checks the age of each version that is read."""
    synced_at = []
    while not transfer.done():
        with (writer.latest / "counter").open("ab", buffering=0) as file:
            file.write(b"x")
            os.fsync(file.fileno())
        synced_at.append(time.monotonic())
        required_count = sum(at < synced_at[-1] - FRESHNESS_BOUND_SECONDS for at in synced_at)
        counter = reader.latest.resolve() / "counter"
        assert (counter.stat().st_size if counter.exists() else 0) >= required_count
        time.sleep(1)
    assert len(synced_at) > 1, "the first small sync waited for the whole transfer"
    for mount in (writer, reader):
        assert mount.get_status()["store"]["failed_requests"] == 0
        assert mount.get_status()["store"]["throttled_requests"] == 0


def test_sync_outlasts_its_timeout_while_it_makes_progress(start_mount, url, tmp_path):
    writer = start_mount("writer", writer=True, options=["--sync-timeout=15s"])
    reader = start_mount("reader")
    content = generate_database_bytes(CHUNK_COUNT)
    set_link_rate(LINK_MEGABITS_PER_SECOND)
    with ThreadPoolExecutor() as pool:
        upload = pool.submit(write_file, writer.latest / "x.duckdb", content)
        check_commits_during(upload, writer, reader)
        upload.result()
    set_link_rate(10_000)
    assert export_files(url, tmp_path / "export")["x.duckdb"] == content


def test_parallel_cold_reads_leave_room_for_polls(start_mount, url, tmp_path):
    content = import_generated_file(url, tmp_path, CHUNK_COUNT)
    writer, reader = start_mount("writer", writer=True), start_mount("reader")
    set_link_rate(LINK_MEGABITS_PER_SECOND)

    def read_file():
        with (reader.latest / "x.duckdb").open("rb") as file, ThreadPoolExecutor(128) as pool:
            offsets = range(0, len(content), CHUNK_BYTES)
            return b"".join(pool.map(lambda at: os.pread(file.fileno(), CHUNK_BYTES, at), offsets))

    with ThreadPoolExecutor() as pool:
        download = pool.submit(read_file)
        check_commits_during(download, writer, reader)
        assert download.result() == content
