"""Faults of DuckDB that change stored data, and that the extension does not prevent."""

from e2e.commands import create_database, run_successfully
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_matching_error
from reports.sql_client import DATABASE_NAME, DUCKDB_2_0_0, SqlClient

pytestmark = KNOWN_ISSUE


def test_large_index_has_a_row_that_duckdb_2_0_0_has_recovered(attach, url, tmp_path):
    """Nothing in a file of 2.0.1 shows that an earlier release has checkpointed it."""
    statements = """
        CREATE TABLE items AS
        SELECT if(range < 100, range * 2, NULL) AS id FROM range(10_000_001);
        CREATE INDEX by_id ON items (id); CHECKPOINT; INSERT INTO items VALUES (7)
    """
    create_database(tmp_path / DATABASE_NAME, statements)
    with SqlClient(DUCKDB_2_0_0) as client:
        client.open_database(tmp_path)
        client.run_query("SET checkpoint_threshold = '0B'; CREATE TABLE other AS SELECT 1")
        client.close_database()
    run_successfully("import", tmp_path / DATABASE_NAME, url)
    rows = attach("writer", writer=True).execute("FROM items WHERE id = 7").fetchall()
    check_result(rows, expected=[(7,)], symptom=[])


def test_imported_unique_index_ranks_intervals_by_their_length(attach, url, tmp_path):
    statements = """
        CREATE TABLE events (transit INTERVAL);
        CREATE UNIQUE INDEX by_key ON events (epoch(greatest(transit, INTERVAL 1 DAY))); CHECKPOINT
    """
    create_database(tmp_path / DATABASE_NAME, statements)
    run_successfully("import", tmp_path / DATABASE_NAME, url)
    with report_matching_error("[Dd]uplicate key"):
        attach("writer", writer=True).execute("INSERT INTO events VALUES ('30 hours'), ('1 day')")


def test_exported_state_ranks_intervals_by_their_length(attach):
    query = """SELECT finalize(quantile_disc([transit], 1) EXPORT_STATE)::TEXT
        FROM (VALUES (INTERVAL '30 hours'), (INTERVAL '1 day')) AS events (transit)"""
    rows = attach("writer", writer=True).execute(query).fetchall()
    check_result(rows, expected=[("['30:00:00']",)], symptom=[("[1 day]",)])
