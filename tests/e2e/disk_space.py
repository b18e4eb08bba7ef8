"""Measures and exhausts the space of a cache's disk."""

import errno
import os
from contextlib import suppress

import pytest


def get_cache_usage(cache_directory):
    byte_count = 0
    for path in cache_directory.glob("chunks/*/*"):
        with suppress(FileNotFoundError):
            byte_count += path.stat().st_blocks * 512
    return byte_count


def fill_disk(disk):
    """Allocates every free block."""
    with (disk / "filler").open("ab", buffering=0) as file:
        for length in (2**20, 4096):
            with pytest.raises(OSError, match=os.strerror(errno.ENOSPC)):
                while True:
                    os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, length)
