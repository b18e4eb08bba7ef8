"""Readers answer from their caches in an outage that outlasts their lease, and then catch up."""

import json
import os
import time
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import duckdb
import pytest

import pailfs
from e2e.commands import generate_database_bytes, get_status, run_successfully
from e2e.support import (
    FRESHNESS_BOUND_SECONDS,
    count_rows,
    find_daemons,
    get_daemon_pid,
    wait_for_requests,
    wait_until,
)
from e2e.test_dormancy import list_reader_leases
from extension.attachments import create_attach_function, fetch_row, kill_process  # noqa: F401
from extension.clients import BASE_CONFIG
from zinfandel.process import find_daemon_socket

pytestmark = pytest.mark.without_history

LEASE_SECONDS = 6
SHORT_LEASE = f"--lease-duration={LEASE_SECONDS}s"
CACHED_ROW_COUNT = 100_000
# These rows fill several log objects.
UNCACHED_ROW_COUNT = 2_000_000
# The filter needs every value, so no statistic can answer these.
SELECT_GENERATIONS = "SELECT DISTINCT generation FROM {0} WHERE value = hash(id, generation, '{0}')"
SELECT_CACHED = SELECT_GENERATIONS.format("cached")
SELECT_UNCACHED = SELECT_GENERATIONS.format("uncached")


@pytest.fixture
def pool(store, cleanup):
    """Ends the store's faults and joins its threads before `cleanup` closes their connections."""
    with ThreadPoolExecutor() as executor:
        yield executor
        store.release_all_rules()


def load_generation(writer, generation, table="cached", row_count=CACHED_ROW_COUNT):
    """The tables share no block, since a read joins any running download of the same content."""
    value = f"hash(range, {generation}, '{table}')"
    columns = f"range AS id, {generation} AS generation, {value} AS value"
    writer.execute(f"CREATE OR REPLACE TABLE {table} AS SELECT {columns} FROM range({row_count})")
    writer.execute("CHECKPOINT")


def query_mount(mount, query):
    with duckdb.connect(config=BASE_CONFIG) as connection:
        [path] = mount.latest.resolve().glob("*.duckdb")
        connection.execute(f"ATTACH '{path}' AS db (READ_ONLY); USE db")
        return connection.execute(query).fetchall()


def wait_for_daemon(daemon_pid, condition):
    """Waits until `condition` accepts the daemon's status, which is no use of the volume."""
    wait_until(lambda: condition(get_status(find_daemon_socket(daemon_pid))))


def is_reader_idle(status):
    return [report["staleness_seconds"] for report in status["readers"].values()] == [None]


def is_reader_dormant(status):
    replica_counts = [report["replica_count"] for report in status["readers"].values()]
    return status["dormant"] and replica_counts == [0]


def read_freshness(mount):
    return json.loads((mount.mountpoint / "freshness.json").read_bytes())


class Dashboard:
    """Queries through `interface`, as the store client `reader`."""

    def __init__(self, request, interface):
        self.mount = self.connection = None
        if interface == "mount":
            self.mount = request.getfixturevalue("start_mount")("reader", options=[SHORT_LEASE])
        elif interface == "python":
            self.connection = request.getfixturevalue("open_reader")(mount_options=[SHORT_LEASE])
        else:
            self.connection = request.getfixturevalue("attach")("reader", mount_options=SHORT_LEASE)

    def fetch_rows(self, query):
        if self.mount:
            return query_mount(self.mount, query)
        return self.connection.execute(query).fetchall()

    def find_status_target(self):
        if self.mount:
            return self.mount.mountpoint
        return find_daemon_socket(get_daemon_pid(self.connection))

    def get_staleness(self):
        if self.mount:
            return min(read_freshness(self.mount)["staleness_seconds"].values())
        return self.fetch_rows("SELECT pailfs_staleness(current_database())")[0][0]


@pytest.mark.parametrize("interface", ["python", "attach", "mount"])
def test_dashboard_outlasts_the_collection_of_its_version(
    request, store, url, open_writer, interface
):
    writer = open_writer(mount_options=[SHORT_LEASE, "--maintenance-interval=1s"])
    load_generation(writer, 1, "uncached", UNCACHED_ROW_COUNT)
    uncached_key = min(key for key, size in store.list_objects().items() if size > 4_000_000)
    # No readahead may download this object, which has only rows of that table.
    store.add_rule("reset", client="reader", key_contains=uncached_key)
    load_generation(writer, 1)
    dashboard = Dashboard(request, interface)
    assert dashboard.fetch_rows(SELECT_CACHED) == [(1,)]

    def is_collected():
        assert dashboard.fetch_rows(SELECT_CACHED) == [(1,)]
        return uncached_key not in store.list_objects()

    with store.add_rule("reset", client="reader") as rule:
        rule.wait_until_triggered()
        for generation in (2, 3):
            load_generation(writer, generation, "uncached", UNCACHED_ROW_COUNT)
        load_generation(writer, 3)
        wait_until(is_collected)
        assert not list_reader_leases(url)
        assert dashboard.fetch_rows(SELECT_CACHED) == [(1,)]
        assert dashboard.get_staleness() > LEASE_SECONDS * 7 / 6
        with pytest.raises(duckdb.Error, match=r"has expired|Input/output error"):
            dashboard.fetch_rows(SELECT_UNCACHED)
        assert dashboard.fetch_rows(SELECT_CACHED) == [(1,)]
    wait_until(lambda: dashboard.fetch_rows(SELECT_CACHED) == [(3,)])
    assert dashboard.fetch_rows(SELECT_UNCACHED) == [(3,)]
    assert list_reader_leases(url)


@pytest.mark.parametrize("interface", ["python", "mount"])
def test_outage_does_not_revive_a_deleted_volume(request, store, url, writer, interface):
    load_generation(writer, 1)
    writer.close()
    dashboard = Dashboard(request, interface)
    assert dashboard.fetch_rows(SELECT_CACHED) == [(1,)]
    target = dashboard.find_status_target()
    run_successfully("delete", url, "--yes")
    wait_until(lambda: get_status(target)["state"] == "failed")
    with store.add_rule("reset", client="reader"):
        # An outage suspends the freshness bound after 10 s without a reply.
        min_staleness = get_status(target)["staleness_seconds"] + 12
        wait_until(lambda: get_status(target)["staleness_seconds"] > min_staleness)
        with pytest.raises((duckdb.Error, OSError), match=r"was deleted|Input/output error"):
            dashboard.fetch_rows(SELECT_CACHED)


def test_idle_mount_loads_the_flushed_index_of_its_used_version(store, start_mount):
    """The 200 index entries of each sync stay inline. The flush merges them into a table."""
    content = generate_database_bytes(400, chunk_bytes=16384)
    writer = start_mount("writer", writer=True, options=["--maintenance-interval=10s"])
    with store.add_rule("pause", client="writer", method="PUT", key_contains="tables/"):
        with (writer.latest / "file.duckdb").open("wb", buffering=0) as file:
            for part in (content[: len(content) // 2], content[len(content) // 2 :]):
                file.write(part)
                os.fsync(file.fileno())
        reader = start_mount("reader")
        assert (reader.latest / "file.duckdb").read_bytes() == content
        # No event shows that a reader has become idle, which takes 30 s.
        time.sleep(31)
    table_reads = {"operation": "GetObject", "key_contains": "tables/"}
    wait_until(lambda: store.count_requests(client="reader", **table_reads))
    with (
        store.add_rule("reset", client="reader"),
        (reader.latest / "file.duckdb").open("rb") as file,
    ):
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        assert file.read() == content


def test_second_process_reads_the_daemons_cache_and_max_staleness_fails(store, writer, attach):
    """Neither of the two attachments has any of the table's blocks in its own memory."""
    load_generation(writer, 1)
    first, second = (attach("reader", mount_options=SHORT_LEASE) for _ in range(2))
    strict = attach("reader", mount_options=SHORT_LEASE, max_staleness=LEASE_SECONDS)
    assert fetch_row(first, SELECT_CACHED) == (1,)
    daemon_pid = get_daemon_pid(first)
    with store.add_rule("reset", client="reader"):
        wait_for_daemon(daemon_pid, lambda status: status["lease_remaining_seconds"] == 0)
        assert fetch_row(second, SELECT_CACHED) == (1,)
        with pytest.raises(duckdb.Error, match=f"above max_staleness={LEASE_SECONDS}"):
            fetch_row(strict, SELECT_CACHED)


@pytest.mark.parametrize("action", ["reset", "black_hole"])
def test_dormant_reader_answers_from_its_last_version(store, url, writer, open_reader, action):
    """Its daemon has released the lease, and knows a checkpoint of which it has no data block."""
    load_generation(writer, 1)
    options = {"dormancy_timeout": 3}
    reader = open_reader(idle_timeout=0.1, attach_options=options, mount_options=[SHORT_LEASE])
    assert fetch_row(reader, SELECT_CACHED) == (1,)
    daemon_pid = get_daemon_pid(reader)
    # An open cursor keeps the daemon polling, and the reader does not advance it.
    with reader.cursor() as cursor:
        wait_for_daemon(daemon_pid, is_reader_idle)
        with store.add_rule("black_hole", client="reader", key_contains="logs/"):
            load_generation(writer, 2)
            wait_for_daemon(daemon_pid, lambda status: status["version"] >= writer.version)
            version = cursor.version
            cursor.close()
            wait_for_daemon(daemon_pid, lambda status: status["dormant"])
            wait_until(lambda: not list_reader_leases(url))
            with store.add_rule(action, client="reader"), reader.cursor() as stale_cursor:
                assert fetch_row(stale_cursor, SELECT_CACHED) == (1,)
                assert stale_cursor.version == version
                assert stale_cursor.staleness > options["dormancy_timeout"]
    wait_until(lambda: fetch_row(reader, SELECT_CACHED) == (2,))


@pytest.fixture
def cut_off_idle_reader(store, writer, open_reader):
    """Returns a reader whose daemon has adopted a version and cannot download its WAL.

    It has cursors on `version_count` earlier versions, of which the first has two rows.
    """

    def open_and_cut_off(action, version_count=0):
        writer.execute("CREATE TABLE texts (text TEXT)")
        reader, cursors = open_reader(idle_timeout=1), []
        for row_id in range(1, version_count + 1):
            writer.execute("INSERT INTO items VALUES (?)", [row_id])
            cursors.append(reader.cursor(min_version=writer.version))
        daemon_pid = get_daemon_pid(reader)
        wait_for_daemon(daemon_pid, is_reader_idle)
        store.add_rule(action, client="reader", key_contains="logs/")
        writer.execute("INSERT INTO texts SELECT sha256(range::TEXT) FROM range(100_000)")
        wait_for_daemon(daemon_pid, lambda status: status["version"] >= writer.version)
        store.add_rule(action, client="reader")
        return reader, cursors

    return open_and_cut_off


def test_idle_reader_answers_from_its_last_snapshot(store, cut_off_idle_reader):
    reader, _ = cut_off_idle_reader("reset")
    with pytest.raises(pailfs.StaleSnapshotError, match="above max_staleness=0"):
        reader.cursor(max_staleness=0)
    assert count_rows(reader, "texts") == 0
    store.release_all_rules()
    wait_until(lambda: count_rows(reader, "texts") == 100_000)


def test_idle_reader_starts_the_next_daemon(store, writer, open_reader, url):
    """A daemon cannot start once an outage has begun."""
    reader = open_reader(idle_timeout=0.1)
    daemon_pid = get_daemon_pid(reader)
    wait_for_daemon(daemon_pid, is_reader_idle)
    assert len(list_reader_leases(url)) == 1
    kill_process(daemon_pid)
    wait_until(lambda: len(list_reader_leases(url)) > 1)


def test_dormant_reader_starts_the_next_daemon(store, url, writer, attach, pool, tmp_path):
    reader = attach("reader", idle_timeout=0.1, dormancy_timeout=1)
    daemon_pid = get_daemon_pid(reader)
    wait_for_daemon(daemon_pid, is_reader_dormant)
    kill_process(daemon_pid)
    [next_pid] = wait_until(lambda: find_daemons(tmp_path / "reader"))
    wait_until(lambda: len(list_reader_leases(url)) > 1)
    wait_for_daemon(next_pid, is_reader_dormant)
    store.add_rule("reset", client="reader")
    assert pool.submit(count_rows, reader).result(60) == 1


def test_cursor_without_a_replica_answers(cut_off_idle_reader, pool):
    """The reader has reused that cursor's replica."""
    _, cursors = cut_off_idle_reader("reset", version_count=8)
    assert pool.submit(count_rows, cursors[0]).result(60) == 2


def test_wait_for_change_of_an_idle_reader_times_out(writer, cut_off_idle_reader, pool):
    """A silent outage shows no sooner than after 12 s."""
    reader, _ = cut_off_idle_reader("black_hole")
    assert pool.submit(reader.wait_for_change, writer.version - 1, 1).result(12) is None


def test_failed_poll_ends_the_wait_for_change_of_an_idle_reader(writer, cut_off_idle_reader):
    """Each of these waited 5 s for a poll, until the outage had lasted 12 s."""
    reader, _ = cut_off_idle_reader("reset")
    version = writer.version

    def measure_wait():
        started_at = time.monotonic()
        assert reader.wait_for_change(version, timeout=0) is None
        return time.monotonic() - started_at

    assert min(measure_wait(), measure_wait()) < 5


def test_max_staleness_fails_promptly_if_the_daemon_is_killed_in_an_outage(
    store, writer, open_reader
):
    reader = open_reader(idle_timeout=3600)
    daemon_pid = get_daemon_pid(reader)
    store.add_rule("reset", client="reader")
    with pytest.raises(pailfs.StaleSnapshotError, match="the bucket is unreachable"):
        count_rows(reader, max_staleness=0)
    kill_process(daemon_pid)
    with pytest.raises(pailfs.StaleSnapshotError, match="within 2s"):
        count_rows(reader, max_staleness=0)


def test_active_readers_answer_although_their_daemon_is_killed_in_an_outage(
    store, writer, attach, pool
):
    """One opens the volume in the next daemon, and the other joins it."""
    readers = [attach("reader", idle_timeout=3600) for _ in range(2)]
    daemon_pid = get_daemon_pid(readers[0])
    assert [count_rows(reader) for reader in readers] == [1, 1]
    with store.add_rule("reset", client="reader"):
        kill_process(daemon_pid)
        writer.execute("INSERT INTO items VALUES (1)")
        time.sleep(FRESHNESS_BOUND_SECONDS)
        assert list(pool.map(count_rows, readers, timeout=60)) == [1, 1]
    assert [count_rows(reader) for reader in readers] == [2, 2]


def test_outage_does_not_undo_the_refusal_of_the_next_daemon(store, writer, attach, pool):
    reader = attach("reader", idle_timeout=3600, mount_options=["--sync-timeout=10s"])
    daemon_pid = get_daemon_pid(reader)
    assert count_rows(reader) == 1

    def wait_for_row_count():
        while True:
            with suppress(duckdb.IOException):
                return count_rows(reader)

    with store.add_rule("error", client="reader", status=403):
        kill_process(daemon_pid)
        writer.execute("INSERT INTO items VALUES (1)")
        time.sleep(FRESHNESS_BOUND_SECONDS)
        with pytest.raises(duckdb.IOException, match="daemon failed"):
            count_rows(reader)
        outage = store.add_rule("reset", client="reader")
    with outage:
        row_count = pool.submit(wait_for_row_count)
        # No event shows that the request gets no answer. This only adds time to fail.
        wait([row_count], timeout=2 * FRESHNESS_BOUND_SECONDS)
    assert row_count.result(60) == 2


def test_throttling_of_the_next_daemon_is_no_outage(store, writer, attach, pool):
    reader = attach("reader", idle_timeout=3600)
    daemon_pid = get_daemon_pid(reader)
    with store.add_rule("error", client="reader", status=503):
        kill_process(daemon_pid)
        writer.execute("INSERT INTO items VALUES (1)")
        time.sleep(FRESHNESS_BOUND_SECONDS)
        row_count = pool.submit(count_rows, reader)
        # No event shows that the request waits. This only adds time to fail.
        wait([row_count], timeout=3)
    assert row_count.result(60) == 2


def test_max_staleness_fails_if_the_daemon_is_killed(store, attach, pool):
    attach("writer", writer=True).execute("CREATE TABLE items (id INT)")
    reader = attach("reader", max_staleness=0)
    daemon_pid = get_daemon_pid(reader)
    store.add_rule("reset", client="reader")
    kill_process(daemon_pid)
    # A request of the status waits for 30 s.
    with pytest.raises(duckdb.Error, match=r"stale snapshot.*within (10|\d)s"):
        pool.submit(fetch_row, reader, "SELECT count(*) FROM items").result(25)
    store.release_all_rules()
    wait_for_requests(store, 1, client="reader", operation="PutObject", status=200)


def test_standby_takes_over_from_a_writer_that_the_outage_has_ended(store, attach, pool, tmp_path):
    options = {"writer": True, "mount_options": [SHORT_LEASE, "--sync-timeout=3s"]}
    writer = attach("writer", **options).execute("CREATE TABLE items AS SELECT 1 AS id")
    standby = pool.submit(attach, "standby", if_active="wait", **options)
    wait_for_requests(store, 4, client="standby", key_contains="heartbeat")
    with store.add_rule("reset"):
        started_at = time.monotonic()
        with pytest.raises(duckdb.Error, match="confirmed"):
            writer.execute("INSERT INTO items VALUES (2)")
        # No event marks the end of the standby's lease.
        time.sleep(max(started_at + LEASE_SECONDS * 2 - time.monotonic(), 0))
        assert not standby.done()
        assert find_daemons(tmp_path / "standby")
    assert count_rows(standby.result(90).execute("INSERT INTO items VALUES (3)")) == 2
