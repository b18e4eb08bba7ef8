"""Interrupts a COMMIT while it waits for the store: for an index block, or for its own upload."""

import contextlib
import itertools
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

import pailfs
from e2e.support import wait_until

ROW_COUNT = 2_000_000
BATCH_ROW_COUNT = 200
# An interrupt cancels only a request that has waited for 1 s, and that ends the writer.
WAIT_SECONDS = (1.3, 0.2, 1.3)
CONFIG = {"autoinstall_known_extensions": False, "threads": 2}


@pytest.fixture
def open_writer(cluster, monkeypatch):
    """Returns a function that opens a writer with an empty cache, on a table with random keys."""
    for name, value in cluster.store.get_environment("writer").items():
        monkeypatch.setenv(name, value)
    cluster.store.set_network(latency_ms=(0, 0), bandwidth=0)
    directories = (cluster.directory / f"{index}.cache" for index in itertools.count())

    def open_with_empty_cache():
        return pailfs.open_writer(cluster.url, cache_directory=next(directories), config=CONFIG)

    with open_with_empty_cache() as writer:
        writer.execute("CREATE TABLE items (id BIGINT PRIMARY KEY, number INTEGER)")
        writer.execute(f"INSERT INTO items SELECT hash(range) >> 1, range FROM range({ROW_COUNT})")
    return open_with_empty_cache


def select_batch(index):
    return f"number >= {index * BATCH_ROW_COUNT} AND number < {(index + 1) * BATCH_ROW_COUNT}"


def interrupt_deletion(cluster, writer, batch_index, method):
    """Returns whether the COMMIT waited for a request of `method`, and the COMMIT's error."""
    writer.execute(f"SELECT count(id) FROM items WHERE {select_batch(batch_index)}").fetchall()
    # This loads a part of the index, so that the COMMIT changes it before it waits for the rest.
    for number in range(batch_index * BATCH_ROW_COUNT, batch_index * BATCH_ROW_COUNT + 3):
        writer.execute(f"FROM items WHERE id = (hash({number}::BIGINT) >> 1)::BIGINT").fetchall()
    writer.execute(f"BEGIN; DELETE FROM items WHERE {select_batch(batch_index)}").fetchall()
    with ThreadPoolExecutor(1) as pool, cluster.store.add_rule("pause", method=method) as rule:
        commit = pool.submit(writer.execute, "COMMIT")
        wait_until(lambda: commit.done() or rule.get_status().triggered_count)
        has_waited = not wait([commit], WAIT_SECONDS[batch_index]).done
        writer.interrupt()
        wait([commit], 0.3)
    return has_waited, commit.exception()


def check_primary_key(writer, batch_index):
    """Returns the batch's row count, after checking that the index has exactly these rows."""
    first_number = batch_index * BATCH_ROW_COUNT
    keys = f"""SELECT (hash(range) >> 1)::BIGINT, range
        FROM range({first_number}, {first_number + BATCH_ROW_COUNT})"""
    rows = set(writer.execute(f"FROM items WHERE {select_batch(batch_index)}").fetchall())
    writer.execute("BEGIN")
    # An insertion finds a key without a row too, which a lookup would not return.
    accepted_rows = writer.execute(f"INSERT OR IGNORE INTO items {keys} RETURNING *").fetchall()
    writer.execute("ROLLBACK")
    assert set(accepted_rows) == set(writer.execute(keys).fetchall()) - rows
    for row in rows:
        assert writer.execute(f"FROM items WHERE id = {row[0]}").fetchall() == [row]
    return len(rows)


def list_expected_row_counts(error):
    if error is None:
        return [0]
    if "commit is unknown" in str(error):
        return [0, BATCH_ROW_COUNT]
    assert isinstance(error, duckdb.InterruptException) or "was not saved" in str(error), error
    return [BATCH_ROW_COUNT]


@pytest.mark.parametrize("method", ["GET", "PUT"])
def test_interrupted_commit_reports_its_outcome_and_keeps_the_key(cluster, open_writer, method):
    waiting_count = 0
    for batch_index in range(len(WAIT_SECONDS)):
        with open_writer() as writer:
            has_waited, error = interrupt_deletion(cluster, writer, batch_index, method)
            waiting_count += has_waited
            # If the writer continues, the checkpoint of its close saves the index as it is now.
            with contextlib.suppress(duckdb.IOException, duckdb.FatalException):
                writer.execute(f"INSERT INTO items VALUES (-1 - {batch_index}, -1)")
        with open_writer() as successor:
            assert check_primary_key(successor, batch_index) in list_expected_row_counts(error)
    assert waiting_count > 0
