# DuckDB 2.0.1: an INSERT of geometries that follows a bulk load in its transaction crashes.
#
# Expected: exit code 0
# Actual:   exit code -6 or -11

import multiprocessing
import tempfile

import duckdb


def write_database(path: str) -> None:
    connection = duckdb.connect(path, config={"autoinstall_known_extensions": False, "threads": 2})
    connection.execute("""
        CREATE TABLE staging AS SELECT range AS id FROM range(500_000); CHECKPOINT;
        CREATE TABLE items (id BIGINT, site GEOMETRY); BEGIN""")
    for row_count in (1, 450_000, 500):
        rows = f"SELECT id, 'POINT(' || id || ' 2)' FROM staging WHERE id < {row_count}"
        connection.execute(f"INSERT INTO items {rows}")
    connection.execute("COMMIT").close()


with tempfile.TemporaryDirectory() as directory:
    path = f"{directory}/x.duckdb"
    child = multiprocessing.get_context("fork").Process(target=write_database, args=(path,))
    child.start()
    child.join()
    print("expected: exit code 0")
    print("actual:   exit code", child.exitcode)
