"""`pailfs restore` while a writer commits and readers query.

A restore discards acknowledged commits on request, so the history has two branches that share the
commits of the named snapshot. The checker is applied to each branch.
"""

from faults.block_file import BlockFile
from faults.held_snapshot import HeldSnapshot
from faults.restore_branches import check_branches

INGEST_ARGUMENTS = ("--commit-interval=0.3",)


def test_refused_interrupted_and_completed_restore(cluster):
    ingest = cluster.start_writer("first", *INGEST_ARGUMENTS)
    readers = cluster.start_readers("--rate=5")
    # The restore copies this file, which is too large to be stored inside the manifest.
    archive = BlockFile(ingest.mount.latest / "archive.bin", block_count=16)
    expected_content, acknowledged_commit = bytes(archive.content), cluster.get_last_commit()
    cluster.run_command("snapshot", "create", cluster.url, "old")
    named_mount = cluster.start_mount("named", "--snapshot=old")
    named = HeldSnapshot(cluster, "named", named_mount)
    assert named.commit_number >= acknowledged_commit
    archive.overwrite_blocks(16)
    command = ("restore", cluster.url, "old")

    assert "--fence-writer" in cluster.run_refused_command(*command)
    cluster.wait_for_progress(ingest, readers)

    cluster.kill_command_during_upload(*command, "--fence-writer")
    ingest.expect_fenced()
    ingest = cluster.start_writer("second", *INGEST_ARGUMENTS)
    cluster.wait_for_progress(ingest)

    cluster.store.add_rule("apply_then_drop", client="operator", method="PUT", probability=0.3)
    with cluster.history.record_operation("takeover", mountpoint="restore", mount_pid=0):
        cluster.run_command(*command, "--fence-writer")
    [restore] = [item for item in cluster.read_records() if item.get("mountpoint") == "restore"]
    ingest.expect_fenced()
    for reader in readers:
        reader.wait_for_record(
            "query",
            lambda record: (
                record["ended_at"] > restore["started_at"]
                and record["commit_number"] == named.commit_number
            ),
        )
    assert named_mount.latest.resolve() == named.directory
    assert named.read_all_data()
    named.release_snapshot()
    named_mount.unmount()
    cluster.run_command("snapshot", "delete", cluster.url, "old")

    ingest = cluster.start_writer("successor", "--commit-interval=0")
    assert ingest.process.wait_for_record("open")["commit_number"] == named.commit_number
    is_equal = (ingest.mount.latest / "archive.bin").read_bytes() == expected_content
    assert is_equal
    for reader in readers:
        reader.wait_for_record("query", lambda record: record["writer_name"] == "successor")
    cluster.audit_volume()
    check_branches(cluster.read_records(), restore, named.commit_number)
