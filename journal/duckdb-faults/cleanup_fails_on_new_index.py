# DuckDB 2.0.1: the cleanup of a DELETE invalidates the database if an index was created since.
#
# An older transaction defers that cleanup. It then removes the row's key from the deleted keys of
# every index, and the new index never had it there.
#
# Expected: committed
# Actual:   Failed to delete all rows from index
#
# Workaround: extension/cpp/writer/index_builds.hpp

import duckdb

config: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}
with duckdb.connect(config=config) as connection, connection.cursor() as migration:
    connection.execute("""
        CREATE TABLE items (id INTEGER PRIMARY KEY, value INTEGER);
        INSERT INTO items SELECT range, range FROM range(3)""")
    report = connection.cursor()
    report.execute("BEGIN; FROM items").fetchall()
    connection.execute("DELETE FROM items WHERE id = 0")
    migration.execute("""
        BEGIN; DELETE FROM items WHERE id = 1; CREATE INDEX by_value ON items (value); COMMIT""")
    print("expected: committed")
    try:
        report.execute("COMMIT")
        print("actual:   committed")
    except duckdb.Error as error:
        print("actual:  ", str(error)[str(error).find("Failed to delete") :].partition(".")[0])
