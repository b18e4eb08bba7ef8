"""Stores and gateways that limit the size of a body, the state of an object or a key's writes."""

import os

import duckdb
import pytest

from e2e.support import count_rows
from testkit.aws_mocks import MockServer, build_s3_error, forward_request


@pytest.fixture
def start_gateway(store, cleanup, monkeypatch):
    """Makes a server that answers with `handle_request` the endpoint."""

    def start(handle_request):
        gateway = cleanup.enter_context(MockServer(handle_request))
        monkeypatch.setenv("AWS_ENDPOINT_URL", gateway.endpoint)

    return start


def test_commit_above_a_body_limit_fails_with_the_cause(
    store, start_gateway, open_writer, open_reader
):
    def handle_request(request):
        if len(request.body) > 1 << 20:
            return 413, {}, "<html>Request Entity Too Large</html>"
        return forward_request(request, store.get_endpoint())

    start_gateway(handle_request)
    writer = open_writer(mount_options=["--sync-timeout=60s"])
    writer.execute("CREATE TABLE items (id UBIGINT); INSERT INTO items VALUES (0)")
    with pytest.raises(duckdb.Error, match=r"size limit .*HTTP 413") as error:
        writer.execute("INSERT INTO items SELECT hash(range) FROM range(500000)")
    assert "confirmed no write" not in str(error.value)
    assert count_rows(open_reader()) == 1


def test_permanent_refusal_after_a_lost_reply_is_an_unknown_outcome(
    store, start_gateway, open_writer, open_reader
):
    """A small commit is inside the manifest, whose size therefore identifies its PUT."""
    first_replies, row = iter([build_s3_error(500, "InternalError")]), os.urandom(20_000)

    def handle_request(request):
        reply = forward_request(request, store.get_endpoint())
        if request.path.endswith("/manifest") and len(request.body) > len(row):
            return next(first_replies, build_s3_error(409, "BlobImmutableDueToPolicy"))
        return reply

    start_gateway(handle_request)
    writer = open_writer(mount_options=["--sync-timeout=60s"])
    writer.execute("CREATE TABLE items (content BLOB)")
    with pytest.raises(duckdb.Error, match=r"is immutable.*the outcome of the commit is unknown"):
        writer.execute("INSERT INTO items VALUES (?)", [row])
    assert count_rows(open_reader()) == 1


def test_probe_does_not_repeat_every_write_under_a_limit_for_each_key(store, open_writer):
    store.set_network(key_write_rate=1)
    open_writer().execute("CREATE TABLE items AS SELECT 1")
    # Each of 6 races needs one refused write. With all racers, there are 42.
    assert store.count_requests(key_contains="probes/", status=412) < 21


@pytest.mark.emulator_only
def test_probe_finds_non_atomic_conditions_under_a_limit_for_each_key(store, open_writer):
    """The limit admits one of the simultaneous racers, so these never overlap."""
    store.set_network(key_write_rate=1)
    store.set_conditions("non_atomic")
    with pytest.raises(Exception, match="condition of a PUT atomically"):
        open_writer()
    assert store.list_objects("volume/manifest") == {}


@pytest.mark.emulator_only
def test_user_can_vouch_for_a_store_whose_limit_hides_each_race(
    store, start_gateway, open_writer, monkeypatch
):
    """The gateway buffers each body, so the store counts both racers of a pair together."""
    store.set_network(key_write_rate=1)
    start_gateway(lambda request: forward_request(request, store.get_endpoint()))
    monkeypatch.setenv("PAILFS_ASSUME_ATOMIC_CONDITIONS", "true")
    assert count_rows(open_writer().execute("CREATE TABLE items AS SELECT 1")) == 1
