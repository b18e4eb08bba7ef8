"""A file that is rewritten within a second, at the same size, gets a new modification time."""

import time

import duckdb

from e2e.support import write_file
from golden.upload import upload_golden_volume


def test_reader_has_the_writers_time_in_nanoseconds(start_mount):
    writer = start_mount("writer", writer=True)
    started_at = time.time_ns()
    write_file(writer.latest / "a", b"content")
    modified_at = (writer.latest / "a").stat().st_mtime_ns
    assert started_at <= modified_at <= time.time_ns()
    assert (start_mount("reader").latest / "a").stat().st_mtime_ns == modified_at


def test_format_1_has_distinct_times_within_a_second(start_mount, store):
    upload_golden_volume(store, "format-1")
    writer, reader = start_mount("writer", writer=True), start_mount("reader")
    times = set()
    for content in (b"1", b"2", b"3", b"4"):
        write_file(writer.latest / "a", content)
        path = (reader.mountpoint / "refresh").resolve() / "a"
        assert path.read_bytes() == content
        times.add(path.stat().st_mtime_ns // 1000)
    assert len(times) == 4


def test_parquet_cache_notices_each_rewrite(start_mount, tmp_path):
    path = start_mount("writer", writer=True).latest / "x.parquet"
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        connection.execute("SET parquet_metadata_cache = true")
        for value in range(10, 22):
            connection.execute(f"COPY (SELECT {value} AS value) TO '{tmp_path}/x.parquet'")
            write_file(path, (tmp_path / "x.parquet").read_bytes())
            query = f"SELECT value FROM '{path}' WHERE value = {value}"
            assert connection.execute(query).fetchall() == [(value,)]
