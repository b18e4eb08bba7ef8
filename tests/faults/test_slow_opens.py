"""Python readers whose snapshot opens take seconds each: serial, overlapping, or without a slot."""

import itertools
import time
from contextlib import ExitStack

from faults.cluster import TESTS_DIRECTORY, build_import_environment
from pailfs.directories import lock_path
from zinfandel.history import read_clock, read_histories

FAULT_SECONDS = 24
SLOT_TIMEOUT_SECONDS = 8
# Whether the machine has an idle CPU, and the durations of successive opens. Opens overlap only
# after one that took over 3 s.
CASES = {
    "serial": (False, "9"),
    "no_slot": (False, "9"),
    "reordered": (True, "4,9,1"),
    "beyond_bound": (True, "4,18,18"),
}


def start_slow_reader(cluster, name, has_idle_cpu, delays):
    for index in range(2):
        (cluster.directory / name / f"slot-{index}").mkdir(parents=True)
    environment = build_import_environment(TESTS_DIRECTORY) | {
        "CONTROL_DIRECTORY": str(cluster.directory / name),
        "DELAY_SECONDS": delays,
        "HAS_IDLE_CPU": str(int(has_idle_cpu)),
    }
    options = {"environment": environment, "module": "faults.slow_reader"}
    return cluster.start_reader(name, "--rate=5", **options)


def list_open_intervals(directory):
    records = read_histories([directory / "opens.jsonl"])
    return sorted((record["started_at"], record["ended_at"]) for record in records)


def test_slow_opens_never_go_backward_or_exceed_the_freshness_bound(cluster):
    """A snapshot is over 15 s old before its successor is ready. No error is permitted."""
    ingest = cluster.start_writer("ingest", "--commit-interval=0.3")
    readers = [start_slow_reader(cluster, name, *case) for name, case in CASES.items()]
    with ExitStack() as faults:
        for path in (cluster.directory / "no_slot").glob("slot-*"):
            faults.enter_context(lock_path(path))
        locked_at = read_clock()
        for name in CASES:
            (cluster.directory / name / "delay").touch()
            faults.callback((cluster.directory / name / "delay").unlink)
        time.sleep(FAULT_SECONDS)
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()

    intervals = {name: list_open_intervals(cluster.directory / name) for name in CASES}
    print(f"{locked_at=}, {intervals=}")
    for name, (has_idle_cpu, _) in CASES.items():
        pairs = itertools.pairwise(intervals[name])
        assert len(intervals[name]) >= (1 if name == "no_slot" else 2), name
        assert any(second[0] < first[1] for first, second in pairs) == has_idle_cpu, name
    assert any(second[1] < first[1] for first, second in itertools.pairwise(intervals["reordered"]))
    assert intervals["no_slot"][0][0] > locked_at + SLOT_TIMEOUT_SECONDS / 2
