"""A plain SQL reader's promises across daemon failures, outages, formats and long transactions."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.commands import run_successfully
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
    pause_daemon,
    wait_for_writer,
)
from zinfandel.process import is_running

CREATE_ITEMS = "CREATE TABLE items (id BIGINT PRIMARY KEY); INSERT INTO items VALUES (0)"
INSERT_ITEM = "INSERT INTO items SELECT count(*) FROM items"


@pytest.fixture
def sql_writer(attach):
    return attach("writer", writer=True).execute(CREATE_ITEMS)


def test_no_connection_fails_or_goes_backward_when_the_daemon_is_killed(attach, sql_writer):
    reader = attach("reader")
    is_done, seen_counts = threading.Event(), [0] * 4

    def run_queries(index):
        with reader.cursor() as connection:
            while not is_done.wait(0.005):
                lower_bound = max(seen_counts)
                row_count, last_id = fetch_row(connection, "SELECT count(*), max(id) FROM db.items")
                assert lower_bound <= row_count == last_id + 1
                seen_counts[index] = row_count

    with ThreadPoolExecutor() as pool:
        futures = [pool.submit(run_queries, index) for index in range(len(seen_counts))]
        try:
            for round_index in range(6):
                pid = get_status(reader)["daemon"]["pid"]
                sql_writer.execute(INSERT_ITEM + "; CHECKPOINT" * (round_index % 2))
                kill_process(pid)
                sql_writer.execute(INSERT_ITEM)
                wait_for_writer(reader, sql_writer)
        finally:
            is_done.set()
    assert [future.result() for future in futures] == [None] * 4
    assert count_rows(reader) == 13


def test_open_transaction_survives_a_daemon_restart(attach, sql_writer):
    sql_writer.execute("CREATE TABLE large AS SELECT range AS id FROM range(500_000); CHECKPOINT")
    reader = attach("reader")
    transaction = reader.cursor().execute("USE db; BEGIN; FROM items")
    kill_process(get_status(reader)["daemon"]["pid"])
    assert get_status(reader)["daemon"]["role"] == "reader"
    sql_writer.execute("DELETE FROM large WHERE id < 1000")
    wait_for_writer(reader, sql_writer)
    assert fetch_row(transaction, "SELECT sum(id) FROM large") == (sum(range(500_000)),)


def test_writer_fails_and_loses_no_commit_when_its_daemon_is_killed(store, attach, sql_writer):
    sql_writer.execute(INSERT_ITEM)
    pid = get_status(sql_writer)["daemon"]["pid"]
    filters = {"client": "writer", "method": "PUT", "key_contains": "manifest"}
    with ThreadPoolExecutor() as pool, store.add_rule("black_hole", **filters) as rule:
        future = pool.submit(lambda: sql_writer.execute(INSERT_ITEM).fetchall())
        rule.wait_until_triggered()
        kill_process(pid)
        with pytest.raises(duckdb.Error, match="daemon"):
            future.result(30)
    with pytest.raises(duckdb.Error, match="daemon"):
        count_rows(sql_writer)
    assert fetch_row(sql_writer, "SELECT 1 FROM system.main.range(1)") == (1,)
    assert count_rows(attach("successor", writer=True)) == 2


def test_reader_waits_for_a_paused_daemon_instead_of_exceeding_the_bound(attach, sql_writer):
    reader = attach("reader", idle_timeout=600)
    with ThreadPoolExecutor() as pool, pause_daemon(reader):
        sql_writer.execute(INSERT_ITEM)
        time.sleep(FRESHNESS_BOUND_SECONDS)
        future = pool.submit(count_rows, reader)
        time.sleep(1)
    assert future.result() == 2


def test_max_staleness_fails_a_query_during_an_outage(store, attach, sql_writer):
    strict, tolerant = attach("reader", max_staleness=2), attach("reader")
    assert count_rows(strict) == count_rows(tolerant) == 1
    with store.add_rule("error", client="reader"):
        sql_writer.execute(INSERT_ITEM)
        time.sleep(2)
        with pytest.raises(duckdb.IOException, match="above max_staleness=2"):
            count_rows(strict)
        assert count_rows(tolerant) == 1
        assert fetch_row(tolerant, "SELECT pailfs_staleness('db')")[0] > 2
    wait_until(lambda: fetch_row(tolerant, "FROM db.items SELECT count(*)") == (2,))
    assert count_rows(strict) == 2


def test_named_snapshot_stays_fixed_across_a_daemon_restart(url, attach, sql_writer):
    sql_writer.execute("CREATE TABLE large AS SELECT range AS id FROM range(500_000); CHECKPOINT")
    run_successfully("snapshot", "create", url, "audit")
    reader = attach("reader", snapshot="audit")
    sql_writer.execute(f"{INSERT_ITEM}; DROP TABLE large; CHECKPOINT")
    kill_process(get_status(reader)["daemon"]["pid"])
    assert count_rows(reader) == 1
    assert fetch_row(reader, "SELECT sum(id) FROM large") == (sum(range(500_000)),)


@pytest.mark.parametrize(
    ("clause", "is_needed_to_read"),
    [("(ENCRYPTION_KEY 'test key')", True), ("(STORAGE_VERSION 'v1.0.0')", False)],
    ids=["encrypted", "storage_format_of_1_5"],
)
def test_reader_follows_other_formats_through_a_takeover(attach, clause, is_needed_to_read):
    # Without httpfs, DuckDB encrypts only with this setting.
    config = {"force_mbedtls_unsafe": True} if is_needed_to_read else {}
    writer = attach("writer", writer=True, clause=clause, config=config).execute(CREATE_ITEMS)
    reader = attach("reader", clause=clause * is_needed_to_read)
    transaction = reader.cursor().execute("USE db; BEGIN; FROM items")
    for row_count in range(2, 8):
        if row_count == 6:
            writer = attach("successor", writer=True, clause=clause, config=config)
        writer.execute(INSERT_ITEM + "; CHECKPOINT" * (row_count == 4))
        wait_for_writer(reader, writer)
        assert fetch_row(reader, "SELECT list(id ORDER BY id) FROM items") == ([*range(row_count)],)
    assert count_rows(transaction) == 1


@pytest.mark.parametrize("is_detached", [True, False], ids=["detach", "close"])
def test_transaction_keeps_its_snapshot_after_the_reader_ends(attach, sql_writer, is_detached):
    sql_writer.execute("CREATE TABLE large AS SELECT range AS id FROM range(500_000); CHECKPOINT")
    reader = attach("reader")
    pid = get_status(reader)["daemon"]["pid"]
    transaction = reader.cursor().execute("BEGIN; FROM db.items")
    stream = reader.cursor().execute("SELECT id FROM db.large")
    assert stream.fetchone() == (0,)
    sql_writer.execute("DELETE FROM large; CHECKPOINT")
    wait_for_writer(reader, sql_writer)
    if is_detached:
        reader.execute("USE memory; DETACH db")
        assert len(stream.fetchall()) == 499_999
        assert fetch_row(transaction, "SELECT sum(id) FROM db.large") == (sum(range(500_000)),)
        transaction.execute("COMMIT")
    else:
        reader.close()
    stream.close()
    transaction.close()
    wait_until(lambda: not is_running(pid))


def test_prepared_statement_follows_schema_changes(attach, sql_writer):
    reader = attach("reader").execute("PREPARE items AS FROM items WHERE id >= ? ORDER BY id")
    reader.execute("PREPARE total AS SELECT count(*) FROM items")
    for statement in [
        INSERT_ITEM,
        "ALTER TABLE items ADD COLUMN label TEXT DEFAULT 'new'",
        "UPDATE items SET label = id; ALTER TABLE items ALTER label TYPE INT",
        "CHECKPOINT",
        "DROP TABLE items; CREATE VIEW items AS SELECT 0.5 AS share, range AS id FROM range(3)",
        "DROP VIEW items; CREATE TABLE items AS SELECT [1] AS list, 9 AS id",
    ]:
        sql_writer.execute(statement)
        wait_for_writer(reader, sql_writer)
        expected = sql_writer.execute("FROM items ORDER BY id").fetchall()
        assert reader.execute("EXECUTE items(0)").fetchall() == expected
        assert fetch_row(reader, "EXECUTE total") == (len(expected),)
