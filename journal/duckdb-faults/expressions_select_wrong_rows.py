# DuckDB 2.0.1: four expressions are simplified or evaluated wrongly.
#
# Each filter matches one of the two rows. The workaround's header lists the causes.
#
# Expected: [1, 1, 1, 1]
# Actual:   [0, 0, 2, 0]
#
# Workaround: extension/cpp/patches/truncation_bounds.hpp
# Workaround: extension/cpp/patches/unplanned_subqueries.hpp
# Workaround: extension/cpp/patches/wrong_expressions.hpp

import duckdb

FILTERS = [
    "extract(year FROM time) = 2024",
    "date_trunc('hour', day) = TIMESTAMP '2024-01-01'",
    "TRY_CAST(code AS INT) IS DISTINCT FROM NULL",
    "greatest(transit, INTERVAL 1 DAY)::TEXT = '30:00:00'",
]

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    events = connection.execute("""
        CREATE TABLE events (time TIMESTAMP_NS, day DATE, code ENUM ('n/a', '1'), transit INTERVAL);
        INSERT INTO events VALUES
            ('2024-01-01', '2024-01-01', '1', '30 hours'),
            ('2025-01-01', '2025-01-01', 'n/a', '1 hour')
    """).table("events")
    print("expected:", [1] * len(FILTERS))
    print("actual:  ", [len(events.filter(condition).fetchall()) for condition in FILTERS])
