"""Opens of one volume that share a membership of its peer group."""

import time

import pytest

from e2e.peer_support import PEER_OPTION
from e2e.support import wait_until
from extension.attachments import get_status
from known_issues.symptoms import KNOWN_ISSUE, check_result

pytestmark = [KNOWN_ISSUE, pytest.mark.requires("openssl")]


def count_members(reader):
    return (get_status(reader)["daemon"]["peers"] or {}).get("member_count")


def test_reader_keeps_its_peers_when_another_open_closes_in_an_outage(store, writer, attach):
    """The membership ends with its first open, and a new one finds its members in the store."""
    options = {"mount_options": PEER_OPTION, "idle_timeout": "inf"}
    old_version = writer.version
    writer.execute("INSERT INTO items VALUES (1)")
    attach("peer", **options)
    old_reader = attach("reader", at_version=old_version, **options)
    wait_until(lambda: count_members(old_reader) == 2)
    reader = attach("reader", **options)
    assert get_status(reader)["daemon"]["pid"] == get_status(old_reader)["daemon"]["pid"]
    wait_until(lambda: count_members(reader) == 2)
    with store.add_rule("reset", client="reader"):
        old_reader.close()
        # The remaining open replaces the membership within about a second.
        deadline = time.monotonic() + 60
        while time.monotonic() < deadline:
            check_result(count_members(reader), expected=2, symptom=1)
            time.sleep(0.05)
