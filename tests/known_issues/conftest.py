"""The fixtures of the end-to-end and extension tests."""

from e2e.conftest import (  # noqa: F401
    cleanup,
    open_reader,
    open_writer,
    start_mount,
    start_python,
    store,
    writer,
)
from e2e.daemons import create_unique_url  # noqa: F401
from extension.attachments import create_attach_function  # noqa: F401
