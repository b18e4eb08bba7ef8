"""The waits of a writer end: by progress, by an interrupt or by a timeout."""

import os
import pty
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb

from e2e.support import wait_until
from extension.attachments import create_attach_function, fetch_row, pause_daemon  # noqa: F401

COMMITS = {"client": "writer", "method": "PUT", "key_contains": "manifest"}
SCHEMA = "CREATE TABLE items AS SELECT 1 AS id; CREATE TABLE offsets AS SELECT 5 AS value"
TIMEOUT_SECONDS = 60


def run_statement(connection, statement):
    return connection.execute(statement).fetchall()


def test_tasks_run_and_transactions_wait_during_an_alter(attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    has_started, may_end = threading.Event(), threading.Event()
    nested, listing, inserter, reader = (writer.cursor() for _ in range(4))

    def convert_id(value):
        [offset] = fetch_row(nested, "SET max_execution_time = 30_000; FROM db.offsets")
        has_started.set()
        return value + offset * may_end.wait(2 * TIMEOUT_SECONDS)

    def insert_batch():
        inserter.begin().executemany("INSERT INTO db.items VALUES (?)", [[2], [3]]).commit()

    writer.create_function("convert_id", convert_id, ["INTEGER"], "BIGINT")
    alter = "ALTER TABLE items ALTER id TYPE BIGINT USING convert_id(id)"
    insert_after_read = "BEGIN; FROM db.items; INSERT INTO db.items VALUES (4); COMMIT"
    with ThreadPoolExecutor(4) as pool:
        futures = [pool.submit(writer.execute, alter)]
        assert has_started.wait(TIMEOUT_SECONDS)
        futures += [pool.submit(insert_batch), pool.submit(reader.execute, insert_after_read)]
        # This function starts its transaction in a task, which `SET threads` would wait for.
        query = pool.submit(run_statement, listing, "FROM system.duckdb_tables()")
        blocked_queries = wait([query], TIMEOUT_SECONDS).not_done
        wait(futures, 1.5)
        may_end.set()
    assert not blocked_queries
    assert [future.exception() for future in (query, *futures)] == [None] * 4
    assert run_statement(writer, "FROM items ORDER BY id") == [(2,), (3,), (4,), (6,)]


def test_checkpoint_in_a_transaction_does_not_wait_for_an_alter(attach):
    """On a thread of the pool, it would deadlock with the ALTER's end after a `SET threads`."""
    writer = attach("writer", writer=True).execute(SCHEMA)
    cursor, errors = writer.cursor(), []
    run_statement(cursor, "BEGIN; FROM db.offsets")
    with ThreadPoolExecutor() as pool:

        def convert_id(value):
            checkpoint = pool.submit(run_statement, cursor, "CHECKPOINT db")
            errors.append(checkpoint.exception(TIMEOUT_SECONDS))
            cursor.close()
            return value

        writer.create_function("convert_id", convert_id, ["INTEGER"], "BIGINT")
        writer.execute("ALTER TABLE items ALTER id TYPE BIGINT USING convert_id(id)")
    assert "Cannot CHECKPOINT" in str(errors)


def test_commits_on_two_volumes_do_not_wait_for_each_other_forever(store, attach, tmp_path):
    writer = attach("writer", writer=True)
    path = f"pailfs:{store.get_url('other')}?writer=true&cache_directory={tmp_path / 'other'}"
    writer.execute(f"ATTACH '{path}' AS other")
    for name in ("db", "other"):
        writer.execute(f"USE {name}; {SCHEMA}; CREATE INDEX ids ON items (id)")
    cursors = [writer.cursor(), writer.cursor()]
    for cursor, target, source in zip(cursors, ("db", "other"), ("other", "db"), strict=True):
        cursor.execute(
            f"BEGIN; FROM {source}.offsets; CREATE OR REPLACE TABLE {target}.items (id INT)"
        )
    with ThreadPoolExecutor() as pool:
        commits = [pool.submit(cursor.execute, "COMMIT") for cursor in cursors]
        wait(commits, TIMEOUT_SECONDS)
        for cursor in cursors:
            cursor.interrupt()
    assert [commit.exception() for commit in commits] == [None, None]
    assert fetch_row(writer, "SELECT count(*) FROM (FROM db.items UNION FROM other.items)") == (0,)


def test_interrupt_and_timeout_end_a_query_behind_a_blocked_commit(store, attach):
    writer = attach("writer", writer=True).execute(SCHEMA)
    cursors = [writer.cursor(), writer.cursor().execute("SET max_execution_time = 500")]
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **COMMITS) as rule:
        commit = pool.submit(fetch_row, writer, "INSERT INTO items VALUES (2)")
        rule.wait_until_triggered()
        queries = [pool.submit(run_statement, cursor, "FROM db.items") for cursor in cursors]
        assert "max_execution_time" in str(queries[1].exception(TIMEOUT_SECONDS))
        wait_until(lambda: cursors[0].interrupt() or queries[0].done())
    assert "interrupt" in str(queries[0].exception()).lower()
    assert commit.result() == (1,)


def test_interrupted_block_write_fails_only_its_statement(attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE hashes (value UBIGINT)")
    insert = "INSERT INTO hashes SELECT hash(range + {}) FROM range(500_000)"
    with ThreadPoolExecutor() as pool, pause_daemon(writer):
        future = pool.submit(
            run_statement, writer, f"BEGIN; {insert.format(1)}, range(1000) AS copies(id)"
        )
        time.sleep(2)
        wait_until(lambda: writer.interrupt() or future.done())
    assert "interrupt" in str(future.exception()).lower()
    writer.execute(f"ROLLBACK; {insert.format(0)}")
    expected = fetch_row(writer, "SELECT sum(hash(range)) FROM range(500_000)")
    assert fetch_row(attach("reader"), "SELECT sum(value) FROM hashes") == expected


def test_terminal_shows_the_outcome_of_an_interrupted_commit(store, attach, cleanup):
    """DuckDB's CLI discards the error."""
    writer = attach("writer", writer=True).execute(SCHEMA)
    (controller, terminal), standard_error = pty.openpty(), os.dup(2)
    for descriptor in (controller, terminal, standard_error):
        cleanup.callback(os.close, descriptor)
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **COMMITS) as rule:
        commit = pool.submit(writer.execute, "INSERT INTO items VALUES (2)")
        rule.wait_until_triggered()
        os.dup2(terminal, 2)
        writer.interrupt()
        wait([commit], TIMEOUT_SECONDS)
        os.dup2(standard_error, 2)
    assert isinstance(commit.exception(), duckdb.TransactionException)
    os.write(terminal, b"\n")
    assert b"the outcome of the commit is unknown" in os.read(controller, 1000)
