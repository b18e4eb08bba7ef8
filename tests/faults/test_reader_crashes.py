"""SIGKILL of a Python reader's mount, while the writer commits."""

import os
import signal

from e2e.support import find_daemons


def test_python_reader_never_goes_backward_across_restarts(cluster):
    ingest = cluster.start_writer("ingest", "--commit-interval=0.3")
    reader = cluster.start_reader("api", "--rate=5")
    for _ in range(3):
        [pid] = find_daemons(cluster.directory / "api.cache")
        with cluster.record_fault("killed", "api"):
            os.kill(pid, signal.SIGKILL)
            cluster.wait_for_progress(ingest, [reader])
        cluster.wait_for_progress(ingest, [reader], commit_count=4)
    cluster.check_promises()
