"""The demo, end to end: it completes, or it is interrupted, and it leaves nothing behind."""

import contextlib
import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from testkit.store import Store

SHORT_RUN = ["--readers=2", "--rows=20000", "--commit-interval=1"]


@contextlib.contextmanager
def start_demo(directory, *arguments, environment=None):
    """Yield the demo process. Afterwards, assert that it left no process, mount or data."""
    with subprocess.Popen(
        [sys.executable, "-m", "zinfandel.demo", *SHORT_RUN, *arguments],
        env=os.environ | {"TMPDIR": str(directory), "COLUMNS": "200"} | (environment or {}),
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        start_new_session=True,
    ) as demo:
        try:
            yield demo
        finally:
            demo.terminate()
    assert list_process_commands(directory) == []
    assert str(directory) not in Path("/proc/mounts").read_text()
    assert [path.name for path in directory.glob("pailfs-[ds]*")] == []


def list_process_commands(directory):
    commands = []
    for path in Path("/proc").iterdir():
        with contextlib.suppress(OSError):
            commands.append((path / "cmdline").read_text(errors="replace"))
    return [command for command in commands if str(directory) in command]


def test_demo_replaces_the_writer_and_checks_every_answer(tmp_path):
    with start_demo(tmp_path, "--duration=8") as demo:
        output, _ = demo.communicate()
    assert demo.returncode == 0, output
    assert re.search(r"writer-1: commit failed: .*fenced", output)
    assert re.search(r"The standby took over after [\d.]+ s", output)
    assert re.search(r"sql-pool +\d+ +writer-2", output)
    assert re.search(r"writer-2: commit \d+ saved", output)
    assert int(re.search(r"All (\d+) answers were right", output)[1]) > 0


@pytest.mark.parametrize("trigger", ["Loading", "reader-2: opened"])
def test_ctrl_c_removes_every_process_and_mount(tmp_path, trigger):
    with start_demo(tmp_path, "--duration=600") as demo:
        assert any(trigger in line for line in demo.stdout)
        assert list_process_commands(tmp_path) != []
        os.killpg(demo.pid, signal.SIGINT)
        output, _ = demo.communicate()
    assert demo.returncode == 130, output


def test_demo_uses_the_given_bucket_and_names_a_missing_one(tmp_path):
    with Store(latency_ms=(0, 5)) as store:
        environment = store.get_environment()
        with start_demo(
            tmp_path, "--duration=2", f"--url={store.get_url('demo')}", environment=environment
        ) as demo:
            output, _ = demo.communicate()
        assert demo.returncode == 0, output
        assert store.list_objects("demo/")

        with start_demo(tmp_path, "--url=s3://absent-bucket/demo", environment=environment) as demo:
            output, _ = demo.communicate()
        assert demo.returncode == 1
        assert re.search(r"error: writer-1.* exited: .*absent-bucket", output)
