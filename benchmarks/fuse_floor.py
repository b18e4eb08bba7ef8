"""The floor of direct I/O through FUSE: a file system that does no work."""

import contextlib
import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

FUSE_FLOOR_SUBJECT = "FUSE floor"
_BINARY = Path(__file__).parents[1] / "target/release/pailfs-fuse-baseline"
# As in a pailfs mount.
_MAX_THREAD_COUNT = 16


@contextlib.contextmanager
def mount_fuse_floor(directory: Path, source: Path = Path(os.devnull)) -> Iterator[Path]:
    """Yield a file in `directory` that reads as `source`, from memory, and discards writes."""
    mountpoint = directory / "fuse-floor"
    mountpoint.touch()
    thread_count = min(len(os.sched_getaffinity(0)), _MAX_THREAD_COUNT)
    command: list[str | Path] = [_BINARY, source, mountpoint, f"--thread-count={thread_count}"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
        assert process.stdout
        if not process.stdout.readline():
            raise RuntimeError(f"{_BINARY} ended with exit status {process.wait()}")
        yield mountpoint
    mountpoint.unlink()
