"""Commits whose WAL entries stock DuckDB cannot recover reach readers and the next writer."""

import duckdb
import pytest

import pailfs
from extension.clients import BASE_CONFIG, dump_database
from extension.writer_process import WriterProcess


@pytest.fixture
def interface():
    """The Python package has no part in these cases."""
    return "sql"


SESSION_DEPENDENT_CHANGES = {
    "field_with_a_column_name": "ALTER TABLE items ALTER label TYPE VARCHAR USING nested.label",
    "variant": "ALTER TABLE items ALTER anything TYPE VARCHAR",
    "temporary_type": """
        CREATE TEMPORARY TYPE color AS ENUM('red');
        ALTER TABLE items ADD COLUMN added VARCHAR DEFAULT 'red'::color""",
    "temporary_macro": """
        CREATE TEMPORARY MACRO add_one(x) AS x + 1;
        CREATE TABLE checked (id INTEGER CHECK (add_one(id) > 0));
        ALTER TABLE checked ADD COLUMN added INTEGER""",
}


@pytest.mark.parametrize("change", SESSION_DEPENDENT_CHANGES)
def test_alter_that_depends_on_the_session(start_oracle, change):
    oracle = start_oracle("""
        CREATE TABLE items AS
        SELECT 'a' AS label, {'label': instant} AS nested, instant::VARIANT AS anything
        FROM (SELECT TIMESTAMPTZ '2024-01-01 03:00:00+00' AS instant)
    """)
    oracle.run_steps(["SET TimeZone = 'America/Chicago'", SESSION_DEPENDENT_CHANGES[change]])
    oracle.check_takeover()


@pytest.mark.parametrize("old_version", ["v0.10.2", "v1.5.0"])
def test_storage_upgrade(url, open_client, cleanup, tmp_path, old_version):
    config = {"storage_compatibility_version": old_version}
    old_writer = open_client("old", is_writer=True, config=config)
    old_writer.connect().execute("CREATE TABLE items AS SELECT 1 AS id")
    reader = open_client("following")
    writer = cleanup.enter_context(WriterProcess("sql", f"{url}-unused", tmp_path / "unused"))
    writer.run_statement(f"""
        ATTACH 'pailfs:{url}?writer&cache_directory={tmp_path / "new"}' AS upgraded
            (STORAGE_VERSION 'v2.0.0');
        USE upgraded;
        CREATE TABLE copy AS SELECT 2::VARIANT AS id;
        CREATE TRIGGER clear_copy AFTER DELETE ON items FOR EACH STATEMENT DELETE FROM copy
    """)
    query = "SELECT trigger_name FROM duckdb_triggers()"
    expected = {'FROM "items"': [["1"]], 'FROM "copy"': [["2"]], query: [["clear_copy"]]}
    assert dump_database(open_client("fresh"), [query]).items() >= expected.items()

    writer.run_statement("CHECKPOINT; UPDATE items SET id = 3")
    writer.kill()
    successor = open_client("successor", is_writer=True)
    expected['FROM "items"'] = [["3"]]
    assert dump_database(successor, [query]).items() >= expected.items()
    assert dump_database(reader, [query], successor.get_version()).items() >= expected.items()


@pytest.mark.parametrize("is_reopened", [False, True])
def test_struct_appended_after_checkpointed_nulls(open_client, is_reopened):
    config = {"storage_compatibility_version": "v1.5.0"}
    connection = open_client("first", is_writer=True, config=config).connect()
    connection.execute("""
        CREATE TABLE items (id BIGINT PRIMARY KEY, nested STRUCT(a INTEGER));
        INSERT INTO items SELECT range, NULL FROM range(2500);
        CHECKPOINT
    """)
    if is_reopened:
        connection = open_client("second", is_writer=True).connect()
    connection.execute("INSERT INTO items VALUES (2500, {'a': 12})")
    assert connection.execute("FROM items").fetchall()[-1] == (2500, {"a": 12})


def test_writer_as_the_main_database_finishes_its_recovery(
    url, start_oracle, open_client, tmp_path
):
    oracle = start_oracle("""
        CREATE TABLE items AS SELECT id, if(id = 7, NULL, 'text' || id % 10) AS label
            FROM range(1000) AS ids(id);
        CREATE INDEX items_id ON items (id)
    """)
    oracle.run_steps(
        ["INSERT INTO items VALUES (1000, 'new')", "UPDATE items SET label = 'set' WHERE id = 7"]
    )
    oracle.writer.kill()
    config = BASE_CONFIG | {
        "allow_unsigned_extensions": True,
        "extension_directory": str(tmp_path / "extensions"),
    }
    with duckdb.connect(config=config) as installer:
        installer.execute(f"INSTALL '{pailfs.get_extension_path()}'")
    path = f"pailfs:{url}?writer&cache_directory={tmp_path / 'main'}"
    with duckdb.connect(path, config=config) as writer:
        # During a recovery, a commit is not inspected, so this one would go to the WAL.
        writer.execute("ALTER TABLE items ADD COLUMN IF NOT EXISTS key UUID DEFAULT uuid()")
        query = "SELECT label, key FROM items WHERE id = 7"
        [(label, key)] = writer.execute(query).fetchall()
        assert label == "set"
        assert open_client("fresh").connect().execute(query).fetchall() == [(label, key)]
