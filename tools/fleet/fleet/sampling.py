"""Periodic records of the store, of mounts and of machines. `started_at` is the sample's time.

| `type` | Fields |
|---|---|
| `store_sample` | `object_count`, `stored_bytes`, `counters` (the emulator's rows) |
| `mount_sample` | `machine`, the `_STATUS_FIELDS` of `pailfs status`, and the mount's usage |
| `client_sample` | The usage of the process that runs DuckDB |
| `machine_sample` | `machine`, `core_count`, `cpu_share`, `steal_share`, `available_bytes` |
| | and `round_trip_seconds`, to the recorder |

The usage of a process is `rss_bytes`, `private_bytes`, `descriptor_count`, `thread_count` and
`cpu_seconds`.
"""

import itertools
import json
import os
import re
import threading
from collections.abc import Callable, Iterator
from pathlib import Path

from fleet.client import BUCKET, Machine, ObservedHistory
from fleet.recorder import Address, RecorderClient
from testkit.mount import run_pailfs
from testkit.store_control import StoreControl
from zinfandel.history import HistoryWriter, Record, read_clock
from zinfandel.process import find_daemon_socket

SAMPLE_INTERVAL_SECONDS = 2.0
_STATUS_FIELDS = (
    "pid",
    "role",
    "state",
    "staleness_seconds",
    "files",
    "live_bytes",
    "retired_bytes",
    "cache",
    "peers",
    "store",
    "task_errors",
)


def start_sampler(
    history: HistoryWriter, record_type: str, generate_samples: Callable[[], Iterator[Record]]
) -> Callable[[], None]:
    """Record one sample each interval on a daemon thread. Returns the function that stops it."""
    stop_event = threading.Event()

    def record_samples() -> None:
        for sample in generate_samples():
            history.append_record(record_type, started_at=read_clock(), **sample)
            if stop_event.wait(SAMPLE_INTERVAL_SECONDS):
                return

    def stop_sampler() -> None:
        stop_event.set()
        thread.join()

    thread = threading.Thread(target=record_samples, name=record_type, daemon=True)
    thread.start()
    return stop_sampler


def start_process_sampler(history: HistoryWriter) -> None:
    """Sample the usage of this process."""
    start_sampler(history, "client_sample", lambda: map(read_usage, itertools.repeat(os.getpid())))


def start_machine_samplers(machine: Machine, history: ObservedHistory) -> None:
    """Sample `machine`, and its mount once `history` has an `open` record."""
    start_sampler(
        history, "machine_sample", lambda: generate_machine_samples(machine.name, machine.recorder)
    )
    start_sampler(
        history,
        "mount_sample",
        lambda: _generate_mount_samples(machine.name, history.wait_for_open()["mount_pid"]),
    )


def generate_store_samples(control: StoreControl) -> Iterator[Record]:
    """Yield the bucket's size and the request counters."""
    while True:
        usage = control.send_command("get_usage", bucket=BUCKET, prefix="")
        yield usage | control.send_command("get_counters")


def generate_machine_samples(machine: str, recorder: Address) -> Iterator[Record]:
    """Yield the CPU use since the previous sample, and the round-trip time to the recorder."""
    client = RecorderClient(recorder)
    previous_idle = previous_steal = previous_total = 0
    while True:
        ticks = list(map(int, Path("/proc/stat").read_text().split()[1:9]))
        idle, steal, total = ticks[3] + ticks[4], ticks[7], sum(ticks)
        [available] = re.findall(r"MemAvailable:\s*(\d+) kB", Path("/proc/meminfo").read_text())
        yield {
            "machine": machine,
            "core_count": os.cpu_count(),
            "cpu_share": 1 - (idle - previous_idle) / (total - previous_total),
            "steal_share": (steal - previous_steal) / (total - previous_total),
            "available_bytes": int(available) * 1024,
            "round_trip_seconds": client.probe_clock()[0],
        }
        previous_idle, previous_steal, previous_total = idle, steal, total


def _generate_mount_samples(machine: str, pid: int) -> Iterator[Record]:
    """Yield samples until the daemon `pid` exits, and none while it is frozen."""
    while True:
        try:
            result = run_pailfs("status", find_daemon_socket(pid), "--json")
            usage = read_usage(pid)
        except OSError:
            return
        if result.returncode == 0:
            status = json.loads(result.stdout)
            yield {name: status[name] for name in _STATUS_FIELDS} | {"machine": machine} | usage


def read_usage(pid: int) -> Record:
    """Return the usage of the running process `pid`."""
    process = Path("/proc", str(pid))
    # The list starts at field 3 of proc_pid_stat(5).
    fields = (process / "stat").read_text().rpartition(")")[2].split()
    resident_pages, shared_pages = map(int, (process / "statm").read_text().split()[1:3])
    return {
        "rss_bytes": resident_pages * os.sysconf("SC_PAGE_SIZE"),
        "private_bytes": (resident_pages - shared_pages) * os.sysconf("SC_PAGE_SIZE"),
        "descriptor_count": len(list((process / "fd").iterdir())),
        "thread_count": int(fields[17]),
        "cpu_seconds": (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK"),
    }
