"""A plan template gives the answer of the writer, which plans every statement."""

import contextlib
import itertools
import threading
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from datetime import date, datetime
from uuid import UUID

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)

# `orders` has three row groups, and 1,000 tenants.
CREATE_TABLES = """
    CREATE TABLE orders AS SELECT range AS id, (range % 1000)::INTEGER AS tenant,
        'site ' || range % 1000 AS site, md5((range % 1000)::VARCHAR)::UUID AS account,
        TIMESTAMP '2030-01-01' + to_minutes(range) AS created_at, (range % 7)::TINYINT AS kind,
        nullif(range % 97, 0) AS amount FROM range(250000);
    CREATE TABLE tenants (tenant INTEGER PRIMARY KEY, name VARCHAR, region VARCHAR COLLATE nocase,
        parent INTEGER, founded DATE);
    INSERT INTO tenants SELECT range, 'name ' || range, ['north', 'South'][range % 2 + 1],
        nullif(range % 5, 4), DATE '2020-01-01' + range::INTEGER FROM range(1000);
    CHECKPOINT
"""
# A shape is skipped for its first four requests, and the fifth creates its template.
REPEAT_COUNT = 12
TENANT_NAME = "SELECT name FROM tenants WHERE tenant = $1"
TENANT_TOTAL = "SELECT count(*), sum(amount) FROM orders WHERE tenant = $1"


def describe_outcome(connection, query, parameters=None):
    try:
        result = connection.execute(query, parameters)
        return [(name, str(type)) for name, type, *_ in result.description], result.fetchall()
    except duckdb.Error as error:
        return str(error)


@dataclass
class Pair:
    writer: duckdb.DuckDBPyConnection
    reader: duckdb.DuckDBPyConnection

    def get_counter(self, name="hit_count"):
        with self.reader.cursor() as connection:
            connection.execute("SET pailfs_reuse = false")
            return get_status(connection)["reuse"]["templates"][name]

    def commit_change(self, statement):
        self.writer.execute(statement)
        wait_for_writer(self.reader, self.writer)

    def execute_on_both(self, statement):
        self.writer.execute(statement)
        self.reader.execute(statement)

    def check_query(self, query, *parameter_sets):
        """Runs `query` repeatedly, with each of `parameter_sets`. Returns whether one was a hit."""
        hit_count = self.get_counter()
        cases = [
            (parameters, describe_outcome(self.writer, query, parameters))
            for parameters in parameter_sets or [None]
        ]
        request_count = max(REPEAT_COUNT, 2 * len(cases))
        for parameters, expected in itertools.islice(itertools.cycle(cases), request_count):
            assert describe_outcome(self.reader, query, parameters) == expected, (query, parameters)
        return self.get_counter() > hit_count

    def create_template(self, query, *parameter_sets):
        """A slow execution suspends a template, so the number of requests is not fixed."""
        wait_until(lambda: self.check_query(query, *parameter_sets))


@pytest.fixture(name="pair")
def create_pair(attach):
    writer = attach("writer", writer=True).execute(CREATE_TABLES)
    return Pair(writer, attach("reader"))


@pytest.mark.parametrize(
    "query",
    [
        "SELECT count(*), avg(amount) FROM orders WHERE tenant = $1 AND created_at >= $2",
        "SELECT count(*) FROM orders WHERE $2 > created_at AND $1 = tenant",
        "SELECT min(id) FROM orders WHERE tenant IN ($1, 4) AND created_at <> $2",
        "SELECT max(id) FROM orders WHERE tenant = $1 AND created_at BETWEEN '2030-01-15' AND $2",
        "SELECT id FROM orders WHERE tenant = $1 AND created_at < $2 ORDER BY id DESC LIMIT 3",
        """SELECT kind, median(amount), rank() OVER (ORDER BY kind) FROM orders
            WHERE tenant = $1 AND created_at > $2 GROUP BY kind ORDER BY kind""",
        """SELECT name, sum(amount) FROM orders JOIN tenants USING (tenant)
            WHERE tenant = $1 AND created_at > $2 GROUP BY name""",
        """SELECT count(*) FROM orders WHERE site = 'site 3' AND created_at > $2
            AND kind IN (SELECT parent FROM tenants WHERE tenant = $1)""",
        """WITH own AS (SELECT id AS number, created_at FROM orders WHERE tenant = $1)
            SELECT sum(number) FROM own WHERE created_at > $2::DATE UNION ALL
            SELECT count(*) FROM (FROM tenants) WHERE tenant < $1 ORDER BY 1""",
    ],
    ids=range(9),
)
def test_template_takes_new_values(pair, query):
    times = [datetime(2030, 2, 1), datetime(2030, 5, 1), datetime(2029, 1, 1), datetime(2040, 1, 1)]
    pair.create_template(query, *zip([3, 999, 7, 5000], times, strict=True))


@pytest.mark.parametrize(
    "query",
    [
        """SELECT kind, count(DISTINCT amount), sum(founded - DATE '2020-01-01')
            FROM orders JOIN tenants USING (tenant) WHERE tenant = $1
                AND created_at >= (SELECT founded + INTERVAL 10 YEAR FROM tenants WHERE tenant = 9)
            GROUP BY kind ORDER BY kind""",
        """WITH t AS MATERIALIZED (SELECT id, kind FROM orders WHERE tenant = $1)
            SELECT count(*), sum(t.id) FROM t JOIN t u ON t.kind = u.kind AND t.id = u.id + 7000""",
        # These limits can select any rows, so all rows of a tenant must be equal.
        """WITH t AS MATERIALIZED (SELECT id % 1000, tenant FROM orders WHERE tenant = $1)
            (FROM t LIMIT 3) UNION ALL (FROM t LIMIT 2 OFFSET 5)""",
        """WITH t AS MATERIALIZED (SELECT id, site FROM orders WHERE tenant = $1)
            (FROM t ORDER BY id LIMIT 3) UNION ALL (FROM t ORDER BY id LIMIT 2 OFFSET 5)
            ORDER BY id""",
        """WITH t AS MATERIALIZED (FROM tenants WHERE tenant < $1),
            u AS MATERIALIZED (SELECT parent, min(name) AS name FROM t GROUP BY parent)
            SELECT count(*), min(u.name) FROM t JOIN u USING (parent), u v""",
    ],
    ids=["distinct aggregate", "self join", "limits", "ordered limits", "nested"],
)
def test_template_with_a_materialized_cte_outlives_its_connections(pair, query):
    expected = {tenant: pair.writer.execute(query, [tenant]).fetchall() for tenant in (3, 40, 999)}

    def has_several_hits():
        hit_count = pair.get_counter()
        for tenant, rows in expected.items():
            with pair.reader.cursor() as connection:
                connection.execute("USE db").execute(query, [tenant]).fetchone()
            with pair.reader.cursor() as connection:
                assert connection.execute("USE db").execute(query, [tenant]).fetchall() == rows
        return pair.get_counter() - hit_count >= len(expected)

    wait_until(has_several_hits)


def test_one_template_serves_literals_and_variables_on_every_connection(pair):
    template = "SELECT sum(amount) FROM db.orders WHERE site = {} AND account = {}::UUID"
    accounts = dict(pair.writer.execute("SELECT tenant, account FROM orders LIMIT 1000").fetchall())
    tenants = itertools.cycle(accounts)

    def is_hit(site):
        tenant, hit_count = next(tenants), pair.get_counter()
        setup = f"USE db; SET VARIABLE site = 'site {tenant}'"
        query = template.format(site.format(tenant), f"'{accounts[tenant]}'")
        with pair.reader.cursor() as connection:
            answer = fetch_row(connection.execute(setup), query)
        assert answer == fetch_row(pair.writer.execute(setup), query)
        return pair.get_counter() > hit_count

    wait_until(lambda: any(is_hit("'site {}'") for _ in range(REPEAT_COUNT)))
    wait_until(lambda: any(is_hit("getvariable('site')") for _ in range(REPEAT_COUNT)))


def test_values_of_other_types_and_failing_casts_behave_as_in_duckdb(pair):
    values = [1, 2, 300, 2**40, "3", "3.6", "x", 2.0, 2.5, None, True, [1], date(2020, 1, 2)]
    for term in ["kind = $1", "kind < $1", "kind IN ($1, 1)", "kind < TRY_CAST($1 AS TINYINT)"]:
        query = f"SELECT count(*) FROM orders WHERE tenant = 1 AND {term}"
        pair.create_template(query, [1], [2])
        pair.check_query(query, *[[value] for value in values])
    for value in [1, 300, 2, -1, 2**40]:
        pair.check_query(f"SELECT count(*) FROM orders WHERE tenant = 1 AND kind IN ('2', {value})")
    query = "SELECT count(*) FROM tenants WHERE tenant < $1"
    pair.create_template(query, [1], [2])
    pair.check_query(query, [2.4], [7])
    pair.check_query("SELECT count(*) FROM orders WHERE account = $1", [UUID(int=1)], ["x"])


def test_values_that_the_optimizer_sees_are_in_the_key(pair):
    for query, values in [
        ("SELECT count(*) FROM tenants WHERE region = $1", ["NORTH", "south", "east"]),
        (
            "SELECT count(*) FROM tenants WHERE founded > $1",
            [datetime(2020, 1, 3, 1), datetime.max],
        ),
        ("SELECT count(*) FROM (SELECT tenant + 1 AS n FROM tenants) WHERE n < $1", [5, 9]),
        ("SELECT count(*) FROM tenants WHERE parent IS DISTINCT FROM $1", [1, 77]),
        ("SELECT count(*) FROM tenants WHERE tenant < 9 AND tenant IN ($1, parent + 1)", [5, 6]),
        ("SELECT $1, count(*) FROM tenants WHERE tenant < 9", [1, 2]),
        ("SELECT tenant FROM tenants WHERE tenant < 9 ORDER BY 1 LIMIT $1", [1, 2]),
    ]:
        pair.create_template(query, *[[value] for value in values])


def test_value_that_a_slot_shares_with_another_expression_prevents_reuse(pair):
    assert not pair.check_query("SELECT name FROM tenants WHERE tenant < $1 LIMIT $1", [1], [2])
    pair.execute_on_both("SET VARIABLE n = 1")
    pair.commit_change("CREATE VIEW shifted AS SELECT tenant, tenant + $n AS total FROM tenants")
    pair.execute_on_both("RESET VARIABLE n")
    pair.check_query("SELECT total FROM shifted WHERE tenant = $n", {"n": 1}, {"n": 2})


def test_variables_outside_slots_are_in_the_key(pair):
    pair.commit_change("CREATE VIEW own AS FROM tenants WHERE parent = getvariable('n')")
    for number in [1, 2]:
        pair.execute_on_both(f"SET VARIABLE n = {number}")
        pair.create_template("SELECT sum(tenant) FROM own WHERE tenant > getvariable('n')")
        assert not pair.check_query("SELECT $n, name FROM tenants WHERE tenant = 5")


@pytest.mark.parametrize(
    ("definition", "expression"),
    [("(SELECT $n)", "read_number()"), ("TABLE SELECT (SELECT $n)", "(FROM read_number())")],
)
def test_parameter_in_a_subquery_of_a_macro_has_the_current_value(pair, definition, expression):
    pair.execute_on_both("SET VARIABLE n = 1")
    pair.execute_on_both(f"CREATE TEMPORARY MACRO read_number() AS {definition}")
    for number in [1, 2]:
        pair.execute_on_both(f"SET VARIABLE n = {number}")
        pair.check_query(f"SELECT {expression} FROM tenants WHERE tenant = 5")
    pair.execute_on_both("RESET VARIABLE n")
    pair.check_query(f"SELECT {expression} FROM tenants WHERE tenant = $n", {"n": 1}, {"n": 2})


def test_macro_can_replace_getvariable(pair):
    pair.commit_change("CREATE MACRO getvariable(name) AS 5")
    pair.execute_on_both("SET VARIABLE n = 1")
    pair.check_query("SELECT name FROM tenants WHERE tenant = getvariable('n')")


def test_subquery_of_a_select_list_names_its_column_with_its_own_values(pair):
    for tenant in [1, 2]:
        pair.create_template(f"SELECT (SELECT name FROM tenants WHERE tenant = {tenant})")


def test_template_ends_with_the_statistics_and_definitions_of_its_version(pair):
    query = "SELECT kind, count(*) FROM orders WHERE tenant = $1 AND id > 5 GROUP BY 1 ORDER BY 1"
    held = pair.reader.cursor().execute("USE db; BEGIN")
    expected = describe_outcome(held, query, [1])
    for statement in [
        # Readers alternate between two replicas, so only the second commit reuses one.
        *[f"INSERT INTO orders (id, tenant, kind) VALUES (9, 1, {kind})" for kind in range(90, 94)],
        "CHECKPOINT",
        "ALTER TABLE orders ALTER kind TYPE VARCHAR",
    ]:
        pair.create_template(query, [1], [2])
        pair.commit_change(statement)
        pair.check_query(query, [1])
        assert describe_outcome(held, query, [1]) == expected


def test_replica_that_has_advanced_needs_a_new_template(pair):
    query = "SELECT max(parent) FROM tenants WHERE parent IS NULL OR parent < 50"
    for parent in range(100, 104):
        pair.create_template(query)
        for offset in range(2):
            pair.commit_change(
                f"INSERT INTO tenants (tenant, parent) VALUES (-{parent}{offset}, {parent})"
            )
        pair.check_query(query)


def test_alias_of_another_volume_has_other_templates(pair, attach, url, tmp_path):
    other_writer = attach("other", url=f"{url}-other", writer=True)
    other_writer.execute("CREATE TABLE tenants AS SELECT 1 AS tenant, 'other' AS name")
    writers = [pair.writer, other_writer]
    numbers = itertools.count(2000)

    def get_version(writer):
        return fetch_row(writer, "SELECT pailfs_version('db')")

    # With equal versions, only the replicas differ.
    while get_version(writers[0]) != get_version(writers[1]):
        min(writers, key=get_version).execute(
            f"INSERT INTO tenants (tenant) VALUES ({next(numbers)})"
        )
    wait_for_writer(pair.reader, pair.writer)
    pair.create_template(TENANT_NAME, [1])
    path = f"pailfs:{url}-other?cache_directory={tmp_path / 'reader'}"
    pair.reader.execute(f"USE memory; DETACH db; ATTACH '{path}' AS db; USE db")
    assert pair.reader.execute(TENANT_NAME, [1]).fetchall() == [("other",)]


def test_settings_names_and_functions_of_the_connection_are_in_the_key(pair):
    query = """SELECT tenant / 2, epoch(founded::TIMESTAMPTZ), pg_typeof(tenant), abs(-parent)
        FROM tenants WHERE tenant = $1"""
    pair.commit_change("CREATE SCHEMA sales; CREATE TABLE sales.tenants AS FROM tenants LIMIT 2")
    for statement in [
        "SET TimeZone = 'Asia/Tokyo'",
        "SET integer_division = true",
        "CREATE TEMPORARY MACRO abs(x) AS 7",
        "USE db.sales",
    ]:
        pair.create_template(query, [1], [3])
        pair.execute_on_both(statement)
        pair.check_query(query, [3], [1])
    pair.create_template(query, [1])
    pair.reader.create_function("pg_typeof", lambda _: "replaced", ["INTEGER"], "VARCHAR")
    assert pair.reader.execute(query, [1]).fetchone()[2] == "replaced"


def test_connections_do_not_share_the_plans_of_their_temporary_objects(pair):
    connections = [pair.reader.cursor().execute("USE db") for _ in range(2)]
    query = "SELECT get_number() FROM tenants WHERE tenant = 1"
    for offset in [0, 2]:
        for number, connection in enumerate(connections, offset):
            connection.execute(f"CREATE OR REPLACE TEMPORARY MACRO get_number() AS {number}")
        answers = [fetch_row(connection, query) for connection in connections * REPEAT_COUNT]
        assert answers == [(offset,), (offset + 1,)] * REPEAT_COUNT
    pair.create_template(TENANT_NAME, [1])
    pair.execute_on_both("CREATE TEMPORARY TABLE tenants AS SELECT 1 AS tenant, 'local' AS name")
    assert not pair.check_query(TENANT_NAME, [1])


def test_attachment_with_the_name_of_a_schema_makes_it_ambiguous(pair):
    pair.commit_change("CREATE SCHEMA sales; CREATE TABLE sales.orders AS SELECT 7 AS amount")
    pair.create_template("FROM sales.orders")
    pair.reader.execute("ATTACH ':memory:' AS sales")
    with pytest.raises(duckdb.BinderException, match="Ambiguous"):
        pair.reader.execute("FROM sales.orders")


@pytest.mark.parametrize(
    ("definition", "query"),
    [
        ("SELECT 1", "SELECT name.upper() FROM tenants WHERE tenant = 1"),
        ("SELECT 1", "FROM (SELECT (SELECT name.upper() FROM tenants WHERE tenant = 1))"),
        ("CREATE VIEW names AS SELECT name.upper() FROM tenants WHERE tenant = 1", "FROM names"),
        (
            "CREATE MACRO list_names() AS TABLE SELECT name.upper() FROM tenants WHERE tenant = 1",
            "FROM list_names()",
        ),
    ],
    ids=["statement", "subquery", "view", "macro"],
)
def test_attachment_with_the_name_of_a_column_takes_its_method_calls(pair, definition, query):
    pair.commit_change(definition)
    pair.create_template(query)
    pair.execute_on_both("ATTACH ':memory:' AS name; CREATE MACRO name.upper() AS 'macro'")
    assert fetch_row(pair.reader, query) == ("macro",)
    pair.execute_on_both("DETACH name")
    pair.create_template(query)


@pytest.mark.parametrize(
    ("setting", "values", "expression"),
    [
        ("default_null_order", ["nulls_first", "nulls_last"], "rank() OVER (ORDER BY parent)"),
        ("default_order", ["desc", "asc"], "rank() OVER (ORDER BY tenant)"),
        ("TimeZone", ["Asia/Tokyo", "UTC"], "hour(to_timestamp(tenant))"),
        ("integer_division", ["true", "false"], "tenant / 2"),
    ],
)
def test_global_setting_can_change_during_planning(pair, setting, values, expression):
    statements = [f"SET GLOBAL {setting} = '{value}'" for value in values]
    # Each shape is planned once, so many of them make a change in one of those intervals likely.
    queries = [
        f"""SELECT {expression} AS {"".join(letters)}_value FROM tenants WHERE tenant IN (3, 4)
            QUALIFY row_number() OVER (ORDER BY tenant ASC) = 1"""
        for letters in itertools.product("abcdef", repeat=2)
    ]
    is_finished = threading.Event()

    def change_setting_repeatedly(connection):
        while not is_finished.is_set():
            connection.execute("; ".join(statements * 10))

    with ThreadPoolExecutor() as executor:
        changes = executor.submit(change_setting_repeatedly, pair.reader.cursor())
        try:
            for query in queries:
                for _ in range(REPEAT_COUNT):
                    pair.reader.execute(query).fetchall()
        finally:
            is_finished.set()
        changes.result()
    for statement in statements:
        pair.execute_on_both(statement)
        for query in queries:
            assert fetch_row(pair.reader, query) == fetch_row(pair.writer, query), statement
    pair.create_template(queries[0])


def test_macro_or_type_outside_the_search_path_prevents_reuse(pair):
    pair.execute_on_both("""ATTACH ':memory:' AS other; CREATE MACRO other.get_one() AS 1;
        CREATE TYPE other.number AS INTEGER""")
    for expression in ["other.get_one()", "1::other.number"]:
        assert not pair.check_query(f"SELECT {expression} FROM tenants WHERE tenant = 1")


def test_lookup_does_not_start_a_transaction_in_another_database(pair):
    pair.reader.execute("CREATE TABLE memory.local (a INTEGER)")
    for row_count in range(1, REPEAT_COUNT):
        with pair.reader.cursor() as connection:
            # The first statement makes it a reader's connection.
            connection.execute("FROM db.tenants LIMIT 1").fetchall()
            connection.execute("BEGIN; SELECT 1").fetchall()
            pair.reader.execute("INSERT INTO memory.local VALUES (1)")
            assert fetch_row(connection, "SELECT count(*) FROM local") == (row_count,)


@pytest.mark.parametrize(
    "expressions",
    [
        pytest.param(
            ["now()", "random()", "pailfs_version('db')", "(SELECT count(*) FROM memory.local)"],
            id="more than the volume",
        ),
        pytest.param(
            ["current_setting('memory_limit')", "(FROM numbers)"], id="replaced by binder"
        ),
        pytest.param(["'12:00'::TIMETZ::VARCHAR"], id="current date in a cast"),
        pytest.param(
            [
                "list_sort([tenant, parent])",
                "string_agg(name ORDER BY parent)",
                "string_agg(name ORDER BY founded) OVER (PARTITION BY parent)",
                """string_agg(name) OVER (ORDER BY founded
                    ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING)""",
                "(SELECT DISTINCT ON (parent) tenant FROM tenants ORDER BY founded LIMIT 1)",
                """(WITH RECURSIVE u AS MATERIALIZED (SELECT parent FROM tenants),
                    t AS (FROM u UNION SELECT t.parent // 2 FROM t JOIN u USING (parent))
                    SELECT count(*) FROM t)""",
                "[name]::VARIANT",
            ],
            id="refers to the connection",
        ),
    ],
)
def test_plan_outside_the_allowlist_is_not_reused(pair, expressions):
    numbers = pair.reader.sql("SELECT 1")  # noqa: F841
    pair.reader.execute("CREATE TABLE memory.local (a INTEGER)")
    for expression in expressions:
        for _ in range(REPEAT_COUNT):
            pair.reader.execute(f"SELECT {expression} FROM tenants WHERE tenant < 3").fetchall()
        assert pair.get_counter() == 0, expression


def test_filter_that_stays_above_its_scan_is_not_hidden(pair):
    for query in [
        "SELECT count(*) FROM (FROM tenants ORDER BY tenant LIMIT 9) WHERE tenant < $1",
        """SELECT count(*) FROM tenants a LEFT JOIN tenants b ON a.parent = b.tenant
            WHERE b.tenant < $1""",
        """SELECT sum(n) FROM (SELECT tenant, rank() OVER (ORDER BY name) AS n FROM tenants)
            WHERE tenant < $1""",
        """WITH t AS NOT MATERIALIZED (FROM tenants WHERE tenant < $1)
            SELECT count(*) FROM t, t AS other""",
        """SELECT (SELECT 1) FROM (SELECT count(*) AS n FROM tenants WHERE tenant < $1) a,
            (SELECT count(*) AS n FROM tenants WHERE tenant < 3) b WHERE a.n = b.n""",
    ]:
        pair.check_query(query, [2], [3], [7])


def test_filter_that_the_optimizer_evaluates_is_not_hidden(pair):
    pair.commit_change("CREATE TABLE constants AS SELECT 1 AS a, range AS b FROM range(9)")
    pair.check_query("SELECT b FROM constants WHERE a = $1", [1], [2])
    pair.check_query(
        "SELECT b FROM (SELECT b, a FROM constants WHERE a = 2 - 1) WHERE a > $1", [0], [1]
    )
    pair.check_query("SELECT b FROM constants WHERE a = 1 AND a < $1 AND b < 2", [2], [1])
    pair.check_query("SELECT name FROM tenants WHERE tenant = 2 - 1 AND tenant < $1", [2], [1])


@pytest.mark.parametrize(
    "condition",
    [
        "tenant = $1 AND tenant IN (3, 7)",
        "tenant IN ($1, 9) AND tenant IN (3, 7)",
        "tenant = $1 AND tenant IN (3, 7, NULL)",
    ],
)
def test_index_scan_of_a_table_with_zones_applies_every_list_of_keys(attach, condition):
    writer = attach("writer", clause="(WRITER, ROW_GROUP_SIZE 2048)").execute("""
        CREATE TABLE orders AS SELECT range AS id, range % 1500 AS tenant FROM range(20000);
        CREATE INDEX by_tenant ON orders (tenant); CHECKPOINT""")
    query = f"SELECT count(id) FROM orders WHERE {condition}"
    Pair(writer, attach("reader")).create_template(query, [3], [4])


def test_filters_are_derived_only_through_inner_equalities(pair):
    for join in [
        "LEFT JOIN (FROM tenants WHERE name LIKE '%1') b ON a.tenant = b.parent",
        "JOIN tenants b ON a.tenant > b.parent",
        "JOIN tenants b ON a.tenant = b.parent",
    ]:
        query = f"SELECT count(*) FROM tenants a {join} WHERE a.tenant = $1"
        pair.create_template(query, [1], [2], [9])


def test_plan_that_would_lose_a_filter_of_a_large_table_is_not_reused(pair):
    query = "SELECT count(id) FROM tenants t LEFT JOIN orders USING (tenant) WHERE t.tenant = $1"
    assert not pair.check_query(query, [1], [2])


def test_value_outside_the_statistics_prunes_the_plan_as_in_duckdb(pair):
    query = """SELECT id, total FROM orders, (SELECT sum(name::INTEGER) AS total FROM tenants)
        WHERE tenant = $1"""
    assert isinstance(describe_outcome(pair.writer, query, [1]), str)
    pair.check_query(query, [1], [1], [5000])


def test_execution_leaves_no_state_in_the_template(pair):
    query = """SELECT id FROM orders JOIN tenants USING (tenant) WHERE name = $1
        ORDER BY id DESC LIMIT 3000"""
    pair.create_template(query, ["name 1"], ["name 900"])
    large_query = "SELECT id, 1 // (kind - 9), name::INTEGER FROM orders, tenants WHERE site = $1"
    for number in range(REPEAT_COUNT):
        with pair.reader.cursor() as connection, contextlib.suppress(duckdb.ConversionException):
            connection.execute("USE db").execute(query, [f"name {number}"]).fetchone()
            connection.execute(large_query, [f"site {number}"]).fetchone()
    pair.create_template(query, ["name 2"], ["name 800"])


def test_open_result_keeps_its_values_while_others_use_its_shape(pair):
    pair.commit_change("CREATE TABLE numbers AS FROM range(100000)")
    query = "SELECT range, repeat('x', 500) FROM numbers WHERE range >= $1"
    pair.create_template(query, [99_990], [99_995])
    connections = [pair.reader.cursor().execute("USE db") for _ in range(4)]
    for start, connection in enumerate(connections):
        assert connection.execute(query, [start + 1]).fetchone()[0] == start + 1
    pair.check_query(query, [99_990])
    for start, connection in enumerate(connections):
        assert [row[0] for row in connection.fetchall()] == list(range(start + 2, 100_000))


def test_statement_beside_an_open_result_gets_a_copy_of_its_template(pair):
    pair.commit_change("CREATE TABLE numbers AS FROM range(100000)")
    query = "SELECT range, repeat('x', 500) FROM numbers WHERE range >= $1"
    connection = pair.reader.cursor().execute("USE db")

    def has_open_template():
        pair.check_query(query, [99_990], [99_995])
        hit_count = pair.get_counter()
        assert connection.execute(query, [1]).fetchone()[0] == 1
        return pair.get_counter() > hit_count

    wait_until(has_open_template)
    pair.create_template(query, [99_990], [99_995])
    assert [row[0] for row in connection.fetchall()] == list(range(2, 100_000))


def test_concurrent_connections_get_their_own_answers(pair):
    pair.create_template(TENANT_TOTAL, [1], [2])
    totals = "SELECT count(*), sum(amount) FROM orders GROUP BY tenant ORDER BY tenant"

    def fetch_total(tenant):
        with pair.reader.cursor() as connection:
            return connection.execute("USE db").execute(TENANT_TOTAL, [tenant]).fetchone()

    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(fetch_total, range(400))) == pair.writer.sql(totals).fetchall()[:400]


def test_settings_and_profiling_turn_templates_off(pair):
    pair.create_template(TENANT_NAME, [1])
    assert pair.get_counter("bytes") > 0
    for name, value in [
        ("pailfs_reuse", "false"),
        ("pailfs_disabled_reuse", "'templates'"),
        ("enable_profiling", "'no_output'"),
    ]:
        pair.reader.execute(f"SET {name} = {value}")
        assert not pair.check_query(TENANT_NAME, [1])
        pair.reader.execute(f"RESET {name}")
    assert get_status(pair.writer)["reuse"]["templates"]["miss_count"] == 0


def test_revoked_transaction_gets_no_template(pair, attach):
    reader = attach("reader", max_replicas=2)
    old, new = [Pair(pair.writer, reader.cursor().execute("USE db; BEGIN")) for _ in range(2)]
    for transaction, query in [(old, "FROM tenants LIMIT 2"), (new, "FROM tenants LIMIT 1")]:
        transaction.create_template(query)
        pair.writer.execute("DELETE FROM orders WHERE id = (SELECT min(id) FROM orders)")
        wait_for_writer(reader, pair.writer)
    with pytest.raises(duckdb.Error, match="snapshot expired"):
        old.reader.execute("FROM tenants LIMIT 2").fetchall()
