"""The exact outcome of two transactions that change one row, table or name."""

from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401

IN_PLACE_UPDATE = "UPDATE items SET amount = 1 WHERE id = {}"
REPLACEMENT = "UPDATE items SET tags = [1] WHERE id = {}"
UPDATE_TO_NULL = "UPDATE items SET amount = NULL WHERE id = {}"
ERASE_AMOUNTS = "ALTER TABLE items ALTER amount TYPE USING amount - amount"
DELETE = "DELETE FROM items WHERE id = {}"
CHANGED_ROWS = "FROM items WHERE amount = 1 OR tags = [1] ORDER BY id"


@pytest.fixture
def writer(attach):
    rows = "SELECT range AS id, 0 AS amount, [0] AS tags FROM range(5000)"
    return attach("writer", writer=True).execute(f"CREATE TABLE items AS {rows}")


def run_statement(connection, statement):
    return connection.execute(statement).fetchall()


def begin_transaction(writer):
    cursor = writer.cursor()
    run_statement(cursor, "USE db; BEGIN; SELECT count(*) FROM items")
    return cursor


@pytest.mark.parametrize("is_executed_first", [True, False], ids=["overlapping", "old_snapshot"])
@pytest.mark.parametrize(
    ("winner", "loser", "expected_row"),
    [
        (REPLACEMENT, IN_PLACE_UPDATE, (3000, 0, [1])),
        (IN_PLACE_UPDATE, REPLACEMENT, (3000, 1, [0])),
    ],
    ids=["replacement_wins", "update_wins"],
)
def test_later_change_of_a_row_conflicts(
    writer, attach, winner, loser, expected_row, is_executed_first
):
    cursor = begin_transaction(writer)
    steps = [(cursor, loser), (writer, winner)]
    for connection, statement in steps if is_executed_first else reversed(steps):
        run_statement(connection, statement.format(3000))
    with pytest.raises(duckdb.TransactionException, match='the same row of table "items"'):
        run_statement(cursor, "COMMIT")
    assert run_statement(attach("reader"), CHANGED_ROWS) == [expected_row]
    run_statement(cursor, loser.format(3000))
    assert run_statement(writer, CHANGED_ROWS) == [(3000, 1, [1])]


@pytest.mark.parametrize(
    ("winner", "loser", "expected_rows"),
    [
        (IN_PLACE_UPDATE, UPDATE_TO_NULL, [(3000, 1, [0])]),
        (IN_PLACE_UPDATE, DELETE, [(3000, 1, [0])]),
        (DELETE, IN_PLACE_UPDATE, []),
    ],
    ids=["update_to_null", "delete", "update_of_deleted_row"],
)
def test_changes_that_would_lose_an_update_conflict(writer, attach, winner, loser, expected_rows):
    cursor = begin_transaction(writer)
    run_statement(writer, winner.format(3000))
    with pytest.raises(duckdb.TransactionException, match='the same row of table "items"'):
        run_statement(cursor, f"{loser.format(3000)}; COMMIT")
    for client in (writer, attach("reader")):
        assert run_statement(client, "FROM items WHERE id = 3000") == expected_rows


def test_changes_of_other_rows_do_not_conflict(writer):
    cursor = begin_transaction(writer)
    run_statement(cursor, IN_PLACE_UPDATE.format(3000))
    run_statement(writer, REPLACEMENT.format("3001 OR id = 3000 - 2048"))
    run_statement(writer, DELETE.format(2999))
    run_statement(cursor, "COMMIT")
    assert run_statement(writer, CHANGED_ROWS) == [(952, 0, [1]), (3000, 1, [0]), (3001, 0, [1])]


@pytest.mark.parametrize(
    "change", ["INSERT INTO items VALUES (-1, 1, [])", IN_PLACE_UPDATE.format(1), DELETE.format(1)]
)
@pytest.mark.parametrize(
    "migration",
    [
        "CREATE OR REPLACE TABLE items AS FROM items",
        "CREATE TABLE copy AS FROM items; DROP TABLE items; ALTER TABLE copy RENAME TO items",
        """ALTER TABLE items ADD COLUMN copy BIGINT; UPDATE items SET copy = amount WHERE id > 1;
        ALTER TABLE items DROP COLUMN amount""",
        """CREATE TABLE copy AS FROM items; ALTER TABLE items RENAME TO backup;
        ALTER TABLE copy RENAME TO items""",
        """ALTER TABLE items ALTER amount TYPE STRUCT(a INT, b INT) USING {'a': amount, 'b': 0};
        CREATE TABLE copy AS FROM items; ALTER TABLE items DROP COLUMN amount.a""",
        "CREATE TABLE copy AS FROM items; ALTER TABLE items ALTER amount TYPE DATE USING NULL",
        "COPY items TO '/dev/null' (USE_TMP_FILE false); DROP TABLE items",
        f"COPY items TO '/dev/null' (USE_TMP_FILE false); {ERASE_AMOUNTS}",
        f"INSERT INTO archive SELECT amount FROM items; {ERASE_AMOUNTS}",
        f"""INSERT INTO archive SELECT b.range FROM range(2) a LEFT JOIN range(2) b
        ON EXISTS (FROM items WHERE id = a.range AND amount = b.range); {ERASE_AMOUNTS}""",
        f"UPDATE items SET id = amount WHERE id > 1; {ERASE_AMOUNTS}",
        "UPDATE items SET tags = [amount] WHERE id > 1; ALTER TABLE items ALTER amount TYPE BOOL",
        """MERGE INTO items USING (SELECT 1) ON id > 1 WHEN MATCHED THEN UPDATE SET id = amount;
        ALTER TABLE items ALTER amount TYPE BOOL""",
        f"INSERT INTO items SELECT amount, 0, [] FROM items; {ERASE_AMOUNTS}",
    ],
    ids=[
        "replace",
        "rename",
        "column",
        "swap",
        "field",
        "conversion",
        "export",
        "file",
        "archive",
        "join_condition",
        "other_column",
        "list_column",
        "merge",
        "new_rows",
    ],
)
def test_migration_conflicts_with_a_commit_that_its_copy_lacks(writer, attach, migration, change):
    run_statement(writer, "CREATE TABLE archive (amount BIGINT)")
    cursor = begin_transaction(writer)
    run_statement(writer, change)
    expected_rows = run_statement(writer, "FROM items")
    with pytest.raises(duckdb.TransactionException, match='changed rows of table "items"'):
        run_statement(cursor, f"{migration}; COMMIT")
    assert run_statement(attach("reader"), "FROM items") == expected_rows


def test_conversion_that_copies_no_value_includes_a_concurrent_row(writer):
    cursor = begin_transaction(writer)
    run_statement(writer, "INSERT INTO items VALUES (-1, 7, [])")
    migration = """
        UPDATE items SET amount = 1 WHERE id = 1; ALTER TABLE items ALTER amount TYPE VARCHAR;
        UPDATE items SET id = -2 WHERE amount = '1'; COMMIT
    """
    run_statement(cursor, migration)
    assert run_statement(writer, "SELECT amount FROM items WHERE id < 0") == [("1",), ("7",)]


@pytest.mark.parametrize(
    "migration",
    [
        f"UPDATE items SET id = amount WHERE amount > 0; {ERASE_AMOUNTS}",
        f"FROM items; {ERASE_AMOUNTS}; UPDATE items SET id = 0 WHERE id = 1",
        f"EXECUTE read_amounts; {ERASE_AMOUNTS}",
        f"FROM items; ALTER TABLE items ALTER amount TYPE BIGINT; {ERASE_AMOUNTS}",
        "FROM items; ALTER TABLE items ALTER amount TYPE STRUCT(a BOOL) USING {'a': amount}",
        "FROM items; ALTER TABLE items ALTER amount TYPE BIGINT USING amount::BOOL",
        "FROM items; ALTER TABLE items ALTER amount TYPE BIGINT USING id",
        "FROM items; ALTER TABLE items ALTER amount TYPE TINYINT USING TRY_CAST(amount AS TINYINT)",
        "FROM items; ALTER TABLE items ALTER amount TYPE FLOAT",
    ],
    ids=[
        "no_matching_row",
        "written_back",
        "prepared_read",
        "second_conversion",
        "struct",
        "other_cast",
        "other_column",
        "try_cast",
        "rounding_cast",
    ],
)
def test_lossy_conversion_after_a_read_conflicts_with_a_concurrent_row(writer, migration):
    cursor = writer.cursor()
    run_statement(cursor, "USE db; PREPARE read_amounts AS FROM items WHERE amount > 0")
    run_statement(cursor, "BEGIN; SELECT pailfs_version('db')")
    run_statement(writer, "INSERT INTO items VALUES (-1, 16_777_217, [])")
    with pytest.raises(duckdb.TransactionException, match='changed rows of table "items"'):
        run_statement(cursor, f"{migration}; COMMIT")
    assert run_statement(writer, "FROM items WHERE id < 0") == [(-1, 16_777_217, [])]


@pytest.mark.parametrize(
    "migration",
    [
        *(
            f"FROM items; ALTER TABLE items ALTER amount TYPE {target}"
            for target in ("BIGINT", "TINYINT", "DOUBLE", "DECIMAL(9, 2)", "BIGINT USING amount")
        ),
        "ALTER TABLE items ALTER amount TYPE USING amount % 10; FROM items",
    ],
)
def test_conversion_that_is_lossless_or_precedes_all_reads_does_not_conflict(writer, migration):
    cursor = writer.cursor()
    run_statement(cursor, "USE db; BEGIN; SELECT pailfs_version('db')")
    run_statement(writer, "INSERT INTO items VALUES (-1, 7, [])")
    run_statement(cursor, f"{migration}; COMMIT")
    assert run_statement(writer, "FROM items WHERE id < 0") == [(-1, 7, [])]


def test_copy_through_a_variable_counts_as_a_copy(writer):
    run_statement(writer, "CREATE TABLE archive (amounts BIGINT[])")
    cursor = begin_transaction(writer)
    run_statement(writer, "INSERT INTO items VALUES (-1, 1, [])")
    run_statement(cursor, "SET VARIABLE amounts = (SELECT list(amount) FROM items)")
    run_statement(cursor, "INSERT INTO archive VALUES (getvariable('amounts'))")
    with pytest.raises(duckdb.TransactionException, match='changed rows of table "items"'):
        run_statement(cursor, f"{ERASE_AMOUNTS}; COMMIT")


def test_copy_that_statistics_show_to_be_empty_counts_as_a_read(writer):
    cursor = writer.cursor()
    run_statement(cursor, "USE db; BEGIN; CREATE TABLE copy AS FROM items WHERE id < 0")
    run_statement(writer, "INSERT INTO items VALUES (-1, 1, [])")
    with pytest.raises(duckdb.TransactionException, match='changed rows of table "items"'):
        run_statement(cursor, "DROP TABLE items; COMMIT")


def test_drop_of_an_unread_table_does_not_conflict_with_an_earlier_commit(writer):
    cursor = writer.cursor()
    run_statement(cursor, "USE db; SELECT sum(id) FROM items; BEGIN; FROM duckdb_tables()")
    run_statement(writer, "INSERT INTO items VALUES (-1, 1, [])")
    run_statement(cursor, "DROP TABLE items; COMMIT")
    assert run_statement(writer, "SHOW TABLES") == []


def test_failed_commit_causes_no_conflict(writer):
    run_statement(writer, "CREATE TABLE keys (id INTEGER PRIMARY KEY)")
    failing, cursor = begin_transaction(writer), begin_transaction(writer)
    run_statement(failing, f"{REPLACEMENT.format(0)}; INSERT INTO keys VALUES (1)")
    run_statement(writer, "INSERT INTO keys VALUES (1)")
    with pytest.raises(duckdb.TransactionException, match="duplicate key"):
        run_statement(failing, "COMMIT")
    run_statement(cursor, f"{IN_PLACE_UPDATE.format(0)}; COMMIT")
    assert run_statement(writer, CHANGED_ROWS) == [(0, 1, [0])]


def test_commit_beside_a_rename_that_rolls_back_leaves_no_trace(writer, attach):
    inserter, renamer = begin_transaction(writer), begin_transaction(writer)
    run_statement(inserter, "INSERT INTO items VALUES (-1, 1, [])")
    run_statement(renamer, "ALTER TABLE items RENAME TO renamed")
    with pytest.raises(duckdb.TransactionException, match="Attempting to modify table"):
        run_statement(inserter, "COMMIT")
    run_statement(renamer, "ROLLBACK")
    run_statement(inserter, "INSERT INTO items VALUES (-2, 1, [])")
    for client in (attach("reader"), attach("next", writer=True)):
        assert run_statement(client, "SHOW TABLES") == [("items",)]
        assert run_statement(client, CHANGED_ROWS) == [(-2, 1, [])]


def test_dropped_table_stays_readable_in_an_idle_transaction(writer, attach):
    """The drop reaches the WAL at once. Only the next checkpoint, which frees its blocks, waits."""
    run_statement(writer, "CHECKPOINT")
    idle = begin_transaction(writer)
    run_statement(writer, "DROP TABLE items")
    assert run_statement(attach("reader"), "SHOW TABLES") == []
    with ThreadPoolExecutor(1) as executor:
        change = executor.submit(run_statement, writer, "CREATE MACRO one() AS 1")
        assert not wait([change], timeout=0.5).done
        assert fetch_row(idle, "SELECT sum(id) FROM items") == (sum(range(5000)),)
        run_statement(idle, "COMMIT")
    assert change.result() == []
