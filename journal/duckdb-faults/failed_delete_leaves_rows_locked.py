# DuckDB 2.0.1: after a DELETE has run out of memory, some of its rows can never be deleted.
#
# Expected: [(19800000,)]
# Actual:   TransactionContext Error: Conflict on tuple deletion!
#
# Workaround: extension/cpp/patches/failed_deletes.hpp

import contextlib
import tempfile
from typing import Any

import duckdb

CONFIG: dict[str, Any] = {"autoinstall_known_extensions": False, "threads": 1}
DELETE = "DELETE FROM items WHERE id % 100 <> 0"

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(f"{directory}/x.duckdb", config=CONFIG) as connection,
):
    connection.execute("CREATE TABLE items AS FROM range(20_000_000) AS ids(id); CHECKPOINT")
    connection.execute("SET temp_directory = ''")
    for kilobytes in range(8000, 12_000, 200):
        connection.execute(f"SET memory_limit = '{kilobytes}KB'; BEGIN")
        with contextlib.suppress(duckdb.Error):
            connection.execute(DELETE)
        connection.execute("ROLLBACK")
    print("expected:", [(19_800_000,)])
    try:
        print("actual:  ", connection.execute(f"SET memory_limit = '1GB'; {DELETE}").fetchall())
    except duckdb.Error as error:
        print("actual:  ", error)
