"""An Arrow stream outlives its connection, and still blocks no checkpoint, close or exit."""

import pytest

ROW_COUNT = 3_000_000


@pytest.fixture
def large_writer(open_writer):
    return open_writer(config={"threads": 2, "memory_limit": "1GB"}).execute(
        f"CREATE TABLE t AS SELECT range AS id FROM range({ROW_COUNT})"
    )


def start_streams(writer):
    """Returns an unread and a partly read stream. Their cursors are closed."""
    unread, started = (writer.cursor().sql("FROM t").to_arrow_reader(2048) for _ in range(2))
    assert started.read_next_batch().num_rows == 2048
    return unread, started


def check_streams(unread, started):
    assert unread.read_all()["id"].to_pylist() == list(range(ROW_COUNT))
    assert started.read_all()["id"].to_pylist() == list(range(2048, ROW_COUNT))


def test_streams_do_not_block_a_schema_change(large_writer):
    streams = start_streams(large_writer)
    large_writer.execute(f"UPDATE t SET id = -1 WHERE id = {ROW_COUNT - 1}; CREATE SEQUENCE ids")
    check_streams(*streams)


@pytest.mark.parametrize("thread_count", [1, 2, 4])
def test_close_ends_the_writer_beside_streams(large_writer, open_writer, thread_count):
    large_writer.execute(f"SET threads = {thread_count}")
    streams = start_streams(large_writer)
    large_writer.close()
    open_writer(if_active="error")
    check_streams(*streams)


def test_close_cancels_only_the_stream_that_exceeds_the_buffer(large_writer, open_writer):
    queries = ["FROM t, range(10)", "SELECT max(id) AS id FROM t"]
    large, small = (large_writer.cursor().sql(query).to_arrow_reader(2048) for query in queries)
    large_writer.close()
    open_writer(if_active="error")
    assert small.read_all()["id"].to_pylist() == [ROW_COUNT - 1]
    with pytest.raises(OSError, match="this result was cancelled"):
        large.read_next_batch()


def test_close_ends_the_writer_beside_a_stream_whose_task_never_blocks(large_writer, open_writer):
    query = "FROM t UNION ALL FROM range(1_000_000_000_000) WHERE hash(range) = 1"
    stream = large_writer.execute("SET threads = 4").cursor().sql(query).to_arrow_reader(2048)
    stream.read_next_batch()
    large_writer.close()
    open_writer(if_active="error")
    with pytest.raises(OSError, match="this result was cancelled"):
        stream.read_next_batch()


def test_forked_child_exits_beside_a_stream(large_writer, start_python):
    process = start_python("""
        import signal
        reader = pailfs.open_reader(url, config={"threads": 2})
        query = "SELECT md5(repeat(id::TEXT, 500)) FROM t"
        stream = reader.sql(query).to_arrow_reader(2048)
        stream.read_next_batch()
        if (pid := os.fork()) == 0:
            signal.alarm(60)
            print(count_rows(reader, "t"))
            sys.exit(7)
        print(os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1]), len(stream.read_next_batch()))
    """)
    assert [process.read_line(), process.read_line()] == [str(ROW_COUNT), "7 2048"]
