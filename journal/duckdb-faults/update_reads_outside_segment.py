# DuckDB 2.0.1: an upsert's update reads outside a segment while its insert appends to that vector.
#
# It is a race, which can also crash the process, so a child process repeats it.
#
# Expected: exit code 0
# Actual:   an error "Corrupted ... segment", or SIGSEGV
#
# Workaround: extension/cpp/workarounds/updates_beside_appends.hpp

import subprocess
import sys

SOURCE = '''
import time, duckdb
connection = duckdb.connect(config={"autoinstall_known_extensions": False, "threads": 4})
connection.execute("CREATE TABLE items (id INT PRIMARY KEY, label TEXT)")
deadline = time.monotonic() + 240
while time.monotonic() < deadline:
    connection.execute("""
        BEGIN; INSERT INTO items SELECT range, 'a' FROM range(20000);
        INSERT OR REPLACE INTO items SELECT range, range FROM range(40000); ROLLBACK
    """)
'''

print("expected:", 0)
print("actual:  ", subprocess.run([sys.executable, "-c", SOURCE], capture_output=True).returncode)
