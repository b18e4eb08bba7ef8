"""Every process computes the same keys for an index, whatever its alias and its settings."""

import duckdb
import pytest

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
