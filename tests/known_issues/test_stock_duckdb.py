"""Faults that the extension prevents still occur in stock DuckDB, on a mount or on an export.

journal/bugs/faults-inside-a-stock-client.md names the script that shows each one on a local file.
"""

import os
import re
import shutil
import subprocess
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest

from e2e.commands import run_successfully
from e2e.support import count_rows
from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from known_issues.cases import Case, check_case, run_steps
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_result,
    report_matching_error,
    report_symptom_if,
)
from reports.sql_client import DUCKDB_1_5, DUCKDB_2_0_0, QueryError
from reports.test_mount_replays import LOAD_STRUCTS
from reports.test_safe_mounts import WITHOUT_WAL
from testkit.mount import REPOSITORY_ROOT

pytestmark = KNOWN_ISSUE

CREATE_VARIANTS = """
    CREATE TABLE events AS SELECT {'day': 1}::VARIANT AS payload FROM range(40_000); CHECKPOINT;
    INSERT INTO events VALUES ({'day': 2}); CHECKPOINT
"""
# The first connection's snapshot lacks the row that the second one commits.
OVERLAPPING_INSERT = [
    "CREATE TABLE items AS SELECT 1 AS id; BEGIN; FROM items",
    "INSERT INTO items VALUES (2)",
]
WRONG_WRITES = {
    "overlapping_updates": Case(
        [
            "CREATE TABLE items AS SELECT 0 AS id, [0] AS tags; BEGIN; UPDATE items SET tags = [1]",
            "UPDATE items SET id = 1",
            "COMMIT",
        ],
        "SELECT id FROM items",
        expected=1,
        symptom=0,
    ),
    "upsert_under_default_collation": Case(
        [
            """SET default_collation = 'nocase';
            CREATE TABLE users (name TEXT PRIMARY KEY, amount INT);
            INSERT INTO users VALUES ('a', 0), ('A', 0);
            INSERT OR REPLACE INTO users VALUES ('a', 1)"""
        ],
        "SELECT sum(amount) FROM users",
        expected=1,
        symptom=2,
    ),
    "rebuild_beside_insert": Case(
        [*OVERLAPPING_INSERT, "CREATE OR REPLACE TABLE items AS FROM items; COMMIT"],
        "SELECT count(*) FROM items",
        expected=2,
        symptom=1,
    ),
    "added_column_beside_insert": Case(
        [*OVERLAPPING_INSERT, "ALTER TABLE items ADD COLUMN code UUID DEFAULT uuid(); COMMIT"],
        "SELECT count(code) FROM items",
        expected=2,
        symptom=1,
    ),
    "child_beside_deleted_parent": Case(
        [
            """CREATE TABLE parents (id INT PRIMARY KEY); INSERT INTO parents VALUES (1);
            CREATE TABLE children (id INT REFERENCES parents);
            BEGIN; INSERT INTO children VALUES (1)""",
            "DELETE FROM parents",
            "COMMIT",
        ],
        "SELECT count(*) FROM children ANTI JOIN parents USING (id)",
        expected=0,
        symptom=1,
    ),
    "rowid_beside_checkpoint": Case(
        [
            """CREATE TABLE items AS SELECT range AS id FROM range(600_000); CHECKPOINT;
            DELETE FROM items WHERE id % 2 = 1;
            BEGIN; SET VARIABLE row_id = (SELECT rowid FROM items WHERE id = 1000)""",
            "CHECKPOINT",
            "DELETE FROM items WHERE rowid = getvariable('row_id'); COMMIT",
        ],
        "SELECT range FROM range(0, 600_000, 2) ANTI JOIN items ON id = range",
        expected=1000,
        symptom=2000,
    ),
    "struct_read_in_its_bulk_load": Case(
        [
            f"""{LOAD_STRUCTS}; INSERT INTO items VALUES (-1, {{'amount': 4}});
            CREATE TABLE refunds AS SELECT arg_min(refund, id) AS refund FROM items;
            DROP TABLE items; COMMIT"""
        ],
        "FROM refunds",
        expected={"amount": 4},
        symptom={"amount": None},
    ),
    "struct_read_behind_checkpointed_nulls": Case(
        [
            """CREATE TABLE items (id INT, refund STRUCT(amount INT));
            INSERT INTO items (id) FROM range(5000); CHECKPOINT; ALTER TABLE items ADD note TEXT;
            INSERT INTO items (id, refund) VALUES (-1, {'amount': 4});
            CREATE TABLE refunds AS SELECT arg_min(refund, id) AS refund FROM items"""
        ],
        "FROM refunds",
        expected={"amount": 4},
        symptom={"amount": None},
    ),
    "update_to_equivalent_value": Case(
        ["CREATE TABLE items AS SELECT INTERVAL 1 MONTH AS term; UPDATE items SET term = '30d'"],
        "SELECT term::VARCHAR FROM items",
        expected="30 days",
        symptom="1 month",
    ),
    "update_with_several_matches": Case(
        [
            """CREATE TABLE items AS SELECT range AS id, 0 AS a, 0 AS b FROM range(100);
            CREATE TABLE changes AS SELECT range % 100 AS id, range AS a,
                if(range % 7 = 0, NULL, range) AS b FROM range(500);
            UPDATE items SET a = changes.a, b = changes.b FROM changes WHERE items.id = changes.id
            """
        ],
        "SELECT bool_or(a <> b) FROM items",
        expected=False,
        symptom=True,
    ),
    "delete_by_variant_field": Case(
        [CREATE_VARIANTS, "DELETE FROM events WHERE payload.day::INT < 2"],
        "SELECT count(*) FROM events",
        expected=1,
        symptom=0,
    ),
    "upsert_of_variants": Case(
        [
            """CREATE TABLE staging AS SELECT range::INT AS id FROM range(4);
            CREATE TABLE items (id INT PRIMARY KEY, value VARIANT);
            INSERT OR REPLACE INTO items
            SELECT id, CASE id WHEN 0 THEN '007'::VARIANT ELSE id::VARIANT END FROM staging"""
        ],
        "SELECT value::TEXT FROM items WHERE id = 0",
        expected="007",
        symptom="7",
    ),
    "parent_of_child_replaced_by_a_checkpoint": Case(
        [
            f"""CREATE TABLE parents (id INT PRIMARY KEY); INSERT INTO parents VALUES (1);
            CREATE TABLE children (id INT REFERENCES parents); INSERT INTO children VALUES (1);
            {WITHOUT_WAL}; BEGIN; ALTER TABLE children RENAME TO renamed;
            CREATE TABLE children (id INT REFERENCES parents); COMMIT; DELETE FROM parents"""
        ],
        "SELECT count(*) FROM renamed ANTI JOIN parents USING (id)",
        expected=0,
        symptom=1,
    ),
    "new_index_in_old_snapshot": Case(
        [
            "CREATE TABLE items AS SELECT range AS id FROM range(3); BEGIN; FROM items",
            "ALTER TABLE items ALTER id TYPE BIGINT USING id::BOOL; CREATE INDEX ids ON items (id)",
            "CREATE TABLE matches AS FROM items WHERE id = 2; COMMIT",
        ],
        "SELECT count(*) FROM matches",
        expected=1,
        symptom=0,
    ),
}
# The steps of two connections, a statement that may fail, and the error of an insert after that.
LASTING_ERRORS = {
    "conflict_in_commit": (
        [
            """CREATE TABLE items (id INT PRIMARY KEY, code INT);
            CREATE INDEX codes ON items (code);
            INSERT INTO items VALUES (1, 1); CREATE TABLE events AS SELECT 1 AS id;
            BEGIN; UPDATE items SET code = 2; DELETE FROM events""",
            "ALTER TABLE events ADD COLUMN note INT",
        ],
        "COMMIT",
        "has been invalidated",
    ),
    "insert_beside_new_index": (
        [
            "CREATE TABLE items (id INT)",
            "BEGIN; ALTER TABLE items ADD code INT; CREATE UNIQUE INDEX codes ON items (code)",
        ],
        "INSERT INTO items VALUES (1)",
        "has been invalidated",
    ),
    "failed_alter": (
        ["CREATE TABLE items (id INT, code INT)", "BEGIN; ALTER TABLE items RENAME code TO key"],
        "ALTER TABLE items ADD COLUMN note INT",
        "has been altered",
    ),
    "geometry_after_bulk_load": (
        [
            """CREATE TABLE staging AS SELECT range AS id FROM range(500_000); CHECKPOINT;
            CREATE TABLE items (id BIGINT, site GEOMETRY); BEGIN"""
        ],
        ";".join(
            f"INSERT INTO items SELECT id, 'POINT(' || id || ' 2)' FROM staging WHERE id < {count}"
            for count in (1, 450_000, 500)
        ),
        "exited with code -(6|11)$",
    ),
}
WRONG_STATISTICS = {
    "variant_filter": Case(
        [CREATE_VARIANTS],
        "SELECT count(*) FROM events WHERE payload.day::INT = 2",
        expected=1,
        symptom=0,
    ),
    "geometry_filter": Case(
        [
            """CREATE TABLE routes AS SELECT 'LINESTRING (1 2, 3 4)'::GEOMETRY AS shape
            FROM range(100_000); CHECKPOINT"""
        ],
        "SELECT count(*) FROM routes WHERE shape = 'LINESTRING (1 2, 3 4)'",
        expected=100_000,
        symptom=1696,
    ),
    "minimum_of_infinity": Case(
        ["CREATE TABLE prices AS SELECT DATE 'infinity' AS valid_to FROM range(2); CHECKPOINT"],
        "SELECT min(valid_to)::VARCHAR FROM prices",
        expected="infinity",
        symptom="5881580-07-10",
    ),
    "top_n_after_delete": Case(
        [
            """CREATE TABLE items AS SELECT range AS id FROM range(122_880); CHECKPOINT;
            INSERT INTO items VALUES (5), (200_000); CHECKPOINT;
            DELETE FROM items WHERE id = 200_000; CHECKPOINT"""
        ],
        "SELECT id FROM items ORDER BY id DESC LIMIT 1",
        expected=122_879,
        symptom=5,
    ),
}


@pytest.fixture
def directory(mount, monkeypatch, tmp_path):
    monkeypatch.chdir(tmp_path)
    return mount.latest


@pytest.fixture
def client(start_client, directory):
    client = start_client()
    run_steps(client, [f"ATTACH '{directory}/x.duckdb'; USE x", "USE x"])
    return client


@pytest.mark.parametrize("case", WRONG_WRITES.values(), ids=WRONG_WRITES)
def test_client_has_what_it_has_committed(client, attach, case):
    run_steps(client, case.steps)
    [row] = client.run_query(case.query)
    assert fetch_row(attach("reader"), case.query) == row
    check_result(row[0], expected=case.expected, symptom=case.symptom)


def test_new_index_has_an_overlapping_update(directory, start_python):
    """The function commits the index after the UPDATE is bound, and before it changes the row."""
    client = start_python(f"""
        import duckdb
        connection = duckdb.connect("{directory}/x.duckdb", config={BASE_CONFIG})
        connection.execute("SET enable_progress_bar = false; CREATE TABLE items AS SELECT 1 AS id")
        other = connection.cursor().execute("SET enable_progress_bar = false")
        def create_index(key):
            other.execute("CREATE INDEX ids ON items (id)").fetchall()
            return key + 1
        connection.create_function("create_index", create_index, ["INT"], "INT", side_effects=True)
        connection.execute("UPDATE items SET id = create_index(id)").fetchall()
        for key in ("id::TEXT = '2'", "id = 2"):
            print(len(connection.execute("FROM items WHERE " + key).fetchall()), flush=True)
    """)
    assert client.read_line() == "1"
    check_result(client.read_line(), expected="1", symptom="0")


def test_inserted_row_that_fetchone_returns_is_saved(directory, start_python):
    client = start_python(f"""
        import duckdb
        connection = duckdb.connect("{directory}/x.duckdb", config={BASE_CONFIG})
        connection.execute("SET enable_progress_bar = false; CREATE TABLE items (id INT)")
        connection.execute("WITH added AS (INSERT INTO items VALUES (1) RETURNING id) FROM added")
        row = connection.fetchone()
        connection.close()
        print(row)
    """)
    assert client.read_line() == "(1,)"
    with duckdb.connect(directory / "x.duckdb", read_only=True, config=BASE_CONFIG) as reader:
        check_result(count_rows(reader), expected=1, symptom=0)


@pytest.mark.parametrize("case", WRONG_STATISTICS.values(), ids=WRONG_STATISTICS)
def test_export_gives_the_answers_of_the_extension(attach, url, tmp_path, case):
    writer = attach("writer", writer=True).execute(*case.steps)
    assert fetch_row(writer, case.query) == (case.expected,)
    run_successfully("export", url, tmp_path / "copy.duckdb")
    with duckdb.connect(tmp_path / "copy.duckdb", config=BASE_CONFIG | {"threads": 1}) as copy:
        check_case(copy, case)


@pytest.mark.parametrize("name", LASTING_ERRORS)
def test_failed_statement_leaves_the_database_usable(client, name):
    steps, statement, symptom = LASTING_ERRORS[name]
    run_steps(client, steps)
    with report_matching_error(symptom):
        for index, query in enumerate([statement, "COMMIT"]):
            with suppress(QueryError):
                client.call_method("run_query", query, index)
        assert client.run_query("INSERT INTO items (id) VALUES (7)") == [(1,)]


def test_commit_that_runs_out_of_memory_is_atomic(store, mount, start_python, attach, tmp_path):
    limits = {"memory_limit": "64MB", "max_temp_directory_size": "32MB", "threads": 1}
    config = BASE_CONFIG | limits | {"temp_directory": str(tmp_path / "spill")}
    client = start_python(f"""
        import duckdb
        from concurrent.futures import ThreadPoolExecutor
        sys.path.append("{Path(__file__).parents[1]}")
        from extension.test_commit_outcomes import fill_memory
        writer = duckdb.connect("{mount.latest}/x.duckdb", config={config}).execute('''
            SET enable_progress_bar = false; CREATE TABLE events (id BIGINT);
            CREATE TABLE items AS SELECT range AS id, 0 AS weight FROM range(130_000); CHECKPOINT;
            BEGIN; UPDATE items SET weight = 1; INSERT INTO events SELECT id FROM items''')
        with writer.cursor().execute("SET enable_progress_bar = false") as other:
            input("ready\\n")
            commit = ThreadPoolExecutor().submit(writer.execute, "COMMIT")
            input()
            fill_memory(other)
            print("filled")
            assert commit.exception()
        writer.execute("INSERT INTO items VALUES (-1, 0)").close()
    """)
    assert client.read_line() == "ready"
    # The unlink of the WAL must not be the request that triggers the rule.
    subprocess.run(["sync", mount.latest], check=True)
    with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
        os.write(client.stdin.fileno(), b"\n")
        rule.wait_until_triggered()
        os.write(client.stdin.fileno(), b"\n")
        assert client.read_line() == "filled"
    assert client.wait(120) == 0
    totals = fetch_row(
        attach("reader"), "SELECT sum(weight), (FROM events SELECT count()) FROM items"
    )
    check_result(totals, expected=(0, 0), symptom=(130_000, 0))


def test_child_of_a_failed_commit_has_a_parent(mount, start_python):
    """The mount blocks the parent's commit between its index update and its failure."""
    client = start_python(f"""
        import duckdb
        from concurrent.futures import ThreadPoolExecutor
        from contextlib import suppress
        parent = duckdb.connect("{mount.latest}/x.duckdb", config={BASE_CONFIG}).execute('''
            SET enable_progress_bar = false; CREATE TABLE parents (id INT PRIMARY KEY);
            CREATE TABLE children (id INT REFERENCES parents); CREATE TABLE events AS SELECT 0''')
        other = parent.cursor().execute("BEGIN; COMMENT ON TABLE events IS 'fails the commit'")
        child = parent.cursor().execute("SET enable_progress_bar = false; BEGIN; FROM children")
        parent.execute("BEGIN; DELETE FROM events; INSERT INTO parents FROM range(50_000)")
        input("ready\\n")
        commit = ThreadPoolExecutor().submit(parent.execute, "COMMIT")
        while not commit.done():
            with suppress(duckdb.ConstraintException):
                child.execute("INSERT INTO children VALUES (1)").fetchall()
                break
            child.execute("ROLLBACK; BEGIN")
        print("inserted")
        assert commit.exception()
        with suppress(duckdb.ConstraintException):
            child.execute("COMMIT")
        print(child.execute("FROM children ANTI JOIN parents USING (id)").fetchall())
    """)
    assert client.read_line() == "ready"
    mount.pause()
    os.write(client.stdin.fileno(), b"\n")
    assert client.read_line() == "inserted"
    mount.resume()
    check_result(client.read_line(), expected="[]", symptom="[(1,)]")


def test_macro_replaced_by_a_checkpoint_keeps_its_index(mount, start_stock_writer, attach):
    client = start_stock_writer(options="STORAGE_VERSION 'v1.5.0'")
    client.run_query(f"""
        CREATE MACRO get_key(name) AS lower(name); CREATE TABLE users (name TEXT);
        CREATE UNIQUE INDEX by_key ON users (get_key(name));
        USE memory; DETACH x; ATTACH '{mount.latest}/x.duckdb'; USE x; {WITHOUT_WAL}
    """)
    with suppress(QueryError):
        client.run_query("CREATE OR REPLACE MACRO get_key(name) AS upper(name)")
    index_count = fetch_row(attach("reader"), "SELECT count(*) FROM duckdb_indexes()")
    check_result(index_count, expected=(1,), symptom=(0,))


def test_duckdb_2_0_0_applies_a_stored_window_offset(start_client, directory):
    path = directory / "x.duckdb"
    start_client().run_query(f"""ATTACH '{path}' (STORAGE_VERSION 'v1.5.0');
        CREATE VIEW x.changes AS SELECT lag(range, 3) OVER () AS previous FROM range(5);
        DETACH x""")
    query = f"ATTACH '{path}' (READ_ONLY); SELECT max(previous) FROM x.changes"
    check_result(start_client(DUCKDB_2_0_0).run_query(query), expected=[(1,)], symptom=[(3,)])


def test_duckdb_2_0_0_finds_nulls_that_are_distinct_from_the_only_value(
    start_client, directory, tmp_path
):
    start_client(DUCKDB_1_5).run_query(f"""ATTACH '{tmp_path}/old.duckdb'; CREATE TABLE old.items
        AS SELECT nullif(range % 2, 0) AS state FROM range(5000); DETACH old""")
    path = shutil.copy(tmp_path / "old.duckdb", directory / "x.duckdb")
    rows = start_client(DUCKDB_2_0_0).run_query(f"""ATTACH '{path}' (READ_ONLY);
        SELECT count(*) FROM x.items WHERE state IS DISTINCT FROM 1""")
    check_result(rows, expected=[(2500,)], symptom=[(452,)])


def test_maximum_excludes_a_failed_commit(start_client, directory):
    """A commit that the mount refuses has the same effect as this conflict."""
    client = start_client()
    setup = f"""ATTACH '{directory}/x.duckdb' (STORAGE_VERSION 'v1.5.0'); USE x;
        CREATE TABLE items (id INT PRIMARY KEY); CREATE TABLE events AS SELECT 1 AS id;
        INSERT INTO items VALUES (1); CHECKPOINT;
        BEGIN; INSERT INTO items VALUES (2); DELETE FROM events"""
    run_steps(client, [setup, "ALTER TABLE x.events ADD COLUMN note INT"])
    with pytest.raises(QueryError, match="altered"):
        client.run_query("COMMIT")
    check_result(client.run_query("SELECT max(id) FROM items"), expected=[(1,)], symptom=[(2,)])


def test_duckdb_1_finds_a_string_that_extends_the_stored_maximum(start_client, directory):
    writer, path = start_client(), directory / "x.duckdb"
    for statement in [
        "CREATE TABLE x.docks AS SELECT 'dock' || range % 90 AS name FROM range(130_000)",
        "INSERT INTO x.docks SELECT 'dock' || range FROM range(90, 100)",
    ]:
        writer.run_query(f"ATTACH '{path}' (STORAGE_VERSION 'v1.5.0'); {statement}; DETACH x")
    query = f"ATTACH '{path}' (READ_ONLY); FROM x.docks WHERE name = 'dock90'"
    check_result(start_client(DUCKDB_1_5).run_query(query), expected=[("dock90",)], symptom=[])


@pytest.mark.parametrize(
    "name",
    [
        "bulk_load_corrupts_overflow_string",
        "checkpoint_changes_sign_of_nan",
        "copy_omits_triggers",
        "count_ignores_filter_on_second_field",
        "foreign_key_fails_during_checkpoint",
        "index_depends_on_session",
        "insert_or_ignore_drops_valid_row",
        "large_sort_ignores_first_key",
        "offset_skips_wrong_row_groups",
        "unfetched_result_blocks_checkpoint",
        "unique_key_ignores_collation",
        "update_omits_returned_rows",
        "upsert_ignores_null_key",
    ],
)
def test_fault_of_a_local_file_is_prevented(mount, start_python, name):
    """tests/extension/test_duckdb_faults.py runs the same scripts without a mount."""
    client = start_python(f"""
        import contextlib, duckdb, runpy, tempfile
        connect = duckdb.connect
        duckdb.connect = lambda path="{mount.latest}/x.duckdb", **named: connect(path, **named)
        tempfile.TemporaryDirectory = lambda: contextlib.nullcontext("{mount.latest}")
        runpy.run_path("{REPOSITORY_ROOT}/journal/duckdb-faults/{name}.py")
    """)
    output = client.communicate(timeout=280)[0].decode()
    results = dict(re.findall(r"(expected|actual): *(.*)", output))
    report_symptom_if(results["actual"] != results["expected"], str(results))
