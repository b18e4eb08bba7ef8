"""Limits how many of a user's readers on one machine advance at once.

All readers learn of a commit in the same second, and each holds two DuckDB instances until its open
ends. More concurrent opens than CPUs only prolong that peak of memory. See journal/fleet.md.
"""

import fcntl
import os
import random
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack, suppress
from pathlib import Path

from .directories import create_private_directory, lock_path
from .errors import MountError

# An open also waits for the store.
SLOTS_PER_CPU = 2
ATTEMPTS_PER_INTERVAL = 8
RETRY_INTERVAL_SECONDS = 0.2
# The holders can be paused, so a reader then advances without a slot.
TIMEOUT_SECONDS = 8.0


def list_slot_paths() -> list[Path]:
    """Returns the directories whose locks are the slots. They need not exist."""
    parent = create_private_directory(Path(tempfile.gettempdir(), f"pailfs-{os.geteuid()}-slots"))
    return [parent / str(index) for index in range(SLOTS_PER_CPU * (os.cpu_count() or 1))]


def wait_for_slot(cleanup: ExitStack, is_cancelled: Callable[[], bool]) -> None:
    """Locks a slot until `cleanup` closes, or returns without one after `TIMEOUT_SECONDS`."""
    deadline = time.monotonic() + TIMEOUT_SECONDS
    # A full or misconfigured temporary directory must not stop a running reader.
    with suppress(OSError, MountError):
        while time.monotonic() < deadline and not is_cancelled() and not _try_lock_slot(cleanup):
            time.sleep(RETRY_INTERVAL_SECONDS)


def _try_lock_slot(cleanup: ExitStack) -> bool:
    paths = list_slot_paths()
    # The global generator belongs to the application, which may have seeded it.
    for path in random.Random().sample(paths, min(len(paths), ATTEMPTS_PER_INTERVAL)):
        path.mkdir(exist_ok=True)
        with suppress(BlockingIOError):
            cleanup.enter_context(lock_path(path, fcntl.LOCK_EX | fcntl.LOCK_NB))
            return True
    return False
