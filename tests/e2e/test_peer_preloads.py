"""A peer that cannot reach the store does not delay the reads of each new checkpoint."""

import time

import pytest

from e2e.peer_support import NO_CACHE, PEER_OPTION
from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)

PRELOAD_TIMEOUT_SECONDS = 1
CHECKSUM = "SELECT bit_xor(value) FROM items"


@pytest.mark.emulator_only
def test_late_owner_is_not_waited_for_again(store, attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items AS SELECT hash(range) AS value FROM range(400_000)")
    attach("cut_off", mount_options=PEER_OPTION)
    reader = attach("reader", mount_options=[PEER_OPTION, *NO_CACHE])
    wait_until(lambda: get_status(reader)["daemon"]["peers"]["member_count"] == 2)

    def is_checkpoint_read_promptly():
        writer.execute("UPDATE items SET value = hash(value); CHECKPOINT")
        expected, started_at = fetch_row(writer, CHECKSUM), time.monotonic()
        wait_for_writer(reader, writer)
        assert fetch_row(reader, CHECKSUM) == expected
        return time.monotonic() - started_at < PRELOAD_TIMEOUT_SECONDS * 0.7

    with store.add_rule("error", status=503, client="cut_off"):
        wait_until(lambda: all(is_checkpoint_read_promptly() for _ in range(3)))
