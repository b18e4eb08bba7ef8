# DuckDB 2.0.1: ASOF FULL JOIN omits right rows whose key the left side lacks.
#
# It can also wait forever, above all with more threads.
#
# Expected: True
# Actual:   False
#
# Workaround: extension/cpp/patches/asof_joins.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1}) as connection:
    connection.execute("""
        CREATE TABLE trades AS SELECT range % 3 AS symbol, range AS time FROM range(300000);
        CREATE TABLE quotes AS SELECT range % 1000 AS symbol, range AS time FROM range(300000);
        SELECT count(DISTINCT quotes.time) FROM trades ASOF FULL JOIN quotes USING (symbol, time)
    """)
    print("expected:", True)
    print("actual:  ", connection.fetchall() == [(300_000,)])
