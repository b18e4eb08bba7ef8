"""Finds and kills the daemons that the Python package has started, through `pailfs status`."""

import json
import os
import signal
import uuid

import pytest

from e2e.commands import run_successfully
from e2e.support import wait_until
from zinfandel.process import is_running


@pytest.fixture(name="url")
def create_unique_url(store):
    """Replaces the fixture `url`, since `pailfs status` also shows the daemons of other tests."""
    return store.get_url(f"volume-{uuid.uuid4().hex}")


def kill_daemons(url, role):
    """Sends SIGKILL to each daemon of `url` with `role`, and waits until they have exited."""
    statuses = json.loads(run_successfully("status", "--json")).values()
    pids = [item["pid"] for item in statuses if (item.get("url"), item.get("role")) == (url, role)]
    assert pids, f"{url} has no {role} daemon"
    for pid in pids:
        os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not any(map(is_running, pids)))
