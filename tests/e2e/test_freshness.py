"""A reader advances, never goes backward, and keeps each open snapshot fixed."""

import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from unittest.mock import Mock

import pytest

import pailfs
from e2e.support import (
    FRESHNESS_BOUND_SECONDS,
    count_rows,
    get_mount_pid,
    get_mountpoint,
    list_open_snapshots,
    wait_until,
)
from pailfs.directories import lock_path
from pailfs.errors import SnapshotReleasedError
from pailfs.freshness import OUTAGE_MIN_DURATION_SECONDS
from pailfs.snapshot import open_snapshot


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
    pid = get_mount_pid(reader)
    assert count_rows(reader) == 1
    with ThreadPoolExecutor(1) as executor:
        os.kill(pid, signal.SIGSTOP)
        try:
            assert executor.submit(count_rows, reader).result(timeout=10) == 1
        finally:
            os.kill(pid, signal.SIGCONT)


def test_request_waits_for_a_paused_mount(writer, open_reader):
    reader = open_reader(idle_timeout=60)
    pid = get_mount_pid(reader)
    assert count_rows(reader) == 1
    with ThreadPoolExecutor(1) as executor:
        os.kill(pid, signal.SIGSTOP)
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
    process.send_signal(signal.SIGSTOP)
    writer.execute("INSERT INTO items VALUES (1)")
    time.sleep(FRESHNESS_BOUND_SECONDS)
    process.send_line()
    process.send_signal(signal.SIGCONT)
    assert process.read_line() == "2"


def test_idle_reader_holds_nothing_and_resumes_at_the_newest_snapshot(writer, open_reader):
    opened_instances = []
    threads_before = set(threading.enumerate())
    reader = open_reader(idle_timeout=1, prepare_instance=lambda _: opened_instances.append(None))
    mountpoint = get_mountpoint(reader)
    wait_until(lambda: set(threading.enumerate()) <= threads_before)
    assert list_open_snapshots(mountpoint) == set()
    opened_instances.clear()
    for index in range(1, 4):
        time.sleep(1)
        writer.execute("INSERT INTO items VALUES (?)", [index])
    assert opened_instances == []
    assert count_rows(reader) == 4


def test_snapshots_open_in_the_background_and_close_after_their_last_cursor(writer, open_reader):
    threads = []
    reader = open_reader(prepare_instance=lambda _: threads.append(threading.current_thread()))
    mountpoint = get_mountpoint(reader)
    old_cursor = reader.cursor()
    writer.execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: count_rows(reader) == 2)
    assert threads[-1] is not threading.current_thread()
    new_version = reader.cursor().version
    assert list_open_snapshots(mountpoint) == {old_cursor.version, new_version}
    old_cursor.close()
    wait_until(lambda: list_open_snapshots(mountpoint) == {reader.cursor().version})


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


def test_open_of_a_snapshot_that_was_released_during_a_pause(writer, open_reader, monkeypatch):
    released_versions = []

    def open_after_release(mount, directory, *arguments):
        if not released_versions:
            released_versions.append(directory.name)
            writer.execute("INSERT INTO items VALUES (1)")
            wait_until(lambda: directory.name not in mount.read_freshness()["staleness_seconds"])
        return open_snapshot(mount, directory, *arguments)

    monkeypatch.setattr("pailfs.opener.open_snapshot", open_after_release)
    assert count_rows(open_reader()) == 2


@pytest.mark.parametrize(
    ("error", "raised_type", "attempt_count"),
    [(SnapshotReleasedError, SnapshotReleasedError, 3), (OSError, pailfs.MountError, 1)],
)
def test_only_a_transient_failure_of_an_open_is_retried_and_at_most_twice(
    writer, open_reader, monkeypatch, error, raised_type, attempt_count
):
    # Without a speculative open, each call belongs to one attempt.
    monkeypatch.setattr("pailfs.opener.SnapshotOpener.start_speculation", Mock())
    failing_open = Mock(side_effect=error("injected failure"))
    monkeypatch.setattr("pailfs.opener.open_snapshot", failing_open)
    with pytest.raises(raised_type, match="injected failure"):
        open_reader()
    assert failing_open.call_count == attempt_count


def test_advance_without_a_usable_slot_directory(writer, open_reader, monkeypatch, tmp_path):
    monkeypatch.setattr("pailfs.open_slots.list_slot_paths", lambda: [tmp_path / "missing/slot"])
    reader = open_reader()
    writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(reader, min_version=writer.version) == 2


def test_advance_waits_for_a_slot_until_the_timeout(writer, open_reader, monkeypatch, tmp_path):
    monkeypatch.setattr("pailfs.open_slots.list_slot_paths", lambda: [tmp_path])
    monkeypatch.setattr("pailfs.open_slots.TIMEOUT_SECONDS", 60.0)
    reader = open_reader()
    with lock_path(tmp_path):
        writer.execute("INSERT INTO items VALUES (1)")
        assert count_rows(open_reader(), min_version=writer.version) == 2
        time.sleep(1)
        assert count_rows(reader) == 1
    wait_until(lambda: count_rows(reader) == 2)

    monkeypatch.setattr("pailfs.open_slots.TIMEOUT_SECONDS", 0.5)
    with lock_path(tmp_path):
        writer.execute("INSERT INTO items VALUES (2)")
        assert count_rows(reader, min_version=writer.version) == 3


def test_slow_opens_overlap_and_are_served_in_order(writer, open_reader, monkeypatch):
    monkeypatch.setattr("pailfs.overlap.MIN_OVERLAP_DELAY_SECONDS", 0.0)
    monkeypatch.setattr("pailfs.overlap.has_idle_cpu", lambda: True)
    releases = {row_count: threading.Event() for row_count in (2, 3)}
    opened_row_counts = []

    def block_open(root):
        [(row_count,)] = root.execute("SELECT count(*) FROM items").fetchall()
        opened_row_counts.append(row_count)
        assert row_count not in releases or releases[row_count].wait(60)

    reader = open_reader(prepare_instance=block_open)
    assert count_rows(reader) == 1
    writer.execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: opened_row_counts == [1, 2])
    writer.execute("INSERT INTO items VALUES (2)")
    wait_until(lambda: opened_row_counts == [1, 2, 3])
    releases[2].set()
    wait_until(lambda: count_rows(reader) == 2)
    releases[3].set()
    wait_until(lambda: count_rows(reader) == 3)
    assert opened_row_counts == [1, 2, 3]


def test_large_tables_are_warmed_up_in_the_background(writer, open_reader):
    reader = open_reader(prepare_instance=lambda root: root.execute("CALL enable_logging()"))
    writer.execute("""
        BEGIN;
        CREATE SCHEMA "it's";
        CREATE TABLE "it's"."first ""one" AS FROM range(300_000);
        CREATE TABLE only_text AS SELECT range::VARCHAR FROM range(250_000);
        CREATE TABLE second AS SELECT range AS "a""b", [range], 'text' FROM range(200_000);
        INSERT INTO items VALUES (1);
        COMMIT""")
    wait_until(lambda: count_rows(reader) == 2)
    samples = reader.execute("SELECT message FROM duckdb_logs WHERE message LIKE '%(system)'")
    assert [message.split(" USING")[0] for (message,) in samples.fetchall()] == [
        '''SELECT "range" FROM "it's"."first ""one"''',
        'SELECT "a""b" FROM "main"."second"',
    ]


def test_warm_up_skips_column_metadata_above_the_block_limit(writer, open_reader):
    reader = open_reader(prepare_instance=lambda root: root.execute("CALL enable_logging()"))
    # A comment is stored as metadata, and this one fills 40 blocks.
    writer.execute(f"""
        CREATE TABLE large AS FROM range(200_000);
        CREATE TABLE padding (value INTEGER);
        COMMENT ON TABLE padding IS '{"x" * 40 * 2**18}';
        CHECKPOINT;
        INSERT INTO items VALUES (1)""")
    wait_until(lambda: count_rows(reader) == 2)
    logs = reader.execute("""SELECT message FROM duckdb_logs WHERE message LIKE '%"large"%'""")
    queries = [message for (message,) in logs.fetchall() if "duckdb_logs" not in message]
    assert queries == ['SELECT 1 FROM "main"."large" WHERE rowid = 0 LIMIT 1']


def test_new_reader_discards_a_snapshot_that_its_poll_supersedes(store, writer, open_reader):
    first_reader = open_reader(idle_timeout=0.1)
    mountpoint = get_mountpoint(first_reader)
    wait_until(lambda: not list_open_snapshots(mountpoint))
    row_counts = []

    def count_rows_and_resume_polls(connection):
        row_counts.append(count_rows(connection))
        store.release_all_rules()

    store.add_rule("pause", client="reader", key_contains="manifest")
    writer.execute("INSERT INTO items VALUES (1)")
    reader = open_reader(prepare_instance=count_rows_and_resume_polls)
    assert count_rows(reader) == 2
    assert row_counts == [1, 2]
    wait_until(lambda: list_open_snapshots(mountpoint) == {reader.cursor().version})
