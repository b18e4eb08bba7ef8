"""A definition reads back as it was written, or its transaction fails and the writer continues."""

import duckdb
import pytest

from e2e.commands import create_database, run_successfully
from extension.attachments import create_attach_function, fetch_row, wait_for_writer  # noqa: F401

SWAPPED = "date_diff('day', enddate := day + 7, startdate := day)"
ORDERED = "date_diff('day', startdate := day, enddate := day + 7)"
GEOMETRY = "GEOMETRY('OGC:CRS84')"
EVENTS = "CREATE TABLE events AS SELECT DATE '2027-01-02' AS day; CREATE TABLE totals (total INT)"
DEFINITIONS = [
    "VIEW plain AS SELECT {} FROM events",
    "VIEW nested AS WITH days AS (SELECT (SELECT {}) FROM events) FROM days",
    "MACRO count_days(day) AS {}",
    "MACRO list_days() AS TABLE SELECT {} FROM events",
    "TABLE checked (day DATE CHECK ({} > 0))",
    "TABLE computed (day DATE, total AS ({}))",
    "INDEX days ON events ({})",
]
PARENTS = "CREATE TABLE parents (id INT PRIMARY KEY); INSERT INTO parents VALUES (1), (2)"
CHILDREN = "CREATE TABLE children (id INT REFERENCES parents); INSERT INTO children VALUES (1)"


@pytest.fixture
def import_database(url, tmp_path):
    def import_statements(statements, storage_version="v2.0.0"):
        path = tmp_path / "local/db.duckdb"
        create_database(path, f"{statements}; CHECKPOINT", f"STORAGE_VERSION '{storage_version}'")
        run_successfully("import", path, url)

    return import_statements


@pytest.mark.parametrize("storage_version", ["v1.0.0", "v1.5.0"])
def test_old_format_refuses_only_what_it_would_change(attach, import_database, storage_version):
    import_database(EVENTS, storage_version)
    writer = attach("writer", writer=True)
    refused = [definition.format(SWAPPED) for definition in DEFINITIONS]
    refused.append(f"MACRO get_depot() AS 'POINT(4 52)'::{GEOMETRY}")
    refused.append(f"VIEW depot AS SELECT 'POINT(4 52)'::{GEOMETRY}")
    if storage_version == "v1.0.0":
        refused += [f"TABLE depots (locations {GEOMETRY}[])", f"TYPE location AS {GEOMETRY}"]
    for definition in refused:
        with pytest.raises(duckdb.TransactionException, match="storage format cannot hold"):
            writer.execute(f"CREATE {definition}")
    accepted = f"struct_pack(b := 0, a := {ORDERED}).a"
    for definition in DEFINITIONS:
        writer.execute(f"CREATE {definition.format(f'({accepted})')}")
    query = "SELECT *, count_days(DATE '2027-01-02') FROM plain, nested, list_days()"
    assert fetch_row(attach("reader"), query) == (7,) * 4
    upgraded = attach("successor", writer=True, clause="(STORAGE_VERSION 'v2.0.0')")
    upgraded.execute(f"CREATE OR REPLACE {refused[0]}")
    assert fetch_row(attach("new-reader"), query) == (7,) * 4


@pytest.mark.parametrize("default", ["0", "nextval('ids')"])
@pytest.mark.parametrize("change", ["ADD COLUMN weight INT", "RENAME TO renamed"])
@pytest.mark.parametrize("version", ["v1.0.0", "v2.0.0"])
def test_later_writers_know_the_owner_of_a_sequence(attach, default, change, version):
    attach("first", writer=True, clause=f"(STORAGE_VERSION '{version}')").execute(f"""
        CREATE SEQUENCE ids; CREATE TABLE items (id INT DEFAULT {default});
        ALTER SEQUENCE ids OWNED BY items
    """).close()
    with attach("second", writer=True, alias="other") as writer:
        with pytest.raises(duckdb.DependencyException):
            writer.execute("DROP SEQUENCE ids")
        writer.execute(f"ALTER TABLE items {change}")
    attach("third", writer=True).execute("DROP TABLE IF EXISTS items; DROP TABLE IF EXISTS renamed")
    assert fetch_row(attach("reader"), "SELECT count(*) FROM duckdb_sequences()") == (0,)


def test_storage_upgrade_keeps_the_owner_of_a_sequence(attach):
    attach("first", writer=True, clause="(STORAGE_VERSION 'v1.5.0')").execute("""
        CREATE SCHEMA "a.b"; CREATE SEQUENCE "a.b".c; CREATE SCHEMA a; CREATE SEQUENCE a."b.c";
        CREATE TABLE items (id INT); ALTER SEQUENCE "a.b".c OWNED BY main.items
    """).close()
    attach("second", writer=True, clause="(STORAGE_VERSION 'v2.0.0')").close()
    writer = attach("third", writer=True).execute("DROP TABLE items")
    assert fetch_row(writer, "SELECT sequence_name FROM duckdb_sequences()") == ("b.c",)


def test_dependency_cycle_fails_only_its_transaction(start_oracle):
    oracle = start_oracle("CREATE SEQUENCE ids; CREATE TABLE items (id INT)")
    with pytest.raises(Exception, match="would depend on itself"):
        oracle.run_steps(["ALTER SEQUENCE ids OWNED BY ids"])
    oracle.run_steps(["INSERT INTO items VALUES (nextval('ids')); CHECKPOINT"])
    assert oracle.expected['FROM "items"'] == [["1"]]


def test_parent_keeps_its_dependencies_and_takes_a_comment(attach):
    attach("first", writer=True).execute(f"""
        CREATE MACRO is_valid(id) AS id > 0;
        {PARENTS.replace("KEY", "KEY CHECK (is_valid(id))")}; {CHILDREN}
    """).close()
    writer = attach("second", writer=True)
    with pytest.raises(duckdb.DependencyException):
        writer.execute("DROP MACRO is_valid")
    writer.execute("COMMENT ON COLUMN parents.id IS 'key'; INSERT INTO parents VALUES (3)")
    query = "SELECT max(comment), max(id) FROM duckdb_columns(), parents"
    assert fetch_row(attach("reader"), query) == ("key", 3)


@pytest.mark.parametrize("drop", ["SEQUENCE ids", "MACRO is_valid"])
@pytest.mark.parametrize("is_imported", [False, True], ids=["extension", "imported"])
def test_cascade_removes_the_foreign_keys_of_a_child(attach, import_database, drop, is_imported):
    statements = f"""
        {PARENTS}; CREATE SEQUENCE ids; CREATE MACRO is_valid(id) AS id > 0;
        CREATE TABLE children (
            id INT DEFAULT nextval('ids') CHECK (is_valid(id)) REFERENCES parents);
        DROP {drop} CASCADE
    """
    import_database(statements if is_imported else EVENTS)
    writer = attach("writer", writer=True).execute("SELECT 1" if is_imported else statements)
    writer.execute("CREATE TABLE children (name VARCHAR)")
    assert fetch_row(writer, "DELETE FROM parents") == (2,)
    writer.execute("DROP TABLE parents; INSERT INTO children VALUES ('a')")
    assert fetch_row(attach("reader"), "FROM children") == ("a",)


@pytest.mark.parametrize(
    "reuse",
    [
        "SELECT 1",
        "CREATE TABLE children (id INT)",
        "CREATE TABLE children (id INT REFERENCES parents)",
    ],
    ids=["no_table", "unrelated_table", "new_child"],
)
def test_child_that_stock_duckdb_has_renamed_keeps_its_parent(attach, import_database, reuse):
    import_database(f"{PARENTS}; {CHILDREN}; ALTER TABLE children RENAME TO renamed; {reuse}")
    for name in ("first", "second"):
        writer = attach(name, writer=True)
        with pytest.raises(duckdb.ConstraintException):
            writer.execute("DELETE FROM parents WHERE id = 1")
        assert fetch_row(writer, "DELETE FROM parents WHERE id = 2") == (1,)
        writer.execute("INSERT INTO parents VALUES (2)")


def test_prepared_statement_of_a_reader_follows_a_type_and_a_macro(attach):
    definitions = (
        "CREATE OR REPLACE TYPE status AS ENUM ('{0}'); CREATE OR REPLACE MACRO name() AS '{0}'"
    )
    writer = attach("writer", writer=True).execute(definitions.format("old"))
    reader = attach("reader").execute(
        "PREPARE get_status AS SELECT enum_first(NULL::status); PREPARE get_name AS SELECT name()"
    )
    wait_for_writer(reader, writer.execute(definitions.format("new")))
    assert [fetch_row(reader, f"EXECUTE get_{name}") for name in ("status", "name")] == [
        ("new",)
    ] * 2
