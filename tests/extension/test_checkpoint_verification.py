"""A checkpoint that DuckDB cannot load again is never published, whatever has started it."""

import duckdb
import pytest

from e2e.commands import create_database, get_status, run_successfully
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

# The table is stored without a dependency, because its macro is temporary.
SCHEMA = """
    CREATE TEMPORARY MACRO is_valid(id) AS true;
    CREATE TABLE items (id INTEGER CHECK (is_valid(id))); CREATE TABLE events AS SELECT 1 AS id;
    DROP MACRO is_valid; CREATE MACRO is_valid(id) AS true; CHECKPOINT
"""
# This adds one that the order of a checkpoint ignores. See checkpoint_cannot_be_loaded.py.
COMMENT = "COMMENT ON COLUMN items.id IS 'key'"
FAILURE = "the checkpoint was not published, because a reader could not open it: .*is_valid"
COUNT_EVENTS = "SELECT count(*) FROM events"


@pytest.fixture
def import_wal(url, tmp_path):
    """Stores a database whose WAL has `statements`, as a writer on a mount leaves it."""

    def import_statements(statements):
        path = tmp_path / "local/db.duckdb"
        create_database(path, f"{SCHEMA}; INSERT INTO events VALUES (2); {statements}")
        run_successfully("import", path, url)

    return import_statements


def has_wal(url):
    return any(size > 0 for name, size in get_status(url)["files"].items() if ".wal" in name)


def test_comment_of_the_extension_is_loadable(attach):
    attach("writer", writer=True).execute(f"{SCHEMA}; {COMMENT}; INSERT INTO events VALUES (2)")
    assert fetch_row(attach("reader"), COUNT_EVENTS) == (2,)


def test_commit_fails_and_the_volume_keeps_its_version(attach, import_wal):
    import_wal(COMMENT)
    writer = attach("writer", writer=True)
    with pytest.raises(duckdb.Error, match=f"{FAILURE}.*was not saved"):
        writer.execute("BEGIN; CREATE SEQUENCE ids; INSERT INTO events VALUES (3); COMMIT")
    with pytest.raises(duckdb.Error, match=FAILURE):
        fetch_row(writer, COUNT_EVENTS)
    assert fetch_row(attach("reader"), COUNT_EVENTS) == (2,)
    successor = attach("next", writer=True)
    successor.execute("DROP TABLE items; INSERT INTO events VALUES (3); CHECKPOINT")
    assert fetch_row(successor, COUNT_EVENTS) == (3,)


@pytest.mark.parametrize("statement", ["CHECKPOINT", "FORCE CHECKPOINT", "USE memory; DETACH db"])
def test_statement_fails_and_the_volume_keeps_its_wal(attach, import_wal, statement):
    import_wal(COMMENT)
    with pytest.raises(duckdb.Error, match=FAILURE):
        attach("writer", writer=True).execute(statement).fetchall()
    assert fetch_row(attach("reader"), COUNT_EVENTS) == (2,)


def test_commit_is_saved_although_its_automatic_checkpoint_fails(attach, import_wal):
    import_wal(COMMENT)
    writer = attach("writer", writer=True).execute("SET wal_autocheckpoint_entries = 1")
    assert fetch_row(writer, "INSERT INTO events VALUES (3)") == (1,)
    with pytest.raises(duckdb.Error, match=FAILURE):
        fetch_row(writer, COUNT_EVENTS)
    assert fetch_row(attach("reader"), COUNT_EVENTS) == (3,)


@pytest.mark.parametrize(("statement", "expected_has_wal"), [("", False), (COMMENT, True)])
def test_close_of_the_instance_publishes_only_a_valid_checkpoint(
    url, attach, import_wal, statement, expected_has_wal
):
    import_wal(statement)
    attach("writer", writer=True).close()
    assert has_wal(url) == expected_has_wal
    assert fetch_row(attach("reader"), COUNT_EVENTS) == (2,)


def test_writer_opens_and_repairs_after_a_failed_takeover_checkpoint(url, attach, import_wal):
    import_wal(f"{COMMENT}; ALTER TABLE events ALTER id TYPE BIGINT USING id + 1")
    writer = attach("writer", writer=True)
    assert has_wal(url)
    # No commit may follow that ALTER in the WAL, so even this one needs the checkpoint.
    with pytest.raises(duckdb.Error, match=FAILURE):
        writer.execute("INSERT INTO events VALUES (4)").fetchall()
    attach("next", writer=True).execute("DROP TABLE items")
    assert attach("reader").execute("FROM events").fetchall() == [(2,), (3,)]


def test_unbindable_index_with_replayed_rows_refuses_only_schema_changes(attach, import_wal):
    import_wal("""
        CREATE TEMPORARY MACRO get_key(id) AS id; CREATE INDEX by_key ON events (get_key(id));
        CHECKPOINT; INSERT INTO events VALUES (3)
    """)
    writer = attach("writer", writer=True)
    with pytest.raises(duckdb.TransactionException, match='unbound index of table "events"'):
        writer.execute("CREATE MACRO one() AS 1").fetchall()
    writer.execute("INSERT INTO items VALUES (1); DROP INDEX by_key; CREATE MACRO one() AS 1")
    query = f"SELECT one(), ({COUNT_EVENTS}), id FROM items"
    assert fetch_row(attach("reader"), query) == (1, 3, 1)


def test_index_on_a_missing_column_that_the_volume_already_had_can_be_dropped(
    url, attach, tmp_path
):
    """See index_names_renamed_column.py. An earlier writer can have published such an index."""
    path = tmp_path / "db.duckdb"
    with duckdb.connect(path) as connection, connection.cursor() as creator:
        connection.execute("CREATE TABLE events AS SELECT range AS id, 0 AS kind FROM range(3)")
        creator.execute("BEGIN; FROM events").fetchall()
        connection.execute("ALTER TABLE events RENAME kind TO category")
        creator.execute("CREATE INDEX by_kind ON events (kind); COMMIT; CHECKPOINT")
    run_successfully("import", path, url)
    writer = attach("writer", writer=True).execute("COMMENT ON TABLE events IS 'text'")
    writer.execute("DROP INDEX by_kind")
    assert fetch_row(attach("reader"), "SELECT id FROM events WHERE id = 1") == (1,)
