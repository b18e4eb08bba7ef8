"""Reports about fencing and conditional writes."""

import itertools
import time

import pytest

from e2e.commands import run_successfully
from e2e.support import read_bucket, wait_until, write_file
from reports.sql_client import QueryError
from reports.support import (
    FREQUENT_MAINTENANCE_OPTIONS,
    list_keys,
    wait_for_fault_or_reply,
)
from testkit.mount import Mount
from testkit.store import Store

TAKEOVER_BOUND_SECONDS = 10
BULK_ROW_COUNT = 300_000
CREATE_TABLE = "CREATE OR REPLACE TABLE items (label VARCHAR, payload UBIGINT)"

PUT_FAULTS = {
    "dropped_reply": {"action": "apply_then_drop"},
    "applied_with_500": {"action": "apply_then_error", "status": 500},
    "applied_during_retry": {"action": "apply_late", "delay_ms": 20},
    "applied_after_timeout": {"action": "pause"},
    "conflict_409": {"action": "error", "status": 409},
}


def build_insert(label, row_count):
    return f"INSERT INTO items SELECT '{label}', hash(range, '{label}') FROM range({row_count})"


def count_rows_by_label(client):
    query = "SELECT label, count(*) FROM items GROUP BY label"
    return dict(client.run_query(query))


@pytest.mark.parametrize(
    "added_counts",
    [{"old": 1}, {"old": BULK_ROW_COUNT}, {}],
    ids=["small_commit", "bulk_commit", "checkpoint"],
)
def test_collection_does_not_unfence_a_paused_writer(
    store, url, start_writer, inspect_bucket, added_counts
):
    """https://github.com/slatedb/slatedb/issues/1622"""
    statement = build_insert("old", added_counts["old"]) if added_counts else "CHECKPOINT"
    for put_index in itertools.count():
        old_name = f"old-{put_index}"
        old_mount, old_client = start_writer(old_name)
        old_client.run_query(f"{CREATE_TABLE}; {build_insert('saved', 100_000)}")
        old_keys = list_keys(store, "logs/")
        with store.add_rule("pause", client=old_name, method="PUT", skip=put_index) as rule:
            old_client.send_query(statement)
            if not wait_for_fault_or_reply(rule, old_client):
                break
            old_mount.pause()
            new_mount, new_client = start_writer(f"new-{put_index}", FREQUENT_MAINTENANCE_OPTIONS)
            inherited_counts = count_rows_by_label(new_client)
            new_client.run_query(f"{build_insert('new', 1)}; CHECKPOINT")
            wait_until(lambda keys=old_keys: keys - list_keys(store, "logs/"))
            run_successfully("gc", url)
            old_mount.resume()

        # The paused PUT can be a background upload that follows the statement's last sync.
        try:
            old_client.receive_rows()
            assert inherited_counts == {"saved": 100_000} | added_counts
        except QueryError:
            assert inherited_counts == {"saved": 100_000}
        with pytest.raises(QueryError):
            old_client.run_query(build_insert("late", 1))
        assert old_mount.get_status()["state"] == "fenced"
        new_client.run_query(build_insert("new", 1))
        assert inspect_bucket(count_rows_by_label) == inherited_counts | {"new": 2}
        for client, mount in ((old_client, old_mount), (new_client, new_mount)):
            client.terminate_abruptly()
            mount.close()
    assert put_index > 0


def test_slow_writer_takes_over_from_a_busy_writer(store, start_mount, start_python, start_client):
    """https://github.com/slatedb/slatedb/issues/1970"""
    mount = start_mount("writer-0", writer=True)
    for index in range(1, 4):
        store.set_network(client=f"writer-{index - 1}", latency_ms=(20, 30))
        store.set_network(client=f"writer-{index}", latency_ms=(100, 150))
        process = start_python(f"""
            import duckdb, itertools
            connection = duckdb.connect({str(mount.latest / "x.duckdb")!r})
            connection.execute("CREATE OR REPLACE TABLE items (id INTEGER)")
            with suppress(duckdb.Error):
                for row_count in itertools.count(1):
                    connection.execute("INSERT INTO items VALUES (?)", [row_count])
                    if row_count == 20:
                        print("busy")
            print(row_count - 1)
        """)
        assert process.read_line() == "busy"
        started_at = time.monotonic()
        mount = start_mount(f"writer-{index}", writer=True, options=FREQUENT_MAINTENANCE_OPTIONS)
        assert time.monotonic() - started_at < TAKEOVER_BOUND_SECONDS
        acknowledged_count = int(process.read_line())
        client = start_client().open_database(mount.latest)
        assert client.run_query("SELECT count(*) FROM items") == [(acknowledged_count,)]
        client.close_database()


@pytest.mark.parametrize("fault", PUT_FAULTS.values(), ids=PUT_FAULTS)
def test_ambiguous_put_neither_loses_nor_repeats_a_commit(
    store, start_writer, inspect_bucket, fault
):
    """https://github.com/slatedb/slatedb/issues/766"""
    mount, client = start_writer()
    client.run_query(CREATE_TABLE)
    expected_counts = {}
    for put_index in itertools.count():
        counts = {f"small-{put_index}": 3, f"bulk-{put_index}": BULK_ROW_COUNT}
        with store.add_rule(
            **fault, client="writer", method="PUT", skip=put_index, count=1
        ) as rule:
            for label, row_count in counts.items():
                client.run_query(build_insert(label, row_count))
            client.run_query("CHECKPOINT")
        expected_counts |= counts
        # A duplicate can end the selected PUT before that has reached its fault.
        if rule.get_status().matched_count <= put_index:
            break
        rule.wait_until_completed()
        assert inspect_bucket(count_rows_by_label) == expected_counts
    assert put_index >= 6, "the statements have 6 syncs"
    status = mount.get_status()
    assert (status["state"], status["epoch"]) == ("ok", 1)


@pytest.mark.parametrize("fault", PUT_FAULTS.values(), ids=PUT_FAULTS)
def test_ambiguous_put_does_not_fence_an_opening_writer(store, start_writer, inspect_bucket, fault):
    """https://github.com/slatedb/slatedb/issues/766, for the PUTs of creation and of a takeover."""
    for epoch, key in enumerate(["manifest", "manifest", "probes/", "leases/"], start=1):
        name = f"writer-{epoch}"
        with store.add_rule(**fault, client=name, method="PUT", key_contains=key, count=1) as rule:
            mount, client = start_writer(name)
            client.run_query(CREATE_TABLE.replace("OR REPLACE TABLE", "TABLE IF NOT EXISTS"))
            rule.wait_until_triggered()
        rule.wait_until_completed()
        client.run_query(build_insert("row", 1))
        status = mount.get_status()
        assert (status["state"], status["epoch"]) == ("ok", epoch)
        assert inspect_bucket(count_rows_by_label) == {"row": epoch}


@pytest.mark.parametrize(
    ("mode", "message"),
    [("ignore", "ignores the If-.* condition"), ("non_atomic", "does not apply .* atomically")],
)
def test_writer_refuses_a_store_with_broken_conditions(tmp_path, mode, message):
    """https://github.com/ClickHouse/ClickHouse/issues/115266"""
    with Store(kind="emulator", latency_ms=(2, 10)) as store:
        environment = store.get_environment()
        existing_url = store.get_url("existing")
        with Mount(existing_url, tmp_path / "old", writer=True, environment=environment) as mount:
            write_file(mount.latest / "file", b"saved")
            mount.unmount()
        original_objects = read_bucket(store)
        store.set_conditions(mode)
        for url in (existing_url, store.get_url("new")):
            with pytest.raises(RuntimeError, match=rf"exit code 1\):\n(?s:.*){message}"):
                Mount(url, tmp_path / url[-3:], writer=True, environment=environment).close()
        assert read_bucket(store) == original_objects
