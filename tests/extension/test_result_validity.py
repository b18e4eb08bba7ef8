"""A result outlives the commits that cannot have changed it, and no other."""

import duckdb
import pytest

from extension.attachments import create_attach_function  # noqa: F401
from extension.results import REUSE_RESULTS, SUM_AMOUNTS, Pair, create_pair  # noqa: F401

EARLY = "created_at < TIMESTAMP '2030-01-02'"
INSERT_ORDER = "INSERT INTO orders VALUES (1000, {0}, 'site {0}', '2030-02-01', 5)"
# Each of these depends on the orders of tenant 1, and on no other.
QUERIES_OF_ONE_TENANT = [
    f"{SUM_AMOUNTS} WHERE tenant = 1",
    f"{SUM_AMOUNTS} WHERE 1::BIGINT = tenant",
    f"{SUM_AMOUNTS} WHERE site = 'site ' || 1",
    f"{SUM_AMOUNTS} WHERE tenant IN (1, 20) AND amount <> 11",
    f"{SUM_AMOUNTS} WHERE tenant BETWEEN 1 AND 1",
    f"{SUM_AMOUNTS} WHERE tenant >= 1 AND 1 >= tenant",
    "SELECT total FROM (SELECT tenant AS key, sum(amount) AS total FROM orders GROUP BY ROLLUP (1))"
    " WHERE key = 1",
    "WITH own AS (FROM orders WHERE tenant = 1) SELECT sum(amount) FROM own",
    f"{SUM_AMOUNTS} JOIN tenants USING (tenant) WHERE tenants.tenant = 1",
    f"{SUM_AMOUNTS}, tenants WHERE orders.tenant = tenants.tenant AND tenants.tenant = 1",
    "SELECT sum(amount) FROM tenants LEFT JOIN orders USING (tenant) WHERE tenants.tenant = 1",
    f"SELECT ({SUM_AMOUNTS} WHERE tenant = 1)",
]
# Each of these has a filter for tenant 1, and also depends on the orders of tenant 3.
QUERIES_OF_ALL_TENANTS = [
    f"{SUM_AMOUNTS} WHERE tenant = 1 OR amount = 5",
    f"{SUM_AMOUNTS} WHERE tenant <> 1",
    f"{SUM_AMOUNTS} WHERE tenant NOT IN (1, 2)",
    f"{SUM_AMOUNTS} WHERE tenant NOT BETWEEN 1 AND 1",
    f"{SUM_AMOUNTS} WHERE tenant IN (1, amount - 2)",
    f"{SUM_AMOUNTS} WHERE tenant > 1",
    f"{SUM_AMOUNTS} WHERE 1 < tenant",
    f"{SUM_AMOUNTS} WHERE site >= 'site 1'",
    f"{SUM_AMOUNTS} WHERE site COLLATE nocase = 'SITE 3'",
    f"{SUM_AMOUNTS} WHERE tenant::BOOLEAN::INTEGER = 1",
    "SELECT sum(amount) FROM (SELECT tenant % 2 AS tenant, amount FROM orders) WHERE tenant = 1",
    "SELECT count(*) FROM (FROM orders ORDER BY id DESC LIMIT 9) WHERE tenant = 1",
    "SELECT max(n) FROM (SELECT tenant, count(*) OVER () AS n FROM orders) WHERE tenant = 1",
    "SELECT count(*) FROM (SELECT DISTINCT ON (amount) * FROM orders ORDER BY amount, id DESC)"
    " WHERE tenant = 5",
    "SELECT count(*) FROM orders AS own, orders WHERE own.tenant = 1",
    "SELECT count(*) FROM orders AS own JOIN orders ON own.tenant < orders.tenant"
    " WHERE own.tenant = 1",
    "SELECT count(*) FROM orders LEFT JOIN (FROM tenants WHERE tenant = 1) USING (tenant)",
    "SELECT count(*) FROM orders LEFT JOIN tenants"
    " ON orders.tenant = tenants.tenant AND orders.tenant = 1",
    "SELECT count(*) FROM tenants LEFT JOIN (FROM orders WHERE tenant = 1) AS own"
    " ON own.id < (SELECT max(id) FROM orders) / 2",
    "SELECT own.id, orders.id FROM orders AS own ASOF JOIN orders"
    " ON own.id + 2000 >= orders.id WHERE own.tenant = 1 AND orders.tenant = 9 ORDER BY ALL",
    "SELECT count(*) FROM orders WHERE id > 500",
    "SELECT count(*) FROM orders",
]


def list_reused(pair, queries):
    return [query for query in queries if pair.is_reused(query)]


def check_results_outlive(pair, change, queries):
    """A replay omits the keys of its rows if it is slow to fetch them, so this has attempts."""
    for _ in range(20):
        list_reused(pair, queries)
        pair.commit_change(change)
        if list_reused(pair, queries) == queries:
            return
    pytest.fail(f"each of 20 commits has ended a result: {change}")


def test_rows_that_a_filter_does_not_exclude_end_a_result(pair):
    assert list_reused(pair, QUERIES_OF_ALL_TENANTS * 2) == QUERIES_OF_ALL_TENANTS
    pair.commit_change(INSERT_ORDER.format(3))
    assert list_reused(pair, QUERIES_OF_ALL_TENANTS) == []


def test_only_rows_that_pass_the_filters_end_a_result(pair):
    for change in [
        INSERT_ORDER.format(3),
        "UPDATE orders SET amount = amount + 1 WHERE id = 3",
        "DELETE FROM orders WHERE id = (SELECT min(id) FROM orders WHERE tenant > 5)",
    ]:
        check_results_outlive(pair, change, QUERIES_OF_ONE_TENANT)
    for change in [
        INSERT_ORDER.format(1),
        "UPDATE orders SET amount = 78 WHERE id = 1",
        "DELETE FROM orders WHERE id = 21",
        "UPDATE orders SET tenant = 1, site = 'site 1' WHERE id = 5",
        "UPDATE orders SET tenant = 2, site = 'site 2' WHERE id = 31",
    ]:
        pair.commit_change(change)
        assert list_reused(pair, QUERIES_OF_ONE_TENANT) == [], change


def test_other_tables_columns_times_and_checkpoints_keep_a_result(pair):
    query = f"{SUM_AMOUNTS} WHERE {EARLY}"
    for change in [
        "INSERT INTO tenants VALUES (10, 'new')",
        "UPDATE orders SET site = site || 'x' WHERE id = 2",
        INSERT_ORDER.format(1),
        "CHECKPOINT",
    ]:
        check_results_outlive(pair, change, [query])
    pair.commit_change("INSERT INTO orders (created_at, amount) VALUES ('2030-01-01 23:59:59', 1)")
    assert not pair.is_reused(query)


def test_generated_column_does_not_shift_the_columns_of_a_condition(pair):
    pair.commit_change("CREATE TABLE wide (twice AS (value * 2), key INT, value INT, other INT)")
    pair.commit_change("INSERT INTO wide VALUES (1, 7, 7)")
    query = "SELECT sum(twice) FROM wide WHERE key = 1"
    for change in ["INSERT INTO wide VALUES (1, 8, 8)", "UPDATE wide SET value = 9"]:
        pair.record_result(query)
        pair.commit_change(change)
        assert not pair.is_reused(query)


def test_default_collation_compares_other_strings_as_equal(pair):
    pair.execute_on_both("SET default_collation = 'nocase'")
    queries = [f"{SUM_AMOUNTS} WHERE site {test}" for test in ["= 'SITE 3'", "IN ('SITE 3', '')"]]
    assert list_reused(pair, queries * 2) == queries
    pair.commit_change(INSERT_ORDER.format(3))
    assert list_reused(pair, queries) == []


@pytest.mark.parametrize(
    "change",
    [
        "CREATE OR REPLACE VIEW large AS FROM orders WHERE amount > 60",
        "CREATE OR REPLACE MACRO scale(x) AS x * 3",
        "ALTER TABLE orders ALTER amount TYPE DOUBLE",
        "CREATE OR REPLACE TABLE orders AS FROM orders LIMIT 70",
    ],
)
def test_new_definition_ends_a_result(pair, change):
    pair.commit_change(
        "CREATE VIEW large AS FROM orders WHERE amount > 50; CREATE MACRO scale(x) AS x"
    )
    query = "SELECT scale(sum(amount)) FROM (SELECT amount FROM large)"
    pair.record_result(query)
    pair.commit_change(change)
    assert not pair.is_reused(query)


def test_row_ids_are_valid_for_one_version(pair):
    query = "SELECT min(rowid) FROM orders WHERE tenant = 9"
    pair.record_result(query)
    pair.commit_change("DELETE FROM orders WHERE tenant < 8")
    assert not pair.is_reused(query)
    pair.commit_change("CHECKPOINT")
    assert not pair.is_reused(query)


def test_old_transaction_gets_a_newer_result_only_if_it_is_equal(pair):
    old = Pair(*(each.cursor().execute("USE db; BEGIN") for each in [pair.writer, pair.reader]))
    old.is_reused("FROM tenants")
    first, second = "SELECT max(name) FROM tenants", SUM_AMOUNTS
    pair.commit_change(INSERT_ORDER.format(2))
    assert list_reused(pair, [first, second]) == []
    assert list_reused(old, [first, second]) == [first]
    assert list_reused(pair, [first, second]) == [first, second]


def test_new_reader_does_not_trust_a_shared_result_from_before_its_start(pair, attach):
    queries = [f"{SUM_AMOUNTS} LIMIT {limit}" for limit in range(1, 6)]
    assert list_reused(pair, queries) == []
    pair.commit_change(f"{INSERT_ORDER.format(2)}; CHECKPOINT")
    assert list_reused(Pair(pair.writer, attach("reader").execute(REUSE_RESULTS)), queries) == []


def test_row_that_fails_a_cast_ends_a_result(pair):
    query = "SELECT count(*) FROM orders WHERE id::TINYINT = 1"
    pair.reader.execute("SET disabled_optimizers = 'expression_rewriter'")
    pair.record_result(query)
    pair.commit_change(INSERT_ORDER.format(3))
    with pytest.raises(duckdb.ConversionException):
        pair.reader.execute(query).fetchall()
