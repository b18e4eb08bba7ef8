"""Overlapping transactions at both ends of a foreign key never leave a child without a parent."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.commands import create_database, run_successfully
from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    pause_daemon,
)
from extension.clients import BASE_CONFIG

SCHEMA = """
    CREATE TABLE parents (id INTEGER PRIMARY KEY, text VARCHAR);
    CREATE TABLE children (id INTEGER REFERENCES parents (id));
    CREATE TABLE events (id INTEGER); INSERT INTO events VALUES (0)
"""
COUNT_ROWS = "SELECT (SELECT count(*) FROM parents), (SELECT count(*) FROM children)"
CONFLICT = r"conflict on a foreign key.*repeat this"
KEY_SCHEMA = """
    CREATE TABLE parents (id INTEGER PRIMARY KEY, code VARCHAR UNIQUE, tags INTEGER[]);
    CREATE TABLE children (id INTEGER REFERENCES parents, code VARCHAR REFERENCES parents (code));
    INSERT INTO parents SELECT range, 'code ' || range, [] FROM range(5_000);
    INSERT INTO children VALUES (0, NULL);
    CREATE TABLE nodes (id INTEGER PRIMARY KEY, parent_id INTEGER REFERENCES nodes (id));
    INSERT INTO nodes VALUES (1, NULL), (2, NULL);
    CREATE SCHEMA other;
    CREATE TABLE other.pairs (a INTEGER, next AS (a + 1), b VARCHAR, PRIMARY KEY (b, a));
    CREATE TABLE other.uses (x INTEGER, y VARCHAR, FOREIGN KEY (y, x) REFERENCES other.PAIRS);
    INSERT INTO other.pairs VALUES (1, 'a'), (1, 'b'), (2, 'a')
"""
INSERT_CHILD = "INSERT INTO children VALUES (1, NULL)"
DELETE_PARENT = "DELETE FROM parents WHERE id = 1"
RENAME_CHILD = "ALTER TABLE children RENAME TO renamed"
CREATE_NEW_CHILD = (
    "CREATE TABLE children (id INTEGER REFERENCES parents, code VARCHAR REFERENCES parents (code))"
)
INSERT_PAIR_CHILD = "INSERT INTO other.uses VALUES (1, 'a')"
# Each has a change of the child, and one of the parent.
CONFLICTING_CHANGES = {
    "delete": (INSERT_CHILD, DELETE_PARENT),
    "key_update": (INSERT_CHILD, "UPDATE parents SET id = -1 WHERE id = 1"),
    "child_update": ("UPDATE children SET id = 1", DELETE_PARENT),
    "unique_key": (
        "INSERT INTO children VALUES (NULL, 'code 1')",
        "UPDATE parents SET code = NULL WHERE id = 1",
    ),
    "many_rows": (
        "INSERT INTO children SELECT range, NULL FROM range(2_500)",
        "DELETE FROM parents WHERE id >= 2_499",
    ),
    "last_of_many_rows": (
        "INSERT INTO children VALUES (4_999, NULL)",
        "DELETE FROM parents WHERE id % 2 = 1",
    ),
    "self_reference": ("INSERT INTO nodes VALUES (3, 1)", "DELETE FROM nodes WHERE id = 1"),
    "two_columns": (INSERT_PAIR_CHILD, "DELETE FROM other.pairs WHERE a = 1 AND b = 'a'"),
}
# Stock DuckDB also accepts the two changes of each pair one after another, in this order.
COMPATIBLE_CHANGES = {
    "other_key": (INSERT_CHILD, "DELETE FROM parents WHERE id = 2"),
    "new_keys": (
        "INSERT INTO parents (id) VALUES (-1); INSERT INTO children VALUES (-1, NULL), (1, NULL)",
        "INSERT INTO parents (id) VALUES (-2); INSERT INTO children VALUES (-2, NULL), (1, NULL)",
    ),
    "upsert": (
        "INSERT INTO parents VALUES (1, 'new', [1]) ON CONFLICT (id) DO UPDATE SET tags = [1]",
        INSERT_CHILD,
    ),
    "replacement": (f"{DELETE_PARENT}; INSERT INTO parents (id) VALUES (1)", INSERT_CHILD),
    "deleted_child": (f"{INSERT_CHILD}; DELETE FROM children WHERE id = 1", DELETE_PARENT),
    "self_reference": ("INSERT INTO nodes VALUES (3, 1)", "DELETE FROM nodes WHERE id = 2"),
    "two_columns": (INSERT_PAIR_CHILD, "DELETE FROM other.pairs WHERE a = 2 OR b = 'b'"),
}
TABLES = ["parents", "children", "nodes", "other.pairs", "other.uses"]
in_both_orders = pytest.mark.parametrize("order", [1, -1], ids=["in_order", "reversed"])


def begin_transaction(writer, statement):
    cursor = writer.cursor()
    cursor.execute(f"USE db; BEGIN; {statement}").fetchall()
    return cursor


def read_tables(connection):
    return [connection.execute(f"FROM {table} ORDER BY ALL").fetchall() for table in TABLES]


def compute_tables(*changes):
    """Returns the rows of stock DuckDB after `changes` have run one after another."""
    with duckdb.connect(config=BASE_CONFIG) as connection:
        return read_tables(connection.execute(";".join([KEY_SCHEMA, *changes])))


@in_both_orders
@pytest.mark.parametrize("case", CONFLICTING_CHANGES)
def test_later_commit_fails_if_it_would_leave_an_orphan(attach, case, order):
    writer = attach("writer", writer=True).execute(KEY_SCHEMA)
    changes = CONFLICTING_CHANGES[case][::order]
    first, second = (begin_transaction(writer, change) for change in changes)
    first.execute("COMMIT")
    with pytest.raises(duckdb.TransactionException, match=CONFLICT):
        second.execute("COMMIT")
    assert read_tables(writer) == read_tables(attach("reader")) == compute_tables(changes[0])


@in_both_orders
@pytest.mark.parametrize("case", COMPATIBLE_CHANGES)
def test_both_commit_if_every_child_keeps_its_parent(attach, case, order):
    writer = attach("writer", writer=True).execute(KEY_SCHEMA)
    changes = COMPATIBLE_CHANGES[case]
    for cursor in [begin_transaction(writer, change) for change in changes[::order]]:
        cursor.execute("COMMIT")
    assert read_tables(attach("reader")) == compute_tables(*changes)


@pytest.mark.parametrize(
    ("late_change", "early_change", "schema_change"),
    [
        (INSERT_CHILD, DELETE_PARENT, "CREATE MACRO one() AS 1"),
        (INSERT_CHILD, DELETE_PARENT, "ALTER TABLE children ADD COLUMN added INTEGER"),
        (DELETE_PARENT, INSERT_CHILD, RENAME_CHILD),
        (DELETE_PARENT, INSERT_CHILD, f"{RENAME_CHILD}; {CREATE_NEW_CHILD}"),
    ],
    ids=["macro", "added_column", "renamed_child", "replaced_child"],
)
def test_commit_by_checkpoint_leaves_no_orphan(attach, late_change, early_change, schema_change):
    writer = attach("writer", writer=True).execute(KEY_SCHEMA)
    late = begin_transaction(writer, late_change)
    writer.execute(early_change).fetchall()
    late.execute(schema_change).fetchall()
    with pytest.raises(duckdb.TransactionException, match=CONFLICT):
        late.execute("COMMIT")
    assert read_tables(attach("reader")) == compute_tables(early_change)


@pytest.mark.parametrize(
    "later_change",
    [
        "SELECT 1",
        CREATE_NEW_CHILD,
        f"{CREATE_NEW_CHILD}; DROP TABLE children",
        "CREATE TABLE children (text VARCHAR)",
    ],
    ids=["free_name", "new_child", "dropped_new_child", "unrelated_table"],
)
def test_renamed_child_keeps_its_foreign_keys(attach, later_change):
    writer = attach("writer", writer=True).execute(f"{KEY_SCHEMA}; {RENAME_CHILD}; {later_change}")
    child = begin_transaction(writer, "INSERT INTO renamed VALUES (NULL, 'code 1')")
    parent = begin_transaction(writer, DELETE_PARENT)
    child.execute("COMMIT")
    with pytest.raises(duckdb.TransactionException, match=CONFLICT):
        parent.execute("COMMIT")
    successor = attach("successor", writer=True)
    with pytest.raises(duckdb.ConstraintException):
        successor.execute("DELETE FROM parents WHERE id = 0").fetchall()
    assert fetch_row(successor, "DELETE FROM parents WHERE id = 2") == (1,)
    successor.execute("DROP TABLE renamed; DROP TABLE IF EXISTS children; DROP TABLE parents")


def test_renamed_table_keeps_its_reference_to_itself(attach):
    writer = attach("writer", writer=True)
    writer.execute(f"{KEY_SCHEMA}; ALTER TABLE nodes RENAME TO renamed")
    [ddl] = fetch_row(writer, "SELECT sql FROM duckdb_tables() WHERE table_name = 'renamed'")
    assert "REFERENCES renamed(" in ddl
    successor = attach("successor", writer=True).execute("INSERT INTO renamed VALUES (3, 1)")
    for statement in ("DELETE FROM renamed WHERE id = 1", "INSERT INTO renamed VALUES (4, 9)"):
        with pytest.raises(duckdb.ConstraintException):
            successor.execute(statement).fetchall()
    assert fetch_row(successor, "DELETE FROM renamed WHERE id = 2") == (1,)


@pytest.mark.parametrize("cause", ["rollback", "existing_name", "altered_parent"])
def test_failed_rename_of_a_child_changes_no_foreign_key(attach, cause):
    writer = attach("writer", writer=True).execute(KEY_SCHEMA)
    if cause == "rollback":
        writer.execute(f"BEGIN; {RENAME_CHILD}; ALTER TABLE nodes RENAME TO other_nodes; ROLLBACK")
    elif cause == "existing_name":
        with pytest.raises(duckdb.CatalogException):
            writer.execute("ALTER TABLE children RENAME TO nodes")
    else:
        other = begin_transaction(writer, "COMMENT ON TABLE parents IS 'text'")
        with pytest.raises(duckdb.TransactionException, match="conflict"):
            writer.execute(RENAME_CHILD)
        other.execute("ROLLBACK")
    changes = [DELETE_PARENT, "INSERT INTO children VALUES (2, NULL)", "DELETE FROM nodes"]
    writer.execute(";".join(changes)).fetchall()
    with pytest.raises(duckdb.ConstraintException):
        writer.execute("DELETE FROM parents WHERE id = 0").fetchall()
    assert read_tables(attach("reader")) == compute_tables(*changes)


def test_rename_to_the_old_name_repairs_a_child_that_stock_duckdb_has_renamed(
    attach, url, tmp_path
):
    create_database(tmp_path / "x.duckdb", f"{KEY_SCHEMA}; {RENAME_CHILD}")
    run_successfully("import", tmp_path / "x.duckdb", url)
    writer = attach("writer", writer=True)
    writer.execute(f"ALTER TABLE renamed RENAME TO children; {RENAME_CHILD}")
    assert fetch_row(writer, DELETE_PARENT) == (1,)
    with pytest.raises(duckdb.ConstraintException):
        writer.execute("DELETE FROM parents WHERE id = 0").fetchall()


def test_delete_fails_if_its_table_got_a_foreign_key(attach):
    writer = attach("writer", writer=True).execute(
        "CREATE TABLE parents (id INTEGER PRIMARY KEY); INSERT INTO parents VALUES (1)"
    )
    child = begin_transaction(
        writer,
        "CREATE TABLE children (id INTEGER REFERENCES parents); INSERT INTO children VALUES (1)",
    )
    with pytest.raises(duckdb.TransactionException, match="another transaction"):
        writer.execute(DELETE_PARENT).fetchall()
    child.execute("COMMIT")
    assert fetch_row(attach("reader"), COUNT_ROWS) == (1, 1)


def test_children_and_their_parents_are_deleted_during_a_checkpoint(attach):
    writer = attach("writer", writer=True).execute(f"""
        {SCHEMA}; INSERT INTO parents (id) VALUES (1), (2); INSERT INTO children VALUES (1), (1);
        SET debug_checkpoint_sleep_ms = 1_000""")
    # A DELETE that starts after the checkpoint would wait for its vacuum.
    deletion = begin_transaction(writer, "DELETE FROM children")
    version = fetch_row(writer, "SELECT pailfs_version('db')")
    with ThreadPoolExecutor(1) as executor:
        checkpoint = executor.submit(writer.cursor().execute, "CHECKPOINT db")
        # A checkpoint saves a marker in the WAL before it sleeps.
        wait_until(lambda: fetch_row(writer, "SELECT pailfs_version('db')") > version)
        deletion.execute(f"COMMIT; {DELETE_PARENT}").fetchall()
    checkpoint.result()
    writer.execute("RESET debug_checkpoint_sleep_ms")
    assert fetch_row(attach("reader"), COUNT_ROWS) == (1, 0)


@pytest.mark.parametrize("is_parent_saved", [True, False], ids=["saved", "failed"])
def test_child_commits_only_if_its_parent_is_saved(attach, is_parent_saved):
    writer = attach("writer", writer=True).execute(SCHEMA)
    # The commit blocks in its write of the WAL, after the append.
    parent = begin_transaction(writer, "INSERT INTO parents VALUES (1, repeat('a', 4_000_000))")
    writer.execute(f"SET debug_force_commit_failure = {not is_parent_saved}")
    child = begin_transaction(writer, "FROM children")
    unrelated = begin_transaction(writer, "FROM children")
    parent_count = "SELECT estimated_size FROM duckdb_tables() WHERE table_name = 'parents'"
    with ThreadPoolExecutor(1) as executor, pause_daemon(writer):
        commit = executor.submit(parent.execute, "COMMIT")
        wait_until(lambda: fetch_row(child, parent_count) == (1,))
        child.execute("INSERT INTO children VALUES (1)").fetchall()
        unrelated.execute("INSERT INTO children VALUES (NULL)").fetchall()
    assert (commit.exception() is None) == is_parent_saved
    if is_parent_saved:
        child.execute("COMMIT")
    else:
        with pytest.raises(duckdb.Error, match="a commit has failed half-way"):
            child.execute("COMMIT")
    assert fetch_row(attach("reader"), COUNT_ROWS) == (int(is_parent_saved),) * 2
    if is_parent_saved:
        unrelated.execute("COMMIT")
        assert fetch_row(writer, "SELECT count(*) FROM children WHERE id IS NULL") == (1,)


def test_child_never_finds_a_parent_whose_commit_has_a_conflict(attach):
    """A commit that had appended the parent would block in its write of the WAL."""
    writer = attach("writer", writer=True).execute(SCHEMA)
    parent = begin_transaction(
        writer, "DELETE FROM events; INSERT INTO parents VALUES (1, repeat('a', 4_000_000))"
    )
    other = begin_transaction(writer, "COMMENT ON TABLE events IS 'text'")
    child, unrelated = (begin_transaction(writer, "FROM children") for _ in range(2))
    with ThreadPoolExecutor(1) as executor, pause_daemon(writer):
        assert "conflict" in str(executor.submit(parent.execute, "COMMIT").exception(timeout=10))
        with pytest.raises(duckdb.ConstraintException):
            child.execute("INSERT INTO children VALUES (1)").fetchall()
        unrelated.execute("INSERT INTO children VALUES (NULL)").fetchall()
    other.execute("ROLLBACK")
    assert fetch_row(attach("reader"), COUNT_ROWS) == (0, 0)
    unrelated.execute("COMMIT")
    assert fetch_row(writer, "SELECT count(*) FROM children WHERE id IS NULL") == (1,)
