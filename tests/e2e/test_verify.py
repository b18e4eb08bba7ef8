"""`pailfs verify`."""

import json
import signal

import pytest

from e2e.commands import (
    CHUNK_BYTES,
    HEADER_BYTES,
    import_generated_file,
    invert_byte,
    list_log_keys,
    run_expecting_error,
    run_successfully,
    start_command,
)
from e2e.support import read_bucket, write_file
from testkit.mount import run_pailfs


def find_damage(url, *options):
    """Returns the damaged objects by their key in the bucket, and checks the exit code."""
    result = run_pailfs("verify", url, "--json", *options)
    objects = json.loads(result.stdout)["damaged_objects"]
    assert result.returncode == (1 if objects else 0), result.stderr
    return {f"volume/{entry['key']}": entry for entry in objects}


def list_affected_offsets(entry):
    """Returns the first offset of each affected chunk of x.duckdb, except the header."""
    assert {item["file"] for item in entry["affected_ranges"]} == {"x.duckdb"}
    return [
        offset
        for item in entry["affected_ranges"]
        for offset in range(max(item["start"], HEADER_BYTES), item["end"], CHUNK_BYTES)
    ]


def test_intact_volume_passes_with_coalesced_reads_and_no_change(store, url, tmp_path):
    import_generated_file(url, tmp_path, 300)
    expected_objects = read_bucket(store)
    store.reset_counters()
    report = json.loads(run_successfully("verify", url, "--json"))
    assert (report["chunk_count"], report["damaged_objects"]) == (301, [])
    rows = store.get_counters(key_contains="logs")
    assert sum(row.response_bytes for row in rows) >= 300 * CHUNK_BYTES
    assert sum(row.request_count for row in rows) < 100
    assert read_bucket(store) == expected_objects


def test_live_volume_passes_and_its_writer_is_not_fenced(url, writer):
    assert "is intact" in run_successfully("verify", url)
    writer.execute("INSERT INTO items VALUES (1)")


def test_every_damaged_object_is_named_with_its_exact_ranges(store, url, tmp_path):
    content = import_generated_file(url, tmp_path, 140)
    flipped_key, missing_key, truncated_key = list_log_keys(store)[:3]
    bodies = {key: store.get_object(key) for key in (flipped_key, missing_key, truncated_key)}
    invert_byte(store, flipped_key, 1_000_000)
    store.delete_object(missing_key)
    store.put_object(truncated_key, bodies[truncated_key][:1000])

    damage = find_damage(url)
    assert damage.keys() == bodies.keys()
    positions = {
        key: {
            offset: body.find(content[offset : offset + 64])
            for offset in range(HEADER_BYTES, len(content), CHUNK_BYTES)
        }
        for key, body in bodies.items()
    }
    for key, cause in [(missing_key, "missing"), (truncated_key, "truncated")]:
        assert cause in damage[key]["cause"]
        expected_offsets = [offset for offset, position in positions[key].items() if position >= 0]
        assert list_affected_offsets(damage[key]) == expected_offsets
    [offset] = list_affected_offsets(damage[flipped_key])
    assert 0 <= 1_000_000 - positions[flipped_key][offset] < CHUNK_BYTES

    result = run_pailfs("verify", url)
    assert result.returncode == 1
    assert all(key.removeprefix("volume/") in result.stdout for key in bodies)
    assert f'"x.duckdb", bytes {offset}..{offset + CHUNK_BYTES}' in result.stdout


def test_damaged_trailing_index_affects_no_range(store, url, tmp_path):
    import_generated_file(url, tmp_path, 40)
    key = list_log_keys(store)[0]
    invert_byte(store, key, -20)
    damage = find_damage(url)
    assert damage.keys() == {key}
    assert damage[key]["affected_ranges"] == []


def test_damaged_table_does_not_hide_other_damage(store, url, start_mount, tmp_path):
    content = import_generated_file(url, tmp_path, 300)
    old_keys, table_keys = set(list_log_keys(store)), store.list_objects("volume/tables/")
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "other", content[: 8 * CHUNK_BYTES])
    mount.close()
    log_key = next(key for key in list_log_keys(store) if key not in old_keys)
    invert_byte(store, log_key, 100_000)
    for key in table_keys:
        invert_byte(store, key, 100)

    damage = find_damage(url)
    assert {item["file"] for item in damage.pop(log_key)["affected_ranges"]} == {"other"}
    [(key, entry)] = damage.items()
    assert key in table_keys
    assert entry["affected_ranges"] == [{"file": "x.duckdb", "start": 0, "end": len(content)}]


def test_named_snapshot_is_checked_on_request(store, url, start_mount, tmp_path):
    import_generated_file(url, tmp_path, 40)
    key = list_log_keys(store)[0]
    run_successfully("snapshot", "create", url, "old")
    mount = start_mount("writer", writer=True)
    write_file(mount.latest / "x.duckdb", b"replaced")
    mount.unmount()
    store.delete_object(key)
    assert find_damage(url) == {}
    assert find_damage(url, "--snapshot=old").keys() == {key}


def test_missing_volume_and_damaged_manifest_are_errors(store, url, tmp_path):
    assert "volume does not exist" in run_expecting_error("verify", url)
    import_generated_file(url, tmp_path, 1)
    invert_byte(store, "volume/manifest", 20)
    assert "object manifest is damaged" in run_expecting_error("verify", url)


@pytest.mark.parametrize(("paused_key", "skip"), [("logs/", 2), ("manifest", 1)])
def test_interrupt_releases_the_lease(store, url, cleanup, tmp_path, paused_key, skip):
    import_generated_file(url, tmp_path, 40)
    # The second read of the manifest is the first one under the lease.
    with store.add_rule("pause", method="GET", key_contains=paused_key, skip=skip) as rule:
        process = start_command(cleanup, "verify", url)
        rule.wait_until_triggered(2)
        assert len(store.list_objects("volume/leases/")) == 1
        process.send_signal(signal.SIGINT)
    assert process.wait() == 1
    assert "interrupted" in process.stderr.read()
    assert store.list_objects("volume/leases/") == {}
