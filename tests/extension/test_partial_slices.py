"""A late change, a window's edge and a growing row group cost only their slices."""

import itertools
import re

import pytest

from e2e.support import wait_until
from extension.attachments import (  # noqa: F401
    add_rules_for_stored_blocks,
    create_attach_function,
    fetch_row,
    get_status,
    run_without_a_waiting_request,
    wait_for_writer,
)

ROW_GROUP_ROWS = 122_880
ROW_COUNT = 6 * ROW_GROUP_ROWS
# The slices of these queries, whose partials have at most 250 bytes.
MAX_SLICE_ROWS = 10_240
TOTALS = """SELECT count(*), count(amount), sum(amount), sum(hash(label)), sum(hash(ratio::VARCHAR))
    FROM sales"""
SUM_LEVELS = "SELECT sum(level) FROM levels"
QUERIES = [
    TOTALS + " WHERE time >= {start}",
    TOTALS + " WHERE time >= {start} AND time < {start} + 600000 AND shop <> 1",
    """SELECT shop, sum(amount) FROM sales WHERE time >= (SELECT min(shop) + {start} FROM shops)
        GROUP BY ALL ORDER BY ALL""",
    """SELECT city, sum(amount) FROM sales JOIN shops USING (shop) WHERE day > {start} // 500
        GROUP BY ALL ORDER BY ALL""",
    """SELECT count(*), sum(amount) FROM sales
        WHERE local_time >= to_timestamp({start}) AND label <> 'label 1'""",
]


def build_rows(start, stop):
    return f"""SELECT range AS id, if(range % 9973 = 5, NULL, range) AS time,
        (range // 500)::INTEGER AS day, make_timestamp(range * 1000000) AS local_time,
        (hash(range) % 3)::INTEGER AS shop, nullif(hash(-range) % 100, 7)::INTEGER AS amount,
        (range % 4)::DOUBLE AS ratio,
        'label ' || range % 3 || repeat('!', range % 3 // 2 * 20) AS label
        FROM range({start}, {stop})"""


@pytest.fixture
def writer(attach):
    """Nothing is reused on a writer, so its answers are the expected ones."""
    return attach("writer", clause="(WRITER)").execute(f"""SET TimeZone = 'UTC';
        CREATE TABLE sales AS {build_rows(0, ROW_COUNT)};
        CREATE TABLE shops AS SELECT range::INTEGER AS shop, 'city ' || range % 2 AS city
            FROM range(3); CHECKPOINT""")


@pytest.fixture
def reader(attach, writer):
    # The size of a slice follows the previous one, whose thread must therefore be known.
    return attach("reader", config={"threads": 1}).execute("SET TimeZone = 'UTC'")


def compare_answer(reader, writer, query):
    wait_for_writer(reader, writer)
    assert reader.execute(query).fetchall() == writer.execute(query).fetchall(), query


def count_scanned_rows(reader, writer, query):
    """Also compares the answer that the recorded partials give."""
    wait_for_writer(reader, writer)
    [_, plan] = fetch_row(reader, f"EXPLAIN (ANALYZE, FORMAT JSON) {query}")
    compare_answer(reader, writer, query)
    return int(re.search(r'"Scanned Rows": ?"(\d+)"', plan)[1])


def record_partials(reader, writer, query):
    for _ in range(2):
        compare_answer(reader, writer, query)


def test_late_change_costs_its_slice(reader, writer):
    record_partials(reader, writer, TOTALS)
    for change in [
        "UPDATE sales SET amount = 1000 WHERE id = 50000",
        "UPDATE sales SET amount = 2000 WHERE id = 50000",
        "UPDATE sales SET amount = NULL WHERE id = 60000",
        "UPDATE sales SET label = 'another long label' WHERE id = 300000",
        "DELETE FROM sales WHERE id = 400000",
        "DELETE FROM sales WHERE id = 400001",
        f"UPDATE sales SET amount = -1 WHERE id = {ROW_COUNT - 1}",
    ]:
        writer.execute(change)
        assert 0 < count_scanned_rows(reader, writer, TOTALS) <= MAX_SLICE_ROWS, change


def test_edges_cost_their_slices(reader, writer):
    for query in QUERIES:
        record_partials(reader, writer, query.format(start=30_001))
        for start in [30_701, 37_001]:
            scanned_count = count_scanned_rows(reader, writer, query.format(start=start))
            assert scanned_count <= 2 * MAX_SLICE_ROWS, query


def test_slice_without_its_null_rows_is_not_reused_without_the_window(reader, writer):
    """A window on an expression does not say in its key that it rejects NULL."""
    query = "SELECT count(day), count(*), sum(amount) FROM sales WHERE {}"
    writer.execute("UPDATE sales SET day = NULL WHERE id = 100000")
    for condition in ["day::BIGINT * 3 >= 301"] * 3 + ["true"] * 3:
        compare_answer(reader, writer, query.format(condition))


def test_growing_row_group_costs_its_new_rows(reader, writer):
    record_partials(reader, writer, TOTALS)
    counts = []
    for start in range(ROW_COUNT, ROW_COUNT + 140_000, 10_000):
        writer.execute(f"INSERT INTO sales {build_rows(start, start + 10_000)}")
        counts.append(count_scanned_rows(reader, writer, TOTALS))
    # Each replica has its own keys for replayed rows, so it scans those since its last query.
    assert min(counts[7:12]) <= 3 * 10_000 + MAX_SLICE_ROWS, counts


def test_answers_follow_changes_in_slices_and_edges(reader, writer):
    starts = itertools.cycle([50_001, 52_001, 51_001, 70_001])
    for change in [
        "SELECT 1",
        "SELECT 2",
        "UPDATE sales SET time = 7, day = 0, local_time = '1970-01-01' WHERE id = 300000",
        "UPDATE sales SET time = 300000, day = 600, local_time = '1970-01-05' WHERE id = 7",
        "UPDATE sales SET time = NULL, day = NULL, local_time = NULL WHERE id // 2048 = 40",
        "DELETE FROM sales WHERE id BETWEEN 80000 AND 95000 OR id % 50000 = 0",
        f"INSERT INTO sales {build_rows(ROW_COUNT, ROW_COUNT + 9_000)}",
        f"INSERT INTO sales {build_rows(45_000, 55_000)}",
        f"DELETE FROM sales WHERE id = 54999; INSERT INTO sales {build_rows(60_000, 60_010)}",
        "CHECKPOINT",
    ]:
        writer.execute(change)
        start = next(starts)
        for query in QUERIES:
            compare_answer(reader, writer, query.format(start=start))


def test_slices_survive_a_checkpoint_only_with_equal_values(reader, writer):
    """The reader replays the first change. It finds the others only in the checkpoint."""
    record_partials(reader, writer, TOTALS)
    changes = {
        # This restores the value of the previous checkpoint.
        10_000: "amount = amount - 1",
        30_000: "amount = if(amount IS NULL, 0, NULL)",
        50_000: "label = reverse(label)",
        # 0.0 equals -0.0.
        70_000: "ratio = -ratio",
    }
    updates = [f"UPDATE sales SET {change} WHERE id = {id_}" for id_, change in changes.items()]

    def run_checkpoint():
        writer.execute("UPDATE sales SET amount = amount + 1 WHERE id IN (10000, 90000)")
        compare_answer(reader, writer, TOTALS)
        run_without_a_waiting_request(reader, writer, ";".join([*updates, "CHECKPOINT"]))
        return count_scanned_rows(reader, writer, TOTALS)

    # A reader that has fallen 4 s behind skips the comparison.
    for _ in range(2):
        wait_until(lambda: run_checkpoint() <= len(changes) * MAX_SLICE_ROWS)


def create_constant_row_groups(writer, values):
    """Row groups with equal constants have equal content keys, and so share their partials."""
    writer.execute(f"""CREATE TABLE levels AS SELECT range AS id,
        {values}[1 + range // {ROW_GROUP_ROWS}]::INTEGER AS level
        FROM range({len(values) * ROW_GROUP_ROWS}); CHECKPOINT""")


def test_comparison_ignores_the_updates_that_follow_the_checkpoint(reader, writer):
    """The first row group stores 6, like the second, and its replayed updates restore the 5."""
    create_constant_row_groups(writer, [5, 6, 5, 7, 7, 7])
    record_partials(reader, writer, SUM_LEVELS)
    update = f"UPDATE levels SET level = {{}} WHERE id < {ROW_GROUP_ROWS}"
    run_without_a_waiting_request(
        reader, writer, f"{update.format(6)}; CHECKPOINT; {update.format(5)}"
    )
    compare_answer(reader, writer, SUM_LEVELS)


def test_column_with_a_new_type_inherits_no_keys(reader, writer):
    """The first half of each INTEGER vector has the bytes of the whole SMALLINT vector."""
    create_constant_row_groups(writer, [0, 0, 0, 0, 0, 1])
    record_partials(reader, writer, SUM_LEVELS)
    # A column's usage is recorded for the table's types, and ends with their last replica.
    old_transaction = reader.cursor().execute("USE db; BEGIN")
    expected_sum = fetch_row(old_transaction, SUM_LEVELS)
    for new_type in ["SMALLINT", "INTEGER USING if(id % 2048 < 1024, 0, id)"]:
        statements = f"ALTER TABLE levels ALTER level TYPE {new_type}; CHECKPOINT"
        run_without_a_waiting_request(reader, writer, statements)
        record_partials(reader, writer, SUM_LEVELS)
    writer.execute("DELETE FROM levels WHERE id = 0")
    compare_answer(reader, writer, SUM_LEVELS)
    assert fetch_row(old_transaction, SUM_LEVELS) == expected_sum


def test_comparison_that_waits_for_a_download_does_not_block_the_next_version(attach, store):
    """Only the comparison reads the old blocks of the updated row groups. The query's values are
    constant, so it starts no readahead."""
    row_group_count, window_end = 16, 6 * ROW_GROUP_ROWS
    attach("loader", clause="(WRITER)").execute(f"""CREATE TABLE log (id INTEGER);
        CREATE TABLE items AS SELECT range AS id, if(range < {window_end}, 1, hash(range)) AS value
            FROM range({row_group_count * ROW_GROUP_ROWS}); CHECKPOINT""").close()
    # This replaces the loader's prefetch hints.
    writer = attach("writer", clause="(WRITER)").execute("INSERT INTO log VALUES (1); CHECKPOINT")
    reader = attach("reader")
    query = f"SELECT sum(value) FROM items WHERE id < {window_end}"
    record_partials(reader, writer, query)
    with add_rules_for_stored_blocks(store, "pause", "reader") as count_paused_reads:
        # A reader that has fallen 4 s behind skips the comparison.
        for index in range(6, row_group_count):
            update = f"UPDATE items SET value = 0 WHERE id = {index * ROW_GROUP_ROWS}"
            run_without_a_waiting_request(reader, writer, f"{update}; CHECKPOINT")
            if count_paused_reads() > 0:
                break
        assert count_paused_reads() > 0, get_status(reader)
    compare_answer(reader, writer, query)
