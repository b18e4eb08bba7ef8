"""`executemany` commits once, and leaves the rows, the result and the error of a local database."""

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
        result = connection.executemany(query, iter(parameters)).fetchall(), connection.description
    except duckdb.Error as error:
        result = type(error), str(error)
    return result, connection.execute(probe).fetchall()


@pytest.mark.parametrize(
    ("setup", "query", "parameters", "probe"),
    [
        (TABLE, INSERT, ROWS, 'FROM "my table"'),
        (TABLE, INSERT, DUPLICATE_ROWS, 'FROM "my table"'),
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
    ids=["plain", "duplicate", "returning", "transaction", "sequence", "timestamp", "function"],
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
