"""Stock DuckDB under load on mounts without `--accept-duckdb-faults`."""

import itertools
import signal
import threading
from concurrent.futures import ThreadPoolExecutor

from e2e.support import wait_until
from reports.sql_client import QueryError, SqlClient
from testkit.child_process import ChildError

WITHOUT_WAL = ("--set=checkpoint_threshold=0B", "--set=auto_checkpoint_skip_wal_threshold=0")


def list_errors(process):
    return [record["error"] for record in process.read_records() if record.get("error")]


def test_takeover_and_killed_mount_lose_no_commit(cluster):
    def start_writer(name, *arguments):
        mount = cluster.start_mount(name, writer=True, accepts_duckdb_faults=False)
        return cluster.start_writer(name, "--commit-interval=0.3", *arguments, mount=mount)

    def expect_sigkill(ingest):
        assert ingest.process.process.wait(120) == -signal.SIGKILL
        assert list_errors(ingest.process) == []

    first = start_writer("first", "--commits=1")
    first.process.wait_for_success()
    mount = cluster.start_mount("sql", accepts_duckdb_faults=False)
    stock_reader = cluster.start_reader("sql", "--rate=1", mount=mount)
    api_reader = cluster.start_reader("api")

    # The workload updates a string after an insert, so the reader's mount applies its WALs.
    fenced = cluster.start_writer("fenced", mount=first.mount)
    cluster.wait_for_progress(fenced, [stock_reader, api_reader])
    killed = start_writer("killed")
    expect_sigkill(fenced)
    assert fenced.mount.get_status()["state"] == "fenced"
    cluster.wait_for_progress(killed)

    with cluster.store.add_rule("pause", client="killed", method="PUT") as rule:
        rule.wait_until_triggered()
        cluster.kill_writer_mount(killed)
        expect_sigkill(killed)
        successor = start_writer("successor", *WITHOUT_WAL)
    cluster.wait_for_progress(successor, [stock_reader, api_reader])

    cluster.wait_for_progress(successor, [stock_reader, api_reader])
    assert list_errors(stock_reader) == []
    cluster.check_promises()


def test_alternating_clients_lose_no_commit_in_takeovers(cluster):
    """Three processes take turns, and every third one is killed with its commit in the WAL."""

    def insert_row(client, row_id):
        client.open_database(mounts[-1].latest).run_query(f"INSERT INTO items VALUES ({row_id})")
        committed_ids.append(row_id)
        if len(committed_ids) % 3 == 0:
            client.terminate_abruptly()
        else:
            client.close_database()

    def run_clients():
        while not is_done.is_set():
            with SqlClient() as client:
                while client.poll() is None and not is_done.wait(0.2):
                    try:
                        insert_row(client, next(row_ids))
                    except QueryError as error:
                        assert str(error).startswith("IOException"), error
                    except ChildError:
                        assert client.wait(60) == -signal.SIGKILL

    def wait_for_commits():
        count = len(committed_ids) + 4
        wait_until(lambda: len(committed_ids) >= count, timeout=300)

    mounts = [cluster.start_mount("first", writer=True)]
    row_ids, committed_ids, is_done = itertools.count(), [], threading.Event()
    auditor = cluster.cleanup.enter_context(SqlClient()).open_database(mounts[0].latest)
    auditor.run_query("CREATE TABLE items (id INT PRIMARY KEY)")
    auditor.close_database()
    with ThreadPoolExecutor() as executor:
        futures = [executor.submit(run_clients) for _ in range(3)]
        try:
            for fault in ("takeover", "kill", "pause"):
                wait_for_commits()
                if fault != "takeover":
                    getattr(mounts[-1], fault)()
                mounts.append(cluster.start_mount(f"after-{fault}", writer=True))
                mounts[-2].resume()
            wait_for_commits()
        finally:
            is_done.set()
    for future in futures:
        future.result()
    auditor.open_database(cluster.start_mount("last", writer=True).latest)
    assert {row_id for (row_id,) in auditor.run_query("FROM items")} >= set(committed_ids)
