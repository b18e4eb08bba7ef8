"""One interface over the Python package and over plain SQL on the extension."""

from contextlib import contextmanager
from pathlib import Path

import duckdb

import pailfs
from testkit.instances import connect_with_extension
from testkit.mount import read_status

INTERFACES = ("python", "sql")
BASE_CONFIG = {"autoinstall_known_extensions": False}


class PythonClient:
    """A writer or reader of the Python package."""

    def __init__(self, url, cache_directory, is_writer, config):
        arguments = {"cache_directory": cache_directory, "config": BASE_CONFIG | config}
        if is_writer:
            self._client = pailfs.open_writer(url, **arguments)
        else:
            self._client = pailfs.open_reader(url, idle_timeout=600, **arguments)

    def connect(self, min_version=None):
        """Returns a new connection. On a reader, it sees at least `min_version`."""
        if min_version is None:
            return self._client.cursor()
        return self._client.cursor(min_version=min_version)

    def get_version(self):
        return self._client.version

    def close(self):
        self._client.close()


class SqlClient:
    """A stock DuckDB instance that has attached the volume as `db`."""

    def __init__(self, url, cache_directory, is_writer, config):
        options = f"cache_directory={cache_directory}&writer={is_writer}&takeover={is_writer}"
        self._root = connect_with_extension(BASE_CONFIG | config)
        self._root.execute(f"ATTACH 'pailfs:{url}?{options}' AS db")

    def connect(self, min_version=None):
        """Returns a new connection. On a reader, it sees at least `min_version`."""
        connection = self._root.cursor()
        if min_version is not None:
            connection.execute(f"SELECT pailfs_wait_for_version('db', {min_version})").fetchall()
        return connection.execute("USE db")

    def get_version(self):
        with self._root.cursor() as connection:
            return connection.execute("SELECT pailfs_version('db')").fetchall()[0][0]

    def close(self):
        self._root.close()


class MountClient:
    """Stock DuckDB on a writer mount. Unlike the extension, it commits during a checkpoint."""

    def __init__(self, mountpoint):
        self._mountpoint = Path(mountpoint)
        self._root = duckdb.connect(self._mountpoint / "latest/db.duckdb", config=BASE_CONFIG)

    def connect(self, min_version=None):
        return self._root.cursor()

    def get_version(self):
        return read_status(self._mountpoint)["version"]

    def close(self):
        self._root.close()


@contextmanager
def open_client(interface, url, cache_directory, *, is_writer=False, config=None):
    """For the interface "mount", `url` is the mountpoint."""
    if interface == "mount":
        client = MountClient(url)
    else:
        client_class = {"python": PythonClient, "sql": SqlClient}[interface]
        client = client_class(url, cache_directory, is_writer, config or {})
    try:
        yield client
    finally:
        client.close()


def dump_database(client, queries=(), min_version=None):
    """Returns the schema, the rows of every table and view, and the results of `queries`.

    Values are text in UTC, so the result does not depend on a session.
    """
    with client.connect(min_version) as connection:

        def fetch_rows(query):
            result = connection.execute(f"SELECT COLUMNS(*)::VARCHAR FROM ({query}) ORDER BY ALL")
            return [list(row) for row in result.fetchall()]

        connection.execute("SET TimeZone = 'UTC'")
        condition = "WHERE database_name = current_database()"
        dump = {
            name: fetch_rows(f"SELECT {columns} FROM duckdb_{name}() {condition} {extra_condition}")
            for name, columns, extra_condition in [
                ("columns", "table_name, column_index, column_name, data_type", "AND NOT internal"),
                ("indexes", "table_name, index_name", ""),
                ("sequences", "sequence_name", ""),
            ]
        }
        table_queries = sorted({f'FROM "{row[0]}"' for row in dump["columns"]})
        return dump | {query: fetch_rows(query) for query in [*table_queries, *queries]}
