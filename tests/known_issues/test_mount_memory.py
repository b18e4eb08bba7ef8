"""A reader mount exceeds its documented memory bound."""

from contextlib import suppress
from pathlib import Path

import duckdb

from extension.clients import BASE_CONFIG
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if

pytestmark = KNOWN_ISSUE

MEMORY_LIMIT_MIB = 16
MEMORY_BOUND_MIB = MEMORY_LIMIT_MIB * 3 // 2 + 128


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
    writer.execute("CREATE TABLE hashes AS SELECT hash(range) AS value FROM range(4_000_000)")
    writer.execute("CHECKPOINT")
    mount = start_mount("reader", options=[f"--memory-limit={MEMORY_LIMIT_MIB}MiB"])
    for index in range(7):
        writer.execute(f"UPDATE hashes SET value = 0 WHERE rowid % 100_000 = {index}")
        client = cleanup.enter_context(duckdb.connect(config=BASE_CONFIG | {"threads": 1}))
        client.execute(f"ATTACH '{mount.mountpoint}/refresh/x.duckdb' (READ_ONLY)")
    memfd_mib = measure_memfd_mib(mount.process.pid)
    report_symptom_if(memfd_mib > MEMORY_BOUND_MIB, f"the mount has {memfd_mib} MiB in memfds")
