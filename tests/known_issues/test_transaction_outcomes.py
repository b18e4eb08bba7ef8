"""Transactions that expire early."""

import time

from e2e.support import get_daemon_pid
from extension.attachments import fetch_row, kill_process, wait_for_writer
from extension.test_daemon_restarts import (
    CHECK_ROWS,
    ROW_COUNT,
    begin_transaction,
    drop_table,
    sql_writer,  # noqa: F401
)
from known_issues.symptoms import KNOWN_ISSUE, report_matching_error

pytestmark = KNOWN_ISSUE


def test_snapshot_that_an_outage_has_extended_outlives_its_daemon(store, attach, sql_writer):  # noqa: F811
    """The timeout of the superseded snapshot, 14 s, ends during the outage."""
    reader = attach("reader", mount_options="--lease-duration=12s")
    transaction, pid = begin_transaction(reader), get_daemon_pid(reader)
    drop_table(sql_writer, reader)
    # The reader records the supersession before its next advance.
    wait_for_writer(reader, sql_writer.execute("INSERT INTO items VALUES (1)"))
    time.sleep(7)
    with store.add_rule("reset", client="reader"):
        time.sleep(9)
    wait_for_writer(reader, sql_writer.execute("INSERT INTO items VALUES (2)"))
    kill_process(pid)
    with report_matching_error("snapshot expired"):
        assert fetch_row(transaction, CHECK_ROWS) == (ROW_COUNT,)
