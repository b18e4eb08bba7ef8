"""Runs stock DuckDB in a child process, which a test can kill or leave blocked on a mount."""

import json
import os
import select
import subprocess
import sys
from pathlib import Path

from testkit.mount import REPOSITORY_ROOT

DATABASE_NAME = "x.duckdb"
DUCKDB_1_5 = "duckdb-1.5"
DUCKDB_2_0_0 = "duckdb-2.0.0"


class QueryError(Exception):
    """DuckDB raised an exception. The message starts with its class name."""


def get_package_directory(name):
    """Returns a directory into which scripts/install-duckdb-versions installs Python packages."""
    directory = REPOSITORY_ROOT / ".tools" / name
    assert directory.is_dir(), f"{directory} does not exist: run scripts/install-duckdb-versions"
    return directory


class SqlClient(subprocess.Popen):
    """One DuckDB connection. `packages` selects another DuckDB version than the default."""

    def __init__(self, packages=None):
        environment = {"PYTHONPATH": str(get_package_directory(packages))} if packages else {}
        super().__init__(
            [sys.executable, Path(__file__).with_name("sql_server.py")],
            env=os.environ | environment,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )

    def open_database(self, directory, *, read_only=False, **config):
        """Closes the current database, opens the one in `directory`, and returns this client."""
        return self._connect(str(directory / DATABASE_NAME), read_only, config)

    def close_database(self):
        return self._connect(":memory:", False, {})

    def run_query(self, query):
        self.send_query(query)
        return self.receive_rows()

    def send_query(self, query):
        self._send_request(query=query)

    def has_reply(self, timeout=0.0):
        return bool(select.select([self.stdout], [], [], timeout)[0])

    def receive_rows(self, timeout=120.0):
        assert self.has_reply(timeout), f"no reply in {timeout} s"
        line = self.stdout.readline()
        assert line, f"the DuckDB process exited with code {self.wait()}"
        reply = json.loads(line)
        if "error" in reply:
            raise QueryError(reply["error"])
        return [tuple(row) for row in reply["rows"]]

    def terminate_abruptly(self):
        """Sends SIGKILL and waits for the exit, so the WAL remains and the file lock is free."""
        self.kill()
        self.wait()

    def _connect(self, path, read_only, config):
        self._send_request(path=path, read_only=read_only, config=config)
        self.receive_rows()
        return self

    def _send_request(self, **request):
        self.stdin.write(json.dumps(request).encode() + b"\n")

    def __exit__(self, *exception_info):
        self.kill()
        super().__exit__(*exception_info)
