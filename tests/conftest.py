"""Settings for every test: an isolated environment, required programs, and no skips in CI."""

import os
import sys

import pytest

from testkit.mount import ACCEPT_FAULTS_VARIABLE
from testkit.programs import is_installed

# A failed assertion in a support module shows its operands, as one in a test does.
pytest.register_assert_rewrite("faults")

# These tests expect objects to be collected, show that a lease or a named snapshot protects them,
# or count requests. History would keep the objects, so their volumes have a retention of 0s.
PATHS_WITHOUT_HISTORY = (
    "tests/e2e/test_collection_safety.py",
    "tests/e2e/test_leases.py",
    "tests/e2e/test_python_reader_safety.py",
    "tests/e2e/test_restore.py::test_restored_files_outlive_the_snapshot_and_its_objects",
    "tests/e2e/test_s3_protocol.py",
    "tests/extension/test_long_queries.py",
    "tests/extension/test_reader_leases.py",
    "tests/faults/",
    "tests/fleet/",
    "tests/reports/test_collection.py",
    "tests/reports/test_fencing.py",
    "tests/reports/test_idle_writer.py",
    "tests/reports/test_opening.py::test_readers_and_writer_do_not_exclude_each_other",
)
# `--with-history` deselects these tests of tests/faults, which wait until objects are collected.
PATHS_AWAITING_COLLECTION = (
    "tests/faults/test_clocks.py",
    "tests/faults/test_commands_under_load.py::test_stalled_commands",
    "tests/faults/test_expiry.py",
    "tests/faults/test_long_snapshot.py",
    "tests/faults/test_negative_controls.py::test_snapshot_without_its_lease",
    "tests/faults/test_paused_readers.py::test_pause_beyond_the_lease",
    "tests/faults/test_space.py",
    "tests/faults/test_stored_format.py",
    "tests/faults/test_takeover.py::test_writer_frozen_in_mid_flush",
)
# These tests need a client that outlives its failed mount, a use that a default mount refuses, or
# a reader mount of an earlier release. Their `Mount`s get --accept-duckdb-faults by default.
PATHS_ACCEPTING_DUCKDB_FAULTS = (
    "tests/e2e/test_durability.py::test_writer_that_is_paused_during_a_commit",
    "tests/extension/test_writer_ownership.py",
    "tests/faults/test_concurrent_commits.py",
    "tests/faults/test_mixed_releases.py",
    "tests/faults/test_negative_controls.py",
    "tests/faults/test_rolling_upgrade.py",
    "tests/faults/test_takeover.py::test_applied_sync_whose_reply_is_lost",
    "tests/faults/test_writer_restarts.py",
    "tests/reports/test_duckdb_versions.py",
    "tests/reports/test_fencing.py",
    "tests/reports/test_local_deletes.py::test_duckdb_removes_its_wal",
    "tests/reports/test_mount_recipes.py",
    "tests/reports/test_mount_recovery.py",
    "tests/reports/test_outages.py",
    "tests/reports/test_recovery.py::test_duckdb_1_5_reader_fails",
    "tests/reports/test_safe_mount_failures.py",
    "tests/reports/test_safe_mounts.py",
)


@pytest.fixture(autouse=True)
def isolate_environment(request, monkeypatch, tmp_path):
    """Replaces the user's AWS configuration and cache directory, so traffic stays on loopback."""
    for name in list(os.environ):
        if name.startswith(("AWS_", "AZURE_")):
            monkeypatch.delenv(name)
    environment = {
        "AWS_ACCESS_KEY_ID": "unset",
        "AWS_SECRET_ACCESS_KEY": "unset",
        "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": "http://127.0.0.1:0",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "XDG_CACHE_HOME": str(tmp_path / "default-cache"),
        "PAILFS_PYTHON": sys.executable,
        "PAILFS_INITIAL_RETENTION": "0s" if is_history_off(request.node) else "",
    }
    if request.node.nodeid.startswith(PATHS_ACCEPTING_DUCKDB_FAULTS):
        environment[ACCEPT_FAULTS_VARIABLE] = "true"
    if request.node.get_closest_marker("emulator_only"):
        environment["PAILFS_TEST_STORE"] = "emulator"
    for name, value in environment.items():
        monkeypatch.setenv(name, value)


def is_history_off(item):
    if item.get_closest_marker("with_history") or item.config.getoption("with_history"):
        return False
    is_listed = item.nodeid.startswith(PATHS_WITHOUT_HISTORY)
    return is_listed or item.get_closest_marker("without_history") is not None


def pytest_addoption(parser):
    parser.addoption(
        "--with-history", action="store_true", help="run tests/faults with the default retention"
    )


def pytest_configure(config):
    config.addinivalue_line("markers", "with_history: overrides PATHS_WITHOUT_HISTORY")
    config.addinivalue_line("markers", "without_history: creates volumes with a retention of 0s")
    config.addinivalue_line("markers", "requires(*programs): skips unless they are installed")
    config.addinivalue_line("markers", "emulator_only: needs a control that MinIO lacks")


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    """Moves each test with its own timeout, which takes minutes, to the start of a worker's range.

    `--dist worksteal` gives each worker a contiguous range, and never steals its last two tests.
    """
    if config.getoption("with_history"):
        items[:] = [item for item in items if not item.nodeid.startswith(PATHS_AWAITING_COLLECTION)]
    worker_count = getattr(config, "workerinput", {}).get("workercount", 1)
    long_tests = [item for item in items if item.get_closest_marker("timeout")]
    test_count = len(items)
    items[:] = [item for item in items if item not in long_tests]
    for worker_index in range(worker_count):
        start = worker_index * test_count // worker_count
        items[start:start] = long_tests[worker_index::worker_count]


def pytest_runtest_setup(item):
    programs = [program for marker in item.iter_markers("requires") for program in marker.args]
    if os.environ.get("PAILFS_TEST_STORE") == "minio":
        programs.append("minio")
    for program in programs:
        if not is_installed(program):
            pytest.skip(f"{item.nodeid} requires {program}, which is not installed")


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    return reject_skip_in_ci((yield))


@pytest.hookimpl(wrapper=True)
def pytest_make_collect_report():
    return reject_skip_in_ci((yield))


def reject_skip_in_ci(report):
    if report.skipped and os.environ.get("CI") and not hasattr(report, "wasxfail"):
        report.outcome = "failed"
        report.longrepr = f"no test may be skipped in CI: {report.longrepr}"
    return report
