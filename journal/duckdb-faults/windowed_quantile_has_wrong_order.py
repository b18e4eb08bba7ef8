# DuckDB 2.0.1: a windowed quantile can use another order than its aggregate.
#
# In a short frame, 1 day exceeds 30 hours. In a long one, a quantile loses its sign.
#
# Expected: ('30:00:00', 199)
# Actual:   ('40:00:00', 99)
#
# Workaround: extension/cpp/patches/windowed_quantiles.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE trips (id INT, transit INTERVAL);
        INSERT INTO trips VALUES (1, '1 day'), (2, '30 hours'), (3, '40 hours');
        SELECT (
            SELECT median(transit) OVER (ORDER BY id ROWS 2 PRECEDING)::TEXT
            FROM trips ORDER BY id DESC LIMIT 1
        ), (
            SELECT quantile_disc(range, -0.001) OVER (ORDER BY range ROWS 100 PRECEDING)
            FROM range(200) ORDER BY range DESC LIMIT 1
        )
    """)
    print("expected:", ("30:00:00", 199))
    print("actual:  ", connection.fetchone())
