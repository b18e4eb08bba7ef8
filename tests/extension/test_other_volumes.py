"""A statement depends only on the volumes that it uses, and a COMMIT on the one that it wrote."""

import os
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)
from extension.test_writer_waits import TIMEOUT_SECONDS

COPY_ROW = "INSERT INTO other.orders SELECT min(id) FROM db.items"
# Each accesses `db` first or last, which decides the order of DuckDB's commits.
TRANSACTIONS = pytest.mark.parametrize(
    "transaction",
    [f"BEGIN; FROM db.items LIMIT 1; {COPY_ROW}", f"BEGIN; FROM other.orders; {COPY_ROW}"],
    ids=["read_first", "written_first"],
)
STATEMENTS = [
    "INSERT INTO other.orders SELECT abs(range)::INTEGER FROM range(2)",
    "UPDATE other.orders SET id = id + 1 WHERE id IN (SELECT max(id) FROM other.orders)",
    "DELETE FROM other.orders WHERE id::VARCHAR COLLATE NOCASE LIKE '0%'",
    "SELECT sum(id) OVER (), to_json(id)::JSON, nullif(id, 5) FROM other.orders ORDER BY 1",
    "CREATE TABLE other.copy AS SELECT count(DISTINCT id), avg(id) FROM other.orders",
    "ALTER TABLE other.copy ADD COLUMN score DOUBLE DEFAULT random()",
    "SELECT pailfs_version('other')",
    "USE other",
    "SELECT count(*) FROM orders",
]


@pytest.fixture
def other_url(url):
    return f"{url}-other"


@pytest.fixture
def writer(attach, attach_other):
    """Has the writers `db`, which is its default, and `other`."""
    writer = attach_other(attach("writer", writer=True), "other_writer", "&writer=true")
    return writer.execute("""
        CREATE TABLE items AS SELECT range AS id FROM range(10_000); CREATE TYPE size AS INT;
        CREATE MACRO add_one(value) AS value + 1; CREATE TABLE other.orders (id INT)
    """)


@pytest.fixture
def attach_other(store, other_url, tmp_path):
    def attach_as_client(connection, name, parameters=""):
        path = f"pailfs:{other_url}?cache_directory={tmp_path / name}{parameters}"
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("AWS_ENDPOINT_URL", store.get_endpoint(name))
            return connection.execute(f"ATTACH '{path}' AS other")

    return attach_as_client


def fence_writer(attach, writer):
    attach("successor", writer=True)
    with pytest.raises(duckdb.Error, match="writer fenced"):
        writer.execute("INSERT INTO db.items VALUES (1)")


def check_other_volume(connection):
    """Runs statements that do not use `db`, the default database of `connection`."""
    with pytest.raises(duckdb.CatalogException, match="missing"):
        connection.execute("FROM other.missing")
    return [connection.execute(statement).fetchall() for statement in STATEMENTS][-1]


@TRANSACTIONS
def test_commit_succeeds_after_a_failed_checkpoint_of_a_volume_that_it_has_read(
    attach, writer, other_url, transaction
):
    cursor = writer.cursor().execute(transaction)
    with pytest.raises(duckdb.Error, match="Checkpoint aborted"):
        writer.execute("SET debug_checkpoint_abort = 'before_header'; CREATE SEQUENCE ids")
    cursor.execute("COMMIT; RESET debug_checkpoint_abort")
    assert fetch_row(attach("reader", url=other_url), "FROM orders") == (0,)
    with pytest.raises(duckdb.Error, match="must be opened again"):
        cursor.execute("FROM db.items")
    writer.execute("USE other; DETACH db")
    assert fetch_row(attach("successor", writer=True), "SELECT count(*) FROM items") == (10_000,)


@pytest.mark.parametrize("is_fence_known", [False, True])
def test_commit_succeeds_after_the_fence_of_a_detached_volume(
    attach, writer, other_url, is_fence_known
):
    cursor = writer.cursor().execute(f"INSERT INTO db.items VALUES (1); BEGIN; {COPY_ROW}")
    if is_fence_known:
        fence_writer(attach, writer)
    writer.execute("USE other; DETACH db")
    assert fetch_row(attach("next", writer=True), "SELECT count(*) FROM items") == (10_001,)
    cursor.execute("COMMIT")
    assert fetch_row(attach("reader", url=other_url), "FROM orders") == (0,)


@pytest.mark.parametrize("table", ["other.orders", "memory.orders"])
@pytest.mark.parametrize("is_fenced", [False, True], ids=["working", "fenced"])
def test_commit_with_a_sequence_of_another_volume_states_its_true_outcome(
    attach, writer, table, is_fenced
):
    writer.execute(f"""
        CREATE SEQUENCE ids; CREATE TABLE memory.orders (id INT);
        PREPARE add_order AS INSERT INTO {table} VALUES ($1);
        BEGIN; FROM db.items LIMIT 1; EXECUTE add_order(nextval('db.ids'))
    """)
    if is_fenced:
        attach("successor", writer=True)
        outcome = "was not saved$" if table == "other.orders" else "the rows are committed"
        with pytest.raises(duckdb.TransactionException, match=f"writer fenced.*{outcome}"):
            writer.execute("COMMIT")
    else:
        writer.execute("COMMIT")
        assert fetch_row(attach("successor", writer=True), "SELECT nextval('ids')") == (2,)
    expected_rows = [] if is_fenced and table == "other.orders" else [(1,)]
    assert writer.execute(f"FROM {table}").fetchall() == expected_rows


def test_detach_without_a_transaction_checkpoints(attach, writer):
    writer.execute("INSERT INTO items VALUES (1); USE other; DETACH db")
    assert list(get_status(attach("reader"))["daemon"]["files"]) == ["pailfs.duckdb"]


def test_commit_that_waits_for_the_store_blocks_no_volume_that_it_has_read(store, writer):
    cursor = writer.cursor().execute(f"BEGIN; FROM db.items LIMIT 1; {COPY_ROW}")
    commits = {"client": "other_writer", "method": "PUT"}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **commits) as rule:
        commit = pool.submit(cursor.execute, "COMMIT")
        rule.wait_until_triggered()
        writer.execute("SET pailfs_max_wal_size = '1B'; UPDATE items SET id = id + 1")
        assert get_status(writer)["writer"]["cancelled_transaction_count"] == 0
    commit.result()
    assert fetch_row(writer, "INSERT INTO other.orders VALUES (1)") == (1,)


def test_fenced_default_volume_fails_no_statement_on_another(attach, writer):
    fence_writer(attach, writer)
    assert check_other_volume(writer) == [(1,)]
    for statement in ("USE db.main", "SELECT db.add_one(1)"):
        with pytest.raises(duckdb.Error, match="writer fenced"):
            writer.execute(statement)


def test_blocked_commit_of_the_default_volume_delays_no_statement_on_another(store, writer):
    with ThreadPoolExecutor() as pool, store.add_rule("pause", client="writer") as rule:
        commit = pool.submit(writer.cursor().execute, "CREATE SEQUENCE db.ids")
        rule.wait_until_triggered()
        assert pool.submit(check_other_volume, writer).result(TIMEOUT_SECONDS) == [(1,)]
    commit.result()


@pytest.mark.xfail(
    "PAILFS_USE_STATIC_BUILD" in os.environ,
    reason="in the static build, a missing name waits for every volume: docs/known-issues.md",
    raises=TimeoutError,
    strict=True,
)
def test_throttled_default_reader_delays_no_statement_on_another(
    store, attach, attach_other, writer
):
    def query_other_volume():
        with pytest.raises(duckdb.CatalogException, match="missing"):
            reader.execute("FROM other.missing")
        assert fetch_row(reader, "SELECT abs(count(*)) FROM other.orders") == (0,)
        return fetch_row(reader, "USE other; SELECT count(*) FROM orders")

    def has_timed_out():
        with suppress(duckdb.Error):
            probe.execute("DESCRIBE db.items").fetchall()
            return False
        return True

    reader = attach_other(attach("reader", max_staleness="1s"), "other_reader")
    probe = reader.cursor().execute("SET max_execution_time = 500")
    with ThreadPoolExecutor() as pool, store.add_rule("error", client="reader", status=503):
        wait_until(has_timed_out)
        assert pool.submit(query_other_volume).result(TIMEOUT_SECONDS) == (0,)


def test_new_macro_of_the_default_reader_replaces_a_reused_plan(attach, attach_other, writer):
    reader = attach_other(attach("reader"), "other_reader")
    query = "SELECT abs(count(*)) FROM other.orders WHERE id = 1"
    assert {fetch_row(reader, query) for _ in range(5)} == {(0,)}
    wait_for_writer(reader, writer.execute("CREATE MACRO abs(value) AS value + 7"))
    assert fetch_row(reader, query) == (7,)


def test_alters_that_search_each_others_volume_both_end(writer):
    def add_column(table, other_name):
        statement = f"ALTER TABLE {table} ADD COLUMN score INT DEFAULT {other_name}.missing(1)"
        for _ in range(20):
            barrier.wait(TIMEOUT_SECONDS)
            with pytest.raises((duckdb.CatalogException, duckdb.BinderException)):
                cursors[table].execute(statement)

    barrier = threading.Barrier(2)
    cursors = {table: writer.cursor() for table in ("db.items", "other.orders")}
    with ThreadPoolExecutor() as pool:
        alters = [
            pool.submit(add_column, *pair) for pair in zip(cursors, ("other", "db"), strict=True)
        ]
        wait(alters, TIMEOUT_SECONDS)
        for cursor in cursors.values():
            cursor.interrupt()
    assert [alter.exception() for alter in alters] == [None, None]


def test_names_of_the_default_volume_keep_their_precedence(writer):
    writer.execute("CREATE MACRO memory.add_one(value) AS 0; SET search_path = 'db,memory'")
    assert fetch_row(writer, "SELECT add_one(1), 1::size") == (2, 1)
    writer.execute("DROP MACRO add_one; CREATE MACRO lower(text) AS 'macro'")
    assert fetch_row(writer, "SELECT lower('A'), add_one(1)") == ("macro", 0)
    writer.create_function("get_source", lambda: "host", [], "VARCHAR")
    writer.execute("DROP MACRO lower; CREATE MACRO get_source() AS 'volume'")
    assert fetch_row(writer, "SELECT get_source()") == ("volume",)
    writer.execute("CREATE SCHEMA db.other")
    with pytest.raises(duckdb.BinderException, match="Ambiguous reference"):
        writer.execute("FROM other.orders")
    assert fetch_row(writer, "USE other; SELECT current_database()") == ("db",)


def test_hint_of_a_missing_table_names_one_of_the_searched_volume(writer):
    with pytest.raises(duckdb.CatalogException, match='Did you mean "items"'):
        writer.execute("FROM item")


def test_outdated_reader_in_the_search_path_is_not_skipped(store, attach, attach_other, writer):
    query = "SELECT get_source() FROM other.orders"
    writer.execute(
        "INSERT INTO other.orders VALUES (1); CREATE MACRO other.get_source() AS 'other'"
    )
    reader = attach_other(attach("reader", max_staleness="0s"), "other_reader")
    assert fetch_row(reader, f"SET search_path = 'db,other'; {query}") == ("other",)
    probe = reader.cursor().execute("SET search_path = 'db,other'; SET max_execution_time = 500")
    with store.add_rule("pause", client="reader"):
        writer.execute("CREATE MACRO db.get_source() AS 'db'")
        with pytest.raises(duckdb.Error):
            probe.execute(query).fetchall()
    assert fetch_row(reader, query) == ("db",)


@pytest.mark.parametrize("macro_count", [0, 100])
def test_new_macro_takes_precedence_within_a_transaction(writer, macro_count):
    macros = "".join(f"CREATE MACRO macro_{index}() AS 1;" for index in range(macro_count))
    cursor = writer.execute(f"BEGIN; {macros} COMMIT").cursor().execute("USE db; BEGIN")
    assert fetch_row(cursor, "SELECT lower('A')") == ("a",)
    writer.execute("CREATE MACRO lower(text) AS 'macro'")
    # The first query can have started the snapshot.
    result = fetch_row(cursor, "SELECT lower('A')")
    assert result == fetch_row(cursor, "SELECT lower('A') FROM items LIMIT 1")
    assert fetch_row(cursor, "COMMIT; SELECT lower('A')") == ("macro",)


@pytest.mark.parametrize(("alias", "table"), [("db", "db.items"), ("other", "other.orders")])
def test_version_of_a_writer_starts_the_snapshot(writer, alias, table):
    cursor = writer.cursor().execute("BEGIN")
    fetch_row(cursor, f"SELECT pailfs_version('{alias}')")
    writer.execute(f"INSERT INTO {table} VALUES (-1)")
    assert fetch_row(cursor, f"SELECT count(*) FROM {table} WHERE id = -1") == (0,)
