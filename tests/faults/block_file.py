"""A file of random blocks beside the database. Overwriting some of them causes compaction."""

import os
import random

BLOCK_BYTES = 256 * 1024


class BlockFile:
    """Writes `block_count` blocks to `path`, and keeps the expected bytes in `content`."""

    def __init__(self, path, block_count):
        self.path = path
        self.content = bytearray(block_count * BLOCK_BYTES)
        self._block_count = block_count
        self._generator = random.Random(1)
        path.touch()
        self.overwrite_blocks(block_count)

    def overwrite_blocks(self, count):
        """Overwrites `count` random blocks and syncs the file."""
        with self.path.open("r+b", buffering=0) as stream:
            for index in sorted(self._generator.sample(range(self._block_count), count)):
                block, offset = self._generator.randbytes(BLOCK_BYTES), index * BLOCK_BYTES
                assert os.pwrite(stream.fileno(), block, offset) == BLOCK_BYTES
                self.content[offset : offset + BLOCK_BYTES] = block
            os.fsync(stream.fileno())
