"""A result that is not fetched to its end blocks nothing for ever, and never gives other rows."""

import threading
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pyarrow
import pytest

from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)

# The rows of `large` exceed this buffer, and those of `small` fit into it.
LIMIT_BUFFER = "USE db; SET max_streaming_buffer_size = '1MB'"
LARGE_COUNT = 1_000_000
SMALL_COUNT = 10_000
# A stalled result is cancelled after this time, from this many times `checkpoint_threshold` on.
IDLE_TIMEOUT_SECONDS = 5
WAL_FACTOR = 4
CHANGE_TYPE = "ALTER TABLE counters ALTER value TYPE VARCHAR USING uuid()::VARCHAR"


@pytest.fixture
def sql_writer(attach):
    return attach("writer", writer=True).execute(f"""
        CREATE TABLE large AS SELECT range AS id FROM range({LARGE_COUNT});
        CREATE TABLE small AS SELECT range AS id FROM range({SMALL_COUNT});
        CREATE TABLE counters AS SELECT 0 AS value;
        CHECKPOINT
    """)


def start_result(connection, table):
    result = connection.cursor().execute(LIMIT_BUFFER).execute(f"FROM {table}")
    assert result.fetchone() == (0,)
    return result


def fetch_ids(result):
    return [row[0] for row in result.fetchall()]


def check_cancellation(result, cause):
    """The rows before the error have no gap, and the connection stays usable."""
    assert result.sql("FROM small").columns == ["id"]
    ids = []
    pattern = f"pailfs: snapshot expired: this result was cancelled .* because {cause}"
    with pytest.raises(duckdb.Error, match=pattern):
        ids.extend(row[0] for row in iter(result.fetchone, None))
    assert ids == list(range(1, len(ids) + 1))
    assert fetch_row(result, "SELECT count(*) FROM small") == (SMALL_COUNT,)


def advance_reader(reader, writer):
    writer.execute("UPDATE counters SET value = value + 1")
    wait_for_writer(reader, writer)


def test_bind_after_a_released_result_reads_a_snapshot_of_its_own(attach, sql_writer):
    reader = attach("reader", max_replicas=2)
    result = start_result(reader, "small")
    for index in range(3):
        sql_writer.execute(f"CREATE OR REPLACE TABLE small AS SELECT 1 AS c{index}; CHECKPOINT")
        wait_for_writer(reader, sql_writer)
        wait_until(lambda: result.sql("FROM small").columns == [f"c{index}"])  # noqa: B023
    assert fetch_ids(result) == list(range(1, SMALL_COUNT))


@pytest.mark.parametrize("thread_count", [1, 4])
def test_replica_limit_cancels_the_oldest_result(attach, sql_writer, thread_count):
    reader = attach("reader", max_replicas=3, config={"threads": thread_count})
    transaction = reader.cursor().execute("USE db; BEGIN; FROM counters")
    results = []
    for _ in range(2):
        advance_reader(reader, sql_writer)
        results.append(start_result(reader, "large"))
    sql_writer.execute("UPDATE large SET id = -1 WHERE id % 100_000 = 99_999")
    wait_for_writer(reader, sql_writer)
    assert get_status(reader)["reader"]["replica_count"] == 3
    check_cancellation(results[0], "open results and transactions used all 3 replicas")
    assert fetch_ids(results[1]) == list(range(1, LARGE_COUNT))
    assert fetch_row(transaction, "FROM counters") == (0,)


def test_results_that_were_never_fetched_do_not_stop_a_reader(attach, sql_writer):
    reader = attach("reader", max_replicas=2)
    results = []
    for query in ["FROM db.counters", "SELECT pailfs_version('db')", "FROM db.large"] * 2:
        results.append(reader.cursor().execute(query))
        advance_reader(reader, sql_writer)
    assert fetch_row(reader, "FROM counters") == (6,)


def test_migration_keeps_a_complete_result_and_cancels_a_stalled_one(sql_writer):
    complete, stalled = start_result(sql_writer, "small"), start_result(sql_writer, "large")
    sql_writer.execute("UPDATE small SET id = -1 WHERE id = 9999")
    sql_writer.execute(CHANGE_TYPE)
    assert fetch_ids(complete) == list(range(1, SMALL_COUNT))
    check_cancellation(stalled, "it was idle for 5 s and prevented a checkpoint")


def test_large_wal_cancels_a_stalled_result_only_after_its_fetches_stop(sql_writer):
    def commit_rows():
        sql_writer.execute("UPDATE small SET id = id + 1 WHERE rowid < 1000")
        query = "SELECT wal_size FROM pragma_database_size() WHERE database_name = 'db'"
        return fetch_row(sql_writer, query) == ("0 bytes",)

    result = start_result(sql_writer, "large")
    sql_writer.execute("SET checkpoint_threshold = '64KiB'")
    for first_id in range(1, 200_000, 5000):
        commit_rows()
        assert result.fetchmany(5000) == [(id_,) for id_ in range(first_id, first_id + 5000)]
    wait_until(commit_rows)
    with pytest.raises(duckdb.Error, match="prevented a checkpoint"):
        result.fetchall()


def test_wal_stays_bounded_beside_a_stalled_result(sql_writer):
    """Each commit has about a tenth of `threshold_bytes`."""
    threshold_bytes = 2**17

    def commit_rows():
        sql_writer.execute("UPDATE small SET id = id + 1 WHERE rowid < 1000")
        files = get_status(sql_writer)["daemon"]["files"]
        return sum(size for name, size in files.items() if ".wal" in name)

    result = start_result(sql_writer, "large")
    sql_writer.execute(f"SET checkpoint_threshold = '{threshold_bytes}B'")
    # The idle time counts from the first checkpoint that the result prevents.
    wait_until(lambda: commit_rows() > 2 * threshold_bytes)
    time.sleep(IDLE_TIMEOUT_SECONDS)
    wal_sizes = [commit_rows() for _ in range(100)]
    assert max(wal_sizes) <= (WAL_FACTOR + 0.5) * threshold_bytes
    check_cancellation(result, "it was idle for 5 s and prevented a checkpoint")


def test_stalled_result_is_cancelled_at_any_threshold(sql_writer):
    """Each UPDATE has 31 MiB, so nine exceed four times the highest effective threshold."""
    sql_writer.execute("""
        SET checkpoint_threshold = '1TB';
        CREATE TABLE hashes AS SELECT hash(range) AS value FROM range(2_000_000); CHECKPOINT
    """)
    result = start_result(sql_writer, "large")
    sql_writer.execute("UPDATE hashes SET value = hash(value);" * 9)
    query = "SELECT wal_size FROM pragma_database_size() WHERE database_name = 'db'"
    commit = f"UPDATE counters SET value = value + 1; {query}"
    # The checkpoint can precede that commit, which then is all that the WAL has.
    wait_until(lambda: fetch_row(sql_writer, commit)[0].endswith(" bytes"))
    check_cancellation(result, "it was idle for 5 s and prevented a checkpoint")


def test_attachment_leaves_the_streaming_buffer_unchanged(attach, sql_writer):
    query = "SELECT current_setting('max_streaming_buffer_size')"
    with duckdb.connect() as stock:
        expected = fetch_row(stock, query)
    for connection in (sql_writer, attach("reader")):
        assert fetch_row(connection.execute("FROM counters"), query) == expected


def test_migration_does_not_cancel_a_result_that_does_not_block_it(sql_writer):
    result = start_result(sql_writer, "large")
    sql_writer.execute("ALTER TABLE counters ADD COLUMN first INTEGER")
    # Longer than the 5 s after which a stalled blocker is cancelled.
    time.sleep(5.5)
    sql_writer.execute("ALTER TABLE counters ADD COLUMN second INTEGER")
    assert fetch_ids(result) == list(range(1, LARGE_COUNT))


RECURSIVE_QUERY = """
    WITH RECURSIVE chain AS (
        SELECT 0::BIGINT AS id
        UNION SELECT t.id FROM db.large t, chain WHERE t.id = chain.id + 400000
    ) SELECT count(*) FROM chain
"""


@pytest.mark.parametrize(
    ("query", "fetch"),
    [
        (RECURSIVE_QUERY, "fetchone()"),
        (f"PREPARE q AS {RECURSIVE_QUERY}; EXECUTE q", "fetchall()[0]"),
    ],
    ids=["unfinished", "prepared"],
)
def test_plan_of_a_recursive_query_outlives_its_replica(
    sql_writer, start_python, monkeypatch, tmp_path, query, fetch
):
    sql_writer.close()
    # With this, glibc overwrites freed memory.
    monkeypatch.setenv("GLIBC_TUNABLES", "glibc.malloc.perturb=165:glibc.malloc.tcache_count=0")
    process = start_python(f"""
        from extension.test_idle_results import *
        from extension.attachments import attach_volume
        writer = attach_volume(url, {str(tmp_path / "writer")!r}, writer=True)
        reader = attach_volume(url, {str(tmp_path / "reader")!r}, max_replicas=2)
        cursor = reader.cursor()
        for _ in range(2):
            print(cursor.execute({query!r}).{fetch})
            for _ in range(4):
                advance_reader(reader, writer.execute("CHECKPOINT"))
        cursor.close()
        print("closed")
    """)
    assert [process.read_line() for _ in range(3)] == ["(3,)", "(3,)", "closed"]


def test_reader_does_not_wait_for_a_task_of_an_idle_result(attach, sql_writer):
    """The task runs the client's generator, which can be waiting for another connection."""

    def generate_batches():
        yield from [batch] * 30
        while threading.current_thread() is client_thread:
            yield batch
        has_blocked.set()
        may_continue.wait()

    has_blocked, may_continue = threading.Event(), threading.Event()
    client_thread = threading.current_thread()
    batch = pyarrow.record_batch({"id": range(2048)})
    reader = attach("reader", max_replicas=2)
    result = reader.cursor().execute("USE db; SET max_streaming_buffer_size = '400KB'")
    stream = pyarrow.RecordBatchReader.from_batches(batch.schema, generate_batches())
    result.register("batches", stream.__arrow_c_stream__())
    with ThreadPoolExecutor() as pool:
        try:
            result.execute("FROM batches UNION ALL FROM small")
            while not has_blocked.wait(0.1):
                result.fetchmany(2048)
            pool.submit(lambda: [advance_reader(reader, sql_writer) for _ in range(3)]).result(60)
        finally:
            may_continue.set()


@pytest.mark.parametrize("preserves_order", [True, False])
def test_migration_keeps_a_slow_result_that_fits_into_memory(sql_writer, preserves_order):
    sql_writer.execute(
        f"SET memory_limit = '1GB'; SET preserve_insertion_order = {preserves_order}"
    )
    # The 32 MB exceed the default buffer.
    result = sql_writer.cursor().execute("SELECT id, id + 1, id + 2, id + 3 FROM db.large")
    rows = result.fetchmany(1000)
    sql_writer.execute(f"UPDATE large SET id = -1 WHERE id = {LARGE_COUNT - 1}; {CHANGE_TYPE}")
    ids = [row[0] for row in rows] + fetch_ids(result)
    assert (ids if preserves_order else sorted(ids)) == list(range(LARGE_COUNT))


def test_migration_cancels_a_slow_result_that_exceeds_an_eighth_of_memory_limit(sql_writer):
    sql_writer.execute("SET memory_limit = '160MB'")
    result = sql_writer.cursor().execute("USE db; SELECT id, id + 1, id + 2, id + 3 FROM large")
    result.fetchone()
    sql_writer.execute(f"UPDATE small SET id = -1 WHERE id = 9999; {CHANGE_TYPE}")
    check_cancellation(result, "it was idle for 5 s and prevented a checkpoint")


@pytest.mark.filterwarnings("ignore:Arrow output on a DB-API result")
def test_migration_keeps_results_that_have_had_no_fetch(sql_writer):
    """Their clients choose between streaming and materializing only afterwards."""
    fetchers = [
        fetch_ids,
        lambda result: [row[0] for row in iter(result.fetchone, None)],
        lambda result: result.fetchnumpy()["id"].tolist(),
        lambda result: result.to_arrow_table()["id"].to_pylist(),
        lambda result: result.to_arrow_reader().read_all()["id"].to_pylist(),
    ]
    sql_writer.execute("SET memory_limit = '1GB'")
    oversized = sql_writer.cursor().execute("USE db; FROM large, range(20)")
    results = [
        (sql_writer.cursor().execute("FROM db.large WHERE id < ?", [row_count]), fetch, row_count)
        for row_count in (0, 1, 300_000)
        for fetch in fetchers
    ]
    sql_writer.execute(f"UPDATE large SET id = -1 WHERE id = 299_999; {CHANGE_TYPE}")
    for result, fetch, row_count in results:
        assert fetch(result) == list(range(row_count))
        assert fetch_row(result, "SELECT min(id) FROM db.large") == (-1,)
    with pytest.raises(duckdb.Error, match="this result was cancelled"):
        oversized.fetchall()
