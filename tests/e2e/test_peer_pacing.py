"""A share's preload runs at full speed when it is cold, and otherwise yields to requests."""

import pytest

from e2e.peer_support import (
    BLOCK_BYTES,
    CONTENT,
    SHARED_BYTES,
    check_content,
    create_volume,  # noqa: F401
    define_peer_starter,  # noqa: F401
    get_peer_status,
    wait_for_preload,
)
from e2e.support import wait_until, write_file

pytestmark = pytest.mark.emulator_only

ADDED_CONTENT = CONTENT[::-1]
MAX_PACED_BATCH_BYTES = 16 * BLOCK_BYTES


def list_large_logs(store):
    logs = store.list_objects("volume/logs/")
    return sorted(key for key, size in logs.items() if size > MAX_PACED_BATCH_BYTES)


def read_status(owner):
    """Returns the peer status after a client's request, which keeps `owner` from becoming idle."""
    list((owner.mountpoint / "refresh").iterdir())
    return get_peer_status(owner)


def add_file(store, writer_mount, owner):
    """Doubles the share of `owner`. Returns the rule that holds the first new object."""
    wait_for_preload([owner], SHARED_BYTES)
    old_logs = list_large_logs(store)
    store.reset_counters()
    with store.add_rule("pause", client="owner", key_contains="manifest"):
        write_file(writer_mount.latest / "added", ADDED_CONTENT)
        first_log = min(set(list_large_logs(store)) - set(old_logs))
        rule = store.add_rule("pause", client="owner", key_contains=first_log)
        # This request needs no poll, so `owner` has a recent client when it sees the new file.
        (owner.mountpoint / "freshness.json").read_text()
        return rule


def test_a_stalled_download_does_not_stop_a_cold_preload(store, start_peer):
    with store.add_rule("pause", client="owner", key_contains=list_large_logs(store)[0]):
        owner = start_peer("owner")
        wait_until(lambda: read_status(owner)["preloaded_bytes"] > 0)
    wait_for_preload([owner], SHARED_BYTES)


def test_a_warm_daemon_with_a_client_has_one_batch_in_flight(store, writer_mount, start_peer):
    owner = start_peer("owner")
    with add_file(store, writer_mount, owner) as rule:
        wait_until(lambda: read_status(owner)["share_bytes"] > SHARED_BYTES)
        rule.wait_until_triggered()
        # Each read follows a poll of the store, during which other downloads could end.
        for _ in range(20):
            assert read_status(owner)["preloaded_bytes"] == SHARED_BYTES
        rows = store.get_counters(client="owner", key_contains="logs/")
        assert sum(row.response_bytes for row in rows) <= MAX_PACED_BATCH_BYTES
    wait_until(lambda: read_status(owner)["preloaded_bytes"] == 2 * SHARED_BYTES)
    check_content(owner, ADDED_CONTENT, "added")
