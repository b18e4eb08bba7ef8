"""An outer ASOF join returns the right rows whose key the left side lacks."""

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row  # noqa: F401


@pytest.mark.parametrize("thread_count", [1, 4])
def test_asof_join_returns_all_unmatched_right_rows(attach, thread_count):
    config = {"threads": thread_count}
    writer = attach("writer", writer=True, config=config).execute("""
        CREATE TABLE trades AS SELECT range % 3 AS symbol, range AS time FROM range(300000);
        CREATE TABLE quotes AS SELECT range % 1000 AS symbol, range AS time FROM range(300000)
    """)
    joins = [
        "trades t ASOF FULL JOIN quotes q USING (symbol, time)",
        "trades t ASOF RIGHT JOIN quotes q USING (symbol, time)",
        "(FROM trades WHERE hash(time) = 1) t ASOF RIGHT JOIN quotes q USING (time)",
    ]
    for connection in [writer, attach("reader", config=config)]:
        for join in joins:
            query = f"SELECT count(DISTINCT q.time) FROM {join}"
            for statement in [query, f"PREPARE total AS {query}; EXECUTE total"]:
                assert fetch_row(connection, statement) == (300_000,), statement


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*) FROM trades ASOF FULL JOIN quotes USING (time)",
        """SELECT (SELECT count(*) FROM (FROM trades WHERE time = t.time)
            ASOF RIGHT JOIN quotes USING (time)) FROM trades t""",
        """SELECT count(*) FROM quotes q LEFT JOIN trades t ON t.time + q.time <
            (SELECT count(*) FROM trades ASOF RIGHT JOIN quotes USING (time))""",
    ],
    ids=["plain", "correlated", "join_condition"],
)
def test_outer_asof_join_needs_the_optimizer(attach, query):
    writer = attach("writer", writer=True).execute("""
        CREATE TABLE trades AS FROM range(1) t(time); CREATE TABLE quotes AS FROM range(3) q(time)
    """)
    for connection in [writer, attach("reader")]:
        connection.execute("SET enable_optimizer = false")
        with pytest.raises(duckdb.InvalidInputException, match="SET enable_optimizer = true"):
            connection.execute(query)
        left_join = "SELECT count(*) FROM trades ASOF LEFT JOIN quotes USING (time)"
        assert fetch_row(connection, left_join) == (1,)
        assert fetch_row(connection, f"SET enable_optimizer = true; {query}") == (3,)
