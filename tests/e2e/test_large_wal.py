"""A reader follows a WAL that grows by more than 100 MB in one commit."""

from e2e.support import count_rows, wait_until


def test_large_wal_is_replayed_if_no_checkpoint_follows(writer, open_reader):
    writer.execute("SET checkpoint_threshold = '10GB'; CREATE TABLE documents (content VARCHAR)")
    reader = open_reader()
    # Fewer rows than a row group, so that all 160 MB go to the WAL.
    writer.execute("""
        BEGIN;
        INSERT INTO documents SELECT repeat(md5(range::VARCHAR), 50) FROM range(100_000);
        INSERT INTO items VALUES (1);
        COMMIT""")
    wait_until(lambda: count_rows(reader) == 2)
    assert reader.execute("SELECT count(*) FROM documents").fetchall() == [(100_000,)]
