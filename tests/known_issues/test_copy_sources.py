"""A repeated `copy` misjudges whether a byte copy of its source has the target's version."""

import shutil

import pytest

from e2e.commands import run_successfully, start_command
from e2e.test_copy_safety import (
    import_version,
    repair_lost_manifest,
)
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE


@pytest.fixture
def older_files(tmp_path):
    """The files of the volume `original`, and of its byte copy `replica`."""
    files = import_version((tmp_path / "original").as_uri(), tmp_path, seed=0)
    shutil.copytree(tmp_path / "original", tmp_path / "replica")
    return files


@pytest.mark.usefixtures("older_files")
def test_source_needs_no_version_of_an_interrupted_copy(store, url, tmp_path, cleanup):
    original_url, replica_url = ((tmp_path / name).as_uri() for name in ("original", "replica"))
    run_successfully("copy", original_url, url)
    import_version(original_url, tmp_path, seed=1)
    with store.add_rule("delay_response", method="PUT", key_contains="/copy") as rule:
        process = start_command(cleanup, "copy", original_url, url)
        rule.wait_until_triggered()
        process.terminate()
        process.wait(60)
    result = run_pailfs("copy", replica_url, url)
    report_symptom_if("does not continue from" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@pytest.mark.usefixtures("older_files")
def test_repaired_source_without_history_is_accepted(url, tmp_path):
    """The new manifest does not record the version from which it was rebuilt."""
    source = tmp_path / "original"
    run_successfully("copy", source.as_uri(), url)
    repair_lost_manifest(source)
    shutil.rmtree(source / "history")
    result = run_pailfs("copy", source.as_uri(), url)
    report_symptom_if("does not continue from" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr


@pytest.mark.usefixtures("older_files")
def test_repaired_source_is_accepted_after_writers_without_a_commit(url, tmp_path):
    source = tmp_path / "original"
    for _ in range(18):
        import_version(source.as_uri(), tmp_path, seed=0)
    run_successfully("copy", source.as_uri(), url)
    repair_lost_manifest(source)
    result = run_pailfs("copy", source.as_uri(), url)
    report_symptom_if("does not continue from" in result.stderr, result.stderr)
    assert result.returncode == 0, result.stderr
