"""Compares readers and the next writer with the writer that ran the statements."""

import pytest

from extension.clients import dump_database
from extension.writer_process import WriterProcess


class Oracle:
    """A writer whose database is `schema` at a checkpoint, and a reader that follows each step."""

    def __init__(self, writer, open_client, schema, queries):
        self.writer = writer
        self._open_client = open_client
        self._queries = queries
        writer.run_statement(schema)
        writer.run_statement("CHECKPOINT")
        self._reader = open_client("following")
        self.check_reader()

    def run_steps(self, steps):
        """Runs each step: a statement, or a pair of a connection's name and a statement."""
        for step in steps:
            connection, statement = ("main", step) if isinstance(step, str) else step
            self.writer.run_statement(statement, connection)
            self.check_reader()

    def check_reader(self):
        """Records the writer's committed state, and compares the following reader with it."""
        self.expected = self.writer.call_method("dump_database", self._queries)
        self._version = self.writer.call_method("get_version")
        self._check_client(self._reader, "following reader", self._version)

    def check_takeover(self):
        """Kills the writer, checks every kind of client, and returns the next writer."""
        self._check_client(self._open_client("fresh"), "fresh reader")
        self.writer.kill()
        self.writer.wait()
        successor = self._open_client("successor", is_writer=True)
        self._check_all_clients(successor, "after-takeover")
        successor.connect().execute("CHECKPOINT")
        self._check_all_clients(successor, "after-checkpoint")
        return successor

    def _check_all_clients(self, successor, stage):
        self._check_client(successor, f"new writer, {stage}")
        self._check_client(self._reader, f"following reader, {stage}", successor.get_version())
        self._check_client(self._open_client(stage), f"fresh reader, {stage}")

    def _check_client(self, client, description, min_version=None):
        actual = dump_database(client, self._queries, min_version)
        differences = {
            name: {
                "missing": [row for row in expected_rows if row not in actual_rows][:3],
                "unexpected": [row for row in actual_rows if row not in expected_rows][:3],
            }
            for name in actual | self.expected
            if (actual_rows := actual.get(name, []))
            != (expected_rows := self.expected.get(name, []))
        }
        assert actual == self.expected, f"{description} differs from the writer: {differences}"


@pytest.fixture(name="start_oracle")
def create_oracle_factory(interface, url, open_client, cleanup, tmp_path):
    def start_oracle(schema, queries=()):
        writer = cleanup.enter_context(WriterProcess(interface, url, tmp_path / "original"))
        return Oracle(writer, open_client, schema, queries)

    return start_oracle
