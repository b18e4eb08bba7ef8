"""A writer in a process of its own, so that a test can send it SIGKILL."""

import json
import sys
import threading
from collections import defaultdict

import duckdb

from e2e.support import PythonProcess
from extension.clients import dump_database, open_client


class StatementError(Exception):
    """The writer raised a `duckdb.Error` with this message."""


class WriterProcess(PythonProcess):
    """Calls the methods of `WriterServer`. `connection` names one of the writer's connections."""

    def __init__(self, interface, url, cache_directory):
        source = f"""
            from extension.writer_process import serve_requests
            serve_requests({interface!r}, url, {str(cache_directory)!r})
        """
        super().__init__(source, url)

    def call_method(self, name, *arguments):
        self.stdin.write(json.dumps([name, arguments]).encode() + b"\n")
        error, result = json.loads(self.read_line())
        if error is not None:
            raise StatementError(error)
        return result

    def run_statement(self, statement, connection="main"):
        self.call_method("run_statement", statement, connection)

    def read_line(self, timeout=120.0):
        # An unbuffered `readline` makes one system call for each byte.
        length = int(super().read_line(timeout))
        content = b""
        while len(content) < length:
            content += (chunk := self.stdout.read(length - len(content)))
            assert chunk, f"the writer exited with code {self.wait()}"
        return content


class WriterServer:
    def __init__(self, client):
        self._client = client
        self._connections = defaultdict(client.connect)
        self._checkpoint = None

    def run_statement(self, statement, connection):
        self._connections[connection].execute(statement).fetchall()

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


def serve_requests(interface, url, cache_directory):
    with open_client(interface, url, cache_directory, is_writer=True) as client:
        server = WriterServer(client)
        for line in sys.stdin:
            name, arguments = json.loads(line)
            try:
                reply = json.dumps([None, getattr(server, name)(*arguments)])
            except duckdb.Error as error:
                reply = json.dumps([str(error), None])
            print(f"{len(reply)}\n{reply}", end="")
