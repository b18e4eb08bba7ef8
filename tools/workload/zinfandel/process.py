"""Starts a writer or a reader as a child process, and reads its history."""

import contextlib
import math
import os
import signal
import subprocess
import sys
import time
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Self

from zinfandel.connections import Target
from zinfandel.history import HistoryFollower, Record, read_clock, select_successes

_POLL_SECONDS = 0.05
_STOP_TIMEOUT_SECONDS = 10.0
_MOUNT_EXIT_TIMEOUT_SECONDS = 30.0
# In /proc/PID/stat, counted from the field after the command.
_START_TIME_INDEX = 19


class WorkloadProcess:
    """`python -m MODULE ARGUMENTS`, with `NAME.jsonl` and `NAME.log` in `output_directory`.

    `environment` is added to this process's variables. `launcher` is a command that executes the
    rest of its arguments.

    The process has its own process group, so Ctrl-C reaches only the parent. It also has its own
    session, unless `shares_session` is set: Linux can divide the CPU time by session (autogroups).
    Leaving the `with` block kills the process if it still runs.
    """

    def __init__(
        self,
        name: str,
        arguments: Sequence[object],
        output_directory: Path,
        environment: Mapping[str, str] | None = None,
        module: str = "zinfandel",
        launcher: Sequence[str] = (),
        shares_session: bool = False,
    ) -> None:
        self.name = name
        self.history_path = output_directory / f"{name}.jsonl"
        self.log_path = output_directory / f"{name}.log"
        self.history_path.touch(exist_ok=False)
        self._follower = HistoryFollower(self.history_path)
        self._records: list[Record] = []
        command = [*launcher, sys.executable, "-m", module, *map(str, arguments)]
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(
                [*command, f"--name={name}", f"--history={self.history_path}"],
                env={**os.environ, **(environment or {})},
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=not shares_session,
                process_group=0 if shares_session else None,
            )

    def read_records(self) -> list[Record]:
        """Return every record so far."""
        self._records += self._follower.read_new_records()
        return self._records

    def wait_for_record(
        self,
        record_type: str,
        predicate: Callable[[Record], bool] = lambda _: True,
        timeout_seconds: float = 120,
    ) -> Record:
        """Return the first successful record of `record_type` that satisfies `predicate`."""
        deadline = time.monotonic() + timeout_seconds
        while True:
            exit_status = self.process.poll()
            for record in filter(predicate, select_successes(self.read_records(), record_type)):
                return record
            if exit_status is not None or time.monotonic() > deadline:
                raise RuntimeError(
                    f"{self.name} has no matching {record_type!r} record "
                    f"({exit_status=}, {timeout_seconds=}): {self.log_path.read_text()}"
                )
            time.sleep(_POLL_SECONDS)

    def request_stop(self) -> None:
        """Send SIGTERM: the process completes its current operations and closes the database."""
        self.process.send_signal(signal.SIGTERM)

    def wait_for_success(self, timeout_seconds: float | None = 120) -> list[Record]:
        """Wait for exit status 0, and return the whole history."""
        exit_status = self.process.wait(timeout_seconds)
        if exit_status != 0:
            raise RuntimeError(
                f"{self.name} ended with {exit_status=}: {self.log_path.read_text()}"
            )
        return self.read_records()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        self.process.kill()
        self.process.wait()


class ProcessGroup:
    """Workload processes that end together, along with the mounts that they started."""

    def __init__(self, output_directory: Path, shares_session: bool = False) -> None:
        self._output_directory = output_directory
        self._shares_session = shares_session
        self.processes: list[WorkloadProcess] = []

    def start_process(
        self,
        name: str,
        arguments: Sequence[object],
        environment: Mapping[str, str] | None = None,
        module: str = "zinfandel",
    ) -> WorkloadProcess:
        """Start a `WorkloadProcess` in this group."""
        process = WorkloadProcess(
            name,
            arguments,
            self._output_directory,
            environment,
            module,
            shares_session=self._shares_session,
        )
        self.processes.append(process)
        return process

    def read_records(self) -> list[Record]:
        """Return every record so far, one process after another."""
        return [record for process in self.processes for record in process.read_records()]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception_info: object) -> None:
        for process in self.processes:
            process.request_stop()
        deadline = time.monotonic() + _STOP_TIMEOUT_SECONDS
        for process in self.processes:
            with process, contextlib.suppress(subprocess.TimeoutExpired):
                process.process.wait(max(deadline - time.monotonic(), 0))
        for record in self.read_records():
            if "mount_pid" in record and Target(record["target"]).is_url:
                wait_for_mount_exit(record["mount_pid"], record["ended_at"])


def is_running(pid: int) -> bool:
    """Return False for a zombie too, and for a thread of another process that has reused `pid`."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
    except OSError:
        return False
    return f"\nTgid:\t{pid}\n" in status and Path(f"/proc/{pid}/exe").exists()


def list_daemon_sockets(pid: int) -> list[str]:
    """Return the `pailfs status` argument of each volume in the daemon `pid`. Raises OSError."""
    targets = set()
    for path in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            targets.add(str(path.readlink()))
    names = []
    for line in Path(f"/proc/{pid}/net/unix").read_text(errors="replace").splitlines():
        *_, inode, name = line.split()
        if name.startswith("@pailfs/") and f"socket:[{inode}]" in targets and name not in names:
            names.append(name)
    return names


def find_daemon_socket(pid: int) -> str:
    """Return the argument for `pailfs status` that selects the daemon `pid`. Raises OSError."""
    if names := list_daemon_sockets(pid):
        return names[0]
    raise ProcessLookupError(f"{pid=} is not a running `pailfs serve`")


def _read_start_time(pid: int) -> float:
    """Return the `read_clock` time at which `pid` started, or infinity if it has exited."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    except OSError:
        return math.inf
    boot_time = read_clock() - time.clock_gettime(time.CLOCK_BOOTTIME)
    return boot_time + int(fields[_START_TIME_INDEX]) / os.sysconf("SC_CLK_TCK")


def wait_for_mount_exit(pid: int, seen_at: float | None = None) -> None:
    """Wait for a mount that the Python API started, which exits soon after its last user.

    A process that started after the `read_clock` time `seen_at`, by default now, has reused `pid`.
    """
    seen_at = seen_at or read_clock()
    deadline = time.monotonic() + _MOUNT_EXIT_TIMEOUT_SECONDS
    while is_running(pid) and _read_start_time(pid) <= seen_at:
        if time.monotonic() > deadline:
            command = Path(f"/proc/{pid}/cmdline").read_text().split("\0")
            raise TimeoutError(
                f"mount {pid=} is still running {_MOUNT_EXIT_TIMEOUT_SECONDS} s later: {command}"
            )
        time.sleep(_POLL_SECONDS)
