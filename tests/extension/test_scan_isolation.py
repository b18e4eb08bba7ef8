"""A scan of many times the cache leaves other queries their blocks, and downloads its own once."""

import os

import pytest

from extension import clients
from testkit.instances import connect_with_extension

MEBIBYTE = 2**20
CACHE_OPTIONS = ["--cache-size=24MiB", "--memory-limit=16MiB"]
# One row group of `documents` exceeds the cache.
DOCUMENT_BYTES = 120_000 * 64 * 8
TABLES = """
    CREATE TABLE recent AS SELECT hash(range) AS value FROM range(120_000);
    CREATE TABLE documents AS
        SELECT list_transform(range(64), lambda n: hash(range * 64 + n)) AS words
        FROM range(120_000);
    CHECKPOINT"""
DASHBOARD_QUERY = "SELECT bit_xor(value) FROM recent"
SCAN_QUERY = "SELECT bit_xor(hash(words)) FROM documents"


def count_downloaded_bytes(store):
    return sum(row.response_bytes for row in store.get_counters(client="cold"))


def test_announced_scan_evicts_nothing_that_dashboards_read(store, url, tmp_path, monkeypatch):
    queries = [DASHBOARD_QUERY, SCAN_QUERY]
    with clients.open_client("python", url, tmp_path / "loader", is_writer=True) as loader:
        connection = loader.connect().execute(TABLES)
        expected_rows, expected_scan = [connection.execute(q).fetchall() for q in queries]
    monkeypatch.setenv("AWS_ENDPOINT_URL", store.get_endpoint("cold"))
    options = "&".join(f"mount_options={option}" for option in CACHE_OPTIONS)

    def attach_volume():
        connection = connect_with_extension({**clients.BASE_CONFIG, "threads": 2})
        location = f"pailfs:{url}?cache_directory={tmp_path / 'cold'}&{options}"
        return connection.execute(f"ATTACH '{location}' AS db; USE db")

    def run_dashboards():
        """Returns the downloaded bytes. A new instance has no block in DuckDB's memory."""
        with attach_volume() as connection:
            store.reset_counters()
            assert connection.execute(DASHBOARD_QUERY).fetchall() == expected_rows
            return count_downloaded_bytes(store)

    with attach_volume() as scanner:
        assert run_dashboards() > MEBIBYTE / 4
        store.reset_counters()
        assert scanner.execute(SCAN_QUERY).fetchall() == expected_scan
        assert 0.9 < count_downloaded_bytes(store) / DOCUMENT_BYTES < 1.5
        assert run_dashboards() < MEBIBYTE / 8


@pytest.mark.parametrize("read_bytes", [128 * 1024, MEBIBYTE])
def test_scan_on_a_mount_evicts_nothing_that_other_handles_read(store, start_mount, read_bytes):
    contents = {"small": os.urandom(MEBIBYTE), "large": os.urandom(64 * MEBIBYTE)}
    writer = start_mount("writer", writer=True)
    for name, content in contents.items():
        (writer.latest / name).write_bytes(content)
    writer.unmount()
    reader = start_mount("reader", options=CACHE_OPTIONS)

    def read_file(name):
        with (reader.latest / name).open("rb", buffering=0) as file:
            assert b"".join(iter(lambda: file.read(read_bytes), b"")) == contents[name]
        return reader.get_status()["cache"]["misses"]

    read_file("small")
    miss_count = read_file("large")
    assert read_file("small") == miss_count
