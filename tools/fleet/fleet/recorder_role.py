"""The recorder's machine: the recorder, and the samples of the store."""

import contextlib
import threading
from collections.abc import Iterator
from functools import partial
from pathlib import Path

from fleet import sampling
from fleet.recorder import HISTORY_FILE_NAME, Address, Recorder, open_history
from testkit.store_control import StoreControl


@contextlib.contextmanager
def run_recorder(
    name: str, listen: Address, control: StoreControl, output_directory: Path
) -> Iterator[Address]:
    """Run the recorder on the machine `name`, and yield its address. Port 0 selects a free port."""
    output_directory.mkdir(parents=True, exist_ok=True)
    with contextlib.ExitStack() as stack:
        recorder = stack.enter_context(Recorder(listen, output_directory / HISTORY_FILE_NAME))
        threading.Thread(target=recorder.serve_forever, daemon=True).start()
        stack.callback(recorder.shutdown)
        address = (listen[0], recorder.server_address[1])
        history = open_history(address, name)
        for record_type, generate_samples in (
            ("store_sample", partial(sampling.generate_store_samples, control)),
            ("machine_sample", partial(sampling.generate_machine_samples, name, address)),
        ):
            stack.callback(sampling.start_sampler(history, record_type, generate_samples))
        yield address
