"""Settings for every test: an isolated environment, required programs, and no skips in CI."""

import os
import random
import sys
import zlib
from contextlib import suppress
from pathlib import Path

import pytest

from testkit.mount import ACCEPT_FAULTS_VARIABLE
from testkit.programs import is_installed

# A failed assertion in a support module shows its operands, as one in a test does.
pytest.register_assert_rewrite("faults")

# DuckDB, and OpenBLAS and Arrow, size their thread pools by these instead of the core count.
os.environ.update(SLURM_CPUS_ON_NODE="4", OMP_NUM_THREADS="4")

LOG_SUFFIXES = (".log", ".jsonl")
# `--all-passes` repeats these tests on MinIO.
PATHS_REPEATED_ON_MINIO = ("tests/e2e/", "tests/faults/", "tests/reports/")
# These tests use the emulator as S3 instead of these kinds of store. Earlier releases support
# neither, and at one write a second the last test's 1,024 syncs would exceed its timeout.
PATHS_OF_EARLIER_RELEASES = (
    "tests/faults/test_mixed_releases.py",
    "tests/faults/test_rolling_upgrade.py",
)
UNSUPPORTED_PATHS_BY_STORE_KIND = {
    "express": PATHS_OF_EARLIER_RELEASES,
    "gcs": (
        *PATHS_OF_EARLIER_RELEASES,
        "tests/faults/test_writer_restarts.py::test_writer_whose_flushes_fail",
    ),
}

# Each of these tests needs 4 to 9 GB of disk. `--dist loadgroup` runs them in serial queues.
PATHS_WITH_LARGE_DATA = (
    "tests/extension/test_memory_limit.py::test_load_and_scans",
    "tests/faults/test_crashes.py::test_sigkill_at_each_step[checkpoint",
)
LARGE_DATA_QUEUE_COUNT = 3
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
# The pass with history omits these tests of tests/faults, which wait until objects are collected.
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


@pytest.fixture
def delete_temporary_data(tmp_path):
    """Leaves only the logs in `tmp_path`, which pytest keeps after a failure, even if expected."""
    yield
    for directory, subdirectories, names in os.walk(tmp_path):
        subdirectories[:] = [
            name for name in subdirectories if not os.path.ismount(Path(directory, name))
        ]
        for name in names:
            if not name.endswith(LOG_SUFFIXES):
                with suppress(OSError):
                    Path(directory, name).unlink()


@pytest.fixture(autouse=True)
def repeated_pass():
    """The parameter that `--all-passes` adds."""


@pytest.fixture(autouse=True)
def seed_random_module():
    random.seed(os.environ.get("PAILFS_TEST_SEED", "1"))


@pytest.fixture(autouse=True)
def isolate_environment(request, delete_temporary_data, monkeypatch, tmp_path):
    """Replaces the user's store settings and cache directory, so traffic stays on loopback."""
    for name in list(os.environ):
        if name.startswith(("AWS_", "AZURE_", "CLOUDSDK_", "GOOGLE_")):
            monkeypatch.delenv(name)
    environment = {
        "AWS_ACCESS_KEY_ID": "unset",
        "AWS_SECRET_ACCESS_KEY": "unset",
        "AWS_REGION": "us-east-1",
        "AWS_ENDPOINT_URL": "http://127.0.0.1:0",
        "AWS_EC2_METADATA_DISABLED": "true",
        "AWS_CONFIG_FILE": os.devnull,
        "AWS_SHARED_CREDENTIALS_FILE": os.devnull,
        "STORAGE_EMULATOR_HOST": "127.0.0.1:0",
        "GCE_METADATA_HOST": "127.0.0.1:0",
        "CLOUDSDK_CONFIG": os.devnull,
        "XDG_CACHE_HOME": str(tmp_path / "default-cache"),
        "PAILFS_PYTHON": sys.executable,
        "PAILFS_TEST_STORE": get_store_kind(request.node),
        "PAILFS_INITIAL_RETENTION": "0s" if is_history_off(request.node) else "",
        "PAILFS_NEW_VOLUME_FORMAT": "2" if request.node.get_closest_marker("format_2") else "",
    }
    if request.node.nodeid.startswith(PATHS_ACCEPTING_DUCKDB_FAULTS):
        environment[ACCEPT_FAULTS_VARIABLE] = "true"
    for name, value in environment.items():
        monkeypatch.setenv(name, value)


def get_repeated_pass(item):
    """Returns "minio", "history", or None for the first pass."""
    return item.callspec.params.get("repeated_pass") if hasattr(item, "callspec") else None


def get_store_kind(item):
    kind = os.environ.get("PAILFS_TEST_STORE", "emulator")
    if item.nodeid.startswith(UNSUPPORTED_PATHS_BY_STORE_KIND.get(kind, ())):
        return "emulator"
    if item.get_closest_marker("emulator_only"):
        return kind if kind in ("gcs", "express") else "emulator"
    if item.config.getoption("all_passes"):
        return "minio" if get_repeated_pass(item) == "minio" else "emulator"
    return kind


def is_history_pass(item):
    return item.config.getoption("with_history") or get_repeated_pass(item) == "history"


def is_history_off(item):
    if item.get_closest_marker("with_history") or is_history_pass(item):
        return False
    is_listed = item.nodeid.startswith(PATHS_WITHOUT_HISTORY)
    return is_listed or item.get_closest_marker("without_history") is not None


def pytest_addoption(parser):
    parser.addoption(
        "--with-history", action="store_true", help="run tests/faults with the default retention"
    )
    parser.addoption(
        "--all-passes",
        action="store_true",
        help="run on the emulator, repeat tests/faults with the default retention, and with "
        "PAILFS_TEST_STORE=minio also repeat the tests that use a store on MinIO",
    )


def pytest_configure(config):
    config.addinivalue_line("markers", "with_history: overrides PATHS_WITHOUT_HISTORY")
    config.addinivalue_line("markers", "without_history: creates volumes with a retention of 0s")
    config.addinivalue_line("markers", "format_2: creates volumes that earlier releases can change")
    config.addinivalue_line("markers", "requires(*programs): skips unless they are installed")
    config.addinivalue_line("markers", "emulator_only: needs a control that MinIO lacks")


@pytest.hookimpl(trylast=True)
def pytest_generate_tests(metafunc):
    if not metafunc.config.getoption("all_passes"):
        return
    node_id, passes = metafunc.definition.nodeid, [pytest.param(None, id=pytest.HIDDEN_PARAM)]
    if node_id.startswith("tests/faults/"):
        passes.append("history")
    if os.environ.get("PAILFS_TEST_STORE") == "minio" and node_id.startswith(
        PATHS_REPEATED_ON_MINIO
    ):
        passes.append("minio")
    metafunc.parametrize("repeated_pass", passes, indirect=True)


def is_omitted_from_its_pass(item):
    if is_history_pass(item):
        return item.nodeid.startswith(PATHS_AWAITING_COLLECTION)
    return get_repeated_pass(item) == "minio" and get_store_kind(item) != "minio"


def get_schedule_position(item):
    """Returns a sort key. A test with its own timeout takes minutes, and starts first.

    The hash separates neighboring tests, which have similar peaks of CPU and disk use. The fault
    tests are longer than the others, so they all start in the first 70% of the schedule.
    """
    fraction = zlib.crc32(item.nodeid.encode()) / 2**32
    if item.get_closest_marker("timeout"):
        fraction -= 1
    elif item.nodeid.startswith("tests/faults/"):
        fraction *= 0.7
    return fraction, item.nodeid


def assign_serial_queues(items):
    """Yields `items` by queue. The rotation separates the passes of one test in time."""
    for index in range(LARGE_DATA_QUEUE_COUNT):
        queue = items[index::LARGE_DATA_QUEUE_COUNT]
        for item in queue[index:] + queue[:index]:
            item.add_marker(pytest.mark.xdist_group(f"large-data-{index}"))
            yield item


def pytest_collection_modifyitems(config, items):
    items[:] = [item for item in items if not is_omitted_from_its_pass(item)]
    if hasattr(config, "workerinput"):
        large_items = [item for item in items if item.nodeid.startswith(PATHS_WITH_LARGE_DATA)]
        other_items = sorted(set(items) - set(large_items), key=get_schedule_position)
        items[:] = [*assign_serial_queues(large_items), *other_items]


def pytest_runtest_setup(item):
    programs = [program for marker in item.iter_markers("requires") for program in marker.args]
    if get_store_kind(item) == "minio":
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
