"""Commands that fail although they could wait, or succeed although they should refuse or repair."""

import subprocess
from contextlib import suppress

import pytest

import pailfs
from e2e.commands import (
    generate_database_bytes,
    get_status,
    import_generated_file,
    invert_byte,
    list_log_keys,
    run_successfully,
    start_command,
)
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_symptom_if
from testkit.mount import get_previous_release_binary, run_pailfs

pytestmark = KNOWN_ISSUE

OUTAGE_SECONDS = 26


@pytest.fixture
def source_path(tmp_path):
    path = tmp_path / "source.duckdb"
    path.write_bytes(generate_database_bytes(1, seed=1))
    return path


@pytest.fixture
def select_minio(isolate_environment, monkeypatch):
    monkeypatch.setenv("PAILFS_TEST_STORE", "minio")


def test_repeated_copy_replaces_a_corrupt_object_of_its_target(store, url, tmp_path):
    import_generated_file(url, tmp_path, 8)
    run_successfully("copy", url, store.get_url())
    key = list_log_keys(store)[0]
    invert_byte(store, key, 1000)
    run_successfully("copy", url, store.get_url())
    result = run_pailfs("verify", store.get_url())
    output = result.stdout + result.stderr
    report_symptom_if(result.returncode == 1 and key.removeprefix("volume/") in output, output)
    assert result.returncode == 0, output


@pytest.mark.emulator_only
def test_retention_outlasts_two_forward_steps_of_the_store_clock(store, url, attach):
    attach("writer", writer=True).execute("CREATE TABLE items (id INT)").close()
    version = max(point["version"] for point in pailfs.history(url))
    attach("writer", writer=True).execute("DROP TABLE items").close()

    def is_retained_after_step(offset_days):
        store.set_clock_offset(offset_days * 86_400)
        run_successfully("gc", url)
        return version in {point["version"] for point in pailfs.history(url)}

    assert is_retained_after_step(2)
    check_result(is_retained_after_step(4), expected=True, symptom=False)


def test_import_waits_through_an_outage_at_its_first_request(store, url, source_path, cleanup):
    with store.add_rule("error") as rule:
        process = start_command(cleanup, "import", source_path, url)
        rule.wait_until_triggered()
        with suppress(subprocess.TimeoutExpired):
            process.wait(OUTAGE_SECONDS)
    _, error = process.communicate()
    report_symptom_if(process.returncode == 1 and "the store is unreachable" in error, error)
    assert process.returncode == 0, error


def test_volume_below_an_unreadable_volume_is_refused(store, source_path):
    run_successfully("import", source_path, store.get_url("outer"))
    store.add_rule("error", status=403, key_contains="outer/manifest")
    result = run_pailfs("import", source_path, store.get_url("outer/inner"))
    check_result(result.returncode, expected=1, symptom=0)


@pytest.mark.requires("previous-release")
def test_import_refuses_an_old_writer_without_a_stored_lease(store, url, start_mount, source_path):
    """That release sends no heartbeats, so only its lease shows that it is running."""
    store.add_rule("pause", client="writer", method="PUT", key_contains="/leases/")
    start_mount("writer", writer=True, binary=get_previous_release_binary())
    assert get_status(url)["epoch"] == 1
    run_pailfs("import", source_path, url)
    check_result(get_status(url)["epoch"], expected=1, symptom=2)


@pytest.mark.requires("minio")
@pytest.mark.usefixtures("select_minio")
def test_late_request_does_not_recreate_a_restore_point_on_minio(store, url, source_path):
    """MinIO accepts `If-Match` on a missing key. The point's objects are no longer protected."""
    assert store.kind == "minio"
    rule = store.add_rule("apply_late", method="PUT", key_contains="history/", skip=1, count=1)
    run_successfully("import", source_path, url)
    run_successfully("retention", url, "0s")
    run_successfully("gc", url)
    assert run_successfully("history", url) == ""
    rule.release_requests()
    rule.wait_until_completed()
    history = run_successfully("history", url)
    report_symptom_if(history, f"a deleted restore point is listed: {history}")
