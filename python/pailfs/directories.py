"""Private directories, and temporary ones that are removed even after their owner was killed."""

import errno
import fcntl
import os
import shutil
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import TypeAlias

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


def is_disk_full(error: BaseException) -> bool:
    """Returns whether `error`, or its cause, is a lack of disk space or quota."""
    return getattr(error.__cause__ or error, "errno", None) in (errno.ENOSPC, errno.EDQUOT)


def find_runtime_directory(cache_directory: Path) -> Path:
    """Returns this user's private directory for mountpoints, and creates it if it is absent.

    A recursive delete of a writer's mountpoint deletes the volume's files. The directory is
    therefore outside the temporary directory and `cache_directory`, which users clean.
    """
    excluded = [Path(os.environ.get("TMPDIR") or "/tmp").resolve(), cache_directory]
    candidates = [os.environ.get("XDG_RUNTIME_DIR"), "/run", "/dev/shm", "/var/tmp"]
    prefix = f"pailfs-{os.geteuid()}-mounts-"
    for parent in (Path(candidate).resolve() for candidate in candidates if candidate):
        if not any(map(parent.is_relative_to, excluded)):
            with suppress(OSError):
                # The name is random, since another user can create any predictable one first.
                existing = sorted(filter(is_private, parent.glob(prefix + "*")))
                return Path(existing[0] if existing else tempfile.mkdtemp("", prefix, parent))
    raise MountError(
        "no directory for mountpoints: set XDG_RUNTIME_DIR to a writable directory "
        "outside TMPDIR and cache_directory"
    )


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


class DeferredDirectory:
    """An unused path in `parent`, for a directory that DuckDB creates when it first spills."""

    def __init__(self, parent: Path) -> None:
        self.path = parent / f"duckdb-spill-{os.urandom(8).hex()}"
        self.release = register_finalizer(self, partial(shutil.rmtree, self.path, True))


SpillDirectory: TypeAlias = TemporaryDirectory | DeferredDirectory
