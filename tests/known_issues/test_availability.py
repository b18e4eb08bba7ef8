"""Requests that wait, fail or get old data, although the store could serve them."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, find_daemons, wait_until
from extension.attachments import fetch_row, kill_process, pause_daemon
from known_issues.symptoms import KNOWN_ISSUE, check_completion, check_result, report_matching_error

pytestmark = KNOWN_ISSUE

TIMEOUT_SECONDS = 5
CREATE_HASHES = "CREATE TABLE {0} (id, value) AS SELECT range, hash(range, '{0}') FROM range({1})"


@pytest.fixture
def pool(store, cleanup):
    """Ends the store's faults and joins its threads before `cleanup` closes their connections."""
    with ThreadPoolExecutor() as executor:
        yield executor
        store.release_all_rules()
        store.set_network(client="reader", latency_ms=(0, 0))


def list_large_objects(store):
    return {key for key, size in store.list_objects().items() if size > 2_000_000}


def is_query_blocked(connection):
    try:
        fetch_row(connection, "SELECT count(*) FROM items")
    except duckdb.Error as error:
        assert "max_execution_time" in str(error)
        return True
    return False


def check_count_after_freshness_bound(pool, reader):
    time.sleep(FRESHNESS_BOUND_SECONDS)
    row_count = pool.submit(count_rows, reader)
    check_completion(row_count, TIMEOUT_SECONDS)
    assert row_count.result() == 1


def test_reader_answers_after_a_scattered_update(store, attach, pool):
    """The replay reads each updated row's block in turn: 300 times 150 ms."""
    writer = attach("writer", writer=True, clause="(BLOCK_SIZE 16384)")
    writer.execute(CREATE_HASHES.format("hashes", 54_000_000))
    writer.execute("CREATE TABLE items (id INT); CHECKPOINT")
    reader = attach("reader")
    writer.execute("BEGIN; UPDATE hashes SET value = 0 WHERE id % 180_000 = 0")
    store.set_network(client="reader", latency_ms=(150, 150))
    writer.execute("INSERT INTO items VALUES (1); COMMIT")
    check_count_after_freshness_bound(pool, reader)


def test_reader_abandons_a_slow_wal_for_the_next_checkpoint(store, attach, pool):
    """Paused downloads stand for a WAL that is large in relation to the reader's bandwidth."""
    writer = attach("writer", writer=True).execute(CREATE_HASHES.format("hashes", 1_000_000))
    writer.execute("CREATE TABLE items (id INT); CHECKPOINT; SET checkpoint_threshold = '1GB'")
    reader, old_keys = attach("reader"), list_large_objects(store)
    with pause_daemon(reader):
        writer.execute("UPDATE hashes SET value = hash(value)")
        rules = [
            store.add_rule("pause", client="reader", key_contains=key)
            for key in list_large_objects(store) - old_keys
        ]
    wait_until(lambda: any(rule.get_status().triggered_count for rule in rules))
    writer.execute("CHECKPOINT; INSERT INTO items VALUES (1)")
    check_count_after_freshness_bound(pool, reader)


def test_cancelled_scan_does_not_delay_another_reader_of_its_daemon(store, attach, pool):
    """A failing download keeps its share of the buffer through all retries, without any client."""
    query = "SELECT bit_xor(value) FROM {}"
    with attach("writer", writer=True) as writer:
        writer.execute(CREATE_HASHES.format("archive", 40_000_000) + "; CHECKPOINT")
        failing_keys = sorted(list_large_objects(store))[1:-1]
        writer.execute(CREATE_HASHES.format("recent", 6_000_000))
        expected = fetch_row(writer, query.format("recent"))
    reader = attach("reader")
    with attach("reader") as scanner:
        rules = [store.add_rule("error", method="GET", key_contains=key) for key in failing_keys]
        scan = pool.submit(fetch_row, scanner, query.format("archive"))
        wait_until(lambda: sum(rule.get_status().triggered_count > 0 for rule in rules) >= 4)
        time.sleep(3)
        wait_until(lambda: scanner.interrupt() or scan.done())
        assert isinstance(scan.exception(), duckdb.InterruptException)
    result = pool.submit(fetch_row, reader, query.format("recent"))
    check_completion(result, FRESHNESS_BOUND_SECONDS)
    assert result.result() == expected


def test_timeout_ends_a_rollback_behind_a_blocked_commit(store, attach, pool):
    writer = attach("writer", writer=True).execute("CREATE TABLE items (id INT)")
    cursor = writer.cursor().execute("USE db; BEGIN; FROM items; SET max_execution_time = 500")
    probe = writer.cursor().execute("USE db; SET max_execution_time = 3000")
    rule = store.add_rule("pause", method="PUT", key_contains="manifest")
    pool.submit(writer.execute, "INSERT INTO items VALUES (1)")
    rule.wait_until_triggered()
    wait_until(lambda: is_query_blocked(probe))
    check_completion(pool.submit(cursor.execute, "ROLLBACK"), TIMEOUT_SECONDS)


def test_alter_does_not_block_a_query_for_which_its_function_waits(attach, pool):
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 1::BIGINT AS id")
    cursor, blocked_queries = writer.cursor().execute("USE db"), set()

    def look_up_id(value: int) -> int:
        blocked_queries.update(wait([pool.submit(count_rows, cursor)], TIMEOUT_SECONDS).not_done)
        return value

    writer.create_function("look_up_id", look_up_id)
    writer.execute("ALTER TABLE items ALTER id TYPE INT USING look_up_id(id)")
    check_result(len(blocked_queries), expected=0, symptom=1)


def test_first_request_after_an_outage_is_fresh(store, attach):
    """A reader assumes an outage for 3 s after a failed poll. Load can delay a query for longer."""
    writer = attach("writer", writer=True).execute("CREATE TABLE items (id INT)")
    reader = attach("reader")
    for row_count in range(1, 5):
        with store.add_rule("reset", client="reader") as rule:
            rule.wait_until_triggered()
            writer.execute("INSERT INTO items VALUES (1)")
            time.sleep(FRESHNESS_BOUND_SECONDS + 1)
            store.set_network(client="reader", latency_ms=(1000, 1000))
        check_result(count_rows(reader), expected=row_count, symptom=row_count - 1)
        store.set_network(client="reader", latency_ms=(0, 0))


def test_standby_survives_the_loss_of_its_daemon(store, attach, pool, tmp_path):
    with attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id"):
        standby = pool.submit(attach, "standby", writer=True, if_active="wait")
        wait_until(lambda: store.count_requests(client="standby", key_contains="heartbeat") > 2)
        kill_process(*find_daemons(tmp_path / "standby"))
    with report_matching_error("daemon disconnected"):
        assert count_rows(standby.result()) == 1
