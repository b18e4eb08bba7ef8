"""A reused result has the rows of a complete execution, and its memory is limited."""

from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row, get_status  # noqa: F401
from extension.results import SUM_AMOUNTS, create_pair, get_counters  # noqa: F401

CREATE_NUMBERS = "CREATE TABLE numbers AS SELECT range AS number FROM range(1000000); CHECKPOINT"


def test_every_type_is_returned_unchanged(pair):
    pair.commit_change("CREATE TABLE samples AS SELECT * EXCLUDE (time_tz) FROM test_all_types()")
    for query in [
        "FROM samples",
        "SELECT NULL, [NULL], -0.0::DOUBLE, {'a': [bool]}::VARIANT, '' COLLATE nocase FROM samples",
        "FROM samples WHERE false",
    ]:
        hit_count = get_counters(pair.reader)["hit_count"]
        answers = []
        for _ in range(2):
            relation = pair.reader.sql(query)
            answers.append((relation.types, repr(relation.fetchall())))
        assert get_counters(pair.reader)["hit_count"] == hit_count + 1
        assert answers[0] == answers[1]


def test_rows_of_parallel_pipelines_keep_their_order(pair):
    pair.commit_change(CREATE_NUMBERS)
    # The first row group is the slowest.
    selection = """SELECT number FROM numbers WHERE number % 20 = 0
        AND if(number < 100000, md5(md5(number::VARCHAR)), 'ff') > 'f' """
    for query in [selection, f"{selection} ORDER BY -number", f"{selection} UNION ALL {selection}"]:
        pair.record_result(query)


def test_abandoned_or_failed_execution_is_not_recorded(pair):
    pair.commit_change(CREATE_NUMBERS)
    pair.reader.execute("SET max_streaming_buffer_size = '1KB'")
    query = "SELECT number FROM numbers WHERE number % 20 = 0"
    with pair.reader.cursor() as connection:
        connection.execute("USE db; SET max_streaming_buffer_size = '1KB'")
        assert connection.execute(query).fetchone() == (0,)
    assert not pair.is_reused(query)
    assert pair.is_reused(query)
    failing_query = (
        "SELECT if(number = 999000, error('last'), number) FROM numbers WHERE number % 100 = 0"
    )
    for _ in range(2):
        with pytest.raises(duckdb.Error, match="last"):
            pair.reader.execute(failing_query).fetchall()


def test_large_result_is_not_kept(pair):
    pair.commit_change(CREATE_NUMBERS)
    for query in ["FROM numbers LIMIT 200000", "SELECT repeat(site, 20000) FROM orders"]:
        assert not any(pair.is_reused(query) for _ in range(3))
    counters = get_counters(pair.reader)
    assert counters["miss_count"] == 2
    assert counters["bytes"] < 10_000


def record_large_results(connection, count):
    # Once its recordings have not paid, a reader records only at the second request.
    for number in sorted([*range(count)] * 2):
        connection.execute(
            "SELECT repeat('x', 200000 + ?) FROM tenants LIMIT 1", [number]
        ).fetchall()


def test_results_count_toward_memory_limit_and_yield_to_a_query(pair):
    reader = pair.reader
    reader.execute("SET memory_limit = '64MiB'; SET temp_directory = ''; SET threads = 1")
    record_large_results(reader, 60)
    assert 6 << 20 < get_counters(reader)["bytes"] <= 8 << 20
    reader.execute("SET pailfs_reuse_memory = '56MiB'")
    record_large_results(reader, 250)
    query = "SELECT memory_usage_bytes FROM duckdb_memory() WHERE tag = 'OBJECT_CACHE'"
    assert fetch_row(reader, query)[0] >= get_counters(reader)["bytes"] > 40 << 20
    reader.execute("CREATE TABLE memory.large AS SELECT hash(range) FROM range(4000000)")
    assert get_counters(reader)["bytes"] < 33 << 20


def test_unfetched_result_does_not_block_an_equal_request(pair):
    pair.commit_change(CREATE_NUMBERS)
    query = "SELECT number FROM db.numbers WHERE number % 20 = 0"
    first, second = [
        pair.reader.cursor().execute("SET max_streaming_buffer_size = '1KB'") for _ in range(2)
    ]
    first.execute(query)
    with ThreadPoolExecutor(1) as executor:
        rows = executor.submit(lambda: second.execute(query).fetchall()).result()
    assert len(rows) == 50_000
    assert first.fetchall() == rows


def test_concurrent_equal_requests_share_an_execution(pair):
    """A request executes by itself if the first one gets no CPU for a while, so this has rounds."""
    pair.commit_change(CREATE_NUMBERS)
    query = "SELECT count(*) FROM db.numbers WHERE md5((number + ?)::VARCHAR) < 'g'"
    connections, barrier = [pair.reader.cursor() for _ in range(4)], Barrier(4)

    def count_rows(connection, number):
        barrier.wait()
        return connection.execute(query, [number]).fetchall()

    with ThreadPoolExecutor(4) as executor:
        for number in range(20):
            miss_count = get_counters(pair.reader)["miss_count"]
            assert list(executor.map(count_rows, connections, [number] * 4)) == [[(1000000,)]] * 4
            if get_counters(pair.reader)["miss_count"] == miss_count + 1:
                return
    pytest.fail("each round has executed the query more than once")
