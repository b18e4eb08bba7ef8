"""`export`, `import`, `verify` and `snapshot` while writers commit, compact and collect."""

from concurrent.futures import ThreadPoolExecutor

from e2e.commands import read_directory
from e2e.support import wait_until
from faults.exports import scan_export
from testkit.mount import Mount
from zinfandel.workload import DATABASE_FILE_NAME


def test_stalled_commands_keep_their_version_through_a_takeover(cluster):
    """The commands get no data until a new writer has checkpointed and collected."""
    cluster.mount_options = ("--maintenance-interval=1s", "--lease-duration=6s")
    arguments = ("--commit-interval=0.2", "--initial-rows=10000")
    ingest = cluster.start_writer("ingest", *arguments)
    cluster.wait_for_progress(ingest, commit_count=5)
    first_commit = cluster.get_last_commit()
    with cluster.store.add_rule("apply_then_drop", client="operator", method="PUT", count=1):
        cluster.run_command("snapshot", "create", cluster.url, "named")
    cluster.wait_for_progress(ingest, commit_count=10)
    second_commit = cluster.get_last_commit()

    commands = [("export", cluster.url, cluster.directory / "newest"), ("verify", cluster.url)]
    with ThreadPoolExecutor(len(commands)) as pool:
        with cluster.store.add_rule("black_hole", client="operator", key_contains="logs/") as rule:
            futures = [pool.submit(cluster.run_command, *command) for command in commands]
            rule.wait_until_triggered()
            keys = cluster.store.list_objects("volume/logs/").keys()
            ingest = cluster.start_writer("successor", *arguments)
            cluster.wait_for_progress(ingest, commit_count=15)
            assert cluster.run_gc()["protected_bytes"] > 0
            protected_keys = keys & cluster.list_data_objects().keys()
            assert not any(future.done() for future in futures)
        for future in futures:
            future.result()
    wait_until(lambda: protected_keys - cluster.list_data_objects().keys())
    cluster.run_command("export", cluster.url, cluster.directory / "named", "--snapshot=named")

    assert first_commit <= scan_export(cluster, "named") < second_commit
    assert second_commit <= scan_export(cluster, "newest")
    cluster.check_promises()


def test_exports_and_an_interrupted_import_beside_ingest(cluster):
    """The import's prefix starts with that of the live volume, whose writer sweeps orphans."""
    ingest = cluster.start_writer("ingest", "--commit-interval=0.2", "--initial-rows=10000")
    readers = cluster.start_readers()
    cluster.store.add_rule("truncate_body", client="operator", method="GET", probability=0.05)
    for name in ("export-0", "export-1", "export-2"):
        acknowledged_commit = cluster.get_last_commit()
        cluster.run_command("export", cluster.url, cluster.directory / name)
        assert scan_export(cluster, name) >= acknowledged_commit
    source = cluster.directory / name / DATABASE_FILE_NAME
    assert "files" in cluster.run_refused_command("import", source, cluster.url, "--fence-writer")

    prefix = f"{cluster.prefix}-copy"
    url = cluster.store.get_url(prefix)
    cluster.kill_command_during_upload("import", source, url)
    orphan_keys = cluster.store.list_objects(f"{prefix}/logs/").keys()
    assert orphan_keys
    environment = cluster.store.get_environment("copy")
    with Mount(url, cluster.directory / "copy.mount", environment=environment) as mount:
        assert read_directory(mount.mountpoint / "refresh") == {}
        cluster.run_command("import", source, url, "--fence-writer")
        is_equal = read_directory(mount.mountpoint / "refresh") == read_directory(source.parent)
        assert is_equal
    assert not orphan_keys & cluster.store.list_objects(f"{prefix}/logs/").keys()
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()
