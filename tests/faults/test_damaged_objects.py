"""Damaged, missing and replaced objects give errors, never wrong answers or further loss."""

import errno
import json
import os
import time

import pytest
from botocore.exceptions import ClientError

from e2e.commands import flip_bits, invert_byte
from e2e.support import wait_until
from faults.block_file import BLOCK_BYTES, BlockFile
from faults.held_snapshot import HeldSnapshot
from testkit.mount import run_pailfs
from zinfandel.history import select_successes

MANIFEST_KEY = "volume/manifest"


def corrupt_body(body):
    """Inverts one byte in every 1,000."""
    return flip_bits(body, range(min(len(body) // 2, 500), len(body), 1000))


DAMAGES = {
    "flipped": corrupt_body,
    "truncated": lambda body: body[: len(body) // 2],
    "zeroed": lambda body: bytes(len(body)),
    "shifted": lambda body: body[len(body) // 2 :] + body[: len(body) // 2],
    "missing": lambda body: None,
}


def replace_objects(store, bodies):
    for key, body in bodies.items():
        if body is None:
            store.delete_object(key)
        else:
            store.put_object(key, body)


def damage_manifest(store, damage, old_manifest):
    """Returns the manifest that it has replaced. A running mount can publish during this call."""
    target = {"Bucket": store.bucket, "Key": MANIFEST_KEY}
    while True:
        reply = store.s3.get_object(**target)
        manifest = reply["Body"].read()
        body = old_manifest if damage == "rolled_back" else DAMAGES[damage](manifest)
        try:
            store.s3.put_object(**target, Body=body or b"", IfMatch=reply["ETag"])
        except ClientError as error:
            if error.response["Error"]["Code"] != "PreconditionFailed":
                raise
        else:
            if body is None:
                store.delete_object(MANIFEST_KEY)
            return manifest


def get_states(mounts):
    return {mount.get_status()["state"] for mount in mounts}


@pytest.mark.parametrize("damage", DAMAGES)
def test_damaged_data_fails_requests_until_it_is_restored(cluster, damage):
    """Every object that is a quarter the size of the largest or more is damaged."""
    ingest = cluster.start_writer("ingest", "--initial-rows=30000", "--commits=6")
    ingest.process.wait_for_success()
    ingest.mount.unmount()
    sizes = cluster.list_data_objects()
    keys = [key for key, size in sizes.items() if size * 4 >= max(sizes.values())]
    originals = {key: cluster.store.get_object(key) for key in keys}
    with cluster.record_fault("damaged", "reader", "during-damage"):
        replace_objects(cluster.store, {key: DAMAGES[damage](originals[key]) for key in keys})
        mount = cluster.start_mount("reader")
        reader = cluster.start_process(
            "reader", "read", mount, ["--open-timeout=120", "--mix=full_scan,track_shipment"]
        )
        wait_until(lambda: any(record["error"] for record in reader.read_records()))
        assert mount.get_status()["last_read_error"]
        # A writer that opens, compacts and collects now must not make the damage permanent.
        writer = cluster.start_writer("during-damage", "--commits=4")
        writer.process.process.wait(120)
        replace_objects(cluster.store, originals)
        restored_count = len(select_successes(reader.read_records(), "query"))
        wait_until(
            lambda: len(select_successes(reader.read_records(), "query")) > restored_count + 4
        )
    cluster.wait_for_progress(cluster.start_writer("after-repair"), [reader])
    cluster.check_promises()


# MinIO 2025-01-20 accepts If-Match on a missing key, so a running writer recreates the manifest.
@pytest.mark.parametrize(
    ("damage", "cluster"),
    [("flipped", None), ("missing", "emulator"), ("rolled_back", None)],
    indirect=["cluster"],
    ids=["flipped", "missing", "rolled_back"],
)
def test_damaged_manifest_stops_the_writer_and_loses_nothing(cluster, damage):
    mount = cluster.start_mount("ingest", "--maintenance-interval=1h", writer=True)
    ingest = cluster.start_writer("ingest", mount=mount)
    readers = cluster.start_readers()
    old_manifest = cluster.store.get_object(MANIFEST_KEY)
    cluster.wait_for_progress(ingest, readers, commit_count=5)
    cluster.stop_processes(ingest.process)
    keys = cluster.list_data_objects().keys()

    cluster.start_fault("unreachable", "sql", "api", "restarted")
    manifest = damage_manifest(cluster.store, damage, old_manifest)
    cluster.start_writer("restarted", mount=mount).expect_failure(120)
    if damage != "rolled_back":
        # A new process cannot distinguish an old manifest from the current one.
        with pytest.raises(RuntimeError, match="exit code 1"):
            cluster.start_mount("refused", writer=True)
        environment = cluster.store.get_environment("gc")
        assert run_pailfs("gc", cluster.url, environment=environment).returncode == 1
    time.sleep(5)  # The readers poll the damaged manifest and answer further requests.
    assert keys <= cluster.list_data_objects().keys()
    cluster.store.put_object(MANIFEST_KEY, manifest)
    cluster.check_promises()


@pytest.mark.parametrize("cluster", ["emulator"], indirect=True)
def test_manifest_that_is_damaged_during_ingest_stops_the_mounts_for_good(cluster):
    """The writer's next manifest write is held while the manifest is copied and damaged."""
    failed_mounts = []
    for damage in ("flipped", "missing", "rolled_back"):
        ingest = cluster.start_writer(damage, "--commit-interval=0.2")
        name, old_manifest = f"{damage}-reader", cluster.store.get_object(MANIFEST_KEY)
        reader_mount = cluster.start_mount(name)
        reader = cluster.start_reader(name, "--rate=5", mount=reader_mount)
        cluster.wait_for_progress(ingest, [reader], commit_count=1)
        cluster.start_fault("unreachable", name, damage)
        filters = {"client": damage, "method": "PUT", "key_contains": "manifest"}
        with cluster.store.add_rule("pause", **filters) as rule:
            rule.wait_until_triggered()
            manifest = cluster.store.get_object(MANIFEST_KEY)
            body = old_manifest if damage == "rolled_back" else DAMAGES[damage](manifest)
            replace_objects(cluster.store, {MANIFEST_KEY: body})
        ingest.expect_failure(60)
        failed_mounts.extend(
            [ingest.mount] if damage == "flipped" else [ingest.mount, reader_mount]
        )
        wait_until(lambda: get_states(failed_mounts) == {"failed"})
        cluster.store.put_object(MANIFEST_KEY, manifest)
    cluster.check_promises()
    assert get_states(failed_mounts) == {"failed"}


def test_missing_manifest_without_a_running_writer_loses_nothing(cluster):
    """The part of the `missing` case above that holds on MinIO too."""
    mount = cluster.start_mount("writer", writer=True)
    BlockFile(mount.latest / "archive.bin", block_count=8)
    mount.kill()
    cluster.store.delete_object(MANIFEST_KEY)
    objects = cluster.list_data_objects()
    assert objects
    with pytest.raises(RuntimeError, match="exit code 1"):
        cluster.start_mount("refused", writer=True)
    environment = cluster.store.get_environment("gc")
    assert run_pailfs("gc", cluster.url, environment=environment).returncode == 1
    assert cluster.list_data_objects() == objects
    assert not cluster.store.list_objects(MANIFEST_KEY)


def test_damaged_lease_still_protects_its_snapshot(cluster):
    ingest = cluster.start_writer("ingest", "--initial-rows=50000")
    cluster.wait_for_progress(ingest)
    other_leases = cluster.store.list_objects("volume/leases/").keys()
    held = HeldSnapshot(cluster, "holder", cluster.start_mount("holder"))
    [key] = cluster.store.list_objects("volume/leases/").keys() - other_leases
    with cluster.store.add_rule("error", client="holder", method="PUT"):
        cluster.store.put_object(key, corrupt_body(cluster.store.get_object(key)))
        cluster.wait_for_progress(ingest, commit_count=25)
        run_pailfs("gc", cluster.url, environment=cluster.store.get_environment("gc"))
        assert held.read_all_data()
    cluster.check_promises()


def test_verify_names_exactly_the_unreadable_range_during_ingest(cluster):
    ingest = cluster.start_writer("ingest", "--commit-interval=0.2")
    readers = cluster.start_readers()
    archive = BlockFile(ingest.mount.latest / "archive.bin", block_count=28)
    sizes = cluster.list_data_objects()
    key = max(sizes, key=sizes.get)
    invert_byte(cluster.store, key, sizes[key] // 2)
    environment = cluster.store.get_environment("operator")
    result = run_pailfs("verify", cluster.url, "--json", environment=environment)
    assert result.returncode == 1
    [damaged] = json.loads(result.stdout)["damaged_objects"]
    [affected] = damaged["affected_ranges"]
    assert (f"volume/{damaged['key']}", affected["file"]) == (key, "archive.bin")
    start, end = affected["start"], affected["end"]
    assert end - start <= BLOCK_BYTES

    with (cluster.start_mount("inspector").latest / "archive.bin").open("rb") as stream:
        with pytest.raises(OSError, match=os.strerror(errno.EIO)):
            os.pread(stream.fileno(), end - start, start)
        content = os.pread(stream.fileno(), start, 0) + os.pread(stream.fileno(), sizes[key], end)
    is_equal = content == archive.content[:start] + archive.content[end:]
    assert is_equal
    invert_byte(cluster.store, key, sizes[key] // 2)
    cluster.run_command("verify", cluster.url)
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()
