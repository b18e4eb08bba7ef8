"""A reader reuses the partial aggregates of unchanged rows, and that never changes an answer."""

import re

import duckdb
import pytest

from extension.attachments import (  # noqa: F401
    create_attach_function,
    fetch_row,
    get_status,
    pause_daemon,
    wait_for_writer,
)

ROW_GROUP_ROWS = 2_048
# Enough for regions of several zones.
ROW_GROUP_COUNT = 300
ROW_COUNT = ROW_GROUP_COUNT * ROW_GROUP_ROWS + 100
WRITER_CLAUSE = f"(WRITER, ROW_GROUP_SIZE {ROW_GROUP_ROWS})"
TOTALS = "SELECT count(*), sum(amount), min(amount), max(amount), count(label) FROM sales"
SLIDING_QUERIES = [
    TOTALS + " WHERE time >= {start} AND time < {start} + 400000",
    """SELECT time // 50000 AS bucket, avg(amount), sum(price), count(*) FILTER (label = 'label 1')
        FROM sales WHERE time BETWEEN {start} AND 600000 GROUP BY ALL ORDER BY ALL""",
    """SELECT label, shop, avg(price), bool_or(amount = 7), approx_count_distinct(amount)
        FROM sales WHERE time > {start} AND amount > 3 GROUP BY ALL HAVING count(*) > 1
        ORDER BY ALL DESC LIMIT 30""",
    """SELECT city, sum(amount * rate) FROM sales JOIN shops USING (shop) WHERE time >= {start}
        GROUP BY ALL ORDER BY ALL""",
    """SELECT city, sum(amount) FROM sales LEFT JOIN (FROM shops WHERE shop < 5) USING (shop)
        WHERE time >= {start} GROUP BY ALL ORDER BY ALL""",
    TOTALS + " WHERE time >= (SELECT min(rate) + {start} FROM shops)",
    """SELECT day, count(*) FROM sales WHERE time >= (SELECT min(rate) + {start} FROM shops) - 5
        GROUP BY ALL ORDER BY ALL""",
    TOTALS + " WHERE time >= {start} AND shop IN (SELECT shop FROM shops WHERE city = 'city 1')",
    TOTALS + " WHERE time >= {start} AND shop IN (1, 3, 4, 6, 8, 9, 11) AND label <> 'label 2'",
    TOTALS + " WHERE time >= (SELECT min(id) + {start} FROM sales)",
    # DuckDB builds the hash table from the large table.
    """SELECT title, sum(price) FROM sales JOIN products USING (amount)
        WHERE id_hash = 77 AND time >= {start} GROUP BY ALL ORDER BY ALL""",
    "SELECT count(DISTINCT amount) FROM sales WHERE time >= {start}",
    "SELECT day, count(*) FROM sales WHERE day >= {start} // 1000 GROUP BY ALL ORDER BY ALL",
]


def build_rows(start, stop):
    return f"""SELECT 0 AS unused, range AS id, if(range % 9973 = 5, NULL, range) AS time,
        (range // 3000)::INTEGER + 100 AS day, (hash(range) % 20)::INTEGER AS shop,
        hash(range, 1) % 5000 AS id_hash,
        (hash(-range) % 100)::INTEGER AS amount, (range % 1000 / 100)::DECIMAL(9, 2) AS price,
        if(range % 11 = 0, NULL, 'label ' || range % 3 || repeat('!', range % 3 // 2 * 20)) AS label
        FROM range({start}, {stop})"""


@pytest.fixture
def writer(attach):
    """Nothing is reused on a writer, so its answers are the expected ones."""
    return attach("writer", clause=WRITER_CLAUSE).execute(f"""
        CREATE TABLE sales AS {build_rows(0, ROW_COUNT)};
        CREATE TABLE shops AS SELECT range::INTEGER AS shop, 'city ' || range % 4 AS city,
            range::INTEGER + 1 AS rate FROM range(20);
        CREATE TABLE products AS SELECT range::INTEGER AS amount, 'product ' || range % 7 AS title
            FROM range(3000); CHECKPOINT""")


@pytest.fixture
def reader(attach, writer):
    return attach("reader")


def get_counters(reader):
    return get_status(reader)["reuse"]["partials"]


def compare_answer(reader, writer, query):
    """Returns the numbers of reused and scanned row groups."""
    wait_for_writer(reader, writer)
    before = get_counters(reader)
    assert reader.execute(query).fetchall() == writer.execute(query).fetchall(), query
    after = get_counters(reader)
    return tuple(after[name] - before[name] for name in ["hit_count", "miss_count"])


def record_partials(reader, writer, query):
    counts = [compare_answer(reader, writer, query) for _ in range(4)]
    assert counts[-1][0] > 0, query


def test_sliding_windows_scan_only_their_edges(reader, writer):
    for query in SLIDING_QUERIES:
        counts = [
            compare_answer(reader, writer, query.format(start=start))
            for start in [150_001, 151_001, 153_001, 157_001, 163_001]
        ]
        reused_count, scanned_count = counts[-1]
        assert reused_count > 180, (query, counts)
        assert scanned_count <= 12, (query, counts)


def test_late_change_costs_its_own_row_group(reader, writer):
    record_partials(reader, writer, TOTALS)
    tail_count = compare_answer(reader, writer, TOTALS)[1]
    for change, row_group_count in [
        ("UPDATE sales SET amount = 1000 WHERE id = 5000", 1),
        ("UPDATE sales SET amount = 2000 WHERE id = 5000", 1),
        ("UPDATE sales SET amount = NULL WHERE id IN (5000, 300000)", 2),
        ("UPDATE sales SET label = NULL WHERE id = 9001", 1),
        ("UPDATE sales SET price = 0 WHERE id % 1000 = 1", 0),
        ("DELETE FROM sales WHERE id = 70000", 1),
        ("DELETE FROM sales WHERE id = 70001", 1),
        ("CHECKPOINT", 3),
        ("DELETE FROM sales WHERE id = 70002; CHECKPOINT", 1),
        ("DELETE FROM sales WHERE id = 400000; CHECKPOINT", 1),
        ("UPDATE sales SET amount = -5 WHERE id = 100000; CHECKPOINT", 1),
    ]:
        writer.execute(change)
        assert compare_answer(reader, writer, TOTALS)[1] <= tail_count + row_group_count, change


def test_answers_follow_every_kind_of_change(reader, writer):
    queries = [query.format(start=150_001) for query in SLIDING_QUERIES]
    for query in queries:
        record_partials(reader, writer, query)
    for change in [
        f"INSERT INTO sales {build_rows(ROW_COUNT, ROW_COUNT + 5000)}",
        f"INSERT INTO sales {build_rows(200_000, 205_000)}",
        f"UPDATE sales SET amount = 500, label = 'label 1' WHERE id = {ROW_COUNT + 200}",
        f"DELETE FROM sales WHERE id = {ROW_COUNT + 201}",
        "UPDATE sales SET time = 7 WHERE id = 300000",
        "UPDATE sales SET time = 300000, day = 400 WHERE id = 7",
        "UPDATE sales SET time = NULL WHERE id = 400000",
        "UPDATE shops SET city = 'city 1', rate = rate + 5000 WHERE shop < 3",
        "INSERT INTO shops VALUES (4, 'city 0', 5)",
        "UPDATE sales SET id_hash = 77 WHERE id = 300001",
        "UPDATE products SET title = 'other' WHERE amount < 50",
        "DELETE FROM sales WHERE id BETWEEN 250000 AND 260000; CHECKPOINT",
        "ALTER TABLE sales ALTER amount TYPE INTEGER USING amount + 1; CHECKPOINT",
        "ALTER TABLE sales DROP unused; CHECKPOINT",
        "DELETE FROM shops",
    ]:
        writer.execute(change)
        for query in queries:
            compare_answer(reader, writer, query)


def test_updates_of_one_row_differ_by_their_values(reader, writer):
    """The two checkpoints have the same column, and each is followed by one update of a row."""
    writer.execute("UPDATE sales SET amount = 0 WHERE id = 7; CHECKPOINT")
    record_partials(reader, writer, TOTALS)
    for amount in [1000, 2000, 3000]:
        writer.execute(f"UPDATE sales SET {amount=} WHERE id = 7")
        compare_answer(reader, writer, TOTALS)
        writer.execute("UPDATE sales SET amount = 0 WHERE id = 7; CHECKPOINT")


def test_skipped_checkpoints_can_reuse_pointers_and_blocks(reader, writer):
    """The statistics stay the same, so the metadata can be equal although the values are not."""
    record_partials(reader, writer, TOTALS)
    for checkpoint_count in [1, 2, 2, 3, 4, 2]:
        with pause_daemon(reader):
            for _ in range(checkpoint_count):
                writer.execute(
                    "UPDATE sales SET amount = (amount + 1) % 100 WHERE id = 7; CHECKPOINT"
                )
        assert compare_answer(reader, writer, TOTALS)[1] <= 4


def test_open_transaction_keeps_its_version(reader, writer):
    record_partials(reader, writer, TOTALS)
    writer.execute("UPDATE sales SET amount = 1000 WHERE id = 5000")
    wait_for_writer(reader, writer)
    held = reader.cursor().execute("USE db; BEGIN")
    expected = fetch_row(held, TOTALS)
    writer.execute("UPDATE sales SET amount = 2000 WHERE id = 5000")
    for _ in range(2):
        assert compare_answer(reader, writer, TOTALS)[0] > 0
        assert fetch_row(held, TOTALS) == expected


@pytest.mark.parametrize(
    "template",
    [
        TOTALS + " WHERE amount > {value}",
        TOTALS + " WHERE shop = {value}",
        TOTALS + " WHERE amount + shop > {value}",
        # The scan skips row groups by these filters of several columns.
        TOTALS + " WHERE id + day > {value}0000",
        TOTALS + " WHERE id > {value}0000 OR day IS NULL",
        "SELECT sum(amount * {value}) FROM sales",
        "SELECT count(*) FILTER (shop < {value}), sum(amount) FROM sales",
        "SELECT amount % {value}, count(*) FROM sales GROUP BY ALL ORDER BY ALL",
        TOTALS + " WHERE amount > (SELECT max(rate) - {value} FROM shops)",
        TOTALS + " WHERE time > 30000 + {value}",
        # The joined row is both a bound and an operand.
        """SELECT sum(time - start)
            FROM sales, (SELECT max(rate)::BIGINT + {value}0000 AS start FROM shops)
            WHERE time >= start""",
        # Each row joins both bounds.
        f"""{TOTALS}, (SELECT rate::BIGINT * {{value}}0000 AS start FROM shops WHERE shop < 2)
            WHERE time >= start""",
        # The filters of these operators reach the scan below the aggregate.
        """SELECT shop, total FROM (SELECT shop, sum(amount) AS total FROM sales GROUP BY ALL)
            JOIN (VALUES (({value} + floor(random()))::INTEGER)) AS chosen(shop) USING (shop)""",
        "SELECT day, sum(amount) FROM sales GROUP BY ALL ORDER BY day LIMIT {value}",
    ],
)
def test_similar_queries_share_no_wrong_partial(reader, writer, template):
    for value in [3, 3, 3, 8, 8, 8, 3]:
        reused_count, _ = compare_answer(reader, writer, template.format(value=value))
    assert reused_count > 0


def test_top_n_whose_bound_precedes_the_scan_leaves_no_partial_incomplete(reader, writer):
    """With one thread, the rows of the union's first input give the top-N its bound."""
    reader.execute("SET threads = 1")
    query = """SELECT day, total FROM (SELECT shop + {} AS day, 0::HUGEINT AS total FROM shops
        UNION ALL SELECT day, sum(amount) FROM sales GROUP BY ALL) ORDER BY day, total LIMIT 20"""
    for first_day in [90, 90, 90, 1000]:
        reused_count, _ = compare_answer(reader, writer, query.format(first_day))
    assert reused_count > 0


def test_range_of_floating_point_values_is_no_window(reader, writer):
    writer.execute("""CREATE TABLE readings AS SELECT amount,
        if(id % 5000 = 0, 'nan'::DOUBLE, id) AS level FROM sales; CHECKPOINT""")
    query = "SELECT count(*), sum(amount) FROM readings WHERE level < {}"
    record_partials(reader, writer, query.format(300_000))
    assert compare_answer(reader, writer, query.format(310_000))[0] == 0


def test_window_that_rejects_null_is_in_the_key(reader, writer):
    query = "SELECT sum(time), count(*) FROM sales"
    record_partials(reader, writer, query + " WHERE time > 5000")
    record_partials(reader, writer, query)


@pytest.mark.parametrize(
    ("time_zone", "calendar"),
    [("UTC", "gregorian"), ("Pacific/Apia", "gregorian"), ("UTC", "buddhist")],
)
def test_window_of_local_times_can_slide(reader, writer, time_zone, calendar):
    """Apia was at UTC-10 until it skipped 2011-12-30, and then at UTC+14."""
    writer.execute("""CREATE TABLE visits AS SELECT id, amount,
        TIMESTAMP '2011-12-20' + to_seconds(id * 10) AS local_time, local_time::DATE AS day,
        local_time::TIMESTAMPTZ AS instant FROM sales; CHECKPOINT""")
    for connection in [reader, writer]:
        connection.execute(f"SET TimeZone = '{time_zone}'; SET Calendar = '{calendar}'")
    for condition in [
        "local_time >= {start}",
        "local_time < {start}",
        "day > {start}",
        "local_time::DATE >= ({start})::DATE",
        "date_trunc('hour', instant) >= {start}",
        "local_time < (SELECT min(instant) - min(instant) + {start} FROM visits)",
    ]:
        query = f"SELECT count(*), sum(amount) FROM visits WHERE {condition}"
        for seconds in [1_324_800_000, 1_324_830_000, 1_324_900_000, 1_325_300_000, 1_325_600_000]:
            start = f"to_timestamp({seconds})"
            reused_count, _ = compare_answer(reader, writer, query.format(start=start))
        assert reused_count > 0 or calendar != "gregorian", condition


def test_join_that_sorts_both_sides(reader, writer):
    """Its rows do not reach the aggregate in the order of the scan."""
    writer.execute("CREATE TABLE periods AS SELECT range * 1000 AS start FROM range(2000)")
    query = TOTALS + " JOIN periods ON time >= start AND time < start + 3"
    assert "IE_JOIN" in fetch_row(writer, f"EXPLAIN (FORMAT JSON) {query}")[1]
    record_partials(reader, writer, query)
    writer.execute("UPDATE periods SET start = start + 5")
    compare_answer(reader, writer, query)


def test_row_group_of_the_tail_can_grow_after_its_first_use(reader, writer):
    """Both replicas of the reader see it while it is the last one, and after it is full."""
    for start in range(ROW_COUNT, ROW_COUNT + 12 * 700, 700):
        writer.execute(f"""INSERT INTO sales {build_rows(start, start + 700)};
            DELETE FROM sales WHERE id = {start - 1000}""")
        compare_answer(reader, writer, TOTALS)


def test_settings_are_in_the_key(reader, writer):
    query = "SELECT hour(to_timestamp(time)), sum(amount) FROM sales GROUP BY ALL ORDER BY ALL"
    for zone in ["UTC", "Asia/Tokyo"]:
        for connection in [reader, writer]:
            connection.execute(f"SET TimeZone = '{zone}'")
        record_partials(reader, writer, query)


def test_other_queries_run_as_in_stock_duckdb(reader, writer):
    state = {"factor": 1}
    for connection in [reader, writer]:
        connection.create_function(
            "scale", lambda value: value * state["factor"], ["INTEGER"], "INTEGER"
        )
    for query in [
        "SELECT sum(scale(amount)) FROM sales WHERE shop = 1 AND amount = 2",
        "SELECT sum(amount + (random() > 2)::INTEGER) FROM sales",
        "SELECT sum(rowid) FROM sales",
        "SELECT max(label), sum(amount) FROM sales",
        "SELECT max(amount, 3), median(amount) FROM sales",
        """SELECT count(*), sum(amount) FROM sales
            FULL JOIN (FROM shops UNION SELECT 99, '', 1) USING (shop)""",
        """WITH RECURSIVE steps(start, total) AS (SELECT 0::BIGINT, 0::HUGEINT UNION ALL
            SELECT min(id) + 250000, sum(amount) FROM sales
            WHERE id >= (SELECT max(start) FROM steps) HAVING count(*) > 0)
            FROM steps ORDER BY ALL""",
        "SELECT [shop], sum(amount) FROM sales GROUP BY ALL ORDER BY ALL",
    ]:
        for state["factor"] in range(4):
            assert compare_answer(reader, writer, query) == (0, 0), query


def test_failed_execution_records_nothing(reader, writer):
    query = """SELECT sum(if(hash(id) = hash(600000::BIGINT), error('bad row'), amount))
        FROM sales WHERE id < {}"""
    for _ in range(3):
        with pytest.raises(duckdb.InvalidInputException, match="bad row"):
            reader.execute(query.format(610_000)).fetchall()
    assert compare_answer(reader, writer, query.format(590_000))[0] == 0
    assert compare_answer(reader, writer, query.format(580_000))[0] > 0


def test_partials_above_the_budget_are_not_recorded_in_part(reader, writer):
    reader.execute("SET pailfs_reuse_memory = '1MB'")
    query = "SELECT amount, sum(price), count(*) FROM sales GROUP BY ALL ORDER BY ALL"
    counts = [compare_answer(reader, writer, query) for _ in range(5)]
    assert 0 < counts[2][0] < ROW_GROUP_COUNT
    assert get_counters(reader)["bytes"] <= 1_000_000


@pytest.mark.parametrize("thread_count", [1, 4])
def test_scan_that_a_limit_has_stopped_records_nothing(reader, writer, thread_count):
    """The LIMIT stops at the first rows above the budget. The NULLs make the partials pay off."""
    reader.execute(f"SET pailfs_reuse_memory = '1MB'; SET threads = {thread_count}")
    query = "SELECT if(id < 400000, NULL, md5(id::VARCHAR)) FROM sales GROUP BY ALL"
    for _ in range(3):
        assert len(set(reader.execute(f"{query} LIMIT 10").fetchall())) == 10
    assert get_counters(reader)["miss_count"] > 0
    assert get_counters(reader)["bytes"] < 1000
    assert reader.sql(query).to_arrow_table().num_rows == ROW_COUNT - 400_000 + 1


def test_join_that_stops_on_an_empty_input_keeps_the_query_admitted(reader, writer):
    query = TOTALS + " WHERE shop IN (SELECT shop FROM shops WHERE city LIKE '%{}')"
    record_partials(reader, writer, query.format(1))
    for _ in range(6):
        compare_answer(reader, writer, query.format(9))
    assert compare_answer(reader, writer, query.format(1))[0] > 0


@pytest.mark.parametrize(
    ("setting", "values", "group"),
    [
        ("TimeZone", ["UTC", "Asia/Tokyo"], "day(to_timestamp(time))"),
        ("default_order", ["asc", "desc"], "list_sort([shop, 7])[1]"),
    ],
)
def test_global_setting_can_change_between_the_binding_and_the_scan(
    reader, writer, setting, values, group
):
    pending_values = []

    def change_setting():
        while pending_values:
            other_connection.execute(f"SET GLOBAL {setting} = '{pending_values.pop()}'")
        return 0

    other_connection = reader.cursor()
    for connection in [reader, writer]:
        connection.create_function("get_start", change_setting, [], "BIGINT", side_effects=True)
    query = f"""SELECT {group}, count(*) FROM sales WHERE id >= (SELECT get_start())
        GROUP BY 1 ORDER BY 1"""
    reader.execute(f"SET GLOBAL {setting} = '{values[0]}'").execute(query).fetchall()
    pending_values.append(values[1])
    reader.execute(query).fetchall()
    writer.execute(f"SET GLOBAL {setting} = '{values[1]}'")
    record_partials(reader, writer, query)


def test_expression_gets_no_row_that_a_join_above_the_aggregate_skips(reader, writer):
    # The deleted row keeps the statistics from bounding `shop` before the execution.
    writer.execute("""CREATE TABLE open_shops (shop) AS VALUES (0), (1), (2), (19);
        DELETE FROM open_shops WHERE shop = 19""")
    query = """SELECT shop, total FROM open_shops JOIN (SELECT shop, {} AS total
        FROM sales GROUP BY shop) USING (shop) ORDER BY shop"""
    for total in ["sum(if(shop < 3, '1', 'closed')::INTEGER)", "sum((shop * 50)::TINYINT)"] * 3:
        compare_answer(reader, writer, query.format(total))
    record_partials(reader, writer, query.format("sum(amount)"))


def test_exported_plan_has_no_partial_aggregate(reader, writer):
    query = "SELECT shop, sum(amount) FROM sales GROUP BY shop ORDER BY shop"
    record_partials(reader, writer, query)
    assert "GROUP BY" in fetch_row(reader, f"EXPLAIN (SQL) {query}")[-1]
    # DuckDB evaluates the first call in its optimizer, and the second in the execution.
    for argument in [f"'{query}'", f"'{query}' || repeat(' ', shop)"]:
        call = f"json_serialize_plan({argument}, optimize := true)::JSON ->> 'error_message'"
        assert reader.execute(f"SELECT DISTINCT {call} FROM shops").fetchall() == [(None,)]
    assert compare_answer(reader, writer, query)[0] > 0


def test_query_with_many_groups_returns_to_the_stock_plan(reader, writer):
    query = """SELECT count(*), sum(total)
        FROM (SELECT id // 2, sum(amount) AS total FROM sales GROUP BY ALL)"""
    counts = [compare_answer(reader, writer, query) for _ in range(4)]
    assert [scanned_count > 0 for _, scanned_count in counts] == [False, True, False, False]


def test_partials_above_the_budget_need_no_spill_file(reader, writer):
    """The result has 2,000 groups, and the partials of all row groups have 180 MB."""
    reader.execute("SET memory_limit = '100MB'; SET max_temp_directory_size = '0B'")
    query = """SELECT count(*), sum(total) FROM (SELECT repeat(md5((id % 2000)::VARCHAR), 8),
        sum(amount) AS total FROM sales GROUP BY ALL)"""
    assert [compare_answer(reader, writer, query)[1] > 0 for _ in range(2)] == [False, True]


def test_long_groups_of_one_row_group_can_exceed_the_memory_limit(attach):
    """DuckDB's hash table spills. That of the first stage cannot."""
    writer = attach("writer", clause="(WRITER, ROW_GROUP_SIZE 32768)").execute("""
        CREATE TABLE pages AS SELECT range % 32768 AS id FROM range(5 * 32768); CHECKPOINT""")
    reader = attach("reader", config={"threads": 1, "memory_limit": "100MB"})
    query = """SELECT count(*), sum(total) FROM (SELECT repeat(md5(id::VARCHAR), 100),
        count(*) AS total FROM pages GROUP BY ALL)"""
    assert [compare_answer(reader, writer, query)[1] > 0 for _ in range(2)] == [False, True]


def test_join_with_an_underestimated_build_side_returns_to_the_stock_plan(reader, writer):
    """DuckDB's estimate divides the rows by the number of plans, but most users have plan 0."""
    writer.execute("""CREATE TABLE users AS SELECT range AS id, if(range % 10 = 0, range, 0) AS plan
        FROM range(300000); CHECKPOINT""")
    wait_for_writer(reader, writer)
    query = "SELECT sum(amount) FROM sales JOIN users USING (id) WHERE plan = 0"
    explain = f"EXPLAIN (ANALYZE, FORMAT JSON) {query}"
    uses_partials = ["Partial Aggregate" in fetch_row(reader, explain)[1] for _ in range(4)]
    assert uses_partials == [False, True, False, False]
    other_query = query.replace("sum(amount)", "sum(price)")
    assert [compare_answer(reader, writer, other_query) for _ in range(3)] == [(0, 0)] * 3


def test_index_scan_reuses_nothing(reader, writer):
    writer.execute("CREATE INDEX sales_id ON sales (id); CHECKPOINT")
    for _ in range(3):
        assert compare_answer(reader, writer, TOTALS + " WHERE id IN (7, 300000)") == (0, 0)


def test_explain_analyze_shows_the_reuse_unless_it_is_off(reader, writer):
    record_partials(reader, writer, TOTALS)
    plan = fetch_row(reader, f"EXPLAIN (ANALYZE, FORMAT JSON) {TOTALS}")[1]
    assert re.search(rf'"Reused Row Groups": ?"{ROW_GROUP_COUNT}"', plan), plan
    reader.execute("SET pailfs_disabled_reuse = 'partials'")
    assert compare_answer(reader, writer, TOTALS) == (0, 0)
