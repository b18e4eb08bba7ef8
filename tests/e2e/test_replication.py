"""`pailfs copy --follow`: the follower, and the readers of its replica."""

import os
import re
import time

import duckdb
import pytest

import pailfs
from e2e.commands import (
    CHUNK_BYTES,
    HEADER_BYTES,
    create_database,
    export_files,
    generate_database_bytes,
    get_status,
    import_generated_file,
    read_directory,
    run_expecting_error,
    run_successfully,
)
from e2e.replication import assert_refusal, insert_row
from e2e.support import count_rows, get_extension_status, read_bucket, wait_until, write_file
from testkit.mount import pause_process, run_pailfs
from testkit.programs import get_last_format_2_binary


def export_replica(regions, directory):
    regions.run_command("export", directory, "--keep-wal")
    return read_directory(directory)


def test_replica_has_the_versions_of_its_source(regions, writer, url):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    reader = regions.open_reader()
    for row_count in range(2, 6):
        version = insert_row(writer)
        with reader.cursor(min_version=version) as cursor:
            assert count_rows(cursor) == row_count
            assert version <= cursor.version <= get_status(url)["version"]
    assert_refusal(reader, version + 1000)

    status = follower.wait_for_version(version)
    assert (status["status_code"], status["error"]) == (200, None)
    metrics = follower.send_request("/metrics")[1]
    for name in ("lag_seconds", "healthy", "version", "source_version", "copied_bytes_total"):
        assert f'pailfs_replication_{name}{{source_url="{url}",url="s3://west-bucket/' in metrics
    status = wait_until(lambda: (status := regions.get_status())["follower"] and status)
    assert status["replica_of"] == url
    assert version <= status["version"] <= get_status(url)["version"]
    assert f"replica of   {url}\n" in regions.run_command("status")


def test_reader_of_a_replica_advances_incrementally(regions, writer):
    writer.execute("CREATE TABLE other (id BIGINT)")
    regions.start_follower().wait_for_version(writer.version)
    reader = regions.open_reader()
    for statement in (
        "INSERT INTO other VALUES (1)",
        "INSERT INTO other VALUES (2); CHECKPOINT",
    ) * 2:
        with reader.cursor(min_version=writer.version) as cursor:
            last_version = cursor.version
        writer.execute(statement)
        count_rows(reader, min_version=writer.version)
        change = reader.wait_for_change(last_version)
        assert (set(change.tables), change.has_definition_change) == ({"main.other"}, False)
    assert get_extension_status(reader)["reader"]["replay_count"] > 0


def test_reader_of_a_replica_notices_a_restore_that_the_follower_has_skipped(
    regions, writer, url, open_writer
):
    """One follower relays the commits of two writers, and the second undoes those of the first."""
    writer.execute("CREATE TABLE other (id BIGINT); CHECKPOINT")
    run_successfully("snapshot", "create", url, "before")
    undone_version = insert_row(writer)
    follower = regions.start_follower()
    follower.wait_for_version(undone_version)
    reader = regions.open_reader()
    assert count_rows(reader, min_version=undone_version) == 2
    with regions.stores["east"].add_rule("error", client="follower"):
        writer.close()
        run_successfully("restore", url, "before")
        successor = open_writer()
        successor.execute("INSERT INTO other VALUES (1)")
    assert (
        count_rows(reader, min_version=follower.wait_for_version(successor.version)["version"]) == 1
    )
    assert {"main.items", "main.other"} <= set(reader.wait_for_change(undone_version).tables)


def test_staleness_includes_the_lag_of_a_follower_that_has_stopped(regions, writer):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    reader = regions.open_reader()
    # The source is idle, and its replica is fresh.
    assert count_rows(reader, max_staleness=0) == 1
    pause_process(follower.process.pid)
    copied_version = regions.get_status()["version"]
    version, committed_at = insert_row(writer), time.monotonic()
    for late_reader in (reader, regions.open_reader(cache_directory=follower.log_path.parent)):
        with pytest.raises(pailfs.StaleSnapshotError, match="max_staleness"):
            count_rows(late_reader, max_staleness=0)
        assert_refusal(late_reader, version)
        assert count_rows(late_reader, min_version=copied_version) == 1
        elapsed = time.monotonic() - committed_at
        with late_reader.cursor() as cursor:
            assert count_rows(cursor) == 1
            assert cursor.staleness >= elapsed
    follower.kill()
    regions.start_follower().wait_for_version(version)

    def count_fresh_rows():
        try:
            return count_rows(reader, max_staleness=0)
        except pailfs.StaleSnapshotError:
            return None

    assert wait_until(count_fresh_rows) == 2


@pytest.mark.parametrize("name", ["east", "west"])
def test_follower_resumes_after_an_outage(regions, writer, name):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    with regions.stores[name].add_rule("error", client="follower"):
        version = insert_row(writer)
        status = follower.wait_for_state("unreachable")
        assert status["status_code"] == 503
        assert {"east": "the source", "west": "the target"}[name] in status["error"]
    follower.wait_for_version(version)
    assert count_rows(regions.open_reader(), min_version=version) == 2


def test_work_is_proportional_to_the_change(regions, store, start_mount, url, tmp_path):
    """The index of these 300 chunks has a table, which a running follower does not read again."""
    content = bytearray(generate_database_bytes(300, chunk_bytes=16384))
    (tmp_path / "x.duckdb").write_bytes(content)
    run_successfully("import", tmp_path / "x.duckdb", url)
    mount = start_mount("writer", writer=True)

    def change_chunk(index):
        offset = HEADER_BYTES + index * 16384
        content[offset : offset + 4] = b"1234"
        with (mount.latest / "x.duckdb").open("r+b", buffering=0) as file:
            file.seek(offset)
            file.write(b"1234")
            os.fsync(file.fileno())
        return get_status(url)["version"]

    follower = regions.start_follower()
    copied_bytes = follower.wait_for_version(get_status(url)["version"])["copied_bytes"]
    assert copied_bytes == len(content)
    assert follower.wait_for_version(change_chunk(7))["copied_bytes"] == copied_bytes + 16384
    follower.stop()
    version = change_chunk(200)
    assert regions.start_follower().wait_for_version(version)["copied_bytes"] == 16384
    assert export_replica(regions, tmp_path / "out") == {"x.duckdb": content}


def test_renames_truncations_and_deletes_are_replicated(regions, start_mount, url, tmp_path):
    mount, follower = start_mount("writer", writer=True), regions.start_follower()
    steps = [
        lambda: write_file(mount.latest / "a", b"a" * 3 * CHUNK_BYTES),
        lambda: (mount.latest / "a").rename(mount.latest / "b"),
        lambda: write_file(mount.latest / "a", b"second"),
        lambda: write_file(mount.latest / "b", b"a" * CHUNK_BYTES),
        lambda: (mount.latest / "b").rename(mount.latest / "a"),
        lambda: (mount.latest / "a").unlink(),
    ]
    for index, step in enumerate(steps):
        step()
        write_file(mount.latest / "marker", b"%d" % index)
        expected_files = export_files(url, tmp_path / f"source-{index}")
        follower.wait_for_version(get_status(url)["version"])
        assert export_replica(regions, tmp_path / f"replica-{index}") == expected_files


def test_replica_refuses_every_other_writer(regions, url, tmp_path):
    create_database(tmp_path / "x.duckdb", "CREATE TABLE items AS SELECT 1 AS id; CHECKPOINT")
    run_successfully("import", tmp_path / "x.duckdb", url)
    content = (tmp_path / "x.duckdb").read_bytes()
    follower = regions.start_follower()
    follower.wait_for_version(1)
    regions.run_command("snapshot create", "kept")
    assert "has a running writer" in regions.start_follower().wait_for_failure()
    epoch = regions.get_status()["epoch"]
    for is_running in (True, False):
        for if_active in ("fence", "error"):
            with pytest.raises(duckdb.Error, match=f"is a replica of {url}.*pailfs promote"):
                regions.open_writer(if_active=if_active)
        for command, arguments in (
            (f"import {tmp_path / 'x.duckdb'}", ["--replace", "--fence-writer"]),
            ("restore", ["kept", "--fence-writer"]),
        ):
            assert "is a replica" in regions.run_command(
                command, *arguments, run=run_expecting_error
            )
        if is_running:
            follower.stop()
    assert regions.get_status()["epoch"] == epoch
    regions.run_command("gc")
    regions.run_command("verify")
    assert export_replica(regions, tmp_path / "out") == {"x.duckdb": content}
    message = regions.start_follower(source="west", target="east").wait_for_failure()
    assert "the source is itself a replica" in message


def test_follower_continues_a_plain_copy_and_refuses_other_files(regions, store, url, tmp_path):
    import_generated_file(url, tmp_path, 2)
    run_successfully("copy", url, regions.urls["west"], "--target-profile=west")
    follower = regions.start_follower()
    assert follower.wait_for_version(1)["copied_bytes"] == 0
    follower.stop()
    regions.urls["east"] = store.get_url("other")
    content = import_generated_file(regions.urls["east"], tmp_path, 1)
    assert "pass --replace" in regions.start_follower().wait_for_failure()
    regions.start_follower("--replace").wait_for_version(1)
    assert export_replica(regions, tmp_path / "out") == {"x.duckdb": content}


@pytest.mark.parametrize("change", ["recreation", "rollback"])
def test_replica_keeps_commits_that_its_source_has_lost(regions, store, url, tmp_path, change):
    import_generated_file(url, tmp_path, 1)
    older_objects = {key: store.get_object(key) for key in store.list_objects()}
    (path := tmp_path / "x.duckdb").write_bytes(content := generate_database_bytes(1, seed=1))
    run_successfully("import", path, url, "--replace")
    follower = regions.start_follower()
    follower.wait_for_version(get_status(url)["version"])
    if change == "recreation":
        run_successfully("delete", url, "--yes")
    else:
        store.put_object("volume/manifest", older_objects["volume/manifest"])
    # On MinIO, the owner record shows the rollback first.
    assert re.search("deleted or replaced|was rolled back", follower.wait_for_failure())
    if change == "rollback":
        for key in store.list_objects():
            store.delete_object(key)
        for key, body in older_objects.items():
            store.put_object(key, body)
    for seed in range(2, 5):
        path.write_bytes(generate_database_bytes(1, seed=seed))
        run_successfully("import", path, url, "--replace")
    assert "pass --replace" in regions.start_follower().wait_for_failure()
    # A supervisor restarts the follower with the options of its first copy.
    message = regions.start_follower("--replace", "--fence-writer").wait_for_failure()
    assert export_replica(regions, tmp_path / "out") == {"x.duckdb": content}
    options = re.search(r"--replace --discard-version \d+", message)[0].split()
    regions.start_follower(*options, "--fence-writer").wait_for_version(get_status(url)["version"])
    assert export_replica(regions, tmp_path / "replaced") == {"x.duckdb": path.read_bytes()}


@pytest.mark.without_history
@pytest.mark.parametrize("is_rolled_back", [False, True])
def test_receipt_decides_after_more_writers_than_the_source_records(
    regions, store, url, tmp_path, monkeypatch, is_rolled_back
):
    store.set_network(latency_ms=(0, 0))
    with monkeypatch.context() as patch:
        # Format 3 records 256 writers.
        patch.setenv("PAILFS_NEW_VOLUME_FORMAT", "2")
        import_generated_file(url, tmp_path, 1)
    assert get_status(url)["format"] == 2
    older_objects = read_bucket(store)

    def import_version(seed):
        (path := tmp_path / "x.duckdb").write_bytes(content := generate_database_bytes(1, seed))
        run_successfully("import", path, url, "--replace")
        return content

    content = import_version(1)
    follower = regions.start_follower()
    follower.wait_for_version(get_status(url)["version"])
    follower.stop()
    if is_rolled_back:
        for key in store.list_objects():
            store.delete_object(key)
        for key, body in older_objects.items():
            store.put_object(key, body)
    for seed in range(2, 21):
        last_content = import_version(seed)
    if is_rolled_back:
        assert "pass --replace" in regions.start_follower().wait_for_failure()
    else:
        regions.start_follower().wait_for_version(get_status(url)["version"])
        content = last_content
    assert export_replica(regions, tmp_path / "out") == {"x.duckdb": content}


@pytest.mark.parametrize("command", [["repair"], ["restore", "first"]], ids=["repair", "restore"])
def test_replica_stays_one_when_its_lost_manifest_is_replaced(regions, writer, url, command):
    writer.execute("CHECKPOINT")
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    regions.run_command("snapshot create", "first")
    follower.wait_for_version(insert_row(writer))
    follower.stop()
    regions.stores["west"].delete_object("volume/manifest")
    regions.run_command(*command)
    assert regions.get_status()["replica_of"] == url
    with pytest.raises(duckdb.Error, match="is a replica"):
        regions.open_writer()

    version = insert_row(writer)
    regions.start_follower().wait_for_version(version)
    assert count_rows(regions.open_reader(), min_version=version) == 3


@pytest.mark.requires("last-format-2-release")
def test_earlier_release_is_a_source_and_uses_a_replica_only_after_its_promotion(
    regions, start_mount, url, tmp_path
):
    """Its reader would report the staleness of a replica without the lag."""
    binary = get_last_format_2_binary()
    write_file(start_mount("older", writer=True, binary=binary).latest / "a", b"first")
    regions.start_follower().wait_for_version(get_status(url)["version"])

    def run_older(*arguments):
        environment = regions.stores["west"].get_environment()
        return run_pailfs(*arguments, binary=binary, environment=environment)

    replica_url = regions.urls["west"]
    for command, *arguments in (["export", tmp_path / "out"], ["gc"], ["delete", "--yes"]):
        result = run_older(command, replica_url, *arguments)
        assert result.returncode == 1 and '"replica"' in result.stderr, result
    regions.promote_replica()
    run_older("export", replica_url, tmp_path / "out").check_returncode()
    assert read_directory(tmp_path / "out") == {"a": b"first"}
    assert get_status(url)["format"] == 2


def test_profile_must_exist(regions, url):
    with pytest.raises(duckdb.Error, match='invalid profile "north"'):
        pailfs.open_reader(url, profile="north")
    with pytest.raises(duckdb.Error, match="profile must be the name"):
        pailfs.open_writer(url, profile="")
