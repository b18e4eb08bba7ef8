# DuckDB 2.0.1: a filter on the time of day of a timestamp selects other rows.
#
# The optimizer takes the times of the column's minimum and maximum for bounds.
#
# Expected: 7
# Actual:   25
#
# Workaround: extension/cpp/patches/wrong_statistics.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE events AS FROM range(25)
        SELECT (TIMESTAMP '2024-06-01 01:00' + to_hours(range))::TIMESTAMP_NS AS time;
        SELECT 1 FROM events WHERE time::TIME_NS < '06:00:00'
    """)
    print("expected:", 7)
    print("actual:  ", len(connection.fetchall()))
