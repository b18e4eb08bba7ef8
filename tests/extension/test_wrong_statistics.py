"""No result depends on the statistics that DuckDB computes wrongly."""

import pytest

from e2e.commands import run_successfully
from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function, fetch_row  # noqa: F401
from reports.sql_client import DATABASE_NAME, DUCKDB_1_5, SqlClient


@pytest.mark.parametrize(
    ("value", "field"),
    [
        ("range::VARIANT", "payload::BIGINT"),
        ("{'n': range}::VARIANT", "payload.n::BIGINT"),
        ("{'body': {'n': range}::VARIANT}", "payload.body.n::BIGINT"),
        ("[range::VARIANT]", "payload[1]::BIGINT"),
    ],
    ids=["scalar", "object", "in_struct", "in_list"],
)
def test_filter_finds_the_variants_of_an_unshredded_row_group(attach, value, field):
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE events AS SELECT {value} AS payload FROM range(40000); CHECKPOINT;
        INSERT INTO events SELECT {value} FROM range(40000, 40005); CHECKPOINT;
        DELETE FROM events WHERE {field} < 40002
    """)
    query = f"SELECT count(*) FROM events WHERE {field} >= 40000"
    inlined = f"WITH events AS NOT MATERIALIZED (FROM db.main.events) {query} UNION ALL {query}"
    check_all_clients(attach, writer, {query: [(3,)], inlined: [(3,), (3,)]})


def test_constant_variants_keep_their_types_beside_a_cast_column(attach):
    writer = attach("writer", writer=True)
    value = "CASE id WHEN 0 THEN '007'::VARIANT WHEN 1 THEN 2.5::VARIANT ELSE id::VARIANT END"
    writer.execute(f"""
        CREATE TABLE source AS SELECT range::INTEGER AS id FROM range(3);
        CREATE TABLE items (id INTEGER PRIMARY KEY, value VARIANT);
        INSERT OR REPLACE INTO items SELECT id, {value} FROM source
    """)
    distinct = "SELECT value::VARCHAR FROM (SELECT DISTINCT ON (id) * FROM rows)"
    inlined = f"WITH rows AS NOT MATERIALIZED (SELECT id, {value} AS value FROM source)"
    queries = ["SELECT value::VARCHAR FROM items", f"{inlined} {distinct} UNION {distinct}"]
    answers = {f"{query} ORDER BY 1": [("007",), ("2",), ("2.5",)] for query in queries}
    check_all_clients(attach, writer, answers)


def test_maximum_of_a_timestamp_below_the_limit_of_its_type(attach):
    writer, nanoseconds = attach("writer", writer=True), -(2**63) + 2
    writer.execute(f"CREATE TABLE events AS SELECT make_timestamp_ns({nanoseconds}) AS time")
    check_all_clients(attach, writer, {"SELECT epoch_ns(max(time)) FROM events": [(nanoseconds,)]})


def test_aggregate_applies_the_filters_on_all_fields_of_a_struct(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events AS
        SELECT range AS id, {day: id // 122880, status: id % 10, source: {kind: id % 2}} AS event
        FROM range(123880)
    """)
    query = "SELECT count(*), max(id) FROM events WHERE event.day = 1 AND "
    answers = {
        query + "event.status = 3": [(100, 123_873)],
        query + "event.source.kind = 0": [(500, 123_878)],
    }
    check_all_clients(attach, writer, answers)


def test_large_sort_orders_strings_with_a_common_prefix(attach):
    """DuckDB splits a sort from about 8 million rows for each thread, by an uncompressed key."""
    attach("writer", writer=True).execute("""
        CREATE TABLE visits AS
        SELECT 'https://example.com/' || range % 2 AS url, range::DOUBLE AS id
        FROM range(8_500_000)
    """)
    reader = attach("reader", config={"threads": 1})
    reader.execute("CREATE TABLE memory.sorted AS SELECT id FROM visits ORDER BY url, id")
    query = "SELECT max(rowid) FROM memory.sorted WHERE id % 2 = 0"
    assert fetch_row(reader, query) == (4_249_999,)
    query = "SELECT count(*) FROM visits WHERE url > 'https://example.com/0'"
    assert fetch_row(reader, query) == (4_250_000,)


def test_extremes_of_infinite_values_are_infinite(attach):
    writer = attach("writer", writer=True)
    answers = {}
    for name in ["DATE", "TIMESTAMP", "TIMESTAMPTZ", "TIMESTAMP_S", "TIMESTAMP_MS", "TIMESTAMP_NS"]:
        writer.execute(f"""
            CREATE TABLE {name}_ranges (low {name}, high {name}, nested STRUCT(high {name}));
            INSERT INTO {name}_ranges VALUES ('-infinity', 'infinity', {{'high': 'infinity'}})
        """)
        for aggregate, sign in [("max(low)", "-"), ("min(high)", ""), ("min(nested.high)", "")]:
            answers[f"SELECT {aggregate}::VARCHAR FROM {name}_ranges"] = [(f"{sign}infinity",)]
    check_all_clients(attach, writer, answers)


@pytest.mark.parametrize("shape", ["MULTIPOINT (1 2, 3 4)", "POLYGON ((0 0, 0 1, 1 1, 0 0))"])
def test_filter_finds_shredded_geometries(attach, shape):
    writer = attach("writer", writer=True)
    writer.execute(f"""
        CREATE TABLE places AS
        SELECT range AS id, if(id % 4 > 0, '{shape}'::GEOMETRY, NULL) AS shape,
            {{'outline': shape}} AS nested
        FROM range(100000); CHECKPOINT
    """)
    conditions = [
        f"shape = '{shape}'::GEOMETRY",
        f"nested.outline = '{shape}'::GEOMETRY AND id >= 1",
        "shape::VARCHAR LIKE '%PO%(%' AND rowid >= 1",
        "shape IN (SELECT shape FROM places WHERE id = 1)",
    ]
    answers = {
        f"SELECT count({argument}) FROM places WHERE {condition}": [(75_000,)]
        for condition in conditions
        for argument in ["*", "DISTINCT id", "DISTINCT rowid", "DISTINCT (id, shape)"]
    }
    check_all_clients(attach, writer, answers)


def test_statement_prepared_inside_explain_sees_later_rows(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items AS SELECT range AS id FROM range(10)")
    query = "SELECT count(*) FROM items WHERE id > 100"
    writer.execute(f"EXPLAIN ANALYZE PREPARE count_items AS {query}").fetchall()
    writer.execute("INSERT INTO items VALUES (101)")
    assert fetch_row(writer, "EXECUTE count_items") == (1,)


def create_count_queries(counts_by_filter):
    """Returns the expected rows of each filter on `events`, also in a plan that DuckDB copies."""
    answers = {}
    for condition, row_count in counts_by_filter.items():
        query = f"SELECT count(*) FROM events WHERE {condition}"
        inlined = f"WITH total AS NOT MATERIALIZED ({query}) FROM total UNION ALL FROM total"
        answers |= {query: [(row_count,)], inlined: [(row_count,)] * 2}
        answers[f"PREPARE total AS SELECT ({query}); EXECUTE total"] = [(row_count,)]
    return answers


@pytest.mark.parametrize("type_name", ["TIMESTAMP_NS", "TIMESTAMP_MS", "TIMESTAMP_S"])
def test_date_part_selects_its_rows_at_each_precision(attach, type_name):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE events (time {type_name});
        INSERT INTO events SELECT TIMESTAMP '2024-10-27' + to_seconds(range) FROM range(100);
        DELETE FROM events WHERE extract(year FROM time) > 2030
    """)
    counts = {"extract(year FROM time) = 2024": 100, "datepart('epoch', time) < 2e9": 100}
    groups = {"SELECT extract(year FROM time) FROM events GROUP BY 1": [(2024,)]}
    check_all_clients(attach, writer, create_count_queries(counts) | groups)


def bind_time_zone(attach, time_zone):
    return lambda name, **options: attach(name, **options).execute(f"SET TimeZone = '{time_zone}'")


def test_filter_on_a_truncated_time_selects_its_rows(attach):
    attach_in_berlin = bind_time_zone(attach, "Europe/Berlin")
    writer = attach_in_berlin("writer", writer=True).execute("""
        CREATE TABLE events AS SELECT DATE '2024-01-01' + range::INT AS day,
            TIMESTAMPTZ '2024-10-26 23:30:00+00' + to_hours(range) AS time FROM range(4)
    """)
    counts = {
        "date_trunc('hour', day) > TIMESTAMP '2024-01-02'": 2,
        "datetrunc('minute', day) = TIMESTAMP '2024-01-02'": 1,
        "date_trunc('hour', time) < TIMESTAMPTZ '2024-10-27 00:00:00+00'": 1,
    }
    check_all_clients(attach_in_berlin, writer, create_count_queries(counts))


def test_comparison_keeps_the_nulls_of_a_failed_cast(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events (code ENUM ('n/a', '1'), time TIMESTAMP);
        INSERT INTO events VALUES ('n/a', '9999-01-01'), ('1', '2024-01-01')
    """)
    counts = {
        "TRY_CAST(code AS INT) IS DISTINCT FROM NULL": 1,
        "TRY_CAST(code AS INT) IS NOT DISTINCT FROM NULL": 1,
        "TRY_CAST(time AS TIMESTAMP_NS) > '2000-01-01'": 1,
    }
    check_all_clients(attach, writer, create_count_queries(counts))


def test_greatest_and_least_compare_the_lengths_of_intervals(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events (transit INTERVAL); INSERT INTO events VALUES ('30 hours'), (NULL);
        UPDATE events SET transit = greatest(transit, INTERVAL 1 DAY)
    """)
    answers = create_count_queries({"least(transit, INTERVAL 1 DAY) = INTERVAL 1 DAY": 2})
    answers["SELECT transit::TEXT FROM events ORDER BY 1"] = [("1 day",), ("30:00:00",)]
    check_all_clients(attach, writer, answers)


def test_lookup_applies_a_list_with_a_null_beside_other_keys(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events (id INT PRIMARY KEY); INSERT INTO events FROM range(5000); CHECKPOINT;
        CREATE TABLE selected AS SELECT unnest([1, 7, 30]) AS id;
        DELETE FROM events WHERE id IN (1, 2, 4) AND id IN (4, 7, NULL)
    """)
    counts = {
        "id >= 0": 4999,
        "id IN (3, 7, NULL)": 2,
        "id = 3 AND id IN (0, 7, NULL)": 0,
        "id IN (FROM selected) AND id IN (0, 7, 40, NULL)": 1,
    }
    check_all_clients(attach, writer, create_count_queries(counts))


def test_two_uses_of_a_self_join_keep_their_columns(attach):
    join = """SELECT e.id, e.salary, e.bonus, m.salary AS manager_salary
        FROM employees e JOIN employees m ON e.manager_id = m.id"""
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE employees (id INT, manager_id INT, salary INT, bonus INT);
        INSERT INTO employees VALUES (1, 2, 100, 10), (2, 3, 200, 20), (3, 3, 300, 30);
        CREATE VIEW reports AS {join}
    """)
    query = """SELECT id, manager_salary FROM reports UNION ALL SELECT salary, bonus FROM reports
        ORDER BY 1"""
    prefixes = ["", f"WITH reports AS NOT MATERIALIZED ({join})"]
    expected = [(1, 200), (2, 300), (3, 300), (100, 10), (200, 20), (300, 30)]
    check_all_clients(attach, writer, {f"{prefix} {query}": expected for prefix in prefixes})


def test_sum_and_limit_see_the_rows_of_an_outer_join_without_matches(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE orders AS FROM (VALUES (1, 5), (1, 7), (2, 9), (3, 0)) rows (id, amount);
        CREATE TABLE claims AS FROM (VALUES (1, 2), (8, 3)) rows (order_id, priority)
    """)
    join = "JOIN (FROM claims WHERE priority > 9) ON id = order_id"
    sets = "SELECT amount FROM orders GROUP BY GROUPING SETS (amount, amount, (id, amount))"
    counts = {
        f"SELECT id FROM orders LEFT {join} GROUP BY id HAVING sum(amount) > 1": 2,
        f"SELECT id FROM orders FULL {join} GROUP BY id HAVING sum(amount) < 1": 1,
        f"SELECT 1 FROM (FROM orders LIMIT 9) LEFT {join} HAVING sum(amount) > 1": 1,
        f"SELECT 1 FROM ({sets}) HAVING sum(amount) > 40": 1,
        f"FROM orders LEFT {join} LIMIT 2": 2,
        f"FROM (FROM orders LIMIT 9) LEFT {join} LIMIT 2": 2,
    }
    answers = {f"SELECT count(*) FROM ({query})": [(count,)] for query, count in counts.items()}
    check_all_clients(attach, writer, answers)


def test_minimum_of_the_nans_of_an_older_release_is_nan(attach, url, tmp_path):
    with SqlClient(DUCKDB_1_5) as client:
        client.open_database(tmp_path).run_query(
            "CREATE TABLE sensors AS SELECT 'nan'::DOUBLE AS reading FROM range(5000); CHECKPOINT"
        )
    run_successfully("import", tmp_path / DATABASE_NAME, url)
    assert fetch_row(attach("reader"), "SELECT min(reading)::TEXT FROM sensors") == ("nan",)


def test_limit_applies_to_more_rows_than_its_sources_have(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE orders AS SELECT range AS id, range AS amount FROM range(4)")
    cube = "SELECT id, amount FROM (FROM orders LIMIT 9) GROUP BY CUBE (id, amount)"
    counts = {
        f"{cube} LIMIT 10": 10,
        f"{cube} LIMIT 10 OFFSET 5": 8,
        f"WITH totals AS ({cube}) FROM totals LIMIT 10": 10,
        "SELECT range FROM range(4) GROUP BY GROUPING SETS (range, range) LIMIT 5": 5,
    }
    answers = {f"SELECT count(*) FROM ({query})": [(count,)] for query, count in counts.items()}
    check_all_clients(attach, writer, answers)


def test_subquery_in_a_join_condition_has_the_same_corrections(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events AS SELECT range AS id, INTERVAL 30 HOURS AS transit,
            (TIMESTAMP '2024-10-27' + to_seconds(id))::TIMESTAMP_NS AS time FROM range(4)
    """)
    counts = {
        "FROM events WHERE extract(year FROM time) = 2024": 4,
        "FROM events WHERE greatest(transit, INTERVAL 1 DAY)::TEXT = '30:00:00'": 4,
        "SELECT id FROM events GROUP BY CUBE (id, time) LIMIT 10": 10,
    }
    answers = {
        f"""SELECT b.range FROM range(1) a LEFT JOIN range(20) b
            ON a.range + b.range = (SELECT count(*) FROM ({query}))""": [(count,)]
        for query, count in counts.items()
    }
    check_all_clients(attach, writer, answers)


@pytest.mark.parametrize(
    ("time_zone", "transition", "condition"),
    [
        ("Europe/Berlin", "2024-10-27 01:00", "date_sub('day', time, '2024-10-29 02:30') = 1"),
        ("Pacific/Chatham", "2024-04-06 14:00", "date_trunc('hour', time) = '2024-04-07 03:00'"),
        ("America/St_Johns", "2009-11-01 02:31", "date_diff('day', '2009-10-30', time) = 2"),
        (
            "America/St_Johns",
            "2009-11-01 02:31",
            "date_trunc('day', time::TIMESTAMPTZ_NS) = '2009-11-01'",
        ),
        (
            "UTC",
            "2009-11-01 02:31",
            "time_bucket('1 month', time, 'America/St_Johns') > '2009-11-01'",
        ),
    ],
    ids=["date_sub", "date_trunc", "date_diff", "nanoseconds", "time_bucket"],
)
def test_filter_finds_the_latest_local_time_between_two_earlier_ones(
    attach, time_zone, transition, condition
):
    attach_in_time_zone = bind_time_zone(attach, time_zone)
    writer = attach_in_time_zone("writer", writer=True).execute(f"""
        CREATE TABLE events AS
        SELECT TIMESTAMPTZ '{transition}:00+00' + to_minutes(unnest([-50, -1, 1])) AS time
    """)
    check_all_clients(attach_in_time_zone, writer, create_count_queries({condition: 1}))


def test_filter_on_the_local_time_of_nanoseconds_applies_the_time_zone(attach):
    attach_in_new_york = bind_time_zone(attach, "America/New_York")
    writer = attach_in_new_york("writer", writer=True).execute("""
        CREATE TABLE events AS FROM range(50)
        SELECT (TIMESTAMPTZ '2024-06-01 21:00:00' + to_minutes(range))::TIMESTAMPTZ_NS AS time
    """)
    counts = {
        "time::DATE = '2024-06-01'": 50,
        "time::TIMESTAMP < '2024-06-01 21:10'": 10,
        "time::TIMESTAMP BETWEEN '0001-01-01' AND '9999-01-01'": 50,
    }
    check_all_clients(attach_in_new_york, writer, create_count_queries(counts))


def test_filter_on_a_time_of_day_selects_its_rows(attach):
    attach_in_utc = bind_time_zone(attach, "UTC")
    writer = attach_in_utc("writer", writer=True).execute("""
        CREATE TABLE events AS FROM range(25)
        SELECT TIMESTAMP '2024-06-01 01:00' + to_hours(range) AS time,
            time::TIMESTAMP_NS AS precise_time,
            ['01:00:00+00', '12:00:00+10', '03:00:00+00'][range + 1]::TIMETZ AS zoned_time
    """)
    counts = {
        "precise_time::TIME_NS < '06:00:00'": 7,
        "time::TIMETZ = '12:00:00'": 1,
        "zoned_time::TIME = '12:00:00'": 1,
    }
    check_all_clients(attach_in_utc, writer, create_count_queries(counts))


def test_recursive_cte_repeats_a_join_on_an_inequality(attach):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE limits AS SELECT range::INT AS depth FROM range(30)")
    counts = {
        "SEMI JOIN limits l ON s.depth < l.depth WHERE": 108,
        "ANTI JOIN limits l ON s.depth - 10 > l.depth WHERE": 96,
        "WHERE (s.depth - 10 > ANY (FROM limits)) IS FALSE AND": 96,
        "WHERE (s.depth - 10 > ANY (SELECT nullif(depth, 5) FROM limits)) IS NULL AND": 96,
    }
    answers = {
        f"""WITH RECURSIVE steps AS (
            FROM limits UNION ALL SELECT s.depth + 1 FROM steps s {join} s.depth < 12
        ) SELECT count(*) FROM steps""": [(count,)]
        for join, count in counts.items()
    }
    check_all_clients(attach, writer.execute("SET SESSION enable_optimizer = false"), answers)


def test_filter_on_a_date_includes_the_last_of_25_hours(attach):
    attach_in_berlin = bind_time_zone(attach, "Europe/Berlin")
    writer = attach_in_berlin("writer", writer=True).execute("""
        CREATE TABLE times AS SELECT TIMESTAMPTZ '2024-10-27 23:10:00' + to_minutes(range) AS time,
            {'time': time} AS nested, DATE '2024-10-27' + (range % 2)::INT AS due FROM range(100);
        CREATE VIEW events AS SELECT *, time::DATE AS day FROM times
    """)
    counts = {
        "time::DATE = '2024-10-27'": 50,
        "'2024-10-27' >= nested.time::DATE": 50,
        "day BETWEEN '2024-10-01' AND '2024-10-27'": 50,
        "day IN ('2024-10-27')": 50,
        "day = due AND due = '2024-10-27'": 25,
        "day > '2024-10-27'": 50,
    }
    check_all_clients(attach_in_berlin, writer, create_count_queries(counts))
