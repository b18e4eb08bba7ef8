"""The fault schedule: its file, its injection, and the records that mark each fault."""

import contextlib
import os
import signal
import sys
import time
import tomllib
from collections.abc import Callable, Iterator, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path

from fleet.recorder import Address, RecorderClient, open_history
from fleet.writer_role import BLOCK_BYTES
from testkit.store_control import StoreControl
from zinfandel.history import Record, read_clock

WRITER_MACHINE = "writer"
STANDBY_MACHINE = "standby"
INJECTOR_MACHINE = "injector"
TIMEOUT_SECONDS = 600.0

_POLL_SECONDS = 0.05


@dataclass(frozen=True)
class Step:
    """A `[[step]]` table of a schedule. It starts `delay_seconds` after the previous step ends.

    A step with `instruction` is injected by another tool, and marked under the label `action`.
    `throttled_share` belongs to the action "throttling", and the last two fields to "rate".
    """

    action: str
    delay_seconds: float
    duration_seconds: float = 0.0
    instruction: str = ""
    throttled_share: float = 0.5
    request_rate: float = 0.0
    machine_count: int = 0


def load_schedule(path: Path) -> list[Step]:
    """Return the steps in the TOML file `path`."""
    steps = [Step(**fields) for fields in tomllib.loads(path.read_text())["step"]]
    for step in steps:
        if not step.instruction and step.action not in _ACTIONS:
            raise ValueError(f"{path}: action must be in {list(_ACTIONS)}, got {step.action!r}")
    return steps


def mark_fault_start(
    recorder: Address, label: str, machines: Sequence[str], is_unreachable: bool
) -> None:
    """Record that the fault `label` starts on `machines`, which are shell-style name patterns.

    Only `is_unreachable`, a fault between those machines and the store, relaxes a promise.
    """
    open_history(recorder, INJECTOR_MACHINE).append_record(
        "mark_start",
        label=label,
        machines=machines,
        is_unreachable=is_unreachable,
        started_at=read_clock(),
    )


def mark_fault_end(recorder: Address, label: str) -> None:
    """Record that the fault `label` has ended."""
    history = open_history(recorder, INJECTOR_MACHINE)
    history.append_record("mark_end", label=label, ended_at=read_clock())


def set_request_rate(recorder: Address, request_rate: float, machine_count: int) -> None:
    """Divide `request_rate` among `machine_count` machines whose readers follow the recorder."""
    if request_rate <= 0 or machine_count <= 0:
        raise ValueError(f"{request_rate=} and {machine_count=} must be positive")
    open_history(recorder, INJECTOR_MACHINE).append_record(
        "rate", request_rate=request_rate, machine_count=machine_count, started_at=read_clock()
    )


class Injector:
    """Injects faults into the store, and into the writer, which must run on this machine."""

    def __init__(self, control: StoreControl, recorder: Address) -> None:
        self._control = control
        self._recorder = recorder
        self._client = RecorderClient(recorder)

    def run_schedule(
        self, steps: list[Step], handlers: Mapping[str, Callable[[Step], None]] | None = None
    ) -> None:
        """Run `steps` in order. `handlers`, by action, perform steps that have an instruction."""
        for step in steps:
            time.sleep(step.delay_seconds)
            print(f"Step: {step.action}. {step.instruction}", file=sys.stderr)
            if handlers and step.action in handlers:
                handlers[step.action](step)
            (Injector._wait_for_mark if step.instruction else _ACTIONS[step.action])(self, step)

    def wait_for_record(
        self, machine: str, record_type: str, is_expected: Callable[[Record], bool] = bool
    ) -> Record:
        """Return the newest successful record of `record_type` from `machine`, once expected."""
        _wait_until(
            lambda: is_expected(self._get_record(machine, record_type)),
            f"{record_type!r} of {machine}",
        )
        return self._get_record(machine, record_type)

    def rewrite_blocks(self) -> None:
        """Run the large checkpoint."""
        previous = self._get_record(WRITER_MACHINE, "rewrite")
        self._request_rewrite()
        self.wait_for_record(WRITER_MACHINE, "rewrite", lambda record: record != previous)

    def _get_record(self, machine: str, record_type: str) -> Record:
        record: Record = self._client.query_status(machine)["records"].get(record_type, {})
        return record

    def _request_rewrite(self) -> None:
        self.wait_for_record(WRITER_MACHINE, "open")
        os.kill(self._get_record(WRITER_MACHINE, "clock")["pid"], signal.SIGUSR1)

    def _set_rate(self, step: Step) -> None:
        set_request_rate(self._recorder, step.request_rate, step.machine_count)

    def _throttle_store(self, step: Step) -> None:
        with (
            self._mark_fault(step),
            self._control.add_rule("error", status=503, probability=step.throttled_share),
        ):
            time.sleep(step.duration_seconds)

    def _pause_store(self, step: Step) -> None:
        with self._mark_fault(step, is_unreachable=True), self._control.add_rule("pause"):
            time.sleep(step.duration_seconds)

    def _freeze_writer(self, step: Step) -> None:
        """Stop the writer's daemon in a large checkpoint, and resume it after the takeover."""
        daemon_pid = self.wait_for_record(WRITER_MACHINE, "open")["mount_pid"]
        block_count = self.wait_for_record(WRITER_MACHINE, "rewrite")["block_count"]
        threshold = self._count_uploaded_bytes() + block_count * BLOCK_BYTES / 8
        previous_open = self._get_record(STANDBY_MACHINE, "open")
        self._request_rewrite()
        _wait_until(lambda: self._count_uploaded_bytes() > threshold, "the large checkpoint")
        with self._mark_fault(step):
            os.kill(daemon_pid, signal.SIGSTOP)
            try:
                time.sleep(step.duration_seconds)
                self.wait_for_record(STANDBY_MACHINE, "open", lambda item: item != previous_open)
            finally:
                os.kill(daemon_pid, signal.SIGCONT)

    def _wait_for_mark(self, step: Step) -> None:
        self.wait_for_record(
            INJECTOR_MACHINE, "mark_end", lambda record: record.get("label") == step.action
        )

    @contextlib.contextmanager
    def _mark_fault(self, step: Step, is_unreachable: bool = False) -> Iterator[None]:
        mark_fault_start(self._recorder, step.action, ["*"], is_unreachable)
        yield
        mark_fault_end(self._recorder, step.action)

    def _count_uploaded_bytes(self) -> int:
        return sum(row.request_bytes for row in self._control.get_counters(client="writer"))


_ACTIONS: dict[str, Callable[[Injector, Step], None]] = {
    "rate": Injector._set_rate,
    "throttling": Injector._throttle_store,
    "large checkpoint": lambda injector, _: injector.rewrite_blocks(),
    "store pause": Injector._pause_store,
    "writer freeze": Injector._freeze_writer,
    "end": lambda *_: None,
}


def _wait_until(is_met: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not is_met():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {TIMEOUT_SECONDS} s for {description}")
        time.sleep(_POLL_SECONDS)
