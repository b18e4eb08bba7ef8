"""Which commits use a checkpoint, and how they wait for the writer's other transactions."""

import re
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from datetime import UTC, datetime

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

SCHEMA = """
    CREATE TABLE items AS SELECT range AS id, 0 AS value FROM range(10);
    CREATE TABLE state (id INTEGER PRIMARY KEY, value INTEGER); INSERT INTO state VALUES (0, 0);
    CREATE VIEW all_items AS FROM items; CREATE SEQUENCE ids; CREATE TYPE mood AS ENUM ('a');
    CHECKPOINT
"""
UPSERT = "INSERT INTO state VALUES (0, 1) ON CONFLICT DO UPDATE SET value = value + 1"
CHANGE_TYPE = "ALTER TABLE items ALTER value TYPE BIGINT"
# Its version also removes the WAL of the last checkpoint, which would otherwise get its own.
SETTLE = "INSERT INTO items VALUES (-1, 0)"
TYPE_OF_VALUE = "SELECT DISTINCT typeof(value) FROM items"
WAL_STATEMENTS = [
    "CREATE SCHEMA staging",
    "CREATE TABLE staging.a (id INTEGER PRIMARY KEY, name VARCHAR NOT NULL UNIQUE DEFAULT 'x')",
    "CREATE OR REPLACE TABLE staging.a AS SELECT uuid() AS id",
    "BEGIN; ALTER TABLE staging.a RENAME TO b; CREATE TABLE staging.a AS FROM items; COMMIT",
    "CREATE OR REPLACE VIEW all_items AS FROM state; ALTER VIEW all_items RENAME TO all_states",
    "DROP VIEW all_states; DROP TABLE staging.b CASCADE",
    "INSERT INTO items VALUES (nextval('ids'), 1); UPDATE items SET value = 2; DELETE FROM items",
]
CHECKPOINT_STATEMENTS = [
    "ALTER TABLE items ADD COLUMN added INTEGER",
    "ALTER TABLE items RENAME added TO renamed",
    "COMMENT ON TABLE items IS 'text'",
    "COMMENT ON COLUMN items.id IS 'text'",
    "CREATE INDEX items_id ON items (id)",
    "DROP TABLE items",
    "CREATE TABLE a (id INTEGER CHECK (id > 0))",
    "ALTER TABLE a RENAME TO renamed",
    "CREATE TABLE b (created_at TIMESTAMP DEFAULT now())",
    "CREATE TABLE c (id INTEGER, twice AS (2 * id))",
    "CREATE TABLE d (id INTEGER REFERENCES state (id))",
    "CREATE TABLE e (feeling mood)",
    "CREATE MACRO one() AS 1",
    "DROP SEQUENCE ids",
    "DROP SCHEMA staging CASCADE",
]


@pytest.fixture
def writer(attach):
    return attach("writer", writer=True).execute(SCHEMA)


@pytest.fixture
def executor():
    with ThreadPoolExecutor(8) as pool:
        yield pool


def open_cursor(writer):
    return writer.cursor().execute("USE db")


def run_statement(connection, statement):
    return connection.execute(statement).fetchall()


def has_wal(writer):
    query = "SELECT wal_size FROM pragma_database_size() WHERE database_name = 'db'"
    return fetch_row(writer, query) != ("0 bytes",)


def start_blocked_statement(executor, connection, statement):
    future = executor.submit(run_statement, connection, statement)
    assert not wait([future], timeout=1).done, future.result()
    return future


def test_only_row_changes_and_plain_definitions_reach_the_wal(writer):
    def reaches_wal(statement):
        run_statement(writer, f"CHECKPOINT; {statement}")
        return has_wal(writer)

    assert list(filter(reaches_wal, WAL_STATEMENTS + CHECKPOINT_STATEMENTS)) == WAL_STATEMENTS


@pytest.mark.parametrize(
    ("statement", "is_in_wal"),
    [
        ("UPDATE large SET value = 1, text = 'a' WHERE id % 2048 = 0", True),
        ("UPDATE large SET value = 1", False),
        ("UPDATE large SET text = repeat('a', 1000) WHERE id < 2000", False),
        ("INSERT INTO large SELECT 0, 0, repeat('a', 1000) FROM range(2000)", False),
        ("INSERT INTO nested SELECT [{'text': repeat('a', 1000)}] FROM range(2000)", False),
        ("INSERT INTO nested SELECT [{'text': repeat('a', 100)}] FROM range(2000)", True),
    ],
    ids=[
        "scattered_update",
        "dense_update",
        "long_updated_strings",
        "long_inserted_strings",
        "long_nested_strings",
        "short_nested_strings",
    ],
)
def test_wal_bytes_decide_whether_a_commit_is_large(writer, statement, is_in_wal):
    """A commit by a checkpoint is the only way to a version in which the WAL never had the rows."""
    run_statement(
        writer,
        f"""
        CREATE TABLE large AS SELECT range AS id, 0 AS value, '' AS text FROM range(200_000);
        CREATE TABLE nested (entries STRUCT(text VARCHAR)[]);
        CHECKPOINT; SET checkpoint_threshold = '1MB'; {SETTLE}
        """,
    )
    [version] = fetch_row(writer, "SELECT pailfs_version('db')")
    run_statement(writer, statement)
    # A commit to the WAL and its automatic checkpoint would be two. This commit follows both.
    was_in_wal = has_wal(writer)
    [new_version] = fetch_row(writer, f"{SETTLE}; SELECT pailfs_version('db')")
    assert (was_in_wal, new_version - version) == (is_in_wal, 2)


def test_finished_update_does_not_block_a_schema_change(writer, attach):
    run_statement(writer, f"BEGIN; {CHANGE_TYPE}")
    run_statement(open_cursor(writer), UPSERT)
    run_statement(writer, "COMMIT")
    reader = attach("reader")
    assert fetch_row(reader, f"SELECT ({TYPE_OF_VALUE}), value FROM state") == ("BIGINT", 1)


def test_waiting_commits_share_one_checkpoint(store, writer, attach, executor):
    """Each of the transactions blocks a checkpoint until it commits."""
    cursors = [open_cursor(writer.execute(SETTLE)) for _ in range(4)]
    for index, cursor in enumerate(cursors):
        run_statement(cursor, f"BEGIN; CREATE MACRO get_{index}() AS {index}")
    [version] = fetch_row(writer, "SELECT pailfs_version('db')")
    # This blocks a second checkpoint, and the idle publish of the WAL's removal.
    with store.add_rule("pause", client="writer", method="PUT", key_contains="manifest", skip=1):
        assert list(executor.map(run_statement, cursors, ["COMMIT"] * 4, timeout=60)) == [[]] * 4
        assert fetch_row(writer, "SELECT pailfs_version('db')") == (version + 1,)
    assert fetch_row(attach("reader"), "SELECT get_0(), get_1(), get_2(), get_3()") == (0, 1, 2, 3)


def test_large_commits_that_wait_for_a_sync_share_one_checkpoint(store, writer, attach, executor):
    """An append blocks no checkpoint, so the first of them does not wait for the others."""
    writer.execute("SET checkpoint_threshold = '100KB'")
    cursors, row_counts = [open_cursor(writer) for _ in range(4)], [10]

    def has_shared_checkpoint():
        [version] = fetch_row(writer.execute(SETTLE), "SELECT pailfs_version('db')")
        for cursor in cursors:
            run_statement(cursor, "BEGIN; INSERT INTO items SELECT range, 1 FROM range(50_000)")
        with store.add_rule(
            "pause", client="writer", method="PUT", key_contains="manifest"
        ) as rule:
            commits = [executor.submit(run_statement, writer, SETTLE)]
            rule.wait_until_triggered()
            commits += [executor.submit(run_statement, cursor, "COMMIT") for cursor in cursors]
            # No status shows that wait. A commit that arrives later causes another attempt.
            wait(commits, 0.5)
        assert [commit.exception() for commit in commits] == [None] * 5
        row_counts.append(200_002)
        return fetch_row(writer, "SELECT pailfs_version('db')") == (version + 2,)

    wait_until(has_shared_checkpoint)
    assert fetch_row(attach("reader"), "SELECT count(*) FROM items") == (sum(row_counts),)


def test_migration_runs_beside_upserts(store, writer, attach, executor):
    store.set_network(latency_ms=(10, 30))
    is_done = threading.Event()

    def run_upserts(key):
        cursor, count = open_cursor(writer), 0
        while not (count and is_done.is_set()):
            run_statement(cursor, UPSERT.replace("(0,", f"({key},"))
            count += 1
        return key, count

    upserts = [executor.submit(run_upserts, key) for key in range(1, 5)]
    try:
        wait_until(lambda: fetch_row(writer, "SELECT count(*) FROM state") == (5,))
        for index in range(3):
            run_statement(writer, f"ALTER TABLE items ADD COLUMN key_{index} UUID DEFAULT uuid()")
        run_statement(writer, CHANGE_TYPE)
    finally:
        is_done.set()
    expected_counts = [(0, 0)] + [future.result() for future in upserts]
    reader = attach("reader")
    assert run_statement(reader, "FROM state ORDER BY id") == expected_counts
    assert run_statement(reader, "FROM items") == run_statement(writer, "FROM items")


def test_idle_transaction_is_named_in_the_refusal(writer, attach, executor):
    idle = open_cursor(writer)
    started_at = datetime.now(UTC).replace(microsecond=0, tzinfo=None)
    [connection_id] = fetch_row(idle, f"BEGIN; {UPSERT}; SELECT current_connection_id()")
    refused = start_blocked_statement(executor, open_cursor(writer), CHANGE_TYPE)
    blocked_at = datetime.now(UTC).replace(tzinfo=None)
    forced = start_blocked_statement(executor, open_cursor(writer), "FORCE CHECKPOINT")
    run_statement(writer, "INSERT INTO state VALUES (1, 1)")
    assert not refused.done()
    pattern = (
        rf"the write transaction of connection {connection_id} blocks; .* idle since (.{{19}}) UTC"
    )
    idle_since = re.search(pattern, str(refused.exception())).group(1)
    assert started_at <= datetime.fromisoformat(idle_since) <= blocked_at
    run_statement(idle, "COMMIT")
    assert forced.result() == []
    assert fetch_row(attach("reader"), TYPE_OF_VALUE) == ("INTEGER",)
    run_statement(writer, CHANGE_TYPE)


def test_interrupt_ends_the_wait_and_rolls_back(writer, executor):
    idle, waiting = open_cursor(writer), open_cursor(writer)
    run_statement(idle, f"BEGIN; {UPSERT}")
    future = start_blocked_statement(executor, waiting, CHANGE_TYPE)
    waiting.interrupt()
    assert re.search("(?i)interrupt", str(future.exception()))
    run_statement(idle, "COMMIT")
    assert fetch_row(waiting, TYPE_OF_VALUE) == ("INTEGER",)


def test_schema_change_waits_for_a_reader_of_updated_rows(writer, executor):
    report = open_cursor(writer)
    run_statement(report, "BEGIN; FROM items")
    run_statement(writer, UPSERT)
    change = start_blocked_statement(executor, writer, CHANGE_TYPE)
    assert fetch_row(report, "SELECT value FROM state") == (0,)
    run_statement(report, "COMMIT")
    assert change.result() == []


def test_drop_of_a_column_waits_for_a_transaction_that_reads_it(attach, executor):
    """The strings are in overflow blocks, and the memory limit evicts them."""
    writer = attach("writer", writer=True, config={"memory_limit": "64MB", "threads": 1})
    rows = "SELECT range AS id, repeat(sha256(range || '{}'), 100) AS text FROM range(2000)"
    run_statement(writer, f"CREATE TABLE texts AS {rows.format('old')}; CHECKPOINT")
    digest = "SELECT sum(hash(text)) FROM texts"
    expected = fetch_row(writer, digest)
    writer = attach("next", writer=True, config={"memory_limit": "64MB", "threads": 1})
    report, other = open_cursor(writer), open_cursor(writer)
    run_statement(report, "BEGIN; SELECT max(id) FROM texts")
    drop = start_blocked_statement(executor, writer, "ALTER TABLE texts DROP text")
    run_statement(other, f"CREATE TABLE new AS {rows.format('new')}")
    assert fetch_row(report, digest) == expected
    assert not drop.done()
    run_statement(report, "COMMIT")
    assert drop.result() == []


@pytest.mark.parametrize(
    "change",
    ["DROP SEQUENCE ids", "CREATE OR REPLACE SEQUENCE ids"],
    ids=["drop_of_used_sequence", "replacement_of_used_sequence"],
)
def test_schema_change_commits_after_its_blocker(writer, attach, executor, change):
    run_statement(writer, "BEGIN; INSERT INTO items VALUES (nextval('ids'), 0)")
    future = start_blocked_statement(executor, open_cursor(writer), change)
    run_statement(writer, "COMMIT")
    assert future.result() == []
    query = "SELECT table_name, estimated_size, index_count FROM duckdb_tables() ORDER BY ALL"
    assert run_statement(attach("next", writer=True), query) == run_statement(
        attach("reader"), query
    )


@pytest.mark.parametrize(
    ("first", "second", "error"),
    [
        (
            "CREATE TRIGGER on_delete AFTER DELETE ON items DELETE FROM state",
            "ALTER TABLE items RENAME id TO key",
            "altered table",
        ),
        (
            "DROP SEQUENCE ids",
            "CREATE MACRO one() AS 1; SELECT nextval('ids')",
            "advanced sequence",
        ),
    ],
    ids=["alter_of_table_with_trigger", "use_of_dropped_sequence"],
)
def test_conflict_fails_only_the_later_commit_of_a_group(
    writer, attach, executor, first, second, error
):
    run_statement(writer, f"BEGIN; {second}")
    future = start_blocked_statement(executor, open_cursor(writer), first)
    with pytest.raises(duckdb.TransactionException, match=error):
        run_statement(writer, "COMMIT")
    assert future.result() == []
    run_statement(writer, "INSERT INTO items (id) VALUES (10)")
    assert fetch_row(attach("next", writer=True), "SELECT max(id) FROM items") == (10,)


def test_overdue_checkpoint_runs_between_reports(writer):
    run_statement(writer, "SET checkpoint_threshold = '1KB'")
    report = open_cursor(writer)
    run_statement(report, "BEGIN; FROM items")
    for _ in range(30):
        run_statement(writer, UPSERT)
    assert has_wal(writer)
    run_statement(report, "COMMIT")
    assert not has_wal(writer)


def test_reader_of_updated_rows_still_blocks_after_it_has_bound_an_index(writer, executor):
    """The index is bound in a second transaction with the same id, whose end must not count."""
    report = open_cursor(writer)
    run_statement(report, "CREATE TEMPORARY MACRO get_key(x) AS x; BEGIN; FROM items")
    with pytest.raises(duckdb.BinderException, match="could not compute the keys"):
        run_statement(report, "CREATE INDEX by_id ON items (get_key(id))")
    run_statement(writer, UPSERT)
    change = start_blocked_statement(executor, writer, "CREATE MACRO one() AS 1")
    run_statement(report, "ROLLBACK")
    assert change.result() == []


@pytest.mark.parametrize(
    "migration",
    [
        "ALTER TABLE state ADD COLUMN added INTEGER DEFAULT 7",
        "BEGIN; ALTER TABLE state ADD COLUMN added INTEGER DEFAULT 7; COMMIT",
        "ALTER TABLE state ADD COLUMN added INTEGER DEFAULT 7 + floor(random())",
    ],
    ids=["autocommit", "explicit", "volatile_default"],
)
def test_table_stays_writable_while_its_migration_waits_for_a_query(
    writer, attach, executor, migration
):
    has_started, may_end = threading.Event(), threading.Event()

    def block_query():
        has_started.set()
        return may_end.wait(60)

    writer.create_function("block_query", block_query, [], "BOOLEAN", side_effects=True)
    query = "SELECT block_query() FROM state"
    report = executor.submit(run_statement, open_cursor(writer), query)
    try:
        assert has_started.wait(60)
        run_statement(writer, UPSERT)
        change = start_blocked_statement(executor, open_cursor(writer), migration)
        run_statement(writer, f"{UPSERT}; INSERT INTO state VALUES (1, 0)")
    finally:
        may_end.set()
    assert (report.result(), change.result()) == ([(True,)], [])
    assert run_statement(attach("reader"), "FROM state ORDER BY id") == [(0, 2, 7), (1, 0, 7)]


def test_added_column_conflicts_with_a_row_that_it_would_miss(writer):
    migration = "ALTER TABLE items ADD COLUMN key UUID DEFAULT uuid()"
    run_statement(writer, "BEGIN; FROM items")
    run_statement(open_cursor(writer), "INSERT INTO items VALUES (10, 0)")
    with pytest.raises(duckdb.TransactionException, match='added rows to table "items"'):
        run_statement(writer, migration)
    run_statement(writer, f"ROLLBACK; BEGIN; DELETE FROM items WHERE id = 0; {migration}; COMMIT")
    assert fetch_row(writer, "SELECT count(*), count(key) FROM items") == (10, 10)
