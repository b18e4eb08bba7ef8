# DuckDB 2.0.1: several functions compare the fields of intervals, unlike `=` and `<`.
#
# They take 1 day for longer than 30 hours, and for another value than 24 hours.
#
# Expected: ('30:00:00', 2, 1)
# Actual:   ('1 day', 3, 0)
#
# Workaround: extension/cpp/patches/interval_functions.hpp
# Workaround: extension/cpp/patches/keyed_aggregates.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE events (transit INTERVAL);
        INSERT INTO events VALUES ('30 hours'), ('1 day'), ('24 hours');
        SELECT max(transit, 2)[1]::TEXT, len(list_distinct(list(transit))),
            len(list_intersect(list(transit), [INTERVAL '1 day 6 hours']))
        FROM events
    """)
    print("expected:", ("30:00:00", 2, 1))
    print("actual:  ", connection.fetchone())
