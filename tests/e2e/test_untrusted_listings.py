"""Nothing is collected, created or rebuilt on the basis of a listing that omits objects."""

import os

import pytest

from e2e.commands import export_files, import_generated_file, run_expecting_error, run_successfully
from e2e.support import write_file

pytestmark = [pytest.mark.requires("minio"), pytest.mark.without_history]


@pytest.fixture(autouse=True)
def select_minio(isolate_environment, monkeypatch):
    """MinIO lists nothing under `a/` while an object has the key `a`."""
    monkeypatch.setenv("PAILFS_TEST_STORE", "minio")


@pytest.fixture
def snapshot_files(url, start_mount, tmp_path):
    """The files of the snapshot `old`, which alone protects their objects."""
    content = import_generated_file(url, tmp_path, 8)
    run_successfully("snapshot", "create", url, "old")
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "x.duckdb", os.urandom(1000))
    mount.unmount()
    return {"x.duckdb": content}


def test_hidden_records_stop_collection(store, url, snapshot_files, start_mount, tmp_path):
    for directory in ("snapshots", "leases", "history"):
        store.put_object(f"volume/{directory}", b"of another program")
        assert f"under URL/{directory}/" in run_expecting_error("gc", url)
        start_mount(directory, writer=True).unmount()
        store.delete_object(f"volume/{directory}")
    run_successfully("gc", url)
    assert export_files(url, tmp_path / "out", "--snapshot=old") == snapshot_files


def test_hidden_volume_is_neither_replaced_nor_rebuilt(store, url, snapshot_files, tmp_path):
    store.delete_object("volume/manifest")
    for key in ("volume", "volume/logs"):
        store.put_object(key, b"of another program")
        run_expecting_error("import", tmp_path / "x.duckdb", url)
        assert "does not list" in run_expecting_error("restore", url, "old")
        store.delete_object(key)
    run_successfully("restore", url, "old")
    assert export_files(url, tmp_path / "out") == snapshot_files


def test_snapshot_that_the_listing_lacks_is_not_created(store, url, tmp_path):
    import_generated_file(url, tmp_path, 1)
    assert "does not list" in run_expecting_error("snapshot", "create", url, "a\ufffeb")
    store.put_object("volume/snapshots", b"of another program")
    assert "does not list" in run_expecting_error("snapshot", "create", url, "hidden")
    store.delete_object("volume/snapshots")
    assert run_successfully("snapshot", "list", url) == ""
    run_successfully("gc", url)
