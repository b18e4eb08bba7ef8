"""DuckDB's functions that describe tables and indexes, and the progress of an index build."""

import re

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401

SCHEMA = """
    CREATE TABLE depots (id INT PRIMARY KEY, code TEXT UNIQUE, hub INT REFERENCES depots (id));
    CREATE TABLE items (id INT NOT NULL CHECK (id > 0), depot INT REFERENCES depots (id));
    CREATE SCHEMA app; CREATE TABLE app.items AS SELECT 1 AS id, 'a' AS code;
    CREATE INDEX by_id ON items (id); CREATE INDEX by_both ON app.items (id, code);
    CREATE TABLE notes (id INT); CREATE VIEW all_notes AS FROM notes
"""
INDEX_COUNTS = "SELECT schema_name, table_name, index_count FROM duckdb_tables() ORDER BY ALL"


@pytest.fixture
def stock(cleanup):
    connection = cleanup.enter_context(duckdb.connect())
    return connection.execute(f"ATTACH ':memory:' AS db; USE db; {SCHEMA}")


def test_index_count_is_that_of_the_transaction(attach, stock):
    def count_indexes(connection):
        inlined = f"WITH t AS NOT MATERIALIZED ({INDEX_COUNTS}) FROM t UNION FROM t ORDER BY ALL"
        counts = connection.execute(INDEX_COUNTS).fetchall()
        assert connection.execute(inlined).fetchall() == counts
        return counts

    writer = attach("writer", writer=True).execute(SCHEMA)
    observer = writer.cursor()
    for change in (
        "CREATE INDEX by_code ON app.items (code)",
        "ALTER TABLE notes ADD PRIMARY KEY (id)",
        "DROP INDEX by_id",
    ):
        old_counts, new_counts = count_indexes(stock), count_indexes(stock.execute(change))
        assert count_indexes(writer.execute(f"BEGIN; {change}")) == new_counts
        assert count_indexes(observer) == old_counts
        writer.execute("COMMIT")
        assert count_indexes(observer) == new_counts
    assert count_indexes(attach("reader")) == new_counts


def test_constraints_are_listed_without_the_temporary_macro_of_a_check(attach, stock):
    """The constraints of `wide` exceed one chunk."""
    columns = ", ".join(f"c{index} INT NOT NULL" for index in range(2100))
    query = "SELECT COLUMNS(lambda name: name NOT LIKE '%oid') FROM duckdb_constraints()"
    writer = attach("writer", writer=True).execute(SCHEMA)
    for connection in (stock, writer):
        connection.execute(f"""
            CREATE TEMPORARY MACRO is_valid(id) AS id > 0;
            CREATE TABLE wide ({columns}, CHECK (is_valid(c0)))
        """)
    for connection in (writer.cursor(), attach("reader")):
        assert connection.execute(query).fetchall() == stock.execute(query).fetchall()


def test_reader_computes_the_key_of_an_index_that_it_has_not_loaded(attach, stock):
    attach("writer", writer=True).execute(SCHEMA)
    reader = attach("reader")
    for arguments in (
        "{'table': 'items'}, 'by_id', 1",
        "{'CATALOG': 'db', 'schema': 'app', 'table': 'items'}, 'by_both', 1, 'a'",
    ):
        query = f"SELECT index_key({arguments})"
        assert fetch_row(reader, query) == fetch_row(stock, query)
    with pytest.raises(duckdb.CatalogException, match="was not found"):
        reader.execute("SELECT index_key({'table': 'items'}, 'missing', 1)")


INDEX_BUILDS = pytest.mark.parametrize(
    "statement", ["CREATE INDEX by_id ON items (id)", "ALTER TABLE items ADD PRIMARY KEY (id)"]
)


@INDEX_BUILDS
def test_query_progress_follows_an_index_build(start_python, tmp_path, statement):
    """Python runs the handler between DuckDB's tasks. The timer counts only CPU time."""
    process = start_python(f"""
        import signal
        from extension.attachments import attach_volume
        writer = attach_volume(url, {str(tmp_path)!r}, writer=True, config={{"threads": 1}})
        writer.execute("CREATE TABLE items AS SELECT hash(range) AS id FROM range(3_000_000)")
        writer.execute("SET enable_progress_bar_print = false; SET progress_bar_time = 0")
        percentages = set()
        signal.signal(signal.SIGPROF, lambda *_: percentages.add(round(writer.query_progress())))
        signal.setitimer(signal.ITIMER_PROF, 0.001, 0.001)
        writer.execute({statement!r})
        signal.setitimer(signal.ITIMER_PROF, 0)
        print(sum(0 < percentage < 100 for percentage in percentages))
    """)
    assert int(process.read_line()) >= 3


@INDEX_BUILDS
def test_index_build_reports_its_progress(attach, capfd, statement):
    """With one thread, DuckDB updates the progress after every 50 chunks, and prints it."""
    writer = attach("writer", writer=True, config={"threads": 1}).execute("""
        CREATE TABLE items AS SELECT hash(range) AS id FROM range(3_000_000);
        SET enable_progress_bar = true; SET enable_progress_bar_print = true;
        SET progress_bar_time = 0
    """)
    capfd.readouterr()
    writer.execute(statement)
    percentages = set(map(int, re.findall(r"(\d+)%", capfd.readouterr().out)))
    assert sum(0 < percentage < 100 for percentage in percentages) >= 3, percentages


VIEWS = """
    CREATE TABLE notes (id INT); CREATE SCHEMA app; CREATE VIEW app.all_notes AS FROM main.notes;
    CREATE VIEW nested (note_id) AS FROM app.all_notes, range(1);
    COMMENT ON COLUMN nested.note_id IS 'key'
"""
VIEW_COLUMNS = """
    SELECT list(concat_ws(' ', column_name, data_type, c.comment) ORDER BY column_index),
        any_value(column_count)
    FROM duckdb_columns() c JOIN duckdb_views() ON table_oid = view_oid WHERE view_name = 'nested'
"""


def test_view_has_the_columns_of_the_listing_transaction(attach):
    writer = attach("writer", writer=True).execute(VIEWS)
    old_columns = (["note_id INTEGER key", "range BIGINT"], 2)
    new_columns = (["note_id INTEGER key", "body VARCHAR", "range BIGINT"], 3)
    for ending in ("ROLLBACK", "COMMIT"):
        assert fetch_row(writer, VIEW_COLUMNS) == old_columns
        writer.execute("BEGIN; ALTER TABLE notes ADD COLUMN body TEXT")
        assert fetch_row(writer, VIEW_COLUMNS) == new_columns
        assert fetch_row(writer.cursor(), VIEW_COLUMNS) == old_columns
        writer.execute(ending)
    assert fetch_row(attach("reader", alias="other"), VIEW_COLUMNS) == new_columns


def test_listing_keeps_the_columns_of_an_invalid_view_and_reads_no_file(attach, tmp_path):
    path = tmp_path / "codes.parquet"
    writer = attach("writer", writer=True).execute(f"""
        {VIEWS}; DROP TABLE notes; COPY (SELECT 1 AS code) TO '{path}';
        CREATE MACRO read_codes() AS TABLE FROM read_parquet('{path}');
        CREATE VIEW by_path AS FROM '{path}'; CREATE VIEW by_macro AS FROM read_codes();
        CREATE VIEW by_view AS SELECT (FROM by_path) AS code; BEGIN
    """)
    path.unlink()
    query = "SELECT list(column_name ORDER BY column_name) FROM information_schema.columns"
    assert fetch_row(writer, query) == (["code"] * 3 + ["id", "note_id", "range"],)
    writer.execute("DROP VIEW by_view; COMMIT")


@pytest.mark.parametrize("source", ["range(nextval('ids'))", "range(draw_id())", "list_ids()"])
def test_listing_advances_no_sequence(attach, source):
    writer = attach("writer", writer=True).execute(f"""
        CREATE SEQUENCE ids; CREATE MACRO draw_id() AS nextval('ids');
        CREATE MACRO list_ids() AS TABLE FROM range(draw_id());
        CREATE VIEW drawn AS FROM {source}; CREATE VIEW nested AS FROM drawn
    """)
    [last_id] = fetch_row(writer, "SELECT draw_id()")
    assert fetch_row(writer, VIEW_COLUMNS) == (["range BIGINT"], 1)
    assert fetch_row(writer, "SELECT draw_id()") == (last_id + 1,)
