# DuckDB 2.0.1: a semi join on one inequality fails in the second iteration of a recursive CTE.
#
# Expected: 108
# Actual:   InternalException
#
# Workaround: extension/cpp/patches/recursive_joins.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    print("expected:", 108)
    try:
        connection.execute("""
            CREATE TABLE limits AS SELECT range::INT AS depth FROM range(30);
            WITH RECURSIVE steps AS (
                FROM limits UNION ALL SELECT s.depth + 1
                FROM steps s SEMI JOIN limits l ON s.depth < l.depth WHERE s.depth < 12
            ) SELECT count(*) FROM steps
        """)
        print("actual:  ", connection.fetchall()[0][0])
    except (duckdb.InternalException, duckdb.FatalException) as error:
        print("actual:  ", type(error).__name__)
