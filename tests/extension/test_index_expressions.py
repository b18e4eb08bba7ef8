"""Every process computes the same keys for an index, whatever its alias and its settings."""

import duckdb
import pytest

from e2e.commands import create_database, run_successfully
from extension.attachments import create_attach_function, fetch_row, wait_for_writer  # noqa: F401

CREATE_OBJECTS = """
    CREATE SCHEMA app; CREATE SCHEMA util; CREATE TABLE app.users (name VARCHAR);
    CREATE MACRO main.get_key(name) AS upper(name);
"""
# The statements before the index, and its expression. Each gives 'ab' and 'AB' one key.
INDEXES = {
    "list_sort": ("", "list_sort(string_split(lower(name), ''))::VARCHAR"),
    "macro_in_main": ("", "get_key(name)"),
    "shadowing_macro": ("USE db.app; CREATE MACRO get_key(name) AS lower(name)", "get_key(name)"),
    "shadowed_macro": ("CREATE MACRO app.get_key(name) AS name", "get_key(name)"),
    "search_path": (
        "SET search_path = 'db.util'; CREATE MACRO get_key(name) AS lower(name)",
        "get_key(name)",
    ),
    "qualified_macro": ("CREATE MACRO util.normalize(name) AS lower(name)", "util.normalize(name)"),
    "type": ("USE db.app; CREATE TYPE code AS ENUM ('ab', 'cd')", "lower(name)::code"),
}


def check_unique_key(writer, name):
    with pytest.raises(duckdb.ConstraintException):
        writer.execute("INSERT INTO app.users VALUES (?)", [name])


@pytest.mark.parametrize("case", INDEXES)
def test_unique_index_outlives_its_session(attach, case):
    statements, expression = INDEXES[case]
    writer = attach("writer", writer=True).execute(CREATE_OBJECTS)
    reader = attach("reader")
    with writer.cursor() as session:
        session.execute(f"""
            USE db; BEGIN; {statements};
            CREATE UNIQUE INDEX users_key ON app.users (({expression})); COMMIT
        """)
    writer.execute("INSERT INTO app.users VALUES ('ab'); CHECKPOINT")
    writer.execute("INSERT INTO app.users VALUES ('cd')")
    check_unique_key(writer, "AB")
    wait_for_writer(reader, writer)
    assert fetch_row(reader, "SELECT list(name) FROM app.users") == (["ab", "cd"],)
    successor = attach("successor", writer=True, alias="other", config={"default_order": "DESC"})
    check_unique_key(successor, "AB")
    check_unique_key(successor, "CD")


@pytest.mark.parametrize(
    ("statements", "expression", "cause"),
    [
        ("CREATE TEMP MACRO get_key(name) AS name", "get_key(name)", "search path"),
        ("CREATE TEMP MACRO copy_name(name) AS name", "copy_name(name)", "copy_name"),
        ("CREATE MACRO memory.copy_name(name) AS name", "memory.copy_name(name)", "memory"),
        ("SET SESSION default_order = 'DESC'", "list_sort([name, 'm'])[1]", "setting"),
        ("SET GLOBAL default_collation = 'nocase'", "list_sort([name, 'm'])[1]", "setting"),
        ("", "db.main.get_key(name)", "alias"),
        ("", "lower(db.app.users.name)", "alias"),
        ("CREATE TYPE code AS ENUM ('ab')", "name::db.main.code", "alias"),
        ("CREATE MACRO wrap_key(name) AS db.get_key(name)", "wrap_key(name)", "alias"),
    ],
)
def test_index_that_depends_on_its_session_is_refused(attach, statements, expression, cause):
    writer = attach("writer", writer=True).execute(f"{CREATE_OBJECTS} {statements}")
    with pytest.raises(duckdb.BinderException, match=f"could not compute the keys.*{cause}"):
        writer.execute(f"CREATE INDEX users_key ON app.users (({expression}))")
    writer.execute("CREATE INDEX users_key ON app.users (name)")
    assert fetch_row(writer, "SELECT count(*) FROM duckdb_indexes()") == (1,)


CREATE_INDEX = "CREATE UNIQUE INDEX users_key ON app.users (({}))"
SHADOW_LOWER = "CREATE MACRO main.lower(name) AS upper(name)"
SHADOWED = "would change the keys of index .*users_key"


@pytest.mark.parametrize("storage_version", ["v0.10.2", "v2.0.0"])
@pytest.mark.parametrize(
    ("expression", "statement"),
    [
        ("lower(name)", SHADOW_LOWER),
        ("lower(name)", "CREATE MACRO app.lower(name, extra) AS name"),
        ("fold_case(name)", SHADOW_LOWER),
    ],
    ids=["direct", "other_arity", "inside_macro"],
)
def test_macro_cannot_shadow_a_name_of_an_index(attach, storage_version, expression, statement):
    with attach("writer", writer=True, clause=f"(STORAGE_VERSION '{storage_version}')") as writer:
        writer.execute(f"""
            {CREATE_OBJECTS} CREATE MACRO fold_case(name) AS lower(name);
            {CREATE_INDEX.format(expression)}; INSERT INTO app.users VALUES ('ab')
        """)
    writer = attach("writer", writer=True, alias="other")
    with pytest.raises(duckdb.TransactionException, match=SHADOWED):
        writer.execute(statement)
    writer.execute("CREATE MACRO util.lower(name) AS name; CREATE MACRO unused(name) AS name")
    successor = attach("successor", writer=True)
    check_unique_key(successor, "AB")
    successor.execute(f"BEGIN; DROP INDEX app.users_key; {statement}; COMMIT")


def test_new_index_cannot_commit_once_a_macro_shadows_its_name(attach):
    writer = attach("writer", writer=True).execute(CREATE_OBJECTS)
    create_index = CREATE_INDEX.format("lower(name)")
    with pytest.raises(duckdb.TransactionException, match=SHADOWED):
        writer.execute(f"BEGIN; {create_index}; {SHADOW_LOWER}; COMMIT")

    writer.execute("BEGIN; FROM app.users").fetchall()
    writer.cursor().execute(f"USE db; {SHADOW_LOWER}")
    with pytest.raises(duckdb.TransactionException, match=SHADOWED):
        writer.execute(f"{create_index}; COMMIT")
    assert fetch_row(writer, "SELECT count(*) FROM duckdb_indexes()") == (0,)


@pytest.mark.parametrize(
    ("expression", "alteration"),
    [
        ("users.id", "ADD COLUMN id INT"),
        ("users.id + 1", "ADD COLUMN id TEXT"),
        ("hash(users.id, user)", "ADD COLUMN user TEXT"),
    ],
)
def test_alter_cannot_shadow_a_name_of_an_index(attach, expression, alteration):
    insert = "INSERT INTO app.users (users) VALUES (row(1))"
    writer = attach("writer", writer=True).execute(f"""
        CREATE SCHEMA app; CREATE TABLE app.users (users STRUCT(id INT));
        {CREATE_INDEX.format(expression)}
    """)
    with pytest.raises(duckdb.TransactionException, match=SHADOWED):
        writer.execute(f"ALTER TABLE app.users {alteration}")
    writer.execute(f"ALTER TABLE app.users ADD COLUMN other INT; {insert}")
    successor = attach("successor", writer=True)
    with pytest.raises(duckdb.ConstraintException):
        successor.execute(insert)
    with pytest.raises(duckdb.TransactionException, match=SHADOWED):
        successor.execute(f"ALTER TABLE app.users {alteration}")
    successor.execute(f"DROP INDEX app.users_key; ALTER TABLE app.users {alteration}")


def import_ambiguous_index(url, directory, default_schema, ending):
    """Each order of the two schemas uses exactly the index's dependencies."""
    statements = f"""
        CREATE SCHEMA app; CREATE MACRO main.get_key(id) AS id % 10;
        CREATE MACRO app.get_key(id) AS 100 + id; CREATE TABLE app.items AS SELECT 1 AS id;
        USE db.{default_schema}; CREATE UNIQUE INDEX by_key
        ON app.items ((main.get_key(0) + app.get_key(0) + get_key(id))); {ending}
    """
    create_database(directory / "db.duckdb", statements)
    run_successfully("import", directory / "db.duckdb", url)


@pytest.mark.parametrize("ending", ["CHECKPOINT", ""])
def test_imported_index_is_not_rebuilt_with_another_macro_of_its_name(
    attach, url, tmp_path, ending
):
    import_ambiguous_index(url, tmp_path, "app", ending)
    for name in ("writer", "successor"):
        writer = attach(name, writer=True)
        with pytest.raises(duckdb.TransactionException, match=r"is not qualified.*drop it"):
            writer.execute("INSERT INTO app.items VALUES (11)")
        writer.execute(f"CREATE TABLE {name} AS FROM app.items; CHECKPOINT")
    writer.execute("""
        DROP INDEX app.by_key; CREATE UNIQUE INDEX by_key ON app.items (app.get_key(id));
        INSERT INTO app.items VALUES (11)
    """)
    assert attach("reader").execute("FROM app.items").fetchall() == [(1,), (11,)]


@pytest.mark.parametrize("ending", ["CHECKPOINT", ""])
def test_imported_index_with_an_ambiguous_name_is_refused_although_its_keys_match(
    attach, url, tmp_path, ending
):
    """Both meanings of `get_key` give the stored keys, since the table is empty."""
    statements = f"""
        CREATE MACRO get_key(id) AS -id; CREATE SCHEMA app; USE db.app;
        CREATE MACRO get_key(id) AS 2 * id; CREATE TABLE items (id INT);
        CREATE UNIQUE INDEX by_key ON items ((main.get_key(id) + app.get_key(id) + get_key(id)));
        {ending}
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    for name in ("writer", "successor"):
        with pytest.raises(duckdb.TransactionException, match=r"is not qualified.*drop it"):
            attach(name, writer=True).execute("INSERT INTO app.items VALUES (1)")


def test_own_index_with_an_ambiguous_name_stays_usable(attach):
    attach("writer", writer=True).execute("""
        CREATE SCHEMA app; CREATE MACRO main.get_key(id) AS id % 10;
        CREATE MACRO app.get_key(id) AS 100 + id; CREATE TABLE app.items AS SELECT 1 AS id;
        CREATE UNIQUE INDEX by_key ON app.items ((main.get_key(0) + app.get_key(0) + get_key(id)))
    """)
    successor = attach("successor", writer=True).execute("INSERT INTO app.items VALUES (2)")
    with pytest.raises(duckdb.ConstraintException):
        successor.execute("INSERT INTO app.items VALUES (11)")


@pytest.mark.parametrize("parameters", ["id", "id, step"], ids=["other_keys", "failed_binding"])
def test_macro_cannot_reorder_the_schemas_of_an_index(attach, parameters):
    """Only an overload that the index does not use calls `pad` without its schema."""
    writer = attach("writer", writer=True).execute(f"""
        CREATE SCHEMA app; SET search_path = 'db.main,db.app';
        CREATE MACRO main.scale(id) AS id * 2; CREATE MACRO app.scale({parameters}) AS id + 100;
        CREATE MACRO app.pad(id) AS id + 1;
        CREATE MACRO app.get_key(id) AS app.pad(app.scale({parameters.replace("step", "1")})),
            (id, step) AS pad(id) + step;
        CREATE TABLE app.users AS SELECT 1 AS id; {CREATE_INDEX.format("get_key(scale(id))")}
    """)
    writer.execute("CREATE MACRO main.pad(id) AS 0")
    check_unique_key(attach("successor", writer=True), 1)


CREATE_METHODS = """
    CREATE MACRO get_key(id, step := 100) AS id + step; CREATE MACRO negate(id) AS -id;
    CREATE MACRO wrap_key(code) AS code.get_key(code); CREATE TABLE items AS SELECT 1 AS code
"""
EACH_METHOD_CALL = pytest.mark.parametrize("key", ["code.get_key(code)", "abs(wrap_key(code))"])


@EACH_METHOD_CALL
@pytest.mark.parametrize("ending", ["CHECKPOINT", "INSERT INTO items VALUES (2)"])
def test_writer_is_refused_under_an_alias_that_changes_a_method_call(attach, key, ending):
    attach("writer", writer=True).execute(
        f"{CREATE_METHODS}; CREATE UNIQUE INDEX by_key ON items ({key}); {ending}"
    )
    assert fetch_row(attach("reader", alias="code"), f"FROM items WHERE {key} = 101") == (1,)
    with pytest.raises(duckdb.Error, match="attach the volume under another alias"):
        attach("refused", writer=True, alias="code")
    successor = attach("successor", writer=True)
    with pytest.raises(duckdb.ConstraintException):
        successor.execute("INSERT INTO items VALUES (1)")
    successor.execute(
        "DROP INDEX by_key; CREATE UNIQUE INDEX by_key ON items (get_key(code, code))"
    )
    with pytest.raises(duckdb.ConstraintException):
        attach("last", writer=True, alias="code").execute("INSERT INTO items VALUES (1)")


@EACH_METHOD_CALL
def test_new_index_can_contain_the_alias_only_if_it_is_no_method_call(attach, key):
    writer = attach("writer", writer=True, alias="code").execute(CREATE_METHODS)
    with pytest.raises(duckdb.BinderException, match="contains the database's alias"):
        writer.execute(f"CREATE UNIQUE INDEX by_key ON items ({key})")
    writer.execute("CREATE UNIQUE INDEX by_key ON items (code.negate(code))")
    with pytest.raises(duckdb.ConstraintException):
        attach("successor", writer=True, alias="code").execute("INSERT INTO items VALUES (1)")
