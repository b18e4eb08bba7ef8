# DuckDB 2.0.1: an UPDATE stores a value for which a generated column fails.
#
# Expected: [('1',)]
# Actual:   [('x',)]
#
# Workaround: extension/cpp/patches/generated_columns.hpp

import tempfile
from contextlib import suppress

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE codes (code TEXT, number INT AS (code::INT));
        INSERT INTO codes VALUES ('1')
    """)
    with suppress(duckdb.ConstraintException):
        connection.execute("UPDATE codes SET code = 'x'")
    query = "SELECT code FROM codes"
    print("expected:", [("1",)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
