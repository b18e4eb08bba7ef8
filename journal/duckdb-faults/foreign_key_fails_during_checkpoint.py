# DuckDB 2.0.1: a DELETE of a parent during a checkpoint can invalidate the instance.
#
# Keys that are deleted during a checkpoint go into a second index. The check of a foreign key
# expects one row for each key there, but several children can have the same key.
#
# Expected: None, no error
# Actual:   INTERNAL Error: Non-inlined leaf?
#
# Workaround: extension/cpp/writer/shared_checkpoints.hpp

import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {
    "autoinstall_known_extensions": False,
    "checkpoint_threshold": "1TB",
    "threads": 2,
}

with (
    tempfile.TemporaryDirectory() as directory,
    duckdb.connect(Path(directory, "x.duckdb"), config=CONFIG) as connection,
    ThreadPoolExecutor(1) as executor,
):
    connection.execute("""
        CREATE TABLE parents (id INTEGER PRIMARY KEY); INSERT INTO parents VALUES (1);
        CREATE TABLE children (id INTEGER REFERENCES parents (id));
        INSERT INTO children VALUES (1), (1);
        SET debug_checkpoint_sleep_ms = 3_000""")
    wal = Path(directory, "x.duckdb.wal")
    wal_size = wal.stat().st_size
    connection.execute("BEGIN; DELETE FROM children").fetchall()
    checkpoint = executor.submit(connection.cursor().execute, "CHECKPOINT")
    # A checkpoint appends a marker to the WAL before it sleeps.
    while not checkpoint.done() and wal.stat().st_size == wal_size:
        time.sleep(0.01)
    message = None
    try:
        connection.execute("COMMIT; DELETE FROM parents").fetchall()
    except duckdb.InternalException as error:
        message = str(error).splitlines()[0]
    print("expected:", None)
    print("actual:  ", message)
