"""The store's machine: the emulator and the recorder. Also the records that mark faults."""

import contextlib
import threading
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

from fleet import sampling
from fleet.client import BUCKET
from fleet.recorder import HISTORY_FILE_NAME, Address, Recorder, open_history
from testkit.store_control import StoreControl
from testkit.store_processes import start_emulator, stop_process
from zinfandel.history import read_clock

STORE_MACHINE = "store"


@dataclass(frozen=True)
class RunningStore:
    """The emulator's control client and the recorder's address."""

    control: StoreControl
    recorder: Address


@contextlib.contextmanager
def run_store(
    listen: Address,
    recorder_port: int,
    data_directories: Sequence[Path],
    output_directory: Path,
    read_rate: int,
) -> Iterator[RunningStore]:
    """Run the emulator, with its default latency, and the recorder. Port 0 selects a free port."""
    host, port = listen
    output_directory.mkdir(parents=True, exist_ok=True)
    arguments = [f"--listen={host}:{port}", f"--bucket={BUCKET}", f"--read-rate={read_rate}"]
    arguments += [f"--data-dir={directory}" for directory in data_directories]
    with contextlib.ExitStack() as stack:
        recorder = stack.enter_context(
            Recorder((host, recorder_port), output_directory / HISTORY_FILE_NAME)
        )
        threading.Thread(target=recorder.serve_forever, daemon=True).start()
        stack.callback(recorder.shutdown)
        emulator, endpoint = start_emulator(arguments)
        stack.callback(stop_process, emulator)
        store = RunningStore(StoreControl(endpoint), (host, recorder.server_address[1]))
        history = open_history(store.recorder, STORE_MACHINE)
        for record_type, generate_samples in (
            ("store_sample", partial(sampling.generate_store_samples, store.control)),
            (
                "machine_sample",
                partial(sampling.generate_machine_samples, STORE_MACHINE, store.recorder),
            ),
        ):
            stack.callback(sampling.start_sampler(history, record_type, generate_samples))
        yield store


def mark_fault_start(
    recorder: Address, label: str, machines: Sequence[str], is_unreachable: bool
) -> None:
    """Record that the fault `label` starts on `machines`, which are shell-style name patterns.

    Only `is_unreachable`, a fault between those machines and the store, relaxes a promise.
    """
    open_history(recorder, STORE_MACHINE).append_record(
        "mark_start",
        label=label,
        machines=machines,
        is_unreachable=is_unreachable,
        started_at=read_clock(),
    )


def mark_fault_end(recorder: Address, label: str) -> None:
    """Record that the fault `label` has ended."""
    history = open_history(recorder, STORE_MACHINE)
    history.append_record("mark_end", label=label, ended_at=read_clock())
