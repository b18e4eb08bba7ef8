# Exact, parallel fetch for index lookups

## The problem

DuckDB reads the blocks of an index lookup one at a time: each index node for each key, then each column of each row.
It holds the table's index list lock and the index's mutex during the index reads. `scripts/benchmark cold-lookup`
showed 17 to 54 serial round trips, and the daemon's guesses downloaded up to 16 times the blocks that were read.
