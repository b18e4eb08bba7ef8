# DuckDB 2.0.1: a format before v1.5.0 stores a GEOMETRY column without its coordinate system.
#
# Expected: ("GEOMETRY('OGC:CRS84')",)
# Actual:   ('GEOMETRY',)

import tempfile

import duckdb

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(config={"autoinstall_known_extensions": False}) as connection,
):
    query = "SELECT typeof(any_value(site)) FROM x.depots"
    connection.execute(f"""ATTACH '{directory}/x.duckdb' (STORAGE_VERSION 'v1.0.0');
        CREATE TABLE x.depots (site GEOMETRY('OGC:CRS84'))""")
    print("expected:", connection.execute(query).fetchone())
    connection.execute(f"DETACH x; ATTACH '{directory}/x.duckdb'")
    print("actual:  ", connection.execute(query).fetchone())
