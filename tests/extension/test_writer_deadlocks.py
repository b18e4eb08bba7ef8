"""A writer's statement does not wait for a blocked commit, or for a statement that waits for it."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from extension.test_writer_waits import COMMITS, SCHEMA, TIMEOUT_SECONDS, run_statement


@pytest.mark.parametrize("is_fenced", [False, True])
def test_transactions_end_behind_a_blocked_commit(store, attach, is_fenced):
    def end_transactions():
        assert len(stream.fetchall()) == 2_000_000 - 1
        assert run_statement(reading, "FROM db.items") == [(1,)]
        reading.execute("COMMIT")
        writing.execute("ROLLBACK")
        closing.close()

    writer = attach("writer", writer=True).execute(SCHEMA)
    stream, reading, writing, closing, probe = (writer.cursor() for _ in range(5))
    stream.execute("SELECT range + (FROM db.items) FROM range(2_000_000)").fetchone()
    run_statement(reading, "BEGIN; FROM db.items")
    writing.execute("BEGIN; UPDATE db.offsets SET value = 0; INSERT INTO db.items VALUES (7)")
    closing.execute("BEGIN; INSERT INTO db.items VALUES (8)")
    probe.execute("SET max_execution_time = 1000")
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **COMMITS):
        commit = pool.submit(writer.execute, "UPDATE items SET id = 2")
        with pytest.raises(duckdb.Error, match="max_execution_time"):
            while True:
                assert run_statement(probe, "FROM db.items") == [(1,)]
        pool.submit(end_transactions).result(TIMEOUT_SECONDS)
        if is_fenced:
            writer = attach("successor", writer=True)
    assert ("fenced" in str(commit.exception())) if is_fenced else commit.result()
    for connection in (writer, attach("reader")):
        assert fetch_row(connection, "FROM items, offsets") == (1 if is_fenced else 2, 5)


def test_no_transaction_starts_on_a_commit_that_is_being_synced(store, attach):
    """Many queries are between the writer's gate and DuckDB's lock when each sync starts."""
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS FROM range(50_000)")
    seen_ids, has_ended = {0}, threading.Event()

    def read_ids(cursor):
        while not has_ended.is_set():
            seen_ids.add(fetch_row(cursor, "FROM db.items LIMIT 1")[0])

    with ThreadPoolExecutor(9) as pool:
        readers = [pool.submit(read_ids, writer.cursor()) for _ in range(8)]
        try:
            for new_id in range(1, 16):
                with store.add_rule("pause", **COMMITS) as rule:
                    commit = pool.submit(writer.execute, "UPDATE items SET range = range + 1")
                    rule.wait_until_triggered()
                    time.sleep(0.05)
                    assert new_id not in seen_ids
                commit.result()
        finally:
            has_ended.set()
    assert [reader.result() for reader in readers] == [None] * 8


@pytest.mark.parametrize("statement", ["FORCE CHECKPOINT", "FORCE CHECKPOINT db", "EXECUTE force"])
def test_forced_checkpoint_ends_beside_a_change_of_the_thread_count(attach, statement):
    """DuckDB gives the statement's task to a thread of the pool in only some rounds."""
    writer = attach("writer", writer=True).execute(SCHEMA)
    blocker = writer.cursor()
    writer.execute("PREPARE force AS FROM system.force_checkpoint('db')")
    with ThreadPoolExecutor() as pool:
        for round_index in range(10):
            blocker.execute("BEGIN; UPDATE db.items SET id = id + 1")
            checkpoint = pool.submit(run_statement, writer, statement)
            assert wait([checkpoint], 0.1).not_done
            commit = pool.submit(blocker.execute, f"SET threads = {8 + round_index % 2}; COMMIT")
            if wait([checkpoint, commit], TIMEOUT_SECONDS).not_done:
                writer.interrupt()
            assert [checkpoint.exception(), commit.exception()] == [None, None]
    query = "SELECT wal_size, id FROM pragma_database_size(), items WHERE database_name = 'db'"
    assert fetch_row(writer, query) == ("0 bytes", 11)


@pytest.mark.parametrize(
    ("change", "expected_row"),
    [
        ("ALTER id TYPE BIGINT USING id.add_offset()", (6,)),
        ("ALTER id TYPE BIGINT USING convert_id(id)", (12,)),
        ("ADD COLUMN value INT DEFAULT add_offset(2)", (1, 7)),
    ],
    ids=["function", "macro", "default"],
)
def test_function_of_an_alter_waits_for_queries_of_another_thread(attach, change, expected_row):
    writer = attach("writer", writer=True).execute(SCHEMA)
    cursor = writer.cursor().execute("SET max_execution_time = 30_000")

    def query_offset(value):
        assert cursor.table("db.items").count("*").fetchall() == [(1,)]
        return cursor.execute("SELECT value + ? FROM db.offsets", [value]).fetchall()[0][0]

    def add_offset(value: int) -> int:
        with ThreadPoolExecutor() as pool:
            return pool.submit(query_offset, value).result()

    writer.create_function("add_offset", add_offset)
    writer.execute("CREATE TEMPORARY MACRO convert_id(id) AS 2 * add_offset(id)")
    assert fetch_row(writer, f"ALTER TABLE items {change}; FROM items") == expected_row


def test_insert_waits_for_an_alter_that_a_query_delays(attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    query, inserter, futures = writer.cursor(), writer.cursor(), []
    has_snapshot = threading.Event()

    def delay_query(value: int) -> int:
        has_snapshot.set()
        time.sleep(2)
        return value

    def start_statements(value: int) -> int:
        futures.append(
            pool.submit(run_statement, query, "SELECT delay_query(value) FROM db.offsets")
        )
        assert has_snapshot.wait(TIMEOUT_SECONDS)
        futures.append(pool.submit(run_statement, inserter, "INSERT INTO db.items VALUES (2)"))
        return value + 10

    writer.create_function("delay_query", delay_query)
    writer.create_function("start_statements", start_statements)
    with ThreadPoolExecutor() as pool:
        writer.execute("ALTER TABLE items ALTER id TYPE BIGINT USING start_statements(id)")
    assert [future.result() for future in futures] == [[(5,)], [(1,)]]
    assert run_statement(writer, "FROM items") == [(11,), (2,)]
