"""A read error during WAL replay invalidates the whole DuckDB instance. Readers must recover."""

import time

FAULT_SECONDS = 30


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
