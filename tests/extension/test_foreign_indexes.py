"""An index that another program has written misses no row, and admits no duplicate."""

import duckdb
import pytest

from e2e.commands import create_database, get_status, run_successfully
from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from reports.sql_client import DATABASE_NAME, DUCKDB_1_5, DUCKDB_2_0_0, SqlClient

USERS = "CREATE TABLE users AS SELECT 'user' || range AS name FROM range(100)"
# The collation changes the key of one row.
COLLATED_INDEX = """
    SET default_collation = 'nocase';
    CREATE UNIQUE INDEX by_key ON users ((name || (name = 'USER7')))
"""
INDEX_ON_TWO_SCHEMAS = """
    CREATE MACRO get_key(id) AS floor(id); CREATE MACRO add_one(id) AS id + 1;
    CREATE TYPE code AS INT; CREATE SCHEMA app; USE db.app; CREATE TYPE code AS DOUBLE;
    CREATE MACRO get_key(id) AS add_one(id); CREATE TABLE items AS SELECT 10.25::DOUBLE AS id;
    CREATE UNIQUE INDEX by_key ON items ((({})::DOUBLE))
"""
# With `main.code` or `main.get_key`, this is a duplicate.
INSERT_SIMILAR_KEY = "INSERT INTO app.items VALUES (10.125)"


def has_index_scan(connection, query):
    return "Index Scan" in fetch_row(connection, f"EXPLAIN ANALYZE {query}")[1]


def check_unique_key(attach, lookup, duplicate):
    """`lookup` is a FROM clause that finds one row, and `duplicate` inserts that row's key."""
    count = f"SELECT count(*) {lookup}"
    assert fetch_row(attach("first-reader"), count) == (1,)
    writer = attach("writer", writer=True)
    with pytest.raises(duckdb.ConstraintException, match="Duplicate key"):
        writer.execute(duplicate)
    writer.execute(f"DELETE {lookup}; {duplicate}; BEGIN; DELETE {lookup}; {duplicate}; COMMIT")
    check_all_clients(attach, writer, {count: [(1,)]})


@pytest.mark.parametrize(
    ("ending", "options"),
    [
        ("CHECKPOINT", "READ_WRITE"),
        ("DELETE FROM users; INSERT INTO users VALUES ('user7')", "READ_WRITE"),
        ("CHECKPOINT; UPDATE users SET name = lower(name)", "STORAGE_VERSION 'v1.0.0'"),
    ],
    ids=["checkpoint", "wal", "old_format"],
)
def test_index_that_was_built_under_a_collation(attach, url, tmp_path, ending, options):
    create_database(tmp_path / "db.duckdb", f"{USERS}; {COLLATED_INDEX}; {ending}", options)
    run_successfully("import", tmp_path / "db.duckdb", url)
    lookup = "FROM users WHERE name || (name = 'USER7') = 'user7false'"
    check_unique_key(attach, lookup, "INSERT INTO users VALUES ('user7')")


@pytest.mark.parametrize(
    ("packages", "version", "column", "key", "values"),
    [
        ("duckdb-1.4", "v1.0.0", "DATE", "date_trunc('month', {})", ("2020-01-05", "1970-01-01")),
        ("duckdb-1.4", "v1.4.0", "TIMETZ", "{}", ("01:00:00-05", "02:00:00+03")),
        ("duckdb-1.4", "v1.4.0", "TEXT", "sha256(sha1(md5({})))", ("ann", "bob")),
        (DUCKDB_1_5, "v1.5.0", "GEOMETRY", "{}", ("POINT (1 2)", "POINT (3 4)")),
        (DUCKDB_1_5, "v1.5.0", "GEOMETRY UNIQUE", None, ("POINT (1 2)", "POINT (3 4)")),
        (DUCKDB_1_5, "v1.0.0", "GEOMETRY UNIQUE", None, ("POINT (1 2)", "POINT (3 4)")),
    ],
    ids=["function", "time_zone", "hash", "geometry", "geometry_constraint", "legacy_geometry"],
)
def test_index_of_an_earlier_release(
    attach, url, tmp_path, cleanup, packages, version, column, key, values
):
    client, path = cleanup.enter_context(SqlClient(packages)), tmp_path / DATABASE_NAME
    index = f"CREATE UNIQUE INDEX by_key ON items ({key.format('value')})" if key else ""
    client.run_query(f"""
        ATTACH '{path}' (STORAGE_VERSION '{version}'); USE x; CREATE TABLE items (value {column});
        INSERT INTO items VALUES ('{values[0]}'), ('{values[1]}'); {index}; CHECKPOINT;
        DELETE FROM items WHERE rowid = 1
    """)
    client.terminate_abruptly()
    run_successfully("import", path, url)
    lookup = f"FROM items WHERE value = '{values[0]}'"
    check_unique_key(attach, lookup, f"INSERT INTO items VALUES ('{values[0]}')")


@pytest.mark.parametrize("packages", [DUCKDB_1_5, DUCKDB_2_0_0])
def test_index_that_lost_entries_in_a_replay(attach, url, tmp_path, cleanup, packages):
    insert, lookup = "INSERT INTO users VALUES ('user1x')", "FROM users WHERE name = 'user1x'"
    client = cleanup.enter_context(SqlClient(packages)).open_database(tmp_path)
    client.run_query(f"{USERS}; CREATE UNIQUE INDEX by_name ON users (name); CHECKPOINT; {insert}")
    client.terminate_abruptly()
    client = cleanup.enter_context(SqlClient(packages)).open_database(tmp_path)
    client.run_query("SET checkpoint_threshold = '0B'; CREATE TABLE other AS SELECT 1")
    assert client.close_database().open_database(tmp_path).run_query(lookup) == []
    client.close_database()
    run_successfully("import", tmp_path / DATABASE_NAME, url)
    check_unique_key(attach, lookup, insert)


@pytest.mark.parametrize("row_count", [100, 200_000])
def test_index_of_the_current_release_that_duckdb_2_0_0_has_recovered(
    attach, url, tmp_path, row_count
):
    """Above one row group, a reader trusts the index, so a writer must have opened."""
    insert, lookup = "INSERT INTO users VALUES ('user1x')", "FROM users WHERE name = 'user1x'"
    statements = f"""
        {USERS.replace("100", str(row_count))};
        CREATE UNIQUE INDEX by_name ON users (name); CHECKPOINT; {insert}
    """
    create_database(tmp_path / DATABASE_NAME, statements)
    with SqlClient(DUCKDB_2_0_0) as client:
        client.open_database(tmp_path)
        client.run_query("SET checkpoint_threshold = '0B'; CREATE TABLE other AS SELECT 1")
        client.close_database()
    run_successfully("import", tmp_path / DATABASE_NAME, url)
    if row_count > 100:
        attach("first-writer", writer=True)
    check_unique_key(attach, lookup, insert)


def test_only_the_first_writer_reads_the_table_and_the_index(attach, store, url, tmp_path):
    """The index is larger than the writer's `memory_limit`."""
    statements = """
        CREATE TABLE items AS SELECT hash(range) AS id FROM range(2_000_000);
        CREATE INDEX by_key ON items (hash(id, 1)); CHECKPOINT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    lookups = [f"FROM items WHERE hash(id, {salt}) = 5000" for salt in (1, 2, 3)]
    assert not has_index_scan(attach("first-reader"), lookups[0])
    attach("first", writer=True, config={"memory_limit": "40MB"}).close()
    assert has_index_scan(attach("second-reader"), lookups[0])
    attach("second", writer=True).execute("""
        CREATE INDEX plain_key ON items (hash(id, 2));
        CREATE UNIQUE INDEX unique_key ON items (hash(id, 3)); INSERT INTO items VALUES (1)
    """).close()
    reader = attach("reader")
    assert all(has_index_scan(reader, lookup) for lookup in lookups)
    writer = attach("third", writer=True)
    [loaded_bytes] = fetch_row(writer, "SELECT sum(memory_usage_bytes) FROM duckdb_memory()")
    assert loaded_bytes < get_status(url)["files"]["db.duckdb"] / 100


@pytest.mark.parametrize(
    ("modifier", "key_count", "version"),
    [("UNIQUE", 2_000_000, "v2.0.0"), ("", 700_000, "v2.0.0"), ("", 700_000, "v1.0.0")],
    ids=["unique", "repeated_keys", "linked_leaves"],
)
def test_writer_verifies_a_scattered_index_above_its_memory_limit(
    attach, url, tmp_path, modifier, key_count, version
):
    """Inserts of random keys scatter the nodes, so a scan in key order needs all buffers."""
    statements = f"""
        CREATE TABLE items (id BIGINT); CREATE {modifier} INDEX by_key ON items (hash(id));
        INSERT INTO items SELECT range % {key_count} FROM range(2_000_000); CHECKPOINT
    """
    create_database(tmp_path / "db.duckdb", statements, f"STORAGE_VERSION '{version}'")
    run_successfully("import", tmp_path / "db.duckdb", url)
    with attach("small", writer=True, config={"memory_limit": "40MB"}) as writer:
        writer.execute("INSERT INTO items VALUES (-1); CHECKPOINT")
        if modifier:
            with pytest.raises(duckdb.ConstraintException, match="Duplicate key"):
                writer.execute("INSERT INTO items VALUES (7)")
    assert has_index_scan(attach("reader"), "FROM items WHERE hash(id) = 5000")


def test_index_above_memory_limit_with_one_wrong_key_admits_no_duplicate(attach, url, tmp_path):
    statements = """
        CREATE TABLE items (id BIGINT, name TEXT); SET default_collation = 'nocase';
        CREATE UNIQUE INDEX by_key ON items (hash(id, name = 'A'));
        INSERT INTO items SELECT range, if(range = 7, 'a', '') FROM range(2_000_000); CHECKPOINT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    insert = "INSERT INTO items VALUES (7, 'a')"
    writer = attach("small", writer=True, config={"memory_limit": "40MB"})
    with pytest.raises(duckdb.TransactionException, match=r"by_key.*could not be built again"):
        writer.execute(insert)
    with pytest.raises(duckdb.ConstraintException, match="Duplicate key"):
        attach("large", writer=True).execute(insert)


def test_writer_verifies_a_scattered_index_with_a_full_temporary_directory(attach, url, tmp_path):
    statements = """
        CREATE TABLE items (id TEXT); CREATE UNIQUE INDEX by_key ON items (lower(id));
        INSERT INTO items SELECT hash(range) FROM range(1_500_000); CHECKPOINT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    config = {"memory_limit": "20MB", "max_temp_directory_size": "1MB"}
    config["temp_directory"] = str(tmp_path / "spill")
    assert fetch_row(
        attach("writer", writer=True, config=config), "INSERT INTO items SELECT 'a'"
    ) == (1,)


def test_index_keeps_its_macro_beside_one_of_that_name_in_the_default_schema(attach, url, tmp_path):
    statements = """
        CREATE MACRO get_key(id) AS id // 10; CREATE MACRO add_one(id) AS id + 1;
        CREATE SCHEMA app; USE app; CREATE MACRO get_key(id) AS add_one(id);
        CREATE TABLE items AS SELECT 10 AS id; CREATE UNIQUE INDEX by_key ON items (get_key(id))
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True).execute("INSERT INTO app.items VALUES (11)")
    with pytest.raises(duckdb.TransactionException, match="would change the keys of index"):
        writer.execute("CREATE MACRO app.add_one(id) AS 0")
    writer.execute("DROP MACRO main.get_key")
    check_unique_key(attach, "FROM app.items WHERE id = 11", "INSERT INTO app.items VALUES (11)")


@pytest.mark.parametrize(
    "key",
    [
        "get_key(id::code)",
        "add_one(id::code)",
        "id.get_key()",
        "main.get_key(id) + get_key(id)",
    ],
    ids=["macro_and_type", "type", "method_call", "both_macros"],
)
@pytest.mark.parametrize("ending", ["", "CHECKPOINT"], ids=["wal", "checkpoint"])
def test_index_keeps_the_meaning_of_a_name_that_two_schemas_have(
    attach, url, tmp_path, key, ending
):
    create_database(tmp_path / "db.duckdb", f"{INDEX_ON_TWO_SCHEMAS.format(key)}; {ending}")
    run_successfully("import", tmp_path / "db.duckdb", url)
    attach("first-writer", writer=True).execute(INSERT_SIMILAR_KEY)
    check_unique_key(attach, "FROM app.items WHERE id = 10.125", INSERT_SIMILAR_KEY)


def test_drop_of_an_unused_macro_keeps_the_keys_of_an_index(attach, url, tmp_path):
    create_database(tmp_path / "db.duckdb", INDEX_ON_TWO_SCHEMAS.format("get_key(id::code)"))
    run_successfully("import", tmp_path / "db.duckdb", url)
    attach("writer", writer=True).execute("DROP MACRO main.get_key")
    successor = attach("successor", writer=True).execute(INSERT_SIMILAR_KEY)
    with pytest.raises(duckdb.ConstraintException):
        successor.execute("INSERT INTO app.items VALUES (10.25)")


def test_table_refuses_changes_while_its_unique_index_has_duplicates(attach, url, tmp_path):
    create_index = "CREATE UNIQUE INDEX by_key ON users (list_sort([name, 'a'])[1])"
    statements = f"{USERS}; SET default_order = 'DESC'; {create_index}; CHECKPOINT"
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    for name in ("first", "second"):
        writer = attach(name, writer=True).execute(f"CREATE TABLE {name} (id INT); CHECKPOINT")
        for statement in ("INSERT INTO users FROM users", "DELETE FROM users"):
            with pytest.raises(duckdb.TransactionException, match=r"by_key.*create it again"):
                writer.execute(statement)
        lookup = "SELECT count(*) FROM users WHERE list_sort([name, 'a'])[1] = 'a'"
        assert fetch_row(writer, lookup) == fetch_row(attach(f"{name}-reader"), lookup) == (100,)
    writer.execute(f"DROP INDEX by_key; DELETE FROM users WHERE rowid > 0; {create_index}")
    assert fetch_row(writer, "DELETE FROM users") == (1,)


def test_table_is_readable_beside_an_index_that_depends_on_the_time_zone(attach, url, tmp_path):
    with SqlClient("duckdb-1.4") as client:
        client.open_database(tmp_path).run_query("""
            CREATE TABLE scans AS SELECT 1 AS id, now() AS time;
            CREATE INDEX by_year ON scans (year(time)); CHECKPOINT
        """)
    run_successfully("import", tmp_path / DATABASE_NAME, url)
    writer = attach("writer", writer=True)
    for connection in (writer, attach("reader")):
        assert fetch_row(connection, "SELECT id FROM scans WHERE hash(time) > 0") == (1,)
    with pytest.raises(duckdb.Error, match=r"by_year.*TimeZone"):
        writer.execute("DELETE FROM scans")
    assert fetch_row(writer, "DROP INDEX by_year; DELETE FROM scans") == (1,)


def test_index_on_a_temporary_macro_allows_commits_to_other_tables(attach, url, tmp_path):
    """The index prevents the checkpoint that would otherwise follow the ALTER in the WAL."""
    statements = """
        CREATE TABLE events (id INT); CREATE TABLE items (id INT CHECK (id > 0));
        CREATE TEMPORARY MACRO get_key(id) AS id; CREATE INDEX by_key ON events (get_key(id));
        CHECKPOINT; INSERT INTO events VALUES (1); ALTER TABLE items ADD COLUMN note INT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    attach("writer", writer=True).execute("INSERT INTO items VALUES (1, 2)")
    for client in (attach("reader"), attach("successor", writer=True)):
        assert fetch_row(client, "FROM items, events") == (1, 2, 1)


def test_index_on_a_column_has_the_record_of_earlier_releases(attach, url, tmp_path):
    statements = f"{USERS}; CREATE INDEX by_name ON users (name); CHECKPOINT"
    create_database(tmp_path / "db.duckdb", statements, "STORAGE_VERSION 'v1.5.0'")
    run_successfully("import", tmp_path / "db.duckdb", url)
    lookup = "FROM users WHERE name = 'user7'"
    assert not has_index_scan(attach("first-reader"), lookup)
    attach("writer", writer=True).close()
    assert has_index_scan(attach("reader"), lookup)
    run_successfully("export", url, tmp_path / DATABASE_NAME)
    # A serialized string starts with its length.
    assert b"\x19pailfs_verified_iteration" in (tmp_path / DATABASE_NAME).read_bytes()


def test_macro_of_an_index_without_stored_dependencies_cannot_be_dropped(attach, url, tmp_path):
    with SqlClient(DUCKDB_1_5) as client:
        client.run_query(f"""
            ATTACH '{tmp_path / DATABASE_NAME}' (STORAGE_VERSION 'v0.10.2'); USE x; {USERS};
            CREATE MACRO get_key(name) AS upper(name);
            CREATE UNIQUE INDEX by_key ON users (get_key(name)); CHECKPOINT
        """)
    run_successfully("import", tmp_path / DATABASE_NAME, url)
    with pytest.raises(duckdb.TransactionException, match="this transaction would change the keys"):
        attach("writer", writer=True).execute("DROP MACRO get_key")
    with pytest.raises(duckdb.ConstraintException):
        attach("successor", writer=True).execute("INSERT INTO users VALUES ('USER7')")


def test_writer_can_drop_an_index_whose_field_is_shadowed_by_a_column(attach, url, tmp_path):
    statements = """
        BEGIN; CREATE TABLE event (key INT, event STRUCT(id INT));
        CREATE UNIQUE INDEX by_id ON event ((event.id)); INSERT INTO event VALUES (1, row(1));
        ALTER TABLE event ADD id INT; COMMIT; CHECKPOINT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True)
    writer.execute("DROP INDEX by_id; INSERT INTO event VALUES (2, row(2), 2)")
    assert attach("reader").execute("SELECT key FROM event ORDER BY key").fetchall() == [(1,), (2,)]
