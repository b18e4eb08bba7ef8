"""The benchmarks that need no download still run, at a tiny scale. Speed is not asserted."""

import json
import subprocess
import sys

import pytest

from testkit.mount import REPOSITORY_ROOT


@pytest.mark.parametrize(
    ("name", "metric"),
    [("dashboard", "request p99"), ("commit", "transaction p50"), ("cold-start", "first commit")],
)
def test_benchmark_reports_pailfs_and_its_floor(tmp_path, name, metric):
    command = [sys.executable, "-m", "benchmarks", name, "--no-peers", "--repeats=1"]
    command += ["--scale=0.002", "--time-scale=0.03"]
    command += [f"--work-dir={tmp_path}", f"--scratch-dir={tmp_path / 'scratch'}"]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert metric in result.stdout

    [report] = json.loads((tmp_path / "results/results.json").read_text())["benchmarks"]
    assert report["measurements"][metric].keys() == {"pailfs", "local"}
    assert metric in " ".join(target["name"] for target in report["targets"])
    assert list((tmp_path / "scratch").iterdir()) == []
