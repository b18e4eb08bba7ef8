"""Collection continues on a store that is slow, is full, or whose clock has stepped backward."""

import json
import os
import time

import pytest

from e2e.commands import (
    export_files,
    generate_database_bytes,
    get_status,
    import_generated_file,
    list_log_keys,
    run_successfully,
)
from e2e.support import wait_until, write_file

pytestmark = pytest.mark.without_history

WRITER_OPTIONS = ["--maintenance-interval=1s"]


def store_orphans(store, url, tmp_path, object_count):
    """Creates a volume with `object_count` orphans, and returns their keys."""
    import_generated_file(url, tmp_path, 1)
    run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    prefix = list_log_keys(store)[0][:-4]
    keys = {f"{prefix}{1000 + index}" for index in range(object_count)}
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


def store_restore_points(url, tmp_path, retention):
    """Stores three restore points with different content, and then sets the retention."""
    import_generated_file(url, tmp_path, 8)
    run_successfully("retention", url, "24h")
    for seed in (1, 2, 3):
        (tmp_path / "x.duckdb").write_bytes(generate_database_bytes(8, seed))
        run_successfully("import", tmp_path / "x.duckdb", url, "--replace")
    run_successfully("retention", url, retention)


@pytest.mark.parametrize(("retention", "point_count"), [("0s", 0), ("1s", 1)])
def test_gc_expires_the_history_in_a_full_store(store, url, tmp_path, retention, point_count):
    store_restore_points(url, tmp_path, "24h")
    # This round starts the ages, which exceed 1 s once the probe has been refused for 30 s.
    run_successfully("gc", url)
    run_successfully("retention", url, retention)
    stored_bytes = store.get_usage().stored_bytes
    with store.add_rule("error", method="PUT"):
        run_successfully("gc", url)
    assert len(run_successfully("history", url).splitlines()) == point_count
    assert store.get_usage().stored_bytes < stored_bytes / 2
    assert export_files(url, tmp_path / "out") == {"x.duckdb": generate_database_bytes(8, 3)}


def test_dry_run_reports_the_history_that_gc_waits_for(store, url, tmp_path):
    store_restore_points(url, tmp_path, "2s")
    store.delete_object("volume/history-summary")
    # The listed time of a restore point can be one second later than its PUT.
    time.sleep(3)
    preview = json.loads(run_successfully("gc", url, "--dry-run", "--json"))
    assert json.loads(run_successfully("gc", url, "--json")) == preview
    assert preview["restore_points"] >= 2 and preview["retired_objects"] > 0
