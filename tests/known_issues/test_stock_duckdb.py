"""Faults that the extension prevents still occur in stock DuckDB, on a mount or on an export."""

import duckdb
import pytest

from e2e.commands import run_successfully
from e2e.support import count_rows
from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from known_issues.cases import Case, check_case, run_steps
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_matching_error
from reports.sql_client import QueryError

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
            "CREATE TABLE items AS SELECT 0 AS id, [0] AS tags; BEGIN; UPDATE items SET id = 1",
            "UPDATE items SET tags = [1]",
            "COMMIT",
        ],
        "SELECT id FROM items",
        expected=1,
        symptom=0,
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
    "struct_after_bulk_load": Case(
        [
            """COPY (SELECT range AS id, if(range < 100_000, {'amount': 2}, NULL) AS refund
                FROM range(140_000)) TO 'batch.parquet';
            CREATE TABLE items (id BIGINT, refund STRUCT(amount INT));
            BEGIN; COPY items FROM 'batch.parquet';
            INSERT INTO items VALUES (-1, {'amount': 4}); COMMIT"""
        ],
        "SELECT refund FROM items WHERE id = -1",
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


@pytest.mark.parametrize("case", WRONG_WRITES.values(), ids=WRONG_WRITES)
def test_client_of_a_mount_stores_what_it_has_committed(
    start_stock_writer, attach, monkeypatch, tmp_path, case
):
    monkeypatch.chdir(tmp_path)
    run_steps(start_stock_writer(), case.steps)
    check_case(attach("reader"), case)


def test_inserted_row_that_fetchone_returns_is_saved(mount, start_python, attach):
    client = start_python(f"""
        import duckdb
        connection = duckdb.connect("{mount.latest}/x.duckdb", config={BASE_CONFIG})
        connection.execute("SET enable_progress_bar = false; CREATE TABLE items (id INT)")
        connection.execute("WITH added AS (INSERT INTO items VALUES (1) RETURNING id) FROM added")
        row = connection.fetchone()
        connection.close()
        print(row)
    """)
    assert client.read_line() == "(1,)"
    check_result(count_rows(attach("reader")), expected=1, symptom=0)


@pytest.mark.parametrize("case", WRONG_STATISTICS.values(), ids=WRONG_STATISTICS)
def test_export_gives_the_answers_of_the_extension(attach, url, tmp_path, case):
    writer = attach("writer", writer=True).execute(*case.steps)
    assert fetch_row(writer, case.query) == (case.expected,)
    run_successfully("export", url, tmp_path / "copy.duckdb")
    with duckdb.connect(tmp_path / "copy.duckdb", config=BASE_CONFIG | {"threads": 1}) as copy:
        check_case(copy, case)


def test_conflict_on_a_mount_fails_only_its_transaction(start_stock_writer):
    steps = [
        """CREATE TABLE items (id INT PRIMARY KEY, code INT); CREATE INDEX by_code ON items (code);
        INSERT INTO items VALUES (1, 1); CREATE TABLE events AS SELECT 1 AS id;
        BEGIN; UPDATE items SET code = 2; DELETE FROM events""",
        "ALTER TABLE events ADD COLUMN note INT",
    ]
    client = start_stock_writer()
    run_steps(client, steps)
    with pytest.raises(QueryError):
        client.run_query("COMMIT")
    with report_matching_error("has been invalidated"):
        assert client.run_query("FROM items") == [(1, 1)]
