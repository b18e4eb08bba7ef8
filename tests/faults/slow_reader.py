"""`python -m zinfandel read` with a `prepare_instance` hook that delays each snapshot open.

While $CONTROL_DIRECTORY/delay exists, the opens take each of the comma-separated $DELAY_SECONDS in
turn, and are recorded in `opens.jsonl` there. So that other tests cannot affect which opens overlap
or wait, $HAS_IDLE_CPU (0 or 1) replaces the machine's load, and `slot-*` there its advance slots.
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


def run_reader():
    directory = Path(os.environ["CONTROL_DIRECTORY"])
    delays = itertools.cycle(map(float, os.environ["DELAY_SECONDS"].split(",")))

    def delay_open(_connection):
        if (directory / "delay").exists():
            with history.record_operation("delayed_open"):
                deadline = time.monotonic() + next(delays)
                while (directory / "delay").exists() and time.monotonic() < deadline:
                    time.sleep(0.05)

    open_reader = functools.partial(pailfs.open_reader, prepare_instance=delay_open)
    with (
        (directory / "opens.jsonl").open("x") as stream,
        mock.patch("pailfs.open_reader", open_reader),
        mock.patch("pailfs.overlap.has_idle_cpu", lambda: os.environ["HAS_IDLE_CPU"] == "1"),
        mock.patch("pailfs.open_slots.list_slot_paths", lambda: list(directory.glob("slot-*"))),
    ):
        history = HistoryWriter(stream, "hook")
        return main()


if __name__ == "__main__":
    sys.exit(run_reader())
