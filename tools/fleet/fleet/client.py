"""What writers and readers share: the history stream, the volume and the stop signal."""

import os
import signal
import threading
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fleet.recorder import Address, open_history
from testkit.store_processes import ACCESS_KEY, REGION, SECRET_KEY
from zinfandel.connections import Target
from zinfandel.history import HistoryWriter, Record

BUCKET = "fleet"
VOLUME_PREFIX = "zinfandel"
# The name of each machine that holds a shard of the store starts with this.
STORE_MACHINE_PREFIX = "store"


@dataclass(frozen=True)
class _MountedTarget(Target):
    mount_options: tuple[str, ...] = ()

    def build_api_options(self) -> dict[str, Any]:
        return super().build_api_options() | {"mount_options": self.mount_options}


@dataclass(frozen=True)
class Machine:
    """One writer's or reader's machine: a name, a cache and a mount."""

    name: str
    endpoint: str
    recorder: Address
    cache_directory: Path
    mount_options: tuple[str, ...]
    settings: dict[str, str]

    def open_history(self) -> HistoryWriter:
        """Return a new history of this machine."""
        return open_history(self.recorder, self.name)

    def prepare_target(self, store_client: str) -> Target:
        """Make this process the emulator's client `store_client`, and return the volume."""
        os.environ.update(
            AWS_ENDPOINT_URL=self.endpoint,
            AWS_ACCESS_KEY_ID=f"{ACCESS_KEY}-{store_client}",
            AWS_SECRET_ACCESS_KEY=SECRET_KEY,
            AWS_REGION=REGION,
            AWS_EC2_METADATA_DISABLED="true",
        )
        url = f"s3://{BUCKET}/{VOLUME_PREFIX}"
        return _MountedTarget(url, self.cache_directory, self.settings, self.mount_options)


class ObservedHistory(HistoryWriter):
    """Forwards records to `history`, and keeps the successful `open` for other threads."""

    def __init__(self, history: HistoryWriter) -> None:
        self.process_name = history.process_name
        self._history = history
        self._opened = threading.Event()
        self._open_record: Record = {}

    def append_record(self, record_type: str, **fields: Any) -> None:
        """Forward one record."""
        self._history.append_record(record_type, **fields)
        if record_type == "open" and not fields["error"]:
            self._open_record = fields
            self._opened.set()

    @property
    def is_open(self) -> bool:
        """Whether there has been a successful `open` record."""
        return self._opened.is_set()

    def wait_for_open(self) -> Record:
        """Return the fields of the `open` record."""
        self._opened.wait()
        return self._open_record


def create_signal_event(*signal_numbers: signal.Signals) -> threading.Event:
    """Return an event that each of `signal_numbers` sets."""
    event = threading.Event()
    for number in signal_numbers:
        # The handler may interrupt a holder of the event's lock, so another thread sets the event.
        signal.signal(number, lambda *_: threading.Thread(target=event.set).start())
    return event


def create_stop_event() -> threading.Event:
    """Return an event that SIGINT and SIGTERM set."""
    return create_signal_event(signal.SIGINT, signal.SIGTERM)
