"""One connection's calls change neither the metadata nor the waits of another."""

from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401

LIST_COLUMNS = "SELECT list(column_name) FROM duckdb_columns() WHERE table_name = 'v'"


@pytest.mark.parametrize("statement", ["USE db", "BEGIN", "FROM range(10_000_000)"])
def test_get_table_names_keeps_the_columns_of_a_view(attach, statement):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE t (id INT, name TEXT); CREATE VIEW v AS FROM t")
    for connection in (writer, attach("reader")):
        cursor = connection.cursor().execute(statement)
        assert cursor.get_table_names("FROM db.v") == {"t"}
        assert fetch_row(connection, LIST_COLUMNS) == (["id", "name"],)
        assert cursor.sql("FROM db.v").columns == ["id", "name"]


def test_reader_reports_the_encryption_and_the_tags_of_the_writer(attach):
    query = "SELECT encrypted, cipher, tags FROM duckdb_databases() WHERE database_name = 'db'"
    arguments = {"config": {"force_mbedtls_unsafe": True}, "clause": "(ENCRYPTION_KEY 'key')"}
    expected = fetch_row(attach("writer", writer=True, **arguments), query)
    assert expected[0]
    assert fetch_row(attach("reader", **arguments), query) == expected


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_earlier_failure_does_not_cancel_the_wait_of_a_bind(store, attach, is_interrupted):
    writer = attach("writer", writer=True).execute("CREATE TABLE t AS SELECT 'a' AS label")
    earlier, waiting = writer.cursor(), writer.cursor()

    def run_earlier_query():
        with pytest.raises(duckdb.ConversionException):
            fetch_row(earlier, "SELECT label::INT FROM db.t")
        if is_interrupted:
            earlier.interrupt()

    with ThreadPoolExecutor(1) as client_thread, ThreadPoolExecutor(1) as alter_thread:
        client_thread.submit(run_earlier_query).result()
        with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
            alter = alter_thread.submit(writer.execute, "ALTER TABLE t ADD COLUMN weight INT")
            rule.wait_until_triggered()
            relation = client_thread.submit(
                lambda: waiting.sql("SELECT label FROM db.t").fetchall()
            )
            # A wait is cancelled only once it has lasted 1 s.
            wait([relation], timeout=2)
        alter.result()
        assert relation.result() == [("a",)]


def test_release_of_a_hold_needs_no_snapshot(store, writer, attach):
    """No snapshot is available here, as none is on a connection whose held version has expired."""
    reader = attach("reader", max_staleness=0)
    with store.add_rule("reset", client="reader"):
        with pytest.raises(duckdb.Error, match="stale snapshot"):
            reader.execute("FROM items")
        assert fetch_row(reader, "SELECT pailfs_release_snapshot('db')") == (True,)
        assert reader.description[0][0] == "pailfs_release_snapshot('db')"
