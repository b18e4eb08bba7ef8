"""Readers that share their caches keep every promise while their peers fail during ingest."""

import shutil

import pytest

from e2e.mock_peer import MockPeer, send_reply
from e2e.peer_support import BLOCK_BYTES, NO_CACHE, PEER_OPTION, get_peer_status, wait_for_status
from e2e.support import wait_until


@pytest.mark.requires("openssl")
def test_peers_hang_die_restart_and_send_wrong_bytes(cluster):
    cluster.mount_options += (PEER_OPTION,)
    ingest = cluster.start_writer("ingest", "--initial-rows=40000")
    ingest.process.wait_for_record("commit")
    owners = [cluster.start_mount(f"owner-{index}") for index in range(3)]
    mount = cluster.start_mount("sql", *NO_CACHE)
    readers = [
        cluster.start_reader("sql", mount=mount),
        cluster.start_reader(
            "extension", url_prefix="pailfs:", url_suffix=f"?mount_options={PEER_OPTION}"
        ),
    ]

    def wait_for_commits_and_hits():
        hit_count = get_peer_status(mount)["hits"]
        cluster.wait_for_progress(ingest, readers)
        wait_until(lambda: get_peer_status(mount)["hits"] > hit_count)

    wait_for_status(mount, member_count=6)
    wait_for_commits_and_hits()
    owners[0].pause()
    owners[1].kill()
    wait_for_commits_and_hits()

    owners[2].kill()
    shutil.rmtree(owners[2].cache_directory)
    for index in (1, 2):
        cluster.start_mount(f"restarted-{index}", cache_directory=owners[index].cache_directory)
    owners[0].resume()
    wait_for_commits_and_hits()

    mock = MockPeer(cluster.directory / "mock", lambda h: send_reply(h, 200, bytes(BLOCK_BYTES)))
    cluster.cleanup.enter_context(mock).write_record(cluster.store)
    for other in cluster.mounts:
        if other not in (mount, ingest.mount):
            other.kill()
    late_mount = cluster.start_mount("late", *NO_CACHE)
    readers.append(cluster.start_reader("late", mount=late_mount))
    wait_until(lambda: mock.chunk_paths)
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()
