"""The demo: a store, a writer, a standby and readers as processes, with a failover half-way."""

import argparse
import contextlib
import os
import signal
import sys
import tempfile
import time
import uuid
from collections.abc import Callable, Iterator
from pathlib import Path

from rich.console import Console
from rich.live import Live

from testkit.store import Store
from zinfandel.connections import EXTENSION_PREFIX
from zinfandel.demo_view import DemoView
from zinfandel.history import read_clock, select_successes
from zinfandel.process import ProcessGroup, WorkloadProcess

_REFRESH_SECONDS = 0.25
_TAKEOVER_TIMEOUT_SECONDS = 120
_THREADS_SETTING = "--set=threads=2"


class _Interruption:
    """Records SIGINT, SIGTERM or SIGHUP. Nothing is raised, so clean-up cannot be interrupted."""

    def __init__(self) -> None:
        self.signal_number = 0
        for signal_number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP):
            signal.signal(signal_number, lambda number, _: setattr(self, "signal_number", number))


class _Demo:
    """The running processes, and the steps of the demo."""

    def __init__(
        self,
        arguments: argparse.Namespace,
        store: Store | None,
        directory: Path,
        group: ProcessGroup,
        live: Live,
        interruption: _Interruption,
    ) -> None:
        self._arguments = arguments
        self._store = store
        self._directory = directory
        self._group = group
        self._live = live
        self._interruption = interruption
        self._url: str = store.get_url("shipments") if store else arguments.url
        # A real volume may hold commits of earlier runs, under other writer names.
        self._run_id = "" if store else f"-{uuid.uuid4().hex[:4]}"
        self.view = DemoView(self._url, live.console)

    def run_steps(self) -> list[str]:
        """Run until the end, and describe every problem. A signal raises KeyboardInterrupt."""
        arguments = self._arguments
        self._live.console.print(f"Loading {arguments.rows:,} shipments into {self._url}")
        first_writer = self._start_writer("writer-1")
        while not self._has_loaded_rows(first_writer):
            self._refresh_view(first_writer)
        readers = self._start_readers()
        self._live.console.print("Starting writer-2 as a standby, which waits behind writer-1")
        second_writer = self._start_writer("writer-2", "--if-active=wait", "--audit")
        self._wait_seconds(arguments.duration / 2, first_writer, second_writer, *readers)
        if second_writer.read_records():
            return [f"{second_writer.name} took over from a live writer"]

        self._live.console.print("Freezing the machine of writer-1")
        with _freeze_machine(first_writer):
            frozen_at = read_clock()
            self._wait_until(lambda: bool(second_writer.read_records()), second_writer, *readers)
        seconds = second_writer.wait_for_record("open")["ended_at"] - frozen_at
        self._live.console.print(f"The standby took over after {seconds:.1f} s. Resuming writer-1")
        self._wait_seconds(arguments.duration / 2, second_writer, *readers)

        def is_complete() -> bool:
            visible_writers = {self.view.get_visible_writer(reader.name) for reader in readers}
            has_exited = first_writer.process.poll() is not None
            return has_exited and visible_writers == {second_writer.name}

        self._wait_until(is_complete, second_writer, *readers)
        for process in (second_writer, *readers):
            process.request_stop()
        for process in (second_writer, *readers):
            process.wait_for_success()
        self._refresh_view()
        return [*self.view.problems, *_check_takeover(first_writer, second_writer)]

    def _start_readers(self) -> list[WorkloadProcess]:
        """Start the readers on the Python API, and one in plain SQL with a connection pool."""
        arguments = ["read", self._url, "--rate=4"]
        readers = [
            self._start_process(f"reader-{index + 1}", f"machine-{index % 2}", *arguments)
            for index in range(self._arguments.readers)
        ]
        arguments = ["read", EXTENSION_PREFIX + self._url, "--rate=4", "--pool-size=4"]
        return [*readers, self._start_process("sql-pool", "machine-0", *arguments)]

    def _start_writer(self, name: str, *arguments: str) -> WorkloadProcess:
        interval = f"--commit-interval={self._arguments.commit_interval}"
        rows = f"--initial-rows={self._arguments.rows}"
        command = ["write", self._url, interval, rows, *arguments]
        return self._start_process(name + self._run_id, name, *command)

    def _start_process(self, name: str, machine: str, *arguments: str) -> WorkloadProcess:
        """Start a process. Those of one `machine` share a cache directory and a reader mount."""
        cache_option = f"--cache-dir={self._directory / machine}"
        environment = self._store.get_environment(machine) if self._store else None
        command = [*arguments, cache_option, _THREADS_SETTING]
        return self._group.start_process(name, command, environment)

    def _has_loaded_rows(self, writer: WorkloadProcess) -> bool:
        records = writer.read_records()
        return any(
            commit["commit_number"] * opened["workload"]["batch_size"] >= self._arguments.rows
            for opened in select_successes(records, "open")
            for commit in select_successes(records, "commit")
        )

    def _wait_seconds(self, seconds: float, *required: WorkloadProcess) -> None:
        deadline = read_clock() + seconds
        while read_clock() < deadline:
            self._refresh_view(*required)

    def _wait_until(self, condition: Callable[[], bool], *required: WorkloadProcess) -> None:
        deadline = read_clock() + _TAKEOVER_TIMEOUT_SECONDS
        while not condition():
            if read_clock() > deadline:
                raise RuntimeError(
                    f"the takeover is incomplete after {_TAKEOVER_TIMEOUT_SECONDS} s"
                )
            self._refresh_view(*required)

    def _refresh_view(self, *required: WorkloadProcess) -> None:
        """Show new records. Raise if a signal arrived, or if one of `required` has exited."""
        time.sleep(_REFRESH_SECONDS)
        if self._interruption.signal_number:
            raise KeyboardInterrupt
        for process in required:
            if process.process.poll() is not None:
                raise RuntimeError(f"{process.name} exited: {process.log_path.read_text().strip()}")
        for process in self._group.processes:
            self.view.update_process(process.name, process.read_records())
        self._live.update(self.view.render_table(), refresh=True)


@contextlib.contextmanager
def _freeze_machine(writer: WorkloadProcess) -> Iterator[None]:
    """Stop `writer` and its daemon, which the store cannot tell from the machine's death."""
    with contextlib.ExitStack() as cleanup:
        for pid in (writer.wait_for_record("open")["mount_pid"], writer.process.pid):
            os.kill(pid, signal.SIGSTOP)
            cleanup.callback(os.kill, pid, signal.SIGCONT)
        yield


def _check_takeover(first_writer: WorkloadProcess, second_writer: WorkloadProcess) -> list[str]:
    opened = second_writer.wait_for_record("open")
    records = first_writer.read_records()
    problems = [
        f"{first_writer.name} acknowledged commit {commit['commit_number']}, but "
        f"{second_writer.name} resumed after commit {opened['commit_number']}"
        for commit in select_successes(records, "commit")
        if commit["commit_number"] > opened["commit_number"]
    ]
    if "fenced" not in (records[-1].get("error") or ""):
        problems.append(f"{first_writer.name} did not end with a fencing error: {records[-1]}")
    return problems


def _parse_positive(text: str) -> int:
    if int(text) < 1:
        raise argparse.ArgumentTypeError(f"expected a positive integer, got {text!r}")
    return int(text)


def _parse_url(text: str) -> str:
    if not text.startswith("s3://"):
        raise argparse.ArgumentTypeError(f"expected s3://BUCKET/PREFIX, got {text!r}")
    return text


def _parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scripts/demo",
        description=__doc__,
        formatter_class=argparse.ArgumentDefaultsHelpFormatter,
    )
    add = parser.add_argument
    add(
        "--url",
        type=_parse_url,
        help="a volume in a real bucket, reached with the AWS_* variables, in place of the "
        "emulator. The demo fences that volume's writer, and leaves its data there",
    )
    add("--duration", type=_parse_positive, default=60, help="seconds, after the initial load")
    add("--readers", type=_parse_positive, default=4, help="Python readers, on two daemons")
    add("--rows", type=_parse_positive, default=1_000_000, help="shipments in the initial load")
    add("--commit-interval", type=_parse_positive, default=5, help="seconds between commits")
    return parser.parse_args()


def main() -> int:
    """Run the demo, and return its exit status."""
    arguments = _parse_arguments()
    interruption = _Interruption()
    console = Console(markup=False, highlight=False)
    try:
        with (
            tempfile.TemporaryDirectory(prefix="pailfs-demo-") as directory,
            contextlib.nullcontext() if arguments.url else Store() as store,
            ProcessGroup(Path(directory)) as group,
            Live(console=console, auto_refresh=False) as live,
        ):
            demo = _Demo(arguments, store, Path(directory), group, live, interruption)
            problems = demo.run_steps()
    except KeyboardInterrupt:
        console.print("Interrupted. Every process and mount of the demo has ended.")
        return 128 + interruption.signal_number
    except RuntimeError as error:
        problems = [str(error)]
    for problem in problems:
        print(f"error: {problem}", file=sys.stderr)
    if problems:
        return 1
    console.print(f"\nAll {demo.view.checked_count} answers were right.")
    console.print("The first writer was fenced, and no acknowledged commit was lost.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
