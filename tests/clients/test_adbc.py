"""The ADBC driver never ingests a query's parameters, and every intended ingestion succeeds."""

import pytest

from clients.test_recipes import CLIENT_PROGRAMS, URL, install_extension  # noqa: F401
from e2e.commands import run_program
from e2e.conftest import cleanup, open_reader, store  # noqa: F401
from e2e.daemons import create_unique_url  # noqa: F401
from e2e.support import count_rows

PROLOGUE = f"""
import adbc_driver_duckdb, pyarrow
from adbc_driver_manager import dbapi

options = dict(allow_unsigned_extensions="true", autoinstall_known_extensions="false")
connection = dbapi.connect(
    driver=adbc_driver_duckdb.driver_path(),
    entrypoint="duckdb_adbc_init",
    db_kwargs=options | dict(path="pailfs:{URL}?writer=true", threads="2"),
    autocommit=True,
)
cursor = connection.cursor().execute("CREATE TABLE loads (row_count INT)")
rows = pyarrow.table(dict(id=range(100)))

def check_error(expected_text, method, *arguments):
    try:
        method(*arguments)
    except dbapi.Error as error:
        assert expected_text in str(error), error
    else:
        raise AssertionError(f"no error for {{arguments}}")

with connection:
"""
REMEDY = "run the query on a new one"


def run_client(source):
    return run_program(CLIENT_PROGRAMS / "python", "-c", PROLOGUE + source)


@pytest.mark.parametrize("options", ["", "catalog_name='shipments'", "temporary=True"])
def test_query_with_parameters_runs_after_an_ingestion(open_reader, options):  # noqa: F811
    modes = ["create", "append", "replace", "create_append"]
    run_client(f"""
        for mode, copy_count in zip({modes}, [1, 2, 1, 2]):
            with connection.cursor() as cursor:
                cursor.adbc_ingest("items", rows, mode, {options})
                cursor.execute("FROM items WHERE id = ?", [1])
                assert cursor.fetchall() == [(1,)] * copy_count
                cursor.executemany("INSERT INTO loads VALUES (?)", [[1]])
            connection.cursor().execute("INSERT INTO loads SELECT count(?) FROM items", [1])
    """)
    expected = [(1,), (100,), (1,), (200,)] * 2
    assert open_reader(URL).execute("FROM loads").fetchall() == expected


@pytest.mark.parametrize(("mode", "row_count"), [("append", 600), ("replace", 100)])
def test_parameters_of_an_invalid_query_are_not_ingested(open_reader, mode, row_count):  # noqa: F811
    """The cursor does not prepare a repeated query again."""
    queries = ["FROM WHERE ?", "FROM missing WHERE ?", "SELEC '?', $1", "SELECT ?, 'text"]
    run_client(f"""
        cursor.execute("CREATE TABLE items (id BIGINT)")
        for query in {queries}:
            cursor.adbc_ingest("items", rows, {mode!r})
            check_error("Error", cursor.execute, query, [1])
            connection.cursor().execute("SELECT ?", [1]).fetchall()
            for parameters in ([1], rows[:1]):
                check_error("unsuccessfully prepared", cursor.execute, query, parameters)
            assert len(connection.cursor().execute("FROM items").fetchall()) % 100 == 0
        for parameters in ([1], rows[:1]):
            cursor.adbc_ingest("items", rows, {mode!r})
            assert cursor.execute("SELECT 7", parameters).fetchall() == [(7,)]
    """)
    assert count_rows(open_reader(URL), "items") == row_count


def test_query_with_parameters_runs_after_an_empty_or_failed_ingestion(open_reader):  # noqa: F811
    run_client("""
        insert = "INSERT INTO loads VALUES (?)"
        cursor.execute("CREATE TEMPORARY TABLE staged (id BIGINT)")
        cursor.adbc_ingest("staged", rows[:0], "append", temporary=True)
        cursor.execute(insert, [1])
        check_error("items", cursor.adbc_ingest, "items", rows, "append")
        connection.cursor().execute("CREATE TABLE items (id BIGINT)")
        cursor.execute(insert, [2])
        cursor.execute("BEGIN").adbc_ingest("ITEMS", rows[:0], "append", catalog_name="shipments")
        cursor.execute(insert, [3]).execute("COMMIT")
    """)
    reader = open_reader(URL)
    assert [count_rows(reader, name) for name in ("items", "loads")] == [0, 3]


def test_parameters_are_not_ingested_after_an_ingestion_of_invalid_data(open_reader):  # noqa: F811
    """That ingestion sets only its target. A repeated query then only binds its parameters."""
    run_client(f"""
        import contextlib
        connection.cursor().adbc_ingest("items", rows)
        with contextlib.suppress(TypeError):
            cursor.adbc_ingest("items", [1], "replace")
        connection.cursor().execute("SELECT 1").fetchall()
        cursor.execute("INSERT INTO loads VALUES (?)", [1])
        with contextlib.suppress(TypeError):
            cursor.adbc_ingest("items", [1], "replace")
        check_error({REMEDY!r}, cursor.execute, "INSERT INTO loads VALUES (?)", [2])
    """)
    reader = open_reader(URL)
    assert [count_rows(reader, name) for name in ("items", "loads")] == [100, 1]


def test_statement_keeps_its_target_while_another_gets_a_query(open_reader):  # noqa: F811
    run_client("""
        statement = cursor.adbc_statement
        statement.set_options(**{"adbc.ingest.target_table": "loads"})
        statement.set_options(**{"adbc.ingest.mode": "adbc.ingest.mode.append"})
        for _ in range(2):
            connection.cursor().execute("SELECT ?", [1]).fetchall()
            statement.bind_stream(rows)
            statement.execute_update()
    """)
    assert count_rows(open_reader(URL), "loads") == 200


def test_error_of_an_ingested_stream_is_reported_and_aborts_the_transaction(open_reader):  # noqa: F811
    run_client("""
        def read_batches(batch_count):
            yield from rows.to_batches() * batch_count
            raise OSError("the source has failed")

        def check_ingestion(table, batch_count):
            stream = pyarrow.RecordBatchReader.from_batches(rows.schema, read_batches(batch_count))
            check_error("the source has failed", cursor.adbc_ingest, table, stream, "replace")

        cursor.adbc_ingest("items", rows[:7])
        for batch_count in (0, 1, 3000):
            check_ingestion("autocommitted", batch_count)
            cursor.execute("BEGIN")
            check_ingestion("items", batch_count)
            check_error("not saved", cursor.execute, "COMMIT")
        cursor.adbc_ingest("items", rows, "append")
    """)
    assert count_rows(open_reader(URL), "items") == 107


@pytest.mark.parametrize(
    "script",
    [
        "INSERT INTO loads FROM staged; DELETE FROM staged",
        "BEGIN; INSERT INTO loads FROM staged; TRUNCATE staged; COMMIT; -- end",
        "CREATE OR REPLACE TABLE loads AS FROM loads UNION ALL FROM staged; TRUNCATE staged;",
        "WITH moved AS (INSERT INTO loads FROM staged RETURNING *) FROM moved; TRUNCATE staged",
        "EXPLAIN ANALYZE INSERT INTO loads FROM staged; TRUNCATE staged",
        "INSERT INTO loads FROM staged; TRUNCATE staged; INSERT INTO loads FROM staged; "
        "TRUNCATE staged;",
        "PREPARE clear AS DELETE FROM staged; INSERT INTO loads FROM staged; EXECUTE clear",
        "SET VARIABLE n = (SELECT count(*) FROM staged); "
        "WITH old AS (DELETE FROM staged RETURNING 1) "
        "INSERT INTO loads FROM range(getvariable('n'))",
    ],
    ids=["insert", "transaction", "replace", "cte", "explain", "duplicate", "execute", "variable"],
)
def test_repeated_script_does_not_omit_its_changes(open_reader, script):  # noqa: F811
    run_client(f"""
        other = connection.cursor().execute("CREATE TABLE staged AS SELECT 1")
        cursor.execute({script!r})
        for _ in range(2):
            other.execute("INSERT INTO staged VALUES (1)")
            check_error("run it on a new cursor", cursor.execute, {script!r})
            connection.cursor().execute({script!r})
        for _ in range(2):
            other.execute("INSERT INTO staged VALUES (1)")
            cursor.executescript({script!r})
    """)
    assert count_rows(open_reader(URL), "loads") == 5


def test_prepared_statement_at_the_end_of_a_script_can_be_repeated(open_reader):  # noqa: F811
    run_client("""
        cursor.execute("DELETE FROM loads; PREPARE add_load AS INSERT INTO loads VALUES (?)")
        for value in range(3):
            connection.cursor().execute(f"EXECUTE add_load({value})")
    """)
    assert count_rows(open_reader(URL), "loads") == 3


def test_repetition_of_a_failed_query_fails(open_reader):  # noqa: F811
    """The cursor does not set the query again."""
    run_client("""
        cursor.execute("CREATE TABLE stock AS SELECT 0 AS amount")
        script = "UPDATE stock SET amount = amount + 1; INSERT INTO loads VALUES (1)"
        with connection.adbc_clone() as other:
            other.cursor().execute("UPDATE stock SET amount = 10")
            for query, text in [(script, "onflict"), ("INSERT loads", "syntax error")]:
                for failing_cursor in (cursor, connection.cursor()):
                    check_error(text, failing_cursor.execute, query)
                    check_error("unsuccessfully prepared", failing_cursor.execute, query)
        cursor.execute(script)
        cursor.execute("-- no statement")
    """)
    assert count_rows(open_reader(URL), "loads") == 1


def test_repetition_that_omits_no_change_is_accepted(open_reader):  # noqa: F811
    run_client("""
        insert = "INSERT INTO loads VALUES (1)"
        other = connection.cursor()
        for _ in range(2):
            connection.cursor().execute(f"{insert};{insert}")
            other.execute(insert)
            cursor.execute(f"SET threads = 2; CREATE TABLE IF NOT EXISTS loads (id INT); {insert}")
        parameters = pyarrow.concat_tables([rows[:1]] * 2)
        cursor.executemany(f"{insert}; INSERT INTO loads VALUES (?)", parameters)
    """)
    assert count_rows(open_reader(URL), "loads") == 11


def test_ingestions_alternate_with_other_statements(open_reader):  # noqa: F811
    run_client("""
        other = connection.cursor()
        for mode in ("replace", "replace", "append", "create_append"):
            cursor.adbc_ingest("items", rows, mode)
            cursor.adbc_ingest("numbered", rows.rename_columns(["0"]), mode)
            cursor.execute("SELECT count(*) FROM items").fetchall()
            other.execute("INSERT INTO loads VALUES (?)", [100])
            check_error("Conversion", other.execute, "INSERT INTO loads SELECT ?::INT", ["text"])
            connection.cursor().adbc_prepare("SELECT ?, ?")
            with connection.cursor() as unused:
                unused.executemany("INSERT INTO items VALUES (?)", [])
    """)
    reader = open_reader(URL)
    assert [count_rows(reader, name) for name in ("items", "numbered", "loads")] == [300, 300, 4]


def test_unexecuted_or_failed_query_prevents_no_ingestion(open_reader):  # noqa: F811
    """The large ingestion flushes its appender twice."""
    run_client("""
        cursor.execute("CREATE TABLE items AS FROM range(50)").adbc_ingest("other", rows)
        unexecuted = connection.cursor()
        unexecuted.adbc_prepare("SELECT ?")
        check_error("missing", connection.cursor().execute, "FROM missing WHERE ?", [1])
        connection.cursor().adbc_ingest("items", rows, "replace")
        connection.cursor().adbc_ingest("loads", pyarrow.concat_tables([rows] * 3000), "append")
        unexecuted.adbc_prepare("SELECT ? + 1")
        unexecuted.adbc_ingest("items", rows[:7], "replace")
        check_error("missing", connection.cursor().execute, "FROM missing WHERE ?", [1])
        connection.cursor().adbc_ingest("items", rows, "append")
        cursor.executemany("DELETE FROM items WHERE id IN (?, ?)", [])
        connection.cursor().adbc_ingest("items", rows, "append")
    """)
    reader = open_reader(URL)
    assert [count_rows(reader, name) for name in ("items", "loads")] == [207, 300_000]


@pytest.mark.parametrize("mode", ["append", "replace"])
def test_query_with_another_parameter_count_is_not_ingested(open_reader, mode):  # noqa: F811
    run_client(f"""
        cursor.execute("CREATE TABLE items (id BIGINT); SET VARIABLE extra = 1")
        cursor.adbc_ingest("items", rows, {mode!r})
        query = "INSERT INTO loads VALUES ($total + $extra)"
        cursor.execute(query, pyarrow.table(dict(total=[7])))
        assert cursor.execute("FROM loads").fetchall() == [(8,)]
    """)
    assert count_rows(open_reader(URL), "items") == 100


@pytest.mark.parametrize("repetition_count", [0, 2])
def test_failed_commit_does_not_enable_autocommit(open_reader, repetition_count):  # noqa: F811
    """The repetition of that commit alone must fail, since it would save nothing."""
    source = f"""
        cursor.execute("CREATE TABLE days (day INT PRIMARY KEY)")
        connection.commit()
        with connection.adbc_clone() as other:
            cursor.execute("INSERT INTO days VALUES (1); INSERT INTO loads VALUES (1)")
            other.cursor().execute("INSERT INTO days VALUES (1)")
            other.commit()
        check_error("Failed to commit", connection.commit)
        for _ in range({repetition_count}):
            check_error("repeat its statements", connection.commit)
        if {repetition_count}:
            connection.rollback()
        cursor.execute("INSERT INTO loads VALUES (2)")
        connection.rollback()
        cursor.execute("INSERT INTO loads VALUES (3)")
        connection.commit()
    """
    prologue = PROLOGUE.replace("autocommit=True", "autocommit=False")
    run_program(CLIENT_PROGRAMS / "python", "-c", prologue + source)
    assert open_reader(URL).execute("FROM loads").fetchall() == [(3,)]


def test_repetition_of_a_failed_query_ingests_nothing(open_reader):  # noqa: F811
    """The driver rejects a blank query before it changes its statement."""
    run_client(f"""
        import contextlib
        for parameters in (None, [1]):
            cursor.adbc_ingest("items", rows, "replace")
            check_error("No statements", cursor.execute, " ", parameters)
            check_error({REMEDY!r}, cursor.execute, " ", parameters)
        for query in ("FROM missing WHERE ?", "SELEC ?", "SELECT 1"):
            with contextlib.suppress(dbapi.Error):
                cursor.execute(query, [1])
            with contextlib.suppress(TypeError):
                cursor.adbc_ingest("items", [1], "replace")
            check_error({REMEDY!r}, cursor.execute, query, [1])
    """)
    assert count_rows(open_reader(URL), "items") == 100


def test_data_frame_with_numbered_columns_is_ingested_after_a_query(open_reader):  # noqa: F811
    run_client("""
        import pandas
        frame = pandas.DataFrame([(7,)])
        for data in (frame, pyarrow.RecordBatch.from_pandas(frame), rows[:1].to_batches()[0]):
            cursor.execute("DELETE FROM loads WHERE row_count < ?", [2])
            cursor.adbc_ingest("loads", data, "append")
    """)
    assert count_rows(open_reader(URL), "loads") == 3


@pytest.mark.parametrize("option", ["db_schema_name='archive'", "catalog_name='other'"])
def test_ingestion_after_a_query_needs_its_schema_and_catalog_again(open_reader, option):  # noqa: F811
    run_client(f"""
        cursor.execute("CREATE SCHEMA archive; ATTACH ':memory:' AS other")
        for mode in ("create", "append"):
            cursor.adbc_ingest("loads", rows, mode, {option})
            cursor.execute("SELECT 1").fetchall()
        query = "FROM {option.split("'")[1]}.loads"
        for _ in range(2):
            check_error("is ambiguous", cursor.adbc_ingest, "loads", rows[:5], "replace")
            assert cursor.execute("FROM loads WHERE ?", [True]).fetchall() == []
        cursor.adbc_ingest(
            "loads", rows[:3], "replace", catalog_name="shipments", db_schema_name="main"
        )
        assert len(cursor.execute(query).fetchall()) == 200
    """)
    assert count_rows(open_reader(URL), "loads") == 3


@pytest.mark.parametrize("query", ["SELECT 1", "USE staging"])
def test_query_does_not_redirect_the_ingestions_of_a_cursor_with_a_schema(open_reader, query):  # noqa: F811
    run_client(f"""
        cursor.execute("CREATE SCHEMA staging; INSERT INTO loads VALUES (1)")
        options = {{"adbc.ingest.target_db_schema": "staging"}}
        with connection.cursor(adbc_stmt_kwargs=options) as new:
            new.adbc_ingest("loads", rows, "replace")
            new.execute({query!r}).fetchall()
            check_error("is ambiguous", new.adbc_ingest, "loads", rows, "replace")
            new.adbc_ingest("scratch", rows, temporary=True)
    """)
    assert count_rows(open_reader(URL), "loads") == 1


def test_ingestion_after_a_query_can_omit_the_default_schema_and_catalog(open_reader):  # noqa: F811
    run_client("""
        cursor.adbc_ingest("items", rows, catalog_name="shipments", db_schema_name="main")
        for options in ({}, dict(catalog_name="shipments"), dict(db_schema_name="main")):
            cursor.execute("SELECT 1").fetchall()
            cursor.adbc_ingest("items", rows, "append", **options)
    """)
    assert count_rows(open_reader(URL), "items") == 400


def test_error_of_a_stream_of_parameters_is_reported_and_aborts_the_transaction(open_reader):  # noqa: F811
    run_client("""
        def create_stream(batch_count, has_error=True):
            def read_batches():
                yield from rows[:1].to_batches() * batch_count
                if has_error:
                    raise OSError("the source has failed")

            return pyarrow.RecordBatchReader.from_batches(rows.schema, read_batches())

        insert = "INSERT INTO loads VALUES (?)"
        for method in (cursor.executemany, cursor.execute):
            for batch_count in (0, 3):
                connection.cursor().execute("BEGIN")
                check_error("the source has failed", method, insert, create_stream(batch_count))
                check_error("aborted", connection.cursor().execute, "SELECT 1")
                connection.cursor().execute("ROLLBACK")
            check_error("earlier rows are saved", method, insert, create_stream(1))
            method(insert, create_stream(10, has_error=False))
    """)
    assert count_rows(open_reader(URL), "loads") == 22


@pytest.mark.parametrize("method", ["execute", "executemany"])
def test_arrow_parameters_are_not_ingested_after_an_ingestion_of_invalid_data(open_reader, method):  # noqa: F811
    run_client(f"""
        import contextlib
        connection.cursor().adbc_ingest("items", rows)
        for parameters in (rows[:1], rows[:1].to_batches()[0], rows[:1].to_pandas()):
            with connection.cursor() as cursor:
                cursor.{method}("INSERT INTO loads VALUES (?)", parameters)
                with contextlib.suppress(TypeError):
                    cursor.adbc_ingest("items", [1], "replace")
                for _ in range(2):
                    check_error(
                        {REMEDY!r}, cursor.{method}, "INSERT INTO loads VALUES (?)", parameters
                    )
    """)
    reader = open_reader(URL)
    assert [count_rows(reader, name) for name in ("items", "loads")] == [100, 3]


def test_ingestion_that_cannot_be_parameters_follows_a_query_with_arrow_parameters(open_reader):  # noqa: F811
    run_client("""
        wide_row = pyarrow.table(dict(id=[1], amount=[2]))
        for table, data in [("loads", rows), ("loads", rows[:0]), ("items", wide_row)]:
            cursor.execute("SELECT ?", rows[:1]).fetchall()
            assert cursor.adbc_ingest(table, data, "create_append") == len(data)
    """)
    reader = open_reader(URL)
    assert [count_rows(reader, name) for name in ("items", "loads")] == [1, 100]


@pytest.mark.parametrize(
    ("option", "table"),
    [("db_schema_name='archive'", "archive.loads"), ("catalog_name='other'", "other.loads")],
)
def test_ingestion_does_not_inherit_the_target_of_the_preceding_one(open_reader, option, table):  # noqa: F811
    run_client(f"""
        cursor.execute("CREATE SCHEMA archive; ATTACH ':memory:' AS other")
        for _ in range(2):
            cursor.adbc_ingest("loads", rows, "create_append", {option})
            for name in ("loads", "items"):
                check_error("is ambiguous", cursor.adbc_ingest, name, rows[:3], "replace")
        assert len(cursor.execute("FROM {table}").fetchall()) == 200
    """)
    assert count_rows(open_reader(URL), "loads") == 0


def test_ingestion_does_not_inherit_the_schema_of_one_with_invalid_data(open_reader):  # noqa: F811
    run_client("""
        import contextlib
        cursor.execute("CREATE SCHEMA archive")
        with contextlib.suppress(TypeError):
            cursor.adbc_ingest("loads", [1], db_schema_name="archive")
        for _ in range(2):
            check_error("is ambiguous", cursor.adbc_ingest, "items", rows)
        options = {
            "adbc.ingest.target_catalog": "shipments", "adbc.ingest.target_db_schema": "archive"
        }
        with connection.cursor(adbc_stmt_kwargs=options) as new:
            for _ in range(2):
                new.adbc_ingest("items", rows, "create_append")
    """)
    assert open_reader(URL).execute("SELECT count(*) FROM archive.items").fetchall() == [(200,)]


def test_schema_that_is_set_once_applies_to_each_ingestion(open_reader):  # noqa: F811
    run_client("""
        cursor.execute("CREATE SCHEMA archive")
        options = {"adbc.ingest.target_db_schema": "archive"}
        with connection.cursor(adbc_stmt_kwargs=options) as new:
            for table in ("loads", "items", "loads"):
                new.adbc_ingest(table, rows, "create_append")
        statement = cursor.adbc_statement
        statement.set_options(**{"adbc.ingest.target_table": "loads"}, **options)
        statement.set_options(**{"adbc.ingest.mode": "adbc.ingest.mode.append"})
        for _ in range(3):
            statement.bind_stream(rows)
            statement.execute_update()
    """)
    assert open_reader(URL).execute("SELECT count(*) FROM archive.loads").fetchall() == [(500,)]


@pytest.mark.parametrize(
    ("last_statement", "parameters"),
    [("SELECT ?", [1]), ("PIVOT loads ON row_count", None), ("PRAGMA table_info('loads')", None)],
    ids=["parameters", "pivot", "pragma"],
)
def test_repeated_script_is_refused_for_each_kind_of_last_statement(
    open_reader,  # noqa: F811
    last_statement,
    parameters,
):
    script = f"INSERT INTO loads VALUES (1); {last_statement}"
    run_client(f"""
        cursor.execute({script!r}, {parameters}).fetchall()
        for _ in range(2):
            check_error("run it on a new cursor", cursor.execute, {script!r}, {parameters})
        for _ in range(2):
            cursor.execute({last_statement!r}, {parameters}).fetchall()
        cursor.execute({script!r}, {parameters})
    """)
    assert count_rows(open_reader(URL), "loads") == 2
