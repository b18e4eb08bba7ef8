# DuckDB 2.0.1: the WAL has an old sequence value if its undo block was evicted in the transaction.
#
# DuckDB writes later values to the evicted block's memory, so the writer runs in a child process.
#
# Expected: 2000000
# Actual:   a lower value, or no value if the child has crashed
#
# Workaround: extension/cpp/writer/sequence_values.hpp
# Workaround: extension/cpp/writer/statement_preparation.hpp

import multiprocessing
import os
import tempfile
from typing import Any

import duckdb

CONFIG: dict[str, Any] = {"autoinstall_known_extensions": False}
ROW_COUNT = 2_000_000


def write_database(path: str) -> None:
    connection = duckdb.connect(path, config=CONFIG)
    connection.execute(f"""
        SET threads = 1; SET checkpoint_threshold = '1GB';
        CREATE SEQUENCE ids; CREATE TABLE items AS SELECT 0::BIGINT AS id, 0 AS flag
        FROM range({ROW_COUNT}); CHECKPOINT; SET memory_limit = '16MB';
        BEGIN; UPDATE items SET flag = 1; UPDATE items SET id = nextval('ids'); COMMIT
    """)
    os._exit(0)


with tempfile.TemporaryDirectory() as directory:
    path = f"{directory}/x.duckdb"
    child = multiprocessing.get_context("fork").Process(target=write_database, args=(path,))
    child.start()
    child.join()
    with duckdb.connect(path, config=CONFIG) as connection:
        print("expected:", [(ROW_COUNT,)])
        print("actual:  ", connection.sql("SELECT last_value FROM duckdb_sequences()").fetchall())
