"""Long queries, transactions and cursors beside new requests, at limits and across failures."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.commands import run_successfully
from e2e.support import count_rows, wait_until
from extension.attachments import (
    CREATE_KEYS,
    add_rules_for_stored_blocks,
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
    pause_daemon,
    wait_for_writer,
)

INSERT_ITEM = "INSERT INTO items SELECT count(*) FROM items"
ENDLESS_QUERY = "SELECT sum(hash(range, id) % 2) FROM range(1_000_000_000_000), db.items"
REVOCATION_ERROR = "snapshot expired: open queries and transactions used all 3 replicas"


@pytest.fixture
def sql_writer(attach):
    return attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0::BIGINT AS id")


def commit_item(reader, writer):
    writer.execute(INSERT_ITEM)
    wait_for_writer(reader, writer)


def hold_newest_version(reader):
    cursor = reader.cursor().execute("USE db")
    fetch_row(cursor, "SELECT pailfs_hold_snapshot('db', NULL, NULL)")
    return cursor


@pytest.mark.parametrize("has_changes", [False, True], ids=["read_only", "with_changes"])
def test_replica_limit_fails_the_oldest_transaction(attach, sql_writer, has_changes):
    reader = attach("reader", max_replicas=3)
    transactions = []
    for _ in range(3):
        transactions.append(reader.cursor().execute("USE db; BEGIN; FROM items"))
        transactions[-1].fetchall()
        if has_changes:
            transactions[-1].execute("CREATE TEMP TABLE copied AS FROM items").fetchall()
        commit_item(reader, sql_writer)
    assert count_rows(reader) == 4
    status = get_status(reader)["reader"]
    assert (status["replica_count"], status["revocation_count"]) == (3, 1)
    with pytest.raises(duckdb.IOException, match=REVOCATION_ERROR):
        count_rows(transactions[0])
    transactions[0].execute("ROLLBACK")
    assert [count_rows(transaction) for transaction in transactions] == [4, 2, 3]


@pytest.mark.parametrize(
    ("options", "count"),
    [({"max_replicas": 4}, 3), ({"config": {"memory_limit": "64MB"}}, 12)],
    ids=["below_max_replicas", "default"],
)
def test_transactions_on_many_versions_all_finish(attach, sql_writer, options, count):
    reader, transactions = attach("reader", **options).execute("USE memory"), []
    for _ in range(count):
        transactions.append(reader.cursor().execute("USE db; BEGIN; FROM items"))
        commit_item(reader, sql_writer)
    for statement in ("SELECT 1", "CHECKPOINT", "SELECT 1"):
        commit_item(reader, sql_writer.execute(statement))
    assert [count_rows(transaction) for transaction in transactions] == [*range(1, count + 1)]
    assert count_rows(reader, "db.items") == count + 4


def test_lack_of_memory_fails_the_oldest_transaction(attach, sql_writer):
    sql_writer.execute("CREATE TABLE texts (text TEXT)")
    # Each replica keeps the rows of the WAL in memory.
    sql_writer.execute("INSERT INTO texts SELECT repeat('x', 1000) FROM range(4000)")
    reader = attach("reader", config={"memory_limit": "80MB", "temp_directory": ""})
    transactions = []
    for _ in range(24):
        transactions.append(reader.cursor().execute("USE db; BEGIN; FROM items"))
        transactions[-1].fetchall()
        commit_item(reader, sql_writer)
    with pytest.raises(duckdb.IOException, match="used all memory within memory_limit"):
        count_rows(transactions[0])
    assert (count_rows(transactions[-1]), count_rows(reader)) == (24, 25)


def test_past_lack_of_memory_fails_no_transaction(attach, sql_writer):
    sql_writer.execute("CREATE TABLE texts (text TEXT)")
    reader, transactions = attach("reader", idle_timeout=600), []
    for _ in range(5):
        commit_item(reader, sql_writer)
        transactions.append(reader.cursor().execute("USE db; BEGIN; FROM items"))
    reader.execute("SET memory_limit = '6MB'")
    sql_writer.execute("INSERT INTO texts SELECT repeat('y', 8_000_000)")
    wait_until(lambda: get_status(transactions[0])["reader"]["failure_count"] > 0)
    transactions[-1].execute("SET memory_limit = '1GB'")
    commit_item(reader, sql_writer)
    assert [count_rows(transaction) for transaction in transactions] == [2, 3, 4, 5, 6]


def test_replica_limit_fails_the_oldest_running_query(attach, sql_writer):
    reader = attach("reader", max_replicas=3, config={"threads": 1})
    cursor = reader.cursor().execute("BEGIN; FROM db.items")
    with ThreadPoolExecutor() as pool:
        future = pool.submit(fetch_row, cursor, ENDLESS_QUERY)
        try:
            commit_item(reader, sql_writer)
            transaction = reader.cursor().execute("USE db; BEGIN; FROM items")
            commit_item(reader, sql_writer)
            with reader.cursor().execute("BEGIN; FROM db.items"):
                commit_item(reader, sql_writer)
            with pytest.raises(duckdb.IOException, match=REVOCATION_ERROR):
                future.result(timeout=30)
        finally:
            cursor.interrupt()
    assert (count_rows(reader), count_rows(transaction)) == (4, 2)


def test_revoked_lookup_reports_the_revocation_from_its_prefetch(store, attach, sql_writer):
    sql_writer.execute(CREATE_KEYS)
    reader = attach("reader", max_replicas=2)
    cursor = reader.cursor().execute("USE db; BEGIN; FROM items")
    with ThreadPoolExecutor() as pool:
        with add_rules_for_stored_blocks(store, "pause", "reader") as count_blocked_reads:
            future = pool.submit(fetch_row, cursor, "SELECT value FROM keys WHERE id = hash(7)")
            wait_until(count_blocked_reads)
            commit_item(reader, sql_writer)
            with reader.cursor().execute("BEGIN; FROM db.items"):
                commit_item(reader, sql_writer)
            assert get_status(reader)["reader"]["revocation_count"] == 1
        with pytest.raises(duckdb.IOException, match="snapshot expired: open queries"):
            future.result(timeout=60)


@pytest.mark.parametrize("max_replicas", [3, 16])
def test_cursors_on_different_versions_all_answer(attach, sql_writer, max_replicas):
    reader = attach("reader", max_replicas=max_replicas)
    cursors = []
    for _ in range(8):
        cursors.append(hold_newest_version(reader))
        commit_item(reader, sql_writer)
    expected_counts = list(range(1, 9))
    with ThreadPoolExecutor(len(cursors)) as pool:
        assert list(pool.map(count_rows, cursors)) == expected_counts
        open_count = get_status(reader)["reader"]["open_count"]
        assert list(pool.map(count_rows, cursors)) == expected_counts
    status = get_status(reader)["reader"]
    assert status["revocation_count"] == 0
    assert status["replica_count"] <= max_replicas
    if max_replicas > len(cursors):
        assert status["open_count"] == open_count


def create_large_tables(writer, names):
    for name in names:
        writer.execute(f"CREATE TABLE {name} AS SELECT hash(range, '{name}') h FROM range(200_000)")
    writer.execute("CHECKPOINT")


def count_intact_rows(connection, name):
    return fetch_row(connection, f"SELECT count_if(h = hash(rowid, '{name}')) FROM {name}")[0]


def delete_leases(store, keys):
    for key in keys:
        store.delete_object(key)


def list_leases(store):
    return {key for key in store.list_objects() if "/leases/" in key}


@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM], ids=["kill", "term"])
def test_old_versions_survive_ended_daemons_and_collection(
    store, url, attach, sql_writer, signal_number
):
    create_large_tables(sql_writer, ["first", "second"])
    reader = attach("reader", mount_options="--cache-size=0")
    connections = [reader.cursor().execute("USE db; BEGIN; FROM items")]
    for _ in range(5):
        commit_item(reader, sql_writer)
        connections.append(hold_newest_version(reader))
    sql_writer.execute("DROP TABLE first; DROP TABLE second; CHECKPOINT").close()
    successor = attach("successor", writer=True)
    create_large_tables(successor, ["third"])
    wait_for_writer(reader, successor)
    successor.close()
    for name in ("first", "second"):
        old_leases = list_leases(store)
        kill_process(get_status(reader)["daemon"]["pid"], signal_number)
        assert old_leases <= list_leases(store)
        for row_count, connection in enumerate(connections, 1):
            assert count_intact_rows(connection, name) == 200_000
            assert count_rows(connection) == row_count
        # As if they had expired: only the new daemon's leases protect the next table.
        delete_leases(store, old_leases)
        run_successfully("gc", url)


def test_old_version_expires_if_its_lease_is_gone(store, attach, sql_writer):
    create_large_tables(sql_writer, ["first"])
    other_leases = list_leases(store)
    reader = attach("reader", mount_options="--cache-size=0")
    transaction = reader.cursor().execute("USE db; BEGIN; FROM items")
    sql_writer.execute("DROP TABLE first; CHECKPOINT")
    wait_for_writer(reader, sql_writer)
    reader_leases = list_leases(store) - other_leases
    kill_process(get_status(reader)["daemon"]["pid"])
    delete_leases(store, reader_leases)
    with pytest.raises(duckdb.IOException, match="snapshot expired: the daemon has exited"):
        count_intact_rows(transaction, "first")
    assert count_rows(reader) == 1


def test_wait_for_an_unreadable_version_ends_in_an_outage(store, attach, sql_writer):
    reader = attach("reader")
    with store.add_rule("reset", client="reader", method="GET", key_contains="logs/") as rule:
        sql_writer.execute("CREATE TABLE texts AS SELECT sha256(range::TEXT) FROM range(100_000)")
        wait_until(lambda: rule.get_status().triggered_count > 0)
        with (
            store.add_rule("reset", client="reader"),
            pytest.raises(duckdb.IOException, match=r"stale snapshot: .* bucket is unreachable"),
        ):
            wait_for_writer(reader, sql_writer)


def test_max_execution_time_ends_a_blocked_read_and_a_blocked_pin(attach, sql_writer):
    sql_writer.execute("CREATE TABLE large AS SELECT range AS id FROM range(500_000); CHECKPOINT")
    reader = attach("reader", max_staleness=1)
    transaction = reader.cursor().execute("USE db; BEGIN; FROM items")
    with pause_daemon(reader):
        time.sleep(1)
        for connection in (transaction, reader):
            connection.execute("SET max_execution_time = 300")
            with pytest.raises(duckdb.Error, match=r"max_execution_time|maximum execution time"):
                fetch_row(connection, "SELECT sum(id) FROM large")
    reader.execute("RESET max_execution_time")
    assert fetch_row(reader, "SELECT sum(id) FROM large") == (sum(range(500_000)),)
