"""A commit is whole or absent, and its result says which."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import create_attach_function, fetch_row, pause_daemon  # noqa: F401
from testkit.mount import pause_process

MANIFEST = {"client": "writer", "key_contains": "manifest"}
SCHEMA = "CREATE TABLE items (id INT PRIMARY KEY, weight INT); INSERT INTO items VALUES (1, 0)"
REPLACE_KEY = "DELETE FROM items; INSERT INTO items VALUES (1, 1)"
CHANGES = {
    "wal": REPLACE_KEY,
    "bulk": f"{REPLACE_KEY}; CREATE TABLE large AS FROM range(130_000)",
    "checkpoint": f"{REPLACE_KEY}; CREATE SEQUENCE ids",
}
WEIGHT = "SELECT weight FROM db.items"


@contextlib.contextmanager
def commit_with_lost_reply(store, writer, action="apply_then_drop"):
    """Yields the commit's future. The writer learns the sync's outcome only after the block."""
    # A pause must also hold the request's hedge.
    count = None if action == "pause" else 1
    with (
        ThreadPoolExecutor() as pool,
        store.add_rule("pause", method="GET", **MANIFEST),
        store.add_rule(action, method="PUT", count=count, **MANIFEST) as rule,
    ):
        commit = pool.submit(writer.execute, "COMMIT")
        rule.wait_until_triggered() if action == "pause" else rule.wait_until_completed()
        yield commit


@pytest.mark.parametrize("case", CHANGES)
@pytest.mark.parametrize("action", ["apply_then_drop", "pause"])
def test_commit_beside_a_takeover_succeeds_if_and_only_if_it_is_saved(store, attach, case, action):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; BEGIN; {CHANGES[case]}")
    with commit_with_lost_reply(store, writer, action) as commit:
        [is_saved] = fetch_row(attach("successor", writer=True), WEIGHT)
    assert is_saved == (action == "apply_then_drop")
    if is_saved:
        commit.result()
    else:
        with pytest.raises(duckdb.TransactionException, match=r"writer fenced.*was not saved"):
            commit.result()
    with pytest.raises(duckdb.Error, match="writer fenced"):
        writer.execute("DELETE FROM items")


def test_commit_after_the_end_of_its_writer_says_that_it_was_not_saved(attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    cursor = writer.cursor().execute("BEGIN; INSERT INTO db.items VALUES (2, 0)")
    attach("successor", writer=True)
    with pytest.raises(duckdb.Error, match="writer fenced"):
        writer.execute("DELETE FROM items")
    with pytest.raises(duckdb.TransactionException, match="the transaction was not saved"):
        cursor.execute("COMMIT")


@pytest.mark.parametrize("case", ["wal", "checkpoint"])
def test_commit_is_unknown_and_not_fenced_after_17_takeovers(store, attach, case):
    store.set_network(latency_ms=(0, 0))
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; BEGIN; {CHANGES[case]}")
    with commit_with_lost_reply(store, writer) as commit:
        for _ in range(17):
            attach("successor", writer=True).close()
    assert "the outcome of the commit is unknown" in str(commit.exception())
    assert "writer fenced" not in str(commit.exception())


def test_paused_client_reads_the_reply_that_preceded_the_fence(
    store, attach, start_python, tmp_path
):
    process = start_python(f"""
        from extension.attachments import *
        client = attach_volume(url, {str(tmp_path / "client")!r}, writer=True).execute({SCHEMA!r})
        print("attached")
        input()
        print(fetch_row(client, "UPDATE items SET weight = 1"))
    """)
    assert process.read_line() == "attached"
    with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
        process.send_line()
        rule.wait_until_triggered()
        pause_process(process.pid)
    reader = attach("reader")
    wait_until(lambda: fetch_row(reader, WEIGHT) == (1,))
    attach("successor", writer=True)
    wait_until(lambda: any("fenced" in log.read_text() for log in tmp_path.glob("client/logs/*")))
    process.send_signal(signal.SIGCONT)
    assert process.read_line() == "(1,)"


@pytest.mark.parametrize("case", ["wal", "checkpoint"])
@pytest.mark.parametrize("step", ["commit", "flush_append"])
def test_failure_inside_a_commit_ends_only_the_writer(attach, case, step):
    writer = attach("writer", writer=True).execute(
        f"{SCHEMA}; CREATE TABLE memory.notes AS SELECT 42"
    )
    writer.execute(f"SET debug_force_{step}_failure = true; BEGIN; {CHANGES[case]}")
    with pytest.raises(duckdb.TransactionException, match="not saved, and the writer has ended"):
        writer.execute("COMMIT")
    assert fetch_row(writer, "FROM memory.main.notes") == (42,)
    writer.close()
    assert fetch_row(attach("reader"), WEIGHT) == (0,)


def fill_memory(connection):
    """The query evicts other transactions' undo buffers, and the tables prevent their reload."""
    with pytest.raises(duckdb.OutOfMemoryException):
        fetch_row(connection, "SELECT len(list(range)) FROM range(100_000_000)")
    for row_count in [500_000, 20_000, 1]:
        rows = f"SELECT hash(random()) FROM range({row_count})"
        with contextlib.suppress(duckdb.Error):
            for index in range(1000):
                connection.execute(f"CREATE TEMP TABLE staging_{row_count}_{index} AS {rows}")


def test_commit_that_runs_out_of_memory_saves_nothing(store, attach, tmp_path):
    limits = {"memory_limit": "64MB", "max_temp_directory_size": "32MB", "threads": 1}
    writer = attach(
        "writer", writer=True, config=limits | {"temp_directory": str(tmp_path / "spill")}
    )
    writer.execute("""
        CREATE TABLE items AS SELECT range AS id, 0 AS weight FROM range(130_000);
        CREATE TABLE events (id BIGINT); CHECKPOINT;
        BEGIN; UPDATE items SET weight = 1; INSERT INTO events FROM range(1000)
    """)
    with writer.cursor() as other, ThreadPoolExecutor() as pool:
        # The commit appends its rows, and then blocks in the open of the WAL.
        with pause_daemon(writer):
            commit = pool.submit(writer.execute, "COMMIT")
            assert wait([commit], 2).not_done
            fill_memory(other)
        error = commit.exception()
    with contextlib.suppress(duckdb.IOException):
        writer.execute("INSERT INTO items VALUES (-1, 0)")
    writer.close()
    query = "SELECT sum(weight), (SELECT count(*) FROM events) FROM items"
    assert fetch_row(attach("reader"), query) == (0, 0)
    assert "the transaction was not saved" in str(error)


@pytest.mark.parametrize("statement", [None, "COMMIT", "END; DELETE FROM items"])
def test_commit_of_an_aborted_transaction_fails_and_ends_it(attach, statement):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; BEGIN; {REPLACE_KEY}")
    with pytest.raises(duckdb.ConstraintException):
        writer.execute("INSERT INTO items VALUES (1, 2)")
    with pytest.raises(duckdb.TransactionException, match=r"not saved.*aborted"):
        writer.execute(statement) if statement else writer.commit()
    writer.execute("BEGIN; UPDATE items SET weight = weight + 5; COMMIT")
    assert fetch_row(attach("reader"), WEIGHT) == (5,)


def test_commit_of_an_aborted_transaction_without_writes_returns(attach):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; BEGIN")
    with pytest.raises(duckdb.InvalidInputException):
        writer.execute("SELECT error('failed') FROM items").fetchall()
    assert fetch_row(writer.commit(), WEIGHT) == (0,)


@pytest.mark.parametrize(
    "statements",
    [
        "EXECUTE add_order(nextval('db.ids'))",
        "INSERT INTO db.main.items VALUES (2, 0); INSERT INTO temp.main.orders VALUES (1)",
    ],
    ids=["sequence", "rows"],
)
def test_refused_commit_keeps_no_temporary_rows(attach, statements):
    """The transaction uses the volume first, so DuckDB would commit it last."""
    writer = attach("writer", writer=True).execute(f"""
        {SCHEMA}; CREATE SEQUENCE ids; CREATE TEMPORARY TABLE orders (id INT);
        PREPARE add_order AS INSERT INTO temp.orders VALUES ($1)
    """)
    writer.execute(f"BEGIN; FROM db.items; {statements}; COMMIT")
    writer.execute("DELETE FROM items WHERE id = 2")
    writer.execute(f"BEGIN; FROM db.items; {statements}")
    attach("successor", writer=True)
    with pytest.raises(duckdb.TransactionException, match=r"writer fenced.*was not saved"):
        writer.execute("COMMIT")
    assert writer.execute("FROM temp.orders").fetchall() == [(1,)]


@pytest.mark.parametrize("first_table", ["db.items", "temp.orders"])
def test_failed_commit_of_a_temporary_table_says_that_the_volume_has_saved(attach, first_table):
    writer = attach("writer", writer=True).execute(f"""
        {SCHEMA}; CREATE TEMPORARY TABLE orders AS SELECT 1 AS id;
        BEGIN; FROM {first_table}; UPDATE db.items SET weight = 5;
        INSERT INTO temp.orders VALUES (1); CREATE UNIQUE INDEX order_ids ON temp.orders (id)
    """)
    with pytest.raises(duckdb.TransactionException, match=r"duplicate key.*db\W* were saved"):
        writer.execute("COMMIT")
    assert fetch_row(attach("reader"), WEIGHT) == (5,)


def test_failed_commit_of_a_temporary_table_keeps_no_rows_of_a_local_database(attach, tmp_path):
    """Stock DuckDB commits the temporary table first, because the transaction has used it last."""
    writer = attach("writer", writer=True).execute(f"""
        {SCHEMA}; CREATE TEMPORARY TABLE orders AS SELECT 1 AS id;
        ATTACH '{tmp_path}/archive.duckdb'; CREATE TABLE archive.items (id INT);
        BEGIN; FROM db.main.items; FROM archive.main.items;
        INSERT INTO temp.main.orders VALUES (1);
        CREATE UNIQUE INDEX order_ids ON temp.main.orders (id);
        INSERT INTO archive.main.items VALUES (1)
    """)
    with pytest.raises(duckdb.TransactionException, match="duplicate key"):
        writer.execute("COMMIT")
    assert writer.execute("FROM archive.items").fetchall() == []
