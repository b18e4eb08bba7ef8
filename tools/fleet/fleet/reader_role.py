"""A reader machine: several reader processes that share one mount.

An `idle` record (`started_at`, `ended_at`) is the time for which the mount ran without requests.
"""

import dataclasses
import gc
import multiprocessing
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial

import pailfs
from fleet.client import Machine, ObservedHistory, create_stop_event
from fleet.sampling import start_machine_samplers, start_process_sampler
from zinfandel.reader import ReaderOptions, run_reader

# Enough that a request never queues behind others that wait for the store.
_WORKER_COUNT = 16
# A scan reads about 2.5 MB/s with each of these threads, whatever the dashboards' setting is.
_SCANNER_ASYNC_THREAD_COUNT = 128


@dataclass(frozen=True)
class ReaderLoad:
    """The processes of one machine. `scanner_count` of `reader_count` run one long query."""

    reader_count: int
    scanner_count: int
    request_rate: float
    scan_seconds: float
    idle_seconds: float


def run_reader_role(machine: Machine, load: ReaderLoad) -> None:
    """Run the readers until SIGTERM. Raises RuntimeError if one of them fails."""
    targets = [partial(_run_reader_process, machine, load, i) for i in range(load.reader_count)]
    run_reader_processes(machine, targets)


def run_reader_processes(machine: Machine, targets: Sequence[Callable[[], None]]) -> None:
    """Fork a process for each of `targets`, and forward SIGTERM. Raises if one of them fails."""
    stop_event = create_stop_event()
    # As in a pre-fork server, the processes share the memory of the imported modules.
    gc.freeze()
    context = multiprocessing.get_context("fork")
    processes = [context.Process(target=target) for target in targets]
    for process in processes:
        process.start()
    while not stop_event.wait(1) and any(process.is_alive() for process in processes):
        pass
    for process in processes:
        process.terminate()
    for process in processes:
        process.join()
    exit_codes = [process.exitcode for process in processes]
    if any(exit_codes):
        raise RuntimeError(f"readers of {machine.name} ended with {exit_codes=}")


def _run_reader_process(machine: Machine, load: ReaderLoad, index: int) -> None:
    """Run one reader. That of `index` 0 also samples the mount, and keeps it running while idle."""
    stop_event = create_stop_event()
    history = ObservedHistory(machine.open_history())
    options = ReaderOptions(request_rate=load.request_rate, worker_count=_WORKER_COUNT)
    if index >= load.reader_count - load.scanner_count:
        options = dataclasses.replace(
            options, request_count=1, mix={"full_scan": 1}, scan_duration_seconds=load.scan_seconds
        )
        settings = machine.settings | {"async_threads": str(_SCANNER_ASYNC_THREAD_COUNT)}
        machine = dataclasses.replace(machine, settings=settings)
    start_process_sampler(history)
    if index == 0:
        start_machine_samplers(machine, history)
    target = machine.prepare_target("reader")
    run_reader(target, options, history, stop_event)
    if index == 0 and load.idle_seconds:
        # This reader is idle at once, and only keeps the daemon running.
        with (
            pailfs.open_reader(target.location, idle_timeout=0.1, **target.build_api_options()),
            history.record_operation("idle"),
        ):
            time.sleep(load.idle_seconds)
