"""A peer's notice of a version starts a poll, and changes nothing else."""

from e2e.mock_peer import exchange_bytes
from e2e.peer_support import (  # noqa: F401
    NO_CACHE,
    create_volume,
    define_peer_starter,
    get_peer_status,
    wait_for_members,
)
from e2e.support import wait_until, write_file
from e2e.test_peer_faults import start_mock  # noqa: F401


def test_member_announces_the_version_that_it_polls(store, writer_mount, start_peer, start_mock):  # noqa: F811
    member = start_mock()
    member.write_record(store)
    daemon = start_peer("daemon", *NO_CACHE)
    wait_for_members([daemon], 2)

    def is_commit_announced():
        write_file(writer_mount.latest / "other", b"new")
        version = writer_mount.get_status()["version"]
        wait_until(lambda: daemon.latest.resolve() and daemon.get_status()["version"] >= version)
        return member.noticed_versions

    # The first commit can precede the start of the announcements.
    assert max(wait_until(is_commit_announced)) <= writer_mount.get_status()["version"]


def test_false_notice_changes_no_version(store, writer_mount, start_peer, start_mock):  # noqa: F811
    member = start_mock()
    member.write_record(store)
    daemon = start_peer("daemon", *NO_CACHE)
    wait_for_members([daemon], 2)
    request = f"GET /v1/probe?version={2**62:016x} HTTP/1.1\r\nConnection: close\r\n\r\n"
    reply = exchange_bytes(get_peer_status(daemon)["address"], request.encode(), member.files)
    assert reply.startswith(b"HTTP/1.1 200")
    write_file(writer_mount.latest / "other", b"new")
    assert (daemon.mountpoint / "refresh/other").read_bytes() == b"new"
    status = daemon.get_status()
    assert (status["state"], status["version"]) == ("ok", writer_mount.get_status()["version"])
