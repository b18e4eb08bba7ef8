# DuckDB 2.0.1: recovery from x.duckdb.wal.checkpoint fails on a table with a CREATE INDEX index.
#
# A DELETE commits during a checkpoint, and the process crashes before the checkpoint ends.
#
# Expected: [(1,)]
# Actual:   INTERNAL Error: Attempted to dereference shared_ptr that is NULL!
#
# Workaround: extension/cpp/replay/replay_manager.hpp

import shutil
import tempfile
import threading
import time
from pathlib import Path

import duckdb

CONFIG: dict[str, str | bool | int | float | list[str]] = {"autoinstall_known_extensions": False}

with tempfile.TemporaryDirectory() as directory:
    original, copy = Path(directory, "original"), Path(directory, "copy")
    original.mkdir()
    writer = duckdb.connect(original / "x.duckdb", config=CONFIG)
    writer.execute("""
        CREATE TABLE items AS SELECT range AS id, 0 AS value FROM range(10000);
        CREATE INDEX items_id ON items (id);
        CHECKPOINT;
    """)
    # A DELETE can overlap a checkpoint only while an older transaction is open.
    older_transaction = writer.cursor().execute("BEGIN; SELECT count(*) FROM items")
    writer.execute("INSERT INTO items VALUES (10000, 0); SET debug_checkpoint_sleep_ms = 2000")
    checkpoint = threading.Thread(target=writer.cursor().execute, args=["CHECKPOINT"])
    checkpoint.start()
    time.sleep(0.5)
    writer.execute("DELETE FROM items WHERE id = 7")
    shutil.copytree(original, copy)  # The files that a crash leaves.
    assert (copy / "x.duckdb.wal.checkpoint").exists(), "the DELETE did not overlap the checkpoint"
    checkpoint.join()
    query = "SELECT count(*) FROM items WHERE id = 8"
    print("expected:", writer.execute(query).fetchall())
    try:
        with duckdb.connect(copy / "x.duckdb", config=CONFIG) as recovered:
            print("actual:  ", recovered.execute(query).fetchall())
    except duckdb.Error as error:
        print("actual:  ", str(error).splitlines()[0])
    writer.close()
