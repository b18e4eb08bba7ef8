# DuckDB 2.0.0 ignores a stored offset of `lag`, and IS DISTINCT FROM misses NULLs of DuckDB 1.5.
#
# It needs the releases that scripts/install-duckdb-versions installs.
#
# Expected: [(1,)] [(2500,)]
# Actual:   [(3,)] [(452,)]

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import duckdb

TOOLS_DIRECTORY = Path(__file__).parents[3] / ".tools"
CLIENT_SOURCE = """
import duckdb, sys
connection = duckdb.connect(config={"autoinstall_known_extensions": False})
print(connection.execute(sys.argv[1]).fetchall())
"""


def run_query(release: str, query: str) -> str:
    environment = os.environ | {"PYTHONPATH": str(TOOLS_DIRECTORY / release)}
    command = [sys.executable, "-c", CLIENT_SOURCE, query]
    return subprocess.check_output(command, env=environment, text=True).strip()


with tempfile.TemporaryDirectory() as directory:
    attach_view = f"ATTACH '{directory}/view.duckdb' AS x (STORAGE_VERSION 'v1.5.0')"
    attach_table = f"ATTACH '{directory}/table.duckdb' AS x"
    with duckdb.connect(config={"autoinstall_known_extensions": False}) as connection:
        connection.execute(f"""{attach_view};
            CREATE VIEW x.changes AS SELECT lag(range, 3) OVER () AS previous FROM range(5)""")
    rows = "SELECT nullif(range % 2, 0) AS state FROM range(5000)"
    run_query("duckdb-1.5", f"{attach_table}; CREATE TABLE x.items AS {rows}; CHECKPOINT x")
    queries = [
        f"{attach_view}; SELECT max(previous) FROM x.changes",
        f"{attach_table}; SELECT count(*) FROM x.items WHERE state IS DISTINCT FROM 1",
    ]
    print("expected:", [(1,)], [(2500,)])
    print("actual:  ", *(run_query("duckdb-2.0.0", query) for query in queries))
