# DuckDB 2.0.1: three clients that lose a change in a crash write the WAL of one that loses nothing.
#
# Each pair runs on copies of one database. Equal files prove that no file system can tell the two
# apart. A child process runs each client, because the third can crash.
#
# Expected: [False, False, False], whether the files of each pair are equal
# Actual:   [True, True, True]

import multiprocessing
import os
import shutil
import tempfile
from pathlib import Path
from typing import Any

import duckdb

CONFIG: dict[str, Any] = {
    "autoinstall_known_extensions": False,
    "threads": 1,
    "checkpoint_threshold": "1GB",
}
# The options and statements of a client that loses a change, and those of a valid one.
PAIRS = [
    ("RECOVERY_MODE 'no_wal_writes'", "INSERT INTO items VALUES (1, 1)", "SELECT 1"),
    (
        "READ_WRITE",
        "BEGIN; CREATE TEMP TABLE drawn AS SELECT nextval('ids'); ROLLBACK; "
        "INSERT INTO items VALUES (1, 1)",
        "INSERT INTO items VALUES (1, 1)",
    ),
    (
        "READ_WRITE",
        "SET memory_limit = '16MB'; BEGIN; UPDATE items SET flag = 1; "
        "UPDATE items SET id = nextval('ids'); COMMIT",
        "BEGIN; UPDATE items SET flag = 1; "
        "UPDATE items SET id = if(rowid < {last_value}, nextval('ids'), rowid + 1); COMMIT",
    ),
]


def write_and_crash(path: Path, options: str, statements: str) -> None:
    connection = duckdb.connect(config=CONFIG | {"temp_directory": f"{path}.tmp"})
    connection.execute(f"ATTACH '{path}' AS x ({options}); USE x; {statements}")
    os._exit(0)


def run_client(path: Path, options: str, statements: str) -> list[bytes]:
    """Returns the files that `statements` leave at `path`, which starts as a copy of the base."""
    shutil.copy(path.with_name("base.duckdb"), path)
    arguments = (path, options, statements)
    child = multiprocessing.get_context("fork").Process(target=write_and_crash, args=arguments)
    child.start()
    child.join()
    return [own.read_bytes() for own in (path, Path(f"{path}.wal")) if own.exists()]


with tempfile.TemporaryDirectory() as directory:
    with duckdb.connect(f"{directory}/base.duckdb", config=CONFIG) as connection:
        connection.execute("""CREATE SEQUENCE ids;
            CREATE TABLE items AS SELECT 0::BIGINT AS id, 0 AS flag FROM range(2_000_000)""")
    results = []
    for index, (options, faulty_statements, valid_statements) in enumerate(PAIRS):
        path = Path(directory, f"faulty_{index}.duckdb")
        faulty_files = run_client(path, options, faulty_statements)
        with duckdb.connect(path, read_only=True, config=CONFIG) as connection:
            [(value,)] = connection.sql("SELECT last_value FROM duckdb_sequences()").fetchall()
        assert value or "{last_value}" not in valid_statements, "the client has crashed"
        statements = valid_statements.format(last_value=value)
        valid_files = run_client(path.with_name(f"valid_{index}.duckdb"), "READ_WRITE", statements)
        results.append(faulty_files == valid_files)
    print("expected:", [False] * len(PAIRS))
    print("actual:  ", results)
