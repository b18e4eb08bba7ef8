"""Indexes and column copies answer equality filters, and never change an answer or its order."""

import itertools

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (  # noqa: F401
    create_attach_function,
    fetch_row,
    get_status,
    pause_daemon,
    run_without_a_waiting_request,
    wait_for_writer,
)

ROW_GROUP_ROWS = 8_192
ROW_COUNT = 5 * ROW_GROUP_ROWS + 100
# More rounds than the requests before a build.
STABLE_ROUND_COUNT = 4
TENANT_ID = "md5('7')::UUID"
FILTERS = [
    "tenant = 7",
    "tenant = 7 AND amount > 500 AND label <> 'label of row 3'",
    "tenant IN (-20, 7, 7, 1000)",
    "tenant IN (6, 7, 8)",
    # A join does not preserve the order of rows.
    "tenant = (SELECT max(chosen) FROM choices) ORDER BY id",
    "tenant IN (SELECT chosen FROM choices) ORDER BY id",
    "name = 'the tenant number 7'",
    "name IN ('the tenant number 7', 'the tenant number 9', '')",
    f"tenant_id = {TENANT_ID}",
    "wide = 7 * 1000000000000",
]
QUERIES = [
    *(f"SELECT rowid, COLUMNS(*) FROM items WHERE {condition}" for condition in FILTERS),
    "SELECT count(*) FROM items WHERE tenant = 7",
    "SELECT id, label FROM items WHERE tenant = 7 LIMIT 3 OFFSET 100",
    "FROM items WHERE tenant = 7 ORDER BY id DESC LIMIT 5",
]


def build_rows(start, stop):
    return f"""SELECT range AS id, tenant, 'the tenant number ' || tenant AS name,
        md5(tenant::VARCHAR)::UUID AS tenant_id, tenant * 1000000000000 AS wide,
        if(range % 5 = 0, NULL, range % 1000)::SMALLINT AS amount, range / 7 AS ratio,
        if(range % 3 = 0, NULL, 'label of row ' || range % 40) AS label, range % 4 = 0 AS flag,
        to_days(range::INTEGER) AS delay
        FROM (SELECT range, if(range % 11 = 0, NULL, range % 200 - 50)::INTEGER AS tenant
            FROM range({start}, {stop}))"""


def get_counters(reader):
    return get_status(reader)["reuse"]["equality"]


def build_entries(reader, query):
    """Repeats `query` until it builds nothing more."""
    entry_counts = []
    while (
        len(entry_counts) < STABLE_ROUND_COUNT or len(set(entry_counts[-STABLE_ROUND_COUNT:])) > 1
    ):
        reader.execute(query).fetchall()
        entry_counts.append(get_counters(reader)["entry_count"])


def count_new_entries(reader, action, *arguments):
    """Returns the number of entries that are built during `action(reader, *arguments)`."""
    entry_count = get_counters(reader)["entry_count"]
    action(reader, *arguments)
    return get_counters(reader)["entry_count"] - entry_count


def count_row_groups(reader, query):
    """Returns the numbers of row groups that `query` reads with an index and without one."""
    before = get_counters(reader)
    reader.execute(query).fetchall()
    after = get_counters(reader)
    return tuple(after[name] - before[name] for name in ["hit_count", "miss_count"])


def compare_answers(reader, writer, queries=QUERIES):
    """Compares each query with the existing entries, and with new ones. The writer has none."""
    wait_for_writer(reader, writer)
    for query in queries:
        expected = writer.execute(query).fetchall()
        assert reader.execute(query).fetchall() == expected, query
        build_entries(reader, query)
        assert reader.execute(query).fetchall() == expected, query


@pytest.fixture
def items_writer(attach):
    writer = attach("writer", clause=f"(WRITER, ROW_GROUP_SIZE {ROW_GROUP_ROWS})")
    return writer.execute(f"""CREATE TABLE items AS {build_rows(0, ROW_COUNT)};
        CREATE TABLE choices AS FROM (VALUES (7), (-3), (-40)) AS choices(chosen); CHECKPOINT""")


@pytest.fixture
def reader(attach, items_writer):
    return attach("reader").execute("SET pailfs_disabled_reuse = 'partials'")


def test_each_kind_of_key_uses_an_index(reader, items_writer):
    compare_answers(reader, items_writer)
    for query in QUERIES:
        assert count_row_groups(reader, query)[0] >= 3, query
    reader.execute("SET VARIABLE chosen = 7; PREPARE panel AS FROM items WHERE tenant = $1")
    for query in ["EXECUTE panel(7)", "FROM items WHERE tenant = getvariable('chosen')"]:
        assert count_row_groups(reader, query)[0] >= 5, query
    [_, plan] = fetch_row(reader, f"EXPLAIN ANALYZE {QUERIES[0]}")
    assert "Indexed Row Groups" in plan
    reader.execute("SET pailfs_reuse = false")
    assert count_row_groups(reader, QUERIES[0]) == (0, 0)


@pytest.mark.parametrize(
    "changes",
    [
        [
            "DELETE FROM items WHERE id IN (57, 9057) OR id BETWEEN 20000 AND 23000",
            "DELETE FROM items WHERE id % 400 = 257; CHECKPOINT",
        ],
        [
            "UPDATE items SET amount = -1, label = 'a long new label' WHERE id % 600 = 57",
            "UPDATE items SET amount = NULL, label = NULL, flag = NULL WHERE id % 1000 = 257",
            "CHECKPOINT",
        ],
        [
            f"""UPDATE items SET tenant = 7, name = 'the tenant number 7', tenant_id = {TENANT_ID}
                WHERE id IN (0, 2049, 12000);
            UPDATE items SET tenant = 8, name = '' WHERE id IN (4257, 30057);
            UPDATE items SET tenant = NULL, name = NULL WHERE id = 18057""",
            "CHECKPOINT",
        ],
        [
            "ALTER TABLE items DROP ratio; ALTER TABLE items ADD extra INTEGER DEFAULT 4",
            "ALTER TABLE items ALTER amount TYPE INTEGER USING amount + 1",
            f"CREATE OR REPLACE TABLE items AS {build_rows(3, ROW_COUNT + 3)}; CHECKPOINT",
        ],
    ],
    ids=["deletes", "updates", "key_updates", "schema_changes"],
)
def test_answers_follow_replays_and_checkpoints(reader, items_writer, changes):
    compare_answers(reader, items_writer)
    for statements in changes:
        items_writer.execute(statements)
        compare_answers(reader, items_writer)
        assert count_row_groups(reader, QUERIES[0])[0] >= 4


def test_replayed_rows_are_indexed_while_they_grow(reader, items_writer):
    queries = [f"{QUERIES[index]} AND id >= {ROW_COUNT}" for index in [0, 7]]
    # A replica's row groups have the default size, and a commit of a full one is not replayed.
    for start in range(ROW_COUNT, ROW_COUNT + 140_000, 35_000):
        for first_row in range(start, start + 35_000, 7_000):
            items_writer.execute(f"INSERT INTO items {build_rows(first_row, first_row + 7_000)}")
        items_writer.execute(f"UPDATE items SET amount = -1 WHERE tenant = 7 AND id > {start}")
        compare_answers(reader, items_writer, queries)
        assert count_row_groups(reader, queries[0])[0] == 1


def test_replayed_rows_without_an_index_are_searched_by_their_key(reader, items_writer):
    compare_answers(reader, items_writer, QUERIES[:1])
    for first_row in range(ROW_COUNT, ROW_COUNT + 15_000, 5_000):
        items_writer.execute(f"INSERT INTO items {build_rows(first_row, first_row + 5_000)}")
    is_replayed = f"id >= {ROW_COUNT}"
    for statements in [
        f"""DELETE FROM items WHERE {is_replayed} AND id % 600 = 57;
        UPDATE items SET amount = NULL, label = repeat('long', 2000)
            WHERE {is_replayed} AND id % 1000 = 257;
        UPDATE items SET tenant = 7, name = 'the tenant number 7', tenant_id = {TENANT_ID}
            WHERE {is_replayed} AND id % 1100 = 0;
        UPDATE items SET tenant = NULL, name = NULL WHERE {is_replayed} AND id % 1400 = 457""",
        # So many rows match from here on that the search gives up.
        f"UPDATE items SET tenant = 7 WHERE id >= {ROW_COUNT + 10_000}",
    ]:
        items_writer.execute(statements)
        compare_answers(reader, items_writer)


def test_rows_of_a_bulk_commit_are_indexed(reader, items_writer):
    compare_answers(reader, items_writer, QUERIES[:1])
    items_writer.execute(f"INSERT INTO items {build_rows(ROW_COUNT, 2 * ROW_COUNT)}")
    items_writer.execute("UPDATE items SET label = 'new' WHERE id % 1000 = 57")
    compare_answers(reader, items_writer, QUERIES[:3])
    assert count_row_groups(reader, QUERIES[0])[0] >= 9


def test_columns_that_differ_only_in_a_constant_or_in_nulls_have_their_own_copies(
    reader, items_writer
):
    items_writer.execute(f"""CREATE TABLE similar_columns AS SELECT range % 100 AS tenant,
        1 AS one, 2 AS two, if(range % 3 = 0, NULL, 1) AS first_nulls,
        if(range % 3 = 1, NULL, 1) AS second_nulls FROM range({ROW_COUNT}); CHECKPOINT""")
    compare_answers(reader, items_writer, ["FROM similar_columns WHERE tenant = 7"])


def test_entries_survive_a_checkpoint_that_rewrites_another_column(reader, items_writer):
    query = "SELECT sum(amount), max(label) FROM items WHERE tenant = 7"
    build_entries(reader, query)
    expected = get_counters(reader)["entry_count"], count_row_groups(reader, query)
    items_writer.execute("UPDATE items SET ratio = 0 WHERE id % 1000 = 0; CHECKPOINT")
    wait_for_writer(reader, items_writer)
    assert (get_counters(reader)["entry_count"], count_row_groups(reader, query)) == expected


def test_checkpoint_has_the_used_entries_before_its_first_query(reader, items_writer):
    query = "SELECT sum(amount), max(label) FROM items WHERE tenant = 7"
    starts = itertools.count(ROW_COUNT, 2 * ROW_GROUP_ROWS)

    def run_checkpoint():
        build_entries(reader, query)
        start = next(starts)
        changes = f"""UPDATE items SET amount = amount + 1, label = NULL WHERE id % 1000 = 57;
            UPDATE items SET tenant = 7 WHERE id % 9000 = {start // ROW_GROUP_ROWS};
            INSERT INTO items {build_rows(start, start + 2 * ROW_GROUP_ROWS)}; CHECKPOINT"""
        run_without_a_waiting_request(reader, items_writer, changes)
        entry_count = get_counters(reader)["entry_count"]
        first_counts = count_row_groups(reader, query)
        assert fetch_row(reader, query) == fetch_row(items_writer, query)
        build_entries(reader, query)
        later_counts = count_row_groups(reader, query)
        assert later_counts[0] >= 7
        return (entry_count, first_counts) == (get_counters(reader)["entry_count"], later_counts)

    # A reader that has fallen 4 s behind skips the warm-up.
    wait_until(run_checkpoint)


def test_checkpoint_builds_no_entry_that_was_unused_under_the_previous_one(reader, items_writer):
    unused_query = "SELECT sum(amount) FROM items WHERE tenant = 7"
    used_query = "SELECT max(ratio) FROM items WHERE tenant = 7"
    changes = """UPDATE items SET amount = coalesce(amount, 0) + 1, ratio = ratio + 1
        WHERE id % 1000 = 57; CHECKPOINT"""

    def run_checkpoint():
        build_entries(reader, used_query)
        return count_new_entries(reader, run_without_a_waiting_request, items_writer, changes)

    def run_complete_warm_up():
        build_entries(reader, unused_query)
        first_count, second_count = run_checkpoint(), run_checkpoint()
        is_complete = first_count and not count_new_entries(reader, build_entries, used_query)
        return is_complete and second_count

    # A reader that has fallen 4 s behind skips the warm-up.
    prepared_count = wait_until(run_complete_warm_up)
    # Both columns need the same number of copies, and the warm-up has built only those of `ratio`.
    assert count_new_entries(reader, build_entries, unused_query) == prepared_count


@pytest.mark.parametrize(
    "changes",
    [
        "ALTER TABLE items DROP id; ALTER TABLE items DROP tenant",
        "ALTER TABLE items ALTER tenant TYPE INTEGER[] USING [tenant]",
        "CREATE OR REPLACE TABLE items AS SELECT 'the tenant number 7' AS name FROM range(50000)",
        "DELETE FROM items WHERE id % 3 > 0",
    ],
    ids=["dropped_columns", "nested_key", "replaced_table", "merged_row_groups"],
)
def test_warm_up_after_a_change_of_the_table_gives_right_answers(reader, items_writer, changes):
    query = "FROM items WHERE name = 'the tenant number 7'"
    # New entries for this table show that the warm-up has run.
    control_query = "SELECT sum(total) FROM control WHERE tenant = 7"
    items_writer.execute(f"""CREATE TABLE control AS
        SELECT range % 100 AS tenant, range * 3 AS total FROM range({ROW_COUNT})""")
    statements = f"""BEGIN; {changes}; UPDATE control SET total = total + 1 WHERE tenant = 7;
        COMMIT; CHECKPOINT"""

    def run_checkpoint():
        items_writer.execute(
            f"CREATE OR REPLACE TABLE items AS {build_rows(0, ROW_COUNT)}; CHECKPOINT"
        )
        compare_answers(reader, items_writer, [query, QUERIES[0], control_query])
        count = count_new_entries(reader, run_without_a_waiting_request, items_writer, statements)
        compare_answers(reader, items_writer, [query, control_query])
        return count > 0

    # A reader that has fallen 4 s behind skips the warm-up.
    wait_until(run_checkpoint)


def test_row_groups_that_are_not_in_memory_use_duckdbs_scan(reader, items_writer):
    items_writer.execute("""CREATE TABLE wide AS SELECT range AS id, range % 100 AS tenant,
        md5(range::VARCHAR) || md5((-range)::VARCHAR) AS payload FROM range(100000); CHECKPOINT""")
    wait_for_writer(reader, items_writer)
    query = "FROM wide WHERE tenant = 7"
    first_rows = f"{query} AND id < {3 * ROW_GROUP_ROWS}"
    assert count_row_groups(reader, first_rows) == (0, 0)
    build_entries(reader, first_rows)
    hit_count = get_counters(reader)["hit_count"]
    assert reader.execute(query).fetchall() == items_writer.execute(query).fetchall()
    assert get_counters(reader)["hit_count"] == hit_count + 3


def test_values_that_are_equal_with_other_bits_match(reader, items_writer):
    items_writer.execute(f"""CREATE TABLE others AS SELECT range AS id,
        (range % 100 * if(range % 200 < 100, 1, -1)::DOUBLE) AS number,
        if(range % 200 < 100, to_months(range::INTEGER % 100), to_days(range::INTEGER % 100 * 30))
            AS delay,
        (if(range % 200 < 100, 'name ', 'NAME ') || range % 100) COLLATE nocase AS name,
        range % 100 AS tenant, {{a: range, b: [range]}} AS nested
        FROM range({ROW_COUNT}); CHECKPOINT""")
    conditions = ["number = 0", "delay = INTERVAL 1 MONTH", "name = 'name 7'"]
    conditions += [
        "name IN ('name 7', 'name 9')",
        "name IN (SELECT 'name ' || chosen FROM choices)",
    ]
    queries = [f"SELECT id FROM others WHERE {condition} ORDER BY id" for condition in conditions]
    queries += [f"SELECT {field} FROM others WHERE tenant = 7" for field in ["nested", "nested.a"]]
    queries += ["SELECT id FROM others WHERE tenant = 7 AND nested.a > 9000"]
    compare_answers(reader, items_writer, queries)


def test_failing_filter_fails_as_on_the_writer(reader, items_writer):
    items_writer.execute(f"""CREATE TABLE texts AS SELECT range % 100 AS tenant,
        'name ' || range % 100 AS name,
        if(range % 100 IN (8, 10), 'text', (range % 7)::VARCHAR) AS number FROM range({ROW_COUNT});
        CHECKPOINT""")

    def run_query(connection, condition):
        try:
            return fetch_row(connection, f"SELECT count(*) FROM texts WHERE {condition}")
        except duckdb.ConversionException:
            return "failed"

    joined_names = "name IN (SELECT 'name ' || chosen FROM choices)"
    for key_filter in ["tenant = 7", "tenant = 8", "tenant IN (7, 20)", joined_names]:
        compare_answers(reader, items_writer, [f"SELECT max(number) FROM texts WHERE {key_filter}"])
        condition = f"{key_filter} AND number::INTEGER > 2"
        assert run_query(reader, condition) == run_query(items_writer, condition)


def test_join_filter_does_not_hide_the_error_of_another_filter(reader, items_writer):
    """DuckDB casts the text of tenant 8, whose name lies between those of the joined tenants."""
    items_writer.execute(f"""CREATE TABLE texts AS SELECT 'name ' || range % 100 AS name,
        if(range % 100 = 8, 'text', (range % 7)::VARCHAR) AS number
        FROM range({5 * ROW_GROUP_ROWS});
        CREATE TABLE tenants AS SELECT unnest([7, 20, 90]) AS id; CHECKPOINT""")
    query = "SELECT max(number) FROM texts WHERE name IN (SELECT 'name ' || id FROM tenants)"
    compare_answers(reader, items_writer, [query])
    assert count_row_groups(reader, query)[0] > 0
    for connection in [items_writer, reader]:
        with pytest.raises(duckdb.ConversionException):
            fetch_row(connection, f"{query} AND number::INTEGER > 2")


def test_entries_stay_within_the_memory_limit(reader, items_writer):
    reader.execute("SET GLOBAL pailfs_reuse_memory = '256KiB'")
    expected = items_writer.execute(QUERIES[0]).fetchall()
    for _ in range(40):
        assert reader.execute(QUERIES[0]).fetchall() == expected
    assert 0 < get_counters(reader)["bytes"] <= 256 << 10


def test_timeout_in_a_request_for_digests_ends_the_query(reader, items_writer):
    query = "SELECT sum(amount) FROM items WHERE tenant {} 7"
    reader.execute(f"BEGIN; {query.format('<')}").fetchall()
    reader.execute("SET max_execution_time = 200")
    with pause_daemon(reader.cursor()), pytest.raises(duckdb.Error, match=r"execution.time"):
        fetch_row(reader, query.format("="))
    # Each further row group would have waited for the daemon again, and counted a miss.
    assert get_counters(reader.cursor())["miss_count"] == 0
