"""Statements that fail on the extension."""

import duckdb
import pytest

from e2e.commands import create_database, run_successfully
from extension.attachments import fetch_row
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_result,
    report_matching_error,
    report_symptom_if,
)
from reports.sql_client import DATABASE_NAME, SqlClient

pytestmark = KNOWN_ISSUE


def test_schema_change_keeps_a_large_result_of_a_slow_consumer(attach):
    """The result exceeds an eighth of `memory_limit`, so the writer does not buffer it."""
    writer = attach("writer", writer=True, config={"memory_limit": "160MB"})
    writer.execute("CREATE TABLE large AS FROM range(5_000_000); CREATE TABLE small AS SELECT 0 id")
    result = writer.cursor().execute("FROM db.large")
    assert result.fetchone() == (0,)
    writer.execute("UPDATE small SET id = 1; CREATE MACRO get_one() AS 1")
    with report_matching_error("it was idle for 5 s and prevented a checkpoint"):
        assert len(result.fetchall()) == 4_999_999


def test_large_arrow_stream_outlives_its_writer(open_writer):
    """The stream exceeds an eighth of `memory_limit`, so the writer does not buffer it."""
    writer = open_writer(config={"memory_limit": "160MB"})
    writer.execute("CREATE TABLE large AS FROM range(3_000_000)")
    stream = writer.cursor().sql("FROM large").to_arrow_reader(2048)
    writer.close()
    with report_matching_error("this result was cancelled"):
        assert stream.read_all().num_rows == 3_000_000


def test_schema_change_keeps_a_small_result_with_one_thread(attach):
    """No thread of DuckDB's pool exists that could finish the query into a buffer."""
    writer = attach("writer", writer=True, config={"threads": 1})
    writer.execute("CREATE TABLE large AS FROM range(1_000_000); CREATE TABLE small AS SELECT 0 id")
    result = writer.cursor().execute("FROM db.large")
    assert result.fetchone() == (0,)
    writer.execute("UPDATE small SET id = 1; CREATE MACRO get_one() AS 1")
    with report_matching_error("it was idle for 5 s and prevented a checkpoint"):
        assert len(result.fetchall()) == 999_999


def test_moving_median_of_intervals_fits_the_memory_of_stock_duckdb(attach):
    """The corrected function builds a sort tree of the whole partition."""
    writer = attach("writer", writer=True, config={"memory_limit": "200MB", "threads": 4})
    with report_matching_error("Out of Memory"):
        writer.execute("""
            SELECT max(value) FROM (
                SELECT median(to_seconds(range)) OVER (ORDER BY range ROWS 100 PRECEDING) AS value
                FROM range(6_000_000)
            )
        """).fetchall()


def test_transaction_can_copy_the_rows_of_its_bulk_load(attach):
    """The scan pins a partial block, which the insert fills and writes."""
    writer = attach("writer", writer=True, config={"threads": 1}).execute("""
        SET preserve_insertion_order = false; CREATE TABLE items (id BIGINT, code TEXT); BEGIN;
        INSERT INTO items SELECT range, md5((range % 5000)::TEXT) FROM range(1_560_576)
    """)
    with report_matching_error("multiple readers active"):
        writer.execute("INSERT INTO items SELECT id + 10_000_000, code FROM items RETURNING 1")


def test_writer_continues_after_a_checkpoint_that_runs_out_of_memory(attach):
    writer = attach("writer", writer=True).execute("""
        SET checkpoint_threshold = '1GB'; CREATE TABLE items (note TEXT);
        INSERT INTO items SELECT repeat('x', 30_000_000); SET memory_limit = '20MB'
    """)
    with pytest.raises(duckdb.Error, match="memory"):
        writer.execute("CHECKPOINT")
    with report_matching_error("a checkpoint failed, so the writer must be opened again"):
        writer.execute("RESET memory_limit; INSERT INTO items VALUES ('')")


@pytest.mark.parametrize(
    "conversion",
    ["INT USING id::INT + floor(random())", "JSON USING trim(id)"],
    ids=["volatile", "named_type"],
)
def test_conversion_ignores_a_deleted_value(attach, conversion):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE codes (id TEXT);
        INSERT INTO codes VALUES ('1'), ('x'); DELETE FROM codes WHERE id = 'x'
    """)
    with report_matching_error("Conversion Error.*['\"]x['\"]"):
        writer.execute(f"ALTER TABLE codes ALTER id TYPE {conversion}")


def test_table_is_writable_beside_an_imported_index_on_a_temporary_macro(attach, url, tmp_path):
    statements = """
        CREATE TABLE events (id INT); CREATE TEMPORARY MACRO get_key(id) AS id;
        CREATE INDEX by_key ON events (get_key(id)); CHECKPOINT
    """
    create_database(tmp_path / "db.duckdb", statements)
    run_successfully("import", tmp_path / "db.duckdb", url)
    writer = attach("writer", writer=True)
    with report_matching_error("get_key does not exist"):
        writer.execute("INSERT INTO events VALUES (1)")


def test_table_is_writable_beside_an_imported_index_on_the_time_zone(attach, url, tmp_path):
    with SqlClient("duckdb-1.4") as client:
        client.open_database(tmp_path).run_query("""
            CREATE TABLE scans (time TIMESTAMPTZ); CREATE INDEX by_year ON scans (year(time));
            CHECKPOINT
        """)
    run_successfully("import", tmp_path / DATABASE_NAME, url)
    writer = attach("writer", writer=True)
    with report_matching_error("by_year.*TimeZone"):
        writer.execute("INSERT INTO scans VALUES (now())")


def test_second_insert_does_not_scan_a_large_collated_key(attach):
    """The key column exceeds `memory_limit`, so each scan reads it from the daemon."""
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE users (name TEXT COLLATE NOCASE UNIQUE);
        SET force_compression = 'uncompressed';
        INSERT INTO users SELECT lpad(range::TEXT, 200, '0') FROM range(200_000); CHECKPOINT;
        SET memory_limit = '20MB'; INSERT INTO users VALUES ('a'); INSERT INTO users VALUES ('b')
    """)
    [read_bytes] = fetch_row(writer, "SELECT pailfs_last_query_reads().read_bytes")
    report_symptom_if(read_bytes > 10_000_000, f"the insert has read {read_bytes} bytes")


CREATE_DURATIONS = (
    "CREATE TABLE t AS SELECT range AS id, to_hours(range) AS duration FROM range(12)"
)


def test_plan_of_an_outer_asof_join_can_be_serialized(attach):
    writer = attach("writer", writer=True).execute(CREATE_DURATIONS)
    query = "SELECT t.id FROM t ASOF RIGHT JOIN t u ON t.id > u.id"
    writer.execute(f"SELECT json_serialize_plan('{query}', optimize := true) ->> 'error'")
    check_result(writer.fetchall(), expected=[("false",)], symptom=[("true",)])


def test_catalog_lists_a_new_column_of_a_view_that_also_reads_a_file(attach, tmp_path):
    """A listing opens no file, so it has the columns of the view's last binding."""
    writer = attach("writer", writer=True).execute(f"""
        COPY (SELECT 1 AS code) TO '{tmp_path}/codes.csv'; CREATE TABLE items (id INT);
        CREATE VIEW all_items AS FROM items, '{tmp_path}/codes.csv';
        ALTER TABLE items ADD COLUMN note TEXT
    """)
    query = "SELECT count(*) FROM duckdb_columns() WHERE table_name = 'all_items'"
    check_result(fetch_row(writer, query), expected=(3,), symptom=(2,))
