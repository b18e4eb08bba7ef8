"""`pailfs promote`, and the way back to the first region."""

import json
import re
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from textwrap import dedent

from e2e.commands import run_expecting_error, run_successfully
from e2e.replication import assert_refusal, insert_row
from e2e.support import count_rows, wait_for_requests
from testkit.mount import run_pailfs


def fail_over(regions, writer):
    """Promotes `west`, which lacks the last commit. Returns the kept and the lost version."""
    follower = regions.start_follower()
    follower.wait_for_version(insert_row(writer))
    with regions.stores["east"].add_rule("error", client="follower"):
        follower.wait_for_state("unreachable")
        lost_version = insert_row(writer)
        kept_version = regions.promote_replica()["kept_version"]
    assert "has been promoted" in follower.wait_for_failure()
    return kept_version, lost_version


def test_promotion_keeps_one_version_and_refuses_the_later_ones(regions, writer, url):
    first_follower = regions.start_follower()
    first_follower.wait_for_version(writer.version)
    reader = regions.open_reader()
    first_follower.stop()
    kept_version, lost_version = fail_over(regions, writer)
    successor = regions.open_writer(if_active="error")
    # A repeat fences no one.
    message = regions.run_command("promote")
    assert f"it keeps version {kept_version} of {url}, and lacks every later commit" in message
    assert "is not fenced" in message
    for _ in range(5):
        new_version = insert_row(successor)
    for west_reader in (reader, regions.open_reader()):
        assert count_rows(west_reader, min_version=new_version) == 7
        assert count_rows(west_reader, min_version=kept_version) == 7
        assert_refusal(west_reader, lost_version)
        # Another promoted replica can have drawn the same series.
        assert_refusal(west_reader, new_version - new_version % 10**12)
        # The source's writer has not been fenced.
        assert_refusal(west_reader, insert_row(writer))
    assert_refusal(regions.open_reader("east"), new_version)
    assert regions.get_status()["replica_of"] is None


def test_replica_without_its_manifest_is_promoted_with_every_commit(regions, writer):
    follower = regions.start_follower()
    version = insert_row(writer)
    follower.wait_for_version(version)
    follower.stop()
    regions.stores["west"].delete_object("volume/manifest")
    assert regions.promote_replica()["kept_version"] == version
    new_version = insert_row(regions.open_writer())
    assert count_rows(regions.open_reader(), min_version=new_version) == 3


def test_promotion_rebuilds_no_manifest_that_can_lack_a_commit(regions, writer):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    follower.stop()
    west = regions.stores["west"]
    west.add_rule("error", method="PUT", key_contains="history/")
    follower = regions.start_follower()
    follower.wait_for_version(insert_row(writer))
    follower.process.kill()
    follower.process.wait()
    west.delete_object("volume/manifest")
    assert "pailfs repair" in regions.run_command("promote", run=run_expecting_error)
    assert not west.list_objects("volume/manifest")


def test_commit_of_a_follower_that_lands_after_the_promotion_changes_nothing(regions, writer):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    filters = {"client": "follower", "method": "PUT", "key_contains": "manifest"}
    with regions.stores["west"].add_rule("pause", **filters) as rule:
        lost_version = insert_row(writer)
        rule.wait_until_triggered()
        assert regions.promote_replica()["kept_version"] < lost_version
    assert "has been promoted" in follower.wait_for_failure()
    assert count_rows(regions.open_writer()) == 1


def test_restarted_follower_does_not_undo_a_promotion(regions, writer):
    fail_over(regions, writer)
    with regions.open_writer() as successor:
        successor.execute("INSERT INTO items VALUES (-1), (-2), (-3)")
    reader = regions.open_reader()
    for options in ([], ["--replace", "--fence-writer"], ["--replace", "--undo-promotion=1"]):
        message = regions.start_follower(*options).wait_for_failure()
        assert "the target was promoted" in message
    assert count_rows(reader, max_staleness=0) == 5
    reader.close()

    options = re.search(r"--replace --undo-promotion \d+", message)[0].split()
    regions.start_follower(*options).wait_for_version(writer.version)
    regions.promote_replica()
    assert "the target was promoted" in regions.start_follower(*options).wait_for_failure()
    assert count_rows(regions.open_writer()) == 3


def test_promotion_outlasts_the_loss_of_the_manifest(regions, writer):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    regions.run_command("snapshot create", "replicated")
    follower.stop()
    regions.promote_replica()
    with regions.open_writer() as successor:
        insert_row(successor)
    regions.run_command("snapshot create", "promoted")
    regions.stores["west"].delete_object("volume/manifest")
    regions.run_command("restore", "replicated")
    assert "the target was promoted" in regions.start_follower("--replace").wait_for_failure()
    assert count_rows(regions.open_writer()) == 1


def test_way_back_to_the_first_region(regions, writer):
    east_reader = regions.open_reader("east")
    kept_version, lost_version = fail_over(regions, writer)
    west_reader, west_writer = regions.open_reader(), regions.open_writer()
    west_writer.execute("INSERT INTO items VALUES (-1), (-2), (-3)")
    reverse = {"source": "west", "target": "east"}
    message = regions.start_follower("--fence-writer", **reverse).wait_for_failure()
    assert f"promoted with version {kept_version} of the target, and lacks its commits" in message
    assert count_rows(east_reader, min_version=lost_version) == 3

    regions.run_command("snapshot create", "lost", name="east")
    follower = regions.start_follower("--replace", "--fence-writer", **reverse)
    west_version = west_writer.version
    follower.wait_for_version(west_version)
    assert count_rows(east_reader, min_version=west_version) == 5
    assert_refusal(east_reader, lost_version)
    assert count_rows(regions.open_reader("east", snapshot="lost")) == 3
    # The follower's takeover has skipped this number of the source, and had the lost files.
    skipped_version = f"--at-version={west_version + 1000}"
    message = regions.run_command("verify", skipped_version, name="east", run=run_expecting_error)
    assert "has not copied that version" in message

    # A planned switch loses nothing, and the second region follows again without --replace.
    west_writer.close()
    last_version = follower.wait_for_version(regions.get_status()["version"])["version"]
    assert regions.promote_replica("east")["kept_version"] == last_version
    assert "has been promoted" in follower.wait_for_failure()
    assert "was promoted" in regions.start_follower("--replace", **reverse).wait_for_failure()
    east_version = insert_row(regions.open_writer("east"))
    regions.start_follower().wait_for_version(east_version)
    for reader in (east_reader, west_reader):
        for version in (east_version, west_version, kept_version):
            assert count_rows(reader, min_version=version) == 6
        assert_refusal(reader, lost_version)


def switch_to(regions, follower, name):
    """Promotes `name` once it has the last version of the other volume, which has no writer."""
    follower.wait_for_version(regions.get_status("west" if name == "east" else "east")["version"])
    regions.promote_replica(name)
    assert "has been promoted" in follower.wait_for_failure()


def test_restarted_follower_keeps_the_commits_of_a_promoted_volume(regions, writer):
    writer.close()
    reverse = {"source": "west", "target": "east"}
    switch_to(regions, regions.start_follower(), "west")
    switch_to(regions, regions.start_follower("--replace", **reverse), "east")
    # A drill promotes `west` again, and a supervisor restarts the follower of the way back.
    switch_to(regions, regions.start_follower(), "west")
    with regions.open_writer("east") as production:
        insert_row(production)
    for options in (["--replace"], ["--replace", "--discard-version=1"]):
        message = regions.start_follower(*options, **reverse).wait_for_failure()
        assert "lacks its commits" in message
    assert count_rows(regions.open_writer("east")) == 2

    options = re.search(r"--replace --discard-version \d+", message)[0].split()
    version = regions.get_status()["version"]
    regions.start_follower(*options, "--fence-writer", **reverse).wait_for_version(version)
    assert count_rows(regions.open_reader("east"), min_version=version) == 1


def test_follower_of_a_completed_failback_does_not_take_over_an_idle_volume(regions, writer):
    writer.close()
    reverse = {"source": "west", "target": "east"}
    switch_to(regions, regions.start_follower(), "west")
    switch_to(regions, regions.start_follower("--replace", **reverse), "east")
    follower = regions.start_follower()
    follower.wait_for_version(regions.get_status("east")["version"])
    # A supervisor restarts the follower of the failback, before and after a drill.
    assert "itself a replica" in regions.start_follower("--replace", **reverse).wait_for_failure()
    switch_to(regions, follower, "west")
    with regions.open_writer() as drill_writer:
        drill_version = insert_row(drill_writer)
    for options in ([], ["--replace", "--fence-writer"]):
        message = regions.start_follower(*options, **reverse).wait_for_failure()
        assert "left from an earlier failback" in message
    assert regions.get_status("east")["replica_of"] is None

    options = re.search(r"--replace --undo-promotion \d+", message)[0].split()
    follower = regions.start_follower(*options, **reverse)
    follower.wait_for_version(drill_version)
    switch_to(regions, follower, "east")
    # The refusal applies to one promotion, so the next failback needs no option.
    switch_to(regions, regions.start_follower(), "west")
    switch_to(regions, regions.start_follower(**reverse), "east")


def test_way_back_keeps_a_commit_that_the_source_has_lost_by_damage(regions, writer):
    follower, west = regions.start_follower(), regions.stores["west"]
    follower.wait_for_version(writer.version)
    regions.run_command("snapshot create", "intact")
    follower.stop()
    intact_keys = set(west.list_objects("volume/logs/"))
    writer.execute("CREATE TABLE orders AS SELECT hash(range) FROM range(300000)")
    writer.close()
    switch_to(regions, regions.start_follower(), "west")
    for key in set(west.list_objects("volume/logs/")) - intact_keys:
        west.delete_object(key)
    regions.run_command("restore", "intact")

    reverse = {"source": "west", "target": "east"}
    for options in ([], ["--replace"]):
        message = regions.start_follower(*options, **reverse).wait_for_failure()
        assert "damaged" in message
    assert count_rows(regions.open_reader("east"), "orders") == 300000
    options = re.search(r"--replace --discard-version \d+", message)[0].split()
    regions.start_follower(*options, **reverse).wait_for_version(regions.get_status()["version"])


def test_backup_keeps_a_commit_that_the_way_back_has_replaced_while_damaged(
    regions, writer, store, url
):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    regions.promote_replica()
    intact_keys = set(store.list_objects("volume/logs/"))
    writer.execute("CREATE TABLE orders AS SELECT hash(range) FROM range(300000)")
    writer.close()
    run_successfully("copy", url, store.get_url("backup"))
    for key in set(store.list_objects("volume/logs/")) - intact_keys:
        store.delete_object(key)
    switch_to(regions, regions.start_follower("--replace", source="west", target="east"), "east")
    assert "was damaged" in run_expecting_error("copy", url, store.get_url("backup"))


def test_volume_meets_its_own_versions_after_an_aborted_way_back(regions, writer):
    version = writer.version
    writer.close()
    switch_to(regions, regions.start_follower(), "west")
    west_writer = regions.open_writer()
    west_writer.execute("CREATE TABLE orders AS SELECT hash(range) FROM range(300000)")
    filters = {"client": "follower", "method": "GET", "key_contains": "logs/"}
    with regions.stores["west"].add_rule("pause", **filters) as rule:
        follower = regions.start_follower(source="west", target="east")
        rule.wait_until_triggered()
        follower.kill()
    assert regions.promote_replica("east")["kept_version"] is None
    reader = regions.open_reader("east")
    assert count_rows(reader, min_version=version) == 1
    assert_refusal(reader, west_writer.version)


def test_promotion_names_the_objects_that_the_replica_has_lost(regions, writer):
    writer.execute("CREATE TABLE orders AS SELECT hash(range) FROM range(300000)")
    follower, west = regions.start_follower(), regions.stores["west"]
    follower.wait_for_version(writer.version)
    follower.stop()
    assert regions.promote_replica()["damaged_objects"] == []
    key = max(west.list_objects("volume/logs/"), key=lambda key: len(west.get_object(key)))
    west.delete_object(key)
    result = regions.run_command("promote", "--json", run=run_pailfs)
    assert result.returncode == 0 and "is damaged" in result.stderr
    assert json.loads(result.stdout)["damaged_objects"] == [key.removeprefix("volume/")]


def test_standby_opens_after_an_undone_drill(regions, writer):
    regions.start_follower().wait_for_version(writer.version)
    promotion_version = regions.promote_replica()["version"]
    regions.open_writer().execute("INSERT INTO items VALUES (-1), (-2), (-3)")
    with ThreadPoolExecutor() as executor:
        standby = executor.submit(regions.open_writer, if_active="wait")
        filters = {"client": "reader", "operation": "PutObject", "key_contains": "heartbeat"}
        wait_for_requests(regions.stores["west"], 2, **filters)
        options = ["--replace", "--fence-writer", f"--undo-promotion={promotion_version}"]
        follower = regions.start_follower(*options)
        follower.wait_for_version(insert_row(writer))
        wait_for_requests(regions.stores["west"], 4, client="reader", key_contains="heartbeat")
        assert not standby.done()
        regions.promote_replica()
        assert count_rows(standby.result()) == 2


def test_versions_of_the_source_stay_readable_after_a_drill(regions, writer):
    regions.stores["west"].set_network(latency_ms=(0, 0))
    follower = regions.start_follower()
    versions = [follower.wait_for_version(writer.version)["version"]]
    promotion_version = regions.promote_replica()["version"]
    with regions.open_writer() as drill_writer:
        # The drill has most segments of the commit journal.
        while len(regions.stores["west"].list_objects("volume/commits/")) < 6:
            insert_row(drill_writer)
    follower = regions.start_follower("--replace", f"--undo-promotion={promotion_version}")
    versions += [follower.wait_for_version(insert_row(writer))["version"] for _ in range(3)]
    regions.promote_replica()
    for row_count, version in enumerate(versions, 1):
        assert count_rows(regions.open_reader(at_version=version)) == row_count


def test_forked_reader_of_an_earlier_version_works_after_the_promotion(regions, writer):
    regions.start_follower().wait_for_version(writer.version)
    regions.run_command("snapshot create", "report")
    regions.promote_replica()
    script = f"""
        import os, pailfs
        reader = pailfs.open_reader({regions.urls["west"]!r}, profile="west", snapshot="report")
        if os.fork() == 0:
            print(reader.execute("SELECT count(*) FROM items").fetchone()[0], flush=True)
            os._exit(0)
        os.wait()
    """
    assert subprocess.check_output([sys.executable, "-c", dedent(script)], timeout=120) == b"1\n"


def test_standby_opens_after_the_promotion(regions, writer):
    follower = regions.start_follower()
    follower.wait_for_version(writer.version)
    follower.stop()
    with ThreadPoolExecutor() as executor:
        standby = executor.submit(regions.open_writer, if_active="wait")
        wait_for_requests(regions.stores["west"], 4, client="reader", key_contains="heartbeat")
        assert not standby.done()
        regions.promote_replica()
        assert count_rows(standby.result()) == 1


def test_promotion_refuses_other_volumes(regions, writer):
    assert "does not exist" in regions.run_command("promote", run=run_expecting_error)
    assert not regions.stores["west"].list_objects()
    assert "is no replica" in regions.run_command("promote", name="east", run=run_expecting_error)
    insert_row(writer)
