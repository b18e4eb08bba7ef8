"""A reader's lease holds across a step of the store's clock, and its failure is no outage."""

import json
import time

import duckdb
import pytest

from e2e.commands import backdate_lease_markers, run_successfully
from e2e.support import wait_for_requests, wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
    wait_for_writer,
)

ROW_COUNT = 400_000
# The lifetime of a lease with the default duration of 30 minutes, and a margin.
LIFETIME_SECONDS = 41 * 60
WITHOUT_CACHE = ["--cache-size=0", "--memory-limit=16MiB"]


def rewrite_table(writer, seed):
    rows = f"SELECT hash(range, {seed}) AS payload FROM range({ROW_COUNT})"
    writer.execute(f"CREATE OR REPLACE TABLE db.items AS {rows}; CHECKPOINT db")


def run_gc(url):
    return json.loads(run_successfully("gc", url, "--json"))


def list_reader_leases(url):
    leases = json.loads(run_successfully("status", url, "--json"))["leases"]
    return [lease for lease in leases if not lease["is_writer"]]


@pytest.mark.parametrize("collector", ["gc", "short_lived_writer"])
def test_lease_survives_steps_of_the_clock_and_still_expires(store, url, attach, collector):
    def collect_garbage():
        if collector == "gc":
            run_gc(url)
        else:
            attach("writer", writer=True).close()

    with attach("writer", writer=True) as writer:
        writer.execute("CREATE TABLE db.other (id INTEGER)")
        rewrite_table(writer, 0)
        reader = attach("reader", mount_options=WITHOUT_CACHE)
        reader.execute("BEGIN; FROM db.other").fetchall()
        # The step hits a reader that cannot renew, which the lease duration is meant for.
        store.add_rule("reset", client="reader", method="PUT")
        rewrite_table(writer, 1)
        rewrite_table(writer, 2)
    store.set_clock_offset(10 * LIFETIME_SECONDS)
    collect_garbage()
    store.set_clock_offset(12 * LIFETIME_SECONDS)
    collect_garbage()
    query = "SELECT count_if(payload = hash(rowid, 0)) FROM db.items"
    assert fetch_row(reader, query) == (ROW_COUNT,)
    report = run_gc(url)
    assert (report["overdue_leases"], report["expired_leases"]) == (1, 0)
    assert report["protected_bytes"] > ROW_COUNT * 8

    kill_process(get_status(reader)["daemon"]["pid"])
    # These stand for the time that passes on both clocks until the next run.
    backdate_lease_markers(store, url)
    store.set_clock_offset(14 * LIFETIME_SECONDS)
    collect_garbage()
    assert list_reader_leases(url) == []
    assert run_gc(url)["protected_bytes"] == 0
    assert not [key for key in store.list_objects() if "/probes/" in key]


def test_reader_that_cannot_write_its_lease_gives_no_old_answer(store, attach):
    writer = attach("writer", writer=True).execute("CREATE TABLE db.items AS SELECT 0 AS id")
    reader = attach("reader", mount_options=["--lease-duration=12s"])
    with store.add_rule("error", client="reader", method="PUT", status=500):
        wait_until(lambda: "lease" in get_status(reader)["daemon"]["task_errors"])
        # The lease has its whole duration left for at most 2 s after the last renewal.
        time.sleep(2)
        writer.execute("UPDATE db.items SET id = 1")
        wait_for_requests(store, 2, client="reader", key_contains="manifest")
        time.sleep(2)
        for _ in range(3):
            with pytest.raises(duckdb.IOException, match="the lease cannot be renewed"):
                fetch_row(reader, "FROM db.items")
    wait_for_writer(reader, writer)
    assert fetch_row(reader, "FROM db.items") == (1,)
