# DuckDB 2.0.1: `row_number()` over a system sample also counts the rows outside it.
#
# Expected: the highest number is the sample's row count, 241664
# Actual:   886784
#
# Workaround: extension/cpp/patches/sampled_row_numbers.hpp

import duckdb

connection = duckdb.connect(config={"autoinstall_known_extensions": False})
[(row_count, highest_number)] = connection.execute("""
    CREATE TABLE items AS FROM range(1000000);
    SELECT count(*), max(number)
    FROM (SELECT row_number() OVER () AS number FROM items TABLESAMPLE 20% (system, 1))
""").fetchall()
print("expected:", row_count)
print("actual:  ", highest_number)
