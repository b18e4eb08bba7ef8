# DuckDB 2.0.1: after one task of a checkpoint has failed, the others use its freed segments.
#
# Expected: each process gets an error
# Actual:   one crashes. MALLOC_PERTURB_ overwrites freed memory, which makes that likely.
#
# Workaround: extension/cpp/replay/retained_columns.hpp

import os
import subprocess
import sys
import tempfile

CLIENT = """
import duckdb, resource
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
columns = [f"(hash(range, {index}) % 100)::TINYINT" for index in range(1000)]
columns[20] = "if(range = 5000, repeat('x', 70_000_000), '')"
duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 4}).execute(f'''
    SET checkpoint_threshold = '1GB'; SET enable_optimistic_write = false;
    ATTACH 'x.duckdb' (ROW_GROUP_SIZE 2048, BLOCK_SIZE 16384);
    CREATE TABLE x.items AS SELECT {", ".join(columns)} FROM range(8192);
    SET memory_limit = '60MB'; CHECKPOINT x
''')
"""


def has_client_crashed() -> bool:
    with tempfile.TemporaryDirectory() as directory:
        command, environment = (
            [sys.executable, "-c", CLIENT],
            os.environ | {"MALLOC_PERTURB_": "165"},
        )
        result = subprocess.run(command, cwd=directory, env=environment, capture_output=True)
        return result.returncode < 0


print("expected: no crash")
print("actual:  ", "a crash" if any(has_client_crashed() for _ in range(30)) else "no crash")
