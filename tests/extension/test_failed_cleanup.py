"""No checkpoint frees the segments to which a failed cleanup of an UPDATE still refers."""

import os

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401


def test_commit_by_checkpoint_fails_if_an_undo_buffer_is_unreadable(attach, tmp_path):
    spill_directory = tmp_path / "spills"
    config = {"threads": 1, "temp_directory": str(spill_directory)}
    writer = attach("writer", writer=True, config=config).execute("""
        CREATE TABLE items AS SELECT range AS id FROM range(1_000_000);
        CREATE TABLE counters AS SELECT 0 AS value FROM range(10); CREATE TABLE notes (id INT);
        CHECKPOINT; SET memory_limit = '40MB'
    """)
    # This snapshot delays the cleanup of the next commit.
    connection = writer.cursor()
    fetch_row(connection, "USE db; BEGIN; INSERT INTO notes VALUES (1)")
    # `filler` spills that commit's undo buffer, and the query reloads only the UPDATE's part.
    statements = """
        BEGIN; DELETE FROM items WHERE id % 2 = 0; UPDATE counters SET value = 1; COMMIT;
        CREATE TEMPORARY TABLE filler AS SELECT hash(range) FROM range(10_000_000);
        DROP TABLE filler; SET pailfs_max_wal_size = '1B'; SELECT sum(value) FROM counters
    """
    assert fetch_row(writer, statements) == (10,)
    for path in spill_directory.iterdir():
        os.truncate(path, 0)
    with pytest.raises(duckdb.TransactionException, match=r"cleanup.*temp_directory.*not saved"):
        connection.execute("COMMIT")
    query = "SELECT sum(value), (SELECT count(*) FROM items), (SELECT count(*) FROM notes)"
    successor = attach("successor", writer=True)
    assert fetch_row(successor, f"{query} FROM counters") == (10, 500_000, 0)


def test_running_query_survives_a_failed_rollback_of_its_rows(start_python, tmp_path, monkeypatch):
    # glibc then overwrites freed memory.
    monkeypatch.setenv("MALLOC_PERTURB_", "165")
    process = start_python(f"""
        import contextlib, duckdb
        from extension.attachments import *
        config = {{"threads": 1}}
        writer = attach_volume(url, {str(tmp_path / "client")!r}, writer=True, config=config)
        writer.execute("CREATE TABLE items AS SELECT range AS id, 1 AS value FROM range(2_000_000)")
        query = writer.cursor().execute("CHECKPOINT db; FROM db.items")
        rows = query.fetchmany(10)
        update = writer.cursor()
        update.execute("BEGIN; UPDATE db.items SET value = 5 WHERE id % 10 = 0 AND id > 1_000_000")
        for kilobytes in range(200, 8000, 100):
            with contextlib.suppress(duckdb.OutOfMemoryException):
                writer.execute(f"SET memory_limit = '{{kilobytes}}KB'")
                break
        update.execute("ROLLBACK")
        writer.execute("SET memory_limit = '1GB'")
        rows += query.fetchall()
        print(len(rows), sum(value for _, value in rows))
        try:
            writer.execute("INSERT INTO items VALUES (0, 0)")
        except duckdb.Error as error:
            print("a rollback has failed half-way" in str(error))
    """)
    assert process.read_line() == "2000000 2000000"
    assert process.read_line() == "True"
