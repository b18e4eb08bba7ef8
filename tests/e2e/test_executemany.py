"""`executemany` commits once, and leaves the rows, the result and the error of a local database."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

ROWS = [(index, f"name {index}") for index in range(40)]
TABLE = 'CREATE TABLE "my table" (id INT PRIMARY KEY, name TEXT, flag BOOL DEFAULT true)'
INSERT = 'INSERT INTO "my table" (id, name) VALUES (?, ?)'
DUPLICATE_ROWS = [*ROWS[:5], ROWS[0], ROWS[5]]
NUMBERED_TABLE = "CREATE SEQUENCE s; " + TABLE.replace(
    "BOOL DEFAULT true", "INT DEFAULT nextval('s')"
)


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
    ],
)
def test_outcome_is_that_of_a_local_database(open_writer, setup, query, parameters, probe):
    case = setup, query, parameters, probe
    assert run_case(open_writer(), *case) == run_case(duckdb.connect(), *case)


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
