# DuckDB 2.0.1: a filter on a function of the local time misses a row in the repeated hour.
#
# The optimizer evaluates the function only for the column's minimum and maximum.
#
# Expected: 1
# Actual:   0
#
# Workaround: extension/cpp/patches/local_time_bounds.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        SET TimeZone = 'Europe/Berlin';
        CREATE TABLE events AS
        SELECT TIMESTAMPTZ '2024-10-27 01:00:00+00' + to_minutes(unnest([-50, -1, 1])) AS time;
        SELECT 1 FROM events WHERE date_sub('day', time, '2024-10-29 02:30') = 1
    """)
    print("expected:", 1)
    print("actual:  ", len(connection.fetchall()))
