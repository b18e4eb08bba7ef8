"""Backups, replicas and branches that lack the evidence to refuse a wrong version."""

import shutil

import pytest

import pailfs
from e2e.commands import (
    export_files,
    generate_database_bytes,
    get_status,
    import_generated_file,
    invert_byte,
    list_log_keys,
    run_successfully,
)
from e2e.replication import insert_row
from e2e.support import count_rows, read_bucket, wait_until, write_file
from e2e.test_copy_safety import import_version
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.mount import run_pailfs
from testkit.programs import get_first_format_2_binary

pytestmark = [KNOWN_ISSUE, pytest.mark.emulator_only]


@pytest.fixture
def url(store):
    """The tests name this volume's keys."""
    return store.get_url("volume")


def put_back_byte_copy(store, url, directory, objects):
    """Replaces the bucket's objects, and then opens more writers than format 2 records."""
    for key in store.list_objects():
        store.delete_object(key)
    for key, body in objects.items():
        store.put_object(key, body)
    for seed in range(2, 21):
        import_version(url, directory, seed)


@pytest.fixture
def older_objects(store, url, tmp_path):
    """A byte copy of the volume, which has one commit more, and accepts no receipt of a copy."""
    store.set_network(latency_ms=(0, 0))
    store.add_rule("error", method="PUT", key_contains="volume/lineage", status=403)
    import_version(url, tmp_path, seed=0)
    objects = read_bucket(store)
    import_version(url, tmp_path, seed=1)
    return objects


@pytest.mark.format_2
@pytest.mark.without_history
def test_copy_refuses_a_rolled_back_source_of_format_2(store, url, older_objects, tmp_path):
    target_url = (tmp_path / "target").as_uri()
    run_successfully("copy", url, target_url)
    put_back_byte_copy(store, url, tmp_path, older_objects)
    result = run_pailfs("copy", url, target_url)
    report_symptom_if(result.returncode == 0, "the backup has lost a commit")
    assert "--replace" in result.stderr


@pytest.mark.format_2
@pytest.mark.without_history
def test_follower_refuses_a_rolled_back_source_of_format_2(
    regions, store, url, older_objects, tmp_path, monkeypatch
):
    # A replica needs format 3.
    monkeypatch.delenv("PAILFS_NEW_VOLUME_FORMAT")
    follower = regions.start_follower()
    follower.wait_for_version(get_status(url)["version"])
    follower.stop()
    put_back_byte_copy(store, url, tmp_path, older_objects)
    follower, version = regions.start_follower(), get_status(url)["version"]

    def is_copied():
        return regions.get_status()["version"] == version

    wait_until(lambda: follower.process.poll() is not None or is_copied())
    report_symptom_if(is_copied(), "the replica has lost a commit")
    assert "--replace" in follower.wait_for_failure()


def test_backup_keeps_a_commit_whose_damage_was_not_verified(store, url, tmp_path):
    """Without a download, a corrupt object equals an intact one that is replaced on purpose."""
    current_url, older_url = store.get_url("current"), store.get_url("older")
    import_generated_file(url, tmp_path, 8)
    run_successfully("copy", url, older_url)
    older_keys = set(list_log_keys(store))
    (path := tmp_path / "x.duckdb").write_bytes(generate_database_bytes(8, seed=7))
    run_successfully("import", path, url, "--replace")
    run_successfully("copy", url, current_url)
    for key in set(list_log_keys(store)) - older_keys:
        invert_byte(store, key, 1000)
    run_successfully("copy", older_url, url, "--replace", "--no-verify")
    result = run_pailfs("copy", url, current_url)
    report_symptom_if(result.returncode == 0, "the backup has lost the only intact copy")
    assert "was damaged" in result.stderr


@pytest.mark.requires("previous-release")
@pytest.mark.format_2
def test_backup_keeps_a_commit_whose_damage_an_earlier_release_has_replaced(store, url, tmp_path):
    """That release records no lost commits."""
    import_generated_file(url, tmp_path, 8)
    run_successfully("snapshot", "create", url, "older")
    older_keys = set(list_log_keys(store))
    (path := tmp_path / "x.duckdb").write_bytes(generate_database_bytes(8, seed=7))
    run_successfully("import", path, url, "--replace")
    run_successfully("copy", url, backup_url := store.get_url("backup"))
    for key in set(list_log_keys(store)) - older_keys:
        store.delete_object(key)
    run_pailfs("restore", url, "older", binary=get_first_format_2_binary()).check_returncode()
    result = run_pailfs("copy", url, backup_url)
    report_symptom_if(result.returncode == 0, "the backup has lost the only intact copy")
    assert "was damaged" in result.stderr


@pytest.mark.requires("previous-release")
@pytest.mark.format_2
def test_changed_byte_copy_does_not_revert_the_backup_of_an_earlier_release(url, tmp_path):
    """That release records only the source's volume id."""
    original_url = (tmp_path / "original").as_uri()
    import_version(original_url, tmp_path, seed=0)
    byte_copy_url = shutil.copytree(tmp_path / "original", tmp_path / "copy").as_uri()
    import_version(original_url, tmp_path, seed=1)
    run_pailfs("copy", original_url, url, binary=get_first_format_2_binary()).check_returncode()
    import_version(byte_copy_url, tmp_path, seed=2)
    result = run_pailfs("copy", byte_copy_url, url)
    report_symptom_if(result.returncode == 0, "the backup has lost a commit")
    assert "--replace" in result.stderr


@pytest.mark.without_history
def test_export_notices_a_rollback_whose_only_record_is_unreadable(
    store, url, start_mount, tmp_path
):
    writer = start_mount("writer", writer=True, options=["--maintenance-interval=24h"])
    write_file(writer.latest / "x.bin", b"older")
    older_manifest = store.get_object("volume/manifest")
    write_file(writer.latest / "x.bin", b"newer")
    writer.kill()
    run_successfully("snapshot", "create", url, "newer")
    for key in store.list_objects("volume/leases/"):
        store.delete_object(key)
    store.add_rule("error", operation="GetObject", key_contains="snapshot", status=403)
    store.put_object("volume/manifest", older_manifest)
    result = run_pailfs("verify", url)
    if result.returncode == 0:
        files = export_files(url, tmp_path / "out")
        report_symptom_if(files == {"x.bin": b"older"}, "the export lacks a commit")
    assert "rolled back" in result.stderr


def test_reader_refuses_a_version_of_an_unrelated_volume(store, writer, open_reader):
    """A version is only a number, and both volumes count in the first series."""
    with pailfs.open_writer(store.get_url("other")) as other:
        other.execute("CREATE TABLE items AS SELECT 0 AS id")
        other_version = other.version
    while insert_row(writer) < other_version:
        pass
    with pytest.raises(pailfs.StaleSnapshotError):
        row_count = count_rows(open_reader(), min_version=other_version)
        report_symptom_if(row_count > 0, "the reader has accepted that version")


def test_branch_at_a_reused_url_has_versions_that_a_double_holds(store, url, tmp_path):
    """The restore point stands for the last of thousands of earlier branches at that URL."""
    import_version(url, tmp_path, seed=0)
    branch_url = store.get_url("branch")
    store.put_object(f"branch/history/{2**53 - 10**11:020}-1-{1:016x}", b"restore point")
    run_successfully("delete", branch_url, "--yes")
    run_successfully("branch", "create", url, branch_url)
    version = get_status(branch_url)["version"]
    report_symptom_if(version > 2**53, f"the branch has version {version}")
