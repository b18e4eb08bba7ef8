"""A reader follows a WAL that grows by more than 100 MB between two advances."""

from e2e.commands import get_status
from e2e.support import count_rows, wait_until
from faults.poll_faults import pause_mount


def test_large_wal_is_replayed_if_no_checkpoint_follows(url, writer, open_reader):
    writer.execute("SET checkpoint_threshold = '10GB'; CREATE TABLE documents (content VARCHAR)")
    reader = open_reader()
    # An uncommitted schema change postpones the automatic checkpoint.
    blocker = writer.cursor().execute("BEGIN; CREATE TABLE uncommitted (id INT)")
    # Each commit has 40 MB, and fewer rows than a row group, so that all 160 MB go to the WAL.
    insert = "INSERT INTO documents SELECT repeat(md5(range::VARCHAR), 50) FROM range(?, ?)"
    with pause_mount(reader):
        for start in range(0, 100_000, 25_000):
            writer.execute(insert, [start, start + 25_000])
        writer.execute("INSERT INTO items VALUES (1)")
    wait_until(lambda: count_rows(reader) == 2)
    assert reader.execute("SELECT count(*) FROM documents").fetchall() == [(100_000,)]
    assert get_status(url)["files"]["pailfs.duckdb.wal"] > 128 << 20
    blocker.close()
