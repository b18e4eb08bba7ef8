"""The time from a writer's end to its standby's first commit, and whether a fault causes one."""

import os
import random
import signal
import time
from typing import Any

from benchmarks.context import Context, check_history
from benchmarks.datasets import copy_zinfandel_database
from benchmarks.report import Report
from benchmarks.workload_runner import PROCESS_TIMEOUT_SECONDS, WorkloadRunner
from zinfandel.history import read_clock, select_successes
from zinfandel.process import WorkloadProcess

_ROW_COUNT = 10_000_000
_COMMIT_INTERVAL_SECONDS = 5
_WAIT_SECONDS = 40
_FAULT_SECONDS = 40
# Longer than the standby's timeout, in which a takeover after the fault would happen.
_OBSERVATION_SECONDS = 10
_TARGET_SECONDS = 10
_FAULT_RULES: dict[str, dict[str, Any]] = {
    "50% throttled": {"action": "error", "status": 503, "probability": 0.5},
    "90% throttled": {"action": "error", "status": 503, "probability": 0.9},
    "outage": {"action": "black_hole"},
    "outage of writes": {"action": "error", "method": "PUT"},
}


class _Writers:
    """A writer and its standby, each with a machine's cache and store client."""

    def __init__(self, context: Context, runner: WorkloadRunner, url: str) -> None:
        self._context, self._runner, self._url = context, runner, url
        self.writer = self._start_standby()
        self.writer.wait_for_record("commit", timeout_seconds=PROCESS_TIMEOUT_SECONDS)
        self.standby = self._start_standby()

    def _start_standby(self) -> WorkloadProcess:
        name = f"writer-{len(self._runner.processes)}"
        arguments = ["--if-active=wait", f"--commit-interval={_COMMIT_INTERVAL_SECONDS}"]
        return self._runner.start_client(name, name, "write", self._url, *arguments)

    def replace_writer(self, *, is_killed: bool) -> tuple[float, float]:
        """Return the seconds to the standby's open, and to its first commit."""
        options = self._context.options
        time.sleep(_WAIT_SECONDS * options.time_scale + random.uniform(1, _COMMIT_INTERVAL_SECONDS))
        if is_killed:
            ended_at = read_clock()
            os.kill(self.writer.wait_for_record("open")["mount_pid"], signal.SIGKILL)
            self.writer.process.kill()
        else:
            self.writer.request_stop()
            ended_at = self.writer.wait_for_record("close")["ended_at"]
        opened, committed = map(self.standby.wait_for_record, ("open", "commit"))
        commits = select_successes(self.writer.read_records(), "commit")
        if opened["commit_number"] < commits[-1]["commit_number"]:
            raise RuntimeError(f"{self.standby.name} lacks the acknowledged commit {commits[-1]}")
        self.writer, self.standby = self.standby, self._start_standby()
        return opened["ended_at"] - ended_at, committed["ended_at"] - ended_at


def measure_failover(context: Context, report: Report) -> None:
    """A standby's takeover after a death and a close, and none after throttling or an outage."""
    row_count = context.options.scale_size(_ROW_COUNT)
    report.parameters["row_count"] = row_count
    url = copy_zinfandel_database(context, row_count, "sequential")["pailfs"]
    with WorkloadRunner(context) as runner:
        writers = _Writers(context, runner, url)
        for subject in ["killed", "closed"] * context.options.repeat_count:
            open_seconds, commit_seconds = writers.replace_writer(is_killed=subject == "killed")
            report.add_sample("open", subject, open_seconds, "s")
            report.add_sample("first commit", subject, commit_seconds, "s")
        for subject, rule in _FAULT_RULES.items():
            with context.store.add_rule(**rule):
                time.sleep(_FAULT_SECONDS * context.options.time_scale)
            time.sleep(_OBSERVATION_SECONDS)
            takeover_count = len(select_successes(writers.standby.read_records(), "open"))
            report.add_target(f"false takeovers, {subject}", takeover_count, 0)
        writers.standby.process.kill()
    # The last commit of a killed writer may fail. No other operation may.
    check_history([record for record in runner.read_records() if record["type"] != "commit"])
    slowest_seconds = max(report.measurements["first commit"]["killed"].samples)
    report.add_target("first commit after a death, max (s)", slowest_seconds, _TARGET_SECONDS)
