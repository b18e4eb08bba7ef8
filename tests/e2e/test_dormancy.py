"""Unused volumes become dormant, and keep the guarantees when they wake."""

import json
import re

import duckdb
import pytest

import pailfs
from e2e.commands import run_expecting_error, run_successfully
from e2e.daemons import create_unique_url, find_daemon, kill_daemons  # noqa: F401
from e2e.support import count_rows, get_extension_status, wait_for_requests, wait_until
from testkit.mount import run_pailfs
from testkit.programs import get_last_format_2_binary

OPTIONS = {"dormancy_timeout": 1}
# A dormant reader releases its lease once a sixth of this duration has passed.
SHORT_LEASE = ["--lease-duration=12s"]


def get_daemon_status(url, role):
    return find_daemon(url, role)[1]


def wait_until_dormant(url, role):
    socket, _ = find_daemon(url, role)
    wait_until(lambda: json.loads(run_successfully("status", socket, "--json"))["dormant"])


def list_reader_leases(url):
    leases = json.loads(run_successfully("status", url, "--json"))["leases"]
    return [lease for lease in leases if not lease["is_writer"]]


@pytest.fixture
def open_dormant_reader(open_reader, writer, url):
    def open_and_wait(**arguments):
        reader = open_reader(idle_timeout=0.1, attach_options=OPTIONS, **arguments)
        assert count_rows(reader) == 1
        wait_until_dormant(url, "reader")
        return reader

    return open_and_wait


@pytest.fixture
def dormant_writer(open_writer, url):
    # The timeout makes it poll for a standby's request each 3 s.
    writer = open_writer(attach_options={"dormancy_timeout": 9})
    writer.execute("CREATE TABLE items (id BIGINT PRIMARY KEY); INSERT INTO items VALUES (0)")
    wait_until_dormant(url, "writer")
    return writer


def test_dormant_reader_sends_no_request_and_wakes_on_the_newest_commit(
    open_dormant_reader, writer, store, url
):
    reader = open_dormant_reader(mount_options=SHORT_LEASE)
    wait_until(lambda: store.count_requests(client="reader", operation="DeleteObjects"))
    assert not list_reader_leases(url)
    status = get_daemon_status(url, "reader")
    assert (status["state"], status["staleness_seconds"]) == ("ok", None)
    request_count = store.count_requests(client="reader")
    writer.execute("INSERT INTO items VALUES (1); CHECKPOINT")
    # These polls of the writer outlast the 10 s between those of an idle reader.
    wait_for_requests(store, 20, client="default", operation="GetObject")
    assert store.count_requests(client="reader") == request_count
    with reader.cursor() as cursor:
        assert count_rows(cursor) == 2
        assert len(list_reader_leases(url)) == 1


def test_open_cursor_prevents_dormancy(open_reader, writer, store, url):
    reader = open_reader(idle_timeout=0.1, attach_options=OPTIONS, mount_options=SHORT_LEASE)
    with reader.cursor() as cursor:
        wait_for_requests(store, 8, client="reader", operation="PutObject", key_contains="leases/")
        assert not get_daemon_status(url, "reader")["dormant"]
        # The snapshot expires 14 s after this commit, so no wait may follow.
        writer.execute("INSERT INTO items VALUES (1); CHECKPOINT")
        assert count_rows(cursor) == 1
    wait_until_dormant(url, "reader")


def test_dormant_reader_closes_its_replicas_and_survives_its_daemon(
    open_dormant_reader, writer, url
):
    reader = open_dormant_reader()

    def list_replica_counts():
        readers = get_daemon_status(url, "reader")["readers"]
        return [report["replica_count"] for report in readers.values()]

    wait_until(lambda: list_replica_counts() == [0])
    kill_daemons(url, "reader")
    writer.execute("INSERT INTO items VALUES (1)")
    with reader.cursor() as cursor:
        assert count_rows(cursor) == 2
        assert get_extension_status(cursor)["reader"]["replica_count"] >= 1


def test_dormant_writer_counts_as_active_and_commits(dormant_writer, url, open_writer, tmp_path):
    with pytest.raises(pailfs.WriterActiveError):
        open_writer(if_active="error", cache_directory=tmp_path / "second")
    dormant_writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(dormant_writer) == 2


def test_open_transaction_keeps_the_writer_awake(open_writer, store, url):
    writer = open_writer(attach_options=OPTIONS)
    writer.execute("CREATE TABLE items (id BIGINT); BEGIN; INSERT INTO items VALUES (0)")
    # Without the transaction, the writer is dormant after about 8 of its polls of 1 s.
    wait_for_requests(store, 20, operation="GetObject")
    assert not get_daemon_status(url, "writer")["dormant"]
    writer.execute("COMMIT")
    wait_until_dormant(url, "writer")


def test_delete_refuses_the_volume_of_a_dormant_writer(dormant_writer, url):
    assert "has it open" in run_expecting_error("delete", url, "--yes")
    assert count_rows(dormant_writer) == 1


@pytest.mark.requires("last-format-2-release")
@pytest.mark.parametrize(
    "cause", [pytest.param("has it open", marks=pytest.mark.format_2), "format-3"]
)
def test_delete_of_an_earlier_release_refuses_too(open_writer, url, cause):
    # That release waits for 6 s, and a third of this timeout is more.
    writer = open_writer(attach_options={"dormancy_timeout": 24})
    writer.execute("CREATE TABLE items AS SELECT 0 AS id")
    wait_until_dormant(url, "writer")
    result = run_pailfs("delete", url, "--yes", binary=get_last_format_2_binary())
    assert result.returncode == 1 and cause in result.stderr, result
    assert count_rows(writer) == 1


def test_dormant_writer_applies_a_lower_retention(open_writer, store, url):
    # The rounds of a dormant writer that has no reason for one are 120 s apart.
    writer = open_writer(attach_options=OPTIONS, mount_options=["--maintenance-interval=1s"])
    writer.execute("CREATE TABLE items AS SELECT 0 AS id")
    wait_until(lambda: any("/history/" in key for key in store.list_objects()))
    wait_until_dormant(url, "writer")
    run_successfully("retention", url, "0")
    wait_until(lambda: not any("/history/" in key for key in store.list_objects()))
    assert get_daemon_status(url, "writer")["dormant"]


def test_dormant_writer_collects_what_a_lease_has_protected(open_writer, open_reader, store, url):
    # Its rare rounds are 120 s apart.
    writer = open_writer(attach_options=OPTIONS, mount_options=["--maintenance-interval=1s"])
    run_successfully("retention", url, "0s")
    load = "CREATE OR REPLACE TABLE items AS SELECT random() FROM range(500000); CHECKPOINT"
    writer.execute(load)
    large_keys = {key for key, size in store.list_objects().items() if size > 1_000_000}
    reader = open_reader()
    with reader.cursor():
        # The second of these overwrites the blocks of the first load.
        writer.execute(f"{load}; {load}")
        wait_until_dormant(url, "writer")
        assert large_keys
        assert large_keys <= store.list_objects().keys()
        reader.close()
    wait_until(lambda: large_keys.isdisjoint(store.list_objects()))
    assert get_daemon_status(url, "writer")["dormant"]


def test_standby_waits_for_the_poll_interval_of_a_dormant_writer(
    dormant_writer, store, url, open_writer
):
    kill_daemons(url, "writer")
    store.reset_counters()
    assert count_rows(open_writer(if_active="error")) == 1
    # Each poll adds at most 0.75 s to the silence, whose limit is 6 s without dormancy.
    assert store.count_requests(operation="GetObject", key_contains="/heartbeat") >= (6 + 3) / 0.75


def test_fenced_dormant_writer_commits_nothing(dormant_writer, url, start_python, open_reader):
    successor = start_python("pailfs.open_writer(url).close(); print('closed')")
    assert successor.read_line() == "closed"
    with pytest.raises(duckdb.Error, match="fenced"):
        dormant_writer.execute("INSERT INTO items VALUES (1)")
    assert count_rows(open_reader()) == 1


def test_infinite_timeout_is_accepted(open_writer, open_reader):
    options = {"dormancy_timeout": "inf"}
    open_writer(attach_options=options).execute("CREATE TABLE items AS SELECT 1")
    assert count_rows(open_reader(attach_options=options)) == 1


def test_reader_without_a_lease_names_the_outage_and_recovers(open_dormant_reader, store, url):
    reader = open_dormant_reader(mount_options=SHORT_LEASE)
    wait_until(lambda: not list_reader_leases(url))
    lease_puts = {"operation": "PutObject", "key_contains": "leases/", "status": 200}
    put_count = store.count_requests(client="reader", **lease_puts)
    with store.add_rule("error", client="reader"):
        assert count_rows(reader) == 1
        with pytest.raises(pailfs.StaleSnapshotError, match="the bucket is unreachable"):
            count_rows(reader, max_staleness=1)
        status = get_extension_status(reader)["daemon"]
        assert re.search("after dormancy_timeout.*unreachable", status["error"])
    wait_until(lambda: store.count_requests(client="reader", **lease_puts) > put_count)
