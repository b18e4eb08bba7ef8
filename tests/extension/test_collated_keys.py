"""A unique key follows its COLLATE, and a volume that already has duplicates stays writable."""

import duckdb
import pytest

from e2e.commands import create_database, run_successfully
from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

NAMES = "SELECT name FROM users ORDER BY encode(name)"


def check_refusal(connection, statements):
    with pytest.raises(duckdb.Error, match=r"Duplicate key .* its collation makes it equal to"):
        connection.execute(statements)


@pytest.mark.parametrize(
    ("definition", "duplicate"),
    [
        ("(name TEXT COLLATE NOCASE PRIMARY KEY, team INT)", "A"),
        ("(one AS (1), name TEXT COLLATE NOACCENT, team INT, UNIQUE (team, name))", "á"),
        ("(name TEXT COLLATE NOCASE.de UNIQUE, team INT)", "A"),
        (
            "(name TEXT COLLATE NOCASE, team INT); CREATE UNIQUE INDEX by_name ON users (name)",
            "A",
        ),
    ],
    ids=["primary_key", "two_columns", "icu", "index"],
)
def test_commit_refuses_a_key_that_its_collation_makes_a_duplicate(attach, definition, duplicate):
    insert = f"INSERT INTO users VALUES ('{duplicate}', 1)"
    writer = attach("first", writer=True).execute(f"CREATE TABLE users {definition}")
    check_refusal(writer, f"{insert}, ('a', 1)")
    writer.execute("INSERT INTO users VALUES ('a', 1), ('b', 1)")
    check_refusal(writer, insert)
    check_refusal(writer, f"UPDATE users SET name = '{duplicate}' WHERE name = 'b'")
    check_refusal(writer, f"BEGIN; CREATE MACRO get_one() AS 1; {insert}; COMMIT")
    writer = attach("second", writer=True)
    check_refusal(writer, insert)
    writer.execute(f"UPDATE users SET name = '{duplicate}' WHERE name = 'a'")
    writer.execute("DELETE FROM users; INSERT INTO users VALUES ('a', 1)")
    writer.execute(f"BEGIN; {insert}; DELETE FROM users WHERE encode(name) <> 'a'; COMMIT")
    check_all_clients(attach, writer, {NAMES: [("a",)]})


def test_later_of_two_overlapping_commits_is_refused(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (name TEXT COLLATE NOCASE PRIMARY KEY);
        BEGIN; INSERT OR IGNORE INTO users VALUES ('A')
    """)
    writer.cursor().execute("INSERT INTO db.users VALUES ('a')")
    check_refusal(writer, "COMMIT")
    assert writer.execute(NAMES).fetchall() == [("a",)]


def test_keys_that_differ_or_have_a_null_are_accepted(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (name TEXT COLLATE NOCASE, team TEXT, UNIQUE (name, team));
        CREATE INDEX by_name ON users (name); SET default_collation = 'nocase';
        INSERT INTO users VALUES ('a', 'x'), ('A', 'X'), ('a', NULL), ('A', NULL);
        INSERT INTO users SELECT 'user' || range, 'x' FROM range(130_000)
    """)
    check_refusal(writer, "INSERT INTO users VALUES ('USER129999', 'x')")
    assert fetch_row(writer, "SELECT count(*) FROM users") == (130_004,)


@pytest.mark.parametrize(
    "statement",
    ["CREATE UNIQUE INDEX by_name ON users (name)", "ALTER TABLE users ADD PRIMARY KEY (name)"],
    ids=["index", "constraint"],
)
def test_new_key_is_refused_until_its_duplicates_are_deleted(attach, statement):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (name TEXT COLLATE NOCASE NOT NULL);
        INSERT INTO users VALUES ('a'), ('A')
    """)
    check_refusal(writer, statement)
    writer.execute(f"DELETE FROM users WHERE rowid = 1; {statement}")
    check_refusal(writer, "INSERT INTO users VALUES ('A')")
    check_all_clients(attach, writer, {NAMES: [("a",)]})


def test_key_is_enforced_while_its_hashes_exceed_their_share_of_memory(attach):
    """An eighth of the lower limit holds 312,500 keys. The last limit starts a second cache."""
    writer = attach("writer", writer=True, config={"memory_limit": "40MB"}).execute("""
        CREATE TABLE users (name TEXT COLLATE NOCASE);
        INSERT INTO users SELECT 'u' || range FROM range(320_000) UNION ALL SELECT 'U7'
    """)
    create_index = "CREATE UNIQUE INDEX by_name ON users (name)"
    check_refusal(writer, create_index)
    writer.execute("SET memory_limit = '1GB'; DELETE FROM users WHERE encode(name) = 'U7'")
    writer.execute(f"{create_index}; INSERT INTO users VALUES ('a'); CHECKPOINT")
    for limit, name in (("40MB", "b"), ("1GB", "c")):
        writer.execute(f"SET memory_limit = '{limit}'; INSERT INTO users VALUES ('{name}')")
        for values in ("('U319999')", "('B')", "('x'), ('X')"):
            check_refusal(writer, f"INSERT INTO users VALUES {values}")


def test_stored_duplicates_can_be_replaced_and_not_extended(attach, url, tmp_path):
    """DuckDB executes the UPDATE of a list as a delete and an insert."""
    statements = """
        CREATE TABLE users (name TEXT COLLATE NOCASE PRIMARY KEY, teams INT[]);
        INSERT INTO users VALUES ('ab', []), ('AB', [])
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True)
    writer.execute("UPDATE users SET teams = [1]; INSERT INTO users VALUES ('c', [])")
    check_refusal(writer, "INSERT INTO users VALUES ('Ab', [])")
    check_all_clients(attach, writer, {NAMES: [("AB",), ("ab",), ("c",)]})


@pytest.mark.parametrize("setting", ["nocase", "nocase.noaccent", "nocase.de"])
@pytest.mark.parametrize(
    "statement",
    [
        "INSERT OR REPLACE INTO users {rows}",
        "INSERT INTO users {rows} ON CONFLICT (name) DO UPDATE SET amount = excluded.amount",
        "PREPARE load AS INSERT OR REPLACE INTO users {rows}; EXECUTE load",
        "WITH load AS (INSERT OR REPLACE INTO users {rows}) SELECT 1",
        "INSERT OR REPLACE INTO users BY NAME FROM ({rows}) new (name, amount) WHERE 'x' = 'X'",
    ],
    ids=["replace", "conflict_target", "prepared", "cte", "by_name"],
)
@pytest.mark.parametrize("key", ["UNIQUE", "PRIMARY KEY"])
def test_upsert_under_a_default_collation_changes_only_the_row_of_its_key(
    attach, setting, statement, key
):
    writer = attach("writer", writer=True).execute(f"""
        SET default_collation = '{setting}'; CREATE TABLE users (name TEXT {key}, amount INT);
        INSERT INTO users SELECT unnest(['a', 'A', 'b', 'B', 'c']), 0
    """)
    rows = "VALUES ('a', 1), ('b', 2), ('B', 3), ('C', 4)"
    writer.execute(statement.format(rows=rows)).fetchall()
    expected = [("A", 0), ("B", 3), ("C", 4), ("a", 1), ("b", 2), ("c", 0)]
    assert sorted(writer.execute("FROM users").fetchall()) == expected


@pytest.mark.parametrize("other_key", ["", "UNIQUE"])
def test_conflict_under_a_default_collation_follows_each_column(attach, other_key):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE users (
            name TEXT COLLATE NOACCENT, team TEXT, id INT {other_key}, PRIMARY KEY (name, team));
        SET default_collation = 'nocase'; INSERT INTO users VALUES ('a', 'x', 0);
        INSERT OR IGNORE INTO users
        VALUES ('á', 'x', 1), ('A', 'x', 2), ('a', 'X', 3), ('b', 'y', 4), ('b', 'Y', 5)
    """)
    assert fetch_row(writer, "SELECT list(id ORDER BY id) FROM users") == ([0, 2, 3, 4, 5],)


@pytest.mark.parametrize("action", ["REPLACE", "IGNORE"])
@pytest.mark.parametrize("definition", ["ENUM ('eu', 'us')", "TEXT"])
def test_upsert_with_a_key_of_a_named_type_ignores_the_default_collation(
    attach, definition, action
):
    writer = attach("writer", writer=True).execute(f"""
        SET default_collation = 'nocase'; CREATE TYPE region_code AS {definition};
        CREATE TABLE users (region region_code, name TEXT, amount INT, PRIMARY KEY (region, name));
        INSERT INTO users VALUES ('eu', 'a', 1); CREATE TABLE staged AS SELECT 'eu', 'A', 2;
        INSERT OR {action} INTO users FROM staged
    """)
    assert fetch_row(writer, "SELECT list(amount ORDER BY amount) FROM users") == ([1, 2],)


@pytest.mark.parametrize("key", ["['{}']", "{{name: '{}'}}"])
def test_triggered_merge_on_a_nested_key_follows_the_default_collation(attach, key):
    writer = attach("writer", writer=True).execute(f"""
        SET default_collation = 'nocase'; CREATE TABLE loads (id INT);
        CREATE TABLE users AS SELECT {key.format("A")} AS id, 0 AS amount;
        CREATE TABLE staged AS SELECT {key.format("a")} AS id, 1 AS amount;
        CREATE TRIGGER apply_load AFTER INSERT ON loads FOR EACH STATEMENT
        MERGE INTO users USING (SELECT DISTINCT ON (id) * FROM staged) source USING (id)
        WHEN MATCHED THEN UPDATE SET amount = 1 WHEN NOT MATCHED THEN INSERT;
        INSERT INTO loads VALUES (1)
    """)
    assert writer.execute("SELECT amount FROM users").fetchall() == [(1,)]


@pytest.mark.parametrize("columns", ["name, amount", "*"])
@pytest.mark.parametrize(
    "statement",
    [
        "{}",
        "{} VALUES (new.name, ?)",
        """CREATE TABLE loads (id INT);
        CREATE TRIGGER apply_load AFTER INSERT ON loads FOR EACH STATEMENT {};
        INSERT INTO loads VALUES (1)""",
    ],
    ids=["plain", "prepared", "trigger"],
)
def test_merge_follows_the_default_collation(attach, statement, columns):
    writer = attach("writer", writer=True).execute("""
        SET default_collation = 'nocase'; CREATE TABLE users (name TEXT PRIMARY KEY, amount INT);
        INSERT INTO users VALUES ('A', 0); CREATE TABLE new_users AS SELECT 'a' AS name, 1 AS amount
    """)
    merge = f"""MERGE INTO users USING (SELECT DISTINCT ON (name) {columns} FROM new_users) new
        USING (name) WHEN MATCHED THEN UPDATE SET amount = 1 WHEN NOT MATCHED THEN INSERT"""
    if "?" in statement:
        writer.executemany(statement.format(merge), [[2], [3]])
    else:
        writer.execute(statement.format(merge))
    assert writer.execute("FROM users").fetchall() == [("A", 1)]


@pytest.mark.parametrize("definition", ["ENUM ('m', 'M', 'g', 'G')", "TEXT"])
@pytest.mark.parametrize(("action", "other_key"), [("REPLACE", ""), ("IGNORE", "UNIQUE")])
def test_upsert_ignores_the_collation_of_its_source(attach, definition, action, other_key):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TYPE unit AS {definition};
        CREATE TABLE units (name unit PRIMARY KEY, id INT {other_key});
        INSERT INTO units VALUES ('M', 1); CREATE TABLE staged (name TEXT COLLATE NOCASE, id INT);
        INSERT INTO staged VALUES ('m', 2), ('g', 3), ('G', 4);
        INSERT OR {action} INTO units FROM staged
    """)
    assert fetch_row(writer, "SELECT list(id ORDER BY id) FROM units") == ([1, 2, 3, 4],)


@pytest.mark.parametrize(("value", "key"), [("['{}']", "id[1]"), ("{{name: '{}'}}", "id.name")])
def test_upsert_on_a_nested_column_ignores_the_default_collation(attach, value, key):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE users AS SELECT {value.format("a")} AS id, 1 AS amount;
        CREATE UNIQUE INDEX by_key ON users (({key}));
        INSERT INTO users VALUES ({value.format("A")}, 2); SET default_collation = 'nocase';
        INSERT OR REPLACE INTO users VALUES ({value.format("A")}, 3)
    """)
    assert fetch_row(writer, "SELECT list(amount ORDER BY amount) FROM users") == ([1, 3],)


@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
@pytest.mark.parametrize("targets", ["id, tag", "tag"])
def test_source_of_a_triggered_merge_follows_the_default_collation(attach, key, targets):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE users (id INT {key}, tag TEXT); CREATE TABLE loads (id INT);
        CREATE TABLE staged AS SELECT 1 AS id, unnest(['a', 'A']) AS tag;
        SET default_collation = 'nocase';
        CREATE TRIGGER apply_load AFTER INSERT ON loads FOR EACH STATEMENT
        MERGE INTO users USING (SELECT DISTINCT ON ({targets}) * FROM staged) source USING (id)
        WHEN NOT MATCHED THEN INSERT; INSERT INTO loads VALUES (1)
    """)
    assert fetch_row(writer, "SELECT count(*) FROM users") == (1,)


def test_triggered_merge_follows_the_collation_of_its_source(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (name TEXT PRIMARY KEY); INSERT INTO users VALUES ('Ann');
        CREATE TABLE staged (name TEXT COLLATE NOCASE); CREATE TABLE loads (id INT);
        INSERT INTO staged VALUES ('ann'), ('bob'), ('BOB');
        CREATE TRIGGER apply_load AFTER INSERT ON loads FOR EACH STATEMENT
        MERGE INTO users USING (SELECT DISTINCT ON (name) * FROM staged) source USING (name)
        WHEN NOT MATCHED THEN INSERT; INSERT INTO loads VALUES (1)
    """)
    assert fetch_row(writer, "SELECT list_sort(list(lower(name))) FROM users") == (["ann", "bob"],)


# The type of the column `name`, the index's keys, and two equal values whose keys differ.
EXACT_INDEXES = {
    "bytes": ("TEXT COLLATE NOCASE", "encode(name)", "'a'", "'A'"),
    "collated_result": ("TEXT COLLATE NOCASE.de", "hex(name)", "'a'", "'A'"),
    "other_collation": ("TEXT COLLATE NOCASE", "((name COLLATE C)::TEXT)", "'a'", "'A'"),
    "two_parts": ("TEXT COLLATE NOACCENT", "name, strlen(name)", "'a'", "'á'"),
    "interval": ("INTERVAL", "(name::TEXT)", "'1 day'", "'24 hours'"),
    "list": ("INTERVAL[]", "(name[1]::TEXT)", "['1 day']", "['24 hours']"),
    "zero": ("DOUBLE", "signbit(name)", "'0.0'", "'-0.0'"),
}


@pytest.mark.parametrize("case", EXACT_INDEXES)
@pytest.mark.parametrize(
    ("statement", "other_key"),
    [
        ("INSERT OR REPLACE INTO users {}", ""),
        ("PREPARE load AS INSERT OR REPLACE INTO users {}; EXECUTE load", ""),
        ("INSERT INTO users AS old {} ON CONFLICT (name) DO UPDATE SET id = excluded.id", "UNIQUE"),
        ("INSERT OR IGNORE INTO users {}", ""),
        ("INSERT OR IGNORE INTO users {}", "UNIQUE"),
    ],
    ids=["replace", "prepared", "conflict_target", "ignore", "ignore_with_two_keys"],
)
def test_upsert_keeps_an_equal_value_that_has_another_key(attach, case, statement, other_key):
    column_type, keys, first, second = EXACT_INDEXES[case]
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE users (name {column_type}, id INT {other_key});
        CREATE UNIQUE INDEX by_key ON users ({keys}); INSERT INTO users VALUES ({first}, 1)
    """)

    def run_upsert(rows):
        writer.execute(statement.format(f"VALUES {rows}"))
        return fetch_row(writer, "SELECT list(id ORDER BY id) FROM users")[0]

    assert run_upsert(f"({second}, 2)") == [1, 2]
    assert run_upsert(f"({second}, 3)") == [1, 2 if "IGNORE" in statement else 3]
    writer.execute("DELETE FROM users")
    rows = f"({first}, 1), ({second}, 2), ({second}, 2), (NULL, 3), (NULL, 4)"
    assert run_upsert(rows) == [1, 2, 3, 4]


@pytest.mark.parametrize("other_key", ["", "UNIQUE"])
@pytest.mark.parametrize(
    "keys",
    [
        ["trim(name)"],
        ["encode(lower(name))"],
        ["encode(name)", "name"],
        ["hex(name)", "trim(name)"],
    ],
    ids=str,
)
def test_upsert_matches_an_equal_value_that_has_the_same_key(attach, keys, other_key):
    writer = attach("writer", writer=True)
    writer.execute(f"CREATE TABLE users (one AS (1), name TEXT COLLATE NOCASE, id INT {other_key})")
    for index, key in enumerate(keys):
        writer.execute(f"CREATE UNIQUE INDEX by_key_{index} ON users (({key}))")
    writer.execute("""
        INSERT OR IGNORE INTO users VALUES ('a', 1), ('A', 2);
        INSERT INTO users VALUES ('A', 3) ON CONFLICT (name) DO UPDATE SET id = excluded.id;
        INSERT OR IGNORE INTO users VALUES ('A', 4)
    """)
    assert writer.execute("SELECT id FROM users").fetchall() == [(3,)]
