"""Valid statements that fail on the extension, or that report wrong metadata."""

import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.commands import create_database, run_successfully
from extension.attachments import fetch_row
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_result,
    report_matching_error,
    report_symptom_if,
)

pytestmark = KNOWN_ISSUE

REFUSED_STATEMENTS = {
    "conversion_of_deleted_row": (
        "CREATE TABLE codes AS SELECT unnest(['1', 'x']) AS id; DELETE FROM codes WHERE id = 'x'",
        "ALTER TABLE codes ALTER id TYPE INT",
        "Could not convert string 'x'",
    ),
    "drop_of_schema_after_insert": (
        "CREATE SCHEMA app; CREATE TABLE app.codes (id INT)",
        "BEGIN; INSERT INTO app.codes VALUES (1); DROP SCHEMA app CASCADE; COMMIT",
        "another transaction has altered or dropped",
    ),
    "epoch_index_in_session_time_zone": (
        "CREATE TABLE scans (scanned_at TIMESTAMPTZ); SET TimeZone = 'Pacific/Chatham'",
        "CREATE INDEX by_time ON scans (epoch(scanned_at))",
        "depends on a setting",
    ),
}


@pytest.mark.parametrize(
    ("setup", "statement", "pattern"), REFUSED_STATEMENTS.values(), ids=REFUSED_STATEMENTS
)
def test_writer_accepts_a_valid_statement(attach, setup, statement, pattern):
    writer = attach("writer", writer=True).execute(setup)
    with report_matching_error(pattern):
        writer.execute(statement)


def test_deep_offset_through_a_cte_spills(attach, tmp_path):
    attach("writer", writer=True).execute("CREATE TABLE items AS FROM range(20_000_000)").close()
    config = {"memory_limit": "250MB", "threads": 2, "temp_directory": str(tmp_path / "spill")}
    reader = attach("reader", config=config)
    query = "WITH ids AS (FROM items) FROM ids ORDER BY range LIMIT 1 OFFSET 19_999_000"
    with report_matching_error("Out of Memory"):
        assert fetch_row(reader, query) == (19_999_000,)


def test_reader_computes_the_key_of_an_index_that_it_has_not_loaded(attach):
    query = "SELECT index_key({'catalog': 'db', 'schema': 'main', 'table': 'items'}, 'by_id', 1)"
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items AS SELECT 1 AS id; CREATE INDEX by_id ON items (id)")
    expected, reader = fetch_row(writer, query), attach("reader")
    with report_matching_error("PAILFS_DELTA"):
        assert fetch_row(reader, query) == expected


def test_index_build_reports_its_progress(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE items AS SELECT hash(range) AS id FROM range(3_000_000);
        SET enable_progress_bar_print = false; SET progress_bar_time = 0
    """)
    percentages = set()
    with ThreadPoolExecutor() as pool:
        build = pool.submit(writer.execute, "CREATE INDEX by_id ON items (id)")
        while not build.done():
            percentages.add(round(writer.query_progress()))
            time.sleep(0.005)
    build.result()
    step_count = sum(0 < percentage < 100 for percentage in percentages)
    report_symptom_if(step_count < 3, f"query_progress returned only {percentages}")


def test_imported_index_on_a_temporary_macro_allows_commits_to_other_tables(attach, url, tmp_path):
    """The ALTER in the WAL makes each commit need a checkpoint, which the index prevents."""
    statements = """
        CREATE TABLE events (id INT); CREATE TABLE items (id INT CHECK (id > 0));
        CREATE TEMPORARY MACRO get_key(id) AS id; CREATE INDEX by_key ON events (get_key(id));
        CHECKPOINT; INSERT INTO events VALUES (1); ALTER TABLE items ADD COLUMN note INT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True)
    with report_matching_error('unbound index of table "events"'):
        assert fetch_row(writer, "INSERT INTO items VALUES (1, 1)") == (1,)


def test_index_count_omits_an_uncommitted_index_of_another_connection(attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE items (id INT)")
    with writer.cursor().execute("BEGIN; CREATE INDEX by_id ON db.items (id)"):
        [index_count] = fetch_row(writer, "SELECT index_count FROM duckdb_tables()")
    check_result(index_count, expected=0, symptom=1)


def test_schema_change_keeps_a_large_result_of_a_slow_consumer(attach):
    """The result exceeds an eighth of `memory_limit`, so the writer does not buffer it."""
    writer = attach("writer", writer=True, config={"memory_limit": "160MB"})
    writer.execute("CREATE TABLE large AS FROM range(5_000_000); CREATE TABLE small AS SELECT 0 id")
    result = writer.cursor().execute("FROM db.large")
    assert result.fetchone() == (0,)
    writer.execute("UPDATE small SET id = 1; CREATE MACRO get_one() AS 1")
    with report_matching_error("it was idle for 5 s and prevented a checkpoint"):
        assert len(result.fetchall()) == 4_999_999


def test_unread_arrow_stream_outlives_its_writer(writer):
    writer.execute("CREATE TABLE large AS FROM range(3_000_000)")
    stream = writer.cursor().sql("FROM large").to_arrow_reader(2048)
    writer.close()
    with report_matching_error("this result was cancelled"):
        assert stream.read_all().num_rows == 3_000_000
