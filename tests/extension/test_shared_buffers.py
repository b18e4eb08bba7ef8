"""A reader's replicas hold each data block once, and never share one that can change."""

import pytest

from e2e.support import wait_until
from extension.attachments import (  # noqa: F401
    create_attach_function,
    fetch_row,
    get_status,
    wait_for_writer,
)

ROW_COUNT = 500_000
SUM_ITEMS = "SELECT sum(value) FROM items"


def build_rows(seed):
    return f"SELECT hash(range + {seed}) AS value FROM range({ROW_COUNT})"


def list_blocks(connection):
    query = "SELECT DISTINCT block_id FROM pragma_storage_info('items') WHERE block_id >= 0"
    return {block_id for (block_id,) in connection.execute(query).fetchall()}


def count_shared_buffers(reader):
    return get_status(reader)["reuse"]["buffers"]["hit_count"]


def commit_and_compare(reader, writer, statements):
    writer.execute(statements)
    wait_for_writer(reader, writer)
    assert fetch_row(reader, SUM_ITEMS) == fetch_row(writer, SUM_ITEMS)


@pytest.fixture
def items_writer(attach):
    return attach("writer", clause="(WRITER)").execute(
        f"CREATE TABLE items AS {build_rows(0)}; CREATE TABLE log (id INTEGER); CHECKPOINT"
    )


@pytest.fixture
def reader(attach, items_writer):
    """Has loaded every block of `items`."""
    reader = attach("reader").execute("SET pailfs_disabled_reuse = 'partials'")
    assert fetch_row(reader, SUM_ITEMS) == fetch_row(items_writer, SUM_ITEMS)
    return reader


def test_replicas_share_exactly_the_data_blocks(reader, items_writer):
    for _ in range(3):
        commit_and_compare(reader, items_writer, "INSERT INTO log VALUES (1)")
    assert count_shared_buffers(reader) == len(list_blocks(items_writer))


def test_blocks_that_are_loaded_after_earlier_imports_are_shared(attach, items_writer):
    reader = attach("reader").execute("SET pailfs_disabled_reuse = 'partials'")
    for _ in range(3):
        items_writer.execute("INSERT INTO log VALUES (1)")
        wait_for_writer(reader, items_writer)
    assert count_shared_buffers(reader) == 0
    for _ in range(3):
        commit_and_compare(reader, items_writer, "INSERT INTO log VALUES (1)")
    assert count_shared_buffers(reader) >= len(list_blocks(items_writer))


def test_scan_after_a_checkpoint_reads_no_unchanged_block(reader, items_writer):
    items_writer.execute("INSERT INTO log VALUES (1); CHECKPOINT")
    wait_for_writer(reader, items_writer)
    assert fetch_row(reader, SUM_ITEMS) == fetch_row(items_writer, SUM_ITEMS)
    [reads] = fetch_row(reader, "SELECT pailfs_last_query_reads()")
    assert reads["read_bytes"] < 8 * ROW_COUNT / 4


def test_setting_turns_sharing_off(reader, items_writer):
    reader.execute("SET GLOBAL pailfs_disabled_reuse = 'buffers'")
    commit_and_compare(reader, items_writer, "INSERT INTO log VALUES (1); CHECKPOINT")
    assert count_shared_buffers(reader) == 0


def test_freed_block_that_a_commit_rewrites_is_not_shared(reader, items_writer):
    old_blocks = list_blocks(items_writer)
    # The last table keeps the file from shrinking, so the freed blocks keep their bytes.
    commit_and_compare(reader, items_writer, f"CREATE TABLE last AS {build_rows(-1)}; CHECKPOINT")
    items_writer.execute("DELETE FROM log; DROP TABLE items; CREATE TABLE items (value UBIGINT)")
    commit_and_compare(reader, items_writer, "CHECKPOINT")
    commit_and_compare(reader, items_writer, f"INSERT INTO items {build_rows(7)}")
    commit_and_compare(reader, items_writer, "INSERT INTO log VALUES (1)")
    assert list_blocks(items_writer) & old_blocks


def test_block_with_other_content_after_two_checkpoints_is_not_shared(reader, items_writer):
    old_blocks = list_blocks(items_writer)
    # This transaction keeps the first replica, with its buffers, as a source of later ones.
    old_transaction = reader.cursor().execute("USE db; BEGIN")
    expected_sum = fetch_row(old_transaction, SUM_ITEMS)
    items_writer.execute("DROP TABLE items; CHECKPOINT")
    commit_and_compare(reader, items_writer, f"CREATE TABLE items AS {build_rows(7)}; CHECKPOINT")
    assert list_blocks(items_writer) & old_blocks
    assert fetch_row(old_transaction, SUM_ITEMS) == expected_sum


def test_buffer_that_no_query_uses_ends_with_its_checkpoint(reader, items_writer):
    """A replica of the first checkpoint can remain for a while, and passes its buffers on."""

    def count_new_imports():
        before = count_shared_buffers(reader)
        items_writer.execute("INSERT INTO log VALUES (1); CHECKPOINT")
        wait_for_writer(reader, items_writer)
        return count_shared_buffers(reader) - before

    assert count_new_imports() > 0
    wait_until(lambda: count_new_imports() == 0)
