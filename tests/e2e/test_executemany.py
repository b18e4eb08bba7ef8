"""`executemany` commits once, and leaves the rows, the result and the error of a local database."""

import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

import duckdb
import pytest

from pailfs.batching import _IMPLICIT_FUNCTION

ROWS = [(index, f"name {index}") for index in range(40)]
TABLE = 'CREATE TABLE "my table" (id INT PRIMARY KEY, name TEXT, flag BOOL DEFAULT true)'
INSERT = 'INSERT INTO "my table" (id, name) VALUES (?, ?)'
DUPLICATE_ROWS = [*ROWS[:5], ROWS[0], ROWS[5]]
NUMBERED_TABLE = "CREATE SEQUENCE s; " + TABLE.replace(
    "BOOL DEFAULT true", "INT DEFAULT nextval('s')"
)
INTERVAL_UNITS = [
    "MILLENNIUM",
    "CENTURY",
    "DECADE",
    "YEAR",
    "QUARTER",
    "MONTH",
    "WEEK",
    "DAY",
    "HOUR",
    "MINUTE",
    "SECOND",
    "MILLISECOND",
    "MICROSECOND",
]
IMPLICIT_CALLS = [
    "user, current_user, session_user, current_role, current_catalog, current_schema",
    "[1][1], [1][1:], 'a'[1], ARRAY[1], 1 IN [1], 'a' IN 'ab', [x FOR x IN [1] IF x > 0], (1, 2)",
    "{'a': 1}.a, {'a': 1}['a'], MAP {1: 2}[1], (MAP {'a': 2}).a, (1::UNION(a INT)).a",
    "('{}'::JSON).a, ('{}'::JSON)['a'], '{}' -> 'a', '{}' ->> 'a', ({'a': 1}::VARIANT).a",
    "'a' LIKE 'a', 'a' LIKE 'a' ESCAPE '!', 'a' NOT ILIKE 'a' ESCAPE '!', 'a' GLOB 'a'",
    "'a' SIMILAR TO 'a', 'a' ~ 'a', 'a' !~ 'a', 'a' ^@ 'a', 'a' || 'b', 2 ** 3 // 2, @1, 3!",
    "TIMESTAMP '2020-01-01' AT TIME ZONE 'UTC', NULL IS NULL, 1 BETWEEN 0 AND 2",
    *(f"INTERVAL 1 {unit}" for unit in INTERVAL_UNITS),
]


def run_case(connection, setup, query, parameters, probe):
    connection.execute(setup)
    try:
        connection.executemany(query, iter(parameters))
        result = connection.rowcount, connection.description, connection.fetchall()
    except duckdb.Error as error:
        result = type(error), str(error)
    return result, connection.execute(probe).fetchall(), connection.rowcount


@pytest.mark.parametrize(
    ("setup", "query", "parameters", "probe"),
    [
        (TABLE, INSERT, ROWS, 'FROM "my table"'),
        (TABLE, INSERT, DUPLICATE_ROWS, 'FROM "my table"'),
        (
            TABLE.replace("name TEXT", "name TEXT UNIQUE"),
            INSERT,
            [(1, "pailfs: value"), (2, "pailfs: value")],
            'FROM "my table"',
        ),
        (TABLE, f"{INSERT} RETURNING name", ROWS[:3], 'FROM "my table"'),
        (f"{TABLE}; BEGIN", INSERT, ROWS, 'ROLLBACK; FROM "my table"'),
        (NUMBERED_TABLE, INSERT, DUPLICATE_ROWS, 'FROM "my table"'),
        (
            TABLE.replace("BOOL DEFAULT true", "TIMESTAMPTZ DEFAULT current_timestamp"),
            INSERT,
            ROWS[:4],
            'SELECT count(DISTINCT flag) FROM "my table"',
        ),
        (
            TABLE,
            'INSERT INTO "my table" (id, name) VALUES (?, txid_current())',
            [(1,), (2,)],
            'SELECT count(DISTINCT name) FROM "my table"',
        ),
        (
            f"{TABLE}; {TABLE.replace('TABLE', 'TEMP TABLE')}",
            INSERT,
            ROWS,
            'FROM temp."my table"',
        ),
        (f"{TABLE}; CREATE SCHEMA s; USE s; {TABLE}", INSERT, ROWS, 'FROM s."my table"'),
        (
            "CREATE TABLE t (value DOUBLE); SET SESSION integer_division = true",
            "INSERT INTO t VALUES (?::INT / 2)",
            [(1,), (3,)],
            "FROM t",
        ),
        (
            "CREATE TABLE t (value TEXT); CREATE TYPE code AS TEXT; CREATE TEMP TYPE code AS INT",
            "INSERT INTO t VALUES (?::code)",
            [("01",), ("02",)],
            "FROM t",
        ),
        (
            "CREATE TABLE t (value TEXT)",
            r"INSERT INTO t VALUES (e'\'' || txid_current() || '' || $$'$$ || ?)",
            [("a",), ("a",)],
            "SELECT count(DISTINCT value) FROM t",
        ),
        (
            "SET VARIABLE tenant = 1; CREATE TABLE t (id INT CHECK (id = getvariable('tenant')))",
            "INSERT INTO t VALUES (?)",
            [(1,), (2,)],
            "FROM t",
        ),
        (
            "CREATE TABLE t (id INT CHECK (abs(id) < 5)); CREATE TEMP MACRO abs(x) AS x * 3",
            "INSERT INTO t VALUES (?)",
            [(1,), (2,)],
            "FROM t",
        ),
        (
            "CREATE MACRO \"get id\"() AS getvariable('id'); SET VARIABLE id = 7; CREATE SCHEMA s;"
            'CREATE TABLE s.t (id INT, other_id INT CHECK (other_id = "get id"()))',
            "INSERT INTO S.t VALUES (?, ?)",
            [(1, 7), (2, 8)],
            "FROM s.t",
        ),
        (
            "CREATE TABLE t (id INT); CREATE TABLE t$1 AS SELECT 1 AS id;"
            "CREATE TEMP TABLE t$1 (id INT)",
            "DELETE FROM t$1 WHERE id = ?",
            [(1,), (2,)],
            "DROP TABLE temp.t$1; FROM t$1",
        ),
        (
            "CREATE TABLE t (id INT, author TEXT DEFAULT current_user);"
            "CREATE TEMP MACRO current_user() AS 'alice'",
            "INSERT INTO t (id) VALUES (?)",
            [(1,), (2,)],
            "FROM t",
        ),
        *(
            (
                f"CREATE TABLE t (value TEXT); SET VARIABLE tag = 'a'; CREATE {macro}",
                f"INSERT INTO t VALUES ({value})",
                [("1",), ("2",)],
                "FROM t",
            )
            for macro, value in [
                ("TEMP MACRO \"||\"(a, b) AS 'macro'", "? || '!'"),
                ("TEMP MACRO \"~~\"(a, b) AS 'macro'", "? LIKE '1'"),
                ("MACRO \"||\"(a, b) AS getvariable('tag')", "? || '!'"),
                ("MACRO \"<~>\"(a, b) AS getvariable('tag')", "? <~> '!'"),
            ]
        ),
    ],
    ids=[
        "plain",
        "duplicate",
        "prefix",
        "returning",
        "transaction",
        "sequence",
        "timestamp",
        "function",
        "temporary table",
        "search path",
        "session setting",
        "temporary type",
        "function between literals",
        "check on a variable",
        "check with a temporary macro",
        "check with a stored macro",
        "name with a dollar sign",
        "temporary macro without parentheses",
        "temporary operator",
        "temporary operator of a keyword",
        "stored operator",
        "new operator",
    ],
)
def test_outcome_is_that_of_a_local_database(open_writer, setup, query, parameters, probe):
    case = setup, query, parameters, probe
    assert run_case(open_writer(), *case) == run_case(duckdb.connect(), *case)


def test_rows_before_a_collated_duplicate_are_saved(open_writer):
    writer = open_writer().execute("CREATE TABLE users (name TEXT COLLATE nocase PRIMARY KEY)")
    with pytest.raises(duckdb.Error, match="Duplicate key"):
        writer.executemany("INSERT INTO users VALUES (?)", [["ann"], ["bob"], ["Ann"], ["eve"]])
    assert writer.execute("FROM users ORDER BY ALL").fetchall() == [("ann",), ("bob",)]


def test_plain_statements_share_one_commit(open_writer):
    writer = open_writer().execute(TABLE)
    update = "UPDATE \"my table\" SET name = $2 || '!' WHERE id = $1"
    for query in (INSERT, update):
        version = writer.version
        writer.cursor().executemany(query, ROWS)
        # A flush of the index can take a version of its own.
        assert 1 <= writer.version - version < len(ROWS) // 4


def test_failed_batch_rolls_back_no_statement_of_another_thread(open_writer):
    writer = open_writer().execute(f"{TABLE}; CREATE TABLE other (id INT)")
    update = 'UPDATE "my table" SET id = ? WHERE name = ?'
    writer.execute(INSERT, (0, "present"))

    def run_failing_batches():
        for _ in range(10):
            with pytest.raises(duckdb.ConstraintException):
                writer.executemany(update, [(1, "absent")] * 50 + [(None, "present")])

    with ThreadPoolExecutor() as pool:
        batches, insert_count = pool.submit(run_failing_batches), 0
        while not batches.done():
            writer.execute("INSERT INTO other VALUES (1)")
            insert_count += 1
        batches.result()
    assert writer.execute("SELECT count(*) FROM other").fetchall() == [(insert_count,)]


@pytest.mark.parametrize(
    ("setup", "query"),
    [
        ("(id INT, current_location TEXT)", "(id, current_location) VALUES (?, ?)"),
        ('(id INT, "from" TEXT)', '(id, "from") VALUES (?, ?)'),
        ("(id DECIMAL(10, 2), name TEXT)", "VALUES (?::DECIMAL(10, 2), CAST(? AS VARCHAR(9)))"),
        ("(id INT, name TEXT)", "VALUES (?, ? || ' sent from depot (north); -- it''s late');"),
        ("(id INT, name TEXT CHECK (length(name) > 0))", "VALUES (?, ?)"),
        ("(id INT, name TEXT, note TEXT DEFAULT 'from depot')", "(id, name) VALUES (?, ?)"),
        (
            "(id INT, name TEXT, tags INT[] DEFAULT [], n AS (len(name)))",
            "(id, name) VALUES (?, ?)",
        ),
        (
            "(id INT, name TEXT); CREATE SCHEMA s; CREATE TABLE s.t (day DATE DEFAULT today())",
            "VALUES (?, ?)",
        ),
        ("(id INT, name TEXT); CREATE TEMP MACRO get_id() AS 1", "VALUES (? + 1, ?)"),
        (
            "(id INT, name TEXT); CREATE MACRO age(day) AS today() - day;"
            "CREATE TEMP MACRO split(text) AS text; CREATE MACRO to_date(text) AS text::DATE",
            "VALUES (? + 1, ?)",
        ),
        ("(id INT, name TEXT); USE main; SET SESSION integer_division = true", "VALUES (?, ?)"),
    ],
)
def test_names_constants_and_settings_do_not_split_a_batch(open_writer, setup, query):
    writer = open_writer().execute(f"CREATE TABLE t {setup}")
    version = writer.version
    assert writer.executemany(f"INSERT INTO t {query}", ROWS).rowcount == len(ROWS)
    assert 1 <= writer.version - version < len(ROWS) // 4


def test_syntax_calls_only_the_macros_that_split_a_batch():
    connection = duckdb.connect()
    names = connection.execute(
        "SELECT DISTINCT function_name FROM duckdb_functions() "
        "WHERE function_type IN ('scalar', 'macro') AND NOT regexp_full_match(function_name, ?)",
        [_IMPLICIT_FUNCTION],
    ).fetchall()
    # No call matches these parameters.
    for (name,) in names:
        connection.execute(f'CREATE MACRO "{name}"(a, b, c, d, e, f, g) AS 0')
    connection.execute(f"SELECT {', '.join(IMPLICIT_CALLS)}")


def test_batch_is_planned_without_the_macros_of_the_user(open_writer):
    writer = open_writer().execute("CREATE TABLE t (id INT CHECK (abs(id) >= 0), name TEXT)")
    query = "SELECT DISTINCT function_name, function_type LIKE 'table%' FROM duckdb_functions()"
    # No call matches these parameters.
    statements = [
        f'CREATE TEMP MACRO IF NOT EXISTS "{name}"(a, b, c, d, e, f, g) AS '
        + ("TABLE SELECT 0" if is_table else "0")
        for name, is_table in sorted(writer.execute(query).fetchall())
        if name != "abs"
    ]
    writer.execute("; ".join(statements))
    writer.executemany("INSERT INTO t VALUES (?, ?)", ROWS)
    assert writer.execute("FROM t ORDER BY id").fetchall() == ROWS


@pytest.mark.parametrize(
    "query",
    [
        "UPDATE t SET id = id + 10, value = rowid WHERE id = ?",
        'UPDATE t SET id = id + 10, value = t."ROWID" WHERE id = ?',
    ],
)
def test_stored_row_id_is_that_of_a_committed_row(open_writer, query):
    setup = "CREATE TABLE t (id INT PRIMARY KEY, value BIGINT); INSERT INTO t VALUES (1, 0)"
    case = setup, query, [[1], [11]], "FROM t"
    assert run_case(open_writer(), *case) == run_case(duckdb.connect(), *case)


@pytest.mark.parametrize("condition", ["rowid = ?", 't."ROWID" = $1;', "id = 2 OR rowid = ?"])
def test_filter_on_a_row_id_finds_a_row_that_the_batch_has_moved(open_writer, condition):
    setup = "CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (1), (2)"
    case = setup, f"UPDATE t SET id = id + 10 WHERE {condition}", [[0], [2]], "FROM t ORDER BY id"
    assert run_case(open_writer(), *case) == run_case(duckdb.connect(), *case)


@pytest.mark.parametrize("statement", ["DELETE FROM t", "UPDATE t SET range = NULL"])
def test_filter_on_a_row_id_does_not_split_a_batch(open_writer, statement):
    writer = open_writer().execute("CREATE TABLE t AS FROM range(40)")
    version = writer.version
    writer.executemany(f"{statement} WHERE rowid = ?", [[index] for index in range(1, 40)])
    assert writer.execute("FROM t WHERE range IS NOT NULL").fetchall() == [(0,)]
    assert 1 <= writer.version - version < 10


def test_long_non_ascii_name_causes_no_exponential_backtracking(open_writer):
    name = "\N{CYRILLIC SMALL LETTER YA}" * 60
    setup = f"CREATE TABLE {name} AS SELECT range AS {name} FROM range(3)"
    case = setup, f"UPDATE {name} SET {name} = 9 WHERE {name} = ?", [[0], [1]], f"FROM {name}"
    assert run_case(open_writer(), *case) == run_case(duckdb.connect(), *case)


def test_macro_named_lower_does_not_hide_a_check(open_writer):
    setup = """CREATE MACRO lower(bounds) AS bounds[1]; SET VARIABLE max_id = 1;
        CREATE TABLE items (id INT CHECK (id <= getvariable('max_id')))"""
    case = setup, "INSERT INTO items VALUES (?)", [[1], [2]], "FROM items"
    assert run_case(open_writer(), *case) == run_case(duckdb.connect(), *case)


def test_qualified_table_and_keyword_parameters_do_not_split_a_batch(open_writer):
    writer = open_writer().execute("CREATE TABLE t (id INT, created_at TIMESTAMPTZ DEFAULT now())")
    writer.execute("CREATE SCHEMA staging; CREATE TABLE staging.t (id INT, name TEXT)")
    version, rows = writer.version, [{"from": row_id, "table": name} for row_id, name in ROWS]
    writer.executemany("INSERT INTO staging.t VALUES ($from, $table)", rows)
    assert writer.execute("FROM staging.t ORDER BY id").fetchall() == ROWS
    assert 1 <= writer.version - version < len(ROWS) // 4


@pytest.mark.parametrize(
    "settings",
    [
        "SET operator_memory_limit = '100MB'; SET max_streaming_buffer_size = '123MB'",
        "SET enable_profiling = 'json'; SET profiling_output = '{}/profile.json'",
    ],
    ids=["rounded_sizes", "dependent_settings"],
)
def test_settings_that_are_hard_to_copy_do_not_split_a_batch(open_writer, tmp_path, settings):
    writer = open_writer().execute(f"{TABLE}; {settings.format(tmp_path)}")
    version = writer.version
    assert writer.executemany(INSERT, ROWS).rowcount == len(ROWS)
    assert 1 <= writer.version - version < len(ROWS) // 4


class RowWithCallback(list):
    """Runs `callback` once, while `executemany` is between two rows, as a signal handler can."""

    def __init__(self, values, callback):
        super().__init__(values)
        self.callbacks = [callback]

    def __iter__(self):
        while self.callbacks:
            self.callbacks.pop()()
        return super().__iter__()


@pytest.mark.parametrize("route", ["writer", "duckdb_connection", "relation"])
def test_failed_batch_keeps_an_insert_that_returned_during_it(open_writer, route):
    writer = open_writer().execute(f"{TABLE}; CREATE TABLE other (id INT)")
    relation = writer.table("other")
    insert_row = {
        "writer": lambda: writer.execute("INSERT INTO other VALUES (1)"),
        "duckdb_connection": lambda: writer.duckdb_connection.sql("INSERT INTO other VALUES (1)"),
        "relation": lambda: relation.insert([1]),
    }[route]
    with pytest.raises(duckdb.ConstraintException):
        writer.executemany(INSERT, [ROWS[0], RowWithCallback(ROWS[1], insert_row), ROWS[0]])
    assert open_writer().execute("FROM other").fetchall() == [(1,)]


def test_batches_beside_a_relation_of_another_thread_are_saved(open_writer):
    def retry_while_busy(function, *arguments):
        while True:
            with suppress(duckdb.ResourceInUseException):
                return function(*arguments)
            time.sleep(0.001)

    def insert_batches():
        for index in range(100):
            retry_while_busy(writer.executemany, "INSERT INTO t VALUES (?)", [[index]] * 2)

    writer = open_writer().execute("CREATE TABLE t (id INT)")
    relation = writer.sql("SELECT count(*) FROM t, range(2000) WHERE hash(id + range) = 0")
    with ThreadPoolExecutor() as pool:
        batches = pool.submit(insert_batches)
        while not batches.done():
            retry_while_busy(relation.fetchall)
            time.sleep(0.05)
        batches.result()
    assert open_writer().execute("SELECT count(*), count(DISTINCT id) FROM t").fetchone() == (
        200,
        100,
    )


@pytest.mark.parametrize(
    "settings",
    ["", "SET wal_autocheckpoint_entries = 1; SET debug_checkpoint_sleep_ms = 1000"],
    ids=["wal", "background_checkpoint"],
)
def test_sigint_during_the_commit_does_not_fail_a_saved_batch(store, start_python, settings):
    process = start_python(f"""
        import signal, time, pailfs
        signal.signal(signal.SIGINT, signal.default_int_handler)
        writer = pailfs.open_writer(url).execute("CREATE TABLE t (id INT); {settings}")
        print("ready")
        input()
        try:
            writer.executemany("INSERT INTO t VALUES (?)", [[1], [2]])
            print("saved")
            time.sleep(600)
        except BaseException as error:
            print(repr(error))
    """)
    assert process.read_line() == "ready"
    with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
        process.send_line()
        rule.wait_until_triggered()
        process.send_signal(signal.SIGINT)
    # A commit that the store has blocked for 1 s is ended, and its error says so.
    if "unknown" not in (line := process.read_line()):
        assert (line, process.read_line()) == ("saved", "KeyboardInterrupt()")


def test_interrupt_rolls_back_a_batch(open_writer):
    writer = open_writer().execute("CREATE TABLE t (id INT)")
    with ThreadPoolExecutor() as pool:
        has_started = threading.Event()
        rows = [[0], RowWithCallback([1], has_started.set), *[[2]] * 1_000_000]
        batch = pool.submit(writer.executemany, "INSERT INTO t VALUES (?)", rows)
        assert has_started.wait(60)
        while not batch.done():
            writer.interrupt()
        assert isinstance(batch.exception(), duckdb.InterruptException)
    writer.execute("INSERT INTO t VALUES (3)")
    assert open_writer().execute("FROM t").fetchall() == [(3,)]


@pytest.mark.parametrize(
    "start_result",
    [
        lambda connection: connection.execute("SELECT 1").fetchone(),
        lambda connection: connection.execute("FROM range(10_000_000)").fetchmany(10),
        lambda connection: connection.execute("BEGIN; SELECT 1"),
        lambda connection: connection.execute(f"{INSERT} RETURNING id", (-1, "unfetched")),
        lambda connection: connection.execute("FROM range(10_000_000)").to_arrow_reader(),
        lambda connection: connection.sql("FROM range(10_000_000)").to_arrow_reader(),
    ],
    ids=["fetchone", "fetchmany", "transaction", "returning", "stream", "relation stream"],
)
def test_unfinished_result_has_the_effect_that_it_has_locally(open_writer, start_result):
    def run_batch(connection):
        _result = start_result(connection.execute(TABLE))
        try:
            return connection.executemany(INSERT, ROWS).execute('FROM "my table"').fetchall()
        except duckdb.Error as error:
            return type(error)

    assert run_batch(open_writer()) == run_batch(duckdb.connect())
