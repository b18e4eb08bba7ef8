"""A default mount accepts commits of stock DuckDB that a replay changes, or cannot apply."""

import signal

import pytest

from e2e.support import count_rows, wait_until
from extension.attachments import fetch_row
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_result,
    report_matching_error,
    report_symptom_if,
)
from reports.sql_client import DUCKDB_2_0_0
from reports.test_mount_replays import (
    ADD_NOTE,
    APPEND_STRUCT,
    CREATE_KEYS,
    LOAD_ROWS,
    LOAD_STRUCTS,
    STORED_NULLS,
)
from reports.test_safe_mounts import WITHOUT_WAL

pytestmark = KNOWN_ISSUE


def kill_client(mount, client):
    client.terminate_abruptly()
    wait_until(lambda: mount.get_status()["open_files"] == 0)


def test_commit_without_a_wal_is_saved(mount, start_stock_writer, attach):
    client = start_stock_writer(options="RECOVERY_MODE 'no_wal_writes'")
    client.run_query("CREATE TABLE items AS SELECT 1 AS id; CHECKPOINT; FROM items")
    # The commit makes no request that the mount could refuse.
    mount.pause()
    client.run_query("INSERT INTO items VALUES (2)")
    mount.resume()
    check_result(count_rows(attach("reader")), expected=2, symptom=1)


@pytest.mark.stock_duckdb
def test_sequence_continues_after_a_transaction_above_memory_limit(mount, start_stock_writer):
    """DuckDB writes the later values to an evicted block, which can also crash it."""
    client = start_stock_writer()
    client.run_query("""
        SET threads = 1; SET checkpoint_threshold = '1GB'; CREATE SEQUENCE ids;
        CREATE TABLE items AS SELECT 0::BIGINT AS id, 0 AS flag FROM range(2_000_000);
        CHECKPOINT; SET memory_limit = '16MB'; BEGIN; UPDATE items SET flag = 1
    """)
    with report_matching_error("exited with code -(6|11)$"):
        client.run_query("UPDATE items SET id = nextval('ids'); COMMIT")
    kill_client(mount, client)
    [(next_id,)] = start_stock_writer().run_query("SELECT nextval('ids')")
    report_symptom_if(next_id <= 2_000_000, f"nextval repeats the committed id {next_id}")


def test_sequence_value_of_a_rolled_back_transaction_is_not_repeated(mount, start_stock_writer):
    """Closing a cursor after `fetchone()` rolls its transaction back too."""
    client = start_stock_writer()
    client.run_query("CREATE SEQUENCE ids; CREATE TABLE items (id INT)")
    [(first_id,)] = client.run_query("BEGIN; SELECT nextval('ids')")
    client.run_query(f"ROLLBACK; INSERT INTO items VALUES ({first_id})")
    kill_client(mount, client)
    [(next_id,)] = start_stock_writer().run_query("SELECT nextval('ids')")
    check_result(next_id, expected=first_id + 1, symptom=first_id)


def test_struct_behind_deleted_nulls_of_its_load_keeps_its_fields(start_stock_writer, attach):
    """The WAL equals that of a small batch with the wrong value."""
    start_stock_writer().run_query(f"""{LOAD_STRUCTS};
        INSERT INTO items VALUES (-1, {{'amount': 4}});
        DELETE FROM items WHERE id % 1000 > 0; COMMIT""")
    [refund] = fetch_row(attach("reader"), "SELECT refund FROM items WHERE id = -1")
    check_result(refund, expected={"amount": 4}, symptom={"amount": None})


@pytest.mark.parametrize(
    "statements",
    [
        f"{LOAD_ROWS}; {ADD_NOTE}; {WITHOUT_WAL}; {APPEND_STRUCT}",
        f"""{ADD_NOTE}; INSERT INTO items (id, refund) SELECT -2, row(0) FROM range(2048);
        {APPEND_STRUCT}; {LOAD_ROWS}; {WITHOUT_WAL}; DELETE FROM items WHERE id IN (3, -2)""",
    ],
    ids=["appends_it", "deletes_the_first_values"],
)
def test_commit_by_checkpoint_keeps_an_appended_struct(start_stock_writer, attach, statements):
    start_stock_writer().run_query(f"{STORED_NULLS}; {statements}")
    [refund] = fetch_row(attach("reader"), "SELECT refund FROM items WHERE id + 0 = -1")
    check_result(refund, expected={"amount": -1}, symptom={"amount": None})


@pytest.mark.parametrize(
    "statement", [ADD_NOTE, CREATE_KEYS], ids=["alter", "key_of_another_table"]
)
def test_checkpoint_whose_commit_empties_a_struct_before_a_load_is_accepted(
    start_stock_writer, statement
):
    """The merged row groups are those of a checkpoint that loses the fields."""
    client = start_stock_writer()
    client.run_query(f"{STORED_NULLS}; {APPEND_STRUCT}; {statement}; {LOAD_ROWS}")
    with report_matching_error(f"exited with code {-signal.SIGKILL}$"):
        client.run_query(f"{WITHOUT_WAL}; UPDATE items SET refund = row(NULL) WHERE id = -1")


def test_checkpoint_of_duckdb_2_0_0_can_change_a_struct_behind_a_deleted_row(start_stock_writer):
    """After a failed commit, that release can give the struct the value of a deleted row."""
    client = start_stock_writer(DUCKDB_2_0_0)
    client.run_query(f"""{STORED_NULLS}; INSERT INTO items (id) FROM range(5000, 10_000);
        DELETE FROM items WHERE id = 5001; {APPEND_STRUCT}; {LOAD_ROWS}""")
    with report_matching_error(f"exited with code {-signal.SIGKILL}$"):
        client.run_query(f"{WITHOUT_WAL}; UPDATE items SET refund = row(8) WHERE id = -1")
