"""A default mount accepts commits of stock DuckDB that a replay changes, or cannot apply."""

import signal

import pytest

from e2e.support import wait_until
from extension.attachments import fetch_row
from extension.clients import BASE_CONFIG
from known_issues.cases import Case, run_steps
from known_issues.symptoms import (
    KNOWN_ISSUE,
    check_result,
    report_matching_error,
    report_symptom_if,
)
from reports.sql_client import DUCKDB_1_5, QueryError

pytestmark = KNOWN_ISSUE

WRITER_1_5 = (DUCKDB_1_5, "STORAGE_VERSION 'v1.5.0'")
CREATE_TABLES = """
    CREATE TABLE items AS SELECT 1 AS id; CREATE TABLE staging AS SELECT 2 AS id; CHECKPOINT;
"""
WRONG_REPLAYS = {
    "value_restored_after_bulk_load": Case(
        [
            """CREATE TABLE items (id INT, value INT);
            BEGIN; INSERT INTO items SELECT range, range * 7919 % 1000 FROM range(700_000);
            UPDATE items SET value = NULL WHERE id = 5; COMMIT;
            UPDATE items SET value = 595 WHERE id = 5"""
        ],
        "SELECT value = 595 FROM items WHERE id = 5",
        expected=True,
        symptom=False,
    ),
    "1.5_insert_beside_swap": Case(
        [
            CREATE_TABLES + "BEGIN; DROP TABLE items; ALTER TABLE staging RENAME TO items",
            "INSERT INTO staging VALUES (3)",
            "COMMIT",
        ],
        "SELECT list(id ORDER BY id) FROM items",
        expected=[2, 3],
        symptom=[2],
    ),
    "1.5_geometry_index": Case(
        [
            """CREATE TABLE items (site GEOMETRY UNIQUE);
            INSERT INTO items SELECT 'POINT (' || range || ' 2)' FROM range(5); CHECKPOINT"""
        ],
        "SELECT count(*) FROM items WHERE site = 'POINT (2 2)'",
        expected=1,
        symptom=0,
    ),
}


def kill_client(mount, client):
    client.terminate_abruptly()
    wait_until(lambda: mount.get_status()["open_files"] == 0)


@pytest.mark.parametrize("name", WRONG_REPLAYS)
def test_next_client_gets_the_answer_of_a_killed_one(mount, start_stock_writer, name):
    case = WRONG_REPLAYS[name]
    client = start_stock_writer(*WRITER_1_5) if name.startswith("1.5") else start_stock_writer()
    run_steps(client, case.steps)
    assert client.run_query(case.query) == [(case.expected,)]
    kill_client(mount, client)
    [(value,)] = start_stock_writer().run_query(case.query)
    check_result(value, expected=case.expected, symptom=case.symptom)


def test_insert_after_a_failed_rename_of_duckdb_1_5_stays_in_its_table(start_stock_writer, attach):
    query = "SELECT (SELECT count(*) FROM staging), (SELECT count(*) FROM items)"
    client = start_stock_writer(*WRITER_1_5)
    run_steps(client, [CREATE_TABLES, "BEGIN; ALTER TABLE staging ALTER id SET DEFAULT 0"])
    with pytest.raises(QueryError, match="conflict"):
        client.run_query("ALTER TABLE staging RENAME TO items")
    client.call_method("run_query", "COMMIT", 1)
    assert client.run_query(f"INSERT INTO staging VALUES (3); {query}") == [(2, 1)]
    check_result(fetch_row(attach("reader"), query), expected=(2, 1), symptom=(1, 2))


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


def test_recovery_keeps_the_row_group_size_of_its_client(mount, start_stock_writer):
    client = start_stock_writer(options="ROW_GROUP_SIZE 2048")
    client.run_query("CREATE TABLE items (id BIGINT);" + "INSERT INTO items FROM range(1000);" * 3)
    kill_client(mount, client)
    client = start_stock_writer(options="ROW_GROUP_SIZE 2048")
    with report_matching_error("Corrupted segment tree"):
        client.run_query("ALTER TABLE items ADD COLUMN note INT; INSERT INTO items VALUES (1, 1)")
    assert client.run_query("SELECT len(list(id)) FROM items") == [(3001,)]


def test_expression_index_of_duckdb_1_4_is_recovered(mount, start_stock_writer):
    """`date_trunc` has another type in 2.0.1. The mount checks the index while it is empty."""
    client = start_stock_writer("duckdb-1.4")
    client.run_query("""
        CREATE TABLE items (day DATE); CREATE INDEX by_month ON items (date_trunc('month', day));
        INSERT INTO items SELECT DATE '2026-01-01' + range::INT FROM range(100); CHECKPOINT;
        DELETE FROM items WHERE day = '2026-01-05'
    """)
    kill_client(mount, client)
    with report_matching_error("Input/output error"):
        assert start_stock_writer("duckdb-1.4").run_query("SELECT count(*) FROM items") == [(99,)]


def test_idle_fork_of_a_killed_client_does_not_prevent_the_recovery(
    mount, start_python, start_stock_writer
):
    client = start_python(f"""
        import duckdb, signal
        connection = duckdb.connect("{mount.latest}/x.duckdb", config={BASE_CONFIG})
        connection.execute("CREATE TABLE items AS SELECT 1 AS id")
        if os.fork() == 0:
            sys.stdin.read()
        os.kill(os.getpid(), signal.SIGKILL)
    """)
    assert client.wait(60) == -signal.SIGKILL
    with report_matching_error("Input/output error"):
        assert start_stock_writer().run_query("FROM items") == [(1,)]


def test_reader_replays_an_alter_of_a_table_that_names_the_alias_of_its_writer(
    start_stock_writer, attach
):
    start_stock_writer().run_query("""
        CREATE MACRO is_valid(id) AS id > 0;
        CREATE TABLE items (id INT CHECK (x.main.is_valid(id)));
        INSERT INTO items VALUES (1); CHECKPOINT; ALTER TABLE items ADD COLUMN note INT
    """)
    assert fetch_row(attach("reader", alias="x"), "FROM items") == (1, None)
    with report_matching_error("Failure while replaying WAL.*is_valid"):
        assert fetch_row(attach("reader"), "FROM items") == (1, None)
