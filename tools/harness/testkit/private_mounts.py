"""`python -m testkit.private_mounts DIRECTORY COMMAND...` hides other processes' pailfs mounts.

COMMAND runs in a new mount namespace, whose only pailfs mounts are those below DIRECTORY. The
mounts of the original namespace are not affected. This needs root.
"""

import ctypes
import os
import re
import subprocess
import sys
from pathlib import Path

_CLONE_NEWNS = 0x20000
_MNT_DETACH = 2
_LIBC = ctypes.CDLL(None, use_errno=True)


def _list_pailfs_mountpoints() -> list[bytes]:
    rows = [line.split(b" ") for line in Path("/proc/self/mounts").read_bytes().split(b"\n")]
    # The kernel writes whitespace and backslashes as a backslash and three octal digits.
    return [
        re.sub(rb"\\([0-7]{3})", lambda match: bytes([int(match[1], 8)]), row[1])
        for row in rows
        if row[2:3] == [b"fuse.pailfs"]
    ]


def _hide_mounts_outside(directory: Path) -> None:
    if _LIBC.unshare(_CLONE_NEWNS) != 0:
        raise OSError(ctypes.get_errno(), f"unshare: {os.strerror(ctypes.get_errno())}")
    # Otherwise an unmount would propagate to the original namespace.
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    for mountpoint in _list_pailfs_mountpoints():
        if not Path(os.fsdecode(mountpoint)).is_relative_to(directory):
            # This sends the mount no request. It fails if the mountpoint has since been deleted.
            _LIBC.umount2(mountpoint, _MNT_DETACH)


if __name__ == "__main__":
    _hide_mounts_outside(Path(sys.argv[1]).resolve())
    os.execvp(sys.argv[2], sys.argv[2:])
