"""The side of `SqlClient` that runs in its child process."""

import json
import os
import threading
from collections import defaultdict
from contextlib import suppress

import duckdb

BASE_CONFIG = {"threads": 2, "autoinstall_known_extensions": False}


class SqlServer:
    def __init__(self):
        self._connection = duckdb.connect(config=BASE_CONFIG)
        self._cursors = defaultdict(lambda: self._connection.cursor())

    def open_database(self, path, read_only, config):
        self._cursors.clear()
        with suppress(duckdb.Error):
            self._connection.close()
        self._connection = duckdb.connect(path, read_only, BASE_CONFIG | config)

    def check_access(self, path):
        return os.access(path, os.F_OK)

    def start_background_query(self, query):
        threading.Thread(target=self._connection.cursor().execute, args=[query]).start()

    def run_query(self, query, connection_index=0):
        """Returns the rows, in which a value that JSON lacks is a string."""
        connection = self._cursors[connection_index] if connection_index else self._connection
        rows = json.loads(json.dumps(connection.execute(query).fetchall(), default=str))
        return [tuple(row) for row in rows]
