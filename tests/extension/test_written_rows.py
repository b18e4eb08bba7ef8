"""A statement changes each row once, and stores only exact values that can be read again."""

import duckdb
import pytest

from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function, fetch_row  # noqa: F401


@pytest.mark.parametrize("value", ["{}", "[{}]"], ids=["in_place", "replaced"])
@pytest.mark.parametrize("key", ["", "PRIMARY KEY"])
def test_merge_applies_one_action_to_a_row_with_two_matches(attach, value, key):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE stock (id INT {key}, amount INT{value.format("")});
        INSERT INTO stock SELECT range, {value.format(0)} FROM range(5000);
        BEGIN; INSERT INTO stock SELECT range, {value.format(0)} FROM range(5000, 10000)
    """)
    actions = writer.execute(f"""
        MERGE INTO stock USING (
            SELECT range // 2 AS id, [0, 5, 5, 0, 0, 0, 5, 5][range % 8 + 1] AS change
            FROM range(20000)
        ) USING (id)
        WHEN MATCHED AND change = 0 THEN DELETE
        WHEN MATCHED THEN UPDATE SET amount = {value.format("change")}
        RETURNING id, merge_action
    """).fetchall()
    writer.execute("COMMIT")
    assert sorted(row_id for row_id, _ in actions) == list(range(10_000))
    updated_ids = sorted((row_id,) for row_id, action in actions if action == "UPDATE")
    check_all_clients(attach, writer, {"SELECT id FROM stock ORDER BY id": updated_ids})


def test_nans_keep_their_signs_under_every_compression(attach):
    writer, answers = attach("writer", writer=True), {}
    nans = "CASE range % 4 WHEN 0 THEN 'nan' WHEN 1 THEN NULL ELSE '-nan' END"
    for method in ["auto", "uncompressed", "rle", "alp", "alprd"]:
        clause = "" if method == "auto" else f"USING COMPRESSION {method}"
        # The first INSERT is a bulk load, which compresses its rows before any checkpoint.
        for row_count in [250_000, 4]:
            table = f"{method}_{row_count}"
            writer.execute(f"""
                CREATE TABLE {table} (a DOUBLE {clause}, b FLOAT {clause}, c DOUBLE[], d DOUBLE);
                INSERT INTO {table} SELECT {nans}, {nans}, [{nans}], '-nan' FROM range({row_count})
            """)
            counts = ", ".join(f"count_if(signbit({name}))" for name in ["a", "b", "c[1]", "d"])
            answers[f"SELECT {counts} FROM {table}"] = [(*[row_count // 2] * 3, row_count)]
            answers[f"SELECT isnan(min(a)), isnan(min(d)) FROM {table}"] = [(True, True)]
            for condition in ["signbit(d)", "d::TEXT = '-nan'"]:
                answers[f"SELECT count(*) FROM {table} WHERE {condition}"] = [(row_count,)]
    check_all_clients(attach, writer, answers)


@pytest.mark.parametrize(
    ("options", "repetitions"),
    [
        ("BLOCK_SIZE 16384", 512),
        ("ENCRYPTION_KEY 'secret', ROW_GROUP_SIZE 81920", 9000),
        ("ENCRYPTION_KEY 'secret'", 9000),
    ],
    ids=["small_blocks", "encrypted", "encrypted_default_row_groups"],
)
def test_transaction_reads_the_long_strings_of_its_bulk_load(attach, options, repetitions):
    arguments = {"clause": f"({options})", "config": {"force_mbedtls_unsafe": "true"}}
    note = f"if(id IN (0, 409599, 614399), repeat(md5(id::TEXT), {repetitions}), NULL)"
    writer = attach("writer", writer=True, **arguments).execute(f"""
        CREATE TABLE items (id BIGINT, note TEXT, notes TEXT[], copy TEXT USING COMPRESSION zstd);
        BEGIN; INSERT INTO items SELECT range AS id, {note} AS note, [note], note FROM range(700000)
    """)
    query = f"SELECT count_if(note = {note} AND notes = [note] AND copy = note) FROM items"
    assert fetch_row(writer, query) == (3,)
    writer.execute("DELETE FROM items WHERE id = 1; COMMIT")
    assert fetch_row(attach("reader", **arguments), query) == (3,)


def test_update_fails_if_a_generated_column_would_be_unreadable(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE items (
            number INT AS (code::INT), id INT PRIMARY KEY, total TINYINT AS (number * id * factor),
            code TEXT DEFAULT 'x', factor INT
        );
        CREATE TABLE children (id INT REFERENCES items (id));
        INSERT INTO items VALUES (1, '1', 1), (2, '1', 50); INSERT INTO children VALUES (1);
        PREPARE set_code AS UPDATE items SET code = $1
    """)
    for statement in [
        "UPDATE items SET code = 'x'",
        "UPDATE items SET code = DEFAULT",
        "UPDATE items SET code = 'x' WHERE id = 2 RETURNING id",
        "UPDATE items SET factor = 64",
        "EXECUTE set_code('2')",
        "INSERT INTO items VALUES (2, '1', 1) ON CONFLICT DO UPDATE SET code = '2'",
        "MERGE INTO items USING (SELECT 2 id) USING (id) WHEN MATCHED THEN UPDATE SET code = '2'",
        "INSERT INTO items VALUES (3, '1', 1); UPDATE items SET factor = 43",
    ]:
        with pytest.raises(duckdb.ConstraintException, match="generated column"):
            writer.execute(f"BEGIN; {statement}")
        writer.execute("ROLLBACK")
    writer.execute("""
        BEGIN; INSERT INTO items VALUES (3, '1', 1);
        UPDATE items SET factor = 2; EXECUTE set_code('20'); COMMIT
    """)
    check_all_clients(attach, writer, {"SELECT total FROM items": [(40,), (80,), (120,)]})


@pytest.mark.parametrize("ending", ["CHECKPOINT; BEGIN", ""], ids=["committed", "local"])
@pytest.mark.parametrize("step", [1, 7, 500])
def test_update_of_many_rows_checks_each_with_its_own_values(attach, ending, step):
    """The generated column is valid only if `number` equals `text`, or is at least a million."""
    writer = attach("writer", writer=True, clause="(ROW_GROUP_SIZE 4096)").execute(f"""
        CREATE TABLE items (id INT, number INT, text TEXT,
            flag AS (if(number < 1e6, abs(number - text::INT) * 1000, 0)::TINYINT));
        {"" if ending else "BEGIN"}; INSERT INTO items SELECT range, 1e6, 0 FROM range(3000);
        INSERT INTO items SELECT range, 1e6, range FROM range(3000, 20000);
        DELETE FROM items WHERE id % 11 = 0; {ending}; UPDATE items SET text = id WHERE id < 3000
    """)
    update = f"""
        UPDATE items SET number = {{}} FROM (FROM range(0, 20000, {step}) ORDER BY hash(range))
        WHERE id = range
    """
    writer.execute(update.format("id"))
    with pytest.raises(duckdb.ConstraintException, match="generated column"):
        writer.execute(update.format("id + (id = 17500)::INT"))


def test_insert_ignores_only_rows_that_conflict_with_a_stored_one(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (one AS (1), id INT PRIMARY KEY, a TEXT, b INT, UNIQUE (a, b));
        CREATE TABLE batch AS SELECT hash(range) % 3000 AS id, (hash(-range) % 50)::TEXT AS a,
            nullif(hash(range, 1) % 50, 0) AS b FROM range(5000);
        PREPARE load AS WITH source AS (FROM batch LIMIT $1)
        INSERT OR IGNORE INTO users FROM source RETURNING id
    """)
    returned_count = sum(len(writer.execute(f"EXECUTE load({n})").fetchall()) for n in (500, 1000))
    assert fetch_row(writer, "SELECT count(*) FROM users") == (returned_count,)
    writer.execute("INSERT INTO users BY NAME FROM batch ON CONFLICT DO NOTHING")
    dropped_rows = "FROM batch ANTI JOIN users USING (id) ANTI JOIN users AS other USING (a, b)"
    distinct_source = "SELECT DISTINCT ON (range // 2) range, 'a', NULL FROM range(4000, 4004)"
    assert fetch_row(writer, f"INSERT OR IGNORE INTO users {distinct_source}") == (2,)
    check_all_clients(attach, writer, {dropped_rows: []})


@pytest.mark.parametrize(
    "statement",
    [
        "WITH added AS ({insert} RETURNING id) FROM added",
        "EXPLAIN ANALYZE {insert}",
        "CREATE TRIGGER log AFTER INSERT ON users FOR EACH STATEMENT DELETE FROM loads; {insert}",
        "CREATE TRIGGER copy AFTER DELETE ON loads FOR EACH STATEMENT {insert}; DELETE FROM loads",
    ],
    ids=["cte", "explain", "table_with_trigger", "trigger_body"],
)
def test_nested_insert_ignores_only_conflicting_rows(attach, statement):
    """Each new row shares its code only with a source row whose id exists."""
    insert = "INSERT OR IGNORE INTO users SELECT range, 1 + range // 4 FROM range(0, 400, 2)"
    writer = attach("writer", writer=True, config={"threads": 1}).execute(f"""
        CREATE TABLE users (id INT PRIMARY KEY, code INT UNIQUE); CREATE TABLE loads (id INT);
        INSERT INTO users SELECT range, -range FROM range(0, 400, 4);
        {statement.format(insert=insert)}
    """)
    assert fetch_row(writer, "SELECT count(*) FROM users") == (200,)


@pytest.mark.parametrize(
    ("setting", "collation", "row_count"),
    [("", "COLLATE NOCASE", 200), ("nocase", "", 300)],
    ids=["column", "session"],
)
def test_insert_ignores_only_rows_whose_collated_key_conflicts(
    attach, setting, collation, row_count
):
    writer = attach("writer", writer=True, config={"threads": 1}).execute(f"""
        CREATE TABLE users (id INT PRIMARY KEY, name TEXT {collation} UNIQUE);
        INSERT INTO users SELECT range, 'old' || range FROM range(0, 400, 4);
        SET default_collation = '{setting}';
        INSERT OR IGNORE INTO users
        SELECT range, if(range % 2, 'A', 'a') || range // 4 FROM range(400)
    """)
    assert fetch_row(writer, "SELECT count(*) FROM users") == (row_count,)


def test_insert_counts_and_keeps_the_first_of_conflicting_rows(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (id INT UNIQUE, code INT UNIQUE); INSERT INTO users VALUES (0, 0);
        PREPARE load AS INSERT OR IGNORE INTO users VALUES (0, 1), (1, 1), (1, 1), (1, 2), (2, 1),
            (NULL, 3), (3, NULL), (NULL, NULL), (NULL, NULL)
    """)
    assert [fetch_row(writer, "EXECUTE load") for _ in range(2)] == [(5,), (2,)]
    rows = writer.execute("FROM users WHERE coalesce(id, code) > 0 ORDER BY id").fetchall()
    assert rows == [(1, 1), (3, None), (None, 3)]


def test_insert_compares_a_repeated_source_row_with_the_table_once(attach):
    """That join is a nested loop. The cast above it fails for each repetition of a key."""
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (id INT PRIMARY KEY, code INT UNIQUE, amount INT);
        INSERT OR IGNORE INTO users
        SELECT range % 10, range % 10, if(range < 10, '1', 'x') FROM range(5000)
    """)
    assert fetch_row(writer, "SELECT sum(amount) FROM users") == (10,)


@pytest.mark.parametrize(
    "key", ["nullif(email, '')", "(CASE WHEN team > 0 THEN email END)", "team, nullif(email, '')"]
)
@pytest.mark.parametrize(
    ("constraint", "action", "name"),
    [
        ("", "DO NOTHING", "cid"),
        ("UNIQUE", "DO NOTHING", "cid"),
        ("", "DO UPDATE SET name = excluded.name", "fay"),
        ("UNIQUE", "({columns}) DO UPDATE SET name = excluded.name", "fay"),
    ],
    ids=["ignore", "ignore_with_two_keys", "update", "update_with_target"],
)
def test_row_whose_index_expression_is_null_conflicts_with_none(
    attach, key, constraint, action, name
):
    action = action.format(columns="team, email" if "team" in key else "email")
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE users (one AS (1), name TEXT {constraint}, email TEXT NOT NULL, team INT);
        CREATE UNIQUE INDEX by_email ON users ({key});
        INSERT INTO users VALUES ('ann', '', 0), ('bob', '', 0), ('cid', 'c', 1);
        INSERT INTO users BY NAME FROM (
            VALUES (0, '', 'dan'), (0, '', 'eve'), (1, 'c', 'fay'), (1, 'g', 'gus'), (1, 'g', 'hal')
        ) AS source(team, email, name) ON CONFLICT {action}
    """)
    [names] = fetch_row(writer, "SELECT list(name ORDER BY name) FROM users")
    assert names == sorted(["ann", "bob", name, "dan", "eve", "gus"])


def test_merge_matches_rows_whose_index_expression_is_null(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users AS SELECT '' AS email, 'ann' AS name;
        CREATE UNIQUE INDEX by_email ON users (nullif(email, ''));
        MERGE INTO users USING (SELECT DISTINCT ON (email) '' AS email, 'bob' AS name) USING (email)
        WHEN MATCHED THEN UPDATE WHEN NOT MATCHED THEN INSERT
    """)
    assert writer.execute("FROM users").fetchall() == [("", "bob")]


def test_merge_keeps_its_own_distinct_clauses(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (id INT PRIMARY KEY, code INT UNIQUE);
        MERGE INTO users USING (
            SELECT DISTINCT ON (id // 4) * FROM (
                SELECT DISTINCT ON (id // 2) range AS id, range AS code FROM range(8)
            )
        ) AS excluded ON users.id = excluded.id OR users.code = excluded.code
        WHEN NOT MATCHED THEN INSERT
    """)
    assert fetch_row(writer, "SELECT count(*) FROM users") == (2,)


def test_reader_refuses_a_sequence_value_as_an_argument(attach):
    attach("writer", writer=True).execute("CREATE SEQUENCE ids")
    reader = attach("reader").execute("PREPARE lookup AS SELECT $1")
    for statement in [
        "EXECUTE lookup({})",
        "FROM range({})",
        "SET VARIABLE id = {}",
        "SET threads = {}",
        "PRAGMA table_info({}::TEXT)",
    ]:
        with pytest.raises(duckdb.Error, match="read-only mode"):
            reader.execute(statement.format("nextval('ids')")).fetchall()
    assert fetch_row(reader, "SELECT last_value FROM duckdb_sequences()") == (None,)


def test_writing_cte_before_a_pivot_never_runs_twice(attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE sales (year INT, amount INT)")
    cte = "WITH added AS (INSERT INTO sales VALUES (2027, 5) RETURNING *)"
    for query in ["PIVOT added ON year", "FROM (PIVOT sales ON year)"]:
        with pytest.raises(duckdb.BinderException, match="list them"):
            writer.execute(f"{cte} {query}")
    assert fetch_row(writer, f"{cte} PIVOT added ON year IN (2027) USING sum(amount)") == (5,)
    writer.execute("INSERT INTO sales (amount) PIVOT sales ON year USING sum(amount)")
    assert writer.execute("FROM sales").fetchall() == [(2027, 5), (None, 5)]


@pytest.mark.parametrize(
    ("first", "second"),
    [
        ("DELETE FROM items", "INSERT OR REPLACE INTO items VALUES (1, 2)"),
        ("DELETE FROM items", "INSERT OR REPLACE INTO items VALUES (1, 1)"),
        ("INSERT INTO items VALUES (2, 1)", "INSERT INTO items VALUES (2, 2)"),
    ],
    ids=["replacement", "equal_replacement", "duplicate"],
)
def test_conflict_on_a_key_says_to_repeat_the_transaction(attach, first, second):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items (id INT PRIMARY KEY, a INT); INSERT INTO items SELECT 1, 1")
    cursor = writer.cursor().execute(f"USE db; BEGIN; {second}")
    writer.execute(first)
    with pytest.raises(duckdb.Error, match=r"conflict.*repeat this transaction"):
        cursor.execute("COMMIT")
