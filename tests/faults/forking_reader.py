"""A pre-fork server: one `Reader`, and successive children that run `python -m zinfandel read`.

The parent sends a request before each fork, so its `Reader` keeps advancing in the background.
"""

import itertools
import os
import signal
import sys
from types import SimpleNamespace
from unittest import mock

import pailfs
from zinfandel.cli import main
from zinfandel.ingest import read_latest_commit


def run_server():
    signals = []
    signal.signal(signal.SIGTERM, lambda number, _: signals.append(number))
    options = {"cache_directory": os.environ["CACHE_DIRECTORY"], "config": {"threads": 2}}
    with pailfs.open_reader(sys.argv[2], **options) as reader:
        inherited = SimpleNamespace(cursor=reader.cursor, close=lambda: None)
        for index in itertools.takewhile(lambda _: not signals, itertools.count()):
            read_latest_commit(reader)
            if (pid := os.fork()) == 0:
                sys.argv += ["--requests=3", f"--request-seed={index}"]
                with mock.patch("pailfs.open_reader", return_value=inherited):
                    os._exit(main())
            # The reader's own child, which starts a daemon, exits with 1 if another was faster.
            _, wait_status = os.waitpid(pid, 0)
            assert wait_status == 0, f"child {index} ended with {wait_status=}"


if __name__ == "__main__":
    run_server()
