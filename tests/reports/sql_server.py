"""The side of `SqlClient` that runs in its child process."""

import json
from contextlib import suppress

import duckdb

BASE_CONFIG = {"threads": 2, "autoinstall_known_extensions": False}


class SqlServer:
    def __init__(self):
        self._connection = duckdb.connect(config=BASE_CONFIG)

    def open_database(self, path, read_only, config):
        with suppress(duckdb.Error):
            self._connection.close()
        self._connection = duckdb.connect(path, read_only, BASE_CONFIG | config)

    def run_query(self, query):
        """Returns the rows, in which a value that JSON lacks is a string."""
        rows = json.loads(json.dumps(self._connection.execute(query).fetchall(), default=str))
        return [tuple(row) for row in rows]
