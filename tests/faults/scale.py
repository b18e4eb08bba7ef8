"""PAILFS_TEST_SCALE=full selects real durations and DuckDB's default block size."""

import os

IS_FULL_SCALE = os.environ.get("PAILFS_TEST_SCALE") == "full"
DATABASE_BLOCK_BYTES = 262_144 if IS_FULL_SCALE else 16_384
# Writer arguments for a new database in which two shipments fill one block.
LARGE_WORKLOAD = (
    f"--set=default_block_size={DATABASE_BLOCK_BYTES}",
    f"--document-bytes={DATABASE_BLOCK_BYTES // 2}",
    "--batch-size=20",
)
BLOCKS_PER_BATCH = 10
