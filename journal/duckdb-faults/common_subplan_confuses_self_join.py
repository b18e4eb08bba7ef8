# DuckDB 2.0.1: a query that uses a self-join twice gets the columns of the other table alias.
#
# The optimizer `common_subplan` gives two equal scans one canonical table index.
#
# Expected: [(1, 200), (2, 300)]
# Actual:   [(2, 100), (3, 200)]
#
# Workaround: extension/cpp/patches/wrong_expressions.hpp

import duckdb

with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
    connection.execute("""
        CREATE TABLE employees (id INT, manager_id INT, salary INT, bonus INT);
        INSERT INTO employees VALUES (1, 2, 100, 10), (2, 3, 200, 20), (3, 3, 300, 30);
        CREATE VIEW reports AS SELECT e.id, e.salary, e.bonus, m.salary AS manager_salary
        FROM employees e JOIN employees m ON e.manager_id = m.id
    """)
    query = "SELECT id, manager_salary FROM reports UNION ALL SELECT salary, bonus FROM reports"
    actual = set(connection.execute(query).fetchall())
    connection.execute("SET disabled_optimizers = 'common_subplan'")
    expected = set(connection.execute(query).fetchall())
    print("expected:", sorted(expected - actual))
    print("actual:  ", sorted(actual - expected))
