"""A mount serves many reads at once, and fetches each block once."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.support import wait_until

BLOCK_SIZE = 256 * 1024
HEADER_SIZE = 12288
DATA_REQUESTS = {"client": "reader", "key_contains": "logs"}


@pytest.fixture
def check_block(start_mount, cleanup):
    """Returns a function that reads one block on a reader mount whose cache starts empty."""
    writer = start_mount("writer", writer=True)
    with duckdb.connect(writer.latest.resolve() / "x.duckdb") as connection:
        connection.execute("CREATE TABLE items AS SELECT hash(range) FROM range(12_000_000)")
    content = (writer.latest / "x.duckdb").read_bytes()
    writer.unmount()
    file = cleanup.enter_context((start_mount("reader").latest / "x.duckdb").open("rb", 0))

    def read_and_compare(block_index):
        offset = HEADER_SIZE + block_index * BLOCK_SIZE
        block = os.pread(file.fileno(), BLOCK_SIZE, offset)
        assert len(block) == BLOCK_SIZE
        assert block == content[offset : offset + BLOCK_SIZE]

    return read_and_compare


def test_256_blocked_reads_do_not_delay_another(store, check_block):
    check_block(20)
    with ThreadPoolExecutor(257) as executor:
        with store.add_rule("pause", method="GET", **DATA_REQUESTS) as rule:
            # Descending, because read-ahead would merge ascending reads into fewer requests.
            futures = [executor.submit(check_block, index) for index in range(305, 49, -1)]
            rule.wait_until_triggered(256)
            executor.submit(check_block, 20).result(timeout=30)
            assert not any(future.done() for future in futures)
        for future in futures:
            future.result()


def test_concurrent_misses_on_one_block_make_one_request(store, check_block):
    check_block(20)
    store.set_network(client="reader", latency_ms=(300, 300))
    store.reset_counters()
    barrier = threading.Barrier(64)

    def read_together(_):
        barrier.wait()
        check_block(200)

    with ThreadPoolExecutor(64) as executor:
        list(executor.map(read_together, range(64)))
    # The second request is the hedge that the raised latency causes.
    assert 1 <= store.count_requests(**DATA_REQUESTS) <= 2


def test_writer_reads_ahead_across_the_blocks_of_other_row_groups(start_mount):
    """A checkpoint reads a row group like this. The stride is too large for read-around."""
    blocks = {HEADER_SIZE + index * 100 * BLOCK_SIZE: os.urandom(BLOCK_SIZE) for index in range(41)}
    loader = start_mount("loader", writer=True)
    with (loader.latest / "data").open("wb", 0) as file:
        for offset, block in blocks.items():
            os.pwrite(file.fileno(), block, offset)
    loader.unmount()
    mount = start_mount("writer", writer=True)
    with (mount.latest / "data").open("rb", 0) as file:
        for offset, block in list(blocks.items())[:-1]:
            assert os.pread(file.fileno(), BLOCK_SIZE, offset) == block
    total_bytes = len(blocks) * BLOCK_SIZE
    wait_until(lambda: mount.get_status()["store"]["downloaded_bytes"] >= total_bytes, timeout=30)
