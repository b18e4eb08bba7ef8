# DuckDB 2.0.1: an index lacks the rows that other connections commit while CREATE INDEX runs.
#
# The statement scans the table without a lock, and adds the index afterwards. A commit in between
# updates only the existing indexes, so a lookup by the new index never finds its rows.
#
# Expected: True, a lookup finds every inserted row
# Actual:   False
#
# Workaround: extension/cpp/writer/commit_exclusion.hpp
# Workaround: extension/cpp/writer/statement_preparation.hpp

from concurrent.futures import ThreadPoolExecutor

import duckdb

config: dict[str, str | bool | int | float | list[str]] = {
    "autoinstall_known_extensions": False,
    "threads": 2,
}
with duckdb.connect(config=config) as connection, ThreadPoolExecutor(1) as executor:
    connection.execute("CREATE TABLE items AS SELECT hash(range) AS id FROM range(2_000_000)")
    creation = executor.submit(connection.cursor().execute, "CREATE INDEX by_id ON items (id)")
    keys: list[int] = []
    while not creation.done():
        keys.append(len(keys) + 1)
        connection.execute(f"INSERT INTO items VALUES ({keys[-1]})").fetchall()
    creation.result()
    lookups = (connection.execute(f"FROM items WHERE id = {key}").fetchall() for key in keys)
    print("expected:", True)
    print("actual:  ", all(lookups))
