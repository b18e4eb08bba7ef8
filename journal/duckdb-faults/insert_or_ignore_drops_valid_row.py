# DuckDB 2.0.1: INSERT OR IGNORE drops a row that shares a key only with an ignored one.
#
# Expected: [(200,)]
# Actual:   fewer
#
# Workaround: extension/cpp/patches/ignored_conflicts.hpp

import tempfile

import duckdb

with tempfile.TemporaryDirectory() as directory:
    connection = duckdb.connect(
        f"{directory}/x.duckdb", config={"autoinstall_known_extensions": False, "threads": 1}
    )
    connection.execute("""
        CREATE TABLE users (id INT PRIMARY KEY, code INT UNIQUE);
        INSERT INTO users SELECT range, -range FROM range(0, 400, 4);
        INSERT OR IGNORE INTO users SELECT range, 1 + range // 4 FROM range(0, 400, 2)
    """)
    query = "SELECT count(*) FROM users"
    print("expected:", [(200,)])
    print("actual:  ", connection.execute(query).fetchall())
    connection.close()
