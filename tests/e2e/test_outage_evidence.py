"""Only 12 s of failed requests suspend the freshness bound, however old a reader's version is."""

import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

import pytest

import pailfs
from e2e.commands import run_expecting_error
from e2e.replication import insert_row
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until
from e2e.test_dormancy import OPTIONS, wait_until_dormant
from e2e.test_outage_end import read_version
from testkit.aws_mocks import MockServer, build_s3_error, forward_request

# A waiting request causes this many in about 2 s.
FAILED_REQUEST_COUNT = 20


def test_dormancy_is_no_outage(store, url, writer, open_reader):
    reader = open_reader(idle_timeout=0.1, attach_options=OPTIONS)
    assert count_rows(reader) == 1
    wait_until_dormant(url, "reader")
    writer.execute("INSERT INTO items VALUES (1)")
    time.sleep(FRESHNESS_BOUND_SECONDS)
    with store.add_rule("error", client="reader", count=FAILED_REQUEST_COUNT) as rule:
        assert count_rows(reader) == 2
        rule.wait_until_triggered(FAILED_REQUEST_COUNT)


def test_refresh_link_waits_through_a_short_failure(store, writer, start_mount):
    mount = start_mount("reader")
    with store.add_rule("error", client="reader") as first_rule:
        first_rule.wait_until_triggered(4)
        writer.execute("INSERT INTO items VALUES (1)")
        store.add_rule("error", client="reader", count=FAILED_REQUEST_COUNT)
    assert read_version(mount, "refresh") >= writer.version


def test_outage_does_not_restore_revoked_access(store, writer, open_reader):
    reader = open_reader()
    assert count_rows(reader) == 1
    with store.add_rule("error", client="reader", status=403) as refusal:
        refusal.wait_until_triggered(2)
        outage = store.add_rule("reset", client="reader")
    with outage:
        outage.wait_until_triggered()
        time.sleep(FRESHNESS_BOUND_SECONDS)
        with pytest.raises(pailfs.StaleSnapshotError, match="access denied"):
            count_rows(reader)
    assert count_rows(reader) == 1


def test_lag_of_a_follower_is_no_outage(regions, writer):
    """Neither throttling of the follower nor a short failure of the reader makes it one."""
    east, west = regions.stores["east"], regions.stores["west"]
    regions.start_follower().wait_for_version(writer.version)
    reader = regions.open_reader()
    assert count_rows(reader) == 1
    with ThreadPoolExecutor() as pool:
        with east.add_rule("error", client="follower", key_contains="logs/"):
            writer.execute("INSERT INTO items SELECT hash(range) >> 1 FROM range(1, 200_001)")
            with west.add_rule("error", client="follower", status=503):
                time.sleep(7)
            time.sleep(FRESHNESS_BOUND_SECONDS - 7)
            row_count = pool.submit(count_rows, reader)
            with west.add_rule("error", client="reader", count=FAILED_REQUEST_COUNT) as rule:
                rule.wait_until_triggered(FAILED_REQUEST_COUNT)
        assert row_count.result(60) == 200_001


def start_waiting_query(pool, store, reader):
    """Returns the future of the row count, once it is done or the reader has polled 10 times."""
    row_count = pool.submit(count_rows, reader)
    filters = {"client": "reader", "key_contains": "follower", "delay_ms": 1}
    with store.add_rule("delay_response", **filters) as polls:
        wait_until(lambda: row_count.done() or polls.get_status().triggered_count >= 10)
    return row_count


@pytest.mark.parametrize(
    "filters",
    [
        [{"client": "follower", "method": "PUT"}],
        [{"method": method} for method in ("PUT", "POST", "DELETE")],
    ],
    ids=["puts_of_the_follower", "all_writes"],
)
def test_follower_that_can_store_no_record_is_no_outage_until_it_is_killed(
    regions, writer, filters
):
    west, follower = regions.stores["west"], regions.start_follower()
    follower.wait_for_version(writer.version)
    reader = regions.open_reader(idle_timeout=600)
    assert count_rows(reader) == 1
    with ThreadPoolExecutor() as pool:
        with ExitStack() as stack:
            for request_filter in filters:
                stack.enter_context(west.add_rule("error", status=503, **request_filter))
            version = insert_row(writer)
            time.sleep(FRESHNESS_BOUND_SECONDS)
            row_count = start_waiting_query(pool, west, reader)
        assert row_count.result(60) == 2
    follower.wait_for_version(version)
    wait_until(lambda: west.list_objects("volume/unthrottled"))
    follower.kill()
    with pytest.raises(pailfs.StaleSnapshotError, match="follower has stopped"):
        count_rows(reader, min_version=insert_row(writer))
    assert count_rows(reader) == 2


def route_follower_through_proxy(west, cleanup, monkeypatch):
    """Returns an event. While it is set, the store `west` is full for followers."""
    is_full = threading.Event()

    def handle_request(request):
        if is_full.is_set() and request.method == "PUT":
            return build_s3_error(507, "XMinioStorageFull")
        return forward_request(request, west.get_endpoint())

    proxy = cleanup.enter_context(MockServer(handle_request))
    environment = west.get_environment("follower") | {"AWS_ENDPOINT_URL": proxy.endpoint}
    monkeypatch.setattr(west, "get_environment", lambda _: environment)
    return is_full


def test_replica_in_a_full_store_keeps_its_marker_until_a_checkpoint_has_a_new_commit(
    regions, writer, cleanup, monkeypatch
):
    west = regions.stores["west"]
    is_full = route_follower_through_proxy(west, cleanup, monkeypatch)
    version, follower = insert_row(writer), regions.start_follower()
    follower.wait_for_version(version)
    reader = regions.open_reader(idle_timeout=600)
    assert count_rows(reader) == 2
    is_full.set()
    writer.execute("CHECKPOINT")
    assert writer.version > version
    time.sleep(FRESHNESS_BOUND_SECONDS)
    assert west.list_objects("volume/unthrottled")
    assert count_rows(reader) == 2
    # The follower sees no version in which the commit is in the WAL.
    with regions.stores["east"].add_rule("pause", client="follower"):
        insert_row(writer)
        writer.execute("CHECKPOINT")
    wait_until(lambda: not west.list_objects("volume/unthrottled"))


def test_replica_that_is_behind_in_a_full_store_answers_only_once_its_follower_is_stopped(
    regions, writer, cleanup, monkeypatch
):
    west = regions.stores["west"]
    is_full = route_follower_through_proxy(west, cleanup, monkeypatch)
    writer.execute("CHECKPOINT")
    writer.close()
    follower = regions.start_follower()
    follower.wait_for_version(regions.get_status("east")["version"])
    reader = regions.open_reader(idle_timeout=600)
    assert count_rows(reader) == 1
    wait_until(lambda: west.list_objects("volume/unrestarted"))
    is_full.set()
    # The follower reports this after 5 s without a record.
    follower.wait_for_state("unreachable")
    assert west.list_objects("volume/unthrottled")
    insert_row(regions.open_writer("east"))
    time.sleep(FRESHNESS_BOUND_SECONDS)
    wait_until(lambda: not west.list_objects("volume/unthrottled"))
    with ThreadPoolExecutor() as pool:
        row_count = start_waiting_query(pool, west, reader)
        is_waiting = not row_count.done()
        follower.stop()
        assert (is_waiting, row_count.result(60)) == (True, 1)


def test_replica_in_a_full_store_waits_after_its_follower_is_restarted(
    regions, writer, cleanup, monkeypatch
):
    west = regions.stores["west"]
    is_full = route_follower_through_proxy(west, cleanup, monkeypatch)
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    wait_until(lambda: west.list_objects("volume/follower"))
    wait_until(lambda: west.list_objects("volume/unrestarted"))
    reader = regions.open_reader(idle_timeout=600)
    is_full.set()
    version = insert_row(writer)
    wait_until(lambda: not west.list_objects("volume/unthrottled"))
    follower.stop()
    with pytest.raises(pailfs.StaleSnapshotError, match="follower"):
        count_rows(reader, min_version=version)
    # The read of this marker takes longer than the interval between the follower's DELETEs.
    with west.add_rule("delay_response", method="GET", key_contains="unstopped", delay_ms=2500):
        regions.start_follower()
        wait_until(lambda: not west.list_objects("volume/unrestarted"))
    time.sleep(FRESHNESS_BOUND_SECONDS)
    with ThreadPoolExecutor() as pool:
        row_count = start_waiting_query(pool, west, reader)
        is_full.clear()
        assert row_count.result(60) == 2
    wait_until(lambda: west.list_objects("volume/unrestarted"))
    assert west.list_objects("volume/unstopped")


@pytest.mark.parametrize("key", ["unstopped", "unrestarted"])
def test_slow_put_of_a_stop_marker_delays_no_record(regions, writer, key):
    west = regions.stores["west"]
    with west.add_rule("pause", client="follower", method="PUT", key_contains=key) as rule:
        regions.start_follower()
        rule.wait_until_triggered()
        wait_until(lambda: west.list_objects("volume/follower"))
        # Without `unstopped`, this marker would show a stop.
        assert not west.list_objects("volume/unrestarted")
    wait_until(lambda: west.list_objects("volume/unrestarted"))


def test_throttled_follower_keeps_its_marker_while_the_replica_is_current(regions, writer):
    """Without the marker, queries would block if the follower were cut off next."""
    west, follower = regions.stores["west"], regions.start_follower()

    def has_marker_after_throttling():
        follower.wait_for_version(writer.version)
        wait_until(lambda: west.list_objects("volume/unthrottled"))
        with west.add_rule("error", status=503, client="follower", method="PUT"):
            # The follower reports this after 5 s without a record.
            follower.wait_for_state("unreachable")
            return bool(west.list_objects("volume/unthrottled"))

    # A stall of the machine can raise the lag in some attempts.
    assert any(has_marker_after_throttling() for _ in range(5))


def test_outage_of_the_source_ends_although_the_follower_cannot_report_that(regions, writer):
    east, west = regions.stores["east"], regions.stores["west"]
    regions.start_follower().wait_for_version(writer.version)
    reader = regions.open_reader(idle_timeout=600)
    with east.add_rule("error", client="follower"):
        version = insert_row(writer)
        with pytest.raises(pailfs.StaleSnapshotError, match="cut off from its source"):
            count_rows(reader, min_version=version)
        throttling = west.add_rule("error", status=503, client="follower", method="PUT")
        throttling.wait_until_triggered(FAILED_REQUEST_COUNT)
        assert count_rows(reader) == 1
    with ThreadPoolExecutor() as pool:
        with throttling:
            wait_until(lambda: not west.list_objects("volume/unthrottled"))
            time.sleep(FRESHNESS_BOUND_SECONDS)
            row_count = start_waiting_query(pool, west, reader)
        assert row_count.result(60) == 2


def test_failure_of_azures_token_service_fails_no_request(monkeypatch):
    """The token is due for renewal from the start, and each request has to be repeated."""
    token = json.dumps({"access_token": "token", "token_type": "Bearer", "expires_in": 200})
    token_replies = iter([(200, {}, token)])
    failed_paths = set()

    def handle_store_request(request):
        # `object_store` reuses such a token for 0.1 s.
        time.sleep(0.15)
        if request.path in failed_paths:
            return build_s3_error(404, "BlobNotFound")
        failed_paths.add(request.path)
        return build_s3_error(500, "InternalError")

    with (
        MockServer(lambda _: next(token_replies, (500, {}, "{}"))) as token_service,
        MockServer(handle_store_request) as server,
    ):
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT", "account")
        monkeypatch.setenv("AZURE_STORAGE_SERVICE_ENDPOINT", f"{server.endpoint}/account")
        monkeypatch.setenv("AZURE_AUTHORITY_HOST", token_service.endpoint)
        for name in ("AZURE_TENANT_ID", "AZURE_CLIENT_ID", "AZURE_CLIENT_SECRET"):
            monkeypatch.setenv(name, "dummy")
        assert "does not exist" in run_expecting_error("status", "az://container/db")


def test_azure_standby_waits_for_its_first_token(monkeypatch, start_python):
    token = json.dumps({"access_token": "token", "token_type": "Bearer", "expires_in": 3600})
    # That is more than one load of a token has attempts.
    token_replies = iter([(503, {}, "{}")] * 12)
    with (
        MockServer(lambda _: next(token_replies, (200, {}, token))) as token_service,
        MockServer(lambda _: build_s3_error(403, "AuthorizationFailure")) as server,
    ):
        monkeypatch.setenv("AZURE_STORAGE_ACCOUNT", "account")
        monkeypatch.setenv("AZURE_STORAGE_SERVICE_ENDPOINT", f"{server.endpoint}/account")
        monkeypatch.setenv("AZURE_AUTHORITY_HOST", token_service.endpoint)
        for name in ("AZURE_TENANT_ID", "AZURE_CLIENT_ID", "AZURE_CLIENT_SECRET"):
            monkeypatch.setenv(name, "dummy")
        process = start_python("pailfs.open_writer('az://container/db', if_active='wait')")
        wait_until(lambda: server.requests or process.poll() is not None, timeout=120)
        assert server.requests[0].headers["authorization"] == "Bearer token"
