"""Readers whose link is slower than their writer."""

from concurrent.futures import ThreadPoolExecutor

from e2e.support import FRESHNESS_BOUND_SECONDS
from extension.attachments import pause_daemon, wait_for_writer
from known_issues.symptoms import KNOWN_ISSUE, check_completion

pytestmark = KNOWN_ISSUE


def test_reader_keeps_up_with_a_wal_that_exceeds_its_bandwidth(store, attach):
    """The WAL has 31 MiB, which causes no checkpoint, and each download of 2 MiB needs 21 s."""
    writer = attach("writer", writer=True, config={"checkpoint_threshold": "1GB"})
    writer.execute("CREATE TABLE hashes AS SELECT hash(range) AS value FROM range(2_000_000)")
    writer.execute("CHECKPOINT")
    reader = attach("reader")
    store.set_network(client="reader", bandwidth=100_000)
    writer.execute("UPDATE hashes SET value = hash(value)")
    with ThreadPoolExecutor() as pool:
        try:
            advance = pool.submit(wait_for_writer, reader, writer)
            check_completion(advance, FRESHNESS_BOUND_SECONDS)
            advance.result()
        finally:
            store.set_network(client="reader", bandwidth=0)


def test_reader_with_little_memory_keeps_up_with_scattered_updates(store, attach):
    """Beside a new table, the replay reads 400 blocks. `--memory-limit` allows few downloads."""
    writer = attach("writer", writer=True, clause="(BLOCK_SIZE 16384)")
    writer.execute(
        "CREATE TABLE hashes (id, value) AS SELECT range, hash(range) FROM range(12_000_000)"
    )
    writer.execute("CHECKPOINT")
    reader = attach("reader", mount_options=["--cache-size=0", "--memory-limit=32MiB"])
    store.set_network(client="reader", latency_ms=(300, 300))
    # The descending order defeats the daemon's own read-ahead.
    ids = range(12_000_000 - 1, 0, -30_000)
    with pause_daemon(reader):
        updates = [f"UPDATE hashes SET value = 0 WHERE id = {id}" for id in ids]
        writer.execute(f"BEGIN; {'; '.join(updates)}; CREATE TABLE marker (id INT); COMMIT")
    with ThreadPoolExecutor() as pool:
        try:
            advance = pool.submit(wait_for_writer, reader, writer)
            check_completion(advance, timeout=15)
            advance.result()
        finally:
            store.set_network(client="reader", latency_ms=(0, 0))
