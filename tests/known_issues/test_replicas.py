"""Damage that a follower does not detect."""

from e2e.replication import insert_row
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
