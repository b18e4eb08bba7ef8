"""Fixtures that run each test through the Python package and through plain SQL."""

import pytest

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
from extension import clients
from extension.oracle import create_oracle_factory  # noqa: F401


@pytest.fixture(params=clients.INTERFACES)
def interface(request):
    return request.param


@pytest.fixture
def open_client(interface, url, cleanup, tmp_path):  # noqa: F811
    """Opens a client with the cache directory `tmp_path / name`, and so with its own daemon."""

    def open_named_client(name, **arguments):
        client = clients.open_client(interface, url, tmp_path / name, **arguments)
        return cleanup.enter_context(client)

    return open_named_client
