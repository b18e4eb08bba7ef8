"""Starts every role on one machine, and runs a schedule of faults."""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Sequence
from pathlib import Path
from urllib.parse import urlsplit

from fleet.client import BUCKET, STORE_MACHINE_PREFIX
from fleet.faults import STANDBY_MACHINE, TIMEOUT_SECONDS, WRITER_MACHINE, Injector, load_schedule
from fleet.recorder import HISTORY_FILE_NAME
from fleet.recorder_role import run_recorder
from testkit.store_control import StoreControl
from testkit.store_processes import start_emulator, stop_process
from zinfandel.history import read_histories, select_successes
from zinfandel.process import wait_for_mount_exit

Process = subprocess.Popen[bytes]

_READER_MACHINE_CPU_COUNT = 4


class LocalFleet:
    """The processes of one run, with one shard of the store in each data directory.

    `stack` ends them. `module` is the Python module that has the roles.
    """

    def __init__(
        self, stack: contextlib.ExitStack, arguments: argparse.Namespace, module: str, *flags: str
    ) -> None:
        """Start the store, whose shards get `flags`, and the recorder."""
        if (history_path := arguments.output_dir / HISTORY_FILE_NAME).exists():
            raise FileExistsError(f"{history_path} is the history of another store")
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        self._stack, self._module = stack, module
        self._output_directory: Path = arguments.output_dir
        shard_flags = [f"--bucket={BUCKET}", *flags]
        shards = [
            self._start_emulator(*shard_flags, f"--data-dir={self._create_directory(parent)}")
            for parent in arguments.data_dir
        ]
        self._control = StoreControl(self._start_emulator(*(f"--shard={url}" for url in shards)))
        self.recorder = stack.enter_context(
            run_recorder(
                STORE_MACHINE_PREFIX, ("127.0.0.1", 0), self._control, self._output_directory
            )
        )
        self.injector = Injector(self._control, self.recorder)
        self._cache_directory = self._create_directory(arguments.cache_dir)
        stack.callback(self._wait_for_mount_exits)

    def start_role(
        self, command: str, name: str, *flags: str, wrapper: Sequence[str] = ()
    ) -> Process:
        """Start `python -m MODULE COMMAND` as the machine `name`, with the log `NAME.log`."""
        arguments = [
            f"--name={name}",
            f"--store={urlsplit(self._control.endpoint).netloc}",
            "--recorder={}:{}".format(*self.recorder),
            f"--cache-dir={self._cache_directory / name}",
        ]
        with (self._output_directory / f"{name}.log").open("a") as log:
            process = subprocess.Popen(
                [*wrapper, sys.executable, "-m", self._module, command, *arguments, *flags],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                # Not a new session: the scheduler compares nice values only within a session.
                process_group=0,
            )
        self._stack.callback(kill_process_group, process)
        return process

    def _start_emulator(self, *flags: str) -> str:
        process, endpoint = start_emulator(flags)
        self._stack.callback(stop_process, process)
        return endpoint

    def _create_directory(self, parent: Path) -> Path:
        parent.mkdir(parents=True, exist_ok=True)
        directory = tempfile.TemporaryDirectory(prefix="fleet-", dir=parent)
        return Path(self._stack.enter_context(directory))

    def _wait_for_mount_exits(self) -> None:
        records = read_histories([self._output_directory / HISTORY_FILE_NAME])
        for record in select_successes(records, "open"):
            wait_for_mount_exit(record["mount_pid"], record["ended_at"])


def run_locally(
    arguments: argparse.Namespace,
    load_flags: list[str],
    writer_flags: list[str],
    reader_flags: list[str],
) -> None:
    """Run the command `local`. Only the history and the logs remain afterwards."""
    if not 0 < arguments.mounts <= arguments.readers - arguments.scanners:
        raise ValueError("--mounts must be positive, and at most --readers minus --scanners")
    steps = load_schedule(arguments.schedule)
    with contextlib.ExitStack() as stack:
        fleet = LocalFleet(stack, arguments, "fleet", f"--read-rate={arguments.read_rate}")
        print("Loading the database", file=sys.stderr)
        check_exit(fleet.start_role("load", "loader", *load_flags), None)
        writer = fleet.start_role("writer", WRITER_MACHINE, *writer_flags)
        fleet.injector.wait_for_record(WRITER_MACHINE, "open")
        standby = fleet.start_role("writer", STANDBY_MACHINE, *writer_flags)
        # The commits with and without readers are comparable only if both follow this checkpoint.
        time.sleep(arguments.baseline_seconds / 2)
        fleet.injector.rewrite_blocks()
        time.sleep(arguments.baseline_seconds / 2)
        print("Starting the readers", file=sys.stderr)
        readers = [
            fleet.start_role(
                "readers",
                f"reader-{index}",
                f"--readers={len(range(index, arguments.readers, arguments.mounts))}",
                f"--scanners={len(range(index, arguments.scanners, arguments.mounts))}",
                *reader_flags,
                wrapper=build_reader_wrapper(index / arguments.mounts),
            )
            for index in range(arguments.mounts)
        ]
        fleet.injector.run_schedule(steps)
        stop_processes(readers, TIMEOUT_SECONDS + arguments.idle_seconds)
        stop_processes([standby], TIMEOUT_SECONDS)
        if all(step.action != "writer freeze" for step in steps):
            stop_processes([writer], TIMEOUT_SECONDS)
        elif writer.wait(TIMEOUT_SECONDS) == 0:
            raise RuntimeError("the fenced writer exited without an error")


def build_reader_wrapper(position: float) -> list[str]:
    """Return the command prefix of a reader machine, whose CPUs start at `position` in [0, 1).

    A mount's threads and memory follow its CPU count. The nice value keeps the readers from
    delaying the store and the writer, which stand for other machines.
    """
    cpus = sorted(os.sched_getaffinity(0))
    first_index = int(position * len(cpus))
    selected = (cpus * 2)[first_index : first_index + _READER_MACHINE_CPU_COUNT]
    return ["nice", "taskset", "--cpu-list", ",".join(map(str, selected))]


def stop_processes(processes: list[Process], timeout_seconds: float) -> None:
    """Send SIGTERM to all `processes`, and raise unless each exits with status 0."""
    for process in processes:
        process.terminate()
    for process in processes:
        check_exit(process, timeout_seconds)


def check_exit(process: Process, timeout_seconds: float | None) -> None:
    """Raise unless `process` exits with status 0."""
    if exit_status := process.wait(timeout_seconds):
        raise subprocess.CalledProcessError(exit_status, process.args)


def kill_process_group(process: Process) -> None:
    """Send SIGKILL to `process` and its forked readers, unless it has exited."""
    if process.poll() is None:
        os.killpg(process.pid, signal.SIGKILL)
        process.wait()
