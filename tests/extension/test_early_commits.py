"""No row or sequence value is returned as saved before it is."""

import os
import signal
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import create_attach_function, fetch_row  # noqa: F401

SCHEMA = "CREATE SEQUENCE ids; CREATE TABLE items (id BIGINT PRIMARY KEY, weight INT DEFAULT 0)"
INSERT = "INSERT INTO items (id) SELECT nextval('ids') FROM range(5000) RETURNING id"
QUERY = f"WITH added AS ({INSERT}) FROM added ORDER BY id DESC"
STATE = "SELECT count(*), sum(weight), (SELECT last_value FROM duckdb_sequences()) FROM items"
STREAMED_INSERT = "WITH added AS (INSERT INTO items FROM range(200_000) RETURNING id)"
ENDLESS_QUERY = f"WITH added AS ({INSERT}) SELECT max(hash(range)) FROM range(1e15::BIGINT)"


def test_statement_is_saved_once_its_first_row_is_fetched(attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    local = duckdb.connect().execute(SCHEMA)
    for statement in [
        QUERY,
        INSERT,
        f"PREPARE add_rows AS {QUERY}; EXECUTE add_rows; EXECUTE add_rows",
        "PREPARE add_weight AS WITH rows AS (UPDATE items SET weight = weight + 1 RETURNING 1) "
        "FROM rows; EXECUTE add_weight; EXECUTE add_weight",
        "WITH rows AS (DELETE FROM items WHERE id % 2 = 0 RETURNING id) FROM rows ORDER BY id",
        "MERGE INTO items USING (SELECT 1 AS id) USING (id) WHEN MATCHED THEN DELETE RETURNING id",
        "SELECT nextval('ids'), repeat('a', 100) FROM range(100_000)",
        "CREATE VIEW next_id AS SELECT nextval('ids'); FROM next_id",
        "FROM query('SELECT setval(''ids'', 1_000_000)')",
    ]:
        with writer.cursor().execute("USE db") as cursor:
            assert cursor.execute(statement).fetchone() == local.execute(statement).fetchall()[0]
        assert fetch_row(writer, STATE) == fetch_row(local, STATE), statement
    assert fetch_row(attach("successor", writer=True), STATE) == fetch_row(local, STATE)


def test_concurrent_actions_of_a_merge_return_all_their_rows(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items AS SELECT range AS id, 0 AS weight FROM range(50_000)")
    for _ in range(30):
        rows = writer.execute("""
            BEGIN; MERGE INTO items USING (SELECT range AS id, 1 FROM range(100_000)) USING (id)
            WHEN MATCHED AND items.id % 100 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET weight = 1
            WHEN NOT MATCHED THEN INSERT RETURNING id
        """).fetchall()
        assert (len(rows), len(set(rows)), max(rows)) == (100_000, 100_000, (99_999,))
        writer.execute("ROLLBACK")


def test_argument_of_a_prepared_query_advances_a_sequence(attach):
    writer = attach("writer", writer=True).execute(f"{SCHEMA}; PREPARE echo AS SELECT $1::INT")
    assert fetch_row(writer, "EXECUTE echo(nextval('ids'))") == (1,)
    assert fetch_row(attach("successor", writer=True), "SELECT nextval('ids')") == (2,)


def test_unfetched_rows_outlive_their_table_and_database(attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    cursor = writer.cursor().execute("USE db; PRAGMA enable_profiling = 'no_output'")
    assert cursor.execute(QUERY).fetchone() == (5000,)
    writer.execute("DROP TABLE items; CHECKPOINT; USE memory; DETACH db")
    assert cursor.fetchall() == [(value,) for value in range(4999, 0, -1)]


def test_failed_commit_returns_no_row_and_a_transaction_stays_open(attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    other = writer.cursor().execute("BEGIN; COMMENT ON TABLE db.items IS 'text'")
    with pytest.raises(duckdb.TransactionException, match="conflict"):
        writer.execute(QUERY).fetchone()
    other.execute("ROLLBACK")
    assert writer.execute(f"BEGIN; {QUERY}").fetchone() == (10_000,)
    assert fetch_row(writer, "ROLLBACK; SELECT count(*) FROM items") == (0,)


@pytest.mark.parametrize("ending", ["SELECT 1", "ROLLBACK"], ids=["open", "rolled_back"])
def test_commit_saves_a_value_that_another_transaction_has_drawn(attach, ending):
    writer = attach("writer", writer=True).execute(SCHEMA)
    cursors = [writer.cursor() for _ in range(3)]
    for cursor in cursors:
        row = fetch_row(cursor, "BEGIN; SELECT nextval('db.ids')")
        cursor.execute(ending).fetchall()
        writer.execute("INSERT INTO items (id) VALUES (?)", row)
    assert fetch_row(attach("successor", writer=True), "SELECT nextval('ids')") == (4,)


def test_interrupt_and_timeout_roll_the_statement_back(attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    with ThreadPoolExecutor() as pool:
        future = pool.submit(fetch_row, writer, ENDLESS_QUERY)
        wait_until(lambda: writer.interrupt() or future.done())
    assert isinstance(future.exception(), duckdb.InterruptException)
    with pytest.raises(duckdb.InterruptException):
        fetch_row(writer.cursor(), f"USE db; SET max_execution_time = 500; {ENDLESS_QUERY}")
    assert fetch_row(writer, "SELECT count(*) FROM items") == (0,)


def test_sigint_rolls_the_statement_back(start_python, tmp_path):
    process = start_python(f"""
        import signal
        from extension.attachments import *
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = attach_volume(url, {str(tmp_path / "client")!r}, writer=True).execute({SCHEMA!r})
        def report_start():
            query = "SELECT last_value FROM duckdb_sequences()"
            wait_until(lambda: fetch_row(observer, query)[0])
            print("started")
        import threading, time
        observer = client.cursor()
        threading.Thread(target=report_start).start()
        try:
            try:
                client.execute({ENDLESS_QUERY!r}).fetchall()
            finally:
                time.sleep(0.01)
        except BaseException as error:
            print("interrupt" in repr(error).lower(), client.execute("FROM items").fetchall())
    """)
    assert process.read_line() == "started"
    process.send_signal(signal.SIGINT)
    assert process.read_line() == "True []"


def test_error_after_the_commit_says_that_the_statement_was_saved(attach, tmp_path):
    spill_directory = tmp_path / "spills"
    config = {"threads": 1, "temp_directory": str(spill_directory), "memory_limit": "64MB"}
    writer = attach("writer", writer=True, config=config).execute("CREATE TABLE items (id INT)")
    statement = f"{STREAMED_INSERT} SELECT repeat('x', 500) || id FROM added"
    cursor = writer.cursor().execute("USE db").execute(statement)
    # The result has spilled.
    for path in spill_directory.iterdir():
        os.truncate(path, 0)
    with pytest.raises(duckdb.Error, match="the statement was saved"):
        cursor.fetchall()
    with pytest.raises(duckdb.Error) as error:
        cursor.execute("SELECT error('other')").fetchall()
    assert "saved" not in str(error.value)
    assert fetch_row(attach("successor", writer=True), "SELECT count(*) FROM items") == (200_000,)


def test_sigint_is_delayed_while_a_saved_statement_returns_its_rows(start_python, tmp_path):
    process = start_python(f"""
        import signal, time
        from extension.attachments import *
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = attach_volume(url, {str(tmp_path / "client")!r}, writer=True)
        client.execute("CREATE TABLE items (id INT); SET max_streaming_buffer_size = '100KB'")
        client.execute("{STREAMED_INSERT} FROM added")
        started_at = time.monotonic()
        try:
            signal.raise_signal(signal.SIGINT)
            time.sleep(60)
        except KeyboardInterrupt:
            print(time.monotonic() - started_at)
    """)
    assert float(process.read_line()) >= 0.25


def test_sigint_during_the_parse_fails_no_saved_statement(start_python, tmp_path):
    """The assertion holds wherever a signal arrives. The long comment makes the parse likely."""
    process = start_python(f"""
        import signal, time
        from subprocess import PIPE, Popen
        from extension.attachments import *
        client = attach_volume(url, {str(tmp_path / "client")!r}, writer=True)
        client.execute("CREATE TABLE items (id INT)")
        failed_ids, comment = set(), 'x ' * 5_000_000
        for row_id in range(30):
            rows = f"SELECT {{row_id}} FROM range(50_000)"
            statement = f"INSERT INTO items /* {{comment}} */ {{rows}} RETURNING id"
            started_at = time.monotonic()
            client.extract_statements(statement)
            delay = (time.monotonic() - started_at) / 2
            command = f"read line; sleep {{delay:.4f}}; kill -INT {{os.getpid()}}"
            sender = Popen(["sh", "-c", command], stdin=PIPE, stdout=PIPE)
            try:
                try:
                    signal.signal(signal.SIGINT, signal.default_int_handler)
                    client.execute("SELECT 1")
                    sender.stdin.close()
                    try:
                        client.execute(statement)
                    except Exception:
                        failed_ids |= {{row_id}}
                    os.read(sender.stdout.fileno(), 1)
                finally:
                    signal.signal(signal.SIGINT, signal.SIG_IGN)
            except KeyboardInterrupt:
                signal.signal(signal.SIGINT, signal.SIG_IGN)
            os.read(sender.stdout.fileno(), 1)
            # This delivers a deferred signal, which is then ignored.
            client.execute("SELECT 1")
        query = "SELECT DISTINCT id FROM items"
        print(failed_ids & {{row_id for (row_id,) in client.execute(query).fetchall()}})
    """)
    assert process.read_line() == "set()"
