# DuckDB 2.0.1: a COMMIT that another thread executes reports an interrupt, and is saved.
#
# Another thread runs about one COMMIT in 200, so the script repeats it.
#
# Expected: no commit raises and is saved
# Actual:   one does
#
# Workaround: extension/cpp/patches/commit_statement.hpp
# Workaround: extension/cpp/writer/guarded_writer.hpp
# Workaround: extension/cpp/writer/statement_preparation.hpp

import tempfile
import threading
import time
from contextlib import suppress
from typing import Any

import duckdb


def is_saved_after_error(connection: duckdb.DuckDBPyConnection) -> bool:
    connection.execute("CREATE OR REPLACE TABLE items (id BIGINT)")
    connection.execute("BEGIN; INSERT INTO items FROM range(100_000)")
    timer = threading.Timer(0.001, connection.interrupt)
    timer.start()
    try:
        connection.execute("COMMIT")
    except duckdb.InterruptException:
        timer.join()
        with suppress(duckdb.TransactionException):
            connection.execute("ROLLBACK")
        return connection.execute("SELECT count(*) FROM items").fetchall() != [(0,)]
    timer.join()
    return False


config: dict[str, Any] = {"autoinstall_known_extensions": False, "threads": 8}
with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(f"{directory}/items.duckdb", config=config) as connection,
):
    deadline, has_fault = time.monotonic() + 200, False
    while not has_fault and time.monotonic() < deadline:
        has_fault = is_saved_after_error(connection)
    print("expected:", False)
    print("actual:  ", has_fault)
