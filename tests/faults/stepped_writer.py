"""A writer that stops itself with SIGSTOP just before one operation, so that a test can add faults.

It opens, audits and commits as `python -m zinfandel write` does. After SIGCONT it runs $OPERATION
and exits without closing the database.
"""

import os
import signal
import sys

from faults.scale import BLOCKS_PER_BATCH, DATABASE_BLOCK_BYTES
from zinfandel.cli import main

CHECKPOINT_BLOCK_COUNT = 8000
BULK_ROW_COUNT = 260_000


def run_operation(writer):
    operation = os.environ["OPERATION"]
    if operation == "checkpoint":
        while writer.get_wal_size() < CHECKPOINT_BLOCK_COUNT * DATABASE_BLOCK_BYTES * 1.02:
            writer.commit_batches(CHECKPOINT_BLOCK_COUNT // BLOCKS_PER_BATCH // 4 + 5)
    os.kill(os.getpid(), signal.SIGSTOP)
    if operation == "checkpoint":
        writer.run_checkpoint()
    else:
        is_bulk = operation == "bulk_load"
        writer.commit_batches(BULK_ROW_COUNT // writer.workload.batch_size if is_bulk else 1)
    os._exit(0)


if __name__ == "__main__":
    sys.exit(main(run_operation))
