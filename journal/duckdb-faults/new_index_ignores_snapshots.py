# DuckDB 2.0.1: an index that is created beside an older transaction gives wrong results.
#
# - The index gets the rows of the oldest snapshot. A row that was deleted since keeps its key for
#   ever, so a unique index refuses that key.
# - The older transaction uses the index on its own version of the column, and misses a row.
#
# Expected: [(1,)] [(1,)]
# Actual:   ConstraintException []
#
# Workaround: extension/cpp/writer/index_builds.hpp
# Workaround: extension/cpp/writer/index_build_scan.hpp

import duckdb

config: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}
with duckdb.connect(config=config) as connection, connection.cursor() as report:
    connection.execute("CREATE TABLE items AS SELECT range AS id, range AS value FROM range(3)")
    report.execute("BEGIN; FROM items").fetchall()
    connection.execute("""
        DELETE FROM items WHERE id = 0; ALTER TABLE items ALTER value TYPE BIGINT USING value + 10;
        CREATE UNIQUE INDEX by_id ON items (id); CREATE INDEX by_value ON items (value)""")
    rows = report.execute("SELECT id FROM items WHERE value = 1").fetchall()
    report.execute("COMMIT")
    print("expected:", [(1,)], [(1,)])
    try:
        print("actual:  ", connection.execute("INSERT INTO items VALUES (0, 0)").fetchall(), rows)
    except duckdb.Error as error:
        print("actual:  ", type(error).__name__, rows)
