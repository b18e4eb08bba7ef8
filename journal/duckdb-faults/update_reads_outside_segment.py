# DuckDB 2.0.1: an update reads outside a segment while an insert appends to that vector.
#
# The insert must fill the segment while the update reads it. That read is slow here, because its
# strings have been evicted. The fault can also crash the process, so a child process runs it.
#
# Expected: no error
# Actual:   an error "Corrupted ... segment", or a signal
#
# Workaround: extension/cpp/patches/updates_beside_appends.hpp

import subprocess
import sys
import tempfile

SOURCE = '''
import duckdb, resource
from concurrent.futures import ThreadPoolExecutor
resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
connection = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 1})

def get_evicted_size():
    return connection.execute("SELECT sum(temporary_storage_bytes) FROM duckdb_memory()").fetchall()

with ThreadPoolExecutor(1) as executor:
    for _ in range(30):
        connection.execute("""
            CREATE OR REPLACE TABLE items AS
            SELECT range AS id, repeat(md5(range::TEXT), 30_000) AS label FROM range(100);
            SET memory_limit = '10MB'; SET memory_limit = '1GB'
        """)
        evicted_size = get_evicted_size()
        statement = "UPDATE items SET label = 'a' WHERE id = 0"
        update = executor.submit(connection.cursor().execute, statement)
        while not update.done() and get_evicted_size() == evicted_size:
            pass
        connection.execute("INSERT INTO items SELECT range, range FROM range(100, 3000)")
        update.result()
'''

with tempfile.TemporaryDirectory() as directory:
    command = [sys.executable, "-c", SOURCE]
    result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
assert result.returncode <= 0 or "Corrupted" in result.stderr, result.stderr
print("expected:", 0)
print("actual:  ", result.returncode)
