"""`python -m zinfandel read` in which any growth of the WAL counts as gigabytes.

The reader then waits for a checkpoint, with a timeout that is far above the freshness bound.
"""

import sys
from unittest import mock

from zinfandel.cli import main

if __name__ == "__main__":
    with (
        mock.patch("pailfs.large_wal.MAX_WAL_GROWTH_BYTES", 0),
        mock.patch("pailfs.large_wal.REPLAY_BYTES_PER_SECOND", 1),
    ):
        sys.exit(main())
