"""Collection continues on a store that is slow, is full, or whose clock has stepped backward."""

import os

import pytest

from e2e.commands import get_status, import_generated_file, list_log_keys, run_successfully
from e2e.support import wait_until, write_file

pytestmark = pytest.mark.without_history

WRITER_OPTIONS = ["--maintenance-interval=1s"]


def store_orphans(store, url, tmp_path, object_count):
    """Creates a volume with `object_count` orphans, and returns their keys."""
    import_generated_file(url, tmp_path, 1)
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    keys = {f"{list_log_keys(store)[0][:-4]}{1000 + index}" for index in range(object_count)}
    for key in keys:
        store.put_object(key, b"orphan")
    return keys


def test_slow_bulk_delete_completes(store, url, start_mount, tmp_path):
    keys = store_orphans(store, url, tmp_path, 300)
    with store.add_rule("delay_response", operation="DeleteObjects", delay_ms=8000) as rule:
        writer = start_mount("writer", writer=True, options=WRITER_OPTIONS)
        wait_until(lambda: "deleted orphaned objects" in writer.read_log())
    assert rule.get_status().triggered_count > 0 and keys.isdisjoint(store.list_objects())


def test_gc_needs_no_write_to_delete_garbage(store, url, tmp_path):
    keys = store_orphans(store, url, tmp_path, 1)
    with store.add_rule("error", method="PUT"):
        run_successfully("gc", url)
    assert keys.isdisjoint(store.list_objects())


def test_closing_writer_publishes_its_deletes(url, start_mount):
    for index in range(3):
        writer = start_mount(f"writer-{index}", writer=True)
        write_file(writer.latest / "data", os.urandom(2_000_000))
        writer.unmount()
    assert get_status(url)["retired_bytes"] == 0


@pytest.mark.emulator_only
def test_lease_expires_after_a_backward_step_of_the_clock(store, start_mount):
    start_mount("writer", writer=True, options=WRITER_OPTIONS)
    expected_keys = wait_until(lambda: store.list_objects("volume/leases/")).keys()
    start_mount("reader", options=["--lease-duration=3s"]).kill()
    store.set_clock_offset(-86_400)
    wait_until(lambda: store.list_objects("volume/leases/").keys() == expected_keys)
