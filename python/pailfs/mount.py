"""Starts, shares and releases `pailfs mount` processes.

Every mount has a mountpoint of its own that is never reused, so a mount that is exiting or dead
cannot be confused with its replacement.
"""

import errno
import itertools
import json
import logging
import os
import shutil
import subprocess
import sysconfig
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Any

import duckdb

from .directories import (
    TemporaryDirectory,
    find_runtime_directory,
    is_disk_full,
    is_private,
    lock_path,
)
from .errors import STORAGE_ERRORS, MountError, SnapshotReleasedError
from .forking import register_finalizer, register_for_fork, revoke_descriptors
from .options import Options

logger = logging.getLogger("pailfs")


class Mount:
    """A reference to a running mount, which exits after its last reference is released."""

    def __init__(self, mountpoint: Path) -> None:
        self.mountpoint = mountpoint
        descriptor = os.open(mountpoint / "keepalive", os.O_RDONLY)

        def release() -> None:
            with suppress(OSError):  # The close of a file on a dead mount reports ENOTCONN.
                os.close(descriptor)

        self.release = register_finalizer(self, release)
        register_for_fork(self)

    def read_status(self) -> dict[str, Any]:
        """Returns `status.json`. Raises OSError if the mount process has exited."""
        return self._read_json("status.json")

    @contextmanager
    def access_snapshot(self, version: int) -> Iterator[Path]:
        """Yields the directory of the snapshot `version` on a reader mount.

        A storage error of the block becomes SnapshotReleasedError if the mount has released it.
        """
        try:
            yield self.mountpoint / "snapshots" / str(version)
        except (OSError, *STORAGE_ERRORS) as error:
            freshness = self.read_freshness()
            if version >= freshness["version"] or str(version) in freshness["staleness_seconds"]:
                raise
            message = f"version {version} was superseded and released during its open: {error}"
            raise SnapshotReleasedError(message) from error

    def read_freshness(self) -> dict[str, Any]:
        """Returns `freshness.json` of a reader mount. Raises OSError if the process has exited."""
        return self._read_json("freshness.json")

    def resolve_link(self, name: str) -> Path:
        """Returns the directory to which `latest` or `refresh` points."""
        return self.mountpoint / (self.mountpoint / name).readlink()

    def find_failure(self) -> str | None:
        """Returns why the mount is permanently unusable, or None if it is usable."""
        try:
            status = self.read_status()
        except OSError as error:
            return f"the mount process of {self.mountpoint} has exited ({error.strerror})"
        return str(status["error"]) if status["state"] in ("fenced", "failed") else None

    def explain_error(self, error: duckdb.Error) -> None:
        """Appends the mount's account of the cause to `error`, since DuckDB sees only an errno."""
        cause = self.find_failure()
        if cause is None and os.strerror(errno.EIO) in str(error):
            with suppress(OSError):
                cause = self.read_status().get("last_read_error")
        if cause is not None:
            error.args = (f"{error}\npailfs: {cause}",)

    @contextmanager
    def explain_errors(self) -> Iterator[None]:
        """Applies `explain_error` to the storage errors of a block."""
        try:
            yield
        except STORAGE_ERRORS as error:
            self.explain_error(error)
            raise

    def unmount(self) -> None:
        """Publishes a writer's files and ends the mount. Committed data is safe if this fails."""
        try:
            _run_pailfs(["unmount", str(self.mountpoint)])
        except MountError as error:
            logger.warning("unmounting %s failed: %s", self.mountpoint, error)
        self.release()
        with suppress(OSError):
            self.mountpoint.rmdir()
            shutil.rmtree(self.mountpoint.parent)

    def reset_after_fork(self) -> None:
        """Keeps the child from holding the mount, its snapshots or its database files open."""
        revoke_descriptors(self.mountpoint)

    def _read_json(self, name: str) -> dict[str, Any]:
        content: dict[str, Any] = json.loads((self.mountpoint / name).read_bytes())
        return content


def start_mount(options: Options, *arguments: str) -> Mount:
    """Starts a mount process with further command-line `arguments`."""
    log_file = _create_state_file(options, "logs", ".log") or os.devnull
    parent = find_runtime_directory(options.cache_directory)
    directory = TemporaryDirectory(parent, _remove_mount_directory)
    mountpoint = directory.path / "mount"
    command = ["mount", "--exit-when-unused", f"--log-file={log_file}", *arguments]
    if options.cache_directory.exists():
        command += [f"--cache-dir={options.cache_directory}", *options.mount_options]
    else:
        logger.warning(
            "%s cannot be created on a full disk: using no disk cache", options.cache_directory
        )
        command += [f"--cache-dir={directory.path}", "--cache-size=0"]
        command += _remove_option(options.mount_options, "--cache-size")
    try:
        _run_pailfs([*command, "--", options.url, str(mountpoint)], options.environment)
        mount = Mount(mountpoint)
        (directory.path / "pid").write_text(f"{_get_pid_namespace()} {mount.read_status()['pid']}")
    finally:
        directory.release()
    return mount


def acquire_shared_mount(options: Options) -> Mount:
    """Returns the reader mount for `options`, and starts it if no process has done so."""
    record = _create_state_file(options, "mounts")
    if record is None:
        return start_mount(options)
    with lock_path(record):
        if (mount := find_running_mount(Path(os.fsdecode(record.read_bytes())))) is None:
            mount = start_mount(options)
            with suppress(OSError):  # On a full disk, the mount is not shared.
                record.write_bytes(bytes(mount.mountpoint))
        return mount


def find_running_mount(mountpoint: Path | None) -> Mount | None:
    """Returns a new reference to the mount at `mountpoint`, or None if it is not usable."""
    with suppress(OSError):
        if mountpoint is not None and mountpoint.is_absolute() and is_private(mountpoint.parent):
            mount = Mount(mountpoint)
            if mount.find_failure() is None:
                return mount
            mount.release()
    return None


def _create_state_file(options: Options, directory_name: str, suffix: str = "") -> Path | None:
    """Returns the mount's file in a state directory, or None if the disk has no space for it."""
    try:
        path = (
            options.create_state_directory(directory_name)
            / f"{options.compute_mount_key()}{suffix}"
        )
        path.touch(mode=0o600)
    except (OSError, MountError) as error:
        if not is_disk_full(error):
            raise
        return None
    return path


def _remove_option(arguments: list[str], name: str) -> list[str]:
    """Returns `arguments` without `name=VALUE` and `name VALUE`."""
    return [
        argument
        for previous, argument in itertools.pairwise(["", *arguments])
        if name not in (previous, argument.partition("=")[0])
    ]


def _get_pid_namespace() -> str:
    return str(Path("/proc/self/ns/pid").readlink())


def _remove_mount_directory(directory: Path) -> None:
    """Removes the directory of a mount whose process has exited.

    Liveness comes from /proc, since any access to a paused mount would block. A process of another
    PID namespace counts as running: removing its mountpoint here would detach its mount there.
    """
    with suppress(FileNotFoundError):
        namespace, _, pid = (directory / "pid").read_text().partition(" ")
        if namespace != _get_pid_namespace() or Path("/proc", pid, "exe").exists():
            return
    mountpoint = directory / "mount"
    try:
        mountpoint.rmdir()
    except FileNotFoundError:
        pass
    except OSError:
        with suppress(MountError):
            _run_pailfs(["unmount", str(mountpoint)])
        mountpoint.rmdir()
    shutil.rmtree(directory)


def _find_binary() -> str:
    if binary := os.environ.get("PAILFS_BINARY"):
        return binary
    search_path = [sysconfig.get_path("scripts"), sysconfig.get_path("scripts", "posix_user")]
    return shutil.which("pailfs", path=os.pathsep.join(search_path)) or "pailfs"


def _run_pailfs(arguments: list[str], environment: Mapping[str, str] | None = None) -> None:
    try:
        result = subprocess.run(
            [_find_binary(), *arguments],
            env=environment,
            stdin=subprocess.DEVNULL,
            capture_output=True,
            errors="replace",
        )
    except OSError as error:
        raise MountError(f"cannot run the pailfs binary: {error}") from error
    if result.returncode != 0:
        message = result.stderr.strip().removeprefix("error: ")
        raise MountError(message or f"pailfs {arguments[0]} exited with code {result.returncode}")
