"""Valid schema changes succeed, and a copy of a database has all of its definitions."""

import duckdb
import pytest

from e2e.commands import create_database, run_successfully
from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

TRIGGERS = """
    CREATE SCHEMA "Jo's app"; USE "Jo's app"; CREATE TABLE items (id INT);
    CREATE TABLE audit (note TEXT); CREATE TABLE main.totals (total INT);
    CREATE TRIGGER "log item" AFTER INSERT ON db."Jo's app".items
    FOR EACH STATEMENT INSERT INTO audit VALUES ('it''s; new');
    INSERT INTO items VALUES (1)
"""
FIRE_TRIGGER = """USE "Jo's app"; INSERT INTO items VALUES (2); SELECT list(note) FROM audit"""


@pytest.mark.parametrize(
    ("conversion", "value"),
    [("INT", 1), ("INT USING trim(id)", 1), ("app.digit", "1")],
    ids=["cast", "implicit_cast", "user_type"],
)
def test_conversion_ignores_only_deleted_rows(attach, conversion, value):
    alter = f"ALTER TABLE codes ALTER id TYPE {conversion}"
    writer = attach("writer", writer=True).execute("""
        CREATE SCHEMA app; CREATE TYPE app.digit AS ENUM ('1');
        CREATE TABLE codes (one AS (1), id TEXT NOT NULL);
        INSERT INTO codes VALUES ('1'), ('x'), ('y'); DELETE FROM codes WHERE id = 'x'
    """)
    delete = "DELETE FROM codes WHERE id = 'y'"
    for statements, invalid_value in [("", "y"), (f"{delete}; INSERT INTO codes SELECT 'z'", "z")]:
        with pytest.raises(duckdb.ConversionException, match=f"'{invalid_value}'"):
            writer.execute(f"BEGIN; {statements}; {alter}")
        writer.execute("ROLLBACK")
    writer.execute(f"BEGIN; INSERT INTO codes VALUES ('1'), ('y'); {delete}; {alter}; COMMIT")
    check_all_clients(attach, writer, {"SELECT id FROM codes": [(value,)] * 2})


def test_conversion_fails_for_a_row_that_is_newer_than_its_snapshot(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE codes AS SELECT 'x' AS id; DELETE FROM codes; BEGIN; FROM codes")
    writer.cursor().execute("INSERT INTO db.codes VALUES ('y')")
    with pytest.raises(duckdb.ConversionException, match="'y'"):
        writer.execute("ALTER TABLE codes ALTER id TYPE INT")


def test_schema_is_dropped_after_changes_of_its_rows(attach):
    create = "CREATE SCHEMA app; CREATE TABLE app.codes (id INT PRIMARY KEY, amount INT)"
    writer = attach("writer", writer=True).execute(f"""
        {create}; INSERT INTO app.codes VALUES (-1, 0), (-2, 0);
        BEGIN; INSERT INTO app.codes SELECT range, 0 FROM range(130000);
        UPDATE app.codes SET amount = 1; DELETE FROM app.codes WHERE id = -1;
        DROP SCHEMA app CASCADE; {create}; INSERT INTO app.codes VALUES (1, 2); COMMIT
    """)
    check_all_clients(attach, writer, {"FROM app.codes": [(1, 2)]})


@pytest.mark.parametrize("key", ["epoch(time)", "extract(epoch FROM time)::BIGINT // 3600"])
def test_index_on_epoch_ignores_the_time_zone_of_its_session(attach, key):
    insert = "INSERT INTO scans VALUES ('2027-01-01 00:00:00+00')"
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE scans (time TIMESTAMPTZ); SET TimeZone = 'Pacific/Chatham';
        {insert}; CREATE UNIQUE INDEX by_time ON scans (({key}))
    """)
    with pytest.raises(duckdb.BinderException, match="setting"):
        writer.execute("CREATE INDEX by_day ON scans (date_part('day', time))")
    with pytest.raises(duckdb.ConstraintException):
        attach("successor", writer=True).execute(insert)


@pytest.mark.parametrize("is_writer", [True, False], ids=["writer", "reader"])
def test_exported_database_keeps_its_triggers(attach, tmp_path, is_writer):
    attach("first", writer=True).execute(f"""
        {TRIGGERS}; USE main;
        CREATE TRIGGER log_delete AFTER DELETE ON totals
        FOR EACH STATEMENT INSERT INTO "Jo's app".audit VALUES ('deleted')
    """).close()
    client, directory = attach("client", writer=is_writer), tmp_path / "export"
    client.execute(f"EXPORT DATABASE '{directory}'; ATTACH ':memory:' AS target; USE target")
    client.execute(f"IMPORT DATABASE '{directory}'")
    assert fetch_row(client, "SELECT current_database(), current_schema()") == ("target", "main")
    query = "SELECT count(*) FROM duckdb_triggers() WHERE database_name = 'target'"
    assert fetch_row(client, query) == (2,)
    assert fetch_row(client, FIRE_TRIGGER) == (["it's; new"] * 2,)


@pytest.mark.parametrize("is_writer", [True, False], ids=["writer", "reader"])
def test_copy_from_a_volume_keeps_its_triggers(attach, tmp_path, is_writer):
    attach("first", writer=True).execute(TRIGGERS).close()
    client, path = attach("client", writer=is_writer), tmp_path / "target.duckdb"
    client.execute(f"ATTACH '{path}'; COPY FROM DATABASE db TO target; DETACH target")
    with duckdb.connect(path) as target:
        assert fetch_row(target, FIRE_TRIGGER) == (["it's; new"] * 2,)
        with pytest.raises(duckdb.DependencyException, match="log item"):
            target.execute("DROP TABLE audit")


@pytest.mark.parametrize("steps", [[""], ["(SCHEMA)", "(DATA)"]], ids=["whole", "in_steps"])
def test_copy_to_a_volume_keeps_its_triggers(attach, steps):
    writer = attach("writer", writer=True)
    writer.execute(f"USE memory; {TRIGGERS.replace('db.', 'memory.')}; USE memory.main")
    for step in steps:
        writer.execute(f"COPY FROM DATABASE memory TO db {step}")
    assert fetch_row(attach("successor", writer=True), FIRE_TRIGGER) == (["it's; new"] * 2,)


EACH_COPY_METHOD = pytest.mark.parametrize(
    "copy",
    ["EXPORT DATABASE db TO '{0}'; IMPORT DATABASE '{0}'", "COPY FROM DATABASE db TO target"],
    ids=["import", "copy"],
)


@EACH_COPY_METHOD
def test_copied_trigger_keeps_a_column_qualifier_that_equals_the_alias(attach, tmp_path, copy):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE items (name TEXT); CREATE TABLE audit (name TEXT);
        CREATE SCHEMA app; CREATE MACRO app.add_suffix(name) AS name || '!';
        CREATE TRIGGER log AFTER INSERT ON items FOR EACH STATEMENT
        INSERT INTO audit SELECT db.app.add_suffix(db.name.upper()) FROM items AS db;
        ATTACH ':memory:' AS target; USE target; {copy.format(tmp_path / "export")};
        DETACH db; INSERT INTO items VALUES ('a')
    """)
    assert writer.execute("FROM audit").fetchall() == [("A!",)]


@EACH_COPY_METHOD
def test_copied_trigger_that_names_its_database_uses_the_target(attach, tmp_path, copy):
    writer = attach("writer", writer=True).execute(f"""
        USE memory; CREATE TABLE db.items (id INT); CREATE TABLE db.audit (total INT);
        CREATE MACRO db.negate(total) AS -total;
        CREATE TRIGGER log AFTER INSERT ON db.items FOR EACH STATEMENT
        INSERT INTO db.audit SELECT db.negate((SELECT sum(db.id) FROM db.main.items AS db));
        ATTACH ':memory:' AS target; USE target; {copy.format(tmp_path / "export")};
        USE memory; DETACH db; INSERT INTO target.items VALUES (7)
    """)
    assert writer.execute("FROM target.audit").fetchall() == [(-7,)]


@EACH_COPY_METHOD
@pytest.mark.parametrize("sequence", ["db.ids", 'DB.main."a.b"', "main.ids"])
def test_copied_trigger_uses_the_sequence_of_the_target(attach, tmp_path, copy, sequence):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE items (id INT); CREATE TABLE audit (id INT, name TEXT);
        CREATE SEQUENCE {sequence}; CREATE TRIGGER log AFTER INSERT ON items FOR EACH STATEMENT
        INSERT INTO audit SELECT nextval('{sequence}'), '{sequence}';
        ATTACH ':memory:' AS target; USE target; {copy.format(tmp_path / "export")};
        DETACH db; INSERT INTO items VALUES (7)
    """)
    assert writer.execute("FROM audit").fetchall() == [(1, sequence)]


def test_copy_of_data_runs_only_the_own_triggers_of_its_target(attach):
    action = "INSERT INTO audit SELECT {}"
    create_trigger = "CREATE OR REPLACE TRIGGER {} ON items FOR EACH STATEMENT " + action
    copy = "COPY FROM DATABASE memory TO db (DATA); SELECT list(id ORDER BY id) FROM audit"
    writer = attach("writer", writer=True).execute(f"""
        USE memory; CREATE TABLE items (id INT); CREATE TABLE audit (id INT);
        {create_trigger.format("log AFTER INSERT", 1)}; INSERT INTO items VALUES (0);
        COPY FROM DATABASE memory TO db (SCHEMA); USE db;
        {create_trigger.format("other AFTER DELETE", 2)}
    """)
    assert fetch_row(writer, copy) == ([1],)
    with pytest.raises(duckdb.InvalidInputException, match="drop one of them"):
        writer.execute(f"{create_trigger.format('other AFTER INSERT', 2)}; {copy}")
    writer.execute(f"DROP TRIGGER other ON items; {create_trigger.format('log AFTER INSERT', 3)}")
    assert fetch_row(writer, copy) == ([1, 1, 3],)


def test_copy_of_data_under_another_alias_runs_no_copied_trigger(attach, url):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE items (id INT); CREATE TABLE audit (id INT);
        CREATE TRIGGER log AFTER INSERT ON items FOR EACH STATEMENT INSERT INTO db.audit SELECT 1;
        INSERT INTO items VALUES (0); ATTACH ':memory:' AS target; USE target;
        COPY FROM DATABASE db TO target (SCHEMA); DETACH db; ATTACH 'pailfs:{url}' AS source;
        COPY FROM DATABASE source TO target (DATA)
    """)
    assert writer.execute("FROM audit").fetchall() == [(1,)]


def test_copy_of_data_runs_a_trigger_that_differs_only_in_a_schema_of_its_target(attach):
    create_objects = """CREATE TABLE items (id INT); CREATE TABLE audit (id INT);
        CREATE TRIGGER log AFTER INSERT ON items FOR EACH STATEMENT INSERT INTO {}.audit SELECT 1"""
    writer = attach("writer", writer=True).execute(f"""
        {create_objects.format("db")}; INSERT INTO items VALUES (0);
        ATTACH ':memory:' AS target; USE target;
        CREATE SCHEMA archive; CREATE TABLE archive.audit (id INT);
        {create_objects.format("archive")}; COPY FROM DATABASE db TO target (DATA)
    """)
    assert writer.execute("FROM archive.audit").fetchall() == [(1,)]


def test_copy_of_a_trigger_to_an_old_format_is_refused(attach, tmp_path):
    writer = attach("writer", writer=True).execute(TRIGGERS)
    writer.execute(f"ATTACH '{tmp_path}/target.duckdb' (STORAGE_VERSION 'v1.5.0')")
    with pytest.raises(duckdb.InvalidInputException, match=r"log item.*STORAGE_VERSION"):
        writer.execute("COPY FROM DATABASE db TO target")


@pytest.mark.parametrize("key", ["app.get_key(id)", "(app.add_offset(0) + add_offset(id) - 2000)"])
def test_index_on_macros_of_two_schemas_has_the_same_keys_for_every_alias(attach, key):
    writer = attach("writer", writer=True).execute(f"""
        CREATE SCHEMA app; CREATE MACRO add_offset(id) AS id + 1000;
        CREATE MACRO app.get_key(id) AS add_offset(id);
        CREATE MACRO app.add_offset(id) AS id + 2000;
        CREATE TABLE items AS SELECT 1 AS id; CREATE UNIQUE INDEX by_key ON items ({key})
    """)
    writer.close()
    for alias in ("db", "first", "second", "third"):
        successor = attach(alias, writer=True, alias=alias)
        with pytest.raises(duckdb.ConstraintException, match="1001"):
            successor.execute("INSERT INTO items VALUES (1)")
        successor.close()


def test_index_whose_keys_depend_on_an_unused_macro_is_refused(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE MACRO get_key(id) AS 0; CREATE MACRO scale(id) AS id * 2;
        CREATE SCHEMA app; USE db.app; CREATE MACRO scale(id) AS main.scale(id) + 100;
        CREATE MACRO get_key(id) AS id + 1; CREATE TABLE items AS SELECT 1 AS id
    """)
    with pytest.raises(duckdb.BinderException, match="qualify"):
        writer.execute("CREATE UNIQUE INDEX by_key ON items (get_key(scale(id)))")
    writer.execute("CREATE UNIQUE INDEX by_key ON items (app.get_key(app.scale(id)))")
    writer.execute("DROP MACRO main.get_key").close()
    with pytest.raises(duckdb.ConstraintException, match="103"):
        attach("successor", writer=True).execute("INSERT INTO app.items VALUES (1)")


@pytest.mark.parametrize("origin", ["checkpoint", "wal", "copy"])
def test_index_of_an_old_format_protects_its_macro(attach, url, tmp_path, origin):
    statements = f"""
        CREATE MACRO get_key(name) AS lower(name); CREATE TABLE users AS SELECT 'a' AS name;
        CREATE UNIQUE INDEX by_key ON users (get_key(name));
        {"" if origin == "wal" else "CHECKPOINT"}
    """
    create_database(tmp_path / "db.duckdb", statements, "STORAGE_VERSION 'v1.5.0'")
    if origin != "copy":
        run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True)
    if origin == "copy":
        writer.execute(f"ATTACH '{tmp_path}/db.duckdb' AS source")
        writer.execute("COPY FROM DATABASE source TO db; DETACH source")
    for statement in ("CREATE OR REPLACE MACRO get_key(name) AS name", "DROP MACRO get_key"):
        with pytest.raises(duckdb.DependencyException, match="by_key"):
            writer.execute(statement)
    writer.execute("COMMENT ON MACRO get_key IS 'note'; DROP TABLE users; DROP MACRO get_key")
    check_all_clients(attach, writer, {"FROM duckdb_indexes()": []})


def test_import_ignores_the_triggers_of_an_overwritten_export(attach, tmp_path):
    export = f"EXPORT DATABASE '{tmp_path}/export'"
    writer = attach("writer", writer=True)
    writer.execute(f'{TRIGGERS}; {export}; DROP TRIGGER "log item" ON items; {export}')
    writer.execute(f"USE memory; IMPORT DATABASE '{tmp_path}/export'")
    assert fetch_row(writer, FIRE_TRIGGER) == (["it's; new"],)


@pytest.mark.parametrize("ending", ["CHECKPOINT", "INSERT INTO items VALUES (2)"])
def test_index_never_uses_a_database_that_has_the_name_of_its_column(attach, url, tmp_path, ending):
    attach("writer", writer=True).execute(f"""
        CREATE MACRO get_key(id, step := 1) AS id + step; CREATE TABLE items AS SELECT 1 AS other;
        CREATE UNIQUE INDEX by_key ON items (other.get_key(other)); {ending}
    """)
    path = f"pailfs:{url}?cache_directory={tmp_path}/reader"
    client = attach("reader").execute(f"""
        USE memory; DETACH db; ATTACH ':memory:' AS other; CREATE MACRO other.get_key(id) AS -id;
        ATTACH '{path}' AS db
    """)
    assert fetch_row(client, "SELECT count(*) FROM db.items WHERE other + other = 2") == (1,)
    attach_writer = f"ATTACH '{path}&writer=true' AS writer"
    with pytest.raises(duckdb.Error, match="another alias, or attach it later"):
        client.execute(attach_writer)
    with pytest.raises(duckdb.ConstraintException):
        client.execute(f"DETACH other; {attach_writer}; INSERT INTO writer.items VALUES (1)")


@EACH_COPY_METHOD
def test_copied_trigger_uses_the_columns_and_types_of_the_target(attach, tmp_path, copy):
    """The last two operands start with the table `db`."""
    writer = attach("writer", writer=True).execute(f"""
        CREATE TYPE code AS INT; CREATE TABLE items (id INT); CREATE TABLE audit (id INT);
        CREATE TABLE db AS SELECT {{id: 10}} AS main, {{part: {{id: 100}}}} AS nested;
        CREATE TRIGGER log AFTER INSERT ON items FOR EACH STATEMENT INSERT INTO audit
        SELECT db.main.items.id + 1::db.code + ([1]::db.main.code[])[1]
            + db.main.id + db.nested.part.id FROM db.main.items, db.main.db;
        ATTACH ':memory:' AS target; USE target; {copy.format(tmp_path / "export")};
        DETACH db; INSERT INTO items VALUES (7)
    """)
    assert writer.execute("FROM audit").fetchall() == [(119,)]
