"""`python -m zinfandel write` with a handled signal each millisecond, and direct calls of libc.

Python repeats a call that fails with EINTR, so the calls after each commit bypass it. The handler
has no SA_RESTART. They use the existing `archive.bin`, also at the reader's path $READER_ARCHIVE.
"""

import ctypes
import os
import signal
import sys
import threading
import time

from faults.block_file import BLOCK_BYTES
from zinfandel.cli import main

LIBC = ctypes.CDLL(None, use_errno=True)
SIGNAL_INTERVAL_SECONDS = 0.001


def call_libc(name, *arguments):
    result = getattr(LIBC, name)(*arguments)
    if result < 0:
        raise OSError(ctypes.get_errno(), f"{name}: {os.strerror(ctypes.get_errno())}")
    return result


def rewrite_block(writer):
    """Reads a block of the archive on both mounts, writes it back and syncs it."""
    path = writer.database_path.with_name("archive.bin")
    block_index = -7 * writer.commit_number % (path.stat().st_size // BLOCK_BYTES)
    buffer = ctypes.create_string_buffer(BLOCK_BYTES)
    offset = ctypes.c_long(block_index * BLOCK_BYTES)
    descriptor = call_libc("open", os.environb[b"READER_ARCHIVE"], os.O_RDONLY)
    assert call_libc("pread", descriptor, buffer, BLOCK_BYTES, offset) == BLOCK_BYTES
    call_libc("close", descriptor)
    descriptor = call_libc("open", bytes(path), os.O_RDWR)
    for name in ("pread", "pwrite"):
        assert call_libc(name, descriptor, buffer, BLOCK_BYTES, offset) == BLOCK_BYTES
    call_libc("fsync", descriptor)
    call_libc("close", descriptor)


def send_signals():
    while threading.main_thread().is_alive():
        signal.pthread_kill(threading.main_thread().ident, signal.SIGUSR1)
        time.sleep(SIGNAL_INTERVAL_SECONDS)


if __name__ == "__main__":
    signal.signal(signal.SIGUSR1, lambda *_: None)
    threading.Thread(target=send_signals).start()
    sys.exit(main(rewrite_block))
