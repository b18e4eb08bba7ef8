# DuckDB 2.0.1: a GROUP BY of one column above a LEFT JOIN writes outside its aggregate states.
#
# The groups must be in different 4 GiB ranges of addresses, so this starts up to 100 processes.
#
# Expected: equal totals
# Actual:   a crash, or other totals
#
# Workaround: extension/cpp/patches/clustered_aggregates.hpp

import subprocess
import sys

PROGRAM = """
import mmap, duckdb
connection = duckdb.connect(config={"autoinstall_known_extensions": False})
connection.execute('''
    CREATE TABLE shops AS SELECT range % 17 AS shop, 'c' || range % 3 AS city FROM range(21);
    CREATE TABLE orders AS SELECT range % 18 AS shop, range % 7 AS amount FROM range(400000)''')
query = '''SELECT city, count(*) {0}, sum(amount * shops.shop) {0}
    FROM orders LEFT JOIN shops USING (shop) GROUP BY city ORDER BY city'''
expected = connection.execute(query.format("FILTER (amount >= 0)")).fetchall()
mappings = []
for index in range(40):
    # New threads then allocate beyond this mapping.
    mappings.append(mmap.mmap(-1, 5 << 30, mmap.MAP_PRIVATE, mmap.PROT_READ))
    connection.execute(f"SET threads = {3 + index % 2 * 5}")
    if connection.execute(query.format("")).fetchall() != expected:
        raise SystemExit(77)
"""

print("expected: equal totals")
for _ in range(100):
    code = subprocess.run([sys.executable, "-c", PROGRAM]).returncode
    assert code in (0, 77) or code < 0, code
    if code != 0:
        break
print("actual:  ", {0: "equal totals", 77: "other totals"}.get(code, "a crash"))
