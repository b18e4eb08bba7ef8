"""Private directories, and temporary ones that are removed even after their owner was killed."""

import fcntl
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from .errors import MountError
from .forking import FORK_LOCK, register_finalizer, register_for_fork


def create_private_directory(path: Path) -> Path:
    """Creates `path` with mode 0700 if it is absent, and checks that it is private."""
    path.mkdir(mode=0o700, parents=True, exist_ok=True)
    if not is_private(path):
        raise MountError(f"{path} must be a directory with mode 0700, owned by user {os.geteuid()}")
    return path


def is_private(path: Path) -> bool:
    """Returns whether `path` belongs to this user and no other user has access to it."""
    status = path.lstat()
    return status.st_uid == os.geteuid() and status.st_mode & 0o077 == 0


class _FileLock:
    """A `flock` that ends with its process: a forked child does not keep the descriptor."""

    def __init__(self, path: Path, operation: int) -> None:
        with FORK_LOCK:
            self._descriptor: int | None = os.open(path, os.O_RDONLY)
            register_for_fork(self)
        try:
            fcntl.flock(self._descriptor, operation)
        except BaseException:
            self.release()
            raise

    def release(self) -> None:
        """Unlocks explicitly, since a child shares the lock until its fork handlers have run."""
        if (descriptor := self._descriptor) is not None:
            fcntl.flock(descriptor, fcntl.LOCK_UN)
            self._descriptor = None
            os.close(descriptor)

    def reset_after_fork(self) -> None:
        """Closes the child's descriptor, which leaves the parent's lock in effect."""
        descriptor, self._descriptor = self._descriptor, None
        if descriptor is not None:
            os.close(descriptor)


@contextmanager
def lock_path(path: Path, operation: int = fcntl.LOCK_EX) -> Iterator[None]:
    """Holds a `flock` on an existing file or directory."""
    lock = _FileLock(path, operation)
    try:
        yield
    finally:
        lock.release()


class TemporaryDirectory:
    """A new directory in `parent`, locked until `release`, garbage collection or process exit.

    Creating one calls `remove` on every unlocked sibling, so a killed process leaks nothing
    permanently. `remove` may raise OSError to keep a directory for a later attempt.
    """

    def __init__(self, parent: Path, remove: Callable[[Path], None] = shutil.rmtree) -> None:
        with lock_path(create_private_directory(parent)):
            siblings = list(parent.iterdir())
            path = Path(tempfile.mkdtemp(dir=parent, prefix=""))
            lock = _FileLock(path, fcntl.LOCK_EX)

        def remove_if_unlocked(directory: Path) -> None:
            with suppress(OSError), lock_path(directory, fcntl.LOCK_EX | fcntl.LOCK_NB):
                remove(directory)

        def release() -> None:
            lock.release()
            remove_if_unlocked(path)

        self.path = path
        self.release = register_finalizer(self, release)
        for sibling in siblings:
            remove_if_unlocked(sibling)
