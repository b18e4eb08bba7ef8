"""A writer mount publishes no schema change or checkpoint that its recovery cannot open."""

import os
import shutil
import signal

import pytest

from extension.attachments import create_attach_function  # noqa: F401
from extension.test_stored_definitions import DEFINITIONS, EVENTS, ORDERED, SWAPPED
from reports.sql_client import DATABASE_NAME, DUCKDB_2_0_0, QueryError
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
    mount, writer = start_safe_writer("old")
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


@pytest.mark.parametrize(("packages", "version"), [(None, "v2.0.0"), (DUCKDB_2_0_0, "v1.5.0")])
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
        "(id INTEGER, code BIGINT DEFAULT nextval('x.ids') + x.twice(1))",
        "(id INTEGER CHECK (id.twice() > 0 AND x.twice(id) > 0))",
    ],
    ids=["check", "generated_column", "index", "default", "method_call"],
)
def test_expression_can_name_the_alias_of_its_writer(start_safe_writer, attach, definition):
    _, writer = start_safe_writer("old")
    writer.run_query(f"""{TABLES}; CREATE TABLE events {definition}; CHECKPOINT;
        ALTER TABLE events ADD COLUMN label VARCHAR; INSERT INTO events (id) VALUES (2)""")
    assert attach("reader").execute("SELECT id, label FROM db.events").fetchall() == [(2, None)]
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


def test_definition_that_its_storage_format_changes_is_refused(start_safe_writer):
    mount, writer = start_safe_writer("old", None, "STORAGE_VERSION 'v1.5.0'")
    writer.run_query(EVENTS)
    for definition in DEFINITIONS:
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(f"CREATE {definition.format(SWAPPED)}")
        check_refusal(mount, "order of its parameters")
        writer.run_query(f"CREATE {definition.format(f'(struct_pack(b := 0, a := {ORDERED}).a)')}")
    query = "SELECT *, count_days(DATE '2027-01-02') FROM plain, nested, list_days()"
    assert start_safe_writer("new")[1].run_query(query) == [(7,) * 4]


@pytest.mark.parametrize(("key", "row_count"), [("", 5000), ("PRIMARY KEY", 5000), ("", 130_000)])
def test_update_of_a_concurrently_moved_row_is_refused(start_safe_writer, key, row_count):
    mount, writer = start_safe_writer("old")
    create = f"""CREATE OR REPLACE TABLE items (id INT {key}, amount INT, tags INT[]);
        INSERT INTO items SELECT range, 0, [0] FROM range({row_count})"""
    writer.run_query(f"{create}; BEGIN; UPDATE items SET amount = 1 WHERE id = 4000")
    writer.call_method("run_query", "UPDATE x.items SET tags = [1] WHERE id > 0", 1)
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query("COMMIT")
    check_refusal(mount, "another commit has replaced")
    writer.run_query(f"UPDATE items SET amount = 2; {create}; UPDATE items SET amount = 3")
    rows = start_safe_writer("new")[1].run_query("SELECT sum(amount) FROM items")
    assert rows == [(3 * row_count,)]


NESTED_SCHEMAS = "CREATE SCHEMA a; CREATE SCHEMA a.data; CREATE SCHEMA b; CREATE SCHEMA b.data"


def test_tables_of_one_name_in_nested_schemas_are_distinct(start_safe_writer):
    _, writer = start_safe_writer("old")
    query = "SELECT (SELECT sum(amount) FROM a.data.items), count(code) FROM b.data.items"
    writer.run_query(f"""{NESTED_SCHEMAS};
        CREATE TABLE a.data.items AS SELECT 0 AS amount, '6.25' AS code, [0] AS tags FROM range(3);
        CREATE TABLE b.data.items (amount INT, code TEXT, tags INT[]);
        INSERT INTO b.data.items SELECT NULL, '6.2e-05', [0] FROM range(5000);
        UPDATE b.data.items SET tags = [1] WHERE rowid = 1;
        UPDATE a.data.items SET amount = NULL WHERE rowid = 2; UPDATE a.data.items SET amount = 7
            WHERE rowid = 1; UPDATE a.data.items SET amount = 0 WHERE rowid = 2""")
    writer.run_query("ALTER TABLE a.data.items ALTER code TYPE DECIMAL(9, 2)")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query("ALTER TABLE b.data.items ALTER code TYPE DECIMAL(9, 2)")
    assert start_safe_writer("new")[1].run_query(query) == [(7, 5000)]


def test_index_in_a_nested_schema_is_verified(start_safe_writer):
    mount, writer = start_safe_writer("writer")
    writer.run_query(f"{NESTED_SCHEMAS}; USE x.a.data; {TABLES}; CREATE INDEX by_id ON items (id)")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(TEMPORARY_INDEX)
    check_refusal(mount, "could not open the result")


@pytest.mark.parametrize(
    "children",
    ["(id INT REFERENCES parents)", "(id INT PRIMARY KEY, parent INT REFERENCES children)"],
    ids=["parent", "self_reference"],
)
def test_rename_of_a_child_table_is_refused(start_safe_writer, children):
    mount, writer = start_safe_writer("old")
    create, rename = f"CREATE TABLE children {children}", "ALTER TABLE children RENAME TO renamed"
    writer.run_query(f"CREATE TABLE parents (id INT PRIMARY KEY); {create}")
    for statements in (rename, f"CHECKPOINT; BEGIN; {rename}; {create}; COMMIT"):
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(statements)
        check_refusal(mount, "in its foreign key")
    writer.run_query(f"""BEGIN; {rename}; {create}; DROP TABLE renamed; COMMIT; CHECKPOINT;
        DROP TABLE children CASCADE; {create}; CREATE SEQUENCE ids;
        CREATE TABLE orders (id INT REFERENCES parents DEFAULT nextval('ids')); CHECKPOINT;
        DROP SEQUENCE ids CASCADE; CREATE TABLE other (id INT); CHECKPOINT""")
    assert start_safe_writer("new")[1].run_query("FROM children") == []


FAMILY = """CREATE TABLE parents (id INT PRIMARY KEY); INSERT INTO parents VALUES (1);
    CREATE TABLE children (id INT REFERENCES parents); INSERT INTO children VALUES (1)"""


def test_rename_of_a_child_table_by_a_checkpoint_is_refused(start_safe_writer):
    mount, writer = start_safe_writer("old")
    writer.run_query(f"{FAMILY}; {WITHOUT_WAL}")
    with pytest.raises(ChildError, match=f"exited with code {-signal.SIGKILL}"):
        writer.run_query("ALTER TABLE children RENAME TO renamed")
    check_refusal(mount, "in its foreign key")
    with pytest.raises(QueryError, match="ConstraintException"):
        start_safe_writer("new")[1].run_query("DELETE FROM parents")


@pytest.mark.parametrize("is_first_name", [True, False])
def test_rename_of_a_child_table_to_a_dropped_one_by_a_checkpoint_is_refused(
    open_writer, start_safe_writer, is_first_name
):
    name = "children" if is_first_name else "archive"
    with open_writer(database=DATABASE_NAME) as extension_writer:
        extension_writer.execute(f"{FAMILY}; CREATE TABLE staging (id INT REFERENCES parents)")
        if not is_first_name:
            extension_writer.execute(f"ALTER TABLE children RENAME TO {name}")
    mount, writer = start_safe_writer("old")
    writer.run_query(f"{WITHOUT_WAL}; BEGIN; DROP TABLE {name}")
    with pytest.raises(ChildError, match=f"exited with code {-signal.SIGKILL}"):
        writer.run_query(f"ALTER TABLE staging RENAME TO {name}; COMMIT")
    check_refusal(mount, "in its foreign key")
    with pytest.raises(QueryError, match="ConstraintException"):
        start_safe_writer("new")[1].run_query("DELETE FROM parents")


def test_checkpoints_can_replace_and_drop_child_tables(start_safe_writer):
    _, writer = start_safe_writer("old")
    columns = "(id INT REFERENCES parents DEFAULT nextval('ids'))"
    writer.run_query(f"""{FAMILY}; CREATE SEQUENCE ids; CREATE TABLE orders {columns};
        DROP SEQUENCE ids CASCADE; CREATE SEQUENCE ids; {WITHOUT_WAL};
        CREATE TABLE payments {columns};
        BEGIN; DROP TABLE children; CREATE TABLE refunds {columns}; COMMIT;
        DROP SEQUENCE ids CASCADE; CREATE SEQUENCE ids; CREATE TABLE payments {columns};
        CREATE TABLE notes {columns}; INSERT INTO notes VALUES (1)""")
    assert start_safe_writer("new")[1].run_query("FROM notes") == [(1,)]


@pytest.mark.parametrize(
    ("column", "dependency"),
    [("number INT DEFAULT nextval('ids')", "SEQUENCE ids"), ("state states", "TYPE states")],
    ids=["sequence", "type"],
)
def test_checkpoint_can_drop_a_child_table_by_a_cascade_and_create_another(
    open_writer, start_safe_writer, column, dependency
):
    """The extension's valid rename leaves a sibling whose index has the dropped table's name."""
    with open_writer(database=DATABASE_NAME) as extension_writer:
        extension_writer.execute(f"{FAMILY}; ALTER TABLE children RENAME TO archive")
    _, writer = start_safe_writer("old")
    writer.run_query(f"""CREATE SEQUENCE ids; CREATE TYPE states AS ENUM ('open');
        CREATE TABLE children (id INT REFERENCES parents, {column}); {WITHOUT_WAL};
        BEGIN; DROP {dependency} CASCADE; CREATE TABLE "Orders_2" (id INT REFERENCES parents);
        INSERT INTO orders_2 VALUES (1); COMMIT""")
    assert start_safe_writer("new")[1].run_query("FROM orders_2, archive") == [(1, 1)]


@pytest.mark.parametrize("version", ["v1.0.0", "v2.0.0"])
def test_macro_that_changes_the_keys_of_an_index_is_refused(start_safe_writer, version):
    mount, writer = start_safe_writer("old", None, f"STORAGE_VERSION '{version}'")
    writer.run_query("""CREATE TABLE users (name TEXT, code TEXT);
        CREATE MACRO trim(name) AS name[2:]; CREATE MACRO normalize(name) AS trim(name); CHECKPOINT;
        CREATE UNIQUE INDEX names ON users (lower(normalize(name)));
        BEGIN; CREATE TYPE level AS ENUM ('a'); CREATE MACRO get_first(code) AS code[1];
        CREATE INDEX codes ON users (get_first(code), (code::level)); COMMIT;
        CREATE SCHEMA other; CREATE MACRO other.lower(name) AS name; CREATE MACRO upper(name) AS 1;
        INSERT INTO users VALUES ('ab', 'a'); CHECKPOINT""")
    if version == "v2.0.0":
        writer.run_query("CREATE SCHEMA other.main; CREATE MACRO other.main.lower(name) AS name")
    for statement in [
        "CREATE MACRO lower(name) AS reverse(name) || 'x'",
        """BEGIN; CREATE TABLE tags (name TEXT); CREATE UNIQUE INDEX by_tag ON tags (ltrim(name));
        CREATE MACRO ltrim(name) AS name; COMMIT""",
    ]:
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(statement)
        check_refusal(mount, "would change the keys of index")
    with pytest.raises(QueryError, match="ConstraintException"):
        start_safe_writer("new")[1].run_query("INSERT INTO users VALUES ('aB', 'a')")


def test_new_geometry_column_needs_a_format_with_coordinate_systems(start_safe_writer, attach):
    mount, writer = start_safe_writer("old", None, "STORAGE_VERSION 'v1.0.0'")
    geometry = "GEOMETRY('OGC:CRS84')"
    writer.run_query("""CREATE TABLE items (a STRUCT("GEOMETRY" INT), b ENUM('GEOMETRY'));
        CREATE VIEW sites AS SELECT NULL::GEOMETRY AS site""")
    for statement in [
        f"CREATE TABLE depots (site {geometry})",
        f"ALTER TABLE items ADD COLUMN stops STRUCT(site {geometry})[]",
    ]:
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(statement)
        check_refusal(mount, "STORAGE_VERSION 'v1.5.0'")
    writer.run_query("USE memory; DETACH x")
    attach_database(writer, mount.latest, "STORAGE_VERSION 'v1.5.0'")
    writer.run_query(f"DROP VIEW sites; CHECKPOINT; CREATE TABLE depots (site {geometry})")
    query = "SELECT typeof(any_value(site)) FROM db.depots"
    assert attach("reader").execute(query).fetchall() == [(geometry,)]


def test_imported_geometry_table_is_changed_but_not_replaced(
    start_mount, start_client, attach, tmp_path
):
    mount, writer = start_mount("old", writer=True, accepts_duckdb_faults=False), start_client()
    attach_database(writer, tmp_path, "STORAGE_VERSION 'v1.0.0'").run_query("""
        CREATE TABLE depots (site GEOMETRY); CREATE TABLE staging (site GEOMETRY);
        CREATE TABLE items (id INT); USE memory; DETACH x""")
    shutil.copy(tmp_path / DATABASE_NAME, mount.latest)
    attach_database(writer, mount.latest, "READ_WRITE")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query("CREATE OR REPLACE TABLE depots (site GEOMETRY('OGC:CRS84'))")
    check_refusal(mount, "STORAGE_VERSION 'v1.5.0'")
    writer.run_query("""INSERT INTO staging VALUES ('POINT (1 2)');
        BEGIN; DROP TABLE depots; ALTER TABLE staging RENAME TO depots; COMMIT;
        ALTER TABLE depots ADD name TEXT; CREATE OR REPLACE TABLE items (code INT)""")
    rows = attach("reader").execute("SELECT site::TEXT, name FROM db.depots").fetchall()
    assert rows == [("POINT (1 2)", None)]


FORMAT_1_5 = "STORAGE_VERSION 'v1.5.0'"


def test_column_that_shadows_an_indexed_field_is_refused(start_safe_writer):
    mount, writer = start_safe_writer("old")
    insert = "INSERT INTO event (event) VALUES (row(1, 2))"
    writer.run_query(f"""
        CREATE TABLE event (event STRUCT(id INT, code INT), other STRUCT(code INT));
        CREATE UNIQUE INDEX by_id ON event ((event.id)); CREATE INDEX codes ON event ((other.code));
        {insert}; ALTER TABLE event ADD code INT""")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query('ALTER TABLE event ADD COLUMN "ID" INT')
    check_refusal(mount, "would change the keys of index")
    _, writer = start_safe_writer("new")
    assert writer.run_query("INSERT INTO event (event) VALUES (row(3, 4))") == [(1,)]
    with pytest.raises(QueryError, match="ConstraintException"):
        writer.run_query(insert)


@pytest.mark.parametrize("data_type", ["MAP(TEXT, TEXT)", "STRUCT(tenant INT)", "VARIANT"])
def test_index_can_be_rebuilt_beside_a_column_with_its_table_name(start_safe_writer, data_type):
    start_safe_writer("old")[1].run_query(f"""CREATE TABLE tags (id INT, tags {data_type});
        CREATE INDEX by_id ON tags (id); CREATE INDEX signs ON tags ((CASE WHEN id > 0 THEN 1 END));
        BEGIN; DROP INDEX by_id; ALTER TABLE tags ADD tenant INT; COMMIT;
        CREATE UNIQUE INDEX by_id ON tags (id, tenant);
        ALTER TABLE tags ADD "end" INT; INSERT INTO tags (id, tenant) VALUES (1, 1), (1, 2)""")
    with pytest.raises(QueryError, match="ConstraintException"):
        start_safe_writer("new")[1].run_query("INSERT INTO tags (id, tenant) VALUES (1, 2)")


@pytest.mark.parametrize("name", ["by_key", "by_id"])
def test_column_that_shadows_the_field_of_a_new_index_is_refused(start_safe_writer, name):
    mount, writer = start_safe_writer("old")
    insert = "INSERT INTO event (key, event) VALUES (1, row({}))"
    writer.run_query(f"""CREATE TABLE event (key INT, event STRUCT(id INT));
        CREATE INDEX by_key ON event (key); {insert.format(1)}""")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(f"""BEGIN; DROP INDEX by_key;
            CREATE UNIQUE INDEX {name} ON event ((event.id));
            ALTER TABLE event ADD id INT; COMMIT""")
    check_refusal(mount, "would change the keys of index")
    assert start_safe_writer("new")[1].run_query(insert.format(2)) == [(1,)]


def test_replaced_macro_that_drops_its_index_is_refused(start_safe_writer):
    mount, writer = start_safe_writer("old", None, FORMAT_1_5)
    replace = "CREATE OR REPLACE MACRO get_key(name) AS lower(name)"
    create_index = "CREATE UNIQUE INDEX by_key ON users (get_key(name))"
    writer.run_query(f"""{replace}; CREATE TABLE users AS SELECT 'a' AS name; {create_index};
        USE memory; DETACH x; ATTACH '{mount.latest / DATABASE_NAME}'; USE x""")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(replace)
    check_refusal(mount, "a replaced macro that drops an index")
    with pytest.raises(QueryError, match="ConstraintException"):
        writer.run_query(
            "INSERT INTO users VALUES ('b'); CHECKPOINT; INSERT INTO users VALUES ('A')"
        )
    _, writer = start_safe_writer("new")
    with pytest.raises(QueryError, match="ConstraintException"):
        writer.run_query("INSERT INTO users VALUES ('B')")
    writer.run_query(f"DROP INDEX by_key; {replace}; {create_index}")


# The start of a definition, and its use.
WINDOW_DEFINITIONS = {
    "view": ("CREATE OR REPLACE VIEW changes AS", "FROM changes"),
    "macro": ("CREATE OR REPLACE MACRO changes() AS TABLE", "FROM changes()"),
}


@pytest.mark.parametrize(("create", "query"), WINDOW_DEFINITIONS.values(), ids=WINDOW_DEFINITIONS)
def test_checkpoint_that_drops_a_window_offset_is_refused(start_safe_writer, create, query):
    _, writer = start_safe_writer("first", None, FORMAT_1_5)
    writer.run_query(f"""CREATE TABLE items (id INT); {create}
        SELECT lag([range, len('),')][1], 2, -1 IGNORE NULLS) OVER () FROM range(3); CHECKPOINT""")
    mount, writer = start_safe_writer("old", DUCKDB_2_0_0)
    with pytest.raises(ChildError, match=f"exited with code {-signal.SIGKILL}"):
        writer.run_query("INSERT INTO items VALUES (1); CHECKPOINT")
    check_refusal(mount, "has lost its offset")
    _, writer = start_safe_writer("new")
    assert writer.run_query(f"{query} UNION ALL FROM items") == [(-1,), (-1,), (0,), (1,)]
    writer.run_query(f"""{create}
        SELECT lag([range, len('),')][1] IGNORE NULLS) OVER () FROM range(3); CHECKPOINT""")


@pytest.mark.parametrize(("create", "query"), WINDOW_DEFINITIONS.values(), ids=WINDOW_DEFINITIONS)
def test_commit_that_repeats_a_window_offset_is_refused(start_safe_writer, create, query):
    mount, writer = start_safe_writer("old", DUCKDB_2_0_0, FORMAT_1_5)
    statement = create + " SELECT lead(range{}) OVER () FROM range(3)"
    writer.run_query(statement.format(""))
    for arguments in (", 2", ", 2, -1"):
        with pytest.raises(QueryError, match=REFUSED):
            writer.run_query(statement.format(arguments))
        check_refusal(mount, "repeats its offset")
    _, writer = start_safe_writer("new")
    for arguments, default in [(", 2", None), (", 2, 2::BIGINT", 2)]:
        rows = writer.run_query(f"{statement.format(arguments)}; CHECKPOINT; {query}")
        assert rows == [(2,), (default,), (default,)]


@pytest.mark.parametrize("name", ["daily", "weekly"])
def test_checkpoint_can_replace_a_view_by_one_without_a_lag_offset(start_safe_writer, name):
    _, writer = start_safe_writer("old", None, FORMAT_1_5)
    view = "CREATE VIEW {} AS SELECT lag(range{}) OVER () AS change FROM range(9)"
    writer.run_query(f"""{view.format("weekly", ", 7")}; CHECKPOINT;
        {WITHOUT_WAL}; BEGIN; DROP VIEW weekly; {view.format(name, "")};
        CREATE TABLE events AS FROM range(100_000); COMMIT""")
    assert start_safe_writer("new")[1].run_query(f"SELECT max(change) FROM {name}") == [(7,)]


def test_lag_whose_default_equals_its_offset_is_accepted_in_an_old_format(start_safe_writer):
    mount, writer = start_safe_writer("old", None, FORMAT_1_5)
    create_view = "CREATE VIEW changes AS SELECT lag(range, 1, 1) OVER () FROM range(3)"
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(f"{TABLES}; BEGIN; {create_view}; {TEMPORARY_INDEX}; COMMIT")
    check_refusal(mount, "half")
    writer.run_query(create_view)
    assert start_safe_writer("new")[1].run_query("FROM changes") == [(1,), (0,), (1,)]


def test_checkpoint_that_drops_default_window_arguments_is_accepted(start_safe_writer):
    start_safe_writer("first", None, FORMAT_1_5)[1].run_query("""CREATE VIEW changes AS
        SELECT lag(range, 1) OVER () AS a, lead(range, 1, NULL) OVER () AS b FROM range(2)""")
    start_safe_writer("old", DUCKDB_2_0_0)[1].run_query("CREATE TABLE items (id INT); CHECKPOINT")
    assert start_safe_writer("new")[1].run_query("FROM changes") == [(None, 1), (0, None)]


@pytest.mark.parametrize(
    ("options", "statements"),
    [
        ("TYPE duckdb", f"{WITHOUT_WAL}; ALTER VIEW changes RENAME TO renamed"),
        ("STORAGE_VERSION 'v2.0.0'", "INSERT INTO items VALUES (1); CHECKPOINT"),
        ("STORAGE_VERSION 'v2.0.0'", "CREATE TABLE other (id INT); CHECKPOINT"),
    ],
    ids=["rename", "upgrade", "upgrade_after_a_new_table"],
)
def test_rename_or_upgrade_that_drops_a_window_offset_is_refused(
    start_safe_writer, options, statements
):
    start_safe_writer("first", None, FORMAT_1_5)[1].run_query("""CREATE TABLE items (id INT);
        CREATE VIEW changes AS SELECT lag(range, 2) OVER () FROM range(3); CHECKPOINT""")
    mount, writer = start_safe_writer("old", DUCKDB_2_0_0, options)
    with pytest.raises(ChildError, match=f"exited with code {-signal.SIGKILL}"):
        writer.run_query(statements)
    check_refusal(mount, "has lost its offset")
    assert start_safe_writer("new")[1].run_query("FROM changes") == [(None,), (None,), (0,)]


@pytest.mark.parametrize(
    ("data_type", "key"),
    [("STRUCT(origin STRUCT(id INT))", "origin.id"), ("MAP(TEXT, INT)", "origin")],
    ids=["nested_field", "map_key"],
)
def test_column_that_shadows_a_nested_field_or_a_map_key_is_refused(
    start_safe_writer, data_type, key
):
    mount, writer = start_safe_writer("old")
    writer.run_query(f"""CREATE TABLE event (event {data_type});
        CREATE UNIQUE INDEX by_origin ON event (abs(event.{key}));
        ALTER TABLE event ADD id INT; ALTER TABLE event ADD abs INT""")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query("ALTER TABLE event ADD origin TEXT")
    check_refusal(mount, "would change the keys of index")


@pytest.mark.parametrize(
    ("data_type", "key"),
    [
        ("VARIANT", "event.id::INT"),
        ("VARIANT", "CASE WHEN event.id IS NOT NULL THEN event.id::INT END"),
        ("STRUCT(id INT)", "event.id.abs()"),
        ("MAP(TEXT, INT)", "event.id.abs().abs()"),
    ],
    ids=["variant", "variant_in_case", "method", "methods_of_a_map_value"],
)
def test_added_column_keeps_an_index_on_a_field(start_safe_writer, data_type, key):
    mount, writer = start_safe_writer("old")
    insert = "INSERT INTO event (event) VALUES ({'id': %d})"
    reopen = f"USE memory; DETACH x; ATTACH '{mount.latest / DATABASE_NAME}'; USE x"
    writer.run_query(f"""CREATE TABLE event (event {data_type});
        CREATE UNIQUE INDEX by_id ON event (({key})); {insert % 1};
        ALTER TABLE event ADD abs INT; ALTER TABLE event ADD "integer" INT; {reopen}""")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query("ALTER TABLE event ADD COLUMN id INT")
    check_refusal(mount, "would change the keys of index")
    writer.run_query(f"{reopen}; {insert % 2}")
    with pytest.raises(QueryError, match="ConstraintException"):
        writer.run_query(insert % 1)


@pytest.mark.parametrize("key", ["event.event.id", "(event).id", "event['id']"])
def test_column_with_the_name_of_an_unambiguous_field_is_accepted(start_safe_writer, key):
    insert = "INSERT INTO event (event) VALUES ({'id': 1})"
    start_safe_writer("old")[1].run_query(f"""CREATE TABLE event (event VARIANT); {insert};
        CREATE UNIQUE INDEX by_id ON event (({key}::INT)); ALTER TABLE event ADD id INT""")
    with pytest.raises(QueryError, match="ConstraintException"):
        start_safe_writer("new")[1].run_query(insert)


def test_replaced_type_that_drops_its_index_is_refused(start_safe_writer):
    replace = "CREATE OR REPLACE TYPE user_id AS INT"
    start_safe_writer("first", None, FORMAT_1_5)[1].run_query(f"""{replace};
        CREATE TABLE users AS SELECT '1' AS name;
        CREATE UNIQUE INDEX by_id ON users ((name::user_id)); CHECKPOINT""")
    mount, writer = start_safe_writer("old")
    with pytest.raises(QueryError, match=REFUSED):
        writer.run_query(replace)
    check_refusal(mount, "that drops an index")
    _, writer = start_safe_writer("new")
    with pytest.raises(QueryError, match="ConstraintException"):
        writer.run_query("INSERT INTO users VALUES ('1')")
    writer.run_query(f"DROP INDEX by_id; {replace}")
