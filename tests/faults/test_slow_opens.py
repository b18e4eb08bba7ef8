"""Python readers whose `prepare_instance` hook takes seconds for each snapshot."""

import time
from contextlib import ExitStack

from faults.cluster import TESTS_DIRECTORY, build_import_environment
from zinfandel.history import read_histories

FAULT_SECONDS = 24
# The durations of successive opens.
CASES = {"constant": "9", "varying": "4,9,1", "beyond_bound": "4,18,18"}


def start_slow_reader(cluster, name, delays):
    (cluster.directory / name).mkdir()
    environment = build_import_environment(TESTS_DIRECTORY) | {
        "CONTROL_DIRECTORY": str(cluster.directory / name),
        "DELAY_SECONDS": delays,
    }
    options = {"environment": environment, "module": "faults.slow_reader"}
    return cluster.start_reader(name, "--rate=5", **options)


def test_slow_opens_never_go_backward_or_exceed_the_freshness_bound(cluster):
    """A snapshot is over 15 s old before its successor is ready. No error is permitted."""
    ingest = cluster.start_writer("ingest", "--commit-interval=0.3")
    readers = [start_slow_reader(cluster, name, delays) for name, delays in CASES.items()]
    with ExitStack() as faults:
        for name in CASES:
            (cluster.directory / name / "delay").touch()
            faults.callback((cluster.directory / name / "delay").unlink)
        time.sleep(FAULT_SECONDS)
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()
    for name in CASES:
        assert len(read_histories([cluster.directory / name / "opens.jsonl"])) >= 2, name
