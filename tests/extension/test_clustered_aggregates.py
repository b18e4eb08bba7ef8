"""A group column that mixes dictionary and constant vectors gets no clustered update.

Such an update can write outside its states. That depends on addresses, so the tests check the plan.
"""

import pytest

from extension.attachments import create_attach_function  # noqa: F401

CREATE_TABLES = """
    CREATE TABLE stores AS SELECT range % 19 AS store_id, 'region ' || range % 3 AS region
        FROM range(22);
    CREATE TABLE sales AS SELECT range AS id, range % 20 AS store_id, range % 13 AS amount
        FROM range(1000)
"""
JOINED_ROWS = "sales LEFT JOIN stores USING (store_id)"
MATCHED_ROWS = "sales JOIN stores USING (store_id)"
TOTALS = "SELECT count(*), sum(amount) FROM"


@pytest.fixture
def connections(attach):
    return [attach("writer", writer=True).execute(CREATE_TABLES), attach("reader")]


def explain_query(connection, query):
    return connection.execute(f"EXPLAIN (FORMAT JSON) {query}").fetchall()[0][1]


@pytest.mark.parametrize("has_optimizer", [True, False])
def test_only_a_group_column_that_can_alternate_is_unclustered(connections, has_optimizer):
    for query, expected in [
        (f"{TOTALS} {JOINED_ROWS} GROUP BY region", True),
        (f"{TOTALS} stores RIGHT JOIN sales USING (store_id) GROUP BY region", True),
        (f"{TOTALS} sales FULL JOIN stores USING (store_id) GROUP BY region", True),
        (f"{TOTALS} {JOINED_ROWS} GROUP BY ROLLUP (region)", True),
        (f"WITH rows AS MATERIALIZED (FROM {JOINED_ROWS}) {TOTALS} rows GROUP BY region", True),
        (f"{TOTALS} {JOINED_ROWS} GROUP BY upper(region)", True),
        (f"{TOTALS} {MATCHED_ROWS} GROUP BY if(id < 5, 'first', region)", True),
        (f"{TOTALS} sales, stores GROUP BY region", True),
        (f"{TOTALS} {JOINED_ROWS} GROUP BY region, id", False),
        (f"{TOTALS} {JOINED_ROWS} GROUP BY id", False),
        (f"{TOTALS} {MATCHED_ROWS} GROUP BY upper(region)", False),
    ]:
        for connection in connections:
            connection.execute(f"SET enable_optimizer = {has_optimizer}")
            assert ("unclustered_" in explain_query(connection, query)) == expected, query


def test_distinct_on_above_an_outer_join_gets_a_second_group_column(connections):
    query = f"SELECT DISTINCT ON (region) region, id, amount FROM {JOINED_ROWS} ORDER BY region, id"
    for connection in connections:
        assert '"true"' in explain_query(connection, query)
        rows = connection.execute(query).fetchall()
        assert rows == [("region 0", 0, 0), ("region 1", 0, 0), ("region 2", 1, 1), (None, 19, 6)]
