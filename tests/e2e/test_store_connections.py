"""Dead connections, and what a pause of the mount or an old outage says about the store."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import pailfs
from e2e.commands import generate_database_bytes
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until, write_file
from testkit.aws_mocks import MockServer, forward_request

PAUSE_SECONDS = FRESHNESS_BOUND_SECONDS + 5


def count_timeouts(mount):
    counters = mount.get_status()["store"]
    return counters["failed_requests"] + counters["throttled_requests"]


def publish_during_pause(writer, reader, recover_store):
    reader.pause()
    try:
        recover_store()
        write_file(writer.latest / "file", b"new")
        time.sleep(PAUSE_SECONDS)
    finally:
        reader.resume()


@pytest.fixture
def mounts(start_mount):
    writer = start_mount("writer", writer=True)
    write_file(writer.latest / "file", b"old")
    return writer, start_mount("reader")


def test_timeouts_during_a_pause_are_not_an_outage(store, mounts):
    writer, reader = mounts
    # The polls that were in flight get no reply, and later ones get a slow one.
    lost_polls = store.add_rule("black_hole", client="reader", key_contains="manifest", count=3)
    lost_polls.wait_until_triggered(3)
    publish_during_pause(
        writer, reader, lambda: store.set_network(client="reader", latency_ms=(1500, 1500))
    )
    for _ in range(20):
        assert (reader.latest / "file").read_bytes() == b"new"


def test_outage_before_a_pause_has_ended_after_it(store, mounts):
    writer, reader = mounts
    outage = store.add_rule("reset", client="reader")
    wait_until(lambda: count_timeouts(reader) >= 2)

    def recover_store():
        outage.release_requests()
        store.set_network(client="reader", latency_ms=(1500, 1500))

    publish_during_pause(writer, reader, recover_store)
    assert (reader.latest / "file").read_bytes() == b"new"


def test_silent_connections_are_replaced_before_any_request_times_out(store, mounts):
    writer, reader = mounts
    store.set_network(latency_ms=(50, 150))

    def transfer_file(seed):
        content, name = generate_database_bytes(512, seed), f"{seed}.duckdb"
        write_file(writer.latest / name, content)
        # The sync of another file can publish the name before the content.
        path = reader.latest / name
        wait_until(lambda: path.exists() and path.stat().st_size == len(content))
        assert path.read_bytes() == content

    # Fills both connection pools.
    with ThreadPoolExecutor() as pool:
        list(pool.map(transfer_file, range(2)))
    # MinIO can reset the connection of a PUT that it refuses, as in the writer's opening probe.
    earlier_counts = [count_timeouts(mount) for mount in mounts]
    for client in ("writer", "reader"):
        store.silence_connections(client)
    transfer_file(2)
    assert [count_timeouts(mount) for mount in mounts] == earlier_counts


def test_reader_leaves_a_retired_gateway(store, url, writer, cleanup, monkeypatch):
    """As after a change in DNS, the open connections get 502, and new ones reach the store."""
    # The server has one thread for each connection.
    connections, retired_connections = [], []

    def handle_request(request):
        connections.append(threading.current_thread())
        if threading.current_thread() in retired_connections:
            return 502, {}, "<html>Bad Gateway</html>"
        return forward_request(request, store.get_endpoint())

    gateway = cleanup.enter_context(MockServer(handle_request))
    monkeypatch.setenv("AWS_ENDPOINT_URL", gateway.endpoint)
    reader = cleanup.enter_context(pailfs.open_reader(url))
    retired_connections.extend(connections)
    writer.execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: count_rows(reader) == 2)


def test_sync_timeout_names_the_error_of_the_write_and_not_of_a_poll(store, start_mount):
    writer = start_mount("writer", writer=True, options=["--sync-timeout=5s"])
    # Each attempt sends its whole body again, which is no progress.
    store.add_rule("error", client="writer", method="PUT", key_contains="logs/", status=403)
    with pytest.raises(OSError, match="Input/output error"):
        write_file(writer.latest / "x.duckdb", generate_database_bytes(16))
    [line] = [line for line in writer.read_log().splitlines() if "the writer has failed" in line]
    assert "HTTP 403" in line


def test_writer_opens_although_only_the_manifest_is_blocked_for_a_while(store, open_writer):
    """MinIO blocks a key while a frozen writer's conditional PUT has not sent its body."""
    with ThreadPoolExecutor() as pool:
        with store.add_rule("pause", method="GET", key_contains="manifest") as rule:
            opening = pool.submit(open_writer)
            rule.wait_until_triggered()
            # An open that fails fast ends after 6 s.
            assert not wait([opening], timeout=8).done
        assert opening.result().execute("CREATE TABLE t AS SELECT 1").fetchall() == [(1,)]
