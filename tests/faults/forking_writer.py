"""`python -m zinfandel write` through the Python API, with a fork after each commit.

Each child tries to use and close the parent's `Writer` and a `Cursor`. One further child stays
alive until the FIFO `child.fifo` is closed. The FIFO is in $CONTROL_DIRECTORY, where
`versions.jsonl` gets `Writer.version` after each commit.
"""

import os
import sys
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest

import pailfs
from zinfandel.cli import main
from zinfandel.history import HistoryWriter
from zinfandel.ingest import read_latest_commit


def list_held_locks():
    lines = []
    for path in Path("/proc/self/fdinfo").iterdir():
        with suppress(FileNotFoundError):
            lines += [line for line in path.read_text().splitlines() if line.startswith("lock:")]
    return lines


def check_child(connections):
    assert list_held_locks() == []
    for connection in connections:
        with pytest.raises(duckdb.ConnectionException, match="before a fork"):
            connection.execute("SELECT 1")
        connection.close()


def run_writer():
    directory = Path(os.environ["CONTROL_DIRECTORY"])
    history = HistoryWriter((directory / "versions.jsonl").open("a"), "versions")
    readers = []

    def fork_child(writer):
        version = writer.connection.version
        history.append_record("version", commit_number=writer.commit_number, version=version)
        if not readers:
            options = {"cache_directory": directory / "reader.cache", "config": {"threads": 2}}
            readers.append(pailfs.open_reader(sys.argv[2], **options))
            if os.fork() == 0:
                (directory / "child.fifo").read_bytes()
                os._exit(0)
        cursor = readers[0].cursor()
        expected_commit = read_latest_commit(cursor)
        if (pid := os.fork()) == 0:
            check_child([writer.connection, cursor])
            sys.exit(0)
        _, wait_status = os.waitpid(pid, 0)
        assert wait_status == 0, f"the child ended with {wait_status=}"
        assert read_latest_commit(cursor) == expected_commit
        cursor.close()

    return main(fork_child)


if __name__ == "__main__":
    sys.exit(run_writer())
