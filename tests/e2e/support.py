"""Functions that several end-to-end tests use."""

import json
import os
import re
import select
import subprocess
import sys
import textwrap
import time
from contextlib import suppress
from pathlib import Path

from testkit.mount import run_pailfs
from zinfandel.process import find_daemon_socket

FRESHNESS_BOUND_SECONDS = 15


def wait_until(condition, timeout=60.0):
    """Returns the first true result of `condition`. Fails unless it comes within `timeout` s."""
    started_at = time.monotonic()
    while True:
        result = condition()
        elapsed = time.monotonic() - started_at
        assert elapsed < timeout, f"condition returned {result!r} after {elapsed:.1f} s, {timeout=}"
        if result:
            return result
        time.sleep(0.05)


def wait_for_requests(store, request_count, **filters):
    """Waits until `store` has ended `request_count` further requests that match `filters`."""
    expected_count = store.count_requests(**filters) + request_count
    wait_until(lambda: store.count_requests(**filters) >= expected_count)


def count_rows(connection, table="items", **requirements):
    return connection.execute(f"SELECT count(*) FROM {table}", **requirements).fetchone()[0]


def get_extension_status(connection):
    """Returns `pailfs_status` for the default database of a connection or a `Reader`."""
    query = "SELECT pailfs_status(current_database())"
    return json.loads(connection.execute(query).fetchall()[0][0])


def get_daemon_pid(connection):
    return get_extension_status(connection)["daemon"]["pid"]


def count_open_snapshots(pid):
    """Returns how many snapshots the clients of the reader daemon `pid` retain, as no request."""
    return json.loads(run_pailfs("status", find_daemon_socket(pid), "--json").stdout)["open_files"]


def is_mounted(mountpoint):
    return f" {mountpoint} " in Path("/proc/self/mounts").read_text()


def find_mount_processes(directory):
    """Returns the ids of the mounts and daemons that have an argument at or below `directory`."""
    pattern = re.compile(b"(?s)pailfs\0(mount|serve)\0.*" + re.escape(bytes(directory)) + b"[/\0]")
    pids = []
    # `Path.glob` calls `stat` on each process, and lets the ESRCH of an exiting one propagate.
    for path in Path("/proc").iterdir():
        with suppress(OSError):
            if path.name.isdigit() and pattern.search((path / "cmdline").read_bytes()):
                pids.append(int(path.name))
    return pids


def find_daemons(cache_directory):
    """Returns the ids of the processes that serve sockets from `cache_directory`.

    Each attach briefly runs another `pailfs serve`, which finds the daemon and never opens the log.
    """
    pids = []
    for pid in find_mount_processes(cache_directory):
        with suppress(OSError):
            for descriptor in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    if descriptor.readlink().name == "daemon.log":
                        pids.append(pid)
                        break
    return pids


def read_bucket(store):
    """Returns the body of each object. A running process can delete one after the listing."""
    bodies = {}
    for key in store.list_objects():
        with suppress(store.s3.exceptions.NoSuchKey):
            bodies[key] = store.get_object(key)
    return bodies


def write_file(path, content):
    with path.open("wb", buffering=0) as file:
        file.write(content)
        os.fsync(file.fileno())


class PythonProcess(subprocess.Popen):
    """Runs `source`, with `url` defined, and the `pailfs` package and these functions imported."""

    def __init__(self, source, url):
        preamble = f"import os, sys, pailfs\nfrom e2e.support import *\nurl = {url!r}\n"
        super().__init__(
            [sys.executable, "-u", "-c", preamble + textwrap.dedent(source)],
            cwd=Path(__file__).parents[1],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            bufsize=0,
        )

    def read_line(self, timeout=120.0):
        assert select.select([self.stdout], [], [], timeout)[0], f"no output in {timeout} s"
        line = self.stdout.readline().decode()
        assert line, f"the process exited with code {self.wait()}"
        return line.strip()

    def send_line(self):
        self.stdin.write(b"\n")

    def __exit__(self, *exception_info):
        self.kill()
        super().__exit__(*exception_info)
