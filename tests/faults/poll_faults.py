"""The duration of faults that delay a Python reader's polls, and a pause of its mount."""

import os
import signal
from contextlib import contextmanager

from e2e.support import get_daemon_pid
from testkit.mount import pause_process

FAULT_SECONDS = 6
MAX_STALENESS_SECONDS = 2


@contextmanager
def pause_mount(reader):
    with reader.cursor() as cursor:
        pid = get_daemon_pid(cursor)
    pause_process(pid)
    try:
        yield
    finally:
        os.kill(pid, signal.SIGCONT)
