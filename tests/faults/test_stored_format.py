"""The workload runs on the golden volume of format version 1, beside objects of another form."""

from e2e.support import wait_until
from golden.generate import compute_digests
from golden.upload import upload_golden_volume

FOREIGN_KEYS = [f"volume/{directory}notes.txt" for directory in ("", "logs/", "tables/")]


def test_golden_files_and_foreign_objects_outlast_ingest_and_collection(cluster):
    expected_digests = upload_golden_volume(cluster.store, "format-1")
    golden_keys = cluster.list_data_objects().keys()
    for key in FOREIGN_KEYS:
        cluster.store.put_object(key, b"foreign")
    # This lease would protect every later version from collection.
    [lease_key] = cluster.store.list_objects("volume/leases/")
    cluster.store.delete_object(lease_key)
    cluster.mount_options = ("--maintenance-interval=1s", "--lease-duration=6s")
    ingest = cluster.start_writer("ingest", "--commit-interval=0.2")
    readers = [cluster.start_reader("sql", mount=cluster.start_mount("sql"))]
    ingest_keys = cluster.list_data_objects().keys() - golden_keys

    def check_golden_files(version_name, *options):
        """Reads every byte through a new mount, which has no disk cache."""
        mount = cluster.start_mount("inspector", "--cache-size=0", *options)
        digests = compute_digests(mount.latest.resolve())
        mount.unmount()
        assert expected_digests[version_name].items() <= digests.items()

    def check_until_collected():
        is_collected = ingest_keys - cluster.list_data_objects().keys()
        check_golden_files("latest")
        return is_collected

    wait_until(check_until_collected)
    cluster.run_gc()
    check_golden_files("first", "--snapshot=first")
    cluster.run_command("verify", cluster.url)
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()
    check_golden_files("latest")
    assert {cluster.store.get_object(key) for key in FOREIGN_KEYS} == {b"foreign"}
