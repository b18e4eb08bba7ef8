"""Finds and kills the daemons that the running test has started, without a request to any other."""

import json
import os
import signal
import subprocess
import sys
import uuid
from contextlib import suppress
from pathlib import Path

import pytest

from e2e.support import find_mount_processes, wait_until
from testkit.link import check_namespace
from testkit.mount import get_pailfs_binary, run_pailfs
from zinfandel.process import is_running, list_daemon_sockets


@pytest.fixture(name="url")
def create_unique_url(store):
    """Replaces the fixture `url` with one that no other test has."""
    return store.get_url(f"volume-{uuid.uuid4().hex}")


def get_test_directory():
    """`isolate_environment` puts the default cache directory into the test's `tmp_path`."""
    return Path(os.environ["XDG_CACHE_HOME"]).parent


def run_status_listing(*options, timeout=120):
    """Returns the output of `pailfs status` without a target, which sees only this test.

    The command asks every mount and daemon that it sees, so the test needs `network_namespace`.
    """
    check_namespace("run_status_listing")
    command = [sys.executable, "-m", "testkit.private_mounts", get_test_directory()]
    command += [get_pailfs_binary(), "status", *options]
    result = subprocess.run(command, capture_output=True, text=True, timeout=timeout)
    assert result.returncode == 0, result.stderr
    return result.stdout


def list_daemons(url, role):
    """Returns the status of each daemon of `url` with `role`, by its socket."""
    sockets = set()
    for pid in find_mount_processes(get_test_directory()):
        with suppress(OSError):
            sockets.update(list_daemon_sockets(pid))
    # The command fails for a daemon that has exited since the listing.
    results = {socket: run_pailfs("status", socket, "--json") for socket in sockets}
    statuses = {
        name: json.loads(result.stdout) for name, result in results.items() if not result.returncode
    }
    return {
        name: status
        for name, status in statuses.items()
        if (status["url"], status["role"]) == (url, role)
    }


def find_daemon(url, role):
    """Returns the socket and the status of the only daemon of `url` with `role`."""
    [entry] = list_daemons(url, role).items()
    return entry


def kill_daemons(url, role):
    """Sends SIGKILL to each daemon of `url` with `role`, and waits until they have exited."""
    pids = [status["pid"] for status in list_daemons(url, role).values()]
    assert pids, f"{url} has no {role} daemon"
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)))
