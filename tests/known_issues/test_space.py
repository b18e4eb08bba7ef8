"""The bucket keeps more than its documented bound."""

import time

import pytest

from e2e.commands import get_status
from known_issues.symptoms import KNOWN_ISSUE, report_symptom_if

pytestmark = [KNOWN_ISSUE, pytest.mark.without_history]

MAX_SPACE_RATIO = 1.3
WRITER_OPTIONS = {"writer": True, "mount_options": "--maintenance-interval=1s"}
MAINTENANCE_SECONDS = 10


def check_space_ratio(store, url):
    time.sleep(MAINTENANCE_SECONDS)
    ratio = store.get_usage().stored_bytes / get_status(url)["live_bytes"]
    report_symptom_if(ratio > MAX_SPACE_RATIO, f"the bucket has {ratio:.2f} times the live bytes")


def test_blocks_of_a_rolled_back_load_are_collected(store, url, attach):
    """They remain unsynced changes of the database file until the next checkpoint."""
    attach("writer", **WRITER_OPTIONS).execute("""
        CREATE TABLE items AS SELECT hash(range) AS id FROM range(1_000_000); CHECKPOINT;
        BEGIN; INSERT INTO items SELECT hash(range, 1) FROM range(10_000_000); ROLLBACK;
        INSERT INTO items VALUES (1)
    """)
    check_space_ratio(store, url)
    # One checkpoint only makes the blocks live: DuckDB truncates the file after its sync.
    assert get_status(url)["live_bytes"] < 10_000_000


def test_space_bound_includes_the_index_of_very_compressible_chunks(store, url, attach):
    config = {"default_block_size": 16384, "force_compression": "uncompressed"}
    writer = attach("writer", config=config, **WRITER_OPTIONS)
    writer.execute("CREATE TABLE items AS SELECT range // 2000 FROM range(20_000_000); CHECKPOINT")
    check_space_ratio(store, url)
