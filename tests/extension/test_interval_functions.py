"""The functions on several intervals agree with `=` and `<`, and return unchanged values."""

import duckdb
import pytest

from extension.all_clients import check_all_clients
from extension.attachments import create_attach_function  # noqa: F401

EXTREMES = {
    "max(transit, 2)": "[30 days, '30:00:00']",
    "min(transit, 3)[3]": "30:00:00",
    "max(DISTINCT transit, 1) FILTER (id < 4)": "['30:00:00']",
    "max(transit, 2) OVER ()": "[30 days, '30:00:00']",
    "max(greatest([transit], [INTERVAL 1 DAY])) FILTER (id = 1)": "['30:00:00']",
}
SETS = {
    "len(list_distinct(list(transit)))": "3",
    "list_max(array_distinct(list(transit)))": "30 days",
    "list_unique(list({'transit': transit}))": "4",
    "list_intersect(list(transit), [INTERVAL 1 MONTH, NULL])": "[30 days]",
    "list_distinct(list(transit) FILTER (id = 5))": "[]",
    "list_distinct(list(transit) FILTER (id = 6))": None,
    "list_intersect(list(transit), list(transit) FILTER (id = 6))": "[]",
    "list_intersect(list(transit) FILTER (id = 6), list(transit))": None,
    "list_intersect([INTERVAL 24 HOUR], list(transit))": "['24:00:00']",
}
FREQUENCIES = {
    "list_histogram(list(transit ORDER BY id))[INTERVAL 1 DAY]": "2",
    "list_mode(list(transit ORDER BY id))": "1 day",
    "list_aggregate(list(transit), 'ENTROPY')": "1.5",
    "list_sum(list_transform(list(transit), lambda time: hour(time)))": "54",
    "list_last(list(transit ORDER BY id) FILTER (id < 4))": "24:00:00",
}
LAMBDAS = {
    "list_transform([list(transit)], lambda times: list_unique(times))": "[3]",
    "list_reduce(list(transit) FILTER (id < 4), lambda a, b: greatest(a, b))": "30:00:00",
    "[[least(a, b) FOR a IN [INTERVAL 1 DAY]] FOR b IN list(transit) FILTER (id = 1)]": "[[1 day]]",
    "len([a FOR a IN list(transit) IF greatest(a, INTERVAL 1 DAY) > INTERVAL 25 HOUR])": "2",
    "invoke(lambda times: list_unique(times), list(transit))": "3",
}
BINS = "[INTERVAL 30 DAY, INTERVAL 25 HOUR, INTERVAL 1 DAY]"
AGGREGATES = {
    "list_aggregate(list(transit), 'max', 2)": "[30 days, '30:00:00']",
    "max(transit + to_days(random()::INT // 2), 2)": "[30 days, '30:00:00']",
    "approx_top_k(transit, 1)[1] = INTERVAL 1 DAY": "true",
    "list_sort(approx_top_k(transit, 9))[2:]": "['30:00:00', 30 days]",
    "approx_top_k(transit, 9) FILTER (id = 5)": None,
    f"histogram(transit, {BINS})": "{1 day=2, '25:00:00'=0, 30 days=2}",
    f"histogram_exact(transit, {BINS})": "{1 day=2, '25:00:00'=0, 30 days=1}",
    "quantile_disc([transit], [0.75, 1]) FILTER (id < 5)": "[['30:00:00'], [30 days]]",
    "median({'transit': transit}) FILTER (id IN (1, 2, 4))": "{'transit': '30:00:00'}",
    "len(approx_top_k(MAP {1: transit}, 9) FILTER (id < 5))": "3",
    "median(union_value(time := transit)) FILTER (id IN (1, 2, 4))": "30:00:00",
    "map_values(histogram([transit]::INTERVAL[1], [[INTERVAL 25 HOUR]::INTERVAL[1]]))": "[2]",
    "list_median(list([transit]) FILTER (id IN (1, 2, 4)))": "['30:00:00']",
}
WINDOWS = {
    "mode([transit]) OVER () = [INTERVAL 1 DAY]": "true",
    "entropy(transit) OVER ()": "1.5",
    "cardinality(histogram(transit) OVER ())": "3",
    "median([transit]) FILTER (id IN (1, 2, 4)) OVER (ROWS BETWEEN 9 PRECEDING AND 9 FOLLOWING)": (
        "['30:00:00']"
    ),
}
VARIANTS = {
    "max(greatest(transit::VARIANT, (INTERVAL 1 DAY)::VARIANT)) FILTER (id = 1)": "30:00:00",
    "list_unique(list(transit::VARIANT))": "3",
    "list_intersect(list(transit::VARIANT), [(INTERVAL 1 MONTH)::VARIANT])": "[30 days]",
    "len(approx_top_k(transit::VARIANT, 9))": "3",
    "entropy(transit::VARIANT)": "1.5",
    "mode(transit::VARIANT)::INTERVAL = INTERVAL 1 DAY": "true",
    "map_values(histogram(transit::VARIANT))": "[2, 1, 1]",
    "histogram(transit::VARIANT, [(INTERVAL 25 HOUR)::VARIANT])": "{'25:00:00'=2}",
    "median(transit::VARIANT) FILTER (id IN (1, 2, 4))": "30:00:00",
}


@pytest.mark.parametrize(
    "results",
    [EXTREMES, SETS, FREQUENCIES, LAMBDAS, AGGREGATES, WINDOWS, VARIANTS],
    ids=["extremes", "sets", "frequencies", "lambdas", "aggregates", "windows", "variants"],
)
def test_functions_compare_the_lengths_of_intervals(attach, results):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events (id INT, transit INTERVAL);
        INSERT INTO events
        VALUES (1, '30 hours'), (2, '1 day'), (3, '24 hours'), (4, '30 days'), (5, NULL)
    """)
    answers = {}
    for value, expected in results.items():
        query = f"SELECT DISTINCT ({value})::TEXT FROM events"
        inlined = f"WITH result AS NOT MATERIALIZED ({query}) FROM result UNION ALL FROM result"
        answers |= {query: [(expected,)], inlined: [(expected,)] * 2}
    check_all_clients(attach, writer, answers)


@pytest.mark.parametrize("count", ["list_unique({0})", "len(list_intersect({0}, {0}))"])
def test_join_condition_can_count_the_unique_intervals_of_a_subquery(attach, count):
    writer = attach("writer", writer=True).execute(f"""
        CREATE TABLE t AS SELECT range AS id, to_hours(range) AS duration FROM range(12);
        SELECT count(*), count(u.id) FROM t LEFT JOIN t u
        ON t.id = u.id AND {count.format("(SELECT list(duration) FROM t)")} > t.id + u.id
    """)
    assert writer.fetchall() == [(12, 6)]


def test_list_of_intervals_is_evaluated_once(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE SEQUENCE days;
        SELECT list_intersect([to_days(nextval('days'))], [INTERVAL 24 HOUR])::TEXT
    """)
    assert writer.fetchall() == [("[1 day]",)]
    assert writer.execute("SELECT nextval('days')").fetchall() == [(2,)]


def test_aggregates_of_many_groups_and_frames_agree_with_those_of_numbers(attach):
    """Each duration is stored either in hours, or in days and hours."""
    writer = attach("writer", writer=True, config={"threads": 4}).execute("""
        CREATE TABLE events AS
        SELECT range AS id, range % 3001 AS bucket, (hash(range) % 20 * 12)::INT AS hour_count,
            to_days(range % 2 * (hour_count // 24)) AS days,
            days + to_hours(hour_count - 24 * day(days)) AS transit
        FROM range(150_000)
    """)
    for query in [
        """
        SELECT median([transit])[1] = to_hours(quantile_disc(hour_count, 0.5))
            AND len(approx_top_k(transit, 20)) = count(DISTINCT hour_count)
            AND map_values(histogram(transit, [INTERVAL 3 DAY, INTERVAL 50 HOUR, INTERVAL 1 YEAR]))
                = map_values(histogram(hour_count, [72, 50, 9000]))
        FROM events GROUP BY bucket
        """,
        """
        SELECT (median([transit]) OVER frame)[1]
            = to_hours(quantile_disc(hour_count, 0.5) OVER frame)
        FROM events WHERE id < 3000 WINDOW frame AS (ORDER BY id ROWS 40 PRECEDING)
        """,
    ]:
        assert set(writer.execute(query).fetchall()) == {(True,)}


def test_most_frequent_intervals_need_constant_memory(attach):
    """No value is normalized, and the most frequent one is only in the first rows."""
    writer = attach("writer", writer=True, config={"threads": 1}).execute("""
        SET memory_limit = '40MB';
        SELECT approx_top_k(if(range < 300_000, INTERVAL 30 DAY, to_hours(range)), 1)::TEXT
        FROM range(800_000)
    """)
    assert writer.fetchall() == [("[30 days]",)]


def test_original_values_count_toward_the_memory_limit(attach):
    """Stock DuckDB's own state for this input is within the limit."""
    writer = attach("writer", writer=True, config={"threads": 1})
    writer.execute("SET memory_limit = '20MB'")
    with pytest.raises(duckdb.OutOfMemoryException):
        writer.execute("SELECT approx_top_k(range::VARIANT, 1) FROM range(400_000)").fetchall()


@pytest.mark.parametrize(
    "statement",
    [
        "INSERT INTO events VALUES (2, ?)",
        "UPDATE events SET transit = ?",
        "INSERT OR REPLACE INTO events VALUES (1, ?)",
        "MERGE INTO events USING (SELECT 1 AS id) USING (id) "
        "WHEN MATCHED THEN UPDATE SET transit = ?",
    ],
    ids=["insert", "update", "upsert", "merge"],
)
def test_check_constraint_compares_the_lengths_of_intervals(attach, statement):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events (
            id INT PRIMARY KEY,
            transit INTERVAL CHECK (greatest(transit, INTERVAL 26 HOUR) = transit)
        );
        INSERT INTO events VALUES (1, '30 hours');
        CREATE TABLE stays (length INTERVAL CHECK (greatest(length, INTERVAL 1 DAY) = length));
        INSERT INTO stays VALUES ('30 hours')
    """)
    writer.execute(statement, ["2 days"])
    writer.execute("DELETE FROM events WHERE id = 2")
    with pytest.raises(duckdb.ConstraintException, match="CHECK"):
        writer.execute(statement, ["1 day"])
    assert len(attach("reader", alias="other").execute("FROM stays").fetchall()) == 1


def test_unique_index_needs_normalized_intervals(attach):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE events (transit INTERVAL, stops INTERVAL[]);
        CREATE INDEX by_transit ON events (epoch(greatest(transit, INTERVAL 1 DAY)))
    """)
    for key in [
        "epoch(greatest(transit, INTERVAL 1 DAY))",
        "epoch(least(normalized_interval(transit), INTERVAL 30 HOUR))",
        "list_unique(stops)",
    ]:
        with pytest.raises(duckdb.BinderException, match="apply normalized_interval"):
            writer.execute(f"CREATE UNIQUE INDEX by_key ON events ({key})")
    writer.execute("""
        CREATE UNIQUE INDEX by_key
        ON events (epoch(greatest(normalized_interval(transit), INTERVAL 1 DAY)));
        INSERT INTO events (transit) VALUES ('30 hours'), ('1 day')
    """)
    query = (
        "SELECT transit::TEXT FROM events WHERE epoch(greatest(transit, INTERVAL 1 DAY)) = 108000"
    )
    assert writer.execute(query).fetchall() == [("30:00:00",)]
