"""Neither a commit nor another reader's failing scan blocks a reader's requests for long."""

import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.support import count_rows, wait_until
from extension.attachments import (  # noqa: F401
    add_rules_for_stored_blocks,
    create_attach_function,
    fetch_row,
    pause_daemon,
    wait_for_writer,
)

TIMEOUT_SECONDS = 75
CREATE_HASHES = "CREATE TABLE {0} (id, value) AS SELECT range, hash(range, '{0}') FROM range({1})"
# DuckDB replays a commit that has a schema change, and reads the blocks of its updates.
FORCE_STOCK_REPLAY = "CREATE TABLE marker (id INT)"
SUM_VALUES = "SELECT count(*), sum(hash(value)) FROM {}"
GET_WAL_SIZE = "SELECT wal_size FROM pragma_database_size() WHERE database_name = 'db'"
ENCRYPTION = {"plain": "", "encrypted": "ENCRYPTION_KEY 'key', "}
CRYPTO = {"force_mbedtls_unsafe": True}
# Each of these 40 rows is in another row group.
SCATTERED_IDS = range(0, 5_000_000, 125_000)


@pytest.fixture
def pool(store, cleanup):
    """Ends the store's faults and joins its threads before `cleanup` closes their connections."""
    with ThreadPoolExecutor() as executor:
        yield executor
        store.release_all_rules()
        store.set_network(client="reader", latency_ms=(0, 0))


def list_large_objects(store):
    return {key for key, size in store.list_objects().items() if size > 2_000_000}


@pytest.mark.parametrize(
    ("table", "value", "encryption"),
    [
        ("hashes", "0", "plain"),
        ("hashes", "0", "encrypted"),
        ("hashes", "NULL", "plain"),
        ("renamed", "0", "plain"),
    ],
)
def test_replay_downloads_scattered_blocks_concurrently(
    store, attach, pool, table, value, encryption
):
    """A replay that reads one block at a time sends only one paused request, and its retries."""
    clause = f"({ENCRYPTION[encryption]}BLOCK_SIZE 16384)"
    writer = attach("writer", writer=True, clause=clause, config=CRYPTO)
    # With NULLs, the validity mask has blocks too.
    writer.execute(f"""
        CREATE TABLE hashes (id, value) AS
        SELECT range, if(hash(range) % 2 = 0 OR range % 1000 = 0, hash(-range), NULL)
        FROM range({SCATTERED_IDS.stop}); CHECKPOINT
    """)
    reader = attach("reader", clause=clause)
    # Caches all metadata, which a replay needs in order to find the blocks.
    fetch_row(reader, "SELECT count(*) FROM pragma_storage_info('hashes')")
    with add_rules_for_stored_blocks(store, "pause", "reader") as count_blocked_reads:
        with pause_daemon(reader):
            if table != "hashes":
                writer.execute(f"ALTER TABLE hashes RENAME TO {table}")
            update = f"UPDATE {table} SET value = {value} WHERE id IN {[*SCATTERED_IDS]}"
            writer.execute(f"BEGIN; {update}; {FORCE_STOCK_REPLAY}; COMMIT")
        advance = pool.submit(wait_for_writer, reader, writer)
        wait_until(lambda: count_blocked_reads() >= len(SCATTERED_IDS))
    advance.result(TIMEOUT_SECONDS)
    query = SUM_VALUES.format(table)
    assert fetch_row(reader, query) == fetch_row(writer, query)


def test_replay_exceeds_the_read_ahead_window(store, attach, pool):
    """The window has 8 blocks. One download at a time takes 400 times 300 ms."""
    writer = attach("writer", writer=True, clause="(BLOCK_SIZE 16384)")
    writer.execute(CREATE_HASHES.format("hashes", 12_000_000) + "; CHECKPOINT")
    reader = attach("reader", mount_options=["--cache-size=0", "--memory-limit=128MiB"])
    store.set_network(client="reader", latency_ms=(300, 300))
    # This order defeats the daemon's own read-ahead.
    ids = range(12_000_000 - 1, 0, -30_000)
    with pause_daemon(reader):
        updates = [f"UPDATE hashes SET value = 0 WHERE id = {id}" for id in ids]
        writer.execute(f"BEGIN; {'; '.join(updates)}; {FORCE_STOCK_REPLAY}; COMMIT")
    pool.submit(wait_for_writer, reader, writer).result(TIMEOUT_SECONDS)
    store.set_network(client="reader", latency_ms=(0, 0))
    query = SUM_VALUES.format("hashes")
    assert fetch_row(reader, query) == fetch_row(writer, query)


@pytest.mark.parametrize("encryption", ENCRYPTION)
def test_reader_abandons_a_slow_wal_for_the_next_checkpoint(store, attach, pool, encryption):
    """Paused downloads stand for a WAL that is large in relation to the reader's bandwidth."""
    clause = f"({ENCRYPTION[encryption]}BLOCK_SIZE 262144)"
    writer = attach("writer", writer=True, clause=clause, config=CRYPTO)
    writer.execute(CREATE_HASHES.format("hashes", 1_000_000))
    writer.execute("CREATE TABLE items (id INT); CHECKPOINT; SET checkpoint_threshold = '1GB'")
    reader = attach("reader", clause=clause)
    for row_count in (1, 2):
        old_keys = list_large_objects(store)
        with pause_daemon(reader):
            writer.execute("UPDATE hashes SET value = hash(value)")
            rules = [
                store.add_rule("pause", client="reader", key_contains=key)
                for key in list_large_objects(store) - old_keys
            ]
        wait_until(lambda rules=rules: any(rule.get_status().triggered_count for rule in rules))
        # The daemon's prefetch can precede the replay.
        time.sleep(1)
        with pause_daemon(reader):
            writer.execute("CHECKPOINT; INSERT INTO items VALUES (1)")
        pool.submit(wait_for_writer, reader, writer).result(TIMEOUT_SECONDS)
        assert count_rows(reader) == row_count
        store.release_all_rules()
    query = SUM_VALUES.format("hashes")
    assert fetch_row(reader, query) == fetch_row(writer, query)


def test_later_checkpoint_cancels_no_replay_of_an_open_cursor(store, writer, open_reader):
    writer.execute("CREATE TABLE hashes (value UBIGINT)")
    for _ in range(8):
        writer.execute("INSERT INTO hashes SELECT hash(range) FROM range(100_000)")
    reader, cursors = open_reader(), {}
    # The reader reuses the replicas of the oldest cursors, and must reopen their versions.
    for row_count in range(2, 8):
        writer.execute("INSERT INTO items VALUES (?)", [row_count])
        cursors[row_count] = reader.cursor(min_version=writer.version)
    writer.execute("CHECKPOINT")
    reader.cursor(min_version=writer.version).close()
    with store.add_rule("reset", client="reader"):
        wait_until(lambda: reader.cursor().staleness > 7)
        assert [count_rows(cursor) for cursor in cursors.values()] == list(cursors)


def test_commit_of_over_64_mib_bypasses_the_wal_at_any_threshold(attach):
    writer = attach("writer", writer=True, config={"checkpoint_threshold": "1GB"})
    writer.execute(CREATE_HASHES.format("hashes", 5_000_000) + "; CHECKPOINT")
    writer.execute("UPDATE hashes SET value = hash(value) WHERE id < 2_000_000")
    assert fetch_row(writer, GET_WAL_SIZE)[0].endswith("MiB")
    writer.execute("UPDATE hashes SET value = hash(value)")
    assert fetch_row(writer, GET_WAL_SIZE) == ("0 bytes",)


def test_wal_of_over_64_mib_is_checkpointed_at_any_threshold(store, attach, pool):
    """Each commit has 31 MiB. Paused downloads stand for a slow link."""
    writer = attach("writer", writer=True, config={"checkpoint_threshold": "1GB"})
    writer.execute(CREATE_HASHES.format("hashes", 2_000_000) + "; CHECKPOINT")
    reader, old_keys = attach("reader"), list_large_objects(store)
    with pause_daemon(reader):
        writer.execute("UPDATE hashes SET value = hash(value);" * 2)
        assert fetch_row(writer, GET_WAL_SIZE)[0].endswith("MiB")
        rules = [
            store.add_rule("pause", client="reader", key_contains=key)
            for key in list_large_objects(store) - old_keys
        ]
    wait_until(lambda: any(rule.get_status().triggered_count for rule in rules))
    time.sleep(1)
    # A checkpoint's own version still has the old WAL, of which a reader must read a part.
    with pause_daemon(reader):
        writer.execute("UPDATE hashes SET value = hash(value)")
        assert fetch_row(writer, GET_WAL_SIZE) == ("0 bytes",)
        writer.execute("INSERT INTO hashes VALUES (-1, 0)")
    pool.submit(wait_for_writer, reader, writer).result(TIMEOUT_SECONDS)
    query = SUM_VALUES.format("hashes")
    assert fetch_row(reader, query) == fetch_row(writer, query)


def test_checkpoint_without_a_later_commit_unblocks_a_slow_reader(store, attach, pool):
    """The checkpoint's version still has the old WAL, so its first commit is not paused."""
    writer = attach("writer", writer=True, config={"checkpoint_threshold": "1GB"})
    writer.execute(CREATE_HASHES.format("hashes", 2_000_000) + "; CHECKPOINT")
    reader, update = attach("reader"), "UPDATE hashes SET value = hash(value) WHERE id < 1_300_000"
    with pause_daemon(reader):
        writer.execute(update)
        old_keys = list_large_objects(store)
        writer.execute(update).execute(update)
        rules = [
            store.add_rule("pause", client="reader", key_contains=key)
            for key in list_large_objects(store) - old_keys
        ]
        assert fetch_row(writer, GET_WAL_SIZE)[0].endswith("MiB")
    wait_until(lambda: any(rule.get_status().triggered_count for rule in rules))
    time.sleep(1)
    writer.execute(update)
    assert fetch_row(writer, GET_WAL_SIZE) == ("0 bytes",)
    pool.submit(wait_for_writer, reader, writer).result(TIMEOUT_SECONDS)
    query = SUM_VALUES.format("hashes")
    assert fetch_row(reader, query) == fetch_row(writer, query)


@pytest.mark.parametrize(("action", "is_cancelled"), [("error", False), ("black_hole", True)])
def test_failing_scan_does_not_block_another_reader_of_its_daemon(
    store, attach, pool, action, is_cancelled
):
    with attach("writer", writer=True) as writer:
        writer.execute(CREATE_HASHES.format("archive", 40_000_000) + "; CHECKPOINT")
        failing_keys = sorted(list_large_objects(store))[1:-1]
        writer.execute(CREATE_HASHES.format("recent", 6_000_000))
        expected = fetch_row(writer, SUM_VALUES.format("recent"))
    reader, scanner = attach("reader"), attach("reader")
    rules = [store.add_rule(action, method="GET", key_contains=key) for key in failing_keys]
    scan = pool.submit(fetch_row, scanner, SUM_VALUES.format("archive"))
    wait_until(lambda: any(rule.get_status().triggered_count for rule in rules))
    time.sleep(3)
    if is_cancelled:
        wait_until(lambda: scanner.interrupt() or scan.done())
        assert isinstance(scan.exception(), duckdb.InterruptException)
    result = pool.submit(fetch_row, reader, SUM_VALUES.format("recent"))
    assert result.result(TIMEOUT_SECONDS) == expected
    store.release_all_rules()
    row = fetch_row(scanner, SUM_VALUES.format("archive")) if is_cancelled else scan.result()
    assert row[0] == 40_000_000
