# DuckDB 2.0.1: a sum over an outer join is assumed to be 0 if statistics prove one side empty.
#
# Expected: [(21,)]
# Actual:   []
#
# Workaround: extension/cpp/patches/wrong_statistics.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE orders AS FROM (VALUES (1, 5), (1, 7), (2, 9), (3, 0)) rows (id, amount);
        CREATE TABLE claims AS FROM (VALUES (1, 2), (8, 3)) rows (order_id, priority)
    """)
    query = "SELECT sum(amount) FROM orders LEFT JOIN claims ON id = order_id AND priority > 9"
    print("expected:", connection.execute(query).fetchall())
    print("actual:  ", connection.execute(f"{query} HAVING sum(amount) > 1").fetchall())
