# DuckDB 2.0.1: FORCE CHECKPOINT deadlocks with a transaction that runs `SET threads`.
#
# The checkpoint waits for the transaction on a thread of the pool, and the end of the SET waits for
# that thread. Meanwhile no statement of the instance can end.
#
# Expected: no deadlock
# Actual:   deadlock
#
# Workaround: extension/cpp/patches/forced_checkpoint.hpp

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb

# In some rounds, the client's own thread runs the checkpoint.
MAX_ROUND_COUNT = 300

with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as pool:
    connection = duckdb.connect(f"{directory}/db.duckdb", config={"threads": 4})
    cursor = connection.execute("CREATE TABLE items AS SELECT 1 AS id").cursor()
    for round_index in range(MAX_ROUND_COUNT):
        connection.execute("BEGIN; UPDATE items SET id = id + 1")
        checkpoint = pool.submit(cursor.execute, "FORCE CHECKPOINT")
        time.sleep(0.1)
        commit = pool.submit(connection.execute, f"SET threads = {8 + round_index % 2}; COMMIT")
        if blocked_calls := wait([checkpoint, commit], 5).not_done:
            cursor.interrupt()
            break
    print("expected: no deadlock")
    print("actual:  ", "deadlock" if blocked_calls else "no deadlock")
