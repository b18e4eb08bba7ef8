"""A repeated `copy` misjudges whether a byte copy of its source has the target's version."""

import shutil
from pathlib import Path

import pytest

from e2e.commands import generate_database_bytes, run_successfully, start_command
from e2e.test_copy_safety import (
    export_files,
    import_version,
    repair_lost_manifest,
    run_many_writers,
)
from known_issues.symptoms import KNOWN_ISSUE, check_result, report_symptom_if
from testkit.mount import run_pailfs
from testkit.programs import get_first_format_2_binary

pytestmark = KNOWN_ISSUE


@pytest.fixture
def older_files(tmp_path):
    """The files of the volume `original`, and of its byte copy `replica`."""
    files = import_version((tmp_path / "original").as_uri(), tmp_path, seed=0)
    shutil.copytree(tmp_path / "original", tmp_path / "replica")
    return files


@pytest.mark.without_history
def test_byte_copy_at_the_original_url_does_not_revert_the_backup(url, tmp_path, older_files):
    """After 16 writers, only a restore point could show the commit that it lacks."""
    source_url = (tmp_path / "original").as_uri()
    newer_files = import_version(source_url, tmp_path, seed=1)
    run_successfully("copy", source_url, url)
    shutil.rmtree(tmp_path / "original")
    (tmp_path / "replica").rename(tmp_path / "original")
    diverged_files = run_many_writers(source_url, tmp_path)
    run_pailfs("copy", source_url, url)
    versions = [older_files, newer_files, diverged_files]
    check_result(versions.index(export_files(url, tmp_path / "export")), expected=1, symptom=2)


@pytest.mark.requires("previous-release")
def test_older_source_does_not_revert_the_backup_of_an_earlier_release(url, tmp_path, older_files):
    """That release records only the source's volume id."""
    original_url, replica_url = ((tmp_path / name).as_uri() for name in ("original", "replica"))
    newer_files = import_version(original_url, tmp_path, seed=1)
    run_pailfs("copy", original_url, url, binary=get_first_format_2_binary()).check_returncode()
    run_pailfs("copy", replica_url, url)
    version_index = [older_files, newer_files].index(export_files(url, tmp_path / "export"))
    check_result(version_index, expected=1, symptom=0)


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


def test_backup_keeps_the_commit_of_a_lost_log_object(url, tmp_path, older_files):
    """The restore that it forces is an ordinary commit."""
    source = tmp_path / "original"
    run_successfully("snapshot", "create", source.as_uri(), "older")
    older_logs = set((source / "logs").rglob("*"))
    # A small version can be stored in the manifest, without a log object.
    newer_files = {"x.duckdb": generate_database_bytes(32, seed=1)}
    (tmp_path / "x.duckdb").write_bytes(newer_files["x.duckdb"])
    run_successfully("import", tmp_path / "x.duckdb", source.as_uri(), "--replace")
    run_successfully("copy", source.as_uri(), url)
    for path in filter(Path.is_file, set((source / "logs").rglob("*")) - older_logs):
        path.unlink()
    assert run_pailfs("repair", source.as_uri()).returncode != 0
    run_successfully("restore", source.as_uri(), "older")
    run_pailfs("copy", source.as_uri(), url)
    version_index = [older_files, newer_files].index(export_files(url, tmp_path / "export"))
    check_result(version_index, expected=1, symptom=0)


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
