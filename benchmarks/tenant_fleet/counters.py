"""The `counter_sample` record: the kernel's cumulative counters of a whole machine.

| Field | Meaning |
|---|---|
| `core_count` | |
| `cpu_seconds` | By the states of proc_stat(5) |
| `process_cpu_seconds` | By command name, of the running processes |
| `reader_thread_cpu_seconds` | By thread name, of the processes that serve requests |
| `received_bytes`, `sent_bytes` | By network interface |
| `disk_read_bytes`, `disk_written_bytes`, `disk_busy_seconds` | Of all physical disks |
"""

import contextlib
import os
from collections import defaultdict
from collections.abc import Iterator, Mapping
from pathlib import Path

from fleet.client import create_stop_event
from fleet.recorder import Address, open_history
from fleet.sampling import start_sampler
from zinfandel.history import HistoryWriter, Record

READER_COMMAND_NAME = "reader"

_CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
_TICKS_PER_SECOND = os.sysconf("SC_CLK_TCK")
_SECTOR_BYTES = 512


def set_command_name(name: str) -> None:
    """Rename the calling thread. The main thread's name is that of the process."""
    Path("/proc/thread-self/comm").write_text(name)


def start_counter_sampler(history: HistoryWriter) -> None:
    """Sample this machine on a daemon thread."""
    start_sampler(history, "counter_sample", _generate_samples)


def run_counter_sampler(recorder: Address, machine: str) -> None:
    """Sample this machine, whose name is `machine`, until SIGTERM."""
    set_command_name("sampler")
    stop_event = create_stop_event()
    start_counter_sampler(open_history(recorder, machine))
    stop_event.wait()


def compute_busy_share(cpu_seconds: Mapping[str, float]) -> float:
    """Return the share of time in which cores were not idle. `cpu_seconds` is by state."""
    return 1 - (cpu_seconds["idle"] + cpu_seconds["iowait"]) / sum(cpu_seconds.values())


def _generate_samples() -> Iterator[Record]:
    while True:
        ticks = map(int, Path("/proc/stat").read_text().split()[1 : 1 + len(_CPU_STATES)])
        lines = Path("/proc/net/dev").read_text().replace(":", " ").splitlines()[2:]
        interfaces = {name: fields for name, *fields in map(str.split, lines)}
        disks = [
            list(map(int, path.with_name("stat").read_text().split()))
            for path in Path("/sys/block").glob("*/device")
        ]
        yield {
            "core_count": os.cpu_count(),
            "cpu_seconds": {
                state: count / _TICKS_PER_SECOND
                for state, count in zip(_CPU_STATES, ticks, strict=True)
            },
            **_read_task_cpu_seconds(),
            "received_bytes": {name: int(fields[0]) for name, fields in interfaces.items()},
            "sent_bytes": {name: int(fields[8]) for name, fields in interfaces.items()},
            "disk_read_bytes": sum(fields[2] for fields in disks) * _SECTOR_BYTES,
            "disk_written_bytes": sum(fields[6] for fields in disks) * _SECTOR_BYTES,
            "disk_busy_seconds": sum(fields[9] for fields in disks) / 1000,
        }


def _read_task_cpu_seconds() -> Record:
    processes: dict[str, float] = defaultdict(float)
    threads: dict[str, float] = defaultdict(float)
    for directory in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            name, seconds = _read_task(directory)
            processes[name] += seconds
            if name == READER_COMMAND_NAME:
                for thread_name, seconds in map(_read_task, (directory / "task").iterdir()):
                    threads[thread_name] += seconds
    return {
        "process_cpu_seconds": {name: seconds for name, seconds in processes.items() if seconds},
        "reader_thread_cpu_seconds": threads,
    }


def _read_task(directory: Path) -> tuple[str, float]:
    prefix, _, fields = (directory / "stat").read_text(errors="replace").rpartition(")")
    # Kernel threads have names such as kworker/0:1.
    name = prefix.partition("(")[2].partition("/")[0]
    return name, sum(map(int, fields.split()[11:13])) / _TICKS_PER_SECOND
