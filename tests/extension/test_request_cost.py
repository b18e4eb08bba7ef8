"""The calling thread, parsed statements, and bounds for `min` and `max`: none changes a result."""

import re
import threading
import time

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    wait_for_writer,
)

ROW_COUNT = 500_000
# The parser's cache keeps a text from its second request, and serves the third.
REPEAT_COUNT = 3


@pytest.fixture(name="writer")
def create_writer(attach):
    return attach("writer", writer=True).execute(f"""
        CREATE TABLE items AS SELECT range AS id, (hash(range) % 1000)::INTEGER AS value,
            TIMESTAMP '2026-01-01' + to_seconds(range) AS time FROM range({ROW_COUNT});
        CHECKPOINT
    """)


@pytest.fixture
def reader(attach, writer):
    return attach("reader").execute("SET GLOBAL pailfs_disabled_reuse = 'partials'")


def get_counters(connection, lever):
    with connection.cursor() as other:
        other.execute("SET pailfs_reuse = false")
        counters = get_status(other)["reuse"][lever]
    return counters["hit_count"], counters["miss_count"]


def test_short_statement_wakes_no_worker(reader):
    hit_count, _ = get_counters(reader, "thread")

    def has_run_on_calling_thread():
        assert fetch_row(reader, "SELECT sum(id) FROM items WHERE id < 10") == (45,)
        return get_counters(reader, "thread")[0] > hit_count

    wait_until(has_run_on_calling_thread)


def test_long_statement_gets_workers_while_its_thread_is_inside_a_task(reader):
    thread_ids, has_two_threads = set(), threading.Event()

    def wait_for_second_thread(value):
        thread_ids.add(threading.get_ident())
        if len(thread_ids) > 1:
            has_two_threads.set()
        return has_two_threads.wait(60)

    reader.create_function("wait_for_second_thread", wait_for_second_thread, ["BIGINT"], "BOOLEAN")
    query = "SELECT bool_and(wait_for_second_thread(id)) FROM items WHERE id % 100000 = 1"
    # A first execution, and the read of a block, would wake the workers by themselves.
    has_two_threads.set()
    for _ in range(REPEAT_COUNT):
        fetch_row(reader, query)
    thread_ids.clear()
    has_two_threads.clear()
    assert fetch_row(reader, query) == (True,)


def test_ordered_result_of_a_short_parallel_scan_is_complete(reader):
    # An equality index would give the scan a single task.
    reader.execute("SET pailfs_disabled_reuse = 'equality'")
    for row_id in range(0, ROW_COUNT, 20_011):
        assert reader.execute("SELECT id FROM items WHERE id = ?", [row_id]).fetchall() == [
            (row_id,)
        ]


@pytest.mark.parametrize("lever", ["thread", "parsing"])
def test_other_databases_and_disabled_connections_are_left_alone(reader, lever):
    host, disabled = reader.cursor().execute("USE memory"), reader.cursor()
    host.execute("CREATE TABLE numbers AS FROM range(10)")
    disabled.execute("SET pailfs_reuse = false; USE db").fetchall()
    reader.execute("SELECT 1").fetchall()
    counters = get_counters(reader, lever)
    for _ in range(REPEAT_COUNT):
        assert fetch_row(host, "SELECT sum(range) FROM numbers") == (45,)
        assert fetch_row(disabled, "SELECT sum(id) FROM items WHERE id < 10") == (45,)
    assert get_counters(reader, lever) == counters


def describe_outcome(connection, query):
    try:
        return connection.execute(query).fetchall(), [item[0] for item in connection.description]
    except duckdb.Error as error:
        return str(error)


@pytest.mark.parametrize(
    ("query", "setting"),
    [
        ("SELECT 7 / 2", "integer_division = true"),
        ("SELECT 1 AS MixedCase", "preserve_identifier_case = false"),
        ("SELECT 'abc' ~ 'b'", "regex_match_operator_semantics = 'full'"),
        ("SELECT ((((((((((((1))))))))))))" + " + 1" * 12, "max_expression_depth = 10"),
    ],
)
def test_parsed_statement_depends_on_the_parsers_settings(reader, query, setting):
    hit_count, _ = get_counters(reader, "parsing")
    [default_outcome] = {str(describe_outcome(reader, query)) for _ in range(REPEAT_COUNT)}
    assert get_counters(reader, "parsing")[0] > hit_count
    expected = describe_outcome(duckdb.connect().execute(f"SET {setting}"), query)
    assert str(expected) != default_outcome
    reader.execute(f"SET {setting}")
    assert [describe_outcome(reader, query) for _ in range(REPEAT_COUNT)] == [expected] * 3


@pytest.mark.parametrize(
    "text",
    [
        "SET integer_division = true; SET VARIABLE half = 7 / 2; RESET integer_division",
        "SET VARIABLE half = 3; SELEKT",
        "SET VARIABLE half = 2; SET VARIABLE half = getvariable('half') + 1; SELECT missing",
    ],
)
def test_repeated_script_has_the_effect_and_the_error_of_stock_duckdb(reader, text):
    def run_script(connection):
        connection.execute("RESET VARIABLE half")
        return describe_outcome(connection, text), fetch_row(
            connection, "SELECT getvariable('half')"
        )

    expected = run_script(duckdb.connect())
    assert [run_script(reader) for _ in range(REPEAT_COUNT)] == [expected] * REPEAT_COUNT


@pytest.mark.parametrize(
    "text",
    [
        "SELECT count(*) FROM items WHERE value = 1{0} AND id BETWEEN {0}0 AND 9{0}00",
        "SELECT min(id) FROM items WHERE time > TIMESTAMP '2026-01-0{0}' AND id IN ({0}00000, 1)",
        "SELECT min(id) FROM items WHERE time > '2026-01-0{0}'::DATE::TIMESTAMP",
        "SELECT count(*) FROM (SELECT chr(48 + value % 9) || 'é' AS a FROM items) WHERE a = '{0}é'",
        "SET VARIABLE a = {0}; /* é */ SET VARIABLE b = 'x{0}'; SELECT $a, $b;",
        "SELECT count(*) FROM items WHERE time > '2026-13-0{0}'",
        "SELECT 1; SELECT count(*) FROM items WHERE id = {0} AND missing = {0}",
        "SELECT count(*) FROM items WHERE value < 2{0}47483648::INTEGER",
    ],
    ids=range(8),
)
def test_texts_that_differ_in_compared_literals_are_parsed_once(reader, writer, text):
    def check_texts(numbers):
        for query in map(text.format, numbers):
            assert describe_outcome(reader, query) == describe_outcome(writer, query)
            counters = get_counters(reader, "parsing")
        return counters

    _, miss_count = check_texts(range(REPEAT_COUNT))
    assert check_texts(range(REPEAT_COUNT, 10))[1] == miss_count


@pytest.mark.parametrize(
    "text",
    [
        "SELECT {0}, id AS a{0} FROM items WHERE id > {0} ORDER BY id LIMIT {0}",
        "SELECT (SELECT count(*) FROM items WHERE id < {0})",
        "SELECT count(*) FROM items WHERE id < {0}x1 OR id < {0}_0",
        "SELECT count(*) FROM items WHERE value > -{0} AND id < 1{0}.5 AND id > 1e{0}",
        "SELECT count(*) FROM items WHERE id < {0}order BY 1",
        "SELECT id FROM items WHERE id = '7.{0}'::DECIMAL(3, {0})",
        "SELECT count(*) FROM (SELECT chr(value % 9) AS a FROM items) WHERE a > E'\\{0}'",
        "SELECT count(*) FROM (SELECT value || '''' AS a FROM items) WHERE a > '{0}'''",
        "SELECT count(*) FROM (SELECT value || '' AS a FROM items) WHERE a > '{0}'\n'{0}'",
        """FROM (SELECT value % 2 AS a, id FROM items WHERE id < {0})
            PIVOT (sum(id) FOR a IN (0, 1))""",
        "SET VARIABLE a = (SELECT {0} WHERE 3 < {0}); SELECT $a",
    ],
    ids=range(11),
)
def test_other_differences_of_similar_texts_reach_the_parser(reader, writer, text):
    for query in map(text.format, [1, 1, 1, *range(10), 0, 0]):
        assert describe_outcome(reader, query) == describe_outcome(writer, query)


def test_statement_that_another_parser_can_take_is_not_kept(reader):
    reader.execute("SET allow_parser_override_extension = 'fallback'")
    counters = get_counters(reader, "parsing")
    for _ in range(REPEAT_COUNT):
        assert fetch_row(reader, "SELECT 17") == (17,)
    assert get_counters(reader, "parsing") == counters


def test_parsed_statement_takes_new_parameters(reader):
    for number in range(2 * REPEAT_COUNT):
        query = "SELECT id + $offset FROM items WHERE id = $id"
        assert reader.execute(query, {"id": number, "offset": 7}).fetchall() == [(number + 7,)]


EXTREME_QUERIES = [
    "SELECT max(time) FROM items",
    "SELECT min(time) FROM items",
    "SELECT min(id), max(id) FROM items",
    "SELECT max(value) FROM items",
    "SELECT max(time), min(id) FROM items",
    "SELECT max(id), count(*) FROM items",
    "SELECT max(id), count(id) FROM items",
    "SELECT max(id, 200000)[-1] FROM items",
    "SELECT max(-id) FROM items",
    "SELECT max(negated) FROM (SELECT -id AS negated FROM items)",
    "SELECT max(id) FROM items WHERE id < 1000",
    "SELECT max(id) FILTER (id < 1000) FROM items",
    "SELECT max(id) FROM (FROM items LIMIT 1000)",
    "SELECT max(id) FROM items GROUP BY id // 200000 ORDER BY ALL",
    "SELECT sum(top) FROM (SELECT max(id) AS top FROM items GROUP BY id)",
]


@pytest.mark.parametrize("disabled_reuse", ["partials", ""])
def test_extremes_after_updates_and_deletes(reader, writer, disabled_reuse):
    reader.execute(f"SET pailfs_disabled_reuse = '{disabled_reuse}'")
    reader.execute("PREPARE latest AS SELECT max(time) FROM items")
    for statement in [
        "UPDATE items SET value = 1 WHERE id = 200000",
        f"DELETE FROM items WHERE id < 140000 OR id > {ROW_COUNT - 130_000}",
        "UPDATE items SET time = 'infinity', id = -5 WHERE id = 250000",
        "CHECKPOINT",
        "UPDATE items SET time = '2020-01-01' WHERE id IN (-5, 370000)",
        "INSERT INTO items VALUES (NULL, NULL, NULL)",
        "DELETE FROM items",
    ]:
        writer.execute(statement)
        wait_for_writer(reader, writer)
        wrong_queries = [
            query
            for query in EXTREME_QUERIES
            if reader.execute(query).fetchall() != writer.execute(query).fetchall()
        ]
        assert not wrong_queries, f"after {statement}: {wrong_queries}"
        assert fetch_row(reader, "EXECUTE latest") == fetch_row(writer, EXTREME_QUERIES[0])


@pytest.mark.parametrize("aggregate", ["max(time)", "min(time)", "min(time), max(time)"])
def test_extreme_scans_only_the_ends_of_the_table(reader, writer, aggregate):
    writer.execute(f"DELETE FROM items WHERE id < 130000 OR id = {ROW_COUNT - 1}")
    wait_for_writer(reader, writer)
    hit_count, _ = get_counters(reader, "extremes")
    [(_, plan)] = reader.execute(
        f"EXPLAIN (ANALYZE, FORMAT json) SELECT {aggregate} FROM items"
    ).fetchall()
    assert get_counters(reader, "extremes")[0] == hit_count + 1
    [row_count] = re.findall(r'"total_rows_scanned": (\d+)', plan)
    assert int(row_count) < ROW_COUNT // 2


@pytest.mark.parametrize(
    "value",
    [
        "5",
        "TIMESTAMP '2026-01-01'",
        "'x'::INTEGER",
        "NULL",
        "(SELECT count(DISTINCT value) FROM items)",
    ],
)
def test_variable_gets_the_value_or_the_error_of_an_optimized_plan(reader, writer, value):
    script = f"SET VARIABLE v = {value}; SELECT getvariable('v'), typeof(getvariable('v'))"
    hit_count, _ = get_counters(reader, "plans")
    assert describe_outcome(reader, script) == describe_outcome(writer, script)
    assert get_counters(reader, "plans")[0] - hit_count == ("SELECT" not in value)


@pytest.mark.parametrize(
    "call",
    [
        "('db', 0, NULL)",
        "('db', 0, 60.5)",
        "('db', 0, -1)",
        "('db', 0)",
        "('db', 'zero', NULL)",
        "('db', 0, 'soon')",
        "('missing', 0, NULL)",
        "('db', 0, NULL) SELECT typeof(1)",
    ],
)
@pytest.mark.parametrize("is_in_transaction", [False, True])
def test_snapshot_binding_equals_the_table_function(reader, writer, call, is_in_transaction):
    def bind_snapshot(connection):
        connection.execute("USE db; BEGIN" if is_in_transaction else "USE db")
        try:
            outcome = connection.sql(f"FROM system.main.pailfs_bind_snapshot{call}").columns[0]
        except duckdb.Error as error:
            outcome = f"{type(error).__name__}:{str(error).splitlines()[0]}".replace(" ", "_")
        if is_in_transaction:
            connection.execute("SELECT 1; COMMIT")
        return outcome.split()[0]

    planned, direct = reader.cursor().execute("SET pailfs_reuse = false"), reader.cursor()
    assert bind_snapshot(direct) == bind_snapshot(planned)
    writer.execute("DELETE FROM items WHERE id = 0")
    wait_for_writer(reader, writer)
    query = "SELECT count(*) FROM items"
    assert fetch_row(direct, query) == fetch_row(planned, query)


def repeat_until_shortened(reader, query, parameters):
    """Runs `query` until its plan is that of a short statement."""
    hit_count, _ = get_counters(reader, "plans")

    def has_short_plan():
        reader.execute(query, parameters).fetchall()
        return get_counters(reader, "plans")[0] > hit_count

    wait_until(has_short_plan)


@pytest.mark.parametrize(
    ("query", "thread_count"),
    [
        ("FROM items WHERE value = 7 AND id < ? ORDER BY time DESC LIMIT 5", 4),
        (
            "SELECT avg(n), sum(n) FROM (SELECT count(*) n FROM items WHERE id < ? GROUP BY time)",
            2,
        ),
    ],
)
def test_plan_for_few_rows_is_right_for_many(reader, writer, query, thread_count):
    reader.execute(f"SET threads = {thread_count}")
    # Each execution is then planned, with the current prediction.
    reader.execute("SET GLOBAL pailfs_disabled_reuse = 'partials, templates'")
    repeat_until_shortened(reader, query, [3000])
    expected = writer.execute(query, [ROW_COUNT]).fetchall()
    assert reader.execute(query, [ROW_COUNT]).fetchall() == expected


def test_template_for_few_rows_is_right_for_many(reader, writer):
    query = "FROM items WHERE value = 7 AND id < ? ORDER BY time DESC LIMIT 5"
    reader.execute("SET threads = 4")
    expected = {end: writer.execute(query, [end]).fetchall() for end in (3000, ROW_COUNT)}
    is_last_plan_short = False

    def check_query(end):
        """Returns whether the plan came from a template, and was made for a short statement."""
        nonlocal is_last_plan_short
        template_hit_count, _ = get_counters(reader, "templates")
        short_plan_count, _ = get_counters(reader, "plans")
        assert reader.execute(query, [end]).fetchall() == expected[end]
        if get_counters(reader, "templates")[0] > template_hit_count:
            return is_last_plan_short
        is_last_plan_short = get_counters(reader, "plans")[0] > short_plan_count
        return False

    wait_until(lambda: any(check_query(3000) for _ in range(20)) and check_query(ROW_COUNT))


def test_statement_that_waits_without_cpu_time_stays_short(reader):
    reader.create_function("pause", lambda value: time.sleep(0.05) or value, ["BIGINT"], "BIGINT")
    reader.execute("SET threads = 2")
    repeat_until_shortened(
        reader, "SELECT max(pause(id)) FROM items WHERE id = ? GROUP BY time", [7]
    )


def test_template_that_was_planned_for_a_long_statement_is_replaced(reader):
    query = "FROM items WHERE value = 7 AND md5(repeat('x', {}) || id) > '' ORDER BY time LIMIT 5"
    # An execution that builds an equality index is long, and would suspend the template.
    for _ in range(20):
        reader.execute("FROM items WHERE value = 7").fetchall()
    # These predict a long statement, and use up the requests of their shape that get no template.
    for _ in range(4):
        reader.execute(query.format(50_000)).fetchall()
    repeat_until_shortened(reader, query.format(1), None)
