"""The functions on several intervals agree with `=` and `<`, and return unchanged values."""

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


@pytest.mark.parametrize(
    "results",
    [EXTREMES, SETS, FREQUENCIES, LAMBDAS],
    ids=["extremes", "sets", "frequencies", "lambdas"],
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
