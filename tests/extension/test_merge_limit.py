"""A checkpoint merges at most 20 MiB of stored row groups at a time."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from extension.attachments import create_attach_function, fetch_row, wait_for_writer  # noqa: F401

# A batch has 16 MB.
BATCH_SIZE = 16_000
CREATE_TABLE = """
    CREATE TABLE documents (id BIGINT PRIMARY KEY, body VARCHAR USING COMPRESSION uncompressed)
"""
INSERT = "INSERT INTO documents SELECT range, rpad(range::VARCHAR, {}, ' ') FROM range({}, {})"
CHECK_QUERY = "SELECT count(*), sum(id), count_if(body::BIGINT = id) FROM documents"


def list_row_counts(connection):
    rows = connection.execute("""
        SELECT sum(count) FROM pragma_storage_info('documents') WHERE column_path = '[0]'
        GROUP BY row_group_id ORDER BY row_group_id
    """).fetchall()
    return [row_count for (row_count,) in rows]


def check_rows(connection, ids):
    assert fetch_row(connection, CHECK_QUERY) == (len(ids), sum(ids), len(ids))
    for key in (ids[0], ids[len(ids) // 2], ids[-1]):
        lookup = f"SELECT body::BIGINT FROM documents WHERE id = {key}"
        assert fetch_row(connection, lookup) == (key,)


@pytest.fixture(name="wide_writer")
def create_wide_writer(attach):
    """A writer with four batches, which DuckDB alone would have merged into one row group."""
    writer = attach("writer", writer=True)
    writer.execute(f"SET checkpoint_threshold = '1GB'; {CREATE_TABLE}")
    for start in range(0, 4 * BATCH_SIZE, BATCH_SIZE):
        writer.execute(f"{INSERT.format(1000, start, start + BATCH_SIZE)}; CHECKPOINT")
    assert list_row_counts(writer) == [2 * BATCH_SIZE, BATCH_SIZE, BATCH_SIZE]
    return writer


def test_detach_has_the_limit_too(attach, wide_writer):
    row_count = 4 * BATCH_SIZE + 1
    wide_writer.execute(f"{INSERT.format(9, row_count - 1, row_count)}; USE memory; DETACH db")
    reader = attach("reader")
    assert max(list_row_counts(reader)) < 4 * BATCH_SIZE
    check_rows(reader, range(row_count))


def test_inserts_after_the_checkpoint_fill_whole_row_groups(wide_writer):
    wide_writer.execute("SET threads = 1")
    for start in range(4 * BATCH_SIZE, 12 * BATCH_SIZE, BATCH_SIZE):
        wide_writer.execute(INSERT.format(9, start, start + BATCH_SIZE))
    assert max(list_row_counts(wide_writer)) == 122_880


def test_deleted_rows_are_reclaimed_without_the_limit(wide_writer):
    wide_writer.execute("DELETE FROM documents WHERE id % 2 = 1; CHECKPOINT")
    assert list_row_counts(wide_writer) == [2 * BATCH_SIZE]
    check_rows(wide_writer, range(0, 4 * BATCH_SIZE, 2))


def test_inserts_beside_limited_checkpoints(attach, wide_writer):
    reader, cursor = attach("reader"), wide_writer.cursor().execute("USE db")
    starts = range(4 * BATCH_SIZE, 24 * BATCH_SIZE, BATCH_SIZE)

    def insert_batches():
        for start in starts:
            cursor.execute(INSERT.format(9, start, start + BATCH_SIZE))

    with ThreadPoolExecutor(1) as executor:
        future = executor.submit(insert_batches)
        while not future.done():
            wide_writer.execute("FORCE CHECKPOINT")
        future.result()
    wait_for_writer(reader, wide_writer)
    for connection in (wide_writer, reader):
        check_rows(connection, range(starts.stop))
