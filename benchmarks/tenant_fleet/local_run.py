"""Starts every role on one machine, and runs a schedule of rates and faults."""

import argparse
import contextlib
import os
import signal
import time

from fleet import faults
from fleet.faults import STANDBY_MACHINE, TIMEOUT_SECONDS, WRITER_MACHINE, Step
from fleet.local_run import (
    LocalFleet,
    Process,
    build_reader_wrapper,
    check_exit,
    kill_process_group,
    stop_processes,
)


def run_locally(
    arguments: argparse.Namespace,
    load_flags: list[str],
    writer_flags: list[str],
    reader_flags: list[str],
) -> None:
    """Run the command `local`. Only the history and the logs remain afterwards.

    "writer loss" must follow "writer freeze". "reader loss" leaves its `machine_count` machines.
    """
    steps = faults.load_schedule(arguments.schedule)
    with contextlib.ExitStack() as stack:
        fleet = LocalFleet(stack, arguments, __package__, "--profile=realistic")
        check_exit(fleet.start_role("load", "loader", *load_flags), None)
        writers = {WRITER_MACHINE: fleet.start_role("writer", WRITER_MACHINE, *writer_flags)}
        fleet.injector.wait_for_record(WRITER_MACHINE, "open")
        writers[STANDBY_MACHINE] = fleet.start_role("writer", STANDBY_MACHINE, *writer_flags)
        readers = {
            f"reader-{index}": fleet.start_role(
                "readers",
                f"reader-{index}",
                f"--scanners={int(index < arguments.scanners)}",
                *reader_flags,
                wrapper=build_reader_wrapper(index / arguments.mounts),
            )
            for index in range(arguments.mounts)
        }
        for name in readers:
            fleet.injector.wait_for_record(name, "open")

        def kill_machines(step: Step, roles: dict[str, Process], names: list[str]) -> None:
            faults.mark_fault_start(fleet.recorder, step.action, ["*"], False)
            for name in names:
                os.kill(fleet.injector.wait_for_record(name, "open")["mount_pid"], signal.SIGSTOP)
                kill_process_group(roles.pop(name))
                os.kill(fleet.injector.wait_for_record(name, "open")["mount_pid"], signal.SIGKILL)

        def lose_writer(step: Step) -> None:
            if writers[WRITER_MACHINE].wait(TIMEOUT_SECONDS) == 0:
                raise RuntimeError("the fenced writer exited without an error")
            previous_open = fleet.injector.wait_for_record(WRITER_MACHINE, "open")
            writers[WRITER_MACHINE] = fleet.start_role("writer", WRITER_MACHINE, *writer_flags)
            time.sleep(step.duration_seconds)
            kill_machines(step, writers, [STANDBY_MACHINE])
            fleet.injector.wait_for_record(WRITER_MACHINE, "open", previous_open.__ne__)
            faults.mark_fault_end(fleet.recorder, step.action)

        def lose_readers(step: Step) -> None:
            kill_machines(step, readers, list(readers)[step.machine_count :])
            faults.set_request_rate(fleet.recorder, step.request_rate, step.machine_count)
            time.sleep(step.duration_seconds)
            faults.mark_fault_end(fleet.recorder, step.action)

        fleet.injector.run_schedule(
            steps, {"writer loss": lose_writer, "reader loss": lose_readers}
        )
        stop_processes(list(readers.values()), TIMEOUT_SECONDS)
        # The standby stops first, so that it does not take over. A fenced writer has exited.
        for process in reversed(writers.values()):
            if process.poll() is None:
                stop_processes([process], TIMEOUT_SECONDS)
