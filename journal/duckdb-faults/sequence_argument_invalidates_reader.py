# DuckDB 2.0.1: a `nextval` among the arguments of an EXECUTE invalidates a read-only instance.
#
# Expected: InvalidInputException
# Actual:   InternalException
#
# Workaround: extension/cpp/patches/replica_sequences.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    duckdb.connect(f"{directory}/db.duckdb").execute("CREATE SEQUENCE ids").close()
    connection = duckdb.connect(f"{directory}/db.duckdb", read_only=True)
    print("expected: InvalidInputException")
    try:
        connection.execute("PREPARE echo AS SELECT $1; EXECUTE echo(nextval('ids'))")
        print("actual:  ", connection.fetchall())
    except duckdb.Error as error:
        print("actual:  ", type(error).__name__)
