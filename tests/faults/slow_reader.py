"""`python -m zinfandel read` with a `prepare_instance` hook that delays each snapshot open.

The hook reads the database, so it runs for each version. While $CONTROL_DIRECTORY/delay exists, the
opens take each of the comma-separated $DELAY_SECONDS in turn, and are recorded in `opens.jsonl`.
"""

import functools
import itertools
import os
import sys
import time
from pathlib import Path
from unittest import mock

import pailfs
from zinfandel.cli import main
from zinfandel.history import HistoryWriter
from zinfandel.ingest import read_latest_commit


def run_reader():
    directory = Path(os.environ["CONTROL_DIRECTORY"])
    delays = itertools.cycle(map(float, os.environ["DELAY_SECONDS"].split(",")))

    def delay_open(connection):
        read_latest_commit(connection)
        if (directory / "delay").exists():
            with history.record_operation("delayed_open"):
                deadline = time.monotonic() + next(delays)
                while (directory / "delay").exists() and time.monotonic() < deadline:
                    time.sleep(0.05)

    open_reader = functools.partial(pailfs.open_reader, prepare_instance=delay_open)
    with (
        (directory / "opens.jsonl").open("x") as stream,
        mock.patch("pailfs.open_reader", open_reader),
    ):
        history = HistoryWriter(stream, "hook")
        return main()


if __name__ == "__main__":
    sys.exit(run_reader())
