"""Opens stock DuckDB on a database that is stored in an S3 bucket.

`open_writer` and `open_reader` start or find a `pailfs mount` process, which does all storage work.
"""

from .errors import DatabaseNotFoundError, MountError, StaleSnapshotError
from .reader import Cursor, Reader, open_reader
from .writer import Writer, WriterCursor, open_writer

__version__ = "0.1.0"

__all__ = [
    "Cursor",
    "DatabaseNotFoundError",
    "MountError",
    "Reader",
    "StaleSnapshotError",
    "Writer",
    "WriterCursor",
    "open_reader",
    "open_writer",
]
