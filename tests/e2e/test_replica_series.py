"""Readers of a volume whose version numbers a follower replaces with its source's."""

import os
import signal

import duckdb
import pytest

import pailfs
from e2e.commands import generate_database_bytes, run_expecting_error, run_successfully
from e2e.replication import assert_refusal, insert_row
from e2e.support import count_rows, get_daemon_pid, wait_until

pytestmark = pytest.mark.emulator_only
# The rows do not fit a manifest, so a follower has to read a log object.
CREATE_LARGE_TABLE = "CREATE TABLE hashes AS SELECT hash(range) FROM range(300000)"


def get_staleness(reader):
    return reader.execute("SELECT pailfs_staleness(current_database())").fetchone()[0]


def pause_first_copy(regions, source):
    return regions.stores[source].add_rule(
        "pause", client="follower", method="GET", key_contains="logs/"
    )


def test_replaced_rows_meet_no_version_of_the_source(regions, writer):
    writer.execute(CREATE_LARGE_TABLE)
    with regions.open_writer() as replaced:
        replaced.execute("CREATE TABLE items AS SELECT 0::BIGINT AS id")
        while insert_row(replaced) < writer.version + 20:
            pass
    running_reader = regions.open_reader(idle_timeout=600)
    with pause_first_copy(regions, "east") as rule:
        follower = regions.start_follower("--replace")
        rule.wait_until_triggered()
        for reader in (running_reader, regions.open_reader()):
            assert_refusal(reader, writer.version)
            assert count_rows(reader) > 1
    follower.wait_for_version(writer.version)
    with pytest.raises(duckdb.Error, match="of another history"):
        count_rows(running_reader, min_version=writer.version)
    assert count_rows(regions.open_reader(), min_version=writer.version) == 1
    replaced_version = f"--at-version={writer.version + 10}"
    message = regions.run_command("verify", replaced_version, run=run_expecting_error)
    assert "files that its follower has replaced" in message


def test_reader_follows_a_replica_to_a_source_with_higher_versions(regions, writer, store):
    writer.execute("CREATE TABLE prices AS SELECT 10 AS price")
    follower = regions.start_follower()
    first_version = follower.wait_for_version(writer.version)["version"]
    follower.stop()
    reader = regions.open_reader(idle_timeout=600)
    regions.urls["east"] = store.get_url("second")
    with regions.open_writer("east") as second:
        second.execute("CREATE TABLE prices AS SELECT 99 AS price")
        prices_version = second.version
        second.execute("CREATE TABLE items AS SELECT 0::BIGINT AS id")
        while insert_row(second) < first_version + 20:
            pass
    assert prices_version <= first_version
    second_version = regions.get_status("east")["version"]
    regions.start_follower("--replace").wait_for_version(second_version)
    assert reader.execute("FROM prices", min_version=prices_version).fetchall() == [(99,)]
    tables = reader.wait_for_change(first_version).tables
    assert tables is None or "main.prices" in tables
    # The replica has had this number only for the first source's files.
    message = regions.run_command(
        "verify", f"--at-version={first_version}", run=run_expecting_error
    )
    assert "files that its follower has replaced" in message
    assert count_rows(regions.open_reader(at_version=second_version)) > 1


def import_file(regions, name, path, seed):
    path.write_bytes(generate_database_bytes(1, seed))
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("PAILFS_PROFILE", name)
        run_successfully("import", path, regions.urls[name])
    return regions.get_status(name)["version"]


def replicate_newest_version(regions, *options, source="east", target="west"):
    follower = regions.start_follower(*options, source=source, target=target)
    follower.wait_for_version(regions.get_status(source)["version"])
    follower.stop()


@pytest.mark.parametrize("source_kind", ["promoted replica", "copy"])
def test_replica_of_a_derived_source_reads_no_version_of_its_previous_source(
    regions, tmp_path, source_kind
):
    """The new source has left the series in which it and the previous one have both begun."""
    replica_url, path = regions.urls["west"], tmp_path / "x.duckdb"
    version = import_file(regions, "east", path, seed=0)
    replicate_newest_version(regions)
    regions.urls = {name: store.get_url("second") for name, store in regions.stores.items()}
    assert import_file(regions, "west", path, seed=1) == version
    if source_kind == "copy":
        regions.run_command("copy", regions.urls["east"], "--target-profile=east")
    else:
        replicate_newest_version(regions, source="west", target="east")
        regions.promote_replica("east")
    regions.urls["west"] = replica_url
    replicate_newest_version(regions, "--replace")
    message = regions.run_command("verify", f"--at-version={version}", run=run_expecting_error)
    assert "files that its follower has replaced" in message


def test_replica_keeps_the_versions_from_which_its_new_source_was_promoted(regions, tmp_path):
    replica_url = regions.urls["west"]
    version = import_file(regions, "east", tmp_path / "x.duckdb", seed=0)
    replicate_newest_version(regions)
    first_url, regions.urls["west"] = regions.urls["east"], regions.stores["west"].get_url("second")
    replicate_newest_version(regions)
    regions.promote_replica()
    # The first source fails back, so its own numbers of the first series stay readable too.
    replicate_newest_version(regions, source="west", target="east")
    regions.promote_replica("east")
    regions.urls = {"east": first_url, "west": replica_url}
    replicate_newest_version(regions)
    for name in regions.urls:
        assert "is intact" in regions.run_command("verify", f"--at-version={version}", name=name)


def test_staleness_refers_to_the_source_from_the_takeover_on(regions, writer):
    writer.close()
    follower = regions.start_follower()
    follower.wait_for_version(regions.get_status("east")["version"])
    regions.promote_replica()
    west_writer = regions.open_writer()
    west_writer.execute(CREATE_LARGE_TABLE)
    version = insert_row(west_writer)
    reader = regions.open_reader("east", idle_timeout=600)
    with pause_first_copy(regions, "west") as rule:
        follower = regions.start_follower(source="west", target="east")
        rule.wait_until_triggered()
        # Its poll also shows the takeover to the reader.
        assert_refusal(reader, version)
        wait_until(lambda: get_staleness(reader) > 3600, timeout=30)
        with pytest.raises(pailfs.StaleSnapshotError, match="max_staleness=600"):
            count_rows(reader, max_staleness=600)
    follower.wait_for_version(version)
    assert count_rows(reader, min_version=version, max_staleness=600) == 2


def test_rows_of_a_drill_meet_no_version_of_the_source_after_a_daemon_restart(regions, writer):
    regions.start_follower().wait_for_version(writer.version)
    promotion_version = regions.promote_replica()["version"]
    with regions.open_writer() as drill_writer:
        drill_writer.execute("INSERT INTO items VALUES (-1), (-2), (-3)")
    reader = regions.open_reader(idle_timeout=600)
    daemon_pid, version = get_daemon_pid(reader), insert_row(writer)
    # The reader thus learns of the follower only from the next daemon.
    os.kill(daemon_pid, signal.SIGSTOP)
    try:
        options = ["--replace", f"--undo-promotion={promotion_version}"]
        regions.start_follower(*options).wait_for_version(version)
    finally:
        os.kill(daemon_pid, signal.SIGKILL)
    for requirements in ({"min_version": version}, {}):
        with pytest.raises(duckdb.Error, match="of another history"):
            count_rows(reader, **requirements)
    assert count_rows(regions.open_reader(), min_version=version) == 2


def test_reader_continues_when_its_version_is_copied_again_after_many_writers(
    regions, writer, store
):
    store.set_network(latency_ms=(0, 0))
    writer.close()
    version = regions.get_status("east")["version"]
    follower = regions.start_follower("--replace")
    follower.wait_for_version(version)
    reader = regions.open_reader()
    follower.stop()
    for _ in range(17):
        regions.open_writer("east").close()
    assert regions.get_status("east")["version"] == version
    regions.start_follower("--replace").wait_for_version(version)
    assert count_rows(reader, max_staleness=0) == 1
