"""A quick set of the differential test, and its negative control."""

import re
import subprocess
import sys

import pytest

MIN_ANSWER_COUNT = 10_000
EXCLUDED_STEPS = ["series", "concurrent", "alias", "low_memory", "index", "unique_index", "comment"]


def run_differential(route, *seeds):
    command = [sys.executable, "-m", "differential", f"--route={route}", "--jobs=2", "--steps=60"]
    command += ["--exclude", *EXCLUDED_STEPS, "offset_probes"]
    return subprocess.run([*command, "--seeds", *map(str, seeds)], capture_output=True, text=True)


@pytest.mark.parametrize(("route", "seeds"), [("sql", (1, 2)), ("python", (3, 4))])
def test_readers_and_new_writers_return_the_writers_answers(route, seeds):
    result = run_differential(route, *seeds)
    assert result.returncode == 0, result.stdout + result.stderr
    totals = re.search(r"(\d+) seeds passed with (\d+) answers", result.stdout)
    assert int(totals[1]) == len(seeds)
    assert int(totals[2]) >= MIN_ANSWER_COUNT


def test_stock_replay_returns_another_answer():
    result = run_differential("stock", 6)
    assert result.returncode == 1, result.stdout + result.stderr
    assert "-- history of seed 6\n-- StorageOptions" in result.stdout
    assert re.search(r"differs from the writer: .*\n  expected .*\n  returned ", result.stdout)
