"""A quick set of the differential test, and its negative control."""

import re
import subprocess
import sys

import pytest

# The command ends a seed of 60 steps after 500 s, and then prints its history.
pytestmark = pytest.mark.timeout(600)

MIN_ANSWER_COUNT = 10_000
# Stock DuckDB fails on these so early that the control would compare few answers.
EXCLUDED_STOCK_STEPS = ["series", "alias", "index", "unique_index", "comment", "offset_probes"]
EXCLUDED_STOCK_STEPS += ["concurrent", "low_memory"]


def run_differential(route, *seeds, options=("--steps=60",)):
    command = [sys.executable, "-m", "differential", f"--route={route}", "--jobs=2", *options]
    command += ["--exclude", *EXCLUDED_STOCK_STEPS] if route == "stock" else []
    return subprocess.run([*command, "--seeds", *map(str, seeds)], capture_output=True, text=True)


@pytest.mark.parametrize(("route", "seeds"), [("sql", (1, 2)), ("python", (3, 4))])
def test_readers_and_new_writers_return_the_writers_answers(route, seeds):
    result = run_differential(route, *seeds)
    assert result.returncode == 0, result.stdout + result.stderr
    totals = re.search(r"(\d+) seeds passed with (\d+) answers", result.stdout)
    assert int(totals[1]) == len(seeds)
    assert int(totals[2]) >= MIN_ANSWER_COUNT


def test_readers_with_zone_maps_return_the_writers_answers():
    options = ("--steps=10", "--row-group-size=2048", "--prefer=zone_series")
    result = run_differential("sql", 1, options=options)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "1 seeds passed" in result.stdout


@pytest.mark.parametrize(
    ("seed", "options", "pattern"),
    [
        (6, ["--steps=60"], r"differs from .*\n  expected .*\n  returned "),
        (
            10,
            ["--steps=20", "--prefer=sequence_owner"],
            r"Failure while replaying WAL file .*\n.* depends on sequence",
        ),
    ],
    ids=["wrong_answer", "failed_replay"],
)
def test_stock_duckdb_fails(seed, options, pattern):
    result = run_differential("stock", seed, options=options)
    # Only this step would make the history depend on timing.
    assert "slow CHECKPOINT" not in result.stdout
    assert result.returncode == 1, result.stdout + result.stderr
    assert f"-- history of seed {seed}\n-- StorageOptions" in result.stdout
    assert re.search(pattern, result.stdout)
