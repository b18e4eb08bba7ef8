"""Runs stock DuckDB in a child process, which a test can kill or leave blocked on a mount."""

from reports.sql_server import SqlServer
from testkit.child_process import CallError, ChildProcess
from testkit.mount import REPOSITORY_ROOT

DATABASE_NAME = "x.duckdb"
DUCKDB_1_4 = "duckdb-1.4"
DUCKDB_1_5 = "duckdb-1.5"
DUCKDB_2_0_0 = "duckdb-2.0.0"
# DuckDB raised an exception. The message starts with its class name.
QueryError = CallError


def get_package_directory(name):
    """Returns a directory into which scripts/install-duckdb-versions installs Python packages."""
    directory = REPOSITORY_ROOT / ".tools" / name
    assert directory.is_dir(), f"{directory} does not exist: run scripts/install-duckdb-versions"
    return directory


class SqlClient(ChildProcess):
    """One DuckDB connection. `packages` selects another DuckDB version than the default."""

    def __init__(self, packages=None):
        environment = {"PYTHONPATH": str(get_package_directory(packages))} if packages else {}
        super().__init__(SqlServer, environment=environment)

    def open_database(self, directory, *, read_only=False, **config):
        """Closes the current database, opens the one in `directory`, and returns this client."""
        return self._connect(str(directory / DATABASE_NAME), read_only, config)

    def close_database(self):
        return self._connect(":memory:", False, {})

    def run_query(self, query):
        self.send_query(query)
        return self.receive_rows()

    def send_query(self, query):
        self.start_call("run_query", query)

    def receive_rows(self, timeout=120.0):
        return self.receive_result(timeout)

    def terminate_abruptly(self):
        """Sends SIGKILL and waits for the exit, so the WAL remains and the file lock is free."""
        self.kill()
        self.wait()

    def _connect(self, path, read_only, config):
        self.call_method("open_database", path, read_only, config)
        return self
