"""A reader advances, never goes backward, and keeps each open snapshot fixed."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import pailfs
from e2e.support import (
    FRESHNESS_BOUND_SECONDS,
    count_open_snapshots,
    count_rows,
    get_daemon_pid,
    get_extension_status,
    wait_until,
)
from testkit.mount import pause_process

# An outage is reported once no poll has succeeded for this long.
OUTAGE_MIN_DURATION_SECONDS = 3


def test_results_stay_valid_while_the_reader_advances(writer, open_reader):
    writer.execute("INSERT INTO items FROM range(1, 500_000)")
    reader = open_reader()
    result = reader.execute("SELECT id FROM items")
    relation = reader.sql("SELECT count(*) FROM items")
    batches = reader.sql("SELECT id FROM items").to_arrow_reader(1000)
    assert result.fetchone() == (0,)
    for remaining_count in (2, 1):
        writer.execute("DELETE FROM items WHERE id >= ?", [remaining_count]).checkpoint()
        wait_until(lambda expected=remaining_count: count_rows(reader) == expected)
    assert len(result.fetchall()) == 499_999
    assert relation.fetchall() == [(500_000,)]
    assert batches.read_all().num_rows == 500_000


def test_snapshot_is_fixed_across_checkpoints_that_reuse_its_blocks(writer, open_reader):
    rewrite = "CREATE OR REPLACE TABLE items AS SELECT hash(range + ?) AS id FROM range(1_000_000)"
    checksum = "SELECT bit_xor(id) FROM items"
    blocks = "SELECT DISTINCT block_id FROM pragma_storage_info('items') WHERE block_id >= 0"
    expected = writer.execute(rewrite, [0]).checkpoint().execute(checksum).fetchall()
    original_blocks = set(writer.execute(blocks).fetchall())
    # Each reader has its own instance, so each cursor reads the blocks for the first time.
    cursors = [open_reader().cursor() for _ in range(5)]
    reused_blocks = set()
    for generation, cursor in enumerate(cursors, start=1):
        writer.execute(rewrite, [generation]).checkpoint()
        reused_blocks |= original_blocks & set(writer.execute(blocks).fetchall())
        newest = open_reader().execute(checksum).fetchall()
        assert newest == writer.execute(checksum).fetchall() != expected
        assert cursor.execute(checksum).fetchall() == expected
    assert reused_blocks


def test_threads_never_see_an_older_or_partial_commit(writer, open_reader):
    reader = open_reader()
    commit_count = 25
    observations = [(0, 0)]
    has_failed = threading.Event()

    def query_until_last_commit():
        row_count = 0
        while row_count < 1 + 100 * commit_count and not has_failed.is_set():
            earlier_version, earlier_row_count = observations[-1]
            cursor = reader.execute("SELECT count(*), max(id) FROM items")
            row_count, max_id = cursor.fetchone()
            assert (row_count % 100, max_id) == (1, row_count - 1)
            assert cursor.version >= earlier_version and row_count >= earlier_row_count
            observations.append((cursor.version, row_count))

    with ThreadPoolExecutor(6) as executor:
        futures = [executor.submit(query_until_last_commit) for _ in range(6)]
        try:
            for index in range(commit_count):
                writer.execute(
                    "INSERT INTO items SELECT 1 + ? + range FROM range(100)", [index * 100]
                )
                reader.cursor(min_version=writer.version).close()
            for future in futures:
                future.result(timeout=60)
        finally:
            has_failed.set()
    assert len(set(observations)) == len(dict(observations)) > 3


def test_min_version_reads_own_writes(writer, open_writer, open_reader):
    reader = open_reader()
    for index in range(1, 6):
        writer.execute("INSERT INTO items VALUES (?)", [index])
        assert count_rows(reader, min_version=writer.version) == index + 1
    assert count_rows(reader, min_version=writer.checkpoint().version) == 6
    assert count_rows(reader, min_version=open_writer().version) == 6
    with pytest.raises(pailfs.StaleSnapshotError, match="min_version=1000000"):
        reader.cursor(min_version=1_000_000)


def test_zero_max_staleness_sees_every_earlier_commit(writer, open_reader):
    reader = open_reader(max_staleness=0)
    for index in range(1, 6):
        writer.execute("INSERT INTO items VALUES (?)", [index])
        assert count_rows(reader) == index + 1


def test_request_does_not_access_the_mount(writer, open_reader):
    reader = open_reader()
    pid = get_daemon_pid(reader)
    assert count_rows(reader) == 1
    with ThreadPoolExecutor(1) as executor:
        pause_process(pid)
        try:
            assert executor.submit(count_rows, reader).result(timeout=10) == 1
        finally:
            os.kill(pid, signal.SIGCONT)


def test_request_waits_for_a_paused_mount(writer, open_reader):
    reader = open_reader(idle_timeout=60)
    pid = get_daemon_pid(reader)
    assert count_rows(reader) == 1
    with ThreadPoolExecutor(1) as executor:
        pause_process(pid)
        try:
            writer.execute("INSERT INTO items VALUES (1)")
            time.sleep(FRESHNESS_BOUND_SECONDS)
            future = executor.submit(count_rows, reader)
            time.sleep(1)
        finally:
            os.kill(pid, signal.SIGCONT)
        assert future.result(timeout=60) == 2


def test_first_request_after_a_process_pause_is_fresh(writer, start_python):
    process = start_python("""
        reader = pailfs.open_reader(url, idle_timeout=60)
        for _ in sys.stdin:
            print(count_rows(reader))
    """)
    process.send_line()
    assert process.read_line() == "1"
    pause_process(process.pid)
    writer.execute("INSERT INTO items VALUES (1)")
    time.sleep(FRESHNESS_BOUND_SECONDS)
    process.send_line()
    process.send_signal(signal.SIGCONT)
    assert process.read_line() == "2"


def test_idle_reader_holds_nothing_and_resumes_at_the_newest_snapshot(writer, open_reader):
    reader = open_reader(idle_timeout=1)
    pid = get_daemon_pid(reader)
    wait_until(lambda: count_open_snapshots(pid) == 0)
    for index in range(1, 4):
        time.sleep(1)
        writer.execute("INSERT INTO items VALUES (?)", [index])
    assert count_open_snapshots(pid) == 0
    assert count_rows(reader) == 4


def test_snapshots_open_in_the_background_and_close_after_their_last_cursor(writer, open_reader):
    reader = open_reader()
    pid = get_daemon_pid(reader)
    old_cursor = reader.cursor()
    writer.execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: count_rows(reader) == 2)
    assert count_open_snapshots(pid) >= 2
    assert count_rows(old_cursor) == 1
    old_cursor.close()
    wait_until(lambda: count_rows(reader) == 2 and count_open_snapshots(pid) == 1)


def test_outage_serves_the_old_snapshot_unless_max_staleness_forbids(store, writer, open_reader):
    reader = open_reader()
    assert count_rows(reader) == 1
    with store.add_rule("reset", client="reader"):
        writer.execute("INSERT INTO items VALUES (1)")
        wait_until(lambda: reader.cursor().staleness > FRESHNESS_BOUND_SECONDS + 1)
        assert count_rows(reader) == count_rows(reader, max_staleness=600) == 1
        with pytest.raises(pailfs.StaleSnapshotError, match=r"unreachable.*max_staleness=10"):
            reader.cursor(max_staleness=10)
        with pytest.raises(pailfs.StaleSnapshotError, match="unreachable"):
            reader.cursor(min_version=writer.version)
    wait_until(lambda: count_rows(reader) == 2)
    assert reader.cursor().staleness < FRESHNESS_BOUND_SECONDS


def test_min_version_polls_as_soon_as_an_outage_ends(store, writer, open_reader):
    reader = open_reader()
    with store.add_rule("reset", client="reader"):
        writer.execute("INSERT INTO items VALUES (1)")
        wait_until(lambda: reader.cursor().staleness > OUTAGE_MIN_DURATION_SECONDS + 1)
        with pytest.raises(pailfs.StaleSnapshotError, match="unreachable"):
            reader.cursor(min_version=writer.version)
    assert count_rows(reader, min_version=writer.version) == 2


def test_min_version_waits_through_a_burst_of_store_errors(store, writer, open_reader):
    reader = open_reader()
    writer.execute("INSERT INTO items VALUES (1)")
    reader.cursor(max_staleness=0).close()
    with store.add_rule("error", client="reader", key_contains="manifest", count=3) as rule:
        writer.execute("INSERT INTO items VALUES (2)")
        assert count_rows(reader, min_version=writer.version) == 3
        rule.wait_until_triggered(3)


def test_commits_and_checkpoints_advance_one_instance(writer, open_reader):
    reader = open_reader()
    reader.execute("CREATE MACRO memory.get_marker() AS 7")
    for index, statement in enumerate(["SELECT 1", "SELECT 1", "CHECKPOINT"] * 2, start=1):
        writer.execute("INSERT INTO items VALUES (?)", [index]).execute(statement)
        query = "SELECT count(*), get_marker() FROM items"
        assert reader.execute(query, min_version=writer.version).fetchall() == [(index + 1, 7)]
    assert get_extension_status(reader)["reader"]["replay_count"] > 0


def test_new_reader_polls_although_its_daemon_has_a_snapshot(store, writer, open_reader):
    pid = get_daemon_pid(open_reader(idle_timeout=0.1))
    wait_until(lambda: count_open_snapshots(pid) == 0)
    with ThreadPoolExecutor(1) as executor:
        with store.add_rule("pause", client="reader", key_contains="manifest") as rule:
            writer.execute("INSERT INTO items VALUES (1)")
            future = executor.submit(open_reader)
            rule.wait_until_triggered()
        reader = future.result()
    assert (count_rows(reader), get_daemon_pid(reader)) == (2, pid)
