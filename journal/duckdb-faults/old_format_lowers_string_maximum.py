# DuckDB 2.0.1: in a format before v2.0.0, a table's stored maximum can be a prefix of its strings.
#
# DuckDB 1.5 reads that maximum as exact, and then misses the longer strings.
#
# Expected: [(1,)]
# Actual:   [(0,)]
#
# Workaround: extension/cpp/patches/string_bounds.hpp

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import duckdb

# scripts/install-duckdb-versions creates this directory.
PACKAGE_DIRECTORY = Path(__file__).resolve().parents[2] / ".tools/duckdb-1.5"
READER = """
import duckdb, sys
connection = duckdb.connect(sys.argv[1], True, {"autoinstall_known_extensions": False})
print(connection.execute("SELECT count(*) FROM docks WHERE name = 'dock90'").fetchall())
"""

with tempfile.TemporaryDirectory() as directory:
    with duckdb.connect(":memory:", config={"autoinstall_known_extensions": False}) as connection:
        connection.execute(f"""
            ATTACH '{directory}/x.duckdb' (STORAGE_VERSION 'v1.5.0');
            CREATE TABLE x.docks AS SELECT 'dock' || range % 90 AS name FROM range(130_000);
            DETACH x; ATTACH '{directory}/x.duckdb'; INSERT INTO x.docks VALUES ('dock90')
        """)
    command = [sys.executable, "-c", READER, os.path.realpath(f"{directory}/x.duckdb")]
    environment = os.environ | {"PYTHONPATH": str(PACKAGE_DIRECTORY)}
    print("expected:", [(1,)])
    print("actual:  ", subprocess.check_output(command, env=environment, text=True).strip())
