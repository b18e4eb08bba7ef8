"""Statements and connections that work on a local file work on a volume, or name their remedy."""

import re
import time
from pathlib import Path

import duckdb
import pytest

import pailfs
from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)
from extension.clients import BASE_CONFIG

CONFIG = BASE_CONFIG | {"allow_unsigned_extensions": True, "threads": 1}
LIST_OIDS = """
    SELECT relname, oid, relnamespace FROM pg_class WHERE relname LIKE 'item%'
    UNION ALL SELECT type_name, type_oid, schema_oid FROM duckdb_types() WHERE type_name = 'color'
"""


@pytest.fixture
def sql_writer(attach):
    return attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 1 AS id")


@pytest.fixture
def install_config(tmp_path):
    """The settings with which DuckDB finds the extension for a `pailfs:` path."""
    config = CONFIG | {"extension_directory": str(tmp_path / "extensions")}
    with duckdb.connect(config=config) as connection:
        connection.execute(f"FORCE INSTALL '{pailfs.get_extension_path()}'")
    return config


def test_oids_outlast_commits_and_checkpoints(attach, sql_writer):
    sql_writer.execute("""
        CREATE SCHEMA sales; CREATE VIEW sales.item_view AS FROM main.items;
        CREATE SEQUENCE item_ids; CREATE TYPE color AS ENUM ('red')
    """)
    reader = attach("reader")
    oids = set(reader.execute(LIST_OIDS).fetchall())
    assert len({oid for _, oid, _ in oids}) == 4
    for statement in ["INSERT INTO items VALUES (2)", "CHECKPOINT", "DELETE FROM items"] * 2:
        wait_for_writer(reader, sql_writer.execute(statement))
        assert set(reader.execute(LIST_OIDS).fetchall()) == oids
    sql_writer.execute("ALTER TABLE items RENAME TO items_old; CREATE TABLE items (name VARCHAR)")
    wait_for_writer(reader, sql_writer)
    assert len({oid for _, oid, _ in reader.execute(LIST_OIDS).fetchall()}) == 5


@pytest.mark.parametrize("clause", ["IF NOT EXISTS", "OR REPLACE"])
def test_repeated_attach_without_an_alias_keeps_the_writer(url, tmp_path, clause):
    statement = f"ATTACH {clause} 'pailfs:{url}?writer=true&cache_directory={tmp_path}'"
    with duckdb.connect(config=CONFIG) as connection:
        connection.execute(f"LOAD '{pailfs.get_extension_path()}'; {statement}; {statement}")
        [status] = fetch_row(connection, f"SELECT pailfs_status('{url.rsplit('/')[-1]}')")
    assert '"epoch": 1,' in status


def test_allowed_directories_do_not_hide_the_volume(attach, sql_writer, tmp_path):
    reader = attach("reader")
    for connection in (reader, sql_writer):
        connection.execute(f"SET allowed_directories = ['{tmp_path}']")
        connection.execute("SET enable_external_access = false")
    sql_writer.execute("CHECKPOINT; INSERT INTO items VALUES (2)")
    wait_for_writer(reader, sql_writer)
    assert fetch_row(reader, "SELECT sum(id) FROM items") == (3,)
    with pytest.raises(duckdb.PermissionException):
        reader.execute(f"FROM read_text('{__file__}')")


def test_change_to_a_reader_names_the_writer_option(attach, sql_writer):
    reader = attach("reader")
    for statement in ["INSERT INTO items VALUES (2)", "DROP TABLE items", "CREATE SCHEMA sales"]:
        with pytest.raises(duckdb.InvalidInputException, match=r"read-only mode.*\?writer=true"):
            reader.execute(statement)
    assert fetch_row(reader, "CREATE TEMP TABLE copied AS FROM items") == (1,)
    with pytest.raises(duckdb.InvalidInputException, match=r"READ_WRITE.*\?writer=true"):
        attach("reader", clause="(READ_WRITE)")


@pytest.mark.parametrize("statement", ["SELECT 1", "RESET temp_directory"])
def test_main_database_spills_into_the_cache_directory(url, install_config, tmp_path, statement):
    path = f"pailfs:{url}?writer=true&cache_directory={tmp_path / 'cache'}"
    with duckdb.connect(path, config=install_config) as connection:
        connection.execute(f"SET memory_limit = '8MB'; {statement}")
        assert fetch_row(connection, "CREATE TEMP TABLE ids AS FROM range(3e6::INT)") == (3e6,)
        directory = Path(*fetch_row(connection, "SELECT current_setting('temp_directory')"))
        assert directory.parent == tmp_path / "cache" and any(directory.iterdir())
    assert not directory.exists()


def test_path_option_as_a_setting_names_the_sqlalchemy_spelling(url, sql_writer, install_config):
    with duckdb.connect(f"pailfs:{url}", config=install_config) as connection:
        with pytest.raises(duckdb.InvalidInputException, match=re.escape("%3Fwriter=true")):
            connection.execute("SET writer = 'true'")
        connection.execute("SET VARIABLE writer = 'true'")


@pytest.mark.parametrize("value", [False, "false", "True"])
def test_reuse_setting_in_the_connect_configuration(url, sql_writer, install_config, value):
    expected = sql_writer.execute("FROM items").fetchall()
    config = install_config | {"pailfs_reuse": value}
    with duckdb.connect(f"pailfs:{url}", config=config) as connection:
        assert connection.execute("FROM items").fetchall() == expected


def test_interrupt_of_an_idle_connection_cancels_no_open(url, install_config):
    with duckdb.connect(f"pailfs:{url}-other?writer=true", config=install_config) as other:
        other.execute("SELECT 1").fetchall()
        other.interrupt()
        with duckdb.connect(f"pailfs:{url}?writer=true", config=install_config) as writer:
            assert writer.execute("CREATE TABLE items AS SELECT 1").fetchall() == [(1,)]


def test_reader_of_a_missing_volume_names_the_writer_option(url, install_config):
    with pytest.raises(duckdb.Error, match=r"volume does not exist.*\?writer=true.*%3Fwriter=true"):
        duckdb.connect(f"pailfs:{url}", config=install_config)


def test_forked_child_opens_the_path_of_its_parent(sql_writer, install_config, start_python):
    process = start_python(f"""
        import duckdb
        parent = duckdb.connect("pailfs:" + url, config={install_config})
        parent.execute("FROM items").fetchall()
        if os.fork() == 0:
            child = duckdb.connect("pailfs:" + url, config={install_config})
            print(child.execute("FROM items").fetchall(), flush=True)
            os._exit(0)
        os.wait()
        print(parent.execute("SELECT id + 1 FROM items").fetchall())
    """)
    assert [process.read_line(), process.read_line()] == ["[(1,)]", "[(2,)]"]


def test_third_volume_of_a_transaction_wakes_the_other_idle_readers(
    attach, sql_writer, url, tmp_path
):
    """A query over all catalogs then waits for concurrent polls, and not for one after another."""
    reader = attach("reader", idle_timeout=1)
    reader.execute("USE memory")
    for name in "abc":
        reader.execute(f"ATTACH 'pailfs:{url}?cache_directory={tmp_path / 'other'}' AS {name}")
    # Nothing shows that a reader is idle, which it becomes in its first round after the timeout.
    time.sleep(3)
    sql_writer.execute("INSERT INTO items VALUES (2)")
    [version] = fetch_row(sql_writer, "SELECT pailfs_version('db')")
    reader.execute("FROM a.items, b.items, c.items").fetchall()
    wait_until(lambda: get_status(reader)["reader"]["version"] >= version, timeout=10)
