# A reader's index scan ignored an `IN` list

**Found by** random queries that were compared with stock DuckDB. On an indexed column, `tenant = 4 AND tenant IN (3, 7)` returned the rows of tenant 4
from its fifth request on. Two `IN` lists returned the rows of both.

**Cause.** DuckDB's index scan fetches the union of a column's lists, and does not apply them again. The patch for that was bypassed when the table had zones.
DuckDB's optimizer leaves a list to the scan alone only if it has a `NULL`, but a plan template does so for every list.

**Fix.** A scan with zones creates DuckDB's state through the same function as any other scan.

**Test.** `test_index_scan_of_a_table_with_zones_applies_every_list_of_keys`.
