# DuckDB 2.0.1: catalog functions depend on another connection's uncommitted or temporary objects.
#
# Expected: [[(0,)], [(1,)]]
# Actual:   [[(1,)], 'CatalogException']
#
# Workaround: extension/cpp/patches/catalog_functions.hpp

import duckdb

QUERIES = ["SELECT index_count FROM duckdb_tables()", "SELECT count(*) FROM duckdb_constraints()"]


def run_query(query: str) -> object:
    try:
        return connection.cursor().execute(query).fetchall()
    except duckdb.Error as error:
        return type(error).__name__


connection = duckdb.connect(config={"autoinstall_known_extensions": False})
connection.execute("""
    CREATE TEMPORARY MACRO is_valid(id) AS id > 0; CREATE TABLE items (id INT CHECK (is_valid(id)));
    BEGIN; CREATE INDEX by_id ON items (id)
""")
print("expected:", [[(0,)], [(1,)]])
print("actual:  ", [run_query(query) for query in QUERIES])
