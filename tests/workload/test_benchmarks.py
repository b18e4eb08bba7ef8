"""The benchmarks that need no download still run, at a tiny scale. Speed is not asserted."""

import json
import subprocess
import sys

import pytest

from testkit.mount import REPOSITORY_ROOT

pytestmark = pytest.mark.release


def run_benchmark(tmp_path, name, metric, *arguments):
    command = [sys.executable, "-m", "benchmarks", name, "--no-peers", "--repeats=1"]
    command += ["--scale=0.002", "--time-scale=0.03", *arguments]
    command += [f"--work-dir={tmp_path}", f"--scratch-dir={tmp_path / 'scratch'}"]
    result = subprocess.run(command, cwd=REPOSITORY_ROOT, capture_output=True, text=True)
    assert result.returncode == 0, result.stderr
    assert metric in result.stdout
    assert list((tmp_path / "scratch").iterdir()) == []
    [report] = json.loads((tmp_path / "results/results.json").read_text())["benchmarks"]
    return report


@pytest.mark.parametrize(
    ("name", "metric", "subjects"),
    [
        ("dashboard", "request p99", {"pailfs", "SQL", "local"}),
        ("commit", "transaction p50", {"pailfs", "local"}),
        ("cold-start", "first commit", {"pailfs", "local"}),
        ("reader-overhead", "small query", {"execute", "ATTACH"}),
    ],
)
def test_benchmark_reports_pailfs_and_its_floor(tmp_path, name, metric, subjects):
    report = run_benchmark(tmp_path, name, metric)
    assert report["measurements"][metric].keys() == subjects
    assert metric in " ".join(target["name"] for target in report["targets"])


@pytest.mark.parametrize(
    ("name", "metric", "subjects"),
    [
        (
            "cache-miss",
            "request p99",
            {"zinfandel", "zinfandel+scan", "wide", "wide+scan", "threads"},
        ),
        ("advance", "advance CPU per commit", {"pailfs"}),
        ("random-keys", "uploaded per byte", {"pailfs"}),
        ("commands", "writer.close", {"tiny", "large"}),
        ("disruption", "staleness max", {"undisturbed", "writer fenced", "50% throttled"}),
        ("history-space", "restore points", {"sequential keys", "UUID keys", "scattered updates"}),
        ("history-maintenance", "gc", {"none", "full"}),
        ("schemas", "reinserts, large: request p99", {"Python", "SQL", "local"}),
        ("many-databases", "daemons", {"pailfs"}),
        ("bucket-limit", "reads sent over the limit", {"pailfs, read limit"}),
        ("wal-size", "first commit", {"16 MiB", "60 MiB"}),
        ("database-shape", "request p99", {"small local", "large pailfs", "large pailfs, rough"}),
    ],
)
def test_benchmark_reports_each_subject(tmp_path, name, metric, subjects):
    assert run_benchmark(tmp_path, name, metric)["measurements"][metric].keys() >= subjects


@pytest.mark.parametrize("name", ["tenants", "sliding", "rollups", "parcels"])
def test_traffic_benchmark_checks_both_interfaces(tmp_path, name):
    report = run_benchmark(tmp_path, name, "CPU per request", "--rate=20", "--readers=2")
    assert report["measurements"]["request p99"].keys() == {"pailfs Python", "pailfs ATTACH"}
    assert report["parameters"]["answers_checked"] > 0


def test_traffic_benchmark_alternates_variants_without_repeats(tmp_path):
    variants = ["--variant=base", f"--variant=small python={sys.executable} threads=1"]
    arguments = ["--unique-queries", "--interface=ATTACH", "--rate=20", "--readers=1", *variants]
    report = run_benchmark(tmp_path, "tenants", "of base)", *arguments)
    repeats = report["measurements"]["repeated queries"]
    assert {subject: figure["value"] for subject, figure in repeats.items()} == {
        "base ATTACH": 0,
        "small ATTACH": 0,
    }


@pytest.mark.parametrize(
    ("name", "case"), [("commit-rate", "8 connections"), ("checkpoint-stall", "upserts")]
)
def test_write_path_benchmark_measures_both_interfaces(tmp_path, name, case):
    report = run_benchmark(tmp_path, name, f"{case}: staleness p99", f"--subjects={case}")
    assert report["measurements"][f"{case}: rows"].keys() == {"pailfs Python", "pailfs ATTACH"}


@pytest.mark.timeout(900)
@pytest.mark.parametrize("name", ["alternatives", "alternatives-tenants"])
def test_alternatives_benchmark_compares_pailfs_with_a_local_file(tmp_path, name):
    measurements = run_benchmark(tmp_path, name, "staleness p99", "--search-rate=1")["measurements"]
    assert measurements["rate at a p99 of 100 ms"].keys() == {"pailfs", "local"}
    assert measurements["cold: first answer"].keys() == {"pailfs"}
    assert all(figure["value"] > 0 for figure in measurements["answers checked"].values())
