"""A writer in a process of its own, so that a test can send it SIGKILL."""

import threading
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack

from extension.clients import dump_database, open_client
from testkit.child_process import CallError, ChildProcess


class StatementError(Exception):
    """The writer raised an exception with this message."""


class WriterProcess(ChildProcess):
    """Calls the methods of `WriterServer`. `connection` names one of the writer's connections."""

    def __init__(self, interface, url, cache_directory):
        super().__init__(WriterServer, interface, url, str(cache_directory))

    def call_method(self, name, *arguments):
        try:
            return super().call_method(name, *arguments)
        except CallError as error:
            raise StatementError(error.message) from error

    def run_statement(self, statement, connection="main"):
        self.call_method("run_statement", statement, connection)

    def start_blocked_statement(self, statement, connection):
        """Starts `statement`, and checks that it is still running a second later."""
        self.call_method("start_blocked_statement", statement, connection)

    def finish_statement(self):
        """Waits for the blocked statement, and raises its error."""
        self.call_method("finish_statement")


class WriterServer:
    def __init__(self, interface, url, cache_directory):
        self._cleanup = ExitStack()
        self._client = self._cleanup.enter_context(
            open_client(interface, url, cache_directory, is_writer=True)
        )
        self._connections = defaultdict(self._client.connect)
        self._checkpoint = None
        self._blocked_statement = None

    def run_statement(self, statement, connection):
        self._connections[connection].execute(statement).fetchall()

    def start_blocked_statement(self, statement, connection):
        future = ThreadPoolExecutor(1).submit(self.run_statement, statement, connection)
        assert not wait([future], timeout=1).done, f"not blocked: {future.exception()=}"
        self._blocked_statement = future

    def finish_statement(self):
        self._blocked_statement.result()

    def start_checkpoint(self):
        connection = self._connections["checkpoint"]
        self._checkpoint = threading.Thread(target=connection.execute, args=["CHECKPOINT"])
        self._checkpoint.start()

    def is_checkpoint_running(self):
        return self._checkpoint.is_alive()

    def get_version(self):
        return self._client.get_version()

    def dump_database(self, queries):
        return dump_database(self._client, queries)
