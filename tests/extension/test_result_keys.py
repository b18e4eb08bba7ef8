"""A result is reused only for a statement with the same meaning."""

import time

import duckdb
import pytest

from extension.attachments import create_attach_function, fetch_row, get_status, wait_for_writer  # noqa: F401
from extension.results import REUSE_RESULTS, SUM_AMOUNTS, Pair, create_pair, get_counters  # noqa: F401


def test_values_and_their_types_are_in_the_key(pair):
    query = "SELECT ? AS value, count(*) FROM orders"
    for value in [1, 2, 1.0, "1", None, [1], 0.0, -0.0]:
        assert not pair.is_reused(query, [value])
        assert pair.is_reused(query, [value])
    pair.record_result("SELECT max(id) AS a FROM orders WHERE tenant = 1")
    assert pair.is_reused("select max(id) AS a\nfrom orders /* same */ where tenant = 1")
    assert not pair.is_reused("SELECT max(id) AS A FROM orders WHERE tenant = 1")
    assert not pair.is_reused("SELECT max(id) AS a FROM orders WHERE tenant = 2")


def test_prepared_statements_and_relations_reuse_results(pair):
    pair.execute_on_both(f"PREPARE total AS {SUM_AMOUNTS} WHERE tenant = $1")
    pair.record_result("EXECUTE total(1)")
    assert not pair.is_reused("EXECUTE total(2)")
    relation, hit_count = pair.reader.sql(SUM_AMOUNTS), get_counters(pair.reader)["hit_count"]
    assert [relation.fetchall() for _ in range(3)] == [[(4950,)]] * 3
    assert get_counters(pair.reader)["hit_count"] == hit_count + 2
    pair.commit_change("DELETE FROM orders WHERE id = 1")
    assert not pair.is_reused("EXECUTE total(1)")
    assert relation.fetchall() == [(4949,)]


def test_only_the_variables_that_a_query_reads_are_in_the_key(pair):
    pair.commit_change("CREATE VIEW own AS FROM orders WHERE tenant = getvariable('tenant')")
    queries = [
        "SELECT sum(amount) FROM own",
        f"{SUM_AMOUNTS} WHERE tenant = $tenant",
        f"{SUM_AMOUNTS} WHERE tenant = getvariable(getvariable('name'))",
    ]
    pair.execute_on_both("SET VARIABLE name = 'tenant'")
    for tenant in [1, 2]:
        pair.execute_on_both(f"SET VARIABLE tenant = {tenant}")
        assert not any(pair.is_reused(query) for query in queries)
        pair.execute_on_both(f"SET VARIABLE other = {tenant + 5}")
        assert all(pair.is_reused(query) for query in queries)
    pair.execute_on_both("SET VARIABLE name = 'other'")
    assert not pair.is_reused(queries[2])


def test_parameter_of_a_view_prevents_reuse(pair):
    pair.execute_on_both("SET VARIABLE tenant = 1")
    pair.commit_change("CREATE VIEW own AS FROM orders WHERE tenant = $tenant")
    for tenant in [1, 2]:
        pair.execute_on_both(f"SET VARIABLE tenant = {tenant}")
        assert not pair.is_reused("SELECT sum(amount) FROM own")


def test_settings_are_in_the_key(pair):
    query = "SELECT max(id) / 2, epoch(max(created_at)::TIMESTAMPTZ) FROM orders"
    for setting in [
        "SESSION TimeZone = 'Asia/Tokyo'",
        "GLOBAL integer_division = true",
        "SESSION integer_division = false",
    ]:
        pair.record_result(query)
        pair.execute_on_both(f"SET {setting}")
        assert not pair.is_reused(query)


def test_statement_that_depends_on_more_than_the_volume_is_not_reused(pair, tmp_path):
    path = tmp_path / "rows.csv"
    path.write_text("a\n1\n")
    pair.reader.create_function("read_clock", lambda: time.time_ns(), [], "BIGINT")
    pair.reader.execute("ATTACH ':memory:' AS other; CREATE TABLE other.numbers AS SELECT 1 AS a")
    pair.reader.execute("CREATE MACRO other.get_one() AS 1; CREATE TABLE memory.local (a INTEGER)")
    pair.reader.execute(
        "CREATE TYPE other.number AS INTEGER; SET search_path = 'db.main,memory.main'"
    )
    pair.commit_change("CREATE VIEW recent AS FROM orders LIMIT (second(now()) + 1)")
    expressions = [
        "random()",
        "now()",
        "current_date",
        "ago(INTERVAL 1 DAY)",
        "age(created_at)",
        "'12:00'::TIMETZ::VARCHAR",
        "read_clock()",
        "list_transform([1], lambda x: x + random())",
        "current_setting('memory_limit')",
        "pailfs_version('db')",
        "bitstring_agg(id)",
        "(SELECT count(*) FROM recent)",
        "(SELECT count(*) FROM orders USING SAMPLE 50%)",
        "(SELECT count(*) FROM other.numbers)",
        "(SELECT count(*) FROM memory.local)",
        "(SELECT count(*) FROM duckdb_tables())",
        f"(SELECT count(*) FROM '{path}')",
        "other.get_one()",
        "1::other.number",
    ]
    for expression in expressions:
        for _ in range(3):
            pair.reader.execute(f"SELECT {expression} FROM orders").fetchall()
        assert get_counters(pair.reader)["hit_count"] == 0, expression
    pair.record_result("SELECT 1 FROM orders")


def test_relation_in_a_python_variable_prevents_reuse(pair):
    for tenant in [1, 2]:
        tenant_orders = pair.reader.sql(f"FROM orders WHERE tenant = {tenant}")  # noqa: F841
        for _ in range(2):
            rows = pair.reader.execute("SELECT min(id) FROM tenant_orders").fetchall()
            assert rows == [(tenant,)]
    pair.record_result(SUM_AMOUNTS)


def test_names_follow_the_search_path_and_temporary_objects(pair):
    pair.commit_change("CREATE SCHEMA sales; CREATE TABLE sales.orders AS SELECT 7 AS amount")
    for statement in [
        "USE db.sales",
        "CREATE TEMPORARY MACRO sum(x) AS max(x) + 1",
        "CREATE OR REPLACE TEMPORARY MACRO sum(x) AS max(x) + 2",
        "CREATE TEMPORARY TABLE orders AS SELECT 8 AS amount",
    ]:
        pair.record_result(SUM_AMOUNTS)
        pair.execute_on_both(statement)
        assert not pair.is_reused(SUM_AMOUNTS)


def test_connections_do_not_share_the_results_of_their_temporary_macros(pair):
    connections = [pair.reader.cursor() for _ in range(2)]
    for number, connection in enumerate(connections):
        connection.execute(f"CREATE TEMPORARY MACRO get_number() AS {number}")
    query = "SELECT get_number(), count(*) FROM db.orders"
    assert [fetch_row(each, query) for each in connections * 2] == [(0, 100), (1, 100)] * 2


def test_new_overload_replaces_a_built_in_function(pair):
    query = "SELECT pg_typeof(max(id)) FROM orders"
    pair.record_result(query)
    pair.reader.create_function("pg_typeof", lambda _: "replaced", ["BIGINT"], "VARCHAR")
    assert fetch_row(pair.reader, query) == ("replaced",)


def test_attachment_with_the_name_of_a_schema_makes_it_ambiguous(pair):
    pair.commit_change("CREATE SCHEMA sales; CREATE TABLE sales.orders AS SELECT 7 AS amount")
    pair.record_result("FROM sales.orders")
    pair.reader.execute("ATTACH ':memory:' AS sales")
    with pytest.raises(duckdb.BinderException, match="Ambiguous"):
        pair.reader.execute("FROM sales.orders")


def test_alias_of_another_volume_has_other_results(pair, attach, url, tmp_path):
    other_writer = attach("other", url=f"{url}-other", writer=True)
    other_writer.execute("CREATE TABLE orders AS SELECT 7 AS amount")
    # With equal versions, only the attachments differ.
    writers = [pair.writer, other_writer]
    while (
        len({(version := fetch_row(each, "SELECT pailfs_version('db')")) for each in writers}) > 1
    ):
        oldest = min(writers, key=lambda each: fetch_row(each, "SELECT pailfs_version('db')"))
        oldest.execute("INSERT INTO orders (amount) VALUES (0)")
    pair.reader.execute("SELECT pailfs_wait_for_version('db', ?)", version).fetchall()
    pair.record_result(SUM_AMOUNTS)
    path = f"pailfs:{url}-other?cache_directory={tmp_path / 'reader'}"
    pair.reader.execute(f"USE memory; DETACH db; ATTACH '{path}' AS db; USE db")
    assert fetch_row(pair.reader, SUM_AMOUNTS) == (7,)


def test_settings_turn_reuse_off(pair):
    pair.record_result(SUM_AMOUNTS)
    for name, value in [("pailfs_reuse", "false"), ("pailfs_disabled_reuse", "'plans, Results '")]:
        pair.reader.execute(f"SET {name} = {value}")
        assert not pair.is_reused(SUM_AMOUNTS)
        pair.reader.execute(f"RESET {name}")
        assert pair.is_reused(SUM_AMOUNTS)
    assert get_status(pair.writer)["reuse"]["results"]["miss_count"] == 0


def test_only_explain_analyze_shows_a_reused_result(pair):
    def is_shown(prefix):
        return "Reused result" in fetch_row(pair.reader, f"{prefix} {SUM_AMOUNTS}")[1]

    assert not is_shown("EXPLAIN ANALYZE")
    pair.record_result(SUM_AMOUNTS)
    assert is_shown("EXPLAIN ANALYZE")
    assert not is_shown("EXPLAIN")
    [plan] = fetch_row(pair.reader, f"SELECT json_serialize_plan('{SUM_AMOUNTS}')")
    assert "LOGICAL_GET" in plan


def test_lookup_does_not_start_a_transaction_in_another_database(pair):
    pair.reader.execute("CREATE TABLE memory.local (a INTEGER)")
    connection = pair.reader.cursor()
    connection.execute("BEGIN; SELECT 1").fetchall()
    pair.reader.execute("INSERT INTO memory.local VALUES (1)")
    assert connection.execute("FROM local").fetchall() == [(1,)]


def test_revoked_transaction_gets_no_result(pair, attach):
    reader = attach("reader", max_replicas=2).execute(REUSE_RESULTS)
    transactions = [reader.cursor().execute("USE db; BEGIN") for _ in range(2)]
    for transaction in transactions:
        assert [fetch_row(transaction, SUM_AMOUNTS) for _ in range(2)] == [(4950,)] * 2
        pair.writer.execute("INSERT INTO tenants VALUES (10, 'new')")
        wait_for_writer(reader, pair.writer)
    with pytest.raises(duckdb.Error, match="snapshot expired"):
        fetch_row(transactions[0], SUM_AMOUNTS)


def test_results_are_reused_only_on_request(pair, attach):
    default_pair = Pair(pair.writer, attach("reader"))
    assert not any(default_pair.is_reused(SUM_AMOUNTS) for _ in range(4))
    assert get_counters(default_pair.reader)["miss_count"] == 0
