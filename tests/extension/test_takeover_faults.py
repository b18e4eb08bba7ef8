"""Takeovers and standbys that meet an outage, a refusal or the end of their own client."""

import time
from concurrent.futures import ThreadPoolExecutor, wait

import duckdb
import pytest

from e2e.support import count_rows, find_daemons, get_daemon_pid, wait_until
from extension.attachments import create_attach_function, kill_process, pause_daemon  # noqa: F401

INSERT_ITEM = "INSERT INTO items VALUES (1)"
MANIFEST_PUT = {"method": "PUT", "key_contains": "manifest"}


@pytest.fixture
def sql_writer(attach):
    return attach("writer", writer=True).execute("CREATE TABLE items AS SELECT 0 AS id")


def test_takeover_ends_with_its_client(store, attach, sql_writer, start_python, tmp_path):
    with store.add_rule("reset", client="default", **MANIFEST_PUT) as rule:
        process = start_python("pailfs.open_writer(url)")
        rule.wait_until_triggered()
        process.kill()
        successor = attach("successor", writer=True)
    wait_until(lambda: not find_daemons(tmp_path / "default-cache"))
    assert count_rows(successor.execute(INSERT_ITEM)) == 2


def test_repeated_attach_does_not_fence_a_writer_that_opens_meanwhile(store, attach, sql_writer):
    kill_process(get_daemon_pid(sql_writer))
    rule = store.add_rule("reset", client="writer", **MANIFEST_PUT)
    with ThreadPoolExecutor() as pool, rule:
        future = pool.submit(attach, "writer", writer=True)
        rule.wait_until_triggered()
        successor = attach("successor", writer=True)
    with pytest.raises(duckdb.Error, match=r"writer fenced: .* takeover=true"):
        future.result()
    assert count_rows(successor.execute(INSERT_ITEM)) == 2


@pytest.mark.parametrize("client", ["extension", "mount"])
@pytest.mark.parametrize(
    ("if_active", "fault"),
    [
        ("wait", {"action": "reset"}),
        ("wait", {"action": "error", "status": 403, "method": "PUT", "key_contains": "probes/"}),
        ("fence", {"action": "reset", "method": "PUT"}),
    ],
    ids=["outage_at_start", "refusal_at_takeover", "outage_after_first_answer"],
)
def test_open_waits_through_a_fault(
    store, attach, start_mount, sql_writer, client, if_active, fault
):
    def open_writer():
        if client == "extension":
            assert count_rows(attach("next", writer=True, if_active=if_active)) == 1
        else:
            mount = start_mount("next", writer=True, options=[f"--if-active={if_active}"])
            assert mount.get_status()["epoch"] == 2

    sql_writer.close()
    with ThreadPoolExecutor() as pool, store.add_rule(**fault, client="next") as rule:
        future = pool.submit(open_writer)
        rule.wait_until_triggered()
        wait([future], timeout=6)
    future.result()


def test_standby_that_cannot_write_fails(store, attach, sql_writer):
    store.add_rule("error", status=403, client="next", method="PUT", key_contains="standby")
    with pytest.raises(duckdb.Error, match="access denied"):
        attach("next", writer=True, if_active="wait")


def test_standby_has_the_usual_timeout_for_the_second_writer(store, attach, sql_writer):
    def count_polls():
        return store.count_requests(client="standby", key_contains="heartbeat")

    with ThreadPoolExecutor() as pool:
        future = pool.submit(attach, "standby", writer=True, if_active="wait")
        wait_until(lambda: count_polls() > 2)
        with store.add_rule("pause", client="standby", **MANIFEST_PUT):
            kill_process(get_daemon_pid(sql_writer))
            time.sleep(5)
            kill_process(get_daemon_pid(attach("successor", writer=True)))
        store.reset_counters()
        assert count_rows(future.result()) == 1
    # A poll adds at least 0.5 s of silence, whatever the machine's load, and the timeout is 6 s.
    assert count_polls() < 24


def test_pause_of_the_writer_does_not_lengthen_the_timeout(store, attach, sql_writer):
    def count_requests(client):
        return store.count_requests(client=client, key_contains="heartbeat")

    pid = get_daemon_pid(sql_writer)
    with ThreadPoolExecutor() as pool:
        future = pool.submit(attach, "standby", writer=True, if_active="wait")
        wait_until(lambda: count_requests("writer") > 1)
        with pause_daemon(sql_writer):
            time.sleep(4)
        store.reset_counters()
        wait_until(lambda: future.done() or count_requests("writer") > 2)
        kill_process(pid)
        store.reset_counters()
        assert count_rows(future.result()) == 1
    # A timeout of 6 s takes at most 12 polls after the last heartbeat. Without the deduction, 21.
    assert count_requests("standby") < 17
