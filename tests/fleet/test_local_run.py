"""A small run of the fleet harness, and that its check fails on a damaged history."""

import json
import subprocess
import sys

from fleet.recorder import HISTORY_FILE_NAME
from fleet.recording import Recording
from zinfandel.history import read_histories

SMALL_RUN_FLAGS = [
    "--mounts=3",
    "--readers=6",
    "--scanners=1",
    "--threads=1",
    "--database-size=100MB",
    "--batch-size=200",
    "--rewrite-blocks=200",
    "--cache-size=32MiB",
    "--scan-cache-size=32MiB",
    "--commit-interval=1",
    "--maintenance-interval=3",
    "--baseline-seconds=3",
    "--warm-up-seconds=0",
    "--peer-address=127.0.0.1:0",
    "--scan-seconds=25",
]
SCHEDULE = """step = [
    {action = "throttling", delay_seconds = 4.8, duration_seconds = 3},
    {action = "large checkpoint", delay_seconds = 3.6},
    {action = "store pause", delay_seconds = 3.6, duration_seconds = 3},
    {action = "writer freeze", delay_seconds = 3.6, duration_seconds = 3},
    {action = "end", delay_seconds = 8.4},
]"""


def load_recording(records, directory):
    path = directory / "modified.jsonl"
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return Recording(path)


def shift_clock(record, seconds):
    """Returns `record` as a process whose clock is `seconds` ahead would have written it."""
    names = [name for name in record if name.endswith("_at") or name == "offset_seconds"]
    return record | {name: record[name] + seconds for name in names}


def test_small_fleet_keeps_the_promises_through_the_fault_schedule(tmp_path):
    output_directory, scratch_directory = tmp_path / "output", tmp_path / "scratch"
    command = [sys.executable, "-m", "fleet", "local", f"--output-dir={output_directory}"]
    command += [f"--data-dir={scratch_directory}"] * 2 + [f"--cache-dir={scratch_directory}"]
    (tmp_path / "schedule.toml").write_text(SCHEDULE)
    command += [f"--schedule={tmp_path / 'schedule.toml'}"]

    result = subprocess.run([*command, *SMALL_RUN_FLAGS], capture_output=True, text=True)

    assert result.returncode == 0, result.stderr + result.stdout
    figures = json.loads((output_directory / "report.json").read_text())
    assert figures["Promise violations"] == figures["Reader errors"] == 0
    assert figures["Reader processes, restarts included"] == 6
    assert (output_directory / "timeline.png").read_bytes().startswith(b"\x89PNG")
    assert "fenced by epoch" in (output_directory / "writer.log").read_text()
    assert not list(scratch_directory.iterdir())
    recording = Recording(output_directory / HISTORY_FILE_NAME)
    labels = [fault.label for fault in recording.faults]
    assert labels == ["throttling", "store pause", "writer freeze"]
    assert "full_scan" in {query["dashboard"] for query in recording.queries}
    authors = {recording.machines[query["writer_name"]] for query in recording.queries}
    assert authors >= {"writer", "standby"}

    records = read_histories([output_directory / HISTORY_FILE_NAME])
    skewed = [
        shift_clock(record, 5 * 3600) if record["process"].startswith("reader-1.") else record
        for record in records
    ]
    assert load_recording(skewed, tmp_path).find_violations() == []
    next(record for record in records if record["type"] == "query")["rows"].append([0])
    [violation] = load_recording(records, tmp_path).find_violations()
    assert violation.startswith("atomicity")
