"""Zone maps skip row groups unloaded, and never change an answer."""

from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from e2e.commands import run_successfully
from e2e.support import wait_until
from extension.attachments import (  # noqa: F401
    create_attach_function,
    fetch_row,
    get_status,
    pause_daemon,
    wait_for_writer,
)

ROW_GROUP_ROWS = 2_048
# Enough for regions of several zones. The last row group is not full.
ROW_COUNT = 300 * ROW_GROUP_ROWS + 100
WRITER_CLAUSE = f"(WRITER, ROW_GROUP_SIZE {ROW_GROUP_ROWS})"
OUTLIER = 400_000
FILTERS = [
    f"position = {OUTLIER}",
    f"position BETWEEN {OUTLIER - 3000} AND {OUTLIER + 3000} AND id < 100000",
    f"position >= {ROW_COUNT - 10}",
    "position < 0",
    "position IS NULL",
    f"label = 'label {OUTLIER:09}'",
    "label IS NULL AND id < 50000",
    "sparse IS NOT NULL AND id < 30000",
    f"pair.a = {OUTLIER}",
    f"position IN (SELECT position FROM items WHERE id IN (7, {OUTLIER}))",
]
QUERIES = [
    *(f"SELECT count(*), bit_xor(hash(items)) FROM items WHERE {f}" for f in FILTERS),
    *(f"SELECT count(*) FROM items WHERE {f}" for f in ["true", *FILTERS]),
    *(f"SELECT min({c}), max({c}) FROM items" for c in ["position", "label", "sparse"]),
    *(
        f"SELECT id FROM items ORDER BY {column} {order}, id LIMIT 5 OFFSET {offset}"
        for column in ["position", "label", "sparse"]
        for order, offset in [("", 0), ("DESC", 0), ("NULLS FIRST", 0), ("DESC", 9_000)]
    ),
    f"""SELECT sum(number) FROM (SELECT position, row_number() OVER () AS number FROM items)
        WHERE position > {OUTLIER}""",
    "SELECT count(*) FROM items WHERE rowid BETWEEN 5000 AND 300000",
]


def build_rows(start, stop):
    return f"""SELECT range AS id, range AS position, printf('label %09d', range) AS label,
        if(range // 50000 % 2 = 1, range, NULL) AS sparse, {{a: range}} AS pair
        FROM range({start}, {stop})"""


@pytest.fixture
def items_writer(attach):
    writer = attach("writer", clause=WRITER_CLAUSE)
    return writer.execute(f"CREATE TABLE items AS {build_rows(0, ROW_COUNT)}; CHECKPOINT")


def compare_answers(reader, writer):
    """The writer has no zones."""
    wait_for_writer(reader, writer)
    for query in QUERIES:
        assert reader.execute(query).fetchall() == writer.execute(query).fetchall(), query


def find_ids(reader, position):
    return [id_ for (id_,) in reader.execute(f"SELECT id FROM items WHERE {position=}").fetchall()]


def list_served_staleness(connection):
    readers = get_status(connection)["daemon"]["readers"]
    return [reader["staleness_seconds"] for reader in readers.values()]


def count_metadata_bytes(connection):
    query = "SELECT memory_usage_bytes FROM duckdb_memory() WHERE tag = 'BASE_TABLE'"
    return fetch_row(connection, query)[0]


@pytest.mark.parametrize(
    "changes",
    [
        [
            f"UPDATE items SET position = {OUTLIER}, label = 'label {OUTLIER:09}' WHERE id = 7",
            "UPDATE items SET position = -1, sparse = 1 WHERE id IN (20000, 500000)",
            "UPDATE items SET position = NULL, label = NULL WHERE id = 9000;"
            f"UPDATE items SET pair = {{a: {OUTLIER}}} WHERE id = 9000",
        ],
        [
            "DELETE FROM items WHERE id IN (0, 70000)",
            f"DELETE FROM items WHERE id IN (1, 70001) OR id > {ROW_COUNT - 3000}",
            "DELETE FROM items WHERE id BETWEEN 100000 AND 200000 AND id % 9 > 0; CHECKPOINT",
        ],
        [
            f"INSERT INTO items (id, position) VALUES (-1, {OUTLIER}), (-2, -5)",
            f"INSERT INTO items {build_rows(ROW_COUNT, ROW_COUNT + 9_000)}",
        ],
        [
            f"ALTER TABLE items RENAME TO old; UPDATE old SET position = {OUTLIER} WHERE id = 7;"
            "ALTER TABLE old RENAME TO items",
            "ALTER TABLE items ALTER position TYPE INTEGER USING position - 5",
            f"CREATE OR REPLACE TABLE items AS {build_rows(OUTLIER - 20_000, OUTLIER + 9)}",
        ],
    ],
    ids=["updates", "deletes_and_vacuum", "appends", "schema_changes"],
)
def test_answers_follow_replays_and_checkpoints(attach, items_writer, changes):
    reader = attach("reader")
    compare_answers(reader, items_writer)
    for change in [*changes, "CHECKPOINT"]:
        compare_answers(reader, items_writer.execute(change))


def test_append_to_an_indexed_table_of_an_old_format_is_found(attach):
    """Stock DuckDB appends to the last checkpointed row group of such a table."""
    clause = f"(WRITER, ROW_GROUP_SIZE {ROW_GROUP_ROWS}, STORAGE_VERSION 'v1.4.0')"
    writer = attach("writer", clause=clause).execute(f"""
        CREATE TABLE items AS {build_rows(0, 20_000)}; CREATE INDEX by_id ON items (id); CHECKPOINT
    """)
    reader = attach("reader")
    assert find_ids(reader, 19_000) == [19_000]
    writer.execute("INSERT INTO items (id, position) VALUES (-1, 5)")
    wait_for_writer(reader, writer)
    assert find_ids(reader, 5) == [5, -1]


def test_filter_loads_no_metadata_of_other_zones(attach):
    columns = ", ".join(f"range + {index} AS column_{index}" for index in range(8))
    writer = attach("writer", clause=f"(WRITER, ROW_GROUP_SIZE {ROW_GROUP_ROWS}, BLOCK_SIZE 16384)")
    writer.execute(f"CREATE TABLE wide AS SELECT {columns} FROM range({ROW_COUNT}); CHECKPOINT")
    [block_count] = fetch_row(writer, "SELECT count(*) FROM pragma_metadata_info()")
    # Each thread starts row groups before a top-N has its first bound.
    reader = attach("reader", config={"threads": 1, "async_threads": 1})
    for query, expected in [
        ("SELECT column_0 FROM wide WHERE column_0 = 5000", 5000),
        ("SELECT column_0 FROM wide ORDER BY column_0 DESC LIMIT 1", ROW_COUNT - 1),
        ("SELECT min(column_3) FROM wide", 3),
    ]:
        assert fetch_row(reader, query) == (expected,)
    assert count_metadata_bytes(reader) < block_count * 16_384 / 2


def test_outliers_at_both_ends_of_each_zone_change_no_answer(attach):
    # Zones have four row groups. Each has an outlier in each direction, in varying row groups.
    row_group = f"id // {ROW_GROUP_ROWS}"
    position = f"""CASE WHEN id % {ROW_GROUP_ROWS} > 0 THEN id
        WHEN {row_group} % 4 = {row_group} // 4 % 4 THEN id + 10_000_000
        WHEN {row_group} % 4 = ({row_group} // 4 + 1) % 4 THEN -id ELSE id END"""
    rows = (
        f"SELECT id, {position} AS position, label, sparse, pair FROM ({build_rows(0, ROW_COUNT)})"
    )
    writer = attach("writer", clause=WRITER_CLAUSE)
    reader = attach("reader")
    compare_answers(reader, writer.execute(f"CREATE TABLE items AS {rows}; CHECKPOINT"))
    for query in [
        "SELECT id FROM items WHERE position > 10_000_000",
        "SELECT id FROM items WHERE position < 9_000",
        "SELECT id FROM items WHERE position < 10_000_000 ORDER BY position DESC LIMIT 5000",
    ]:
        assert reader.execute(query).fetchall() == writer.execute(query).fetchall(), query
    compare_answers(reader, writer.execute("UPDATE items SET position = -5 WHERE id % 3001 = 7"))


def test_skipped_checkpoints_can_reuse_metadata_pointers(attach, items_writer):
    reader, position = attach("reader"), OUTLIER
    for checkpoint_count in [1, 2, 2, 3, 4]:
        with pause_daemon(reader):
            for _ in range(checkpoint_count):
                position += 10_000
                items_writer.execute(f"UPDATE items SET {position=} WHERE id = 7; CHECKPOINT")
        wait_for_writer(reader, items_writer)
        assert find_ids(reader, position) == [7, position]


def test_zones_survive_a_takeover_and_skipped_checkpoints(attach):
    """An idle reader has no warm-up, so a query that has lost its zones reads them itself."""
    clause = f"(WRITER, ROW_GROUP_SIZE {ROW_GROUP_ROWS}, BLOCK_SIZE 16384)"
    writer = attach("writer", clause=clause)
    writer.execute(f"CREATE TABLE items AS {build_rows(0, ROW_COUNT)}; CHECKPOINT").close()
    reader = attach("reader", idle_timeout=0.1)
    assert find_ids(reader, OUTLIER) == [OUTLIER]
    first_read_count = fetch_row(reader, "SELECT pailfs_last_query_reads().read_count")[0]
    wait_until(lambda: list_served_staleness(reader.cursor()) == [None])
    successor = attach("successor", clause=clause)
    for row_id in range(3):
        successor.execute(f"INSERT INTO items (id, position) VALUES ({row_id}, {OUTLIER})")
        successor.execute("CHECKPOINT")
    reader.execute("BEGIN; FROM items LIMIT 0").fetchall()
    assert find_ids(reader, OUTLIER) == [OUTLIER, 0, 1, 2]
    read_count = fetch_row(reader, "SELECT pailfs_last_query_reads().read_count")[0]
    assert read_count < first_read_count / 2


def test_restore_can_repeat_checkpoint_numbers_and_pointers(attach, items_writer, url):
    items_writer.execute("CREATE TABLE other (id INTEGER); CHECKPOINT").close()
    run_successfully("snapshot", "create", url, "before")
    update = "UPDATE items SET position = {} WHERE id = 7; CHECKPOINT"
    attach("first", clause=WRITER_CLAUSE).execute(update.format(OUTLIER)).close()
    reader = attach("reader")
    assert find_ids(reader, OUTLIER) == [7, OUTLIER]
    with pause_daemon(reader):
        run_successfully("restore", url, "before")
        writer = attach("second", clause=WRITER_CLAUSE).execute(update.format(OUTLIER + 9_000))
        writer.execute("INSERT INTO other VALUES (1); CHECKPOINT")
    wait_for_writer(reader, writer)
    assert find_ids(reader, OUTLIER + 9_000) == [7, OUTLIER + 9_000]


@pytest.mark.parametrize(
    "query",
    [
        f"SELECT id FROM items WHERE position = {OUTLIER}",
        "SELECT id FROM items ORDER BY position DESC LIMIT 1",
        "SELECT max(position) FROM items",
    ],
    ids=["filter", "top_n", "aggregate"],
)
def test_failed_read_of_zones_is_reported_and_leaves_none_narrower(attach, items_writer, query):
    reader = attach("reader")
    # Only the first zones of `position` are read.
    assert fetch_row(reader, "SELECT position FROM items WHERE position = 9000 AND rowid < 20000")
    reader.execute("BEGIN; FROM items LIMIT 0").fetchall()
    with ThreadPoolExecutor(1) as executor, pause_daemon(reader):
        future = executor.submit(fetch_row, reader, query)
        assert not wait([future], timeout=0.5).done
        wait_until(lambda: reader.interrupt() or future.done())
        # DuckDB's executor can notice the interrupt before the read returns its error.
        with pytest.raises((duckdb.IOException, duckdb.InterruptException), match="nterrupted"):
            future.result()
    compare_answers(reader.execute("ROLLBACK"), items_writer)


def test_replayed_deletes_are_compressed(attach, items_writer):
    reader = attach("reader")
    items_writer.execute(f"DELETE FROM items WHERE id % {ROW_GROUP_ROWS} = 0")
    wait_for_writer(reader, items_writer)
    assert fetch_row(reader, "SELECT count(*) FROM items") == (ROW_COUNT - 301,)
    # Uncompressed, each of the 301 row groups has a buffer of 256 KiB.
    query = "SELECT sum(memory_usage_bytes) FROM duckdb_memory()"
    wait_until(lambda: fetch_row(reader, query)[0] < 40 * 2**20)
