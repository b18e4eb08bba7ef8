"""The source's store is lost under load, and its replica is promoted beside running readers."""

import dataclasses
import json

from e2e.commands import read_directory
from faults.cluster import SMALL_WORKLOAD
from promises.checks import find_violations
from testkit.follower import Follower
from testkit.store import Store
from zinfandel.history import read_clock, select_successes

INGEST = ("--audit", *SMALL_WORKLOAD, "--commit-interval=0.2", "--checkpoint-every=6")


def wait_for_commit(process, record_type, min_number):
    return process.wait_for_record(record_type, lambda item: item["commit_number"] >= min_number)


def export_files(cluster, *options):
    directory = cluster.directory / "export"
    cluster.run_command("export", cluster.url, directory, "--keep-wal", *options)
    return read_directory(directory)


def test_promises_hold_through_the_loss_of_the_source_and_a_promotion(cluster, tmp_path):
    # The follower has one endpoint for gs://, so its target is then on S3.
    west_kind = "emulator" if cluster.store.kind == "gcs" else None
    west_store = cluster.cleanup.enter_context(Store(bucket="west-bucket", kind=west_kind))
    (tmp_path / "west").mkdir()
    west = dataclasses.replace(
        cluster, store=west_store, directory=tmp_path / "west", processes=[], mounts=[]
    )

    def start_follower(name):
        volumes = (cluster.store, cluster.url), (west_store, west.url)
        return cluster.cleanup.enter_context(Follower(*volumes, tmp_path / name))

    east_writer = cluster.start_process("east-writer", "write", None, INGEST)
    east_writer.wait_for_record("commit")
    follower = start_follower("first-follower")
    follower.wait_for_version(1)
    readers = west.start_readers()
    reader_names = [reader.name for reader in readers]

    def wait_for_readers():
        min_number = cluster.get_last_commit() + 4
        for reader in readers:
            wait_for_commit(reader, "query", min_number)

    wait_for_readers()
    with west.record_fault("unreachable", *reader_names):
        follower.kill()
        follower = start_follower("second-follower")
        follower.wait_for_version(1)
    # The source retains its later versions, for the comparison with the promoted one.
    cluster.run_command("retention", cluster.url, "1h")
    wait_for_readers()

    cluster.start_fault("unreachable", east_writer.name)
    with west.record_fault("unreachable", *reader_names):
        source_outage = cluster.store.add_rule("black_hole")
        follower.wait_for_state("unreachable")
        # The replica's readers continue meanwhile.
        unreachable_at = read_clock()
        for reader in readers:
            reader.wait_for_record("query", lambda item: item["started_at"] > unreachable_at)
        confirmed_at = read_clock() - follower.get_status()["lag_seconds"]
        copied_version = west.get_volume_status()["version"]
        promotion = json.loads(west.run_command("promote", west.url, "--json"))
    kept_files = export_files(west)
    west_writer = west.start_process("west-writer", "write", None, INGEST)
    kept_number = west_writer.wait_for_record("open")["commit_number"]
    for reader in readers:
        wait_for_commit(reader, "query", kept_number + 4)
    assert "has been promoted" in follower.wait_for_failure()
    cluster.start_fault("killed", east_writer.name)
    east_writer.process.kill()
    east_writer.process.wait()
    west.audit_volume()

    # A commit of the follower can land between `status` and `promote`, so the source decides
    # whether `kept_version` is exact.
    assert promotion["kept_version"] >= copied_version
    source_outage.release_requests()
    assert export_files(cluster, f"--at-version={promotion['kept_version']}") == kept_files

    # Only commits within the reported lag may be lost. For the replica, they have no outcome.
    east_records = cluster.read_records()
    commits = select_successes(east_records, "commit")
    lost_commits = [commit for commit in commits if commit["commit_number"] > kept_number]
    assert all(commit["ended_at"] > confirmed_at for commit in lost_commits)
    records = [record for record in east_records if record not in lost_commits]
    # The fault ids of both controllers start at 0.
    records = [
        record | {"process": "east-controller"} if record["process"] == "controller" else record
        for record in records
    ]
    assert find_violations(records + west.read_records()) == {}
