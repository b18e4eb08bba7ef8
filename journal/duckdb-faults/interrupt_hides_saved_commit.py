# DuckDB 2.0.1: a COMMIT that another thread executes reports an interrupt, and is saved.
#
# The thread that runs a COMMIT and its duration vary, so the script repeats it with random delays.
#
# Expected: no commit raises and is saved
# Actual:   one does
#
# Workaround: extension/cpp/workarounds/commit_statement.hpp
# Workaround: extension/cpp/workarounds/guarded_writer.hpp

import random
import tempfile
import threading
import time
from typing import Any

import duckdb


def is_saved_after_error(connection: duckdb.DuckDBPyConnection) -> bool:
    connection.execute("CREATE OR REPLACE TABLE items (id BIGINT)")
    connection.execute("BEGIN; INSERT INTO items FROM range(100_000)")
    timer = threading.Timer(random.uniform(0, 0.004), connection.interrupt)
    timer.start()
    try:
        connection.execute("COMMIT")
    except duckdb.InterruptException:
        timer.join()
        return connection.cursor().execute("SELECT count(*) FROM items").fetchall() != [(0,)]
    timer.join()
    return False


def run_attempt(path: str) -> bool:
    config: dict[str, Any] = {"autoinstall_known_extensions": False, "threads": 8}
    with duckdb.connect(path, config=config) as connection:
        return is_saved_after_error(connection)


with tempfile.TemporaryDirectory() as directory:
    print("expected:", False)
    deadline, has_fault = time.monotonic() + 200, False
    while not has_fault and time.monotonic() < deadline:
        has_fault = run_attempt(f"{directory}/items.duckdb")
    print("actual:  ", has_fault)
