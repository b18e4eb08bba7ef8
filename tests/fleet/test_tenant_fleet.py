"""A small run of the tenant traffic on a fleet, and that its checks fail on a damaged history."""

import subprocess
import sys

import pytest
from benchmarks.tenant_fleet import checks
from benchmarks.tenant_fleet.recording import Recording

from fleet.recorder import HISTORY_FILE_NAME
from testkit.mount import REPOSITORY_ROOT

pytestmark = pytest.mark.release

SMALL_RUN_FLAGS = [
    "--mounts=3",
    "--readers=1",
    "--scanners=1",
    "--database-size=200MB",
    "--rewrite-blocks=200",
    "--cache-size=64MiB",
    "--peer-address=127.0.0.1:0",
    "--scan-seconds=10",
    "--checked-share=0.5",
]
SCHEDULE = """step = [
    {action = "rate", delay_seconds = 0, request_rate = 15, machine_count = 3},
    {action = "throttling", delay_seconds = 12, duration_seconds = 3, throttled_share = 0.3},
    {action = "large checkpoint", delay_seconds = 1},
    {action = "writer freeze", delay_seconds = 1, duration_seconds = 3},
    {action = "writer loss", delay_seconds = 1, instruction = "-"},
    {action = "reader loss", delay_seconds = 1, instruction = "-", request_rate = 15, machine_count = 2},
    {action = "end", delay_seconds = 5},
]"""  # noqa: E501


def test_small_fleet_gives_right_answers_through_the_fault_schedule(tmp_path):
    output_directory, scratch_directory = tmp_path / "output", tmp_path / "scratch"
    (tmp_path / "schedule.toml").write_text(SCHEDULE)
    command = [sys.executable, "-m", "benchmarks.tenant_fleet", "local", *SMALL_RUN_FLAGS]
    command += [f"--output-dir={output_directory}", f"--cache-dir={scratch_directory}"]
    command += [f"--schedule={tmp_path / 'schedule.toml'}"]

    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)

    assert result.returncode == 0, result.stderr + result.stdout
    assert "| writer loss | 15 | slowest 1% |" in (output_directory / "report.md").read_text()
    assert not list(scratch_directory.iterdir())
    recording = Recording(output_directory / HISTORY_FILE_NAME)
    labels = [fault.label for fault in recording.faults]
    assert labels == ["throttling", "writer freeze", "writer loss", "reader loss"]

    requests = recording.requests
    answers = (requests["commit_number"] >= 0) & (requests["process_index"] == 0)
    first_index, *_, last_index = answers.nonzero()[0]
    requests["commit_number"][last_index] = requests["commit_number"][first_index]
    violated = {text.partition(":")[0] for text in checks.find_violations(recording)}
    assert violated == {"monotonicity", "freshness"}

    for answer in recording.records["answer"]:
        answer["commit_number"] = 0
    with pytest.raises(RuntimeError, match="wrong answer"):
        checks.check_answers(recording, scratch_directory)
