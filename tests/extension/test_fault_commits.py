"""Interrupts and I/O errors inside a writer's commit, rollback or checkpoint."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.frozen_clock import create_freeze_function  # noqa: F401
from e2e.support import wait_until
from extension.attachments import (
    add_rules_for_stored_blocks,
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
)
from extension.test_group_commit import get_wal_size, wait_for_queue

COMMITS = {"method": "PUT", "key_contains": "manifest"}
INSERTS = {
    "autocommit": "INSERT INTO items VALUES (1)",
    "explicit": "BEGIN; INSERT INTO items VALUES (1); COMMIT",
}
KEY_COUNT = 600_000
DELETED_KEYS = "position < 200"


@pytest.mark.parametrize("case", INSERTS)
@pytest.mark.parametrize("checkpoint_threshold", ["16MB", "0MB"], ids=["wal", "checkpoint"])
def test_interrupted_commit_reports_its_outcome(store, attach, case, checkpoint_threshold):
    """On a slow machine a sync can wait for 1 s, after which its outcome is unknown."""
    writer = attach("writer", writer=True, config={"checkpoint_threshold": checkpoint_threshold})
    # CHECKPOINT waits for an automatic one, whose sync the rule below must not pause.
    writer.execute("CREATE TABLE items (id INTEGER); CHECKPOINT")
    saved_count = 0
    with ThreadPoolExecutor() as pool:
        for _ in range(4):
            with store.add_rule("pause", client="writer", **COMMITS) as rule:
                future = pool.submit(lambda: writer.execute(INSERTS[case]).fetchall())
                rule.wait_until_triggered()
                writer.interrupt()
                time.sleep(0.05)
            if error := future.exception():
                assert "the outcome of the commit is unknown" in str(error)
                break
            saved_count += 1
    [row_count] = fetch_row(attach("reader"), "SELECT count(*) FROM items")
    assert row_count in ({saved_count, saved_count + 1} if error else {4})


@pytest.mark.parametrize("next_step", ["client.execute('FROM items')", "time.sleep(60)"])
@pytest.mark.parametrize("case", INSERTS)
def test_sigint_follows_a_saved_commit(
    store, writer, freeze_clock, start_python, tmp_path, case, next_step
):
    writer.close()
    process = start_python(f"""
        import signal, time
        from extension.attachments import *
        signal.signal(signal.SIGINT, signal.default_int_handler)
        client = attach_volume(url, {str(tmp_path / "client")!r}, writer=True)
        print("attached")
        input()
        outcome = "failed"
        try:
            client.execute({INSERTS[case]!r})
            outcome = "saved"
            while True:
                {next_step}
        except BaseException as error:
            print(outcome, "interrupt" in repr(error).lower())
    """)
    assert process.read_line() == "attached"
    # SIGINT ends a commit that has waited for 1 s.
    freeze_clock(process.pid)
    with store.add_rule("pause", **COMMITS) as rule:
        process.send_line()
        rule.wait_until_triggered()
        process.send_signal(signal.SIGINT)
    assert process.read_line() == "saved True"


@pytest.mark.parametrize("fault", ["interrupt", "daemon_kill"])
@pytest.mark.parametrize("case", INSERTS)
def test_blocked_sync_has_an_unknown_outcome(store, attach, case, fault):
    writer = attach("writer", writer=True)
    writer.execute("CREATE TABLE items (id INTEGER); CREATE TABLE memory.notes AS SELECT 42")
    daemon_pid = get_status(writer)["daemon"]["pid"]
    with ThreadPoolExecutor() as pool, store.add_rule("pause", client="writer", **COMMITS) as rule:
        future = pool.submit(lambda: writer.execute(INSERTS[case]).fetchall())
        rule.wait_until_triggered()
        writer.interrupt() if fault == "interrupt" else kill_process(daemon_pid)
        with pytest.raises(duckdb.TransactionException, match="outcome of the commit is unknown"):
            future.result(timeout=30)
    assert fetch_row(writer, "FROM memory.main.notes") == (42,)


def test_interrupted_commit_behind_a_blocked_one_says_that_it_is_not_saved(store, attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE items (id INTEGER)")
    first, second = writer.cursor(), writer.cursor()
    second.execute("BEGIN; INSERT INTO db.items VALUES (2)")
    wal_size = get_wal_size(writer.execute("USE memory"))
    with ThreadPoolExecutor() as pool, store.add_rule("pause", client="writer", **COMMITS):
        first_commit = pool.submit(first.execute, "INSERT INTO db.items VALUES (1)")
        # The daemon gets a small commit only with its sync.
        wait_until(lambda: get_wal_size(writer) > wal_size)
        second_commit = pool.submit(second.execute, "COMMIT")
        wait_for_queue(writer, 1)
        second.interrupt()
        with pytest.raises(duckdb.TransactionException, match=r"the transaction was not saved$"):
            second_commit.result(timeout=60)
    first_commit.result()
    assert fetch_row(writer, "FROM db.items") == (1,)


def test_conflict_of_a_commit_says_that_it_is_not_saved(attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE items (id INTEGER PRIMARY KEY)")
    second = writer.cursor().execute("BEGIN; INSERT INTO db.items VALUES (1), (2)")
    writer.execute("INSERT INTO items VALUES (1)")
    with pytest.raises(duckdb.TransactionException, match=r"duplicate key.* was not saved$"):
        second.commit()
    assert fetch_row(writer, "FROM items") == (1,)


@pytest.mark.parametrize("fault", ["interrupt", "daemon_kill"])
def test_failed_read_in_a_commit_ends_only_the_writer(store, attach, fault):
    store.set_network(bandwidth=0)
    with attach("loader", writer=True) as loader:
        loader.execute(f"""
            CREATE TABLE keys (id UBIGINT PRIMARY KEY, position BIGINT);
            INSERT INTO keys SELECT hash(range), range FROM range({KEY_COUNT}); CHECKPOINT
        """)
    writer = attach("writer", writer=True)
    daemon_pid = get_status(writer)["daemon"]["pid"]
    writer.execute("CREATE TABLE memory.notes AS SELECT 42")
    # The DELETE loads the table, and only its commit reads the index.
    writer.execute(f"SELECT max(id) FROM keys; BEGIN; DELETE FROM keys WHERE {DELETED_KEYS}")
    with (
        ThreadPoolExecutor() as pool,
        add_rules_for_stored_blocks(store, "pause", "writer") as count_reads,
    ):
        future = pool.submit(lambda: writer.execute("COMMIT").fetchall())
        wait_until(count_reads)
        writer.interrupt() if fault == "interrupt" else kill_process(daemon_pid)
        with pytest.raises(duckdb.TransactionException, match="the transaction was not saved"):
            future.result(timeout=30)
    assert fetch_row(writer, "FROM memory.main.notes") == (42,)
    with pytest.raises(duckdb.IOException):
        writer.execute("CHECKPOINT db")
    writer.close()
    successor = attach("successor", writer=True)
    successor.execute("INSERT OR IGNORE INTO keys SELECT hash(range), -1 FROM range(200)")
    assert fetch_row(successor, "SELECT count(*), min(position) FROM keys") == (KEY_COUNT, 0)


def test_failed_checkpoint_ends_only_the_writer(store, attach):
    writer = attach("writer", writer=True)
    daemon_pid = get_status(writer)["daemon"]["pid"]
    writer.execute("CREATE TABLE memory.notes AS SELECT 42; CREATE TABLE items AS SELECT 1")
    with ThreadPoolExecutor() as pool, store.add_rule("pause", client="writer", **COMMITS) as rule:
        future = pool.submit(lambda: writer.execute("CHECKPOINT").fetchall())
        rule.wait_until_triggered()
        kill_process(daemon_pid)
        with pytest.raises(duckdb.IOException):
            future.result(timeout=30)
    assert fetch_row(writer, "FROM memory.main.notes") == (42,)
    with pytest.raises(duckdb.IOException):
        writer.execute("INSERT INTO db.main.items VALUES (2)")
    writer.close()
    assert fetch_row(attach("successor", writer=True), "FROM items") == (1,)


def test_rollback_succeeds_when_the_files_have_failed(attach):
    writer = attach("writer", writer=True)
    daemon_pid = get_status(writer)["daemon"]["pid"]
    # The large INSERT writes blocks before its commit, which the rollback frees.
    writer.execute(f"""
        CREATE TABLE memory.notes AS SELECT 42; CREATE TABLE keys (id UBIGINT PRIMARY KEY);
        INSERT INTO keys VALUES (1); CHECKPOINT;
        BEGIN; DELETE FROM keys; INSERT INTO keys SELECT hash(range) FROM range({KEY_COUNT})
    """)
    kill_process(daemon_pid)
    writer.execute("ROLLBACK")
    assert fetch_row(writer, "FROM memory.main.notes") == (42,)
    writer.close()
    assert fetch_row(attach("successor", writer=True), "FROM keys") == (1,)
