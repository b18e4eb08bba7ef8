"""A lookup can be cancelled while it waits for a block that another one is reading."""

from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from e2e.support import wait_until
from extension.attachments import (
    CREATE_KEYS,
    KEY_COUNT,
    create_attach_function,  # noqa: F401
    fetch_row,
)

KEY = KEY_COUNT // 2
LOOKUP = f"SELECT value = hash(-{KEY}::BIGINT) FROM db.keys WHERE id = hash({KEY}::BIGINT)"
TIMEOUT_SECONDS = 60


@pytest.mark.parametrize("is_writer", [False, True], ids=["reader", "writer"])
def test_timeout_and_interrupt_end_the_wait_for_a_block_that_another_lookup_reads(
    store, attach, is_writer
):
    attach("setup", writer=True).execute(CREATE_KEYS).close()
    options = ["--cache-size=0", "--memory-limit=16MiB"]
    connection = attach("client", writer=is_writer, mount_options=options)
    timed_cursor = connection.cursor().execute("SET SESSION max_execution_time = 200")
    cursor = connection.cursor()
    filters = {"client": "client", "method": "GET", "key_contains": "logs/"}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **filters) as rule:
        first_lookup = pool.submit(fetch_row, connection, LOOKUP)
        rule.wait_until_triggered()
        # No event shows that `first_lookup` has locked the block, so the others are repeated.
        for _ in range(5):
            with pytest.raises(duckdb.Error, match=r"execution.time"):
                pool.submit(fetch_row, timed_cursor, LOOKUP).result(TIMEOUT_SECONDS)
        lookup = pool.submit(fetch_row, cursor, LOOKUP)
        wait([lookup], 0.5)
        wait_until(lambda: cursor.interrupt() or lookup.done())
        with pytest.raises(duckdb.Error, match=r"(?i)interrupt"):
            lookup.result()
        assert not first_lookup.done()
    assert first_lookup.result() == fetch_row(cursor, LOOKUP) == (True,)
