"""What a follower or a replica's reader does not detect."""

import time

import pytest

from e2e.replication import insert_row
from e2e.support import FRESHNESS_BOUND_SECONDS, count_rows, wait_until
from e2e.test_promotion import switch_to
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if
from testkit.mount import run_pailfs

pytestmark = KNOWN_ISSUE


def test_restarted_follower_replaces_a_corrupt_object_of_its_replica(regions, url, writer):
    regions.urls["east"] = url
    writer.execute("CREATE TABLE orders AS SELECT hash(range) FROM range(300_000); CHECKPOINT")
    follower, west = regions.start_follower(), regions.stores["west"]
    follower.wait_for_version(writer.version)
    follower.stop()
    for key, size in west.list_objects("volume/logs/").items():
        if size > 500_000:
            body = bytearray(west.get_object(key))
            body[size // 2] ^= 1
            west.put_object(key, bytes(body))
    regions.start_follower().wait_for_version(insert_row(writer))
    result = regions.run_command("verify", run=run_pailfs)
    report_symptom_if("does not match its checksum" in result.stdout, result.stdout)
    assert result.returncode == 0, result.stderr


@pytest.mark.emulator_only
def test_reader_notices_that_only_the_follower_is_throttled_completely(regions, url, writer):
    """The bucket's content and the reader's replies are those of a follower that was killed."""
    regions.urls["east"] = url
    regions.start_follower().wait_for_version(writer.version)
    reader = regions.open_reader(idle_timeout=600)
    with regions.stores["west"].add_rule("error", client="follower", status=503):
        insert_row(writer)
        time.sleep(FRESHNESS_BOUND_SECONDS)
        report_symptom_if(count_rows(reader) == 1, "the answer lacks a commit")


@pytest.mark.emulator_only
def test_replaced_rows_meet_no_version_of_the_source_before_the_next_poll(regions, url, writer):
    regions.urls["east"] = url
    with regions.open_writer() as replaced:
        replaced.execute("CREATE TABLE items AS SELECT 0::BIGINT AS id")
        while insert_row(replaced) < writer.version + 2:
            pass
    reader = regions.open_reader(idle_timeout=600)
    replaced_count = count_rows(reader)
    with regions.stores["west"].add_rule("error", client="reader"):
        follower = regions.start_follower("--replace")
        wait_until(lambda: "overlap the source's" in follower.log_path.read_text())
        row_count = count_rows(reader, min_version=writer.version)
    report_symptom_if(row_count == replaced_count, "the answer has the replaced rows")


@pytest.mark.emulator_only
def test_follower_of_a_failback_that_first_restarts_in_a_drill_is_refused(regions, url, writer):
    regions.urls["east"] = url
    writer.close()
    reverse = {"source": "west", "target": "east"}
    switch_to(regions, regions.start_follower(), "west")
    switch_to(regions, regions.start_follower(**reverse), "east")
    switch_to(regions, regions.start_follower(), "west")
    with regions.open_writer() as drill_writer:
        insert_row(drill_writer)
    follower = regions.start_follower(**reverse)
    wait_until(lambda: follower.process.poll() is not None or is_replica(regions, "east"))
    report_symptom_if(is_replica(regions, "east"), "the production volume follows the drill")


def is_replica(regions, name):
    return regions.get_status(name)["replica_of"] is not None
