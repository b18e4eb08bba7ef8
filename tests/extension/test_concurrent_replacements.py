"""Concurrent `ATTACH OR REPLACE` statements of one writer open it once."""

from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from e2e.commands import get_status
from extension.attachments import fetch_row, kill_process
from extension.attachments import get_status as get_attachment_status
from extension.clients import BASE_CONFIG
from testkit.instances import connect_with_extension

THREAD_COUNT = 4


@pytest.mark.parametrize("has_failed_writer", [False, True], ids=["first_use", "failed_writer"])
def test_concurrent_replacements_open_one_writer(store, url, cleanup, tmp_path, has_failed_writer):
    statement = f"ATTACH OR REPLACE 'pailfs:{url}?writer=true&cache_directory={tmp_path}' AS db"
    connection = cleanup.enter_context(connect_with_extension(BASE_CONFIG | {"threads": 4}))
    connection.execute(f"{statement}; CREATE TABLE db.items (id INT)")
    if has_failed_writer:
        kill_process(get_attachment_status(connection)["daemon"]["pid"])
        with pytest.raises(duckdb.Error, match="disconnected"):
            connection.execute("INSERT INTO db.items VALUES (0)")
    else:
        connection.execute("DETACH db")
    epoch = get_status(url)["epoch"]
    cursors = [connection.cursor() for _ in range(THREAD_COUNT)]
    script = f"{statement}; INSERT INTO db.items VALUES (1)"
    with ThreadPoolExecutor(THREAD_COUNT) as pool:
        with store.add_rule("pause", method="PUT", key_contains="manifest") as rule:
            attaches = [pool.submit(cursor.execute, script) for cursor in cursors]
            rule.wait_until_triggered()
            # No event shows that the other statements have started.
            wait(attaches, 0.5)
        assert [attach.exception() for attach in attaches] == [None] * THREAD_COUNT
    assert fetch_row(connection, "SELECT count(*) FROM db.items") == (THREAD_COUNT,)
    assert get_status(url)["epoch"] == epoch + 1
