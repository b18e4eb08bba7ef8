"""Selections by time that miss a commit."""

from datetime import UTC, datetime, timedelta

import pytest

import pailfs
from e2e.commands import export_files, import_generated_file, run_successfully
from e2e.support import wait_until, write_file
from e2e.test_copy_safety import import_version
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_symptom_if
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE


@pytest.mark.emulator_only
@pytest.mark.format_2
def test_age_ignores_a_step_of_the_clock_of_the_store(store, url, tmp_path):
    """Without a journal, as on another machine, the clocks of the writer are unknown."""
    import_generated_file(url, tmp_path, 1)
    store.set_clock_offset(2 * 60 * 60)
    result = run_pailfs("verify", url, "--at=1h")
    report_symptom_if(result.returncode == 0, "a version is selected before the volume existed")
    assert "no restore point at or before" in result.stderr


@pytest.mark.emulator_only
def test_time_ignores_the_clock_of_a_writer_whose_first_listing_fails(store, url, tmp_path):
    """The store's clock shows 1 h ahead at the first commit, and 3 h at the second."""
    store.set_clock_offset(60 * 60)
    older_files = import_version(url, tmp_path, seed=0)
    store.set_clock_offset(3 * 60 * 60)
    with store.add_rule("error", operation="ListObjects", key_contains="manifest", status=403):
        newer_files = import_version(url, tmp_path, seed=1)
    at = (datetime.now(UTC) + timedelta(hours=2.5)).isoformat()
    files = export_files(url, tmp_path / "out", "--at", at)
    report_symptom_if(files == newer_files, "a later commit is selected")
    assert files == older_files


def test_restore_point_has_the_commits_from_before_its_time(store, url, start_mount, tmp_path):
    """Without a commit window, nothing dates the commit that completes during the upload."""
    options = ["--maintenance-interval=24h"]
    first = start_mount("first", writer=True, options=options)
    run_successfully("retention", url, "--commit-window=0s")
    write_file(first.latest / "x.bin", b"first")
    first.kill()
    with store.add_rule("pause", client="second", method="PUT", key_contains="history/") as rule:
        second = start_mount("second", writer=True, options=options)
        rule.wait_until_triggered()
        write_file(second.latest / "x.bin", b"second")
    wait_until(lambda: pailfs.history(url))
    second.kill()
    at = pailfs.history(url)[0]["time"].isoformat()
    content = export_files(url, tmp_path / "out", "--at", at)["x.bin"]
    check_result(content, expected=b"second", symptom=b"first")
