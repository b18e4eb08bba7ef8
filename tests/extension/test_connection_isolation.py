"""One connection's calls change neither the metadata nor the waits of another."""

from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row, wait_for_writer  # noqa: F401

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


def test_hold_of_a_replaced_attachment_fails_until_its_release(attach, url, tmp_path):
    attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 1")
    holder = attach("reader")
    fetch_row(holder, "SELECT pailfs_hold_snapshot('db', NULL, NULL)")
    replace = f"ATTACH OR REPLACE 'pailfs:{url}' AS db (cache_directory '{tmp_path}/reader')"
    assert fetch_row(holder.cursor().execute(replace), "FROM db.items") == (1,)
    with pytest.raises(duckdb.InvalidInputException, match="call pailfs_release_snapshot"):
        holder.execute("FROM db.items")
    fetch_row(holder, "SELECT pailfs_release_snapshot('db')")
    holder.cursor().execute(replace)
    assert fetch_row(holder, "FROM db.items") == (1,)


@pytest.mark.parametrize("replace", ["ATTACH OR REPLACE", "USE memory; DETACH db; ATTACH"])
def test_hold_fails_once_another_connection_gives_its_alias_to_a_writer(
    attach, url, tmp_path, replace
):
    attach("writer", writer=True).execute("CREATE TABLE items (id INT)")
    holder = attach("reader")
    promoter = holder.cursor()
    for connection in (holder, promoter):
        fetch_row(connection, "SELECT pailfs_hold_snapshot('db', NULL, NULL)")
    holder.execute("PREPARE list_items AS FROM db.items")
    promoter.execute(f"""
        {replace} 'pailfs:{url}?cache_directory={tmp_path}/reader&writer=true' AS db;
        INSERT INTO db.items VALUES (1)
    """)
    for statement in ("FROM db.items", "EXECUTE list_items", "DELETE FROM items"):
        with pytest.raises(duckdb.InvalidInputException, match="call pailfs_release_snapshot"):
            holder.execute(statement)
    assert fetch_row(holder.cursor(), "CHECKPOINT db; FROM db.items") == (1,)
    fetch_row(holder, "SELECT pailfs_release_snapshot('db')")
    assert fetch_row(holder, "UPDATE items SET id = 2; FROM items") == (2,)


def test_wait_for_a_version_pins_no_replica(attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0")
    waiter = attach("reader", max_replicas=2)
    report = waiter.cursor().execute("BEGIN")
    for _ in range(4):
        assert fetch_row(report, "SELECT count(*) FROM db.items") == (1,)
        wait_for_writer(waiter, writer.execute("INSERT INTO items VALUES (1)"))


def test_hold_of_a_renamed_attachment_ignores_its_former_alias(attach, url, tmp_path):
    writer = attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 1")
    holder = attach("reader")
    fetch_row(holder, "SELECT pailfs_hold_snapshot('db', NULL, NULL)")
    holder.execute("USE memory; ALTER DATABASE db SET ALIAS TO previous")
    [version] = fetch_row(writer, "INSERT INTO items VALUES (2); SELECT pailfs_version('db')")
    fetch_row(holder.cursor(), f"SELECT pailfs_hold_snapshot('previous', {version}, NULL)")
    holder.execute(f"ATTACH 'pailfs:{url}' AS db (cache_directory '{tmp_path}/reader')")
    assert fetch_row(holder, "SELECT count(*) FROM db.items") == (2,)
    fetch_row(holder, "SELECT pailfs_hold_snapshot('db', NULL, NULL)")
    assert fetch_row(holder, "SELECT count(*) FROM previous.items") == (1,)
