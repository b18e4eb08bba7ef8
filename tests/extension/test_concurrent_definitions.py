"""Overlapping changes of one table's definition, and index builds beside older transactions."""

import threading
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from extension.attachments import create_attach_function  # noqa: F401

SCHEMA = """
    CREATE TABLE items (id BIGINT PRIMARY KEY, label VARCHAR, value BIGINT);
    INSERT INTO items SELECT range, 'a' || range, range FROM range(3)
"""
CREATE_INDEX = "CREATE INDEX by_value ON items (value)"
RENAME_COLUMN = "ALTER TABLE items RENAME value TO amount"
CONFLICT = 'conflict on table "items".*repeat this transaction'


@pytest.fixture
def writer(attach):
    return attach("writer", writer=True).execute(SCHEMA)


def run_statement(connection, statement):
    return connection.execute(statement).fetchall()


def begin_transaction(writer, statement="FROM items"):
    cursor = writer.cursor()
    run_statement(cursor, f"USE db; BEGIN; {statement}")
    return cursor


def check_next_writer(attach, expected_ids, expected_indexes):
    """A lookup binds every index, and a DELETE fails if one of them lacks a row."""
    writer = attach("next", writer=True)
    query = "SELECT index_name FROM duckdb_indexes() ORDER BY ALL"
    assert run_statement(writer, query) == [(name,) for name in expected_indexes]
    found_ids = [key for key in range(5) if run_statement(writer, f"FROM items WHERE id = {key}")]
    assert found_ids == expected_ids
    assert run_statement(writer, "DELETE FROM items") == [(len(expected_ids),)]


@pytest.mark.parametrize(
    ("first", "second", "expected_indexes"),
    [
        (RENAME_COLUMN, CREATE_INDEX, []),
        (RENAME_COLUMN, "ALTER TABLE items ADD UNIQUE (label)", []),
        (RENAME_COLUMN, "ALTER TABLE items ADD COLUMN added INTEGER", []),
        (CREATE_INDEX, RENAME_COLUMN, ["by_value"]),
        (CREATE_INDEX, "ALTER TABLE items RENAME TO renamed", ["by_value"]),
    ],
    ids=["index", "key", "added_column", "renamed_column", "renamed_table"],
)
@pytest.mark.parametrize("is_committed", [True, False], ids=["committed", "open"])
def test_change_of_an_outdated_definition_fails(
    writer, attach, first, second, expected_indexes, is_committed
):
    late = begin_transaction(writer)
    early = begin_transaction(writer, first)
    if is_committed:
        run_statement(early, "COMMIT")
    with pytest.raises(duckdb.TransactionException, match=CONFLICT):
        run_statement(late, second)
    run_statement(late, "ROLLBACK")
    if not is_committed:
        run_statement(early, "COMMIT")
    run_statement(writer, "INSERT INTO items (id) VALUES (3)")
    check_next_writer(attach, [0, 1, 2, 3], expected_indexes)


def test_table_stays_writable_if_it_gets_a_foreign_key_during_an_alter(writer):
    has_started, may_end = threading.Event(), threading.Event()

    def get_new_value():
        has_started.set()
        return int(may_end.wait(60))

    writer.create_function("get_new_value", get_new_value, [], "INTEGER", side_effects=True)
    creator = begin_transaction(writer)
    change = "ALTER TABLE items ALTER value TYPE INTEGER USING get_new_value()"
    create_child = "CREATE TABLE children (id BIGINT REFERENCES items (id))"
    with ThreadPoolExecutor(2) as executor:
        alter = executor.submit(run_statement, writer, change)
        try:
            assert has_started.wait(60)
            creation = executor.submit(run_statement, creator, create_child)
            assert not wait([creation], timeout=0.5).done
        finally:
            may_end.set()
        assert "write-write conflict" in str(creation.exception())
        run_statement(creator, "ROLLBACK")
    alter.result()
    assert run_statement(writer, "INSERT INTO items (id) VALUES (3)") == [(1,)]


def test_indexes_of_one_table_do_not_conflict(writer, attach):
    late = begin_transaction(writer)
    run_statement(writer, CREATE_INDEX)
    run_statement(late, "CREATE INDEX by_label ON items (label); COMMIT")
    check_next_writer(attach, [0, 1, 2], ["by_label", "by_value"])


@pytest.mark.parametrize(
    "change",
    [
        CREATE_INDEX,
        "ALTER TABLE items ADD COLUMN added INT DEFAULT 7; CREATE INDEX by_value ON items (added)",
        f"ALTER TABLE items ALTER value TYPE VARCHAR; {CREATE_INDEX}",
    ],
    ids=["old_column", "added_column", "retyped_column"],
)
def test_index_follows_deletes_that_are_not_cleaned_up(writer, attach, change):
    """`report` defers the cleanup of the first DELETE, and must still find both rows."""
    report = begin_transaction(writer)
    run_statement(writer, "DELETE FROM items WHERE id = 0")
    migration = begin_transaction(writer, f"DELETE FROM items WHERE id = 1; {change}")
    lookups = [f"SELECT id FROM items WHERE {column} IN (0, 1)" for column in ("id", "value")]
    assert [sorted(run_statement(report, query)) for query in lookups] == [[(0,), (1,)]] * 2
    with ThreadPoolExecutor(1) as executor:
        commit = executor.submit(run_statement, migration, "COMMIT")
        # The commit of a conversion waits for `report`.
        wait([commit], timeout=0.5 if "TYPE" in change else None)
        assert commit.done() != ("TYPE" in change)
        assert [sorted(run_statement(report, query)) for query in lookups] == [[(0,), (1,)]] * 2
        run_statement(report, "COMMIT")
    commit.result()
    for column in ("id", "value"):
        query = f"SELECT id FROM items WHERE {column} IN ('0', '1', '2')"
        assert run_statement(writer, query) == [(2,)]
    run_statement(writer, "INSERT INTO items (id) VALUES (0)")
    check_next_writer(attach, [0, 2], ["by_value"])


def test_unique_index_has_no_key_of_a_row_that_only_an_old_snapshot_sees(writer, attach):
    run_statement(writer, "UPDATE items SET value = 1 WHERE id = 2")
    report = begin_transaction(writer)
    run_statement(writer, "DELETE FROM items WHERE id IN (0, 2)")
    run_statement(writer, "CREATE UNIQUE INDEX by_value ON items (value)")
    run_statement(report, "COMMIT")
    run_statement(writer, "INSERT INTO items VALUES (3, 'a', 0)")
    check_next_writer(attach, [1, 3], ["by_value"])


def test_index_has_the_update_that_an_old_snapshot_does_not_see(writer, attach):
    report = begin_transaction(writer)
    run_statement(writer, "UPDATE items SET value = 9 WHERE id = 1")
    migration = begin_transaction(writer, CREATE_INDEX)
    assert run_statement(report, "SELECT id FROM items WHERE value = 1") == [(1,)]
    run_statement(report, "COMMIT")
    run_statement(migration, "COMMIT")
    assert run_statement(attach("reader"), "SELECT id FROM items WHERE value = 9") == [(1,)]
    check_next_writer(attach, [0, 1, 2], ["by_value"])


def test_uncommitted_index_is_not_used_on_the_committed_definition(writer):
    change = f"ALTER TABLE items ALTER value TYPE BIGINT USING value + 10; {CREATE_INDEX}"
    migration = begin_transaction(writer, change)
    assert run_statement(writer, "SELECT id FROM items WHERE value = 1") == [(1,)]
    run_statement(migration, "COMMIT")
    plan = run_statement(writer, "EXPLAIN ANALYZE SELECT id FROM items WHERE value = 11")
    assert "Index Scan" in plan[0][1]


def test_index_refuses_an_update_of_its_own_transaction(writer):
    with pytest.raises(duckdb.TransactionException, match="outstanding updates"):
        begin_transaction(writer, f"UPDATE items SET value = 9; {CREATE_INDEX}")


@pytest.mark.parametrize(
    "change",
    [
        "ALTER TABLE items ADD COLUMN added INT; CREATE UNIQUE INDEX by_value ON items (added)",
        "ALTER TABLE items ALTER value TYPE VARCHAR; CREATE UNIQUE INDEX by_value ON items (value)",
    ],
    ids=["added_column", "retyped_column"],
)
def test_row_change_conflicts_with_a_unique_index_on_a_new_definition(writer, attach, change):
    migration = begin_transaction(writer, change)
    for statement in ("INSERT INTO items VALUES (3, 'a', 3)", "DELETE FROM items WHERE id = 0"):
        with pytest.raises(duckdb.TransactionException, match="conflict"):
            run_statement(writer, statement)
    run_statement(migration, "COMMIT")
    run_statement(writer, "INSERT INTO items (id) VALUES (4)")
    check_next_writer(attach, [0, 1, 2, 4], ["by_value"])


def test_delete_conflicts_with_a_unique_index_that_is_created_during_its_binding(writer, attach):
    migration = begin_transaction(writer)
    change = "ALTER TABLE items ADD COLUMN added INT; CREATE UNIQUE INDEX by_value ON items (added)"

    def change_definition():
        with ThreadPoolExecutor(1) as executor:
            executor.submit(run_statement, migration, change).result()
        return 1

    writer.create_function("change_definition", change_definition, [], "BIGINT")
    # The argument of a table function is evaluated after the lookup of `items`.
    with pytest.raises(duckdb.TransactionException, match="conflict"):
        run_statement(writer, "DELETE FROM items USING range(change_definition()) WHERE id = range")
    run_statement(migration, "COMMIT")
    check_next_writer(attach, [0, 1, 2], ["by_value"])
