# DuckDB 2.0.1: a read transaction cannot end while another transaction's commit flushes the WAL.
#
# The commit holds the transaction lock meanwhile. Here the WAL's descriptor becomes a full pipe.
#
# Expected: ROLLBACK returns
# Actual:   ROLLBACK is blocked
#
# Workaround: extension/cpp/writer/saved_snapshot.hpp

import fcntl
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import duckdb

with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor() as pool:
    connection = duckdb.connect(f"{directory}/db.duckdb", config={"threads": 4})
    connection.execute("CREATE TABLE items (id INT)")
    reader = connection.cursor()
    reader.execute("BEGIN; FROM items").fetchall()
    [wal] = (path for path in Path("/proc/self/fd").iterdir() if path.resolve().suffix == ".wal")
    read_end, write_end = os.pipe()
    os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_GETPIPE_SZ)))
    os.dup2(write_end, int(wal.name))
    pool.submit(connection.execute, "INSERT INTO items VALUES (1)")
    time.sleep(3)
    is_blocked = wait([pool.submit(reader.execute, "ROLLBACK")], 3).not_done
    print("expected: ROLLBACK returns")
    print("actual:  ", "ROLLBACK is blocked" if is_blocked else "ROLLBACK returns")
    os.close(read_end)
