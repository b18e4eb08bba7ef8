"""Functions that several end-to-end tests use."""

import json
import os
import select
import subprocess
import sys
import textwrap
import time
from contextlib import suppress
from pathlib import Path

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


def count_rows(connection, table="items", **requirements):
    return connection.execute(f"SELECT count(*) FROM {table}", **requirements).fetchone()[0]


def get_database_path(connection):
    query = "SELECT path FROM duckdb_databases() WHERE database_name = current_database()"
    return Path(connection.execute(query).fetchone()[0])


def get_mountpoint(connection):
    return get_database_path(connection).parents[2]


def get_mount_pid(connection):
    return json.loads((get_mountpoint(connection) / "status.json").read_bytes())["pid"]


def is_mounted(mountpoint):
    return f" {mountpoint} " in Path("/proc/self/mounts").read_text()


def find_mount_processes(directory):
    """Returns the ids of the `pailfs mount` processes that have an argument below `directory`."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/cmdline"):
        with suppress(OSError):
            command = path.read_bytes()
            if b"pailfs\0mount\0" in command and bytes(directory) + b"/" in command:
                pids.append(int(path.parent.name))
    return pids


def list_open_snapshots(mountpoint, pid="self"):
    """Returns the versions in which process `pid` has an open file."""
    versions = set()
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(OSError, ValueError):
            container, version, *_ = link.readlink().relative_to(mountpoint).parts
            if container.startswith("snapshots"):
                versions.add(int(version))
    return versions


def read_bucket(store):
    return {key: store.get_object(key) for key in store.list_objects()}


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
