"""An ATTACH does what it says, or fails without fencing the live writer."""

import duckdb
import pytest

import pailfs
from e2e.commands import run_successfully
from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from extension.test_host_statements import install_config  # noqa: F401
from testkit.instances import connect_with_extension

LIST_VOLUMES = "SELECT list(database_name) FROM duckdb_databases() WHERE path LIKE 'pailfs:%'"


@pytest.fixture
def connection(cleanup):
    return cleanup.enter_context(connect_with_extension(BASE_CONFIG | {"threads": 2}))


def test_every_connection_creates_its_tables_in_the_main_database(url, connection, open_reader):
    connections = {
        "attaching": connection,
        "earlier": connection.cursor(),
        "in_transaction": connection.cursor().begin(),
        "with_schema": connection.cursor().execute("SET schema = 'main'"),
    }
    relation = connection.cursor().sql("SELECT 1")
    in_memory = connection.cursor().execute("USE memory")
    connection.execute(f"ATTACH 'pailfs:{url}?writer=true&main_database=true'; RESET search_path")
    connections["later"] = connection.cursor()
    for name, cursor in connections.items():
        cursor.execute(f"CREATE TABLE {name} (id INT)").commit()
    relation.create("from_relation")
    assert fetch_row(in_memory, "SELECT current_database()") == ("memory",)
    connection.execute("ALTER DATABASE pailfs SET ALIAS TO renamed")
    connection.cursor().execute("CREATE TABLE after_rename (id INT)")
    names = {name for (name,) in open_reader().execute("SHOW TABLES").fetchall()}
    assert names == {*connections, "from_relation", "after_rename"}


@pytest.mark.parametrize("option", ["SNAPSHOT 'first'", "WRITER true"])
def test_replace_drops_the_options_of_the_old_statement(url, writer, connection, option):
    pailfs.snapshot(url, "first")
    writer.execute("INSERT INTO items VALUES (1)")
    connection.execute(f"ATTACH 'pailfs:{url}' AS db ({option})")
    connection.execute(f"ATTACH OR REPLACE 'pailfs:{url}' AS db")
    assert fetch_row(connection, "SELECT count(*) FROM db.items") == (2,)
    with pytest.raises(duckdb.InvalidInputException, match="read-only"):
        connection.execute("DELETE FROM db.items")


def test_replace_reopens_only_a_failed_reader(url, writer, open_writer, connection):
    statement = f"ATTACH OR REPLACE 'pailfs:{url}' AS db"
    get_oid = "SELECT database_oid FROM duckdb_databases() WHERE database_name = 'db'"
    first_oid = fetch_row(connection.execute(statement), get_oid)
    assert fetch_row(connection.execute(statement), get_oid) == first_oid
    writer.close()
    run_successfully("delete", url, "--yes")
    open_writer().execute("CREATE TABLE items AS SELECT 7 AS id")
    with pytest.raises(duckdb.IOException, match="open it again"):
        connection.execute("SELECT pailfs_hold_snapshot('db', NULL, 0)").fetchall()
    assert fetch_row(connection.execute(statement), "FROM db.items") == (7,)


@pytest.mark.parametrize("is_loaded", [True, False])
@pytest.mark.parametrize("alias", ["AS sales", ""])
def test_end_of_a_parameter_does_not_affect_the_name(
    url,
    writer,
    install_config,  # noqa: F811
    tmp_path,
    is_loaded,
    alias,
):
    expected = "sales" if alias else url.rpartition("/")[2]
    with duckdb.connect(config=install_config) as connection:
        if is_loaded:
            connection.execute("LOAD pailfs")
        connection.execute(f"ATTACH 'pailfs:{url}?cache_directory={tmp_path}/sales' {alias}")
        assert fetch_row(connection, LIST_VOLUMES) == ([expected],)


def test_refused_attach_fences_no_one(url, writer, connection):
    connection.execute("ATTACH ':memory:' AS pailfs; ATTACH ':memory:' AS other")
    for suffix, message in [
        ("' (WRITER false)", "writer is given as 'true' and as 'false'"),
        ("&if_active=error' (IF_ACTIVE 'fence')", "if_active is given as"),
        ("&database=first' (DATABASE 'second')", "database is given as"),
        ("&main_database=true'", "already exists"),
        ("&main_database=true&database=other.duckdb'", "already exists"),
        (f"&database={'x' * 241}' AS long_name", "at most 240 bytes"),
        ("&database=a%00b' AS with_nul", "NUL"),
        ("&database=new' (BLOCK_SIZE 1000)", "block size"),
        ("&database=new' (ROW_GROUP_SIZE 1000)", "multiple of 2048"),
        ("&database=new' (ROW_GROUP_SIZE 245760, STORAGE_VERSION 'v1.0.0')", "or later"),
        ("&database=new' (IO_MODE 'MMAP')", "MMAP"),
        ("&database=new' (COMPRESS true)", "COMPRESS"),
    ]:
        with pytest.raises(duckdb.Error, match=message):
            connection.execute(f"ATTACH 'pailfs:{url}?writer=true{suffix}")
        assert fetch_row(connection, "SELECT current_database()") == ("memory",)
        writer.execute("UPDATE items SET id = id + 1")


def test_invalid_wal_limit_in_the_configuration_fences_no_one(url, writer, install_config):  # noqa: F811
    config = install_config | {"pailfs_max_wal_size": 1 << 30}
    with pytest.raises(duckdb.Error, match="pailfs_max_wal_size must be a size"):
        duckdb.connect(f"pailfs:{url}?writer=true", config=config)
    writer.execute("INSERT INTO items VALUES (1)")


def test_alias_that_an_index_would_misread_fences_no_one(url, writer, connection):
    writer.execute("""
        CREATE MACRO get_key(a, b := 'x') AS a || b; CREATE TABLE parcels (code VARCHAR);
        CREATE UNIQUE INDEX by_key ON parcels (code.get_key(code))
    """)
    with pytest.raises(duckdb.Error, match="under another alias"):
        connection.execute(f"ATTACH 'pailfs:{url}?writer=true' AS code")
    writer.execute("INSERT INTO parcels VALUES ('a')")


def test_name_that_the_transaction_still_uses_fences_no_one(url, writer, connection):
    connection.execute("ATTACH ':memory:' AS db; CREATE TABLE db.t (id INT); BEGIN; FROM db.t")
    connection.cursor().execute("DETACH db")
    with pytest.raises(duckdb.Error, match="already"):
        connection.execute(f"ATTACH 'pailfs:{url}?writer=true' AS db")
    writer.execute("INSERT INTO items VALUES (1)")
