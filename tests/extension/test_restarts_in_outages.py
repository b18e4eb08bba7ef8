"""A reader without a daemon answers from its open version in an outage, unless it was refused."""

# ruff: noqa: F811

import json
import os
import signal
import subprocess
import sys
import time

import duckdb
import pytest

import pailfs
from e2e.commands import run_successfully
from e2e.support import (
    FRESHNESS_BOUND_SECONDS,
    count_rows,
    find_daemons,
    get_daemon_pid,
)
from extension.attachments import kill_process
from extension.test_long_outages import pool, wait_for_daemon  # noqa: F401
from testkit.mount import pause_process

pytestmark = pytest.mark.without_history

REFUSAL = "the bucket is unreachable after a refusal"
# Prints its daemon's id, and then the result of a query for each line of its input.
READER_SCRIPT = """
import json, sys, pailfs
reader = pailfs.open_reader(sys.argv[1], cache_directory=sys.argv[2], idle_timeout=3600)
[(status,)] = reader.execute("SELECT pailfs_status(current_database())").fetchall()
print(json.loads(status)["daemon"]["pid"], flush=True)
for _ in sys.stdin:
    try:
        [(result,)] = reader.execute("SELECT count(*) FROM items").fetchall()
    except pailfs.StaleSnapshotError as error:
        result = str(error)
    print(json.dumps(result), flush=True)
"""


@pytest.fixture
def start_reader(store, url, tmp_path, cleanup):
    """Returns a reader's process and the id of its daemon, which all these processes share."""

    def start_process():
        command = [sys.executable, "-c", READER_SCRIPT, url, tmp_path / "reader"]
        environment = os.environ | {"AWS_ENDPOINT_URL": store.get_endpoint("reader")}
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        process = cleanup.enter_context(
            subprocess.Popen(command, env=environment, text=True, **pipes)
        )
        cleanup.callback(process.kill)
        return process, int(process.stdout.readline())

    return start_process


def query_process(process):
    print(file=process.stdin, flush=True)
    return json.loads(process.stdout.readline())


def reply_to_next_daemon(store, daemon_pid, status):
    """Kills the daemon, answers only the next one with `status`, and then starts an outage."""
    with store.add_rule("reset", client="reader"):
        kill_process(daemon_pid)
        rule = store.add_rule("error", client="reader", status=status)
    with rule:
        # The killed daemon can have sent some of these requests.
        rule.wait_until_triggered(rule.get_status().triggered_count + 10)
        return store.add_rule("reset", client="reader")


def test_readers_of_two_processes_answer_after_their_daemon_is_killed(
    store, writer, start_reader, pool
):
    """One starts the next daemon, and the other cannot prove its access to that."""
    processes, daemon_pids = zip(start_reader(), start_reader(), strict=True)
    [daemon_pid] = set(daemon_pids)
    assert list(map(query_process, processes)) == [1, 1]
    store.add_rule("reset", client="reader")
    kill_process(daemon_pid)
    writer.execute("INSERT INTO items VALUES (1)")
    time.sleep(FRESHNESS_BOUND_SECONDS)
    assert list(pool.map(query_process, processes, timeout=60)) == [1, 1]


def test_reader_answers_in_an_outage_that_follows_throttling_of_its_next_daemon(
    store, writer, open_reader, pool
):
    reader = open_reader(idle_timeout=3600)
    daemon_pid = get_daemon_pid(reader)
    assert count_rows(reader) == 1
    reply_to_next_daemon(store, daemon_pid, 503)
    time.sleep(FRESHNESS_BOUND_SECONDS)
    assert pool.submit(count_rows, reader).result(FRESHNESS_BOUND_SECONDS) == 1


def test_outage_does_not_undo_the_refusal_of_a_next_daemon_that_is_killed(
    store, writer, start_reader, pool, tmp_path
):
    process, daemon_pid = start_reader()
    assert query_process(process) == 1
    with reply_to_next_daemon(store, daemon_pid, 403):
        [refused_pid] = find_daemons(tmp_path / "reader")
        kill_process(refused_pid)
        writer.execute("INSERT INTO items VALUES (1)")
        time.sleep(FRESHNESS_BOUND_SECONDS)
        assert REFUSAL in str(pool.submit(query_process, process).result(60))
    assert query_process(process) == 2


def test_outage_does_not_undo_a_short_refusal_of_a_killed_daemon(store, writer, open_reader, pool):
    reader = open_reader(idle_timeout=3600)
    daemon_pid = get_daemon_pid(reader)
    assert count_rows(reader) == 1
    with store.add_rule("error", client="reader", status=403):
        writer.execute("INSERT INTO items VALUES (1)")
        with pytest.raises(pailfs.StaleSnapshotError, match="access denied"):
            count_rows(reader, min_version=writer.version)
        outage = store.add_rule("reset", client="reader")
    with outage:
        kill_process(daemon_pid)
        time.sleep(FRESHNESS_BOUND_SECONDS)
        with pytest.raises(pailfs.StaleSnapshotError, match=REFUSAL):
            pool.submit(count_rows, reader).result(60)
    assert count_rows(reader) == 2


def test_outage_does_not_undo_the_deletion_of_the_volume(store, url, writer, open_reader, pool):
    writer.close()
    reader = open_reader(idle_timeout=3600)
    daemon_pid = get_daemon_pid(reader)
    assert count_rows(reader) == 1
    run_successfully("delete", url, "--yes")
    with pytest.raises(duckdb.Error, match="deleted or replaced"):
        count_rows(reader, max_staleness=0)
    store.add_rule("reset", client="reader")
    kill_process(daemon_pid)
    time.sleep(FRESHNESS_BOUND_SECONDS)
    with pytest.raises(pailfs.StaleSnapshotError, match=REFUSAL):
        pool.submit(count_rows, reader).result(60)


def test_outage_does_not_undo_a_refusal_during_a_pause_of_the_reader(
    store, writer, start_reader, pool
):
    process, daemon_pid = start_reader()
    assert query_process(process) == 1
    pause_process(process.pid)
    with store.add_rule("error", client="reader", method="GET", status=403) as refusal:
        wait_for_daemon(daemon_pid, lambda status: "access denied" in json.dumps(status))
        refusal.wait_until_triggered(refusal.get_status().triggered_count + 1)
        store.add_rule("reset", client="reader")
    kill_process(daemon_pid)
    os.kill(process.pid, signal.SIGCONT)
    time.sleep(FRESHNESS_BOUND_SECONDS)
    assert REFUSAL in str(pool.submit(query_process, process).result(60))
