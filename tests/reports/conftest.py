"""The fixtures of the end-to-end tests, and DuckDB client processes."""

import itertools
from contextlib import ExitStack

import pytest

from e2e.conftest import (  # noqa: F401
    cleanup,
    open_reader,
    open_writer,
    start_mount,
    start_python,
    store,
    url,
)
from reports.sql_client import SqlClient
from reports.support import NO_CACHE_OPTIONS


@pytest.fixture
def start_client(cleanup):  # noqa: F811
    """Clients are reaped after the mounts: one that waits for a paused mount cannot exit."""
    clients = cleanup.enter_context(ExitStack())
    return lambda packages=None: clients.enter_context(SqlClient(packages))


@pytest.fixture
def start_writer(start_mount, start_client):  # noqa: F811
    """Returns a new writer mount, and a client that has its database open."""

    def start(name="writer", options=(), packages=None, **config):
        mount = start_mount(name, writer=True, options=options)
        return mount, start_client(packages).open_database(mount.latest, **config)

    return start


@pytest.fixture
def inspect_bucket(start_mount, start_client):  # noqa: F811
    """Returns `function(client)` for a read-only client on a new mount that has no cache."""
    client, indexes = start_client(), itertools.count()

    def inspect(function):
        mount = start_mount(f"inspector-{next(indexes)}", options=NO_CACHE_OPTIONS)
        result = function(client.open_database(mount.latest, read_only=True))
        client.close_database()
        mount.unmount()
        return result

    return inspect
