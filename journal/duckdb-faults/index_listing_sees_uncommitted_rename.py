# DuckDB 2.0.1: duckdb_indexes() fails while another transaction renames an indexed table.
#
# Expected: [('items',)]
# Actual:   CatalogException
#
# Workaround: extension/cpp/patches/index_listing.hpp

import duckdb

QUERY = "SELECT table_name FROM duckdb_indexes()"

connection = duckdb.connect(config={"autoinstall_known_extensions": False})
connection.execute("CREATE TABLE items (id INT); CREATE INDEX ids ON items (id)")
print("expected:", connection.execute(QUERY).fetchall())
connection.execute("BEGIN; DROP INDEX ids; ALTER TABLE items RENAME TO renamed")
try:
    print("actual:  ", connection.cursor().execute(QUERY).fetchall())
except duckdb.Error as error:
    print("actual:  ", type(error).__name__)
