"""Keeps a forked child from using or releasing the resources of its parent."""

import ctypes
import os
import threading
import weakref
from collections.abc import Callable
from typing import Any, Protocol


class ForkAware(Protocol):
    """An object that holds threads, locks or descriptors which a child must not use."""

    def reset_after_fork(self) -> None:
        """Runs in the child, while it has only one thread."""


# Held while DuckDB takes process-wide mutexes, which a child would otherwise inherit locked.
FORK_LOCK = threading.RLock()

_registered_objects: weakref.WeakSet[ForkAware] = weakref.WeakSet()


def register_for_fork(target: ForkAware) -> None:
    """Calls `target.reset_after_fork` in every child that is forked while `target` is alive."""
    _registered_objects.add(target)


def register_finalizer(target: object, release: Callable[[], None]) -> "weakref.finalize[[], Any]":
    """Like `weakref.finalize`, but `release` runs only in the calling process."""
    owner_pid = os.getpid()
    return weakref.finalize(target, lambda: release() if os.getpid() == owner_pid else None)


def leak_object(target: object) -> None:
    """Prevents the destructor of `target` from running, even at interpreter shutdown."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(target))


def _reset_child() -> None:
    FORK_LOCK.release()
    for target in list(_registered_objects):
        target.reset_after_fork()


os.register_at_fork(
    before=FORK_LOCK.acquire, after_in_parent=FORK_LOCK.release, after_in_child=_reset_child
)
