"""The report about a full local disk."""

import itertools
import os
import subprocess
import urllib.error

import pytest

from e2e.disk_space import fill_disk
from e2e.support import wait_until
from reports.sql_client import QueryError
from reports.support import (
    FULL_REWRITE_PERIOD,
    build_generation_commit,
    read_generation,
    wait_for_fault_or_reply,
    write_generations,
)
from testkit.ports import reserve_port
from testkit.store_processes import HTTP_OPENER

NO_SPACE_MESSAGE = "No space left on device"


@pytest.fixture
def create_small_disk(cleanup, tmp_path):
    """Mounts a tmpfs of 64 MiB at `tmp_path / name`."""
    if os.geteuid() != 0:
        pytest.skip("mounting a tmpfs requires root")

    def create(name):
        path = tmp_path / name
        path.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", path], check=True)
        cleanup.callback(subprocess.run, ["umount", "--lazy", path], check=True)
        return path

    return create


def read_health(address):
    try:
        response = HTTP_OPENER.open(f"http://{address}/health", timeout=30)
    except urllib.error.HTTPError as error:
        response = error
    with response:
        return response.read().decode()


def test_full_disk_during_a_checkpoint_is_reported_and_loses_nothing(
    store, create_small_disk, start_mount, start_client, inspect_bucket
):
    """https://github.com/spiceai/spiceai/issues/13985

    One disk holds the cache and the spill files. It fills up during each PUT of a checkpoint.
    """
    for put_index in itertools.count():
        name, generation = f"writer-{put_index}", put_index * FULL_REWRITE_PERIOD
        disk, address = create_small_disk(f"disk-{put_index}"), f"127.0.0.1:{reserve_port()}"
        options = [f"--metrics-address={address}"]
        mount = start_mount(name, writer=True, cache_directory=disk, options=options)
        client = start_client().open_database(mount.latest)
        client.run_query(build_generation_commit(generation))
        assert NO_SPACE_MESSAGE not in read_health(address)
        with store.add_rule("pause", client=name, method="PUT", skip=put_index) as rule:
            client.send_query("CHECKPOINT")
            if not wait_for_fault_or_reply(rule, client):
                break
            fill_disk(disk)
        client.receive_rows()
        assert inspect_bucket(read_generation) == generation

        # The cache is not needed for a commit, but spill files are needed for this query.
        write_generations(client, [generation + 1])
        wait_until(lambda address=address: NO_SPACE_MESSAGE in read_health(address))
        with pytest.raises(QueryError, match=NO_SPACE_MESSAGE):
            client.run_query("""
                SET memory_limit = '40MB';
                CREATE TEMPORARY TABLE spilled AS SELECT hash(range) FROM range(20_000_000)""")
        assert inspect_bucket(read_generation) == generation + 1
        client.terminate_abruptly()
        mount.close()
    assert put_index >= 3, "a checkpoint has 3 syncs"
