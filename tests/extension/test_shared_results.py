"""The readers of one daemon reuse each other's results."""

import os
import signal

import pytest

from extension.attachments import create_attach_function, fetch_row, get_status  # noqa: F401
from extension.results import REUSE_RESULTS, SUM_AMOUNTS, Pair, create_pair, get_counters  # noqa: F401
from testkit.mount import pause_process


def count_shared_hits(connection):
    return get_counters(connection, "shared_results")["hit_count"]


def is_shared(first, second, query):
    """Returns whether `second` gets the result from `first` within ten attempts.

    A busy daemon can answer too late, so each attempt has a new query."""
    for number in range(10):
        numbered_query = f"SELECT *, {number} FROM ({query})"
        hit_count = count_shared_hits(second.reader)
        first.is_reused(numbered_query)
        second.is_reused(numbered_query)
        if count_shared_hits(second.reader) > hit_count:
            return True
    return False


@pytest.fixture
def neighbor(pair, attach):
    """Another instance on the daemon of `pair.reader`, with its own connection to the writer."""
    return Pair(pair.writer.cursor().execute("USE db"), attach("reader").execute(REUSE_RESULTS))


def test_instances_share_results_of_equal_settings_and_variables(pair, neighbor):
    assert is_shared(pair, neighbor, SUM_AMOUNTS)
    query = f"{SUM_AMOUNTS} WHERE tenant = getvariable('tenant')"
    pair.execute_on_both("SET VARIABLE tenant = 1")
    neighbor.execute_on_both("SET VARIABLE tenant = 2")
    assert not is_shared(pair, neighbor, query)
    neighbor.execute_on_both("SET VARIABLE tenant = 1")
    assert is_shared(pair, neighbor, query)
    neighbor.execute_on_both("SET TimeZone = 'Asia/Tokyo'")
    assert not is_shared(pair, neighbor, "SELECT epoch(max(created_at)::TIMESTAMPTZ) FROM orders")


def test_result_is_shared_without_a_default_database(pair, neighbor):
    for each in [pair, neighbor]:
        each.reader.execute("USE memory")
    assert is_shared(pair, neighbor, "SELECT count(*) FROM db.orders")


def test_objects_of_an_instance_prevent_sharing(pair, attach):
    readers = [attach("reader").execute(REUSE_RESULTS).execute("USE memory") for _ in range(2)]
    for number, reader in enumerate(readers):
        reader.execute(f"CREATE MACRO get_number() AS {number}")
    for limit in range(1, 6):
        query = f"SELECT get_number(), count(*) FROM db.orders LIMIT {limit}"
        assert [fetch_row(reader, query) for reader in readers] == [(0, 100), (1, 100)]


def test_result_of_another_version_is_not_used(pair, neighbor):
    neighbor.reader.execute("BEGIN; FROM tenants").fetchall()
    neighbor.writer.execute("BEGIN; FROM tenants").fetchall()
    pair.commit_change("INSERT INTO orders (amount) VALUES (1)")
    assert not is_shared(pair, neighbor, SUM_AMOUNTS)
    assert not is_shared(neighbor, pair, "SELECT count(*) FROM orders")


def test_encrypted_database_shares_no_result(attach):
    clause = "(ENCRYPTION_KEY 'secret')"
    config = {"force_mbedtls_unsafe": True}
    writer = attach("writer", writer=True, clause=clause, config=config)
    writer.execute("CREATE TABLE orders AS SELECT 1 AS amount")
    pairs = [
        Pair(writer, attach("reader", clause=clause, config=config).execute(REUSE_RESULTS))
        for _ in range(2)
    ]
    assert not is_shared(*pairs, SUM_AMOUNTS)
    pairs[0].record_result(SUM_AMOUNTS)


def test_setting_turns_sharing_off(pair, neighbor):
    pair.reader.execute("SET pailfs_disabled_reuse = 'shared_results'")
    assert not is_shared(pair, neighbor, SUM_AMOUNTS)
    assert not is_shared(neighbor, pair, "SELECT count(*) FROM orders")


def test_paused_daemon_blocks_no_query_on_cached_blocks(pair, neighbor):
    pair.record_result(SUM_AMOUNTS)
    pid = get_status(pair.reader)["daemon"]["pid"]
    pause_process(pid)
    try:
        for number in range(20):
            assert fetch_row(pair.reader, f"{SUM_AMOUNTS} LIMIT {number + 1}") == (4950,)
    finally:
        os.kill(pid, signal.SIGCONT)
    assert is_shared(pair, neighbor, SUM_AMOUNTS)
