"""The WALs that a reader mount applies cost bounded memory, and no availability in an outage."""

from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import suppress
from pathlib import Path

import duckdb
import pytest

from e2e.daemons import create_unique_url  # noqa: F401
from e2e.support import wait_until
from extension.attachments import create_attach_function  # noqa: F401
from extension.clients import BASE_CONFIG
from reports.sql_client import DUCKDB_1_5
from reports.test_mount_old_readers import read_items
from reports.test_mount_recovery import python_wrapper  # noqa: F401
from reports.test_mount_releases import OLD_FORMAT

# The limit on the written bytes, and 1 MiB for their partial pages.
MAX_OVERLAY_MIB = 64 + 1


def measure_memfd_mib(pid):
    byte_count = 0
    for link in Path(f"/proc/{pid}/fd").iterdir():
        with suppress(FileNotFoundError):
            if str(link.readlink()).startswith("/memfd:"):
                byte_count += link.stat().st_blocks * 512
    return byte_count >> 20


def test_applied_wals_of_all_versions_fit_the_memory_bound(attach, start_mount, cleanup):
    """Each client keeps a version, whose private checkpoint rewrites a column of 32 MB."""
    writer = attach("writer", writer=True, database="x.duckdb", clause="(STORAGE_VERSION 'v1.5.0')")
    writer.execute("CREATE TABLE hashes AS SELECT hash(range + 1) AS value FROM range(4_000_000)")
    writer.execute("CHECKPOINT")
    mount = start_mount("reader", accepts_duckdb_faults=False)
    for index in range(4):
        writer.execute(f"UPDATE hashes SET value = 0 WHERE rowid % 100_000 = {index}")
        client = cleanup.enter_context(duckdb.connect(config=BASE_CONFIG | {"threads": 1}))
        client.execute(f"ATTACH '{mount.mountpoint}/refresh/x.duckdb' (READ_ONLY)")
    assert measure_memfd_mib(mount.process.pid) <= MAX_OVERLAY_MIB
    assert client.execute("SELECT count(*) FROM x.hashes WHERE value = 0").fetchall() == [(160,)]


@pytest.mark.parametrize("release", [None, DUCKDB_1_5], ids=["2.0", "1.5"])
def test_outage_ends_the_wait_for_a_recovery_unless_duckdb_1_needs_it(
    store,
    attach,
    start_mount,
    start_client,
    python_wrapper,  # noqa: F811
    tmp_path,
    release,
):
    """The recovery is blocked at its start, as it would be by a block that is not cached."""
    started_path, resume_path = tmp_path / "started", tmp_path / "resume"
    python_wrapper(f"touch '{started_path}'; until [ -e '{resume_path}' ]; do sleep 0.1; done")
    writer = attach("writer", writer=True, database="x.duckdb", clause=f"({OLD_FORMAT})")
    writer.execute("CREATE TABLE items AS SELECT 1 AS id; CHECKPOINT")
    mount, client = start_mount("reader", accepts_duckdb_faults=False), start_client(release)
    assert read_items(client, mount.latest) == [(1,)]
    writer.execute("INSERT INTO items VALUES (2)")
    directory = (mount.mountpoint / "refresh").resolve()
    with ThreadPoolExecutor(1) as pool:
        rows = pool.submit(read_items, client, directory)
        try:
            wait_until(started_path.exists)
            with store.add_rule("reset", client="reader"):
                # An outage starts after 12 s of failed requests.
                is_done = bool(wait([rows], 120 if release is None else 16).done)
                assert is_done == (release is None)
        finally:
            resume_path.touch()
    assert rows.result() == [(1,), (2,)]
