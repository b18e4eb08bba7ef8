"""The fixtures of the other suites, and stock DuckDB on a mount with default options."""

from concurrent.futures import ThreadPoolExecutor

import pytest

from e2e.conftest import (  # noqa: F401
    cleanup,
    open_reader,
    open_writer,
    regions,
    start_mount,
    start_python,
    store,
    writer,
)
from e2e.daemons import create_unique_url  # noqa: F401
from extension.attachments import create_attach_function  # noqa: F401
from reports.conftest import start_client  # noqa: F401


@pytest.fixture
def pool(store, cleanup):  # noqa: F811
    """Ends the store's faults and joins its threads before `cleanup` closes their connections."""
    with ThreadPoolExecutor() as executor:
        yield executor
        store.release_all_rules()


@pytest.fixture
def mount(start_client, start_mount):  # noqa: F811
    """A default writer mount. It ends before the clients, which it could block."""
    return start_mount("writer", writer=True, accepts_duckdb_faults=False)


@pytest.fixture
def start_stock_writer(mount, start_client):  # noqa: F811
    """Starts a client that has attached the database of `mount` as `x`, with `options`."""

    def start(packages=None, options="READ_WRITE"):
        client = start_client(packages)
        client.run_query(f"ATTACH '{mount.latest}/x.duckdb' ({options}); USE x")
        client.call_method("run_query", "USE x", 1)
        return client

    return start
