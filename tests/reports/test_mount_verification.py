"""A writer mount publishes no schema change or checkpoint that its recovery cannot open."""

import os
import signal

import pytest

from reports.sql_client import DATABASE_NAME, DUCKDB_1_5, QueryError
from reports.test_mount_recovery import attach_database, python_wrapper  # noqa: F401
from reports.test_safe_mounts import REFUSED, WITHOUT_WAL, check_refusal
from testkit.child_process import ChildError

TABLES = """
    CREATE TABLE items AS SELECT range AS id, 'a' AS label, now() AS instant FROM range(10);
    CREATE TABLE staging AS SELECT * REPLACE (id + 100 AS id) FROM items;
    CREATE SEQUENCE ids START 50; CREATE MACRO twice(id) AS 2 * id; CHECKPOINT"""
NEXT_ID = "BEGIN; INSERT INTO x.items (id) VALUES (nextval('x.ids'))"
CREATE_INDEX = "CREATE INDEX by_id ON x.items (id)"
SWAP = "BEGIN; ALTER TABLE x.items RENAME TO archive; ALTER TABLE x.staging RENAME TO items"
TEMPORARY_INDEX = "CREATE TEMP MACRO half(id) AS id // 2; CREATE INDEX halves ON items (half(id))"
# The statements of two connections. The last one is refused, and the other connection rolls back.
REFUSED_COMMITS = {
    "dropped_sequence": [(1, NEXT_ID), (0, "DROP SEQUENCE ids"), (1, "COMMIT")],
    "dropped_sequence_after_use": [
        (1, f"{NEXT_ID}; COMMIT; {NEXT_ID}"),
        (0, "DROP SEQUENCE ids"),
        (1, "COMMIT"),
    ],
    "index_beside_column_rename": [
        (1, "BEGIN; ALTER TABLE x.items RENAME label TO name"),
        (0, CREATE_INDEX),
        (1, "COMMIT"),
    ],
    "index_beside_table_rename": [
        (1, "BEGIN; ALTER TABLE x.items RENAME TO archive"),
        (0, CREATE_INDEX),
    ],
    "index_beside_swap": [(1, SWAP), (0, "CREATE INDEX by_id ON staging (id)")],
    "index_on_renamed_column": [
        (1, "BEGIN; FROM x.items"),
        (0, "ALTER TABLE items RENAME label TO name"),
        (1, "CREATE INDEX by_label ON x.items (label); COMMIT"),
    ],
    "index_on_temporary_macro": [(0, TEMPORARY_INDEX)],
    "cast_to_temporary_type": [
        (0, "CREATE TEMP TYPE amount AS BIGINT"),
        (0, "ALTER TABLE items ALTER id TYPE BIGINT USING id::amount"),
    ],
    "1.5_delete_and_rename": [
        (0, "BEGIN; DELETE FROM staging WHERE id = 101; ALTER TABLE staging RENAME TO published"),
        (0, "COMMIT"),
    ],
    "1.5_insert_beside_rename": [
        (1, "BEGIN; ALTER TABLE x.staging RENAME TO published"),
        (0, "INSERT INTO staging (id) VALUES (1)"),
    ],
    "1.5_index_on_date": [(0, "CREATE INDEX by_day ON items ((instant::DATE))")],
}
QUERY = "SELECT list(id ORDER BY id), (SELECT count(*) FROM x.items WHERE id = 7) FROM x.items"


@pytest.fixture
def start_safe_writer(start_mount, start_client):
    def start(name, packages=None, options="TYPE duckdb"):
        mount = start_mount(name, writer=True, accepts_duckdb_faults=False)
        return mount, attach_database(start_client(packages), mount.latest, options)

    return start


@pytest.mark.parametrize("case", REFUSED_COMMITS)
def test_commit_that_cannot_be_recovered_fails(start_safe_writer, open_reader, case):
    arguments = [DUCKDB_1_5, "STORAGE_VERSION 'v1.5.0'"] if case.startswith("1.5") else []
    mount, writer = start_safe_writer("old", *arguments)
    writer.run_query(TABLES)
    *steps, (last_index, last_query) = REFUSED_COMMITS[case]
    for index, query in steps:
        writer.call_method("run_query", query, index)
    with pytest.raises(QueryError, match=REFUSED):
        writer.call_method("run_query", last_query, last_index)
    check_refusal(mount, "could not open the result")
    if last_index == 0 and any(index == 1 for index, _ in steps):
        writer.call_method("run_query", "ROLLBACK", 1)

    writer.run_query("INSERT INTO items (id) VALUES (1000)")
    expected = writer.run_query(QUERY)
    assert mount.get_status()["state"] == "ok"
    assert open_reader().execute(QUERY.replace("x.", "")).fetchall() == expected
    assert start_safe_writer("new")[1].run_query(QUERY) == expected


@pytest.mark.parametrize(
    "change", ["ALTER TABLE items ALTER id TYPE VARCHAR", TEMPORARY_INDEX], ids=["alter", "index"]
)
def test_refusal_kills_a_client_that_may_be_duckdb_1_4(start_safe_writer, start_client, change):
    """That release has freed the blocks of the old column or index, and would reuse them."""
    mount, writer = start_safe_writer("writer", DUCKDB_1_5, "STORAGE_VERSION 'v1.4.0'")
    writer.run_query(TABLES)
    with pytest.raises(ChildError, match=f"exited with code {-signal.SIGKILL}"):
        writer.run_query(change)
    check_refusal(mount, f'a commit to "{DATABASE_NAME}"')
    with pytest.raises(QueryError, match=REFUSED):
        start_client().open_database(mount.latest).run_query(change)


def test_wal_with_only_an_incomplete_commit_is_recovered(start_safe_writer, start_client):
    mount, writer = start_safe_writer("writer")
    expected = writer.run_query(f"{TABLES}; {QUERY}")
    writer.run_query("INSERT INTO items (id) FROM range(10_000)")
    writer.terminate_abruptly()
    os.truncate(mount.latest / f"{DATABASE_NAME}.wal", 50_000)
    assert start_client().open_database(mount.latest).run_query(QUERY) == expected


@pytest.mark.parametrize(
    "change",
    ["USE x.other; COMMENT ON COLUMN main.checked.id IS 'key'", TEMPORARY_INDEX],
    ids=["comment", "index"],
)
def test_checkpoint_that_cannot_be_opened_is_not_published(start_safe_writer, change):
    mount, writer = start_safe_writer("old")
    writer.run_query(f"""{TABLES}; CREATE SCHEMA other; CREATE MACRO other.twice(id) AS id;
        CREATE TABLE checked (id INTEGER CHECK (twice(id) > 0)); CHECKPOINT;
        INSERT INTO items (id) VALUES (1000); {WITHOUT_WAL}""")
    expected = writer.run_query(QUERY)
    with pytest.raises(ChildError, match=f"exited with code {-signal.SIGKILL}"):
        writer.run_query(change)
    check_refusal(mount, f'a checkpoint of "{DATABASE_NAME}"')
    assert start_safe_writer("new")[1].run_query(QUERY) == expected


@pytest.mark.parametrize(("packages", "version"), [(None, "v2.0.0"), (DUCKDB_1_5, "v1.5.0")])
@pytest.mark.parametrize("last_query", ["CHECKPOINT; DELETE FROM items WHERE id = 3", "CHECKPOINT"])
def test_storage_upgrade_survives_a_takeover(start_safe_writer, packages, version, last_query):
    mount, writer = start_safe_writer("old", packages, "STORAGE_VERSION 'v0.10.2'")
    writer.run_query(f"{TABLES}; USE memory; DETACH x")
    attach_database(writer, mount.latest, f"STORAGE_VERSION '{version}'")
    expected = writer.run_query(f"INSERT INTO items (id) VALUES (1000); {last_query}; {QUERY}")
    mount.kill()
    _, successor = start_safe_writer("new", packages)
    assert successor.run_query(QUERY) == expected
    query = "SELECT tags['storage_version'] FROM duckdb_databases() WHERE database_name = 'x'"
    assert successor.run_query(query) == [(f"{version}+",)]


@pytest.mark.parametrize(
    "definition",
    [
        "(id INTEGER CHECK (x.main.twice(id) > 0))",
        "(id INTEGER, doubled AS (x.twice(id)))",
        "(id INTEGER); CREATE INDEX doubles ON events (x.main.twice(id))",
    ],
    ids=["check", "generated_column", "index"],
)
def test_expression_can_name_the_alias_of_its_writer(start_safe_writer, definition):
    _, writer = start_safe_writer("old")
    writer.run_query(f"""{TABLES}; CREATE TABLE events {definition}; CHECKPOINT;
        ALTER TABLE events ADD COLUMN label VARCHAR; INSERT INTO events (id) VALUES (2)""")
    assert start_safe_writer("new")[1].run_query("SELECT id, label FROM events") == [(2, None)]


def test_database_that_a_recovery_cannot_open_accepts_its_repair(
    start_mount, start_client, start_safe_writer
):
    unguarded_mount = start_mount("first", writer=True, accepts_duckdb_faults=True)
    client = attach_database(start_client(), unguarded_mount.latest)
    client.run_query(f"{TABLES}; {TEMPORARY_INDEX}; CHECKPOINT")
    mount, writer = start_safe_writer("second")
    writer.run_query("CREATE TABLE events AS SELECT 1 AS id; CHECKPOINT")
    assert "its changes are not checked" in mount.get_status()["error"]
    writer.run_query("DROP INDEX halves")
    assert mount.get_status()["state"] == "ok"
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(TEMPORARY_INDEX)


def test_commit_fails_while_the_recovery_cannot_run(python_wrapper, start_safe_writer):  # noqa: F811
    mount, writer = start_safe_writer("writer")
    for commands, cause in [("kill -KILL $$", "No such file or directory"), (":", "SIGKILL")]:
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(TABLES)
        check_refusal(mount, cause)
        python_wrapper(commands)
    writer.run_query(TABLES)


def test_names_are_not_interpreted(start_safe_writer):
    name = '"it\'s ""é"". --"'
    _, writer = start_safe_writer("old")
    writer.run_query(f"""
        CREATE SCHEMA {name}; CREATE SCHEMA {name}.nested; CREATE SEQUENCE {name}.ids INCREMENT -1;
        CREATE TABLE {name}.nested.{name} (id BIGINT PRIMARY KEY); USE x.{name};
        CREATE TABLE {name} (id BIGINT PRIMARY KEY, rowid VARCHAR);
        CREATE TABLE child (id BIGINT REFERENCES {name} (id));
        INSERT INTO {name} VALUES (nextval('ids'), 'a'); INSERT INTO child VALUES (-1);
        CREATE INDEX {name} ON {name} (id); CREATE INDEX other ON child (id);
        INSERT INTO {name}.nested.{name} VALUES (nextval('ids'))""")
    assert start_safe_writer("new")[1].run_query(f"FROM {name}.nested.{name}") == [(-2,)]
