"""Keeps a forked child from using or releasing the resources of its parent."""

import ctypes
import os
import threading
import weakref
from collections.abc import Callable, Sequence
from typing import Any, Protocol


class ForkAware(Protocol):
    """An object that holds threads, locks or descriptors which a child must not use."""

    def list_resources(self) -> Sequence[object]:
        """Returns what the child must not destroy before `reset_after_fork`."""

    def reset_after_fork(self) -> None:
        """Runs in the child, while it has only one thread."""


# Held while DuckDB takes process-wide mutexes, which a child would otherwise inherit locked.
FORK_LOCK = threading.RLock()

_registered_objects: weakref.WeakSet[ForkAware] = weakref.WeakSet()
# The child drops the other threads' thread-local values before it runs any handler.
_retained_objects: list[object] = []


def register_for_fork(target: ForkAware) -> None:
    """Calls `target.reset_after_fork` in every child that is forked while `target` is alive."""
    with FORK_LOCK:
        _registered_objects.add(target)


def register_finalizer(target: object, release: Callable[[], None]) -> "weakref.finalize[[], Any]":
    """Like `weakref.finalize`, but `release` runs only in the calling process."""
    owner_pid = os.getpid()
    return weakref.finalize(target, lambda: release() if os.getpid() == owner_pid else None)


def leak_object(target: object) -> None:
    """Prevents the destructor of `target` from running, even at interpreter shutdown."""
    ctypes.pythonapi.Py_IncRef(ctypes.py_object(target))


def _prepare_fork() -> None:
    FORK_LOCK.acquire()
    _retained_objects.extend([(target, target.list_resources()) for target in _registered_objects])


def _resume_parent() -> None:
    # A destructor can close an instance, which must not happen under the lock.
    released_objects, _retained_objects[:] = list(_retained_objects), []
    FORK_LOCK.release()
    released_objects.clear()


def _reset_child() -> None:
    FORK_LOCK.release()
    for target in list(_registered_objects):
        target.reset_after_fork()
    _retained_objects.clear()


os.register_at_fork(
    before=_prepare_fork, after_in_parent=_resume_parent, after_in_child=_reset_child
)
