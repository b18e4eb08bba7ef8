# DuckDB 2.0.1: in a format before v2.0.0, a reopened view binds its named arguments by position.
#
# Expected: [(7,)]
# Actual:   [(-7,)]
#
# Workaround: extension/cpp/writer/stored_definitions.hpp

import tempfile

import duckdb

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(config={"autoinstall_known_extensions": False}) as connection,
):
    attach = f"ATTACH '{directory}/x.duckdb' (STORAGE_VERSION 'v1.0.0')"
    connection.execute(f"""
        {attach}; CREATE VIEW x.days AS
        SELECT date_diff('day', enddate := DATE '2027-01-09', startdate := DATE '2027-01-02')
    """)
    print("expected:", connection.execute("FROM x.days").fetchall())
    print("actual:  ", connection.execute(f"DETACH x; {attach}; FROM x.days").fetchall())
