"""A read error during WAL replay invalidates the whole DuckDB instance. Readers must recover."""

import errno
import os
import time

import pytest

from faults.block_file import BLOCK_BYTES, BlockFile

FAULT_SECONDS = 30
READ_TIMEOUT_SECONDS = 4


def test_readers_recover_after_reads_fail_while_they_advance(cluster):
    """A 404 fails a read at once, as an outage does after --sync-timeout."""
    arguments = ("--initial-rows=50000", "--batch-size=2000", "--commit-interval=0.7")
    ingest = cluster.start_writer("ingest", *arguments, "--document-bytes=0", "--key-type=uuid")
    readers = cluster.start_readers()
    with cluster.record_fault("missing_objects", "sql", "api"):
        for client in ("sql", "api"):
            filters = {"client": client, "method": "GET", "key_contains": "logs/"}
            cluster.store.add_rule("error", **filters, status=404, probability=0.5)
        time.sleep(FAULT_SECONDS)
        cluster.store.release_all_rules()
        cluster.wait_for_progress(ingest, readers)
    assert any(record["error"] for record in readers[0].read_records() if record["type"] == "query")
    cluster.wait_for_progress(ingest, readers)
    cluster.check_promises()


def test_uncached_read_fails_after_the_timeout_and_succeeds_after_the_outage(cluster):
    ingest = cluster.start_writer("ingest", "--commit-interval=0.3")
    archive = BlockFile(ingest.mount.latest / "archive.bin", block_count=16)
    ingest.process.wait_for_record("commit")
    mount = cluster.start_mount("sql", f"--sync-timeout={READ_TIMEOUT_SECONDS}s")
    reader = cluster.start_reader("sql", mount=mount)
    offset = 8 * BLOCK_BYTES
    with (mount.latest / "archive.bin").open("rb") as stream:
        with cluster.record_fault("unreachable", "sql"):
            with cluster.store.add_rule("reset", client="sql"):
                started_at = time.monotonic()
                with pytest.raises(OSError, match=os.strerror(errno.EIO)):
                    os.pread(stream.fileno(), 4096, offset)
                assert time.monotonic() - started_at >= READ_TIMEOUT_SECONDS
            cluster.wait_for_progress(ingest, [reader])
        assert os.pread(stream.fileno(), 4096, offset) == archive.content[offset : offset + 4096]
    cluster.wait_for_progress(ingest, [reader])
    cluster.check_promises()
