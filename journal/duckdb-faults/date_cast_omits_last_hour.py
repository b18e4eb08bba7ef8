# DuckDB 2.0.1: a filter on the date of a TIMESTAMPTZ omits the last hour of a day with 25 hours.
#
# It prunes by a bound that is 24 hours after midnight.
#
# Expected: 50
# Actual:   0
#
# Workaround: extension/cpp/patches/truncation_bounds.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        SET TimeZone = 'Europe/Berlin';
        CREATE TABLE events AS
        SELECT TIMESTAMPTZ '2024-10-27 23:10:00' + to_minutes(range) AS time FROM range(100);
        SELECT 1 FROM events WHERE time::DATE = '2024-10-27'
    """)
    print("expected:", 50)
    print("actual:  ", len(connection.fetchall()))
