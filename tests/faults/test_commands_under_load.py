"""`export`, `verify` and `snapshot` while writers commit, take over, compact and collect."""

from concurrent.futures import ThreadPoolExecutor

from e2e.support import wait_until
from zinfandel.history import select_successes
from zinfandel.process import WorkloadProcess
from zinfandel.workload import DATABASE_FILE_NAME


def scan_export(cluster, name):
    """Scans the export `name` in plain DuckDB, and returns its commit number."""
    path = cluster.directory / name / DATABASE_FILE_NAME
    arguments = ["read", path, "--mix=full_scan", "--requests=1"]
    with WorkloadProcess(name, arguments, cluster.directory) as process:
        [scan] = select_successes(process.wait_for_success(), "query")
    return scan["commit_number"]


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

    # An export is not a live reader, so the freshness bound does not apply to its scan.
    for name in ("named", "newest"):
        cluster.history.append_record(
            "fault_start", fault_id=name, kind="unreachable", processes=[name], started_at=0
        )
    assert first_commit <= scan_export(cluster, "named") < second_commit
    assert second_commit <= scan_export(cluster, "newest")
    cluster.check_promises()
