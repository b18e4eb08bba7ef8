"""Private spill directories, which are removed even after their owner was killed."""

import errno
import fcntl
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path

from .errors import MountError
from .forking import FORK_LOCK, register_finalizer, register_for_fork


def _create_private_directory(path: Path) -> Path:
    """Creates `path` with mode 0700 if it is absent, and checks that it is private."""
    path.mkdir(mode=0o700, exist_ok=True)
    status = path.lstat()
    if status.st_uid != os.geteuid() or status.st_mode & 0o077:
        raise PermissionError(f"{path} must have mode 0700 and the owner {os.geteuid()}")
    return path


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
def _lock_path(path: Path, operation: int = fcntl.LOCK_EX) -> Iterator[None]:
    """Holds a `flock` on an existing file or directory."""
    lock = _FileLock(path, operation)
    try:
        yield
    finally:
        lock.release()


class TemporaryDirectory:
    """A new directory in `parent`, locked until `release`, garbage collection or process exit.

    Creating one removes every unlocked sibling, so a killed process leaks nothing permanently.
    """

    def __init__(self, parent: Path) -> None:
        with _lock_path(_create_private_directory(parent)):
            siblings = list(parent.iterdir())
            path = Path(tempfile.mkdtemp(dir=parent, prefix=""))
            lock = _FileLock(path, fcntl.LOCK_EX)

        def remove_if_unlocked(directory: Path) -> None:
            with suppress(OSError), _lock_path(directory, fcntl.LOCK_EX | fcntl.LOCK_NB):
                shutil.rmtree(directory)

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


def create_spill_directory(cache_directory: Path | None) -> TemporaryDirectory | DeferredDirectory:
    """Returns a directory for the `temp_directory` of one DuckDB instance.

    It is in `cache_directory`, or else in the system's temporary directory. If neither is usable,
    as on a full disk, only a query that spills fails.
    """
    default = Path(os.environ.get("XDG_CACHE_HOME") or "~/.cache", "pailfs")
    # Unlike `Path.expanduser`, this does not raise an error for a user without a home.
    directory = cache_directory or Path(os.path.expanduser(default))  # noqa: PTH111
    try:
        directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    except OSError as error:
        if cache_directory is not None and error.errno not in (errno.ENOSPC, errno.EDQUOT):
            raise MountError(f"cache_directory is not usable: {error}") from error
    fallback = Path(os.environ.get("TMPDIR") or "/tmp", f"pailfs-spill-{os.geteuid()}")
    for parent in (directory / "duckdb-spill", fallback):
        with suppress(OSError):
            return TemporaryDirectory(parent.absolute())
    return DeferredDirectory(directory.absolute())
