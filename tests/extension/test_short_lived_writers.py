"""The requests that a writer's open overlaps, and the collection that its close postpones."""

from concurrent.futures import ThreadPoolExecutor

import duckdb
import pytest

from e2e.commands import run_successfully
from e2e.support import wait_until
from extension.attachments import (
    create_attach_function,  # noqa: F401
    fetch_row,
    get_status,
    kill_process,
)

# No periodic round runs, and each round of a close is recent.
OPTIONS = {"writer": True, "takeover": True, "mount_options": "--maintenance-interval=1h"}
INSERT = "INSERT INTO items VALUES (1)"
# 8 MB that no restore point protects.
REPLACE_ROWS = """CREATE TABLE large AS SELECT hash(range) FROM range(1_000_000); CHECKPOINT;
    DROP TABLE large; CHECKPOINT; CHECKPOINT"""


@pytest.fixture
def run_job(store, attach):
    """Runs a statement on a new writer, and returns whether its close has collected garbage."""

    def run_statement(name, statement=INSERT):
        writer = attach(name, **OPTIONS).execute(statement)
        store.reset_counters()
        writer.close()
        # Only a round lists the copies of the settings.
        return store.count_requests(client=name, key_contains="settings/") > 0

    assert run_statement("creator", "CREATE TABLE items (id INT)")
    # The creator's round can have found its restore point. The next round must store a summary.
    for key in store.list_objects():
        if key.endswith("/history-summary"):
            store.delete_object(key)
    assert run_statement("first")
    return run_statement


def test_store_is_probed_while_the_lease_for_the_trial_is_stored(store, attach):
    previous = attach("previous", writer=True).execute("CREATE TABLE items (id INT)")
    leases = {"client": "writer", "method": "PUT", "key_contains": "leases/"}
    with ThreadPoolExecutor() as pool, store.add_rule("pause", **leases):
        writer = pool.submit(attach, "writer", **OPTIONS)
        wait_until(lambda: store.count_requests(client="writer", key_contains="probes/"))
        previous.execute(INSERT)
    assert fetch_row(writer.result(), "SELECT count(*) FROM items") == (1,)
    with pytest.raises(duckdb.Error, match="fenced"):
        previous.execute(INSERT)


def test_open_that_is_refused_before_its_fence_leaves_no_probe(store, attach):
    attach("creator", writer=True).execute("CREATE TABLE items (id INT)").close()
    with pytest.raises(duckdb.Error, match=r"(?i)block size"):
        attach("writer", writer=True, clause="(BLOCK_SIZE 16384)")
    assert store.count_requests(client="writer", key_contains="probes/") > 0
    wait_until(lambda: not [key for key in store.list_objects() if "/probes/" in key])


def test_close_soon_after_a_round_stores_only_its_restore_point(store, url, attach, run_job):
    def count_points():
        return len([key for key in store.list_objects() if "/history/" in key])

    for name in ("second", "third"):
        point_count = count_points()
        assert not run_job(name)
        assert count_points() > point_count
    assert not [key for key in store.list_objects() if "/leases/" in key and "released" not in key]
    assert fetch_row(attach("reader"), "SELECT count(*) FROM items") == (3,)
    run_successfully("verify", url)


@pytest.mark.emulator_only
@pytest.mark.parametrize("offset_hours", [-2, 2], ids=["clock_stepped_back", "interval_has_passed"])
def test_close_collects_unless_the_last_round_is_recent(store, run_job, offset_hours):
    store.set_clock_offset(offset_hours * 3600)
    assert run_job("writer")


def test_close_collects_after_much_garbage(run_job):
    assert run_job("writer", REPLACE_ROWS)


def test_close_runs_a_round_after_gc(store, url, run_job):
    """`pailfs gc` stores the summary too, but does not compact."""
    assert not run_job("second")
    [key] = [key for key in store.list_objects() if key.endswith("/history-summary")]
    summary = store.get_object(key)
    run_successfully("gc", url)
    assert store.get_object(key) != summary
    assert run_job("writer")


def test_close_collects_after_a_writer_that_has_not_closed(attach, run_job):
    kill_process(get_status(attach("killed", **OPTIONS).execute(INSERT))["daemon"]["pid"])
    assert run_job("writer")
