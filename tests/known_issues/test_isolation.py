"""Queries, readers and volumes that affect an unrelated one."""

import duckdb
import pytest

from extension.attachments import CREATE_KEYS, KEY_COUNT, fetch_row
from extension.test_other_volumes import fence_writer
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_completion,
    report_matching_error,
)

pytestmark = KNOWN_ISSUE


def test_timeout_ends_the_wait_for_a_block_that_another_query_reads(store, attach, pool):
    query = f"SELECT value FROM db.keys WHERE id = hash({KEY_COUNT // 2}::BIGINT)"
    attach("writer", writer=True).execute(CREATE_KEYS).close()
    reader = attach("reader", mount_options=["--cache-size=0", "--memory-limit=16MiB"])
    cursor = reader.cursor().execute("SET SESSION max_execution_time = 200")
    with store.add_rule("pause", client="reader", method="GET", key_contains="logs/") as rule:
        first_lookup = pool.submit(fetch_row, reader, query)
        rule.wait_until_triggered()
        # No event shows that `first_lookup` has locked the block. Until then, a timeout works.
        for _ in range(100):
            second_lookup = pool.submit(fetch_row, cursor, query)
            check_completion(second_lookup, timeout=5)
            with pytest.raises(duckdb.Error, match=r"execution.time"):
                second_lookup.result()
    first_lookup.result()


def test_fenced_default_database_does_not_fail_a_method_call_on_another_volume(
    attach, url, tmp_path
):
    writer = attach("writer", writer=True).execute(f"""
        ATTACH 'pailfs:{url}-other?cache_directory={tmp_path}/other' AS other (writer true);
        CREATE TABLE items (id INT); CREATE TABLE other.users AS SELECT 'a' AS name
    """)
    fence_writer(attach, writer)
    assert fetch_row(writer, "SELECT upper(name) FROM other.users") == ("A",)
    with report_matching_error("writer fenced"):
        assert fetch_row(writer, "SELECT name.upper() FROM other.users") == ("A",)
