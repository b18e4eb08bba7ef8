# DuckDB 2.0.1: ALTER TYPE fails for the value of a deleted row.
#
# Expected: [(1,)]
# Actual:   [('01',)]
#
# Workaround: extension/cpp/patches/deleted_values.hpp

import tempfile
from contextlib import suppress

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE codes AS SELECT unnest(['01', 'x']) AS id; DELETE FROM codes WHERE id = 'x'
    """)
    with suppress(duckdb.ConversionException):
        connection.execute("ALTER TABLE codes ALTER id TYPE INT")
    query = "FROM codes"
    print("expected:", [(1,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
