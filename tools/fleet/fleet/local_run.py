"""Starts every role on one machine, and injects a schedule of faults."""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from pathlib import Path
from urllib.parse import urlsplit

from fleet.recorder import HISTORY_FILE_NAME
from fleet.store_role import RunningStore, mark_fault_end, mark_fault_start, run_store
from fleet.writer_role import BLOCK_BYTES
from zinfandel.history import HistoryFollower, Record, select_successes
from zinfandel.process import wait_for_mount_exit

Process = subprocess.Popen[bytes]

_THROTTLED_SHARE = 0.5
_POLL_SECONDS = 0.05
_TIMEOUT_SECONDS = 600.0
_READER_MACHINE_CPU_COUNT = 4


class _LocalFleet:
    """The role processes of one run. `stack` ends them."""

    def __init__(
        self, stack: contextlib.ExitStack, store: RunningStore, arguments: argparse.Namespace
    ) -> None:
        self._stack = stack
        self._store = store
        self._output_directory: Path = arguments.output_dir
        self._fault_seconds: float = arguments.fault_seconds
        self._rewrite_bytes: int = arguments.rewrite_blocks * BLOCK_BYTES
        self._cache_directory = _create_temporary_directory(stack, arguments.cache_dir)
        self._follower = HistoryFollower(self._output_directory / HISTORY_FILE_NAME)
        self._records: list[Record] = []
        stack.callback(self._wait_for_mount_exits)

    def start_role(
        self, command: str, name: str, *flags: str, wrapper: Sequence[str] = ()
    ) -> Process:
        """Start `python -m fleet COMMAND` as the machine `name`, with the log `NAME.log`."""
        arguments = [
            f"--name={name}",
            f"--store={urlsplit(self._store.control.endpoint).netloc}",
            "--recorder={}:{}".format(*self._store.recorder),
            f"--cache-dir={self._cache_directory / name}",
        ]
        with (self._output_directory / f"{name}.log").open("w") as log:
            process = subprocess.Popen(
                [*wrapper, sys.executable, "-m", "fleet", command, *arguments, *flags],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # Not a new session: the scheduler compares nice values only within a session.
                process_group=0,
            )
        self._stack.callback(_kill_process_group, process)
        return process

    def wait_for_record(self, machine: str, record_type: str, process: Process) -> Record:
        """Return the first successful record of `record_type` from `process`, on `machine`."""

        def find_records() -> list[Record]:
            records = select_successes(self._read_records(), record_type)
            return [record for record in records if record["process"].startswith(f"{machine}.")]

        _wait_until(lambda: bool(find_records()), process, f"{record_type!r} of {machine}")
        return find_records()[0]

    def throttle_store(self) -> None:
        """Answer `_THROTTLED_SHARE` of all requests with 503."""
        with (
            self._mark_fault("throttling"),
            self._store.control.add_rule("error", status=503, probability=_THROTTLED_SHARE),
        ):
            time.sleep(self._fault_seconds)

    def pause_store(self) -> None:
        """Hold every request."""
        with self._mark_fault("store pause", True), self._store.control.add_rule("pause"):
            time.sleep(self._fault_seconds)

    def rewrite_blocks(self, writer: Process) -> None:
        """Run the large checkpoint."""
        self._read_records()
        self._records = [record for record in self._records if record["type"] != "rewrite"]
        writer.send_signal(signal.SIGUSR1)
        self.wait_for_record("writer", "rewrite", writer)

    def freeze_writer(self, writer: Process, standby: Process) -> None:
        """Stop the writer's mount in a large checkpoint, and resume it after the takeover."""
        mount_pid = self.wait_for_record("writer", "open", writer)["mount_pid"]
        threshold = self._count_uploaded_bytes() + self._rewrite_bytes / 8
        writer.send_signal(signal.SIGUSR1)
        _wait_until(lambda: self._count_uploaded_bytes() > threshold, writer, "the checkpoint")
        with self._mark_fault("writer freeze"):
            os.kill(mount_pid, signal.SIGSTOP)
            try:
                time.sleep(self._fault_seconds)
                self.wait_for_record("standby", "open", standby)
            finally:
                os.kill(mount_pid, signal.SIGCONT)
        if writer.wait(_TIMEOUT_SECONDS) == 0:
            raise RuntimeError("the fenced writer exited without an error")

    @contextlib.contextmanager
    def _mark_fault(self, label: str, is_unreachable: bool = False) -> Iterator[None]:
        print(f"Injecting: {label}", file=sys.stderr)
        mark_fault_start(self._store.recorder, label, ["*"], is_unreachable)
        yield
        mark_fault_end(self._store.recorder, label)

    def _count_uploaded_bytes(self) -> int:
        return sum(row.request_bytes for row in self._store.control.get_counters(client="writer"))

    def _read_records(self) -> list[Record]:
        records = self._follower.read_new_records()
        self._records += [record for record in records if record["type"] in ("open", "rewrite")]
        return self._records

    def _wait_for_mount_exits(self) -> None:
        for record in select_successes(self._read_records(), "open"):
            wait_for_mount_exit(record["mount_pid"])


def run_locally(
    arguments: argparse.Namespace,
    load_flags: list[str],
    writer_flags: list[str],
    reader_flags: list[str],
) -> None:
    """Run the command `local`. Only the history and the logs remain afterwards."""
    if not 0 < arguments.mounts <= arguments.readers - arguments.scanners:
        raise ValueError("--mounts must be positive, and at most --readers minus --scanners")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with contextlib.ExitStack() as stack:
        directories = [_create_temporary_directory(stack, path) for path in arguments.data_dir]
        store = stack.enter_context(
            run_store(("127.0.0.1", 0), 0, directories, arguments.output_dir, arguments.read_rate)
        )
        fleet = _LocalFleet(stack, store, arguments)
        print("Loading the database", file=sys.stderr)
        _check_exit(fleet.start_role("load", "loader", *load_flags), None)
        writer = fleet.start_role("writer", "writer", *writer_flags)
        standby = fleet.start_role("writer", "standby", *writer_flags, "--standby-for=writer")
        fleet.wait_for_record("writer", "open", writer)
        # The commits with and without readers are comparable only if both follow this checkpoint.
        time.sleep(arguments.baseline_seconds / 2)
        fleet.rewrite_blocks(writer)
        time.sleep(arguments.baseline_seconds / 2)
        print("Starting the readers", file=sys.stderr)
        readers = [
            fleet.start_role(
                "readers",
                f"reader-{index}",
                f"--readers={len(range(index, arguments.readers, arguments.mounts))}",
                f"--scanners={len(range(index, arguments.scanners, arguments.mounts))}",
                *reader_flags,
                wrapper=_build_reader_wrapper(index / arguments.mounts),
            )
            for index in range(arguments.mounts)
        ]
        # Each step follows its share of `load_seconds` without a fault.
        schedule: list[tuple[float, Callable[[], None]]] = [
            (0.2, fleet.throttle_store),
            (0.15, lambda: fleet.rewrite_blocks(writer)),
            (0.15, fleet.pause_store),
            (0.15, lambda: fleet.freeze_writer(writer, standby)),
            (0.35, lambda: _stop_processes(readers, _TIMEOUT_SECONDS + arguments.idle_seconds)),
        ]
        for share, run_step in schedule:
            time.sleep(share * arguments.load_seconds)
            run_step()
        _stop_processes([standby], _TIMEOUT_SECONDS)


def _build_reader_wrapper(position: float) -> list[str]:
    """Return the command prefix of a reader machine, whose CPUs start at `position` in [0, 1).

    A mount's threads and memory follow its CPU count. The nice value keeps the readers from
    delaying the store and the writer, which stand for other machines.
    """
    cpus = sorted(os.sched_getaffinity(0))
    first_index = int(position * len(cpus))
    selected = (cpus * 2)[first_index : first_index + _READER_MACHINE_CPU_COUNT]
    return ["nice", "taskset", "--cpu-list", ",".join(map(str, selected))]


def _create_temporary_directory(stack: contextlib.ExitStack, parent: Path) -> Path:
    parent.mkdir(parents=True, exist_ok=True)
    return Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="fleet-", dir=parent)))


def _wait_until(is_met: Callable[[], bool], process: Process, description: str) -> None:
    deadline = time.monotonic() + _TIMEOUT_SECONDS
    while not is_met():
        if process.poll() is not None or time.monotonic() > deadline:
            raise RuntimeError(f"waiting for {description} failed: exit status {process.poll()}")
        time.sleep(_POLL_SECONDS)


def _stop_processes(processes: list[Process], timeout_seconds: float) -> None:
    for process in processes:
        process.terminate()
    for process in processes:
        _check_exit(process, timeout_seconds)


def _check_exit(process: Process, timeout_seconds: float | None) -> None:
    if exit_status := process.wait(timeout_seconds):
        raise subprocess.CalledProcessError(exit_status, process.args)


def _kill_process_group(process: Process) -> None:
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
