"""No peer changes an answer, and only members get a reply."""

import itertools
import shutil
import socket
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.frozen_clock import create_freeze_function  # noqa: F401
from e2e.mock_peer import MockPeer, exchange_bytes, send_reply
from e2e.peer_support import (
    BLOCK_BYTES,
    BLOCK_COUNT,
    CONTENT,
    HEADER_BYTES,
    NO_CACHE,
    SHARED_BYTES,
    check_content,
    create_volume,  # noqa: F401
    define_peer_starter,  # noqa: F401
    get_peer_status,
    wait_for_members,
    wait_for_preload,
    wait_for_status,
)
from e2e.support import wait_until, write_file
from testkit.ports import reserve_port

pytestmark = pytest.mark.requires("openssl")


@pytest.fixture
def start_mock(cleanup, tmp_path):
    indexes = itertools.count()

    def start(send_chunk=lambda handler: send_reply(handler, 404, b"")):
        return cleanup.enter_context(MockPeer(tmp_path / f"mock-{next(indexes)}", send_chunk))

    return start


@pytest.mark.parametrize("fault", ["kill", "pause"])
def test_the_second_owner_replaces_a_failed_one(start_peer, fault):
    owners = [start_peer(f"owner-{index}") for index in range(2)]
    wait_for_members(owners, 2)
    wait_for_preload(owners, 2 * SHARED_BYTES)
    client = start_peer("client", *NO_CACHE)
    wait_for_members([client], 3)
    getattr(owners[0], fault)()
    check_content(client)
    wait_for_status(client, unreachable_count=1)
    status = get_peer_status(client)
    assert status["hits"] > BLOCK_COUNT / 2
    assert status["failed_requests"] < BLOCK_COUNT / 3
    getattr(owners[1], fault)()
    check_content(start_peer("later-client", *NO_CACHE))
    if fault == "pause":
        for owner in owners:
            owner.resume()
        wait_for_members([client], 4)


@pytest.mark.parametrize("has_old_disk", [False, True])
def test_a_restarted_owner_serves_the_current_content(writer_mount, start_peer, has_old_disk):
    address = f"127.0.0.1:{reserve_port()}"
    owner = start_peer("owner", f"--peer-address={address}")
    wait_for_preload([owner], SHARED_BYTES)
    client = start_peer("client", *NO_CACHE)
    wait_for_members([client], 2)
    owner.close()
    content = CONTENT[: len(CONTENT) // 2] + CONTENT[len(CONTENT) // 2 :][::-1]
    write_file(writer_mount.latest / "data", content)
    if not has_old_disk:
        shutil.rmtree(owner.cache_directory)
    owner = start_peer("owner", f"--peer-address={address}")
    check_content(client, content)
    wait_for_members([owner, client], 2)
    wait_for_preload([owner], SHARED_BYTES)
    later_client = start_peer("later-client", *NO_CACHE)
    wait_for_members([later_client], 3)
    check_content(later_client, content)
    assert get_peer_status(later_client)["hits"] > BLOCK_COUNT / 2


def send_half_and_hang(handler):
    send_reply(handler, 200, bytes(BLOCK_BYTES // 2), BLOCK_BYTES)
    threading.Event().wait(5)


FAULTY_REPLIES = {
    "another_chunk": lambda handler: send_reply(handler, 200, CONTENT[-BLOCK_BYTES - 1 : -1]),
    "empty": lambda handler: send_reply(handler, 200, b""),
    "oversized": lambda handler: send_reply(handler, 200, bytes(4 * BLOCK_BYTES), 1 << 40),
    "server_error": lambda handler: send_reply(handler, 500, b""),
    "not_http": lambda handler: handler.wfile.write(b"\xff" * 100),
    "incomplete": send_half_and_hang,
}


@pytest.mark.parametrize("send_chunk", FAULTY_REPLIES.values(), ids=FAULTY_REPLIES)
def test_a_faulty_reply_is_replaced_by_a_download(store, start_peer, start_mock, send_chunk):
    mock = start_mock(send_chunk)
    mock.write_record(store)
    client = start_peer("client", *NO_CACHE)
    wait_for_status(client, member_count=2)
    check_content(client)
    status = get_peer_status(client)
    assert mock.chunk_paths
    assert status["hits"] == 0 < status["failed_requests"]


def test_a_server_with_an_unlisted_certificate_gets_no_request(store, start_peer, start_mock):
    listed, unlisted = start_mock(), start_mock()
    listed.write_record(store)
    unlisted.write_record(store, fingerprint="ab" * 32)
    client = start_peer("client", *NO_CACHE)
    wait_for_status(client, member_count=2)
    check_content(client)
    assert listed.chunk_paths
    assert (unlisted.probe_count, unlisted.chunk_paths) == (0, [])


def test_daemons_of_another_group_or_volume_are_not_members(store, start_peer):
    other_url = store.get_url("other")
    strangers = [
        start_peer("other-group", "--peer-group=other"),
        start_peer("other-volume", url=other_url, writer=True),
    ]
    write_file(strangers[1].latest / "data", CONTENT[::-1])
    for stranger in strangers:
        wait_for_preload([stranger], SHARED_BYTES)
    # As after a copy of objects between prefixes.
    for key in [*store.list_objects("other/peers/"), *store.list_objects("volume/peers/")]:
        store.put_object(f"volume/peers/default/{key.rpartition('/')[2]}", store.get_object(key))
    client = start_peer("client", *NO_CACHE)
    wait_until(lambda: all(get_peer_status(mount)["refused_connections"] for mount in strangers))
    check_content(client)
    assert [get_peer_status(mount)["served_chunks"] for mount in strangers] == [0, 0]
    assert get_peer_status(client)["member_count"] == 1


@pytest.fixture
def served_chunk(store, start_peer, start_mock):
    """A daemon that has every chunk, a mock that is a member, and a request for one chunk."""
    member = start_mock()
    member.write_record(store)
    daemon = start_peer("daemon")
    wait_for_preload([daemon], SHARED_BYTES)
    path = wait_until(lambda: member.chunk_paths)[0]
    return daemon, member, f"GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n".encode()


def test_only_a_member_gets_a_reply(store, served_chunk, start_mock):
    daemon, member, request = served_chunk
    address = get_peer_status(daemon)["address"]
    stranger, other_group = start_mock(), start_mock()
    other_group.write_record(store, "volume/peers/other")
    for certificate_files in (None, stranger.files, other_group.files):
        assert exchange_bytes(address, request, certificate_files) == b""
    assert len(exchange_bytes(address, request, uses_tls=False)) <= len(b"\x15\3\3\0\2\2\x32")
    assert get_peer_status(daemon)["served_chunks"] == 0
    header, _, body = exchange_bytes(address, request, member.files).partition(b"\r\n\r\n")
    assert header.startswith(b"HTTP/1.1 200")
    assert len(body) == BLOCK_BYTES
    assert body in CONTENT


def test_a_compressible_chunk_is_sent_compressed(store, writer_mount, start_peer, start_mock):
    content = bytes(byte % 4 for byte in CONTENT[: 8 << 20])
    write_file(writer_mount.latest / "data", content)
    member = start_mock()
    member.write_record(store)
    daemon = start_peer("daemon")
    wait_for_preload([daemon], len(content) - HEADER_BYTES)
    path = wait_until(lambda: member.chunk_paths)[0]
    request = f"GET {path} HTTP/1.1\r\nConnection: close\r\n\r\n".encode()
    reply = exchange_bytes(get_peer_status(daemon)["address"], request, member.files)
    assert reply.startswith(b"HTTP/1.1 200")
    assert len(reply) < BLOCK_BYTES / 2
    client = start_peer("client", *NO_CACHE)
    wait_for_members([client], 3)
    check_content(client, content)
    assert get_peer_status(client)["hits"] > 0


def test_idle_connections_do_not_delay_a_member(freeze_clock, served_chunk, cleanup):
    daemon, member, request = served_chunk
    address = get_peer_status(daemon)["address"]
    host, port = address.split(":")
    # No idle connection reaches its timeout of 3 s.
    freeze_clock(daemon.pid)
    idle = []
    # In steps that fit the kernel's backlog, up to the daemon's limit of 256.
    for _ in range(4):
        idle += [socket.create_connection((host, int(port))) for _ in range(64)]
        assert exchange_bytes(address, request, member.files).startswith(b"HTTP/1.1 200")
    for connection in idle:
        cleanup.enter_context(connection)
    # The last request replaced the oldest connection, and did not wait for the others' timeout.
    with pytest.raises(BlockingIOError):
        idle[1].recv(1, socket.MSG_DONTWAIT)
    assert idle[0].recv(1) == b""


def test_unknown_certificates_do_not_keep_a_new_member_out(store, start_peer, start_mock):
    daemon, stranger = start_peer("daemon"), start_mock()
    wait_for_preload([daemon], SHARED_BYTES)
    address = get_peer_status(daemon)["address"]
    with ThreadPoolExecutor(32) as pool:
        replies = pool.map(lambda _: exchange_bytes(address, b"", stranger.files), range(300))
        assert set(replies) == {b""}
    wait_for_members([daemon, start_peer("later")], 2)
    assert store.count_requests(client="daemon", status=404, key_contains="peers") <= 256


def test_a_malformed_or_oversized_request_is_refused(served_chunk):
    daemon, member, valid_request = served_chunk
    address = get_peer_status(daemon)["address"]
    # The daemon must close each connection by itself, without waiting for further bytes.
    for request, status_code in [
        (b"\0\1\2\3\r\n\r\n", 400),
        (b"GET /v1/chunks/xyz HTTP/1.1\r\n\r\n", 400),
        (b"GET /v2/probe HTTP/1.1\r\n\r\n", 400),
        (b"DELETE /v1/probe HTTP/1.1\r\n\r\n", 400),
        (b"GET /v1/probe HTTP/1.1\r\nContent-Length: 1000000000000\r\n\r\n", 413),
        (b"GET /v1/probe HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n", 413),
        (b"GET /v1/probe HTTP/1.1\r\nLong: " + b"a" * 10_000, 431),
    ]:
        reply = exchange_bytes(address, request, member.files)
        assert reply.startswith(b"HTTP/1.1 %d" % status_code), request[:50]
    assert exchange_bytes(address, valid_request, member.files).startswith(b"HTTP/1.1 200")
