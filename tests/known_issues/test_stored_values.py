"""Faults of DuckDB that change stored data, and that the extension does not prevent."""

from contextlib import suppress

import duckdb

from e2e.commands import create_database, run_program, run_successfully
from e2e.support import count_rows
from extension.attachments import fetch_row
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_matching_error
from testkit.mount import REPOSITORY_ROOT

pytestmark = KNOWN_ISSUE

ADBC_CLIENT = """
import sys, adbc_driver_duckdb, pyarrow
from adbc_driver_manager import dbapi
options = {"allow_unsigned_extensions": "true", "autoinstall_known_extensions": "false"}
with dbapi.connect(
    driver=adbc_driver_duckdb.driver_path(),
    entrypoint="duckdb_adbc_init",
    db_kwargs=options | {"path": sys.argv[1], "threads": "2"},
    autocommit=True,
) as connection, connection.cursor() as cursor:
    cursor.execute("CREATE TABLE loads (row_count INT)")
    cursor.adbc_ingest("items", pyarrow.table({"id": range(100)}), mode="replace")
    cursor.execute("INSERT INTO loads VALUES (?)", [100])
"""


def test_adbc_insert_keeps_the_table_that_its_cursor_ingested(attach, url, tmp_path, monkeypatch):
    monkeypatch.setenv("HOME", str(tmp_path))
    run_program("pailfs", "install-extension")
    python = REPOSITORY_ROOT / ".tools/clients/bin/python"
    run_program(python, "-c", ADBC_CLIENT, f"pailfs:{url}?writer=true")
    reader = attach("reader")
    row_counts = count_rows(reader, "items"), count_rows(reader, "loads")
    check_result(row_counts, expected=(100, 1), symptom=(1, 0))


def test_merge_applies_one_action_to_a_row_with_two_matches(writer):
    writer.execute("CREATE TABLE stock AS SELECT 1 AS id, 0 AS amount")
    actions = writer.execute("""
        MERGE INTO stock USING (VALUES (1, 0), (1, 5)) AS changes(id, change) USING (id)
        WHEN MATCHED AND change = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET amount = change
        RETURNING merge_action
    """).fetchall()
    check_result(len(actions), expected=1, symptom=2)


def test_checkpoint_keeps_the_sign_of_nan(writer):
    """All NaNs compare equal, so DuckDB stores a segment of them as one constant."""
    query = "SELECT list(signbit(value) ORDER BY id) FROM samples"
    writer.execute("CREATE TABLE samples (id INT, value DOUBLE)")
    writer.execute("INSERT INTO samples VALUES (1, 'nan'), (2, '-nan')")
    assert fetch_row(writer, query) == ([False, True],)
    [signs] = fetch_row(writer, f"CHECKPOINT; {query}")
    check_result(signs, expected=[False, True], symptom=[False, False])


def test_update_leaves_a_generated_column_readable(writer):
    """DuckDB evaluates a generated column to check an INSERT, but not an UPDATE."""
    writer.execute("CREATE TABLE codes (code TEXT, number INT AS (code::INT))")
    writer.execute("INSERT INTO codes VALUES ('1')")
    with suppress(duckdb.ConstraintException):
        writer.execute("UPDATE codes SET code = 'x'")
    with report_matching_error("Could not convert string 'x'"):
        assert fetch_row(writer, "FROM codes") == ("1", 1)


def test_imported_unique_index_refuses_a_duplicate(attach, url, tmp_path):
    """The collation changes the key of one row, which is not among those that a writer checks."""
    statements = """
        CREATE TABLE users AS SELECT 'user' || range AS name FROM range(100);
        SET default_collation = 'nocase';
        CREATE UNIQUE INDEX by_key ON users ((name || (name = 'USER7'))); CHECKPOINT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True)
    with suppress(duckdb.ConstraintException, duckdb.TransactionException):
        writer.execute("INSERT INTO users VALUES ('user7')")
    check_result(count_rows(writer, "users"), expected=100, symptom=101)


def test_old_storage_format_keeps_the_owner_of_a_sequence(attach):
    with attach("writer", writer=True, clause="(STORAGE_VERSION 'v1.5.0')") as writer:
        writer.execute("CREATE TABLE items (id INT); CREATE SEQUENCE ids")
        writer.execute("ALTER SEQUENCE ids OWNED BY items")
    successor = attach("successor", writer=True).execute("DROP TABLE items")
    check_result(count_rows(successor, "duckdb_sequences()"), expected=0, symptom=1)
