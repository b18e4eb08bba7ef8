# DuckDB 2.0.1: a COMMIT that runs out of memory fails, and a later checkpoint saves its UPDATE.
#
# Another connection must fill the memory while the commit syncs its blocks, so the script runs
# itself under strace, which delays that sync.
#
# Expected: (0, 0)
# Actual:   (130000, 0)

import contextlib
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import duckdb

CONFIG: dict[str, Any] = {"autoinstall_known_extensions": False}
LIMITS: dict[str, Any] = {"memory_limit": "64MB", "max_temp_directory_size": "32MB", "threads": 1}


def fill_memory(connection: duckdb.DuckDBPyConnection) -> None:
    with contextlib.suppress(duckdb.OutOfMemoryException):
        connection.execute("SELECT len(list(range)) FROM range(100_000_000)").fetchall()
    for row_count in [500_000, 20_000, 1]:
        rows = f"SELECT hash(random()) FROM range({row_count})"
        with contextlib.suppress(duckdb.Error):
            for index in range(1000):
                connection.execute(f"CREATE TEMP TABLE staging_{row_count}_{index} AS {rows}")


def write_database(path: str) -> None:
    with duckdb.connect(path, config=CONFIG | LIMITS) as writer, ThreadPoolExecutor() as pool:
        with writer.cursor() as other:
            writer.execute(
                "BEGIN; UPDATE items SET weight = 1; INSERT INTO events SELECT id FROM items"
            )
            commit = pool.submit(writer.execute, "COMMIT")
            time.sleep(2)
            fill_memory(other)
            assert commit.exception()
        writer.execute("INSERT INTO items VALUES (-1, 0)")


if sys.argv[1:]:
    write_database(sys.argv[1])
    sys.exit()
with tempfile.TemporaryDirectory() as directory:
    path = f"{directory}/x.duckdb"
    with duckdb.connect(path, config=CONFIG) as connection:
        connection.execute("""CREATE TABLE events (id BIGINT);
            CREATE TABLE items AS SELECT range AS id, 0 AS weight FROM range(130_000)""")
    strace = [
        "strace",
        "-f",
        "-o",
        "/dev/null",
        "-e",
        "inject=fsync,fdatasync:delay_enter=20s:when=1",
    ]
    subprocess.run([*strace, sys.executable, __file__, path], check=True, stdout=subprocess.DEVNULL)
    with duckdb.connect(path, config=CONFIG) as connection:
        connection.execute("SELECT sum(weight), (SELECT count(*) FROM events) FROM items")
        print("expected:", (0, 0))
        print("actual:  ", connection.fetchone())
