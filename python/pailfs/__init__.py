"""Opens stock DuckDB on a database that is stored in an S3 bucket.

`open_writer` and `open_reader` load the pailfs extension, which starts or finds a daemon that does
all storage work.
"""

from .branches import create_branch, delete_branch, list_branches, publish_branch
from .change import Change
from .commands import history, restore, snapshot, status
from .cursor import Cursor
from .errors import (
    DatabaseNotFoundError,
    FencedError,
    MountError,
    StaleSnapshotError,
    WriterActiveError,
)
from .extension import get_extension_path
from .reader import Reader, open_reader
from .writer import Writer, WriterCursor, open_writer

__version__ = "0.1.0"

__all__ = [
    "Change",
    "Cursor",
    "DatabaseNotFoundError",
    "FencedError",
    "MountError",
    "Reader",
    "StaleSnapshotError",
    "Writer",
    "WriterActiveError",
    "WriterCursor",
    "create_branch",
    "delete_branch",
    "get_extension_path",
    "history",
    "list_branches",
    "open_reader",
    "open_writer",
    "publish_branch",
    "restore",
    "snapshot",
    "status",
]
