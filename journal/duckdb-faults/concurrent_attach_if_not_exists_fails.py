# DuckDB 2.0.1: of two concurrent `ATTACH IF NOT EXISTS`, one fails with "already exists".
#
# DuckDB looks the name up, opens the database, and only then takes the name. It serializes the
# attaches of one local file by its path, but not those of a storage extension or of `:memory:`.
#
# Expected: no error
# Actual:   Binder Error: Failed to attach database: database with name "shared" already exists
#
# Workaround: extension/cpp/patches/attach_lock.hpp

import threading
from concurrent.futures import ThreadPoolExecutor

import duckdb

THREAD_COUNT = 8
MAX_ROUND_COUNT = 100_000

barrier = threading.Barrier(THREAD_COUNT)


def attach_database(cursor: duckdb.DuckDBPyConnection) -> str | None:
    barrier.wait()
    try:
        cursor.execute("ATTACH IF NOT EXISTS ':memory:' AS shared")
    except duckdb.BinderException as error:
        return str(error)
    return None


with (
    duckdb.connect(config={"autoinstall_known_extensions": False}) as connection,
    ThreadPoolExecutor(THREAD_COUNT) as pool,
):
    cursors = [connection.cursor() for _ in range(THREAD_COUNT)]
    for _ in range(MAX_ROUND_COUNT):
        errors = list(filter(None, pool.map(attach_database, cursors)))
        if errors:
            break
        connection.execute("DETACH shared")
    print("expected: no error")
    print("actual:  ", errors[0] if errors else "no error")
