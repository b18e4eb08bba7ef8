"""PAILFS_TEST_SCALE=full selects real durations and DuckDB's default block size."""

import os

from zinfandel.dashboards import DASHBOARDS

IS_FULL_SCALE = os.environ.get("PAILFS_TEST_SCALE") == "full"
DATABASE_BLOCK_BYTES = 262_144 if IS_FULL_SCALE else 16_384
# Writer arguments for a new database in which two shipments fill one block.
LARGE_WORKLOAD = (
    f"--set=default_block_size={DATABASE_BLOCK_BYTES}",
    f"--document-bytes={DATABASE_BLOCK_BYTES // 2}",
    "--batch-size=20",
)
BLOCKS_PER_BATCH = 10
# Reader arguments for that database. Full scans read the same bytes a second at either scale.
LARGE_WORKLOAD_MIX = "--mix=" + ",".join(
    f"{name}={16_384 / DATABASE_BLOCK_BYTES if name == 'full_scan' else 1}" for name in DASHBOARDS
)
