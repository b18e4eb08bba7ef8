"""A transaction's rows, row ids and blocks stay as they are, whatever other connections do."""

import random
import threading
from concurrent.futures import ThreadPoolExecutor, wait

import pytest

from e2e.support import wait_until
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

COMMITS = {"client": "writer", "method": "PUT", "key_contains": "manifest"}
SPARSE_TABLE = """
    CREATE TABLE items AS SELECT range AS id FROM range(400_000); CREATE TABLE events (id INT);
    CHECKPOINT; DELETE FROM items WHERE id % 2 = 1
"""
ROW_ID = "SELECT rowid FROM db.items WHERE id = 1000"


def run_statement(connection, statement):
    return connection.execute(statement).fetchall()


@pytest.mark.parametrize(
    "statement",
    [
        "CHECKPOINT",
        "FORCE CHECKPOINT",
        "BEGIN; FROM events; CHECKPOINT; COMMIT",
        "SET checkpoint_threshold = '1KB'; FROM events",
    ],
    ids=["statement", "forced", "in_transaction", "automatic"],
)
def test_checkpoint_keeps_the_row_ids_of_a_transaction(attach, statement):
    writer = attach("writer", writer=True).execute(SPARSE_TABLE)
    transaction = writer.cursor().execute("BEGIN")
    assert fetch_row(transaction, ROW_ID) == (1000,)
    run_statement(writer, statement)
    assert fetch_row(transaction, ROW_ID) == (1000,)
    wal_size = "SELECT wal_size FROM pragma_database_size() WHERE database_name = 'db'"
    assert fetch_row(writer, wal_size) == ("0 bytes",)


def test_transaction_starts_only_after_a_vacuum(store, attach):
    writer = attach("writer", writer=True).execute(SPARSE_TABLE)
    transaction = writer.cursor().execute("BEGIN")
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **COMMITS) as rule:
        checkpoint = pool.submit(run_statement, writer, "CHECKPOINT")
        rule.wait_until_triggered()
        query = pool.submit(fetch_row, transaction, ROW_ID)
        wait([query], timeout=0.5)
    checkpoint.result()
    assert query.result() == fetch_row(transaction, ROW_ID) == (500,)


def test_query_runs_and_commit_waits_during_a_checkpoint(store, attach):
    """DuckDB cannot delete a NULL key from an index that has received rows during a checkpoint."""
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE items (id INT, code INT); CREATE INDEX codes ON items (code);
        INSERT INTO items SELECT range, nullif(range % 3, 0) FROM range(100);
        SET debug_checkpoint_sleep_ms = 1000
    """)
    transaction, observer = writer.cursor().execute("USE db"), writer.cursor()
    transaction.execute("BEGIN; DELETE FROM items WHERE id < 10; INSERT INTO items VALUES (100, 1)")
    query = "SELECT pailfs_version('db'), count(*) FROM db.items"
    state = fetch_row(observer, query)
    with ThreadPoolExecutor() as pool, store.add_rule("pause", skip=1, **COMMITS):
        checkpoint = pool.submit(run_statement, writer, "CHECKPOINT")
        wait_until(lambda: fetch_row(observer, query) > state)
        commit = pool.submit(run_statement, transaction, "COMMIT")
        wait([commit], timeout=0.5)
    assert (checkpoint.result(), commit.result()) == ([], [])
    for client in (writer, attach("reader")):
        assert fetch_row(client, "SELECT count(*) FROM items WHERE code = 1") == (31,)


def create_notes(connection, name):
    """The long strings are in overflow blocks, which only a scan of their rows loads."""
    notes = [
        random.Random(f"{name}{index}").randbytes(40_000 if index % 1000 == 0 else 4).hex()
        for index in range(2000)
    ]
    columns = "0 AS id, note, {'id': 0, 'note': note} AS record"
    connection.execute(
        f"CREATE TABLE {name} AS SELECT {columns} FROM unnest(?) AS notes(note)", [notes]
    )


@pytest.mark.parametrize(
    "change", ["DROP COLUMN note", "ALTER note TYPE INT USING 0", "DROP COLUMN record.note"]
)
def test_removed_values_stay_readable_in_an_older_snapshot(attach, change):
    query = "SELECT sum(hash(note)), sum(hash(record)) FROM db.items"
    with attach("loader", writer=True) as loader:
        create_notes(loader, "items")
        expected = fetch_row(loader, f"CHECKPOINT; {query}")
    writer = attach("writer", writer=True)
    transaction = writer.cursor().execute("BEGIN")
    fetch_row(transaction, "SELECT count(*) FROM db.items")

    def reuse_blocks():
        writer.execute(f"ALTER TABLE items {change}")
        create_notes(writer, "others")
        run_statement(writer, "CHECKPOINT")

    with ThreadPoolExecutor() as pool, transaction:
        migration = pool.submit(reuse_blocks)
        wait([migration], timeout=3)
        assert fetch_row(transaction, query) == expected
    migration.result()


def test_lookup_ignores_an_index_on_a_newer_type_of_its_column(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items AS SELECT range AS id, [range] AS tags FROM range(3000)")
    writer.execute(
        "BEGIN; ALTER TABLE items ALTER tags TYPE VARCHAR; CREATE INDEX i ON items (tags)"
    )
    assert fetch_row(writer.cursor(), "SELECT id FROM db.items WHERE tags = [5]") == (5,)


def test_delete_ignores_an_index_that_was_rolled_back_after_its_planning(attach):
    writer = attach("writer", writer=True)
    writer.execute(
        "CREATE TABLE items AS FROM range(1000) AS t(id); CREATE INDEX ids ON items (id)"
    )
    writer.execute(
        "BEGIN; ALTER TABLE items ADD COLUMN weight INT; CREATE INDEX i ON items (weight)"
    )
    cursor = writer.cursor()

    def roll_back_index():
        return run_statement(writer, "ROLLBACK") == []

    cursor.create_function("roll_back_index", roll_back_index, [], "BOOLEAN", side_effects=True)
    statement = (
        "DELETE FROM db.items WHERE id = 5 AND EXISTS (FROM range(1) WHERE roll_back_index())"
    )
    assert fetch_row(cursor, statement) == (1,)


def test_lookups_and_top_n_queries_are_right_beside_checkpoints(store, attach):
    store.set_network(latency_ms=(0, 0))
    writer = attach("writer", writer=True, config={"threads": 2}).execute("""
        CREATE TABLE items (id BIGINT PRIMARY KEY, weight UBIGINT, name VARCHAR, status VARCHAR);
        INSERT INTO items SELECT range, hash(range), 'a' || range, 'new' FROM range(20_000)
    """)
    queries = [
        f"SELECT sum(weight) FROM db.items WHERE id IN {tuple(range(0, 20_000, 200))}",
        "FROM db.items WHERE id % 2 = 0 ORDER BY weight DESC LIMIT 3",
    ]
    has_ended = threading.Event()

    def repeat_query(connection, query, expected):
        while not has_ended.is_set():
            assert run_statement(connection, query) == expected

    with ThreadPoolExecutor() as pool:
        futures = [
            pool.submit(repeat_query, writer.cursor(), query, run_statement(writer, query))
            for query in queries
        ]
        try:
            for key in range(1, 200, 2):
                writer.execute(f"UPDATE items SET id = -id WHERE id = {key}; FORCE CHECKPOINT")
        finally:
            has_ended.set()
    assert [future.exception() for future in futures] == [None, None]
