"""A quick set of the differential test, and its negative control."""

import re
import subprocess
import sys

import pytest

from differential.__main__ import wait_for_reply
from differential.steps import STEPS_WITH_MODEL
from testkit.child_process import ChildError

# The command ends a seed after 150 s without progress, and then prints its history.
pytestmark = pytest.mark.timeout(600)

MIN_ANSWER_COUNT = 10_000
# Stock DuckDB fails on these so early that the control would compare few answers.
EXCLUDED_STOCK_STEPS = ["series", "alias", "index", "unique_index", "comment", "offset_probes"]
EXCLUDED_STOCK_STEPS += ["concurrent", "low_memory", "ledger", "returning", "copy", "vacuum"]
EXCLUDED_STOCK_STEPS += ["special_table", "special_column", "transition_trigger"]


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


@pytest.mark.parametrize(("route", "seed"), [("sql", 6), ("python", 7)])
def test_encrypted_database_on_a_slow_store_returns_the_writers_answers(route, seed):
    options = ("--steps=15", "--encrypt", "--latency=60", "--start-with", "ledger", "concurrent")
    result = run_differential(route, seed, options=options)
    assert result.returncode == 0, result.stdout + result.stderr
    assert "1 seeds passed" in result.stdout


@pytest.mark.parametrize(("route", "seed"), [("sql", 1), ("python", 2)])
def test_repeated_queries_return_the_answers_of_stock_duckdb(route, seed):
    result = run_differential(route, seed, options=("--reuse", "--steps=25"))
    assert result.returncode == 0, result.stdout + result.stderr
    assert int(re.search(r"1 seeds passed with (\d+) answers", result.stdout)[1]) >= 1_000


def test_seed_that_loses_its_local_file_does_not_pass(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import os, differential.local_file as module\n"
        "module._Database.read_state = lambda *_: os._exit(1)"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    result = run_differential("sql", 1, options=("--steps=0",))
    assert result.returncode == 2, result.stdout + result.stderr
    assert re.search(r"0 seeds passed .* inconclusive seeds: \[1\]", result.stdout)


@pytest.mark.parametrize("step", STEPS_WITH_MODEL)
def test_writer_and_readers_return_the_models_answers(step):
    result = run_differential("sql", 1, 2, options=("--steps=0", f"--start-with={step}"))
    assert result.returncode == 0, result.stdout + result.stderr
    assert "2 seeds passed" in result.stdout


def check_seed_with_zones(route, seed, *options):
    result = run_differential(route, seed, options=("--row-group-size=2048", *options))
    assert result.returncode == 0, result.stdout + result.stderr
    assert "1 seeds passed" in result.stdout


@pytest.mark.parametrize(
    ("seed", "options"), [(1, ["--steps=5"]), (3, ["--steps=4", "--start-with=zone_series"])]
)
def test_readers_with_zone_maps_return_the_writers_answers(seed, options):
    check_seed_with_zones("sql", seed, "--prefer=zone_series", *options)


# journal/zone-maps.md lists the rules without which each of these fails.
@pytest.mark.parametrize(
    ("series", "seed"),
    [
        ("zone_updates", 1),
        ("zone_deletes", 1),
        # Only with this seed's older storage format does DuckDB append to a stored row group.
        ("zone_appends", 3),
        ("zone_new_readers", 1),
        ("zone_skipped_checkpoints", 1),
        ("zone_restore", 1),
    ],
)
def test_zone_series_returns_the_writers_answers(series, seed):
    check_seed_with_zones("sql", seed, "--steps=0", f"--start-with={series}")


def test_replayed_alter_of_a_table_with_zones_returns_the_writers_answers():
    options = ("--steps=0", "--start-with=zone_alters", "--exclude=offset_probes")
    check_seed_with_zones("mixed", 1, *options)


class LoggingChild:
    """Replies at poll number `poll_count`. Each of the first `line_count` polls logs a line."""

    def __init__(self, log_path, line_count, poll_count):
        self.log_path, self.line_count, self.poll_count = log_path, line_count, poll_count
        self.poll_index = 0

    def has_reply(self, _timeout):
        self.poll_index += 1
        self.log_path.write_text("\n" * min(self.poll_index, self.line_count))
        return self.poll_index == self.poll_count


def test_timeout_applies_only_to_a_history_without_progress(tmp_path):
    log_path = tmp_path / "history.sql"
    wait_for_reply(LoggingChild(log_path, 10, 10), log_path, timeout_seconds=0)
    with pytest.raises(ChildError, match="no progress for 0 s"):
        wait_for_reply(LoggingChild(log_path, 5, 10), log_path, timeout_seconds=0)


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
