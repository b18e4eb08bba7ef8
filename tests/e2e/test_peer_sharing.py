"""Daemons with `--peer-address` find each other, preload their shares, and serve them."""

import json
import random
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest

from e2e.commands import run_successfully
from e2e.metrics_client import METRICS_OPTIONS, get_metric
from e2e.peer_support import (
    BLOCK_BYTES,
    BLOCK_COUNT,
    CONTENT,
    NO_CACHE,
    PEER_OPTION,
    SHARED_BYTES,
    check_content,
    create_volume,  # noqa: F401
    define_peer_starter,  # noqa: F401
    get_peer_status,
    wait_for_members,
    wait_for_preload,
    wait_for_status,
)
from e2e.support import count_rows, get_extension_status, wait_until, write_file
from testkit.mount import run_pailfs


def count_listening_sockets(pid):
    sockets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            sockets.add(str(path.readlink()))
    lines = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()[1:]]
    return sum(line[3] == "0A" and f"socket:[{line[9]}]" in sockets for line in lines)


def test_nothing_is_opened_or_written_without_the_option(store, writer_mount, start_peer):
    assert get_peer_status(writer_mount) is None
    assert count_listening_sockets(writer_mount.pid) == 0
    assert store.list_objects("volume/peers/") == {}
    assert count_listening_sockets(start_peer("peer").pid) == 1


def test_owners_preload_two_copies_and_follow_changes(store, writer_mount, start_peer):
    owners = [start_peer(f"owner-{index}") for index in range(4)]
    wait_for_members(owners, 4)
    wait_for_preload(owners, 2 * SHARED_BYTES)
    content = CONTENT + random.Random(3).randbytes(40 * BLOCK_BYTES)
    write_file(writer_mount.latest / "data", content)
    wait_for_preload(owners, 2 * (SHARED_BYTES + 40 * BLOCK_BYTES))

    client = start_peer("client", *NO_CACHE, *METRICS_OPTIONS)
    wait_for_members([client], 5)
    check_content(client, content)
    status = get_peer_status(client)
    # A reply that a busy machine delays beyond the timeout is replaced by a download.
    assert status["hits"] > BLOCK_COUNT / 2
    assert sum(get_peer_status(owner)["served_chunks"] for owner in owners) >= status["hits"]
    assert get_metric(client, "pailfs_peer_hits_total") >= status["hits"]
    assert get_metric(client, "pailfs_peer_members") == 5
    assert "5 members in group default" in run_successfully("status", client.mountpoint)


def test_only_the_owners_download_a_new_checkpoint(open_writer, start_mount):
    writer = open_writer()
    owners = [start_mount(f"owner-{index}", options=[PEER_OPTION]) for index in range(3)]
    client = start_mount("client", options=[PEER_OPTION, *NO_CACHE])
    wait_for_members([*owners, client], 4)

    def is_read_from_owners(number):
        before = get_peer_status(client)
        rows = f"SELECT range, hash(range, {number}) AS value FROM range(300000)"
        writer.execute(f"CREATE TABLE items_{number} AS {rows}; CHECKPOINT")
        [path] = (client.mountpoint / "refresh").glob("*.duckdb")
        with duckdb.connect(path, read_only=True) as reader:
            assert reader.sql(f"FROM items_{number} EXCEPT {rows}").fetchall() == []
        after = get_peer_status(client)
        return after["misses"] == before["misses"] and after["hits"] > before["hits"] + 5

    # On a busy machine, the wait for the owners can reach its timeout.
    assert any(is_read_from_owners(number) for number in range(5))


def test_a_wal_is_neither_preloaded_nor_requested_from_peers(writer_mount, start_peer):
    wal = random.Random(4).randbytes(3 << 20)
    write_file(writer_mount.latest / "data.wal", wal)
    (writer_mount.latest / "data").unlink()
    write_file(writer_mount.latest / "small", CONTENT[: 12_288 + BLOCK_BYTES])
    owners = [start_peer("first"), start_peer("second")]
    wait_for_members(owners, 2)
    wait_for_preload(owners, 2 * BLOCK_BYTES)
    before = get_peer_status(owners[0])
    write_file(writer_mount.latest / "data.wal", wal[::-1])
    check_content(owners[0], wal[::-1], "data.wal")
    after = get_peer_status(owners[0])
    assert (after["hits"], after["misses"]) == (before["hits"], before["misses"])


def test_a_share_is_limited_by_the_cache_and_survives_a_scan(store, start_peer):
    owner = start_peer("owner", "--cache-size=24MiB", "--memory-limit=16MiB")
    wait_for_status(owner, share_bytes=SHARED_BYTES)
    retained_bytes = get_peer_status(owner)["retained_bytes"]
    assert 12 << 20 < retained_bytes <= 18 << 20
    wait_for_status(owner, preloaded_bytes=retained_bytes)
    for _ in range(2):
        check_content(owner)
    # Without the store, the owner could not load evicted chunks again.
    with store.add_rule("pause", client="owner", key_contains="logs/"):
        client = start_peer("client", *NO_CACHE)
        wait_for_members([client], 2)
        check_content(client)
        assert get_peer_status(client)["hits"] >= retained_bytes / BLOCK_BYTES * 0.8


def test_records_of_ended_members_are_removed(store, start_peer):
    mounts = [start_peer(name, "--lease-duration=6s") for name in ("first", "killed", "unmounted")]
    wait_for_members(mounts, 3)
    assert len(store.list_objects("volume/peers/default/")) == 3
    mounts[2].unmount()
    assert len(store.list_objects("volume/peers/default/")) == 2
    mounts[1].kill()
    wait_until(lambda: len(store.list_objects("volume/peers/default/")) == 1)
    wait_until(lambda: len(store.list_objects("volume/peers/default.")) == 1)
    wait_for_members(mounts[:1], 1)
    wait_for_preload(mounts[:1], SHARED_BYTES)


def test_joining_takes_one_listing_for_each_member(store, start_peer):
    mounts = [start_peer(f"peer-{index}") for index in range(3)]
    wait_for_members(mounts, 3)
    wait_for_preload(mounts, 2 * SHARED_BYTES)
    for index in range(3):
        assert store.count_requests(client=f"peer-{index}", operation="ListObjects") == 1
    # The listing has shown the last one the records of the others.
    assert store.count_requests(client="peer-2", operation="GetObject", key_contains="peers") == 0


@pytest.mark.emulator_only
def test_collection_and_verification_ignore_the_records(store, url, start_peer):
    start_peer("peer")
    wait_until(lambda: len(store.list_objects("volume/peers/")) == 2)
    records = store.list_objects("volume/peers/")
    store.set_clock_offset(7 * 24 * 3600)
    # The writer deletes its probes in the background, and they now count as orphans.
    wait_until(lambda: not store.list_objects("volume/probes/"))
    assert json.loads(run_successfully("gc", url, "--json"))["orphaned_objects"] == 0
    run_successfully("verify", url)
    assert store.list_objects("volume/peers/") == records


def test_a_policy_that_denies_membership_only_disables_sharing(store, start_peer):
    store.add_rule("error", key_contains="peers/", status=403)
    mount = start_peer("denied")
    error = wait_until(lambda: mount.get_status()["task_errors"].get("peer_membership"))
    assert "peers/default/" in error["message"]
    check_content(mount)


def test_python_readers_and_writers_share_through_mount_options(open_writer, open_reader):
    options = [PEER_OPTION, "--peer-group=zone-a"]
    writer = open_writer(mount_options=options)
    writer.execute("CREATE TABLE items AS SELECT hash(range) FROM range(300000); CHECKPOINT")
    reader = open_reader(mount_options=options)
    assert count_rows(reader) == 300_000

    def is_shared():
        status = get_extension_status(reader)["daemon"]["peers"]
        return status["member_count"] == 2 and status["preloaded_bytes"] > 2_000_000

    wait_until(is_shared)


@pytest.mark.parametrize(
    ("options", "expected"),
    [
        (["--peer-address=0.0.0.0:0"], "an address that the other machines can reach"),
        (["--peer-address=7000"], "expected HOST:PORT"),
        (["--peer-group=a"], "--peer-address"),
        ([PEER_OPTION, "--peer-group=../a"], "letters, digits"),
    ],
)
def test_invalid_options_are_named(url, tmp_path, options, expected):
    result = run_pailfs("mount", url, tmp_path / "mount", *options)
    assert (result.returncode, expected in result.stderr) == (2, True), result.stderr
